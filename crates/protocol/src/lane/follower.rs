//! A follower stages the head's records, passes them on, and says when they are on disk.

use std::collections::{BTreeMap, VecDeque};

use sennit_storage::Mark;
use sennit_wire::{Generation, Index, Links, NodeId, Record};

use super::{Kind, Log, Nudge, Replicate, Synced, Transfer};

use crate::control::Placement;
use crate::host::Host;

/// A head has no more than this uncommitted.
const MAX_EARLY_RECORDS: usize = 256;

#[derive(Debug)]
pub(super) struct Follower {
    generation: Generation,
    head: NodeId,
    /// The follower that it passes striped records to. The followers form a ring.
    next: NodeId,
    /// Records that overtook an earlier one, by taking a shorter way.
    pub early: BTreeMap<Index, Record>,

    unsynced: VecDeque<(Mark, Index)>,
    synced: Synced,
    /// What the head was last told. It is forgotten when the head may have missed it.
    told: Option<Synced>,
    told_copied: Links,
}

impl Follower {
    pub fn join(host: &mut Host, log: &Log, placement: &Placement) -> Self {
        let (generation, head) = (placement.generation(), placement.head().node);
        log.tell(host, head, generation, Kind::Lacking { log: log.sealed(host), transfers: 0 });
        let followers = || placement.nodes().skip(1);
        let ring = followers().chain(followers());
        let next = ring.skip_while(|node| *node != host.me.node).nth(1).expect("a follower is in its ring");
        Self {
            generation,
            head,
            next,
            early: BTreeMap::new(),
            unsynced: VecDeque::new(),
            synced: Synced::default(),
            told: None,
            told_copied: Links::default(),
        }
    }

    pub fn accept(&mut self, host: &mut Host, log: &mut Log, transfer: Transfer) {
        log.accept(host, transfer);
        self.told = None;
        self.stage_early(host, log);
        self.note_staged(host, log);
    }

    pub fn hear_nudge(&mut self, host: &mut Host, log: &Log, Nudge { newest, transfers }: Nudge) {
        self.told = None;
        if !self.note_staged(host, log) || host.store.last(log.lane).index < newest {
            log.tell(host, self.head, self.generation, Kind::Lacking { log: log.sealed(host), transfers });
        }
    }

    pub fn replicate(&mut self, host: &mut Host, log: &mut Log, replicate: Replicate) {
        self.synced.barrier = self.synced.barrier.max(replicate.barrier);
        let committed = replicate.committed;
        if let Some(record) = replicate.record.clone() {
            if let Some(hops) = replicate.hops.checked_sub(1) {
                log.tell(host, self.next, self.generation, Kind::Replicate(Replicate { hops, ..replicate }));
            }
            if record.index() <= host.store.last(log.lane).index + 1 {
                host.store.stage(record);
                self.stage_early(host, log);
            } else if self.early.len() < MAX_EARLY_RECORDS {
                reached!("a record overtook an earlier one");
                self.early.insert(record.index(), record);
            }
        } else {
            (self.told, self.told_copied) = (None, Links::default());
        }
        self.commit(host, log, committed);
    }

    pub fn commit(&mut self, host: &mut Host, log: &mut Log, through: Index) {
        if self.note_staged(host, log) {
            log.commit(host, through);
        }
    }

    /// The store takes a record only if it follows on from the log, and so drops any that a transfer brought too.
    fn stage_early(&mut self, host: &mut Host, log: &Log) {
        while let Some(first) = self.early.first_entry()
            && *first.key() <= host.store.last(log.lane).index + 1
        {
            host.store.stage(first.remove());
        }
    }

    /// Returns whether the log is a prefix of the head's, as it is once it ends in this generation.
    fn note_staged(&mut self, host: &Host, log: &Log) -> bool {
        let last = host.store.last(log.lane);
        let joined = last.generation == self.generation;
        if joined && self.unsynced.back().map_or(self.synced.index, |(_, index)| *index) < last.index {
            self.unsynced.push_back((host.store.written(), last.index));
        }
        joined
    }

    pub fn advance(&mut self, host: &mut Host, log: &Log, copied: &Links) {
        while let Some(&(mark, index)) = self.unsynced.front()
            && mark <= host.store.durable()
        {
            self.synced.index = index;
            self.unsynced.pop_front();
        }
        self.synced.disk_full = host.is_disk_full();
        self.synced.has_readers = host.tailed_lanes.contains(&log.lane);
        if self.told.replace(self.synced) != Some(self.synced) {
            log.tell(host, self.head, self.generation, Kind::Synced(self.synced));
        }
        if self.told_copied != *copied {
            self.told_copied = *copied;
            log.tell(host, self.head, self.generation, Kind::Copied(Box::new(*copied)));
        }
    }
}
