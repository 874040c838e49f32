//! Checking that a remote epoch's dependencies refer to the same histories that this region holds.
//!
//! A dependency is only a number. If its origin was restored from a backup, two histories use that
//! number, and the dependent region may have the other one. So the epoch lane logs each admission
//! with its [`Sources`], and a region admits another's epoch only if those lie in its own copies.
//!
//! A history can fork only where a new controller was formed. So a source of the same block of generations
//! as our copy's newest record needs no further check, and that is nearly always so.
//!
//! An admission that a restore from a bucket has kept is not checked. All that it admits is inside the restore's cut, and so
//! is the same in every region, but its sources may be records that the restore dropped. Only a region that is added later
//! reads such admissions. It may do so before it has the [`RestorePoint`]s that tell them apart.

use std::collections::BTreeMap;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Epoch, EpochVector, Index, Origin, Position, Seek, Stream};

use super::cut::RemoteAdmissions;
use crate::context::{NodeContext, ReadWaiter};
use crate::state::{RestorePoint, Sources};

pub(super) fn sources(ctx: &NodeContext, deps: &EpochVector) -> Sources {
    let mut sources = Sources::default();
    deps.iter().for_each(|(origin, _)| sources[origin] = ctx.copy_end(ctx.setup.layout.epoch_lane(), origin));
    sources
}

#[derive(Debug, Default)]
pub(super) struct Provenance {
    /// For earlier blocks of each origin: how far our copy is known to have their records.
    confirmed: BTreeMap<(Origin, u64), Index>,
    lookup: Option<(Ticket, Claim)>,
    /// The regions that have admitted another history of some origin.
    disagreeing: BTreeMap<Origin, Disagreement>,
}

#[derive(Debug)]
struct Disagreement {
    claim: Claim,
    is_reported: bool,
}

/// That `region` holds the record at `position` in the epoch lane of `origin`.
#[derive(Clone, Copy, Debug)]
struct Claim {
    region: Origin,
    /// That of the first admission which rests on it.
    epoch: Epoch,
    origin: Origin,
    position: Position,
}

impl Provenance {
    /// The newest epoch of the remote region that has no doubtful source before it. It begins to
    /// look into the first doubt. `restores` are those of that region's stream.
    pub fn limit(
        &mut self,
        ctx: &mut NodeContext,
        remote: &RemoteAdmissions,
        restores: &[RestorePoint],
    ) -> Epoch {
        let region = remote.origin();
        // A restore keeps the admission that closed its cut.
        let is_restored = |epoch: Epoch| restores.last().is_some_and(|it| epoch.0 <= it.cut.0 + 1);
        if self.disagreeing.get(&region).is_some_and(|it| is_restored(it.claim.epoch)) {
            self.disagreeing.remove(&region);
            ctx.known.regions.record_disagreement(region, None);
        }
        if !(restores.is_empty() && ctx.known.regions.is_restored(region)) {
            self.report_disagreement(ctx, region);
        }
        let to_check = || remote.sources().filter(|(epoch, _)| !is_restored(*epoch));
        loop {
            let doubts = to_check().flat_map(|(epoch, sources)| sources.iter().map(move |it| (*epoch, it)));
            let Some((epoch, (origin, first))) =
                { doubts }.find(|(_, (origin, position))| !self.is_confirmed(ctx, *origin, *position))
            else {
                return Epoch(u64::MAX);
            };
            // To confirm a block's last source confirms all those before it.
            let alike = to_check().map(|(_, sources)| sources[origin]);
            let position = alike.filter(|it| block(*it) == block(first)).fold(first, Position::max);
            self.investigate(ctx, Claim { region, epoch, origin, position });
            if !self.is_confirmed(ctx, origin, first) {
                return Epoch(epoch.0 - 1);
            }
        }
    }

    fn is_confirmed(&self, ctx: &NodeContext, origin: Origin, position: Position) -> bool {
        block(position) == block(ctx.copy_end(ctx.setup.layout.epoch_lane(), origin))
            || self.confirmed.get(&(origin, block(position))).is_some_and(|index| position.index <= *index)
    }

    fn investigate(&mut self, ctx: &mut NodeContext, claim: Claim) {
        let Claim { region, origin, position, .. } = claim;
        let stream = Stream { lane: ctx.setup.layout.epoch_lane(), origin };
        let ours = ctx.store.tip(stream).position;
        if self.lookup.is_some() || self.disagreeing.contains_key(&region) {
            // The answer is on its way, or has been given.
        } else if position.index <= ours.index {
            let (seek, want) =
                (Seek { from: position.index, ..Seek::default() }, Want::Records { until: position.index });
            match ctx.find(
                Query { stream, seek, want, max_bytes: 0, last_epoch: None },
                ReadWaiter::EpochAdvancer(origin),
            ) {
                Ok(answer) => self.conclude(ctx, claim, answer),
                Err(ticket) => self.lookup = Some((ticket, claim)),
            }
        } else if position.generation < ours.generation {
            self.disagree(ctx, claim);
        } else if origin == ctx.setup.origin {
            // Either this head has been deposed, or the region has lost a controller's work.
            ctx.known.remote_copies.record(stream.lane, region, position);
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: &Answer) {
        if let Some((_, claim)) = self.lookup.take_if(|(awaited, _)| *awaited == ticket) {
            self.conclude(ctx, claim, answer.clone());
        }
    }

    fn conclude(&mut self, ctx: &mut NodeContext, claim: Claim, answer: Answer) {
        let Claim { origin, position, .. } = claim;
        let generation = match answer {
            Answer::Records(records) => records.first().and_then(|it| it.generation_at(position.index)),
            // Every region had admitted it before it was trimmed, and no region has a record whose loss is accepted.
            Answer::Trimmed | Answer::Lost(_) => Some(position.generation),
            Answer::Page(_) | Answer::Missing => {
                let stream = Stream { lane: ctx.setup.layout.epoch_lane(), origin };
                return ctx.known.ranges.request(ctx.now, stream, position.index..=position.index);
            }
        };
        match generation {
            Some(generation) if generation == position.generation => {
                reached!("a source was verified in an earlier controller epoch");
                let index = self.confirmed.entry((origin, block(position))).or_default();
                *index = position.index.max(*index);
            }
            Some(_) => self.disagree(ctx, claim),
            None => {}
        }
    }

    fn disagree(&mut self, ctx: &mut NodeContext, claim: Claim) {
        reached!("a region had admitted another history");
        self.disagreeing.insert(claim.region, Disagreement { claim, is_reported: false });
        if claim.origin == ctx.setup.origin {
            ctx.known.remote_copies.record(ctx.setup.layout.epoch_lane(), claim.region, claim.position);
        }
    }

    fn report_disagreement(&mut self, ctx: &mut NodeContext, region: Origin) {
        let Some(news) = self.disagreeing.get_mut(&region).filter(|it| !it.is_reported) else { return };
        news.is_reported = true;
        let origin = news.claim.origin;
        tracing::error!(%region, %origin, "a region has admitted another history of an origin than we hold");
        if origin != ctx.setup.origin {
            ctx.known.regions.record_disagreement(region, Some(origin));
        }
    }
}

fn block(position: Position) -> u64 {
    position.generation.block()
}
