//! What one end of a link knows of it: whether it moves, how long it is, and how fast.
//!
//! A queue makes a healthy link look slow, so each measure is one that load does not change. As in BBR
//! (Cardwell et al., 2016), the round trip is the *least* recent delay, and the rate is bytes over the time in which
//! the link had something to carry. The *mean* round trip is the exception: it is there to show the queue.
//!
//! No message is sent for this. Each one carries a [`LinkStamp`], from which its receiver gets a one-way delay plus the
//! unknown offset between the two clocks. The offsets of the two directions cancel, as in NTP.
//!
//! See journal/280.

mod delay;
mod rate;

use std::time::Duration;

use sennit_wire::{Time, Wire};

use self::delay::{Delay, PeriodMean, WindowedMin};
use self::rate::{BACKLOG_DELAY, Rate};
pub use self::rate::{Backlog, Carried};

/// The round trip is the least of three such periods. Heartbeats must come more often.
const RECENT_PERIOD: Duration = Duration::from_millis(150);

/// The delay of an empty link is the least of three such periods.
const BASE_PERIOD: Duration = Duration::from_secs(3);

/// What each message carries for its receiver's [`Meter`].
#[derive(Clone, Copy, Debug, Wire)]
pub struct LinkStamp {
    /// By the sender's clock, modulo 2^32.
    sent_us: u32,
    /// The least recent delay in the other direction.
    echo: Option<Delay>,
    /// The recent mean in that direction, on the measured channel.
    mean_echo: Option<Delay>,
}

/// Which ways this node's own traffic may be filling its network card. A queue there says nothing about a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct OwnQueues {
    pub is_receiving: bool,
    pub is_sending: bool,
}

/// Measures the link from one process of one peer.
#[derive(Debug)]
pub struct Meter {
    recent: WindowedMin,
    base: WindowedMin,
    echo: Option<Delay>,
    mean: PeriodMean,
    mean_echo: Option<Delay>,
    rate: Rate,
    latest: Option<(Time, Delay)>,
    /// When the first part of an unfinished message came, and how much of it has.
    unfinished: Option<(Time, u64)>,
}

impl Default for Meter {
    fn default() -> Self {
        Self {
            recent: WindowedMin::new(RECENT_PERIOD),
            base: WindowedMin::new(BASE_PERIOD),
            echo: None,
            mean: PeriodMean::default(),
            mean_echo: None,
            rate: Rate::default(),
            latest: None,
            unfinished: None,
        }
    }
}

impl Meter {
    /// For a message to the peer.
    pub fn stamp(&self, now: Time, own: OwnQueues) -> LinkStamp {
        LinkStamp { sent_us: micros(now), echo: self.least_delay(now, own), mean_echo: self.mean.mean(now) }
    }

    /// For every message from the peer.
    pub fn handle_stamp(&mut self, now: Time, stamp: LinkStamp) {
        let delay = Delay::between(stamp.sent_us, micros(now));
        self.recent.record(now, delay);
        self.base.record(now, delay);
        (self.echo, self.mean_echo, self.latest) = (stamp.echo, stamp.mean_echo, Some((now, delay)));
    }

    /// For a message of the one channel whose rate is measured, after [`Self::handle_stamp`]. Returns how many of its
    /// bytes are new.
    pub fn handle_whole(&mut self, now: Time, stamp: LinkStamp, bytes: u64) -> u64 {
        let new_bytes = bytes.saturating_sub(self.unfinished.take().map_or(0, |(_, arrived)| arrived));
        let delay = Delay::between(stamp.sent_us, micros(now));
        let queued = self.base.least().map_or(Duration::ZERO, |base| delay.above(base));
        self.rate.record(now, new_bytes, queued);
        self.mean.record(now, delay);
        new_bytes
    }

    /// So much of that channel's next message has arrived. Returns how much of that is new.
    pub fn handle_part(&mut self, now: Time, arrived_bytes: u64) -> u64 {
        let (began, before) = self.unfinished.unwrap_or((now, 0));
        let new_bytes = arrived_bytes.saturating_sub(before);
        match self.unfinished {
            Some(_) => self.rate.record(now, new_bytes, now - began),
            // Its stamp has yet to be read, so nothing says how long this part took.
            None => self.rate.skip_to(now),
        }
        self.unfinished = Some((began, arrived_bytes));
        new_bytes
    }

    /// How long the unfinished message has been arriving.
    pub fn arriving_for(&self, now: Time) -> Duration {
        self.unfinished.map_or(Duration::ZERO, |(began, _)| now - began)
    }

    /// None unless messages have lately kept coming both ways.
    pub fn round_trip(&self, now: Time, own: OwnQueues) -> Option<Duration> {
        Some(self.least_delay(now, own)?.and_back(self.echo?))
    }

    /// What the measured channel's messages have lately taken there and back, with every queue and wait for a core.
    pub fn mean_round_trip(&self, now: Time) -> Option<Duration> {
        Some(self.mean.mean(now)?.and_back(self.mean_echo?))
    }

    /// None until there have been enough bytes to time.
    pub fn usual_bytes_per_s(&self) -> Option<u64> {
        self.rate.usual_bytes_per_s()
    }

    /// Whether the last message, of any channel, had waited in a queue.
    pub fn was_late(&self) -> bool {
        self.latest
            .zip(self.base.least())
            .is_some_and(|((_, delay), base)| delay.above(base) >= BACKLOG_DELAY)
    }

    /// The same, or None if that message is not recent.
    pub fn is_late(&self, now: Time) -> Option<bool> {
        self.latest.filter(|(at, _)| now - *at < RECENT_PERIOD).map(|_| self.was_late())
    }

    /// None if the link is keeping up.
    pub fn backlog(&self, now: Time) -> Option<Backlog> {
        self.rate.backlog(now, self.unfinished.is_some())
    }

    fn least_delay(&self, now: Time, own: OwnQueues) -> Option<Delay> {
        if own.is_sending || !self.recent.is_full(now) {
            return None;
        }
        if own.is_receiving { self.base.least() } else { self.recent.least() }
    }
}

fn micros(time: Time) -> u32 {
    (time.0 / 1000) as u32
}

#[cfg(test)]
mod tests;
