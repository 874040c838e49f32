//! A replica's log: the records in the store, and the state that the committed ones add up to.

use bytes::Bytes;
use sennit_storage::RecoveredLane;
use sennit_wire::{Generation, Index, Lane, Malformed, NodeId, Position, Record, RunId, Summary, Wire};

use super::keys::{RunFetcher, RunName};
use super::{Change, Kind, Lineage, ReplicaMessage, State};
use crate::host::Host;
use crate::retention::apply_trims;

#[derive(Debug)]
pub(crate) struct Log {
    pub lane: Lane,
    /// As of the committed tip.
    pub state: State,
    /// The highest commit mark that start-up saw, even if damage cut the log short of it.
    commit_seen: Index,
    diverged: bool,
    fetcher: RunFetcher,
}

/// A replica's account of its log, given once it has left all older generations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct Sealed {
    pub run: RunId,
    pub last: Position,
    pub committed: Index,
    pub commit_seen: Index,
}

/// What one replica needs to make its log another's.
#[derive(Clone, Debug, Wire)]
pub(crate) struct Transfer {
    lineage: Lineage,
    tip: Summary,
    /// The state at `tip`, unless the receiver can work it out from its own records.
    state: Option<Bytes>,
    tail: Vec<Record>,
}

impl Log {
    pub fn recover(lane: Lane, recovered: Option<RecoveredLane>, host: &Host) -> Result<Self, Malformed> {
        let (state, fetcher) = Default::default();
        let mut log = Self { lane, state, commit_seen: 0, diverged: false, fetcher };
        if let Some(RecoveredLane { state, records, commit_seen, attachments }) = recovered {
            log.commit_seen = commit_seen;
            if let Some(state) = state {
                log.state = State::from_bytes(state)?;
            }
            records.iter().try_for_each(|record| log.state.apply_record(record, &host.tuning))?;
            log.state.agreements.read_all()?;
            for (name, body) in attachments {
                log.state.keys.supply(RunName(name), body);
            }
        }
        Ok(log)
    }

    /// The state as it will be if the whole tail is committed.
    pub fn state_after_tail(&self, host: &Host) -> State {
        let mut state = self.state.clone();
        for record in host.store.tail(self.lane) {
            state.apply_record(record, &host.tuning).expect("a head writes only valid changes");
        }
        state
    }

    /// The region's birth, if the state or the tail has it.
    pub fn birth(&self, host: &Host) -> Option<u64> {
        let changes = host.store.tail(self.lane).flat_map(Change::all_in);
        let born = changes
            .filter_map(|change| if let Ok(Change::Born(birth)) = change { Some(birth) } else { None });
        std::iter::once(self.state.birth.0).chain(born).find(|birth| *birth != 0)
    }

    pub fn has_diverged(&self) -> bool {
        self.diverged
    }

    pub fn tell(&self, host: &mut Host, to: NodeId, generation: Generation, kind: Kind) {
        host.tell_replica(to, self.lane, ReplicaMessage { generation, kind });
    }

    pub fn commit(&mut self, host: &mut Host, through: Index) {
        let key_clock_ms = self.state.keys.clock_ms();
        while let Some(record) = host.store.commit_next(self.lane, through) {
            self.state.apply_record(&record, &host.tuning).expect("a head writes only valid changes");
            self.apply_trims(host);
        }
        // Runs come and go only as the key clock advances.
        if self.state.keys.clock_ms() != key_clock_ms {
            self.store_key_runs(host);
        }
    }

    /// Gives the store the runs of keys that the state now names. A checkpoint relies on that.
    pub fn store_key_runs(&self, host: &mut Host) {
        let bodies = self.state.keys.bodies().map(|(name, body)| (name.0, body.clone()));
        host.store.set_attachments(self.lane, bodies);
    }

    /// Whether this replica has every key that the lane remembers.
    pub fn has_all_keys(&self) -> bool {
        self.fetcher.is_done(&self.state.keys)
    }

    /// Fetches the runs of keys that a member lacks, and frees those that a former member has outlived.
    pub fn tick_keys(&mut self, host: &mut Host, generation: Generation) {
        if self.fetcher.is_obsolete(host, self.lane) && self.state.keys.bodies().next().is_some() {
            reached!("a former member let go of its keys");
            tracing::info!(lane = %self.lane, "dropped the idempotency keys of a lane that has moved");
            self.state.keys.drop_bodies();
            self.store_key_runs(host);
        }
        if let Some((node, name)) = self.fetcher.tick(host, self.lane, &self.state.keys) {
            self.tell(host, node, generation, Kind::KeyRunRequest(name));
        }
    }

    pub fn send_key_run(&self, host: &mut Host, to: NodeId, generation: Generation, name: RunName) {
        let body = self.state.keys.bodies().find(|(held, _)| *held == name).map(|(_, body)| body.clone());
        self.tell(host, to, generation, Kind::KeyRun { name, body });
    }

    pub fn handle_key_run(&mut self, host: &mut Host, name: RunName, body: Option<Bytes>) {
        let was_useful = body.is_some_and(|body| self.state.keys.supply(name, body));
        self.fetcher.handle_answer(was_useful);
        if was_useful {
            reached!("a replica fetched a run of keys");
            self.store_key_runs(host);
            if self.state.keys.missing_runs().next().is_none() {
                tracing::info!(lane = %self.lane, keys = self.state.keys.len(), "fetched all idempotency keys");
            }
        }
    }

    pub fn apply_trims(&self, host: &mut Host) {
        apply_trims(host, self.lane, &self.state.retention.0.trims);
    }

    /// Commits as much of the tail as another replica's committed lineage confirms.
    pub fn settle(&mut self, host: &mut Host, lineage: &Lineage, committed: Index) {
        let confirmed = host.store.tail(self.lane).map(Record::position).take_while(|position| {
            position.index <= committed && lineage.generation_at(position.index) == Some(position.generation)
        });
        if let Some(last) = confirmed.last() {
            self.commit(host, last.index);
        }
    }

    /// Commits what it can of the tail, and drops the rest if a later generation has passed it over.
    pub fn end_tail(&mut self, host: &mut Host, lineage: &Lineage, tip: Position) {
        self.settle(host, lineage, tip.index);
        let is_replaced = |first: &Record| lineage.contradicts(first.position());
        if host.store.last(self.lane).generation < tip.generation
            && host.store.tail(self.lane).next().is_some_and(is_replaced)
        {
            reached!("a former member dropped a tail that was never committed");
            host.store.drop_tail(self.lane);
        }
    }

    pub fn sealed(&self, host: &Host) -> Sealed {
        let committed = host.tip(self.lane).position.index;
        let commit_seen = self.commit_seen.max(committed);
        Sealed { run: host.me.run, last: host.store.last(self.lane), committed, commit_seen }
    }

    pub fn send_transfer(&self, host: &mut Host, to: NodeId, generation: Generation, theirs: &Sealed) {
        let tip = *host.tip(self.lane);
        let tail = || host.store.tail(self.lane);
        // Logs that share a record share all before it.
        let shared = tail().position(|record| record.position() == theirs.last).map(|place| place + 1);
        let has_tip = shared.is_some()
            || theirs.committed >= tip.position.index
            || (theirs.last.generation == tip.position.generation && theirs.last >= tip.position);
        let transfer = Transfer {
            lineage: self.state.lineage.clone(),
            tip,
            state: (!has_tip).then(|| self.state.to_bytes()),
            tail: tail().skip(shared.unwrap_or(0)).cloned().collect(),
        };
        self.tell(host, to, generation, Kind::Transfer(Box::new(transfer)));
    }

    /// Only records that the sender's log replaces are dropped, and those were never committed.
    pub fn accept(&mut self, host: &mut Host, transfer: Transfer) {
        let Transfer { lineage, tip, state, tail } = transfer;
        let mine = host.tip(self.lane).position;
        let replaced = |record: &Record| record.index() == mine.index && record.position() != mine;
        if (mine.index <= tip.position.index && lineage.contradicts(mine)) || tail.iter().any(replaced) {
            if !std::mem::replace(&mut self.diverged, true) {
                tracing::error!(lane = %self.lane, "this disk has committed records that the lane has lost");
            }
            return;
        }
        self.settle(host, &lineage, tip.position.index);
        if host.tip(self.lane).position.index < tip.position.index {
            let Some(state) = state else { return };
            let Ok(mut decoded) = State::from_bytes(state.clone()) else { return };
            reached!("a replica leapt to another's state");
            decoded.keys.share_bodies(&self.state.keys);
            self.state = decoded;
            self.store_key_runs(host);
            host.store.install(self.lane, tip, state);
            self.apply_trims(host);
        }
        for record in tail {
            host.store.stage(record);
        }
    }
}
