//! A timer that counts microseconds. Tokio's own counts whole milliseconds, and is used except on Linux.

use std::time::{Duration, Instant};

pub struct Alarm {
    #[cfg(target_os = "linux")]
    timer: tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>,
    /// What the timer is set for, so that waiting for that again costs no system call.
    set_for: Option<Instant>,
}

impl Alarm {
    /// It needs a runtime, and a file descriptor.
    pub fn new() -> std::io::Result<Self> {
        Ok(Self {
            #[cfg(target_os = "linux")]
            timer: {
                use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
                let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC);
                #[allow(
                    deprecated,
                    reason = "it is sound for a descriptor that it owns, and its successor is unsafe"
                )]
                let watch =
                    |timer| tokio::io::unix::AsyncFd::with_interest(timer, tokio::io::Interest::READABLE);
                timer.map_err(Into::into).and_then(watch)?
            },
            set_for: None,
        })
    }

    pub async fn sleep(&mut self, length: Duration) {
        self.sleep_until(Instant::now() + length).await;
    }

    /// It is safe to cancel.
    #[cfg(target_os = "linux")]
    pub async fn sleep_until(&mut self, deadline: Instant) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        if self.set_for.replace(deadline) != Some(deadline) {
            // A length of zero would turn the timer off.
            let length = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = length.try_into().expect("no sleep lasts for ages");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).expect("the timer is open");
        }
        loop {
            self.timer.readable().await.expect("the runtime is running").clear_ready();
            // It may have rung for an earlier wait that was cancelled.
            if Instant::now() >= deadline {
                return self.set_for = None;
            }
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub async fn sleep_until(&mut self, deadline: Instant) {
        self.set_for = Some(deadline);
        tokio::time::sleep_until(deadline.into()).await;
    }
}
