//! The offset that a stored batch is acknowledged with.
//!
//! A head gives most runs' offsets with their receipts. The broker must look up those of repeats, and of some runs on shards
//! that several regions write. **Only an offset that can never be known is left out of an acknowledgement** (BUG-4570).

use std::time::Duration;

use kafka_protocol::ResponseError;
use sennit::ReadError;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;

use crate::failure::Failure;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Takes each of the batch's runs, with its count of entries. None if their offsets cannot be known, or are not consecutive.
pub async fn find<Run: Copy>(
    runs: impl IntoIterator<Item = (Run, u32)>,
    look_up: impl AsyncFn(Run) -> Result<Option<u64>, ReadError>,
    deadline: Instant,
) -> Result<Option<u64>, Failure> {
    let (mut bases, mut earlier_entries) = (Vec::new(), 0);
    for (run, entries) in runs {
        let offset = timeout_at(deadline, persist(async || look_up(run).await))
            .await
            .map_err(|_| in_doubt("the batch is stored, but its offset was not found in time"))??;
        bases.push(offset.and_then(|offset| offset.checked_sub(earlier_entries)));
        earlier_entries += u64::from(entries);
    }
    bases.dedup();
    Ok(if let [base] = bases[..] { base } else { None })
}

/// The broker asks again itself, since a producer without idempotence would store the batch twice.
async fn persist(look_up: impl AsyncFn() -> Result<Option<u64>, ReadError>) -> Result<Option<u64>, Failure> {
    use ReadError::{Damaged, Deleted, Forbidden, RolledBack, Trimmed, UnknownShard};
    loop {
        match look_up().await {
            Ok(offset) => return Ok(offset),
            // An offset is a count of entries, and those are gone, or the token may not read them (BUG-4763).
            Err(error @ (Trimmed { .. } | Damaged { .. } | Deleted(_) | UnknownShard(_) | Forbidden)) => {
                warn!(%error, "a stored batch is given no offset");
                return Ok(None);
            }
            Err(RolledBack) => {
                return Err(in_doubt("the region may have lost the batch since it was stored"));
            }
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// No other code allows that the batch is stored.
fn in_doubt(reason: &str) -> Failure {
    Failure::new(ResponseError::RequestTimedOut, reason)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use sennit::{Refusal, Stamp};
    use sennit_wire::{Lane, Outage};

    use super::*;

    /// For a batch of two runs, whose lookups begin with so many failures.
    async fn after(error: &ReadError, failures: usize) -> Result<Option<u64>, ResponseError> {
        let calls = Cell::new(0);
        let look_up = async |offset| match calls.replace(calls.get() + 1) < failures {
            true => Err(error.clone()),
            false => Ok(Some(offset)),
        };
        let deadline = Instant::now() + Duration::from_secs(30);
        find([(7, 3), (10, 2)], look_up, deadline).await.map_err(|failure| failure.kind)
    }

    #[tokio::test(start_paused = true)]
    async fn an_error_that_can_pass_never_acknowledges_a_batch_without_its_offset() {
        for error in [
            ReadError::Unavailable(Lane(0)),
            ReadError::UnknownStamp(Stamp::ZERO),
            ReadError::Outage(Outage::TokenUnknown),
            ReadError::Outage(Outage::Stopped),
            ReadError::Refused(Refusal::DiskFull),
        ] {
            assert_eq!(after(&error, 3).await, Ok(Some(7)), "{error}");
            assert_eq!(after(&error, usize::MAX).await, Err(ResponseError::RequestTimedOut), "{error}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_is_gone_is_acknowledged_unless_the_region_lost_it() {
        let (region, lane) = (String::from("east"), Lane(0));
        for error in [
            ReadError::Damaged { region: region.clone(), lane, first: 1, last: 1, resume_at: None },
            ReadError::Trimmed { region },
            ReadError::Deleted("orders".into()),
        ] {
            assert_eq!(after(&error, usize::MAX).await, Ok(None), "{error}");
        }
        assert_eq!(after(&ReadError::RolledBack, 1).await, Err(ResponseError::RequestTimedOut));
    }
}
