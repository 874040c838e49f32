//! A node fetches a large state before it joins the lane, as a Raft learner does, so that no append waits for it.
//!
//! ```text
//! controller ──Prefetch──▶ candidate ──KeepChanges──▶ every member, since any may be the next head
//!                                    ──Fetch────────▶ one member
//!                                    ◀── the state, in parts. It goes to a file, in the background.
//!                                    ◀── what has changed since, again and again
//! controller ◀─Following── candidate     Its catch-up as a member then has only the last few changes.
//! ```
//!
//! Safety rests on none of this. The candidate is an outsider that takes committed states (H4). See journal/420.

use sennit_storage::Lsn;
use sennit_wire::{Generation, NodeId, Record, Time};

use super::Log;
use crate::context::NodeContext;
use crate::messages::{CatchUp, PrefetchStatus, ReplicationMessage};
use crate::state::Placement;
use crate::timeouts::{
    MAX_TRANSFER_WAIT, PREFETCH_INTERVAL, PREFETCH_TIMEOUT, SLOW_PREFETCH_TIMEOUT, STATE_REQUEST_INTERVAL,
};

/// An outsider is sent about this much of changes at a time, since its own lanes' records wait while it logs them.
const STEP_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(super) struct Prefetch {
    order: Option<Order>,
    /// A catch-up whose state the store is writing, and the generation in which it came.
    writing: Option<(Generation, CatchUp)>,
}

#[derive(Debug)]
struct Order {
    /// When the controller last repeated it.
    heard_at: Time,
    ask_at: Time,
    /// When it was first given, or a catch-up was last taken.
    advanced_at: Time,
    /// Since the node came level with the lane: where in its log that was.
    level_since: Option<Lsn>,
}

fn size(changes: &[Record]) -> usize {
    changes.iter().map(|record| record.bytes().len()).sum()
}

/// Ends a catch-up after one step of changes. H4 has an outsider take a tip only of the active generation.
pub(super) fn shorten(catch_up: &mut CatchUp) {
    let mut bytes = 0;
    for (place, record) in catch_up.changes.iter().enumerate() {
        bytes += record.bytes().len();
        if bytes >= STEP_BYTES && record.position().generation == catch_up.tip.position.generation {
            (catch_up.tip, catch_up.tail) = (*record.stream_state(), Vec::new());
            return catch_up.changes.truncate(place + 1);
        }
    }
}

impl Log {
    /// The lane's placement, if it is serving without this node.
    fn placement_elsewhere<'a>(&self, ctx: &'a NodeContext) -> Option<&'a Placement> {
        ctx.map.placement(self.lane).filter(|it| it.is_active() && !it.has_node(ctx.setup.me.node))
    }

    fn source(&self, ctx: &NodeContext) -> Option<NodeId> {
        self.placement_elsewhere(ctx)?.nodes().last()
    }

    /// Asks for the lane's state, which says what is committed and what is admitted.
    pub fn request_state(&self, ctx: &mut NodeContext, generation: Generation) {
        if let Some(member) = self.source(ctx).filter(|_| self.prefetch.writing.is_none()) {
            self.send(ctx, member, generation, ReplicationMessage::Fetch(self.status(ctx)));
        }
    }

    pub fn handle_prefetch_order(&mut self, ctx: &mut NodeContext, generation: Generation) {
        let Some(placement) = self.placement_elsewhere(ctx) else { return };
        for member in Vec::from_iter(placement.nodes()) {
            self.send(ctx, member, generation, ReplicationMessage::KeepChanges);
        }
        let first = Order { heard_at: ctx.now, ask_at: ctx.now, advanced_at: ctx.now, level_since: None };
        self.prefetch.order.get_or_insert(first).heard_at = ctx.now;
    }

    /// Takes the state and nothing uncommitted, so that this node can join the lane, or hold and verify its old records.
    pub fn accept_as_outsider(&mut self, ctx: &mut NodeContext, generation: Generation, catch_up: CatchUp) {
        if self.prefetch.writing.is_some() || !self.may_take(ctx, &catch_up) {
            return;
        }
        match &catch_up.state {
            Some(state) if state.len() > ctx.setup.tuning.large_state_bytes => {
                ctx.store.prepare_install(self.lane, catch_up.tip.position, state.clone());
                self.prefetch.writing = Some((generation, catch_up));
            }
            _ => self.take(ctx, catch_up),
        }
    }

    /// H4: a wiped member that took a state of its own generation would pass for one of the lane's own disks.
    fn may_take(&self, ctx: &NodeContext, catch_up: &CatchUp) -> bool {
        self.placement_elsewhere(ctx).is_some_and(|it| it.active == catch_up.tip.position.generation)
    }

    fn take(&mut self, ctx: &mut NodeContext, catch_up: CatchUp) {
        reached!("a node took a lane's state in order to repair its history");
        let is_level = catch_up.state.is_none() && size(&catch_up.changes) < STEP_BYTES;
        let uncommitted = ctx.store.tail(self.lane).len();
        self.accept(ctx, CatchUp { tail: Vec::new(), ..catch_up });
        assert!(ctx.store.tail(self.lane).len() <= uncommitted, "H4: an outsider took uncommitted records");
        if let Some(order) = &mut self.prefetch.order {
            order.advanced_at = ctx.now;
            order.level_since = is_level.then(|| order.level_since.unwrap_or(ctx.store.written()));
            order.ask_at = if is_level { ctx.now + PREFETCH_INTERVAL } else { ctx.now };
        }
    }

    pub fn tick_prefetch(&mut self, ctx: &mut NodeContext, generation: Generation) {
        self.recent.tick(ctx, &self.state);
        let written = self.prefetch.writing.take_if(|_| !ctx.store.is_preparing_install(self.lane));
        if let Some((sent_in, catch_up)) = written {
            if sent_in == generation && self.may_take(ctx, &catch_up) {
                self.take(ctx, catch_up);
            }
            ctx.store.abandon_install(self.lane);
        }
        let is_outside = self.source(ctx).is_some();
        self.prefetch.order.take_if(|order| !is_outside || ctx.now - order.heard_at >= PREFETCH_TIMEOUT);
        if let Some(order) = self.prefetch.order.as_mut().filter(|order| ctx.now >= order.ask_at) {
            order.ask_at = ctx.now + STATE_REQUEST_INTERVAL;
            self.request_state(ctx, generation);
        }
    }

    pub fn prefetch_status(&self, ctx: &NodeContext) -> Option<PrefetchStatus> {
        let order = self.prefetch.order.as_ref()?;
        let is_level = order.level_since.is_some_and(|lsn| lsn <= ctx.store.durable());
        let quiet = ctx.now - ctx.flow.links.last_state_part(self.source(ctx)?, order.advanced_at);
        Some(if is_level && ctx.now - order.advanced_at < PREFETCH_TIMEOUT {
            PrefetchStatus::Following
        } else if self.prefetch.writing.is_some() || quiet < SLOW_PREFETCH_TIMEOUT {
            PrefetchStatus::Fetching
        } else if quiet < MAX_TRANSFER_WAIT {
            PrefetchStatus::Slow
        } else {
            PrefetchStatus::Stalled
        })
    }
}
