//! Telling a gap that nobody can fill from one that is only slow to be filled.
//!
//! Records count as lost only once every node that might hold them, in every living region, has
//! said that it lacks them. Silence says nothing, so a node that is down or cut off delays the
//! verdict and never causes one. Repair goes on trying, and the verdict ends with the gap.
//! See journal/75.

use std::collections::BTreeMap;

use sennit_wire::{Damage, Index, Lane, Stream};

use super::receiver::{MirrorReceiver, Source};
use crate::context::NodeContext;

/// A stream, and the first and last of some records.
pub(super) type Gap = (Stream, (Index, Index));

#[derive(Default)]
pub(super) struct DamageDetector {
    /// By a gap's stream and first record: through which record each source lacks it.
    lacking: BTreeMap<(Stream, Index), BTreeMap<Source, Index>>,
}

impl DamageDetector {
    /// Takes in the end of a pull that failed.
    pub fn handle_failure(&mut self, receiver: &MirrorReceiver) {
        let lacking = self.lacking.entry((receiver.feed.stream, receiver.next)).or_default();
        match receiver.lacks.as_ref().filter(|lacks| lacks.contains(&receiver.next)) {
            Some(lacks) => lacking.insert(receiver.source, *lacks.end()),
            None => lacking.remove(&receiver.source),
        };
    }

    /// Publishes the lane's verdicts. What follows lost records is added to `gaps` as a gap of its
    /// own, since a pull stops at the first record that its source lacks.
    pub fn judge(&mut self, ctx: &mut NodeContext, lane: Lane, sources: &[Source], gaps: &mut Vec<Gap>) {
        let mut living = ctx.remote_origins().filter(|origin| !ctx.map.retired.contains(origin));
        let has_all_sources = living.all(|origin| sources.iter().any(|source| source.0 == origin));
        let (mut damaged, mut earlier) = (Vec::new(), std::mem::take(&mut self.lacking));
        let mut place = 0;
        while let Some(&(stream, (first, gap_last))) = gaps.get(place) {
            place += 1;
            let lacking = earlier.remove(&(stream, first)).unwrap_or_default();
            let last =
                sources.iter().try_fold(gap_last, |last, source| Some(last.min(*lacking.get(source)?)));
            self.lacking.insert((stream, first), lacking);
            if let Some(last) = last.filter(|_| has_all_sources) {
                damaged.push(Damage { stream, first, last });
                gaps.extend((last < gap_last).then_some((stream, (last + 1, gap_last))));
            }
        }
        let before = ctx.damaged.remove(&lane).unwrap_or_default();
        for Damage { stream, first, last } in damaged.iter().filter(|damage| !before.contains(damage)) {
            tracing::error!(%lane, origin = %stream.origin, first, last, "no region has an intact copy of these records");
        }
        if !damaged.is_empty() {
            ctx.damaged.insert(lane, damaged);
        }
    }
}

/// The lost records that this one is among, if it is.
pub(crate) fn damage_at(ctx: &NodeContext, stream: Stream, index: Index) -> Option<Damage> {
    let mut damaged = ctx.damaged.get(&stream.lane)?.iter();
    damaged.find(|it| it.stream == stream && (it.first..=it.last).contains(&index)).copied()
}
