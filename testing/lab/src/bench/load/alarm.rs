//! A timer that counts microseconds. Tokio's own counts whole milliseconds.

use std::time::Duration;

#[cfg(target_os = "linux")]
pub struct Alarm(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new() -> Self {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC).map_err(Into::into);
        #[allow(
            deprecated,
            reason = "it is sound for a descriptor that it owns, and its successor is unsafe"
        )]
        let watch = |timer| tokio::io::unix::AsyncFd::with_interest(timer, tokio::io::Interest::READABLE);
        Self(timer.and_then(watch).expect("the system can make a timer"))
    }

    pub async fn sleep(&self, length: Duration) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // A length of zero would turn the timer off.
        let it_value = length.max(Duration::from_nanos(1)).try_into().expect("no sleep lasts for ages");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).expect("the timer is open");
        self.0.readable().await.expect("the runtime is running").clear_ready();
    }
}

/// Elsewhere the generator is up to a millisecond late, and reports that.
#[cfg(not(target_os = "linux"))]
pub struct Alarm;

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new() -> Self {
        Self
    }

    pub async fn sleep(&self, length: Duration) {
        tokio::time::sleep(length).await;
    }
}
