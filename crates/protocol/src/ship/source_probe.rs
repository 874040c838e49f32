//! Finding a way round a cut. A replica whose source has nothing for it asks all the others at once
//! what they have, because trying them in turn would cost a timeout for each.

use sennit_storage::Store;
use sennit_wire::{Index, NodeId, Stamp, Stream, Time};

use super::receiver::Source;
use crate::context::NodeContext;
use crate::messages::{FeedKey, FeedStatus, Message, Pull, ShippingMessage};
use crate::timeouts::{HEAL_SOURCE_DELAY, SOURCE_PROBE_INTERVAL};

/// No receiver has this token.
const FEED_ID: u64 = 0;

#[derive(Default)]
pub(super) struct SourceProbe {
    ask_at: Time,
    /// The copy's newest index when it last asked, and when it last passed a source over.
    asked_with: Index,
    left_with: Index,
    /// The first node to answer with more than is here, and its newest index.
    lead: Option<(NodeId, u64)>,
    led_at: Time,
    /// A better source than the one in use, and whether it has shown that it keeps up. A relay's
    /// links carry two origins, and only the origin has packed the backlog, so it is left as soon as can be.
    passed_over: Option<(Source, bool)>,
}

impl SourceProbe {
    pub fn ask(&mut self, ctx: &mut NodeContext, stream: Stream, sources: impl Iterator<Item = Source>) {
        if ctx.now < self.ask_at {
            return;
        }
        self.ask_at = ctx.now + SOURCE_PROBE_INTERVAL;
        self.asked_with = ctx.store.tip(stream).position.index;
        sources.for_each(|source| pull_nothing(ctx, stream, source));
    }

    pub fn handle_status(
        &mut self,
        ctx: &NodeContext,
        stream: Stream,
        (from, feed_id): (NodeId, u64),
        status: &FeedStatus,
    ) {
        let FeedStatus::Feeding { tip } = status else { return };
        let here = ctx.store.tip(stream).position.index;
        if feed_id == FEED_ID && self.lead.is_none_or(|(_, newest)| newest <= here) {
            (self.lead, self.led_at) = (Some((from, tip.position.index)), ctx.now);
        }
        if let Some((_, has_answered)) = self.passed_over.as_mut().filter(|((_, node), _)| *node == from) {
            // The source in use may be as near, and then the better one is never ahead by the time that its answer comes.
            *has_answered |=
                tip.position.index > here.min(self.left_with.max(self.asked_with.saturating_sub(1)));
        }
    }

    /// Forgets earlier answers, and lets it ask again at once.
    pub fn begin_afresh(&mut self) {
        (self.lead, self.ask_at) = (None, Time::default());
    }

    pub fn has_just_led(&self, now: Time, node: NodeId) -> bool {
        self.lead.is_some_and(|(lead, _)| lead == node) && now - self.led_at < HEAL_SOURCE_DELAY
    }

    pub fn watch(&mut self, passed_over: Option<Source>, tip: Index) {
        self.left_with = tip;
        self.passed_over = passed_over.map(|source| (source, false));
    }

    pub fn passed_over(&self) -> Option<Source> {
        self.passed_over.map(|(source, _)| source)
    }

    pub fn take_return(&mut self) -> bool {
        self.passed_over.take_if(|(_, has_answered)| *has_answered).is_some()
    }

    /// A node that has records which are not here.
    pub fn lead(&self, store: &Store, stream: Stream) -> Option<NodeId> {
        self.lead.filter(|(_, newest)| *newest > store.tip(stream).position.index).map(|(node, _)| node)
    }

    pub fn take_lead(&mut self, store: &Store, stream: Stream) -> Option<NodeId> {
        let lead = self.lead(store, stream);
        self.lead = None;
        lead
    }
}

/// A pull without credit is answered with a status and no records. It ends any feed that the node had for this one.
pub(super) fn pull_nothing(ctx: &mut NodeContext, stream: Stream, (region, node): Source) {
    let pull = Pull {
        receiver: ctx.me.node,
        feed: FeedKey { stream, is_backfill: false },
        feed_id: FEED_ID,
        from: ctx.store.tip(stream).position.index + 1,
        after: Stamp::ZERO,
        until: 0,
        received: 0,
        allowed: 0,
        backlog_bytes_per_s: 0,
        region: ctx.origin,
        region_uuids: ctx.map.region_uuids,
        copy_end: ctx.copy_end(stream.lane, region),
        committed: None,
        is_requested: false,
        restore_points: None,
    };
    ctx.send(node, Message::Shipping(ShippingMessage::Pull(Box::new(pull))));
}
