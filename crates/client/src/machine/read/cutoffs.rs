//! Finding how far a reader's shards are trimmed, and starting beyond that.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{
    Bookmark, BookmarkPart, Expired, KeyFilter, Lane, NodeId, Origin, PerOrigin, Refusal, Request, Response,
    Selection, Shard, ShardSet, SharedCutoff, Stamp, Stream, StreamState, Time, TopicId, shard_ranges,
};

use super::holes::Holes;
use super::scope::Scope;
use crate::ReadError;
use crate::machine::calls::{CallId, Target};
use crate::machine::{OpContext, Operation};

/// Asks where what is left of a reader's shards begins, in each of their streams.
#[derive(Default)]
pub struct FindCutoffs {
    /// To any replica, or to a witness. None once it has been answered.
    calls: BTreeMap<(Stream, Option<NodeId>), Option<CallId>>,
    /// The nodes that may have told the reader of a trim. Another replica may have yet to hear of that trim's horizon.
    witnesses: BTreeSet<(Stream, NodeId)>,
    /// Since when only witnesses have had yet to answer.
    witnesses_awaited_since: Option<Time>,
    /// It ended without one's answer, and so perhaps without the horizon of a cutoff that the reader has skipped.
    pub lacks_witness: bool,
    only_trims: bool,
    found: BTreeMap<Shard, PerOrigin<Stamp>>,
    /// The cutoffs that the region took over from others as it joined.
    missed: Vec<SharedCutoff>,
    /// The last records that the local streams have dropped.
    last_dropped: Vec<StreamState>,
    /// The furthest horizons on each topic's lanes. None is the numbered shards.
    expired: BTreeMap<Option<TopicId>, Expired>,
}

impl FindCutoffs {
    pub fn with_witnesses(witnesses: BTreeSet<(Stream, NodeId)>) -> Self {
        Self { witnesses, ..Self::default() }
    }

    /// Leaves out what retention has taken.
    pub fn of_trims() -> Self {
        Self { only_trims: true, ..Self::default() }
    }

    /// Has the client ask again and again until this time, or until the next poll takes the answers.
    pub fn keep_fresh(&self, ctx: &mut OpContext, until: Time) {
        self.calls.values().flatten().for_each(|call| ctx.calls.keep_fresh(*call, until));
    }

    /// A lane that has yet to answer.
    pub fn awaited(&self) -> Option<Lane> {
        self.calls.iter().find(|(_, call)| call.is_some()).map(|((stream, _), _)| stream.lane)
    }

    /// Whether its owner has cancelled its calls, so that it would never finish.
    pub fn is_cancelled(&self, ctx: &OpContext) -> bool {
        self.calls.values().flatten().any(|call| !ctx.calls.has(*call))
    }

    /// Gives the cutoffs once every stream has answered.
    pub fn poll(
        &mut self,
        ctx: &mut OpContext,
        lanes: &[(Lane, Selection)],
    ) -> Result<Option<Vec<SharedCutoff>>, Refusal> {
        for (lane, selection) in lanes {
            for origin in (0..ctx.view.origins).map(Origin) {
                let stream = ctx.view.layout.stream_of(*lane, origin);
                self.poll_stream(ctx, stream, None, selection)?;
                let witnesses = self.witnesses.iter().filter(|(of, _)| *of == stream);
                for node in Vec::from_iter(witnesses.map(|(_, node)| *node)) {
                    self.poll_stream(ctx, stream, Some(node), selection)?;
                }
            }
        }
        if self.calls.iter().any(|((_, witness), call)| witness.is_none() && call.is_some()) {
            return Ok(None);
        } else if self.awaited().is_some() {
            // A witness may have failed since.
            let deadline =
                *self.witnesses_awaited_since.get_or_insert(ctx.now) + ctx.view.tuning.resend_after;
            if !ctx.has_come(deadline) {
                return Ok(None);
            }
            self.lacks_witness = true;
            self.calls.values_mut().filter_map(Option::take).for_each(|call| ctx.calls.forget(call));
        }
        Ok(Some(SharedCutoff::group(self.found.clone().into_iter())))
    }

    /// Has the shards begin after all that has expired on any of their lanes. Streams drop their entries at different
    /// moments, so what is left of one may come before a hole in another.
    pub fn skip_expired(&self, bookmark: &mut Bookmark) {
        let all = self.horizon();
        let part = |(topic, expired): (&Option<TopicId>, &Expired)| {
            let mut began = *topic.and_then(|id| expired.topics.get(&id)).unwrap_or(&expired.default);
            began.merge(&all);
            let shards = vec![topic.map_or((Shard(0), Shard(u32::MAX.into())), TopicId::shard_range)];
            BookmarkPart { shards, began, ..BookmarkPart::default() }
        };
        let parts = self.expired.iter().map(part).filter(|part| part.began != PerOrigin::default());
        if let Ok(skipped) = Bookmark::from_parts(bookmark.cluster, parts) {
            bookmark.advance_to(&skipped);
        }
    }

    /// Says what may be missing for a reader that begins at this place.
    pub fn note_holes(self, began: &PerOrigin<Stamp>, holes: &mut Holes) {
        let horizon = self.horizon();
        self.last_dropped.iter().for_each(|last| holes.note_dropped_admissions(last, began, &horizon));
        holes.note_missed(self.missed);
    }

    /// How far the region's own retention has got, for every shard.
    fn horizon(&self) -> PerOrigin<Stamp> {
        let mut all = PerOrigin::default();
        self.expired.values().for_each(|expired| all.merge(&expired.all));
        all
    }

    fn poll_stream(
        &mut self,
        ctx: &mut OpContext,
        stream: Stream,
        witness: Option<NodeId>,
        selection: &Selection,
    ) -> Result<(), Refusal> {
        let only_trims = self.only_trims;
        let request = |id| Request::Cutoffs { id, stream, selection: selection.clone(), only_trims };
        let target = witness.map_or(Target::Replica(stream.lane), Target::Node);
        let call = self.calls.entry((stream, witness)).or_insert_with(|| Some(ctx.ask(target, request)));
        match call.and_then(|call| ctx.calls.take(call)) {
            None => {}
            Some(Response::Cutoffs { cutoffs, expired, missed, last_dropped, .. }) => {
                *call = None;
                self.last_dropped.extend((stream.origin == ctx.view.origin).then_some(*last_dropped));
                self.missed.extend(missed);
                let topics = match selection {
                    Selection::All => BTreeSet::from([None]),
                    Selection::Only(shards) => shards.iter().map(|shard| shard.topic()).collect(),
                };
                topics.into_iter().for_each(|topic| self.expired.entry(topic).or_default().merge(&expired));
                for SharedCutoff { shards, place, .. } in cutoffs {
                    shards.into_iter().for_each(|shard| self.found.entry(shard).or_default().merge(&place));
                }
            }
            Some(Response::Refused { refusal, .. }) => return Err(refusal),
            Some(_) => unreachable!("a call takes only answers that fit it"),
        }
        Ok(())
    }
}

/// Has each of these shards begin after its cutoff, and leaves the bookmark's other shards where they are.
pub fn skip_cutoffs(bookmark: &mut Bookmark, cutoffs: Vec<SharedCutoff>) {
    let cluster = bookmark.cluster;
    let piece = |SharedCutoff { shards, place, .. }| {
        Bookmark::new(
            cluster,
            BookmarkPart { shards: shard_ranges(&shards), began: place, ..BookmarkPart::default() },
        )
    };
    if let Ok(skipped) = Bookmark::join(&cutoffs.into_iter().map(piece).collect::<Vec<_>>()) {
        bookmark.advance_to(&skipped);
    }
}

/// Gives how far trims, and not retention, have taken some shards.
pub struct FindTrims(Scope, FindCutoffs);

impl FindTrims {
    pub fn new(shards: Vec<ShardSet>) -> Self {
        Self(Scope(shards, KeyFilter::NONE), FindCutoffs::of_trims())
    }
}

impl Operation for FindTrims {
    type Output = Result<Vec<SharedCutoff>, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        let lanes = self.0.lanes(ctx.view);
        lanes.and_then(|lanes| Ok(self.1.poll(ctx, &lanes)?)).transpose()
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        Err(ReadError::Unavailable(self.1.awaited().unwrap_or(ctx.view.layout.epoch_lane())))
    }
}
