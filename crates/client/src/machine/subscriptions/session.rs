//! The conversation with one node about its subscription.

use std::time::Duration;

use sennit_wire::{
    Epoch, EpochVector, RateWindow, Stamp, Stream, Subscribe, SubscriptionChange, Time, Update,
};

use crate::machine::ids::Mailbox;

/// A node that has sent nothing for this long is asked for an update.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// A watch lasts this long at first. It doubles for as long as readers need one at least this often.
const MIN_WATCH_MS: u16 = 20;

/// The window is twice what updates have lately brought in this long. They arrive in order, so a large entry on a slow
/// link would hold up every reader. Its own readers drop out instead.
const WINDOW_PERIOD: Duration = Duration::from_millis(125);
const MIN_WINDOW_BYTES: u64 = 256 << 10;

/// Before they join, members read for themselves, and the request that opens the window waits behind those reads (BUG-2761).
const MEMBER_WINDOW_BYTES: u64 = 2 << 10;

pub struct Session {
    pub id: u64,
    serial: u64,
    pub updates: u64,
    changes: Vec<(Stream, SubscriptionChange)>,
    pub feeds: usize,
    received_bytes: u64,
    rate: RateWindow,
    /// The node is told again once so much has been received.
    confirm_at_bytes: u64,
    heard: Time,
    /// The newest request that calls for an update and has had none, and since when the node has been silent.
    unanswered: Option<(u64, Time)>,
    watch: Watch,
    pub spacing: Duration,
    /// As in the last [`Update`].
    sent_through: EpochVector,
    behind: Vec<Stream>,
    /// The readers that need a watermark or an admission from it.
    pub waiting: Vec<Mailbox>,
}

/// A time in which the node sends updates even if they have no entries. A client with few entries asks for a short one
/// when it needs it, and so costs nothing in between.
#[derive(Default)]
struct Watch {
    ends: Time,
    length_ms: u16,
    needed: Time,
    /// The node has promised another update, which is waited for until this.
    promised_by: Time,
}

impl Session {
    pub fn new(now: Time, id: u64) -> Self {
        Self {
            id,
            serial: 0,
            updates: 0,
            changes: Vec::new(),
            feeds: 0,
            received_bytes: 0,
            rate: RateWindow::new(WINDOW_PERIOD),
            confirm_at_bytes: u64::MAX,
            heard: now,
            unanswered: None,
            watch: Watch::default(),
            spacing: Duration::ZERO,
            sent_through: EpochVector::default(),
            behind: Vec::new(),
            waiting: Vec::new(),
        }
    }

    /// Returns the serial of the request that will carry it.
    pub fn change(&mut self, stream: Stream, change: SubscriptionChange) -> u64 {
        self.changes.push((stream, change));
        self.serial + 1
    }

    /// A reader needs a watch. Returns the length of the one to ask for, unless an update is promised or the last watch is
    /// less than half over.
    pub fn extend_watch(&mut self, now: Time) -> Option<u16> {
        let Watch { ends, length_ms, needed, promised_by } = &mut self.watch;
        let is_frequent = now - *needed < milliseconds(MIN_WATCH_MS);
        *needed = now;
        if now < *promised_by || now + milliseconds(*length_ms / 2) < *ends {
            return None;
        }
        *length_ms = if is_frequent {
            (2 * *length_ms).clamp(MIN_WATCH_MS, Subscribe::MAX_WATCH_MS)
        } else {
            MIN_WATCH_MS
        };
        *ends = (*ends).max(now + milliseconds(*length_ms));
        Some(*length_ms)
    }

    pub fn watch_ends(&self) -> Time {
        self.watch.ends.max(self.watch.promised_by)
    }

    pub fn request(&mut self, now: Time, watch_ms: u16, members: usize) -> Subscribe {
        let watch_ms = watch_ms.max((now >= self.keep_alive_at()).into());
        let wanted_bytes = (2 * self.rate.bytes()).max(members as u64 * MEMBER_WINDOW_BYTES);
        let window_bytes = wanted_bytes.clamp(MIN_WINDOW_BYTES, Subscribe::MAX_WINDOW_BYTES.into()) as u32;
        self.serial += 1;
        if watch_ms > 0 || !self.changes.is_empty() {
            self.unanswered = Some((self.serial, self.unanswered.map_or(now, |(_, since)| since)));
        }
        self.confirm_at_bytes = self.received_bytes + u64::from(window_bytes / 4);
        let Self { id, serial, received_bytes, .. } = *self;
        Subscribe {
            id,
            serial,
            changes: std::mem::take(&mut self.changes),
            received_bytes,
            window_bytes,
            watch_ms,
        }
    }

    pub fn record_update(&mut self, now: Time, update: &Update) {
        (self.updates, self.heard) = (update.number, now);
        let bytes = update.plain_bytes() as u64;
        self.received_bytes += bytes;
        self.rate.record(now, bytes);
        self.unanswered =
            self.unanswered.filter(|(serial, _)| *serial > update.applied).map(|(serial, _)| (serial, now));
        self.spacing = Duration::from_micros(update.spacing_us.into());
        self.watch.promised_by =
            if update.is_followed { now + self.spacing + milliseconds(MIN_WATCH_MS) } else { now };
        self.sent_through = update.sent_through;
        self.behind.clone_from(&update.behind);
    }

    pub fn record_heard(&mut self, now: Time) {
        self.heard = now;
        self.unanswered = self.unanswered.map(|(serial, _)| (serial, now));
    }

    /// The watermark that the last update implies for a remote stream.
    pub fn implied_watermark(&self, stream: Stream) -> Stamp {
        let epoch = self.sent_through[stream.origin];
        if epoch == Epoch(0) || self.behind.contains(&stream) { Stamp::ZERO } else { Stamp::end_of(epoch) }
    }

    fn keep_alive_at(&self) -> Time {
        if self.feeds > 0 && self.unanswered.is_none() {
            self.heard + KEEP_ALIVE_INTERVAL
        } else {
            Time::NEVER
        }
    }

    pub fn request_at(&self) -> Time {
        let has_news = !self.changes.is_empty() || self.received_bytes >= self.confirm_at_bytes;
        if has_news { Time::default() } else { self.keep_alive_at() }
    }

    /// When a request or its answer must have been lost.
    pub fn fails_at(&self, timeout: Duration) -> Time {
        self.unanswered.map_or(Time::NEVER, |(_, since)| since + timeout)
    }
}

fn milliseconds(count: u16) -> Duration {
    Duration::from_millis(count.into())
}
