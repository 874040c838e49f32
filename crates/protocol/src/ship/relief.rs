//! A backlog is sent by whichever of its holders has room: work stealing, at the receiver.
//!
//! Problem: a lane's members have fixed parts in shipping, which even out live traffic, of which the head has the most. A
//!          backlog has no such part for the head, so a few nodes send most of it, and every reader waits for those.
//! Signal:  a source says, in each answer to a pull, whether its own pacer holds the feed back. Each pong says whether its
//!          node is busy.
//! Action:  a feed that is held back moves to a holder that is not busy, and stays until the backlog has gone. Little is on
//!          its way then, so little is sent twice. If all are busy, nothing moves.
//! Gauge:   each new source is logged.
//!
//! See journal/931.

use sennit_wire::{NodeId, Stream};

use crate::context::{NodeContext, Stock};
use crate::pull::{MirrorReceiver, Source};
use crate::state::Placement;
use crate::timeouts::SOURCE_BEHIND_DELAY;

#[derive(Default)]
pub(super) struct Relief(Option<Source>);

impl Relief {
    /// The source for a backlog, if that is not to be the usual one. `may_serve` rules out those that have failed.
    pub fn choose(
        &mut self,
        ctx: &mut NodeContext,
        placement: &Placement,
        backlog: Option<&MirrorReceiver>,
        may_serve: impl Fn(&NodeContext, Source) -> bool,
    ) -> Option<Source> {
        let taken = self.0.take();
        let present = backlog?;
        let is_usable = |ctx: &NodeContext, source: Source| {
            may_serve(ctx, source) && ctx.known.regions.paths.answers(ctx.now, source.1)
        };
        if present.is_held_back() {
            let (region, stream) = (present.source.0, present.feed.stream);
            let idle_of = |ctx: &NodeContext, region| {
                let members = match region == ctx.setup.origin {
                    true => Vec::from_iter(placement.nodes()),
                    false => ctx.known.regions.replicas(region, stream.lane).to_vec(),
                };
                let others = members.into_iter().map(|node| (region, node)).filter(|it| *it != present.source);
                Vec::from_iter(others.filter(|it| is_usable(ctx, *it) && is_idle_holder(ctx, it.1, stream)))
            };
            let mut idle = idle_of(ctx, region);
            if crate::flow::sx::sx!("SX_RELIEF") > 1 && !ctx.flow.scheduler.is_link_thin {
                let here = ctx.setup.origin;
                let lead_ms = present.offered.map_or(0, |it| it.wall_ms.saturating_sub(ctx.store.tip(stream).wall_ms));
                if region != here && !idle_of(ctx, here).is_empty() {
                    idle = idle_of(ctx, here);
                } else if idle.is_empty() && region == here && lead_ms >= 3000 {
                    idle = idle_of(ctx, stream.origin);
                }
            }
            self.0 = ctx.random.choice(idle);
        }
        if self.0.is_some() {
            reached!("a backlog left a busy source for an idle one");
        } else {
            let has_more = present.is_offered() || ctx.now - present.advanced < SOURCE_BEHIND_DELAY;
            self.0 = taken.filter(|it| *it == present.source && has_more && is_usable(ctx, *it));
        }
        self.0
    }
}

fn is_idle_holder(ctx: &NodeContext, node: NodeId, stream: Stream) -> bool {
    let (paths, next) = (&ctx.known.regions.paths, ctx.store.tip(stream).position.index + 1);
    let stock = paths.stock(ctx.now, node, stream);
    !paths.is_busy(node) && matches!(stock, Stock::Has(offer) if (offer.first..=offer.last).contains(&next))
}
