//! A node as a whole process: its signals, logs, limits and use of the machine.

use std::io::{IsTerminal, stderr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, panic, process};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use sennit_wire::Report;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{Level, info};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::Settings;
use crate::{LogFormat, Node, NodeError, WrapDisk};

const USUAL_MAX_CLIENTS: u64 = 50_000;
const USUAL_MAX_FILES: u64 = 1 << 16;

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

/// A node that has lost a thread could look alive to its peers while it does nothing.
fn abort_on_panic() {
    let explain = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        explain(panic);
        process::abort();
    }));
}

fn raise_file_limit() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    // Some systems report no maximum, and yet refuse all but a modest limit.
    for wanted in [maximum.unwrap_or(1 << 20), 10_240] {
        let raised = Rlimit { current: Some(wanted), maximum };
        if current.is_none_or(|current| current >= wanted) || setrlimit(Resource::Nofile, raised).is_ok() {
            return;
        }
    }
}

/// Linux doubles a process's table of files on demand. If there are several threads, each time stops all of them from
/// opening anything for tens of milliseconds (an RCU grace period). So a burst of new clients would stall the log.
fn grow_file_table() {
    let highest = file_limit().min(USUAL_MAX_FILES).saturating_sub(1);
    // The table never shrinks. Without this the process is only slower.
    drop(rustix::io::fcntl_dupfd_cloexec(stderr(), highest as _));
}

pub(crate) fn file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Clients may not take the files that the disk and the peers need.
pub(crate) fn room_for_clients() -> usize {
    (file_limit() / 8 * 5).min(USUAL_MAX_CLIENTS) as usize
}

/// Fills in what the protocol cannot know.
pub(crate) fn describe(report: &mut Report) {
    report.pid = process::id();
    report.cpu_ms = cpu_time().as_millis() as u64;
    report.peak_rss_bytes = peak_rss_bytes();
}

/// How much all of this process's threads have run.
pub fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

/// The most memory that this process has held. It is known only on Linux, and is zero elsewhere.
pub fn peak_rss_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.and_then(|kib| kib.trim().parse().ok()).unwrap_or(0) * 1024
}
