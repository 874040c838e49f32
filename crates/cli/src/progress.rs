//! Progress of a long operation, as lines on stderr that read as well in a log as on a terminal.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use sennit::Status;

/// The least time between two lines, and before the first, so that a short wait prints nothing.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// A line that has not changed is repeated after this long, to show that the command is alive.
const MAX_INTERVAL: Duration = Duration::from_secs(15);

pub struct Progress {
    started: Instant,
    printed_at: Instant,
    printed: String,
}

impl Progress {
    pub fn start() -> Self {
        Self { started: Instant::now(), printed_at: Instant::now(), printed: String::new() }
    }

    pub fn report(&mut self, line: String) {
        let interval = if line == self.printed { MAX_INTERVAL } else { MIN_INTERVAL };
        if self.printed_at.elapsed() >= interval {
            // The operation is worth finishing even if nobody is reading.
            let _ = writeln!(io::stderr(), "{:>4} s  {line}", self.started.elapsed().as_secs());
            (self.printed_at, self.printed) = (Instant::now(), line);
        }
    }
}

/// How much history is short of a copy, if any is.
fn describe_repair(status: &Status) -> Option<String> {
    let short = status.regions.iter().filter(|region| region.short_ranges > 0 && !region.retired);
    let regions: Vec<_> = short
        .map(|it| {
            let ranges = if it.short_ranges == 1 { "range" } else { "ranges" };
            format!("{} in {} {ranges} of {}", ByteSize(it.short_bytes), it.short_ranges, it.name)
        })
        .collect();
    let is_all_up = status.nodes.iter().all(|node| node.up || node.forgotten);
    (is_all_up && !regions.is_empty()).then(|| format!("copying history: {}", regions.join("; ")))
}

/// What keeps a cluster from being healthy.
pub fn describe_wait(status: &Status) -> String {
    describe_repair(status).unwrap_or_else(|| match &status.problems[..] {
        [] => "waiting".into(),
        [only] => format!("waiting: {only}"),
        [first, rest @ ..] => format!("waiting: {first} (and {} more)", rest.len()),
    })
}
