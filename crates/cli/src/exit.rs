//! How a command ends: its exit status, and the signals that ask it to.

use std::fmt::Display;
use std::io;
use std::process::ExitCode;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};

pub const HELP: &str = "Exit status: 0 done, 1 failed, 2 bad usage, 3 an append failed, but may have appended something, \
                        4 a conditional append met a conflict.";

pub const FAILED: u8 = 1;
pub const USAGE: u8 = 2;
pub const UNKNOWN: u8 = 3;
pub const CONFLICT: u8 = 4;

/// An error with an exit status of its own. Any other error exits with [`FAILED`].
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Exit {
    status: u8,
    message: String,
}

impl Exit {
    pub fn usage(message: impl Display) -> anyhow::Error {
        Self { status: USAGE, message: message.to_string() }.into()
    }

    pub fn conflict(message: impl Display) -> anyhow::Error {
        Self { status: CONFLICT, message: message.to_string() }.into()
    }

    pub fn unknown(message: impl Display) -> anyhow::Error {
        Self { status: UNKNOWN, message: message.to_string() }.into()
    }
}

/// Like [`report`], for a node. It must exit, to be restarted, even if nothing reads its stderr.
pub fn report_promptly(outcome: anyhow::Result<()>) -> ExitCode {
    let give_up = || {
        std::thread::sleep(Duration::from_secs(1));
        std::process::exit(FAILED.into());
    };
    if outcome.is_err() {
        std::thread::Builder::new().spawn(give_up).ok();
    }
    report(outcome)
}

pub fn report(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    error.downcast_ref::<Exit>().map_or(FAILED, |exit| exit.status).into()
}

/// Starts listening for Ctrl-C and SIGTERM, and returns a future that ends when one comes.
///
/// The command may be stuck on a full pipe by then, so after `grace` the process exits with `status`.
pub fn interruption(grace: Duration, status: u8) -> io::Result<impl Future<Output = ()> + Unpin> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (tell, told) = tokio::sync::oneshot::channel();
    tokio::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        let _ = tell.send(());
        tokio::time::sleep(grace).await;
        eprintln!("error: interrupted, and could not finish in time");
        std::process::exit(status.into());
    });
    Ok(futures::FutureExt::map(told, drop))
}
