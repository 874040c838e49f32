//! Keeping other regions supplied while a lane moves.
//!
//! A receiver in another region needs a round trip to hear of the move and to open a new feed. So a member that leaves
//! *hands over* each of its feeds to one that stays, which goes on with it for [`FEED_OVERLAP`]. The receiver takes those
//! records as its old feed's, and need not know.
//!
//! See journal/371.

use std::collections::BTreeMap;

use sennit_wire::{NodeId, Time};

use super::MirrorSenders;
use crate::context::{NodeContext, SenderKey};
use crate::lane::replica::Replica;
use crate::messages::{Grant, Handover, ShippingMessage};
use crate::state::{ClusterMap, Member, Placement};
use crate::timeouts::FEED_OVERLAP;

/// The feeds that this node has taken over. They have only the credit that came with them.
#[derive(Default)]
pub(crate) struct Handovers {
    pub senders: MirrorSenders,
    ends: BTreeMap<SenderKey, Time>,
}

impl Handovers {
    /// Hands over the feeds of the lanes that this node has just left.
    pub fn offer(ctx: &mut NodeContext, before: &ClusterMap, senders: &MirrorSenders) {
        for handover in
            senders.level_feeds().filter(|it| it.pull.region != ctx.setup.origin).collect::<Vec<_>>()
        {
            let lane = handover.pull.feed.stream.lane;
            let placements = before.placement(lane).zip(ctx.map.placement(lane));
            if let Some(taker) = placements.and_then(|(old, new)| taker(ctx.setup.me, old, new)) {
                ctx.ask_source(taker, ShippingMessage::Handover(Box::new(handover)));
            }
        }
    }

    pub fn accept(&mut self, ctx: &mut NodeContext, handover: &Handover, replica: &Replica) {
        reached!("a member took over a feed from one that left");
        let Handover { receiver, pull, credit_bytes } = handover;
        let session = ctx.random.u64(1..);
        let grant =
            Grant { session, allowed: *credit_bytes, backlog_bytes_per_s: u64::MAX, ..Grant::default() };
        self.senders.handle_grant(ctx.now, *receiver, grant);
        self.senders.handle_pull(ctx, *receiver, pull, replica, false);
        self.ends.insert((*receiver, pull.feed), ctx.now + FEED_OVERLAP);
    }

    pub fn tick(&mut self, now: Time) {
        for (key, _) in self.ends.extract_if(.., |_, end| now >= *end) {
            self.senders.end_feed(key);
        }
        self.senders.tick(now);
    }
}

/// If this member has left, one that has stayed. A head's link is kept for appends.
fn taker(me: Member, old: &Placement, new: &Placement) -> Option<NodeId> {
    let stayed = new.replica_set.members.iter().rfind(|it| old.includes(**it))?;
    (old.includes(me) && !new.includes(me)).then_some(stayed.node)
}
