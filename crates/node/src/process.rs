//! A node as a whole process: its signals and its panics.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::path::Path;
use std::sync::Arc;
use std::{panic, process, thread};

use tokio::signal::unix::{SignalKind, signal};
use tracing::info;

use crate::config::Settings;
use crate::diagnostics::{STDERR, log_to_stderr};
use crate::error::NodeError;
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
    log_to_stderr(settings.config.log.unwrap_or_default()).map_err(NodeError::System)?;
    abort_on_panic();
    raise_file_limit();
    grow_file_table();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let outcome = runtime.map_err(NodeError::System)?.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(NodeError::System)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(NodeError::System)?;
        // A closed terminal or a log rotation sends SIGHUP. A handler that nothing reads makes it harmless.
        let _hangup = signal(SignalKind::hangup()).map_err(NodeError::System)?;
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
    });
    STDERR.await_written();
    outcome
}

/// A node that has lost a thread could look alive to its peers while it does nothing. A gateway's thread is the
/// exception: it holds none of the protocol's state, and a panic there fails only its request or connection.
fn abort_on_panic() {
    // The usual hook writes to stderr itself, and so might never return.
    panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or_default();
        STDERR.push(format!("thread '{name}' {panic}\n").as_bytes());
        if backtrace.status() == BacktraceStatus::Captured {
            STDERR.push(backtrace.to_string().as_bytes());
        }
        if !matches!(name, sennit_http::THREAD_NAME | sennit_kafka::THREAD_NAME) {
            STDERR.await_written();
            process::abort();
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use super::*;

    /// The hook belongs to a whole process, so this runs itself as a child.
    #[test]
    fn a_panic_aborts_the_node_unless_it_is_on_the_http_thread() {
        if let Ok(name) = env::var("SENNIT_PANIC_ON") {
            log_to_stderr(Default::default()).unwrap();
            abort_on_panic();
            return drop(thread::Builder::new().name(name).spawn(|| panic!("planted")).unwrap().join());
        }
        let survives = |name| {
            let mut child = Command::new(env::current_exe().unwrap());
            child.arg("a_panic_aborts_the_node").current_dir(env::temp_dir()).env("SENNIT_PANIC_ON", name);
            let output = child.output().unwrap();
            assert!(output.status.success() || String::from_utf8_lossy(&output.stderr).contains("planted"));
            output.status.success()
        };
        assert_eq!(
            [sennit_http::THREAD_NAME, sennit_kafka::THREAD_NAME, "acceptor"].map(survives),
            [true, true, false]
        );
    }
}
