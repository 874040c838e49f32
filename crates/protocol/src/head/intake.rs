//! Deciding what to do with an append: answer it from memory, refuse it, write it, or let it wait.

use bytes::Bytes;
use sennit_wire::{
    Append, AppendId, Body, Lane, MAX_BATCH_ENTRIES, Position, Principal, Receipt, Refusal, Response,
    Sequence, Stamp, Tagging, Time, WRITER_WINDOW, batch_entries,
};

use super::lobby::{Need, PATIENCE, Waiting};
use super::{Head, Pen, Reply};
use crate::ConnectionId;
use crate::host::Host;
use crate::lane::{Change, KeyClaim, Known, Settlement};

/// An append, and where it came from.
#[derive(Debug)]
pub(crate) struct Submission {
    pub from: ConnectionId,
    pub principal: Principal,
    pub append: Append,
    /// If the append has a key.
    pub claim: Option<Box<KeyClaim>>,
    pub arrived: Time,
}

/// Where an append's receipt goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Caller {
    connection: ConnectionId,
    lane: Lane,
    id: AppendId,
}

impl Caller {
    pub fn reply(self, receipt: Receipt) -> Reply {
        // The position is filled in when the record commits.
        let position = Position::default();
        Reply::Client(self.connection, Response::Receipt { lane: self.lane, id: self.id, receipt, position })
    }

    pub fn respond(self, host: &mut Host, receipt: Receipt) {
        let position = host.tip(self.lane).position;
        host.respond(self.connection, Response::Receipt { lane: self.lane, id: self.id, receipt, position });
    }
}

impl Submission {
    pub fn caller(&self) -> Caller {
        Caller { connection: self.from, lane: self.append.lane, id: self.append.id }
    }

    pub(super) fn weight(&self) -> usize {
        let body_bytes = match &self.append.body {
            Body::Batch(batch) => batch.len(),
            Body::Atomic { shards, data, .. } => size_of_val(&shards[..]) + data.len(),
        };
        body_bytes + self.append.body.tagging().map_or(0, Tagging::bytes) + size_of::<Self>()
    }

    pub fn recall(&self, pen: &Pen) -> Known {
        pen.state.recall(self.principal, &self.append, self.claim.as_deref())
    }

    /// Whether a new append may be written, as far as its writer's fence and the room for its key go.
    /// Either can change while an atomic append is under way.
    pub fn check_rights(&self, host: &Host, pen: &Pen) -> Result<(), Refusal> {
        pen.state.writers.check_fence((self.principal, self.append.id.writer))?;
        match &self.claim {
            Some(claim) if !pen.state.keys.has_room_for(claim, host.key_capacity()) => {
                reached!("a lane had no room for a key");
                Err(Refusal::TooManyKeys)
            }
            _ => Ok(()),
        }
    }

    /// Writes down the append's fate, and returns its receipt.
    pub fn settle(&self, host: &Host, pen: &mut Pen, stamp: Stamp, refusal: Option<Refusal>) -> Receipt {
        let settlement = Settlement::new(self.principal, &self.append, stamp, refusal);
        let receipt = settlement.receipt();
        pen.change(host, Change::Settle(settlement));
        if let (Some(claim), None) = (&self.claim, refusal) {
            pen.change(host, Change::RememberKey(**claim, stamp));
        }
        receipt
    }

    /// The refusal is committed like any other fate, which bars every resend of this append. It does not
    /// bar another append under the same key.
    pub fn refuse(&self, host: &mut Host, pen: &mut Pen, refusal: Refusal) {
        host.totals.refusals += 1;
        let after = if refusal == Refusal::UnknownContext { Stamp::ZERO } else { self.append.after };
        let stamp = pen.stamp(host, after, 1);
        let receipt = self.settle(host, pen, stamp, Some(refusal));
        pen.reply(self.caller().reply(receipt));
    }
}

impl Head {
    pub(super) fn submit(&mut self, host: &mut Host, submission: Submission) {
        let Append { id, settled, body, .. } = &submission.append;
        let in_window = id.serial.checked_sub(*settled).is_some_and(|lead| lead <= WRITER_WINDOW);
        if !in_window || matches!(body, Body::Batch(_)) != (id.sequence == Sequence::Batches) {
            return submission.caller().respond(host, Receipt::Refused(Refusal::Malformed));
        }
        if self.lobby.is_anyone_waiting_for(Need::Room) {
            self.lobby.admit(host, Need::Room, submission);
        } else if let Err((need, submission)) = self.attempt(host, submission) {
            self.lobby.admit(host, need, submission);
        }
    }

    /// Those who wait for room are served in turn, and only while there is some, so that a long
    /// queue costs nothing.
    pub(super) fn retry_waiting(&mut self, host: &mut Host) {
        while let Some(Waiting { submission, disowned }) = self.lobby.take_overdue(host.now) {
            self.give_up(host, &submission, disowned);
        }
        for need in Need::ALL {
            for _ in 0..self.lobby.begin_turn(need) {
                let is_open = self.has_room(host) && (need != Need::Agreement || self.decider.has_room());
                let Some(Waiting { submission, disowned }) = self.lobby.take(need, is_open) else { break };
                if host.now - submission.arrived >= PATIENCE {
                    self.give_up(host, &submission, disowned);
                    continue;
                }
                if self.lobby.judge_crowding(host.now, need, &submission) {
                    reached!("a head asked a client to send less");
                    host.respond(
                        submission.from,
                        Response::Crowded { lane: self.lane, id: submission.append.id },
                    );
                }
                if let Err((need, submission)) = self.attempt(host, submission) {
                    self.lobby.put(need, Waiting { submission, disowned });
                }
            }
        }
    }

    fn give_up(&mut self, host: &mut Host, submission: &Submission, disowned: bool) {
        let append = &submission.append;
        let forged = disowned || append.after.lane() > host.layout.epoch_lane();
        if forged
            && !self.pen.clock.can_follow(host.now, append.after)
            && matches!(submission.recall(&self.pen), Known::New | Known::KeyReused(_))
        {
            submission.refuse(host, &mut self.pen, Refusal::UnknownContext);
        } else {
            reached!("an append waited too long and was dropped");
            host.respond(submission.from, Response::Retry { lane: self.lane });
        }
    }

    /// Hands the submission back if it must wait.
    #[expect(clippy::result_large_err, reason = "the submission is moved, and boxing would allocate")]
    fn attempt(&mut self, host: &mut Host, submission: Submission) -> Result<(), (Need, Submission)> {
        if !self.has_room(host) {
            return Err((Need::Room, submission));
        }
        let append = &submission.append;
        // A duplicate is looked for before any refusal.
        let reused = match submission.recall(&self.pen) {
            Known::New => None,
            Known::KeyReused(stamp) => Some(Refusal::KeyReused(stamp)),
            Known::KeysUnavailable => {
                reached!("a keyed append waited for its head to fetch the lane's keys");
                return Err((Need::Lane, submission));
            }
            // The batch before it may have been answered, and would then never come. A resend says so.
            Known::Early
                if self
                    .pen
                    .state
                    .writers
                    .may_have_forgotten_batches((submission.principal, append.id.writer)) =>
            {
                reached!("a batch followed one that its lane had forgotten");
                host.respond(submission.from, Response::Retry { lane: self.lane });
                return Ok(());
            }
            Known::Early => return Err((Need::News, submission)),
            Known::Settled(receipt) => {
                reached!("a retry was answered from memory");
                host.totals.duplicates += 1;
                match append.body {
                    Body::Batch(_) => self.pen.reply(submission.caller().reply(receipt)),
                    Body::Atomic { .. } => self.decider.repeat(&mut self.pen, submission.caller(), receipt),
                }
                return Ok(());
            }
        };
        if !self.pen.clock.can_follow(host.now, append.after) {
            self.inquire(host, append.after);
            return Err((Need::News, submission));
        }
        match (reused.map_or_else(|| self.vet(host, &submission), Err), &append.body) {
            (Err(refusal), _) => submission.refuse(host, &mut self.pen, refusal),
            (Ok(count), Body::Batch(batch)) => self.write_batch(host, &submission, count, batch),
            (Ok(_), Body::Atomic { shards, .. }) if self.decider.suspects_any(host, shards) => {
                return Err((Need::Lane, submission));
            }
            (Ok(_), Body::Atomic { .. }) if !self.decider.has_room() => {
                return Err((Need::Agreement, submission));
            }
            (Ok(_), Body::Atomic { .. }) => {
                self.decider.begin(host, &mut self.pen, &mut self.post, &mut self.tag_queue, submission)
            }
        }
        self.pen.seal_if_full(host);
        Ok(())
    }

    /// Returns how many entries the append has.
    fn vet(&self, host: &Host, submission: &Submission) -> Result<u64, Refusal> {
        let append = &submission.append;
        let (layout, require) =
            (host.layout, |holds: bool| if holds { Ok(()) } else { Err(Refusal::Malformed) });
        let mut count = 0;
        let bytes = match &append.body {
            Body::Batch(batch) => {
                for entry in batch_entries(batch) {
                    let (shard, data) = entry.map_err(|_| Refusal::Malformed)?;
                    layout.check_entry(shard, data)?;
                    require(layout.lane_of(shard) == self.lane)?;
                    count += 1;
                }
                batch.len()
            }
            Body::Atomic { shards, key, tagging, data } => {
                let tagging = tagging.as_deref();
                layout.check_atomic(shards, data)?;
                tagging.map_or(Ok(()), |tagging| tagging.check(shards))?;
                require(layout.decider(append.id.writer, *key, tagging, shards) == self.lane)?;
                require(tagging.is_none_or(|tagging| tagging.since() <= append.after))?;
                // An append that is bound to conflict should trouble no other lane.
                tagging.map_or(Ok(()), |tagging| self.pen.check_guards(tagging))?;
                require(key.is_none_or(|key| key.since <= append.after))?;
                count = 1;
                data.len() * shards.len()
            }
        };
        require((1..=MAX_BATCH_ENTRIES).contains(&count))?;
        submission.check_rights(host, &self.pen)?;
        let fits = (self.pen.unsent_bytes() + bytes) as u64 <= host.backlog.spare_bytes(&host.store);
        if fits && !self.pipeline.is_disk_full(host) { Ok(count as u64) } else { Err(Refusal::DiskFull) }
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
