//! A backlog is sent by whichever of its holders has room. It is work stealing, done by the receiver.
//!
//! Problem: a lane's members have fixed parts in shipping, which spare the head, since it sends the most live traffic. So a few
//!          nodes would send most of a backlog while the rest were idle, and every reader would wait for those few.
//! Signal:  each answer to a pull says whether the source's own pacer holds that feed back. Each pong says whether its node is busy.
//! Action:  a feed that is held back moves to an idle member of the same region, and stays until the backlog has gone. Such a feed
//!          has little on its way, so little is sent twice. If every holder is busy, or the link is the limit, nothing moves.
//! Gauge:   each new source is logged.
//!
//! See journal/931.

use crate::context::{NodeContext, Stock};
use crate::pull::{MirrorReceiver, Source};
use crate::state::Placement;
use crate::timeouts::SOURCE_BEHIND_DELAY;

/// The source for a backlog, if that is not to be the usual one. `taken` is the last answer, and `may_serve` rules out the
/// sources that have failed.
pub(super) fn relief(
    ctx: &NodeContext,
    placement: &Placement,
    present: &MirrorReceiver,
    taken: Option<Source>,
    may_serve: impl Fn(Source) -> bool,
) -> Option<Source> {
    let is_usable =
        |source: &Source| may_serve(*source) && ctx.known.regions.paths.answers(ctx.now, source.1);
    if present.is_held_back()
        && let Some(idle) = idle_holders(ctx, placement, present).into_iter().find(is_usable)
    {
        reached!("a backlog left a busy source for an idle one");
        return Some(idle);
    }
    // Two members may come to pull from each other, and then neither has more.
    let has_more = present.is_offered() || ctx.now - present.advanced < SOURCE_BEHIND_DELAY;
    taken.filter(|it| *it == present.source && has_more && is_usable(it))
}

/// The lane's other members in the source's region that are idle and have the next record. The head is last.
fn idle_holders(ctx: &NodeContext, placement: &Placement, present: &MirrorReceiver) -> Vec<Source> {
    let ((region, source), stream, paths) = (present.source, present.feed.stream, &ctx.known.regions.paths);
    let members = match region == ctx.setup.origin {
        true => Vec::from_iter(placement.nodes()),
        false => ctx.known.regions.replicas(region, stream.lane).to_vec(),
    };
    let is_holder = |node| match paths.stock(ctx.now, node, stream) {
        Stock::Has(offer) => (offer.first..=offer.last).contains(&present.next),
        Stock::Unknown | Stock::Nothing => false,
    };
    let idle = members.into_iter().rev().filter(|it| *it != source && !paths.is_busy(*it) && is_holder(*it));
    idle.map(|node| (region, node)).collect()
}
