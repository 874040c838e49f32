//! All that any replica has committed and any client has been told, and the promises about it.

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::{
    Append, AppendId, Body, Generation, Lane, OpenReservation, Receipt, Record, Refusal, Request, Response,
    Selection, Shard, Stamp, Tagging, Wire, watermark,
};

use super::process::{Commit, Effect};
use super::requests::{payload, shards_of};
use crate::config::Tuning;
use crate::state::{Change, LaneState, OpenAgreements};

/// An error says which promise was broken.
pub type Verdict = Result<(), String>;

macro_rules! require {
    ($holds:expr, $($complaint:tt)*) => {
        if !$holds {
            return Err(format!($($complaint)*));
        }
    };
}

#[derive(Clone, Debug, Default, Wire)]
pub struct Truth {
    /// Each lane's one log.
    logs: BTreeMap<Lane, Vec<Record>>,
    /// Each payload's stamp, and the shards that have it so far.
    entries: BTreeMap<Bytes, (Stamp, Vec<Shard>)>,
    /// The shards that each append is meant for.
    meant: BTreeMap<AppendId, Vec<Shard>>,
    receipts: BTreeMap<AppendId, Receipt>,
    /// The payloads and shards of the appends with a key, which is the same for all of them.
    keyed: BTreeMap<AppendId, (Bytes, Vec<Shard>)>,
    /// The payloads of the conditional appends, and their tags and guards.
    conditional: BTreeMap<AppendId, (Bytes, Tagging)>,
}

impl Truth {
    pub fn expect(&mut self, append: &Append) {
        if let Body::Atomic { tagging: Some(tagging), data, .. } = &append.body {
            self.conditional.insert(append.id, (data.clone(), (**tagging).clone()));
        }
        match &append.body {
            Body::Atomic { key: Some(_), data, .. } => {
                self.keyed.insert(append.id, (data.clone(), shards_of(append)));
            }
            _ => drop(self.meant.insert(append.id, shards_of(append))),
        }
    }

    pub fn receipt(&self, id: AppendId) -> Option<Receipt> {
        self.receipts.get(&id).copied()
    }

    pub fn log(&self, lane: Lane) -> &[Record] {
        self.logs.get(&lane).map_or(&[], Vec::as_slice)
    }

    /// The newest generation to have committed a record.
    pub fn active(&self, lane: Lane) -> Generation {
        self.log(lane).last().map_or(Generation(0), |record| record.position().generation)
    }

    /// A request for the lane's end. Its id is the newest tick that the answer must cover: that of
    /// any entry for the lane which a reader could have been given, on whatever shard.
    pub fn ask_end(&self, lane: Lane) -> Request {
        let meant_here = self.meant.iter().filter(|(_, shards)| shards.contains(&Shard(lane.0.into())));
        let ticks =
            meant_here.filter_map(|(id, _)| self.entries.get(&payload(*id))).map(|(stamp, _)| stamp.tick());
        Request::End { id: ticks.max().unwrap_or(0), lane, selection: Selection::All }
    }

    pub fn observe(&mut self, effect: &Effect) -> Verdict {
        match effect {
            Effect::Commit(commit) => return self.commit(commit),
            Effect::Respond(Response::Receipt { id, receipt, .. }) => return self.answer(*id, *receipt),
            Effect::Respond(Response::End { id, stream_state, .. }) => {
                require!(
                    stream_state.clock.tick() >= *id,
                    "the end {} is stale: tick {id} was readable",
                    stream_state.clock
                )
            }
            Effect::Respond(_) | Effect::Send(..) => {}
        }
        Ok(())
    }

    fn commit(&mut self, Commit { lane, tip, records, state }: &Commit) -> Verdict {
        for record in records {
            match self.log(*lane).get(record.index() as usize - 1) {
                Some(first) => {
                    require!(first == record, "lane {lane} committed {first:?}, and then {record:?}")
                }
                None => self.extend(*lane, record)?,
            }
        }
        let known = self.log(*lane).get(tip.index as usize - 1).map(Record::position);
        require!(known == Some(*tip), "a replica of lane {lane} is at {tip:?}, but the log has {known:?}");
        require!(
            self.state(*lane, tip.index as usize).to_bytes() == state,
            "lane {lane}'s state has drifted"
        );
        Ok(())
    }

    fn state(&self, lane: Lane, records: usize) -> LaneState {
        let mut state = LaneState::default();
        self.log(lane)
            .iter()
            .take(records)
            .for_each(|record| state.apply_record(record, &Tuning::default()).unwrap());
        state
    }

    fn extend(&mut self, lane: Lane, record: &Record) -> Verdict {
        let before = self.log(lane).last().map(|last| last.header().clone()).unwrap_or_default();
        require!(
            record.header().previous == before.stream_state.position.generation,
            "{record:?} follows another log"
        );
        for run in record.chunks() {
            let holds = before
                .open_reservations
                .iter()
                .copied()
                .filter(|hold: &OpenReservation| hold.shard == run.shard);
            let passed = watermark(before.stream_state.clock, holds);
            for entry in run.entries().flatten() {
                let name = Bytes::copy_from_slice(&entry.data);
                require!(entry.stamp > passed, "{name:?} was put behind a reader of shard {}", run.shard);
                let (stamp, shards) = self.entries.entry(name.clone()).or_insert((entry.stamp, Vec::new()));
                require!(
                    *stamp == entry.stamp && !shards.contains(&run.shard),
                    "{name:?} was appended twice"
                );
                shards.push(run.shard);
                shards.sort();
            }
        }
        self.logs.entry(lane).or_default().push(record.clone());
        self.check_agreements(lane)?;
        self.check_receipts()
    }

    /// Replicas drop old batches unread, on the head's word. That must come to the same as reading them all.
    fn check_agreements(&self, lane: Lane) -> Verdict {
        let mut all = OpenAgreements::default();
        for record in self.log(lane) {
            for change in Change::all_in(record) {
                if let Ok(Change::Agreements(batch)) = change {
                    all.apply_batch(record, &batch).map_err(|error| error.to_string())?;
                }
            }
        }
        let kept = self.state(lane, usize::MAX).agreements.into_open();
        require!(kept.to_bytes() == all.to_bytes(), "lane {lane} keeps {kept:?}, but its log has {all:?}");
        Ok(())
    }

    fn answer(&mut self, id: AppendId, receipt: Receipt) -> Verdict {
        let first = *self.receipts.entry(id).or_insert(receipt);
        require!(
            first == receipt || receipt == Receipt::TooOld,
            "{id:?} got {first:?}, and then {receipt:?}"
        );
        self.check_receipts()
    }

    /// The key stands for one entry, and each answer says truly whether that is the one asked for.
    fn check_key(&self) -> Verdict {
        let mut found = self.keyed.values().filter_map(|(data, _)| self.entries.get(data));
        let first = found.next();
        require!(found.all(|entry| Some(entry) == first), "two entries were appended under one key");
        for (id, (data, shards)) in &self.keyed {
            let placed =
                self.entries.get(data).filter(|(_, placed)| placed == shards).map(|(stamp, _)| *stamp);
            match self.receipt(*id) {
                Some(Receipt::Stamped(stamp)) => {
                    require!(placed == Some(stamp), "{id:?} got {stamp}, against {first:?}")
                }
                Some(Receipt::Refused(Refusal::KeyReused(stamp))) => require!(
                    placed.is_none() && first.is_none_or(|(first, _)| *first == stamp),
                    "{id:?} was told that {stamp} has its key, against {first:?}"
                ),
                Some(Receipt::TooOld) => return Err(format!("{id:?} was too old, inside its key's window")),
                Some(Receipt::Refused(_)) | None => {}
            }
        }
        Ok(())
    }

    /// No entry lies between a guard and its append, and each conflict names one that would have.
    fn check_guards(&self) -> Verdict {
        let stamp_of = |data: &Bytes| self.entries.get(data).map(|(stamp, _)| *stamp);
        for (id, (data, tagging)) in &self.conditional {
            let others = self.conditional.values().filter(|(other, _)| other != data);
            let others = others.filter_map(|(other, tagging)| Some((other, stamp_of(other)?, &tagging.tags)));
            let mut rivals = others.clone().filter(|(_, stamp, tags)| {
                tagging.guards.iter().any(|guard| *stamp > guard.since && tags.contains(&guard.tag))
            });
            if let Some(own) = stamp_of(data) {
                let rival = rivals.clone().find(|(_, stamp, _)| *stamp < own);
                require!(rival.is_none(), "{id:?} got {own}, though its guard forbids {rival:?}");
            }
            let is_deserved = match self.receipt(*id) {
                Some(Receipt::Refused(Refusal::Conflict(named))) => {
                    rivals.any(|(_, stamp, _)| stamp == named)
                }
                Some(Receipt::Refused(Refusal::StaleGuard(named))) => {
                    others.clone().any(|(_, stamp, tags)| {
                        let mut passed = tagging.guards.iter().filter(|guard| stamp > guard.since);
                        stamp == named
                            && passed.any(|guard| tags.iter().any(|tag| tag.shard == guard.tag.shard))
                    })
                }
                _ => true,
            };
            require!(is_deserved, "{id:?} got {:?}, and no such entry is in its way", self.receipt(*id));
        }
        Ok(())
    }

    fn check_receipts(&self) -> Verdict {
        self.check_key()?;
        self.check_guards()?;
        for (id, shards) in &self.meant {
            let found = self.entries.get(&payload(*id));
            match self.receipt(*id) {
                Some(Receipt::Stamped(stamp)) => {
                    require!(
                        found == Some(&(stamp, shards.clone())),
                        "{id:?} got {stamp}, but is at {found:?}"
                    )
                }
                Some(Receipt::Refused(_)) => {
                    require!(found.is_none(), "{id:?} was refused, but is at {found:?}")
                }
                Some(Receipt::TooOld) | None => {}
            }
            if let (Some((stamp, _)), sennit_wire::Sequence::Batches, 1..) = (found, id.sequence, id.serial) {
                let earlier = AppendId { serial: id.serial - 1, ..*id };
                let is_in_order =
                    self.entries.get(&payload(earlier)).is_some_and(|(earlier, _)| earlier < stamp);
                require!(
                    is_in_order || !self.meant.contains_key(&earlier),
                    "{id:?} overtook the batch before"
                );
            }
        }
        Ok(())
    }

    /// What must come to hold once faults stop, whether or not any client is left.
    pub fn check_settled(&self) -> Verdict {
        for lane in self.logs.keys() {
            let OpenAgreements { reservations, decisions } =
                self.state(*lane, usize::MAX).agreements.into_open();
            require!(
                reservations.is_empty() && decisions.is_empty(),
                "lane {lane} still has {reservations:?} and {decisions:?}"
            );
        }
        for (id, meant) in &self.meant {
            let found = self.entries.get(&payload(*id)).map(|(_, shards)| shards);
            require!(found.is_none_or(|shards| shards == meant), "{id:?} is only in {found:?}");
        }
        Ok(())
    }
}
