//! The committed stream: what a lane publishes to those who ship, serve or archive its records.
//!
//! A node has one stream for each lane and origin. The lane's replica extends the local one, and its mirror the others.
//!
//! 1. **Only committed records are published.** They never change, so a user may keep one, or hand it to another thread.
//! 2. **A stream grows at its [tip](CommittedStream::tip),** whose index, clock and closed epoch only rise. It loses records
//!    only by a trim, a release or damage, and [`NodeContext::find`] then says which.
//! 3. **A remote entry may be delivered only once it is [admitted](CommittedStream::admitted).** It may be shipped before.
//! 4. **A lane calls nobody.** Users look at the tip when their turn comes in a round, which is after the lanes' turn. So
//!    no user can hold up an append, and each sees a commit in the round that made it.

use std::collections::BTreeMap;

use sennit_storage::{Answer, Found, Query, Store, Ticket};
use sennit_wire::{Anchor, Epoch, Index, Lane, NodeId, Origin, Principal, Record, Stream, StreamState};

use super::{NodeContext, RangeMap};
use crate::messages::{ConnectionId, FeedKey};

/// One stream, as far as this node has it.
#[derive(Clone, Copy)]
pub(crate) struct CommittedStream<'a> {
    ctx: &'a NodeContext,
    stream: Stream,
}

impl<'a> CommittedStream<'a> {
    /// The state after the newest record.
    pub fn tip(self) -> &'a StreamState {
        self.ctx.store.tip(self.stream)
    }

    /// The record, if it is still in memory. The newest ones usually are.
    pub fn recent(self, index: Index) -> Option<&'a Record> {
        self.ctx.store.cached(self.stream, index)
    }

    /// How much it has grown since this process began.
    pub fn grown_bytes(self) -> u64 {
        self.ctx.store.grown_bytes(self.stream)
    }

    /// The newest admitted epoch of a remote stream. A lane logs only admissions that the epoch lane has
    /// committed, so a follower need not wait for its own lane's commit. Its pages then reach a reader no later
    /// than the head's word of the admission does.
    pub fn admitted(self) -> Option<Epoch> {
        let Self { ctx, stream } = self;
        // A node outside the lane holds little that is not admitted, and does not hear of admissions.
        (stream.origin != ctx.setup.origin && !ctx.is_outside(stream.lane))
            .then(|| ctx.store.last_deps(stream.lane)[stream.origin])
    }

    /// Whether this node's copy ends before what the region has admitted.
    pub fn lacks_admitted(self) -> bool {
        let Self { ctx, stream } = self;
        self.tip().closed < ctx.needed_epoch(stream, ctx.tip(stream.lane).deps[stream.origin])
    }
}

/// What is known of the streams' users.
#[derive(Default)]
pub(crate) struct StreamUsers {
    pub waiters: BTreeMap<Ticket, ReadWaiter>,
    /// The lanes whose local streams had readers here at the last tick. Their heads tell this node of each commit at once.
    pub tailed_lanes: Vec<Lane>,
}

/// Who is waiting for a read from disk.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ReadWaiter {
    Reader(ReadKey),
    Sender(SenderKey),
    Bundler(Lane),
    Refill(Lane),
    AcceptedDamage(Lane),
    Uploader(Stream),
    Tallier(Stream),
    EpochAdvancer(Origin),
    Verifier(Verification),
}

pub(crate) type ReadKey = (Stream, ConnectionId, u64);

pub(crate) type SenderKey = (NodeId, FeedKey);

/// A client's question: does this region have the history that a stamp is from?
#[derive(Clone, Copy, Debug)]
pub(crate) struct Verification {
    pub from: ConnectionId,
    pub principal: Principal,
    pub id: u64,
    pub origin: Origin,
    pub anchor: Anchor,
}

impl NodeContext {
    pub fn committed(&self, stream: Stream) -> CommittedStream<'_> {
        CommittedStream { ctx: self, stream }
    }

    /// The answer now, or else the ticket under which `waiter` will be given it.
    pub fn find(&mut self, query: Query, waiter: ReadWaiter) -> Result<Answer, Ticket> {
        let query = Query { seek: RangeMap::narrow(self, query.stream, query.seek), ..query };
        let found = self.find_with(query, Store::find);
        self.await_found(found, waiter)
    }

    /// Looks on this node's disk, and then in the bucket if no other node has the records.
    pub fn find_with(&mut self, query: Query, find: fn(&mut Store, Query) -> Found) -> Found {
        if !RangeMap::is_only_archived(self, query.stream, &query.seek)
            && !self.store.may_run_into_loss(query.stream, &query.seek)
        {
            return find(&mut self.store, query);
        }
        let found = find(&mut self.store, query.clone());
        self.store.or_from_bucket(found, query)
    }

    pub fn await_found(&mut self, found: Found, waiter: ReadWaiter) -> Result<Answer, Ticket> {
        match found {
            Found::Now(answer) => Ok(answer),
            Found::Later(ticket) => {
                self.stream_users.waiters.insert(ticket, waiter);
                Err(ticket)
            }
        }
    }
}
