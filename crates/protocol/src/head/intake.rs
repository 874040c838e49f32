//! Deciding what to do with an append: answer it from memory, refuse it, write it, or let it wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use sennit_wire::{
    Append, AppendId, Body, Lane, MAX_BATCH_ENTRIES, Principal, Receipt, Refusal, Response, Sequence, Stamp,
    Time, WRITER_WINDOW, batch_entries,
};

use super::{Head, Pen, Reply};
use crate::ConnectionId;
use crate::host::Host;
use crate::lane::{Change, Known, Settlement};

/// How long an append may wait. Then it is dropped, so that a dead client's cannot appear late.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

const MAX_WAITING: usize = 1 << 14;
const MAX_WAITING_BYTES: usize = 32 << 20;

/// So that one connection cannot take the whole queue.
const MAX_WAITING_BYTES_EACH: usize = 4 << 20;

/// An append, and where it came from.
#[derive(Debug)]
pub(crate) struct Submission {
    pub from: ConnectionId,
    pub principal: Principal,
    pub append: Append,
    pub arrived: Time,
}

/// Where an append's receipt goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    connection: ConnectionId,
    lane: Lane,
    id: AppendId,
}

impl Caller {
    pub fn reply(self, receipt: Receipt) -> Reply {
        Reply::Client(self.connection, Response::Receipt { lane: self.lane, id: self.id, receipt })
    }

    pub fn respond(self, host: &mut Host, receipt: Receipt) {
        host.respond(self.connection, Response::Receipt { lane: self.lane, id: self.id, receipt });
    }
}

impl Submission {
    pub fn caller(&self) -> Caller {
        Caller { connection: self.from, lane: self.append.lane, id: self.append.id }
    }

    fn weight(&self) -> usize {
        let body_bytes = match &self.append.body {
            Body::Batch(batch) => batch.len(),
            Body::Atomic { shards, data, .. } => size_of_val(&shards[..]) + data.len(),
        };
        body_bytes + size_of::<Self>()
    }

    /// Writes down the append's fate, and returns its receipt.
    pub fn settle(&self, host: &Host, pen: &mut Pen, stamp: Stamp, refusal: Option<Refusal>) -> Receipt {
        let settlement = Settlement::new(self.principal, &self.append, stamp, refusal);
        let receipt = settlement.receipt();
        pen.change(host, Change::Settle(settlement));
        receipt
    }

    /// The refusal is committed like any other fate, which bars every other attempt.
    pub fn refuse(&self, host: &mut Host, pen: &mut Pen, refusal: Refusal) {
        host.totals.refusals += 1;
        let after = if refusal == Refusal::UnknownContext { Stamp::ZERO } else { self.append.after };
        let stamp = pen.stamp(host, after, 1);
        let receipt = self.settle(host, pen, stamp, Some(refusal));
        pen.reply(self.caller().reply(receipt));
    }
}

/// The appends that cannot be written yet.
#[derive(Debug, Default)]
pub(super) struct Intake {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    bytes_each: BTreeMap<ConnectionId, usize>,
    /// Something has happened that may let one of them through.
    stirred: bool,
    /// One of them may be waiting for news of its `after`.
    in_doubt: bool,
}

#[derive(Debug)]
struct Waiting {
    submission: Submission,
    /// The lane that its `after` names has since reported a lower clock.
    disowned: bool,
}

impl Intake {
    pub fn stir(&mut self) {
        self.stirred = true;
    }

    pub fn hear_clock(&mut self, lane: Lane, clock: Stamp) {
        if !self.in_doubt {
            return;
        }
        self.stir();
        for Waiting { submission, disowned } in &mut self.waiting {
            if submission.append.after.lane() == lane {
                *disowned = submission.append.after > clock;
            }
        }
    }

    fn park(&mut self, host: &mut Host, submission: Submission) {
        let own = self.bytes_each.get(&submission.from).copied().unwrap_or(0);
        if self.waiting.len() >= MAX_WAITING
            || self.bytes >= MAX_WAITING_BYTES
            || own >= MAX_WAITING_BYTES_EACH
        {
            reached!("a head had no room for an append");
            return host.respond(submission.from, Response::Retry { lane: submission.append.lane });
        }
        self.bytes += submission.weight();
        self.bytes_each.insert(submission.from, own + submission.weight());
        self.waiting.push_back(Waiting { submission, disowned: false });
    }

    fn release(&mut self, from: ConnectionId, weight: usize) {
        self.bytes -= weight;
        if let Some(own) = self.bytes_each.remove(&from).filter(|own| *own > weight) {
            self.bytes_each.insert(from, own - weight);
        }
    }
}

impl Head {
    pub(super) fn submit(&mut self, host: &mut Host, submission: Submission) {
        let Append { id, settled, body, .. } = &submission.append;
        let in_window = id.serial.checked_sub(*settled).is_some_and(|lead| lead <= WRITER_WINDOW);
        if !in_window || matches!(body, Body::Batch(_)) != (id.sequence == Sequence::Batches) {
            return submission.caller().respond(host, Receipt::Refused(Refusal::Malformed));
        }
        if let Some(submission) = self.attempt(host, submission) {
            self.intake.park(host, submission);
        }
    }

    pub(super) fn retry_waiting(&mut self, host: &mut Host) {
        let is_overdue = |oldest: &Waiting| host.now - oldest.submission.arrived >= PATIENCE;
        if !(self.has_room(host) || self.intake.waiting.front().is_some_and(is_overdue))
            || !std::mem::take(&mut self.intake.stirred)
        {
            return;
        }
        self.intake.in_doubt = false;
        for _ in 0..self.intake.waiting.len() {
            let Some(Waiting { submission, disowned }) = self.intake.waiting.pop_front() else { break };
            let (from, weight) = (submission.from, submission.weight());
            if host.now - submission.arrived >= PATIENCE {
                self.give_up(host, &submission, disowned);
            } else if let Some(submission) = self.attempt(host, submission) {
                self.intake.waiting.push_back(Waiting { submission, disowned });
                continue;
            }
            self.intake.release(from, weight);
        }
    }

    fn give_up(&mut self, host: &mut Host, submission: &Submission, disowned: bool) {
        let Submission { principal, append, .. } = submission;
        let forged = disowned || append.after.lane() > host.layout.epoch_lane();
        if forged
            && !self.pen.clock.can_follow(host.now, append.after)
            && self.pen.state.writers.recall(*principal, append) == Known::New
        {
            submission.refuse(host, &mut self.pen, Refusal::UnknownContext);
        } else {
            reached!("an append waited too long and was dropped");
            host.respond(submission.from, Response::Retry { lane: self.lane });
        }
    }

    /// Hands the submission back if it must wait.
    fn attempt(&mut self, host: &mut Host, submission: Submission) -> Option<Submission> {
        if !self.has_room(host) {
            return Some(submission);
        }
        let Submission { principal, append, .. } = &submission;
        // A duplicate is looked for before any refusal.
        match self.pen.state.writers.recall(*principal, append) {
            Known::New => {}
            Known::Early => return Some(submission),
            Known::Settled(receipt) => {
                reached!("a retry was answered from memory");
                host.totals.duplicates += 1;
                self.decider.repeat(&mut self.pen, submission.caller(), receipt);
                return None;
            }
        }
        if !self.pen.clock.can_follow(host.now, append.after) {
            self.intake.in_doubt = true;
            self.inquire(host, append.after.lane());
            return Some(submission);
        }
        match (self.vet(host, &submission), &append.body) {
            (Err(refusal), _) => submission.refuse(host, &mut self.pen, refusal),
            (Ok(count), Body::Batch(batch)) => self.write_batch(host, &submission, count, batch),
            (Ok(_), Body::Atomic { shards, .. }) if !self.decider.can_begin(host, shards) => {
                return Some(submission);
            }
            (Ok(_), Body::Atomic { .. }) => {
                self.decider.begin(host, &mut self.pen, &mut self.post, submission)
            }
        }
        self.pen.seal_if_full(host);
        None
    }

    /// Returns how many entries the append has.
    fn vet(&self, host: &Host, Submission { principal, append, .. }: &Submission) -> Result<u64, Refusal> {
        let (layout, require) =
            (host.layout, |holds: bool| if holds { Ok(()) } else { Err(Refusal::Malformed) });
        let mut count = 0;
        match &append.body {
            Body::Batch(batch) => {
                for entry in batch_entries(batch) {
                    let (shard, data) = entry.map_err(|_| Refusal::Malformed)?;
                    layout.check_entry(shard, data)?;
                    require(layout.lane_of(shard) == self.lane)?;
                    count += 1;
                }
            }
            Body::Atomic { shards, key, data } => {
                layout.check_atomic(shards, data)?;
                require(layout.decider(append.id.writer, *key, shards) == self.lane)?;
                require(key.is_none_or(|key| key.since <= append.after))?;
                count = 1;
            }
        }
        require((1..=MAX_BATCH_ENTRIES).contains(&count))?;
        self.pen.state.writers.check_fence((*principal, append.id.writer))?;
        if self.pipeline.is_disk_full(host) { Err(Refusal::DiskFull) } else { Ok(count as u64) }
    }

    fn write_batch(&mut self, host: &mut Host, submission: &Submission, count: u64, batch: &Bytes) {
        let first = self.pen.stamp(host, submission.append.after, count);
        self.pen.write_batch(first, count, batch);
        let receipt = submission.settle(host, &mut self.pen, first, None);
        self.pen.reply(submission.caller().reply(receipt));
        host.totals.entries += count;
        host.totals.entry_bytes += batch.len() as u64;
    }
}
