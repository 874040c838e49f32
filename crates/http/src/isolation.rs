//! Keeps one request's failure from the others: a handler that panics or hangs gets an error, and nothing more.
//!
//! Handlers run libraries and the SDK on what clients wrote. They share only the pools, whose permits are given back as
//! a panic unwinds, and their token's SDK client, which the caller of [`isolate`] must replace.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use axum::http::StatusCode;
use futures::FutureExt;
use tokio::time::timeout;

use crate::problem::Problem;

/// Whatever the handler had begun may still happen, so the error says that its outcome is unknown.
pub async fn isolate<T>(deadline: Duration, handler: impl Future<Output = T>) -> Result<T, Problem> {
    match timeout(deadline, AssertUnwindSafe(handler).catch_unwind()).await {
        Ok(Ok(response)) => Ok(response),
        Ok(Err(_)) => {
            let message = "the request met a bug in the node; please report it, with the node's log";
            Err(Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", message).of_unknown_outcome())
        }
        Err(_) => Err(Problem::new(StatusCode::GATEWAY_TIMEOUT, "unknown", "the request took too long")
            .of_unknown_outcome()),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn a_handler_that_panics_or_hangs_gets_an_error_whose_outcome_is_unknown() {
        let panicked = isolate::<()>(Duration::MAX, async { panic!("planted") }).await;
        let hung = isolate::<()>(Duration::ZERO, std::future::pending()).await;
        for (outcome, error) in [(panicked, "internal"), (hung, "unknown")] {
            let problem = json!(outcome.unwrap_err());
            assert_eq!([&problem["error"], &problem["outcome"]], [error, "unknown"]);
            assert_eq!(problem["retryable"], false);
        }
    }
}
