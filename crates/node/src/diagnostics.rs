//! The node's messages, and their way to stderr.
//!
//! Whatever collects stderr may stall, and a write to it then blocks. So only one thread writes there, from a bounded
//! queue. A line that finds the queue full is dropped, and counted.
//!
//! See journal/243.

use std::io::{self, IsTerminal, Write, stderr};
use std::{env, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tracing::{Level, warn};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::LogFormat;
use crate::timeouts::LOG_FLUSH_TIMEOUT;

const MAX_QUEUED_BYTES: usize = 4 << 20;

pub static STDERR: LineQueue = LineQueue::new();

/// `SENNIT_LOG` chooses what is logged, as in `debug` or `info,sennit_node=debug`.
pub fn log_to_stderr(format: LogFormat) -> io::Result<()> {
    thread::Builder::new().name("stderr".into()).spawn(|| STDERR.drain_to(stderr()))?;
    let chosen = env::var("SENNIT_LOG").ok().and_then(|targets| targets.parse().ok());
    let filter = chosen.unwrap_or_else(|| Targets::new().with_default(Level::INFO));
    let lines = tracing_subscriber::fmt::layer().with_writer(|| &STDERR).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    // A program that embeds the node may have chosen its own subscriber.
    tracing_subscriber::registry().with(lines).with(filter).try_init().ok();
    Ok(())
}

pub struct LineQueue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

struct Backlog {
    lines: Vec<Vec<u8>>,
    /// It includes the lines that are being written.
    bytes: usize,
    dropped_lines: u64,
}

impl LineQueue {
    const fn new() -> Self {
        let backlog = Backlog { lines: Vec::new(), bytes: 0, dropped_lines: 0 };
        Self { backlog: Mutex::new(backlog), changed: Condvar::new() }
    }

    pub fn push(&self, line: &[u8]) {
        let mut backlog = self.backlog.lock();
        if backlog.bytes >= MAX_QUEUED_BYTES {
            backlog.dropped_lines += 1;
            return;
        }
        backlog.bytes += line.len();
        backlog.lines.push(line.into());
        self.changed.notify_all();
    }

    pub fn dropped_lines(&self) -> u64 {
        self.backlog.lock().dropped_lines
    }

    /// Gives the queued lines a moment to be written, before the process ends.
    pub fn await_written(&self) {
        self.changed.wait_while_for(&mut self.backlog.lock(), |backlog| backlog.bytes > 0, LOG_FLUSH_TIMEOUT);
    }

    fn drain_to(&self, mut sink: impl Write) {
        let mut reported = 0;
        loop {
            let dropped = self.write_next(&mut sink);
            if dropped > reported && self.backlog.lock().bytes < MAX_QUEUED_BYTES {
                warn!(
                    lines = dropped - reported,
                    "dropped lines of this log, because stderr was not being read"
                );
                reported = dropped;
            }
        }
    }

    /// Waits for lines, and writes them. Returns how many have ever been dropped.
    fn write_next(&self, sink: &mut impl Write) -> u64 {
        let mut backlog = self.backlog.lock();
        self.changed.wait_while(&mut backlog, |backlog| backlog.lines.is_empty());
        let (lines, bytes) = (std::mem::take(&mut backlog.lines), backlog.bytes);
        // One write for each line keeps it whole in a pipe that other processes share. A failure can be told to nobody.
        MutexGuard::unlocked(&mut backlog, || lines.iter().for_each(|line| _ = sink.write_all(line)));
        backlog.bytes -= bytes;
        self.changed.notify_all();
        backlog.dropped_lines
    }
}

/// The subscriber writes each line in one call.
impl Write for &LineQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-1613.
    #[test]
    fn a_full_queue_drops_whole_lines_and_takes_more_once_it_has_been_written() {
        let (queue, line, mut written) = (LineQueue::new(), vec![b'x'; MAX_QUEUED_BYTES / 4], Vec::new());
        (0..7).for_each(|_| queue.push(&line));
        assert_eq!((queue.write_next(&mut written), written.len()), (3, MAX_QUEUED_BYTES));
        queue.push(b"later");
        assert_eq!(queue.write_next(&mut written), 3);
        assert!(written.ends_with(b"xlater"));
    }
}
