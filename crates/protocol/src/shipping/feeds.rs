//! The sending side: a feed pushes committed records, as far as its puller's credit allows.
//! A backlog goes as bundles, and no faster than the feed's throttle.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Epoch, Index, NodeId, Origin, Record, Seek, Shard, Stream, Time};

use super::speed::Unsent;
use super::throttle::Throttle;
use super::{Pull, ShippingMessage, Status, Subject, window};
use crate::host::{Asker, Host};
use crate::lane::Replica;
use crate::message::Message;

/// Larger ones would need sizes of memory that the node has no other use for, and fresh pages are slow.
const MESSAGE_BYTES: u64 = 60 << 10;

/// A feed has one read under way, so its size sets the speed of a catch-up from a busy node.
const READ_BYTES: u64 = 4 << 20;

/// Records are of no use to the puller until their epoch is closed, so they wait for that and share
/// one message, one write and one sync. They wait no longer than this, and no more of them than this.
const GATHER_FOR: Duration = Duration::from_millis(20);
const GATHER_BYTES: u64 = 128 << 10;

/// Each bundle costs its holders some memory for as long as they keep it, so only a backlog gets them.
const BACKLOG_RECORDS: Index = 256;

const RECORD_OVERHEAD_BYTES: u64 = 256;
/// A feed that is not pulled for this long is dropped.
const FORGET_AFTER: Duration = Duration::from_secs(2);

pub(crate) type FeedKey = (NodeId, Subject);

#[derive(Default)]
pub(crate) struct Feeds(BTreeMap<FeedKey, Feed>);

struct Feed {
    /// The puller's.
    region: Origin,
    token: u64,
    seek: Seek,
    until: Index,
    sent: u64,
    allowed: u64,
    first_epoch: FirstEpoch,
    throttle: Throttle,
    is_puller_strained: bool,
    has_backlog: bool,
    /// The bytes and records that were sent since there were last none left, to judge the rest by.
    sample: (u64, u64),
    heard: Time,
    reading: Option<Ticket>,
    drained: Option<Drained>,
}

/// How far a feed to another region has got with the first epoch that has entries for it.
///
/// The puller can admit nothing until that epoch is whole, so it is sent without waiting for credit, up to
/// the largest window. Credit starts small and grows once a round trip, which a heal has no time for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FirstEpoch {
    /// No entry has been sent yet.
    Unknown,
    Open(Epoch),
    Closed,
}

impl FirstEpoch {
    fn after_sending(self, record: &Record) -> Self {
        let summary = record.summary();
        let epoch = match self {
            Self::Open(epoch) => epoch,
            Self::Unknown if record.runs().any(|run| run.shard != Shard::ADMISSIONS) => summary.newest_entry,
            Self::Unknown | Self::Closed => return self,
        };
        if summary.closed >= epoch { Self::Closed } else { Self::Open(epoch) }
    }
}

/// The stream as it was when there was last nothing to send.
#[derive(Clone, Copy)]
struct Drained {
    index: Index,
    closed: Epoch,
    grown_bytes: u64,
    at: Time,
}

impl Drained {
    fn new(host: &Host, stream: Stream) -> Self {
        let (tip, grown_bytes) = (host.store.tip(stream), host.store.grown_bytes(stream));
        Self { index: tip.position.index, closed: tip.closed, grown_bytes, at: host.now }
    }

    fn is_outgrown_by(&self, present: &Self) -> bool {
        present.index != self.index
            && (present.closed > self.closed
                || present.at - self.at >= GATHER_FOR
                || present.grown_bytes - self.grown_bytes >= GATHER_BYTES)
    }
}

impl Feeds {
    pub fn pull(&mut self, host: &mut Host, from: NodeId, pull: &Pull, replica: &Replica) {
        let (key, token) = ((from, pull.subject), pull.token);
        if pull.births.conflicts_with(&host.map.births) || host.map.retired.contains(&pull.region) {
            return;
        }
        let missed =
            replica.log().state.retention.0.missed_by(pull.region, pull.subject.stream.origin, pull.from);
        if let Some(point) = missed.filter(|_| pull.region != host.origin && !pull.subject.history) {
            self.0.remove(&key);
            return tell(host, key, pull.region, token, Status::Trimmed(point.clone()));
        }
        if !replica.serves_reads()
            && !pull.subject.history
            && host.store.tip(pull.subject.stream).position.index < pull.from
        {
            self.0.remove(&key);
            return tell(host, key, pull.region, token, Status::Missing);
        }
        if self.0.get(&key).is_none_or(|feed| feed.token != token) {
            self.0.insert(key, Feed::new(host, pull));
        }
        if let Some(feed) = self.0.get_mut(&key) {
            (feed.allowed, feed.heard) = (feed.allowed.max(pull.allowed), host.now);
            feed.is_puller_strained = pull.is_strained;
            // Records that were given up for lost have arrived after all.
            if pull.from > feed.seek.from {
                (feed.seek.from, feed.sent, feed.reading) = (pull.from, feed.sent.max(pull.received), None);
            }
            // Silence has the puller try other sources, and keeps it ready for this one.
            if !host.may_exchange_with(pull.region) {
                return;
            }
            let (tip, has_backlog) = (*host.store.tip(pull.subject.stream), feed.has_backlog);
            tell(host, key, pull.region, token, Status::Feeding { tip, has_backlog });
            if pull.from < feed.seek.from {
                let (next, bytes, serial) = (feed.seek.from, feed.sent, host.totals.shipped_bytes);
                let sent = ShippingMessage::Sent { subject: pull.subject, token, next, bytes, serial };
                host.send(from, Message::Shipping(sent));
            }
        }
    }

    pub fn advance(&mut self, host: &mut Host) {
        self.0.retain(|key, feed| host.now - feed.heard < FORGET_AFTER && feed.pump(host, *key));
    }

    pub fn hear_answer(&mut self, host: &mut Host, key: FeedKey, ticket: Ticket, answer: Answer) {
        if let Some(feed) = self.0.get_mut(&key)
            && feed.reading.take_if(|reading| *reading == ticket).is_some()
            && !feed.send(host, key, answer)
        {
            self.0.remove(&key);
        }
    }
}

impl Feed {
    fn new(host: &Host, pull: &Pull) -> Self {
        Self {
            region: pull.region,
            token: pull.token,
            seek: Seek { from: pull.from, after: pull.after, ..Seek::default() },
            until: pull.until,
            sent: pull.received,
            allowed: 0,
            first_epoch: if pull.region == host.origin { FirstEpoch::Closed } else { FirstEpoch::Unknown },
            throttle: Throttle::new(
                host.now,
                host.layout.all_lanes().count(),
                host.store.grown_bytes(pull.subject.stream),
            ),
            is_puller_strained: false,
            has_backlog: false,
            sample: (0, 0),
            heard: host.now,
            reading: None,
            drained: None,
        }
    }

    fn is_finishing_first_epoch(&self) -> bool {
        matches!(self.first_epoch, FirstEpoch::Open(_)) && self.sent < window::MOST_BYTES
    }

    /// Returns whether the feed can go on.
    fn pump(&mut self, host: &mut Host, key: FeedKey) -> bool {
        let (_, Subject { stream, history }) = key;
        let present = Drained::new(host, stream);
        if self.reading.is_some()
            || !host.may_exchange_with(self.region)
            || self.drained.as_ref().is_some_and(|drained| !drained.is_outgrown_by(&present))
        {
            return true;
        }
        self.drained = None;
        let is_strained = self.is_puller_strained || host.strain.is_mounting;
        self.throttle.fill(host.now, present.grown_bytes, is_strained);
        while self.reading.is_none()
            && (self.sent < self.allowed || self.is_finishing_first_epoch())
            && self.seek.from <= self.until
            && self.drained.is_none()
        {
            let is_far_behind = !history && present.index.saturating_sub(self.seek.from) >= BACKLOG_RECORDS;
            let want = if is_far_behind { Want::Bundles } else { Want::Records { until: self.until } };
            let wanted_bytes = self.allowed.saturating_sub(self.sent).clamp(MESSAGE_BYTES, READ_BYTES);
            if self.is_finishing_first_epoch() {
                self.throttle.hurry(host.now);
            }
            let allowance = if history {
                host.ration.allowance()
            } else {
                self.throttle.allowance(host.now, wanted_bytes)
            };
            let Some(allowance) = allowance else { break };
            let max_bytes = wanted_bytes.min(allowance) as u32;
            let query = Query { stream, seek: self.seek, want, max_bytes };
            match host.find(query, Asker::Feed(key)) {
                Ok(Answer::Records(records)) if records.is_empty() && !history => {
                    self.drained = Some(present)
                }
                Ok(answer) => {
                    if !self.send(host, key, answer) {
                        return false;
                    }
                }
                Err(ticket) => self.reading = Some(ticket),
            }
            if self.seek.from > present.index && !history {
                self.drained = Some(present);
            }
        }
        true
    }

    /// Returns whether the feed can go on.
    fn send(&mut self, host: &mut Host, key: FeedKey, answer: Answer) -> bool {
        let (_, subject) = key;
        let records = match answer {
            Answer::Records(records) if !records.is_empty() => records,
            // What is trimmed here may be kept elsewhere, and the puller's own lane says whether it is still wanted.
            _ => {
                let (first, trimmed) = (self.seek.from, host.store.trim(subject.stream).index());
                let status = match subject.history {
                    true if first <= trimmed => Status::Lacks { first, last: trimmed },
                    true => describe_missing(host, subject.stream, first),
                    false => Status::Missing,
                };
                tell(host, key, self.region, self.token, status);
                return false;
            }
        };
        self.account_for(host, subject, &records);
        let (mut rest, mut bytes) = (records.into_iter().peekable(), 0);
        let mut records = Vec::new();
        while let Some(record) = rest.next() {
            bytes += record.bytes().len() as u64;
            records.push(record);
            if rest.peek().is_none_or(|next| bytes + next.bytes().len() as u64 > MESSAGE_BYTES) {
                self.send_message(host, key, std::mem::take(&mut records));
                bytes = 0;
            }
        }
        true
    }

    fn account_for(&mut self, host: &mut Host, subject: Subject, records: &[Record]) {
        let (first, last) = (records[0].first_index(), &records[records.len() - 1]);
        let bytes: u64 = records.iter().map(|record| record.bytes().len() as u64).sum();
        if subject.history {
            host.ration.note_sent(bytes);
        }
        let tip = host.store.tip(subject.stream);
        let unsent_records = tip.position.index.saturating_sub(last.index());
        let sample = (self.sample.0 + bytes, self.sample.1 + (last.index() + 1 - first));
        self.sample = if unsent_records == 0 { (0, 0) } else { sample };
        let unsent = Unsent {
            bytes: unsent_records.saturating_mul(sample.0 / sample.1),
            span: Duration::from_millis(tip.wall_ms.saturating_sub(last.summary().wall_ms)),
        };
        self.throttle.spend(host.now, bytes, last.summary().closed, unsent);
        self.has_backlog = unsent.bytes > 2 * GATHER_BYTES;
        if self.has_backlog {
            host.strain.note_backlog(host.now);
        }
    }

    fn send_message(&mut self, host: &mut Host, (node, subject): FeedKey, records: Vec<Record>) {
        let next = records.last().map_or(0, Record::index) + 1;
        let (from, bytes) = (std::mem::replace(&mut self.seek.from, next), weight(&records));
        self.sent += bytes;
        self.first_epoch = records.iter().fold(self.first_epoch, FirstEpoch::after_sending);
        let serial = host.totals.shipped_bytes;
        host.totals.shipped_bytes += bytes;
        let births = Box::new(host.map.births);
        let message = ShippingMessage::Records { subject, token: self.token, from, serial, births, records };
        host.send(node, Message::Shipping(message));
    }
}

fn describe_missing(host: &Host, stream: Stream, first: Index) -> Status {
    let beyond_tip = host.store.tip(stream).position.index + 1..=Index::MAX;
    let gap = host.store.gaps(stream).chain([beyond_tip]).find(|gap| gap.contains(&first));
    gap.map_or(Status::Missing, |gap| Status::Lacks { first, last: *gap.end() })
}

/// What records cost in credit. Tiny ones are charged for their keep in memory.
pub(super) fn weight(records: &[Record]) -> u64 {
    records.iter().map(|record| record.bytes().len() as u64 + RECORD_OVERHEAD_BYTES).sum()
}

fn tell(host: &mut Host, (node, subject): FeedKey, region: Origin, token: u64, status: Status) {
    let (status, holds) = (Box::new(status), host.copy_end(subject.stream.lane, region));
    host.send(node, Message::Shipping(ShippingMessage::Status { subject, token, status, holds }));
}
