//! A follower writes the head's records to its store, forwards them if asked to, and acknowledges them once they are
//! fsynced.
//!
//! See journal/15.

use std::collections::{BTreeMap, VecDeque};

use sennit_storage::{Lsn, Store};
use sennit_wire::{EpochVector, Generation, Index, NodeId, Record};

use crate::context::NodeContext;
use crate::lane::log::Log;
use crate::messages::{Ack, AckProbe, CatchUp, Replicate, ReplicationMessage};
use crate::state::Placement;

/// A head has no more than this uncommitted.
const MAX_EARLY_RECORDS: usize = 256;

#[derive(Debug)]
pub(super) struct Follower {
    pub generation: Generation,
    head: NodeId,
    /// The follower that it passes striped records to. The followers form a ring.
    next: NodeId,
    /// Records that overtook an earlier one, by taking a shorter way.
    pub early: BTreeMap<Index, Record>,

    unsynced: VecDeque<(Lsn, Index)>,
    ack: Ack,
    /// What the head was last told. It is forgotten when the head may have missed it.
    sent_ack: Option<Ack>,
    sent_copied: EpochVector,
}

impl Follower {
    pub fn join(ctx: &mut NodeContext, log: &Log, placement: &Placement) -> Self {
        let (generation, head) = (placement.generation(), placement.head().node);
        assert!(
            placement.includes(ctx.setup.me),
            "R2: lane {}: {generation} does not name this process",
            log.lane
        );
        assert_ne!(head, ctx.setup.me.node, "R2: lane {}: a follower's head", log.lane);
        let followers = || placement.nodes().skip(1);
        let ring = followers().chain(followers());
        let next =
            ring.skip_while(|node| *node != ctx.setup.me.node).nth(1).expect("a follower is in its ring");
        let follower = Self {
            generation,
            head,
            next,
            early: BTreeMap::new(),
            unsynced: VecDeque::new(),
            ack: Ack::default(),
            sent_ack: None,
            sent_copied: EpochVector::default(),
        };
        follower.announce(ctx, log);
        follower
    }

    /// Tells the head that it has joined, and where its log ends. The head sends one transfer however often it hears this.
    pub fn announce(&self, ctx: &mut NodeContext, log: &Log) {
        log.send(
            ctx,
            self.head,
            self.generation,
            ReplicationMessage::CatchUpRequest { log: log.status(ctx), catch_ups: 0 },
        );
    }

    pub fn accept(&mut self, ctx: &mut NodeContext, log: &mut Log, catch_up: CatchUp) {
        log.accept(ctx, catch_up);
        self.sent_ack = None;
        self.stage_early(&mut ctx.store, log);
        self.record_staged(&ctx.store, log);
    }

    pub fn handle_probe(
        &mut self,
        ctx: &mut NodeContext,
        log: &Log,
        AckProbe { newest, catch_ups }: AckProbe,
    ) {
        self.sent_ack = None;
        if !self.record_staged(&ctx.store, log) || ctx.store.last(log.lane).index < newest {
            log.send(
                ctx,
                self.head,
                self.generation,
                ReplicationMessage::CatchUpRequest { log: log.status(ctx), catch_ups },
            );
        }
    }

    /// Passes on and stages the head's record, if there is one. [`Self::advance`] acks it after the fsync.
    pub fn replicate(&mut self, ctx: &mut NodeContext, log: &mut Log, replicate: Replicate) {
        self.ack.barrier = self.ack.barrier.max(replicate.barrier);
        let committed = replicate.committed;
        if let Some(record) = replicate.record.clone() {
            let (lane, position) = (log.lane, record.position());
            assert_eq!(position.generation, self.generation, "R2: lane {lane}: a record's writer");
            assert!(committed < position.index, "R5: lane {lane}: {position:?} was committed unsent");
            if let Some(hops) = replicate.hops.checked_sub(1) {
                log.send(
                    ctx,
                    self.next,
                    self.generation,
                    ReplicationMessage::Replicate(Replicate { hops, ..replicate }),
                );
            }
            if record.index() <= ctx.store.last(log.lane).index + 1 {
                ctx.store.stage(record);
                self.stage_early(&mut ctx.store, log);
            } else if self.early.len() < MAX_EARLY_RECORDS {
                reached!("a record overtook an earlier one");
                self.early.insert(record.index(), record);
            }
        } else {
            (self.sent_ack, self.sent_copied) = (None, EpochVector::default());
        }
        self.commit(ctx, log, committed);
    }

    pub fn commit(&mut self, ctx: &mut NodeContext, log: &mut Log, through: Index) {
        if self.record_staged(&ctx.store, log) {
            assert_eq!(
                ctx.store.last(log.lane).generation,
                self.generation,
                "R4: the log that a follower commits"
            );
            log.commit(ctx, through);
        }
    }

    /// The store takes a record only if it follows on from the log, and so drops any that a catch-up brought too.
    fn stage_early(&mut self, store: &mut Store, log: &Log) {
        while let Some(first) = self.early.first_entry()
            && *first.key() <= store.last(log.lane).index + 1
        {
            store.stage(first.remove());
        }
    }

    /// Notes the LSN at which the end of the log can be acked.
    ///
    /// Returns whether the log is a prefix of the head's, as it is once it ends in this generation.
    fn record_staged(&mut self, store: &Store, log: &Log) -> bool {
        let last = store.last(log.lane);
        let joined = last.generation == self.generation;
        if joined && self.unsynced.back().map_or(self.ack.index, |(_, index)| *index) < last.index {
            self.unsynced.push_back((store.written(), last.index));
        }
        joined
    }

    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Tells the head what has been fsynced since it was last told: of its log (R4), and of remote streams (M4).
    pub fn advance(&mut self, ctx: &mut NodeContext, log: &Log, copied: &EpochVector) {
        while let Some(&(lsn, index)) = self.unsynced.front()
            && lsn <= ctx.store.durable()
        {
            assert!(index > self.ack.index, "R4: lane {}: an ack went back to {index}", log.lane);
            self.ack.index = index;
            self.unsynced.pop_front();
        }
        self.ack.room = ctx.room();
        self.ack.has_readers = ctx.stream_users.tailed_lanes.contains(&log.lane);
        if self.sent_ack.replace(self.ack) != Some(self.ack) {
            log.send(ctx, self.head, self.generation, ReplicationMessage::Ack(self.ack));
        }
        if ctx.flow.interval.is_start() && self.sent_copied != *copied {
            self.sent_copied = *copied;
            log.send(ctx, self.head, self.generation, ReplicationMessage::Copied(Box::new(*copied)));
        }
    }
}
