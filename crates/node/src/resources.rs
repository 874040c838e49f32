//! What this process takes from the machine: files, CPU time, memory and randomness.

use std::io::stderr;
use std::time::{Duration, Instant};
use std::{fs, process};

use ring::rand::{SecureRandom, SystemRandom};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use sennit_gateway::file_limit;
use sennit_wire::Report;

const USUAL_MAX_CLIENTS: u64 = 50_000;

const USUAL_MAX_FILES: u64 = 1 << 16;

pub fn raise_file_limit() {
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
pub fn grow_file_table() {
    let highest = file_limit().min(USUAL_MAX_FILES).saturating_sub(1);
    // The table never shrinks. Without this the process is only slower.
    drop(rustix::io::fcntl_dupfd_cloexec(stderr(), highest as _));
}

/// Clients may not take the files that the disk and the peers need.
pub fn room_for_clients() -> usize {
    (file_limit() / 8 * 5).min(USUAL_MAX_CLIENTS) as usize
}

/// Says what the process uses.
pub fn describe(report: &mut Report) {
    report.pid = process::id();
    report.cpu_ms = cpu_time().as_millis() as u64;
    report.peak_rss_bytes = peak_rss_bytes();
}

/// How much all of this process's threads have run.
pub fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

#[cfg(not(test))]
fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
pub static IS_BUSY: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);

/// Threads seem idle, whatever the machine is doing. With [`IS_BUSY`], all but those for clients seem overloaded.
#[cfg(test)]
fn thread_cpu_time() -> Duration {
    thread_local!(static HOURS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
    let is_busy = IS_BUSY.load(std::sync::atomic::Ordering::Relaxed);
    HOURS.set(HOURS.get() + u64::from(is_busy && std::thread::current().name() != Some("clients")));
    Duration::from_secs(3600 * HOURS.get())
}

/// How long this thread has been ready to run and has had no CPU. It is known only on Linux, and is zero elsewhere.
#[cfg(not(test))]
fn thread_queue_time() -> Duration {
    let times = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(times.split(' ').nth(1).and_then(|ns| ns.parse().ok()).unwrap_or(0))
}

#[cfg(test)]
fn thread_queue_time() -> Duration {
    Duration::ZERO
}

pub struct ThreadLoad {
    clock: fn() -> Duration,
    since: Instant,
    busy_time: Duration,
}

impl ThreadLoad {
    /// Counts the time for which this thread runs.
    pub fn new() -> Self {
        Self::by(thread_cpu_time)
    }

    /// Also counts its waits for a CPU. On a busy machine, a thread that never sleeps still runs only part of the time.
    pub fn with_waits() -> Self {
        if !std::env::var("FX").unwrap_or_default().contains("runq") { return Self::new(); }
Self::by(|| thread_cpu_time() + thread_queue_time())
    }

    fn by(clock: fn() -> Duration) -> Self {
        Self { clock, since: Instant::now(), busy_time: clock() }
    }

    pub fn elapsed(&self) -> Duration {
        self.since.elapsed()
    }

    /// The share of the time since the last call for which this thread was busy.
    pub fn take(&mut self) -> f64 {
        let before = std::mem::replace(self, Self::by(self.clock));
        self.busy_time.saturating_sub(before.busy_time).div_duration_f64(self.since - before.since)
    }
}

/// The most memory that this process has held. It is known only on Linux, and is zero elsewhere.
pub fn peak_rss_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.and_then(|kib| kib.trim().parse().ok()).unwrap_or(0) * 1024
}

pub fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    SystemRandom::new().fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}
