//! A node as a whole process: its signals and its logs.

use std::io::{IsTerminal, stderr};
use std::path::Path;
use std::sync::Arc;
use std::{env, panic, process, thread};

use tokio::signal::unix::{SignalKind, signal};
use tracing::{Level, info};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogFormat, Settings};
use crate::error::NodeError;
use crate::http;
use crate::node::{Node, WrapDisk};
use crate::resources::{grow_file_table, raise_file_limit};

/// Runs a node until SIGTERM or SIGINT, or until its disk fails. The process should then exit.
///
/// With `insecure` it will listen beyond loopback without TLS and tokens.
pub fn run(config_path: &Path, insecure: bool) -> Result<(), NodeError> {
    run_with_disk(config_path, insecure, |disk, _| Arc::new(disk))
}

/// Like [`run`], with a layer of the caller's between the node and its data folder.
pub fn run_with_disk(config_path: &Path, insecure: bool, wrap_disk: WrapDisk) -> Result<(), NodeError> {
    let settings = Settings::load(config_path)?;
    log_to_stderr(settings.config.log.unwrap_or_default());
    abort_on_panic();
    raise_file_limit();
    grow_file_table();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(NodeError::System)?.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(NodeError::System)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(NodeError::System)?;
        let signalled = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        let mut node = Node::start_with(settings, insecure, wrap_disk)?;
        let outcome = node.serve_until(signalled).await;
        node.abandon();
        outcome.inspect(|()| info!("stopped"))
    })
}

/// `SENNIT_LOG` chooses what is logged, as in `debug` or `info,sennit_node=debug`.
fn log_to_stderr(format: LogFormat) {
    let chosen = env::var("SENNIT_LOG").ok().and_then(|targets| targets.parse().ok());
    let filter = chosen.unwrap_or_else(|| Targets::new().with_default(Level::INFO));
    let lines = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    // A program that embeds the node may have chosen its own subscriber.
    tracing_subscriber::registry().with(lines).with(filter).try_init().ok();
}

/// A node that has lost a thread could look alive to its peers while it does nothing. The HTTP thread is the
/// exception: it holds none of the protocol's state, and a panic there fails only its request.
fn abort_on_panic() {
    let explain = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        explain(panic);
        if thread::current().name() != Some(http::THREAD_NAME) {
            process::abort();
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// The hook belongs to a whole process, so this runs itself as a child.
    #[test]
    fn a_panic_aborts_the_node_unless_it_is_on_the_http_thread() {
        if let Ok(name) = env::var("SENNIT_PANIC_ON") {
            abort_on_panic();
            return drop(thread::Builder::new().name(name).spawn(|| panic!("planted")).unwrap().join());
        }
        let survives = |name| {
            let mut child = Command::new(env::current_exe().unwrap());
            child.arg("a_panic_aborts_the_node").current_dir(env::temp_dir()).env("SENNIT_PANIC_ON", name);
            child.output().unwrap().status.success()
        };
        assert_eq!([http::THREAD_NAME, "acceptor"].map(survives), [true, false]);
    }
}
