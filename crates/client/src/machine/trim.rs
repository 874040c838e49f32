//! Trimming shards up to a bookmark, and finding how far they are trimmed.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{
    Bookmark, BookmarkPart, Lane, PerOrigin, Refusal, Request, Response, Selection, Shard, ShardSet,
    SharedCutoff, Stamp, has_shard,
};

use super::calls::{CallId, Target};
use super::read::{EndSearch, FindCutoffs, Scope, place_of, skip_cutoffs};
use super::view::View;
use super::{Follow, OpContext, Operation, SessionState};
use crate::{ReadError, TrimError};

const MAX_SHARDS_TO_FIND: usize = 1 << 20;

/// Lets go of all that the bookmark's reader had of some shards, in this region. Repeating it is safe.
///
/// Everything is checked before any lane is told, so a mistake changes nothing.
pub struct TrimShards {
    session: SessionState,
    /// None if the caller or the bookmark named a key, whose trim would take other keys' entries too.
    shards: Option<Vec<Shard>>,
    before: Bookmark,
    /// The shards of each of this region's lanes, with their places. Empty until the first poll.
    lanes: BTreeMap<Lane, Vec<(Shard, PerOrigin<Stamp>)>>,
    /// How many lanes there were to choose those from.
    lane_count: usize,
    /// How far some shards may be erased. The others may be up to their places.
    erasable: BTreeMap<Shard, PerOrigin<Stamp>>,
    stage: TrimStage,
}

/// Makes a trim's checks, and gives its cutoffs and the region's end without trimming.
struct PlanTrim(TrimShards);

type Planned = Result<(Vec<SharedCutoff>, PerOrigin<Stamp>), TrimError>;

enum TrimStage {
    /// Waiting until the region has what the bookmark's reader had, and it is known to be of this history.
    Following(Box<Follow>),
    /// Trimming nothing of each topic that the client does not know, so that no lane trims before another refuses.
    Probing(Vec<(Lane, CallId)>),
    /// Bringing every lane up to the region's end.
    FindingEnd(Box<EndSearch>),
    Trimming(Vec<(Lane, CallId)>),
}

impl TrimShards {
    pub fn new(session: &SessionState, shards: Vec<impl Into<ShardSet>>, before: Bookmark) -> Self {
        let shards = ShardSet::all_known_shards(shards).filter(|_| !before.is_by_key());
        let stage = TrimStage::Following(Box::new(Follow::bookmark(session, &before)));
        Self {
            session: session.clone(),
            shards,
            before,
            lanes: BTreeMap::new(),
            lane_count: 0,
            erasable: BTreeMap::new(),
            stage,
        }
    }

    /// Erases these shards up to these places. Whatever else it trims of them is only hidden, under a hold.
    pub fn erasing(self, erasable: BTreeMap<Shard, PerOrigin<Stamp>>) -> Self {
        Self { erasable, ..self }
    }

    pub(crate) fn planning(self) -> impl Operation<Output = Planned> {
        PlanTrim(self)
    }

    fn prepare(&mut self, view: &View) -> Result<(), TrimError> {
        (self.lanes, self.lane_count) = (BTreeMap::new(), view.layout.lane_count());
        let parts = self.before.parts();
        for &shard in self.shards.as_ref().ok_or(TrimError::ByKey)? {
            view.layout.check_entry(shard, &[])?;
            let part =
                parts.iter().find(|part| has_shard(&part.shards, shard)).ok_or(TrimError::OtherShards)?;
            if !view.trimmable.contains(shard) {
                return Err(TrimError::Forbidden);
            }
            for lane in view.layout.lanes_of(shard) {
                self.lanes.entry(lane).or_default().push((shard, part.place()));
            }
        }
        if self.lanes.is_empty() { Err(TrimError::NoShards) } else { Ok(()) }
    }

    /// The lanes in which the bookmark's origins write the shards that this region has on `lane`.
    fn lanes_like(&self, view: &View, lane: Lane) -> BTreeSet<Lane> {
        let origins = self.lanes[&lane].iter().flat_map(|(_, place)| place.iter().map(|(origin, _)| origin));
        origins.chain([view.origin]).map(|origin| view.layout.stream_of(lane, origin).lane).collect()
    }

    /// Returns whether every lane has committed it.
    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, TrimError> {
        if let Some(end) = self.check(ctx)? {
            self.stage = TrimStage::Trimming(self.ask_lanes(ctx, &end));
        }
        let TrimStage::Trimming(calls) = &mut self.stage else { return Ok(false) };
        take_answers(ctx, calls).map_err(|(lane, refusal)| match refusal {
            // A restore has taken the topic, and other lanes may have trimmed.
            Refusal::UnknownShard(_) => TrimError::Unavailable(lane),
            refusal => refusal.into(),
        })
    }

    /// Gives the region's end, once, when all has been checked.
    fn check(&mut self, ctx: &mut OpContext) -> Result<Option<PerOrigin<Stamp>>, TrimError> {
        // A split from beyond the end that it has found has nothing to trim.
        if self.lane_count != ctx.view.layout.lane_count() && !matches!(self.stage, TrimStage::Trimming(_)) {
            self.prepare(ctx.view)?;
            if let TrimStage::FindingEnd(_) = self.stage {
                ctx.cancel_all();
                self.stage = TrimStage::Probing(Vec::new());
            }
        }
        if let Some(outage) = ctx.view.outage {
            return Err(TrimError::Outage(outage));
        }
        // Asking for no shard's end needs no grant to read.
        let lanes: BTreeSet<_> =
            self.lanes.keys().flat_map(|lane| self.lanes_like(ctx.view, *lane)).collect();
        let lanes: Vec<_> = lanes.into_iter().map(|lane| (lane, Selection::Only(Vec::new()))).collect();
        if let TrimStage::Following(follow) = &mut self.stage
            && follow.poll(ctx).transpose().map_err(TrimError::Bookmark)?.is_some()
        {
            ctx.cancel_all();
            self.stage = TrimStage::Probing(self.probe_topics(ctx));
        }
        if let TrimStage::Probing(calls) = &mut self.stage
            && take_answers(ctx, calls).map_err(|(_, refusal)| refusal)?
        {
            self.stage =
                TrimStage::FindingEnd(Box::new(EndSearch::new(&lanes, self.before.context().seen, true)));
        }
        if let TrimStage::FindingEnd(search) = &mut self.stage
            && search.poll(ctx, &lanes)?
        {
            let end = place_of(&search.end, ctx.view.origin);
            ctx.cancel_all();
            self.check_end(ctx, &end)?;
            return Ok(Some(end));
        }
        Ok(None)
    }

    fn probe_topics(&self, ctx: &mut OpContext) -> Vec<(Lane, CallId)> {
        let shards =
            self.lanes.iter().flat_map(|(lane, shards)| shards.iter().map(|(shard, _)| (*lane, *shard)));
        let mut unknown =
            BTreeMap::from_iter(shards.filter_map(|(lane, shard)| Some((shard.topic()?, (lane, shard)))));
        unknown.retain(|topic, _| ctx.view.topics.get(topic).is_none());
        let probe = |(lane, shard)| {
            let cutoffs = vec![SharedCutoff { shards: vec![shard], ..SharedCutoff::default() }];
            (lane, ctx.ask(Target::Head(lane), |id| Request::Trim { id, lane, cutoffs, seen: Vec::new() }))
        };
        unknown.into_values().map(probe).collect()
    }

    fn check_end(&self, ctx: &OpContext, end: &PerOrigin<Stamp>) -> Result<(), TrimError> {
        let (here, newest) = (ctx.view.origin, ctx.view.after);
        if self.lanes.values().flatten().any(|(_, place)| place[here] > newest.max(end[here])) {
            return Err(TrimError::BeyondEnd);
        }
        Ok(())
    }

    /// Where a reader began is a bound and no entry, so it may lie in a remote epoch that is empty and is never
    /// admitted. The trim stops at the end there.
    fn cutoffs(&self, shards: &[(Shard, PerOrigin<Stamp>)], end: &PerOrigin<Stamp>) -> Vec<SharedCutoff> {
        let (mut erased, mut held) = (Vec::new(), Vec::new());
        for (shard, place) in shards {
            let erasable = self.erasable.get(shard).unwrap_or(place);
            erased.push((*shard, erasable));
            held.extend((!erasable.covers(&place.lowest(end))).then_some((*shard, place)));
        }
        let [erased, held] = [erased, held].map(|some| {
            SharedCutoff::group(some.into_iter().map(|(shard, place)| (shard, place.lowest(end))))
        });
        erased.into_iter().chain(held.into_iter().map(|it| SharedCutoff { is_held: true, ..it })).collect()
    }

    fn ask_lanes(&self, ctx: &mut OpContext, end: &PerOrigin<Stamp>) -> Vec<(Lane, CallId)> {
        let mut calls = Vec::new();
        for (local_lane, shards) in &self.lanes {
            let cutoffs = self.cutoffs(shards, end);
            for lane in self.lanes_like(ctx.view, *local_lane) {
                // Even a trim of nothing is sent, so that the token's grant is checked.
                let nothing = cutoffs.is_empty().then_some(&[][..]);
                for some in cutoffs.chunks(SharedCutoff::MAX_IN_REQUEST).chain(nothing) {
                    let mut seen = ctx.view.signed_commits.all();
                    seen.extend(self.session.hearsay().iter().flat_map(|it| it.commits()));
                    let request = |id| Request::Trim { id, lane, cutoffs: some.to_vec(), seen };
                    calls.push((lane, ctx.ask(Target::Head(lane), request)));
                }
            }
        }
        calls
    }
}

/// Returns whether all have come.
fn take_answers(ctx: &mut OpContext, calls: &mut Vec<(Lane, CallId)>) -> Result<bool, (Lane, Refusal)> {
    for (lane, call) in calls.clone() {
        match ctx.calls.take(call) {
            None => {}
            Some(Response::Refused { refusal, .. }) => return Err((lane, refusal)),
            Some(_) => calls.retain(|(_, other)| *other != call),
        }
    }
    Ok(calls.is_empty())
}

impl Operation for TrimShards {
    type Output = Result<(), TrimError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).map(|is_done| is_done.then_some(())).transpose()
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        Err(TrimError::Unavailable(match &mut self.stage {
            TrimStage::Following(follow) => return follow.timeout_error(ctx).map_err(TrimError::Bookmark),
            TrimStage::FindingEnd(search) => search.awaited(ctx),
            TrimStage::Probing(calls) | TrimStage::Trimming(calls) => {
                calls.first().expect("some lane has yet to answer").0
            }
        }))
    }
}

impl Operation for PlanTrim {
    type Output = Planned;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Planned> {
        let end = self.0.check(ctx).transpose()?;
        let mut shards = Vec::from_iter(self.0.lanes.values().flatten().copied());
        shards.sort_unstable_by_key(|(shard, _)| *shard);
        shards.dedup_by_key(|(shard, _)| *shard);
        Some(end.map(|end| (self.0.cutoffs(&shards, &end), end)))
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Planned {
        self.0.timeout_error(ctx)?;
        Err(TrimError::Unavailable(ctx.view.layout.epoch_lane()))
    }
}

/// Finds how far the region has trimmed a bookmark's shards, as a bookmark for those shards.
pub(crate) struct FindTrimmed {
    trimmed: Bookmark,
    lanes: Vec<(Lane, Selection)>,
    /// How many lanes there were to choose those from.
    lane_count: usize,
    find: FindCutoffs,
}

impl FindTrimmed {
    pub fn new(of: &Bookmark) -> Self {
        let beginning = BookmarkPart { shards: of.shards.clone(), ..BookmarkPart::default() };
        Self {
            trimmed: Bookmark::new(of.cluster, beginning),
            lanes: Vec::new(),
            lane_count: 0,
            find: FindCutoffs::default(),
        }
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Bookmark>, ReadError> {
        if self.lane_count != ctx.view.layout.lane_count() {
            self.lane_count = ctx.view.layout.lane_count();
            // Whoever saves a snapshot chooses its ranges, so they may have far more shards than exist.
            let shards = self.trimmed.shards.iter().flat_map(|(first, last)| first.0..=last.0);
            let mut shards = Vec::from_iter(shards.take(MAX_SHARDS_TO_FIND + 1).map(Shard));
            if shards.len() > MAX_SHARDS_TO_FIND {
                return Err(ReadError::TooManyShards);
            }
            shards.sort_unstable();
            shards.dedup();
            self.lanes = Scope::lanes_of(ctx.view, shards)?;
        }
        let Some(cutoffs) = self.find.poll(ctx, &self.lanes)? else { return Ok(None) };
        skip_cutoffs(&mut self.trimmed, cutoffs);
        Ok(Some(self.trimmed.clone()))
    }
}

impl Operation for FindTrimmed {
    type Output = Result<Bookmark, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.lockout() {
            return Some(Err(outage.into()));
        }
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        Err(ReadError::Unavailable(self.find.awaited().unwrap_or(ctx.view.layout.epoch_lane())))
    }
}
