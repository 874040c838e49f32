//! Taking on a context: waiting until the region is known to be past all that it names.
//!
//! The context's own stamps never raise the client's clock, and are never sent to a head. Only
//! answers from heads do that, so a forged context can move nothing.
//!
//! A stamp does not say which history it is from, so replicas are then asked to verify its anchor, unless the client has
//! itself been shown that record.

use std::collections::BTreeMap;

use sennit_wire::{
    Anchor, Bookmark, ClusterId, Context, Epoch, EpochVector, Lane, Origin, Outage, Selection,
    SignedPositions, Stamp, Time,
};

use super::calls::CallId;
use super::history::{VerifyCall, lowest_stamp};
use super::view::{SHORT_WAIT, View};
use super::{OpContext, Operation, SessionState};
use crate::ContextError;

/// Makes a session's later appends and reads come after a context from any region.
pub struct Follow {
    session: SessionState,
    pub(super) context: Context,
    asked: BTreeMap<Lane, CallId>,
    /// The place among the data lanes of the next one to ask.
    next_place: Option<usize>,
    ask_at: Time,
    turns: u32,
    has_answer: bool,
    /// The anchors that have yet to be verified.
    claims: Vec<Claim>,
    /// The records that the context names besides its anchors, until the routes say which lanes were overruled.
    records: Vec<(Origin, Anchor)>,
}

/// That the region has the history which a stamp is from.
struct Claim {
    /// For a bound, which no region need ever admit, this is the origin's lowest stamp.
    stamp: Stamp,
    /// The entry's stamp, or the bound, whichever is further.
    place: Stamp,
    anchor: Anchor,
    call: Option<VerifyCall>,
}

/// Whether `deps` admit the remote entry with this stamp.
pub(super) fn admits(deps: &EpochVector, stamp: Stamp) -> bool {
    deps[stamp.origin()] >= stamp.epoch().max(Epoch(1))
}

impl Follow {
    pub fn new(session: &SessionState, context: Context) -> Self {
        let claim =
            |(origin, stamp)| Claim { stamp, place: stamp, anchor: context.anchors.0[origin], call: None };
        let claims = context.seen.iter().map(claim).filter(|it| it.anchor.position.index > 0).collect();
        let records = context.signed.iter().map(|(origin, commit)| (origin, commit.record)).collect();
        Self {
            records,
            session: session.clone(),
            context,
            asked: BTreeMap::new(),
            next_place: None,
            ask_at: Time::default(),
            turns: 0,
            has_answer: false,
            claims,
        }
    }

    /// Only waits until the region is past the stamp, and the client has heard of its lane.
    pub(super) fn stamp(cluster: ClusterId, stamp: Stamp) -> Self {
        let mut context = Context { cluster, ..Context::default() };
        context.seen[stamp.origin()] = stamp;
        Self::new(&SessionState::new(cluster), context)
    }

    /// Takes on what a bookmark's readers were given, and checks that all of its places are in the region's history.
    pub fn bookmark(session: &SessionState, bookmark: &Bookmark) -> Self {
        let mut follow = Self::new(session, bookmark.context());
        for (origin, place, anchor) in bookmark.anchors_to_verify() {
            match follow.claims.iter_mut().find(|it| (it.stamp.origin(), it.anchor) == (origin, anchor)) {
                Some(known) => known.place = known.place.max(place),
                None => follow.claims.push(Claim { stamp: lowest_stamp(origin), place, anchor, call: None }),
            }
        }
        follow
    }

    fn check(&self, view: &View) -> Result<(), ContextError> {
        if self.context.cluster != view.cluster.id {
            return Err(ContextError::OtherCluster);
        }
        // Until a node has spoken, there may be regions that the cluster file does not list.
        let unknown = |origin: Origin| view.has_pong && origin.0 >= view.origins;
        let is_impossible = |origin, stamp: Stamp, lane| {
            stamp.origin() != origin || unknown(origin) || view.is_impossible_lane(lane)
        };
        let seen = self.context.seen.iter().map(|(origin, stamp)| (origin, stamp, stamp.lane()));
        let claimed = self.claims.iter().map(|it| (it.stamp.origin(), it.stamp, it.anchor.lane));
        match seen.chain(claimed).find(|(origin, stamp, lane)| is_impossible(*origin, *stamp, *lane)) {
            Some((_, stamp, _)) => Err(ContextError::Forged(stamp)),
            None => Ok(()),
        }
    }

    /// A stamp of the context that the region is not yet known to be past.
    fn missing(&self, view: &View) -> Option<Stamp> {
        self.context.seen.iter().map(|(_, stamp)| stamp).find(|stamp| {
            if stamp.origin() == view.origin { *stamp > view.after } else { !admits(&view.deps, *stamp) }
        })
    }

    /// The context's stamps from lanes that the client has yet to hear of.
    fn unheard<'a>(&'a self, view: &'a View) -> impl Iterator<Item = Stamp> + 'a {
        self.context.seen.iter().map(|(_, stamp)| stamp).filter(|stamp| !view.may_have_lane(stamp.lane()))
    }

    fn take_answers(&mut self, ctx: &mut OpContext) -> Result<(), ContextError> {
        let local = self.context.seen[ctx.view.origin];
        for (lane, call) in self.asked.clone() {
            let Some(answer) = ctx.take_end(call) else { continue };
            self.asked.remove(&lane);
            self.has_answer = true;
            let end = answer.map_err(ContextError::Refused)?;
            // X4: the client has every split up to this answer. The epoch lane is the first to make one.
            let is_passed = |stamp: &Stamp| match stamp.origin() == ctx.view.origin {
                true => end.clock >= *stamp || lane == ctx.view.layout.epoch_lane(),
                false => admits(&end.deps, *stamp),
            };
            if let Some(stamp) = self.unheard(ctx.view).find(is_passed) {
                return Err(ContextError::Forged(stamp));
            }
            let is_unissued = end.clock < local && lane == local.lane();
            // A stamp from a lost history is not forged, and its anchor is about to show that.
            if is_unissued && !self.claims.iter().any(|it| it.stamp == local && it.call.is_some()) {
                return Err(ContextError::Forged(local));
            }
        }
        Ok(())
    }

    /// Returns whether every anchor is verified. A remote one can be only once its stamp is admitted.
    fn verify(&mut self, ctx: &mut OpContext) -> Result<bool, ContextError> {
        let View { routes, history, origin: here, .. } = &*ctx.view;
        if !routes.lanes.is_empty() {
            let doubtful = self
                .records
                .drain(..)
                .filter(|(origin, it)| origin == here && history.is_overruled_since(*it));
            let (stamp, place) = (lowest_stamp(*here), self.context.seen[*here]);
            self.claims.extend(doubtful.map(|(_, anchor)| Claim { stamp, place, anchor, call: None }));
        }
        for mut claim in std::mem::take(&mut self.claims) {
            let (Claim { stamp, anchor, .. }, view) = (&claim, &ctx.view);
            let (origin, is_bound) = (stamp.origin(), *stamp == lowest_stamp(stamp.origin()));
            let is_sure = match origin == view.origin {
                true => view.is_sure_of(*anchor),
                false => admits(&view.deps, claim.place) && view.history.has_seen_copy(origin, *anchor),
            };
            if is_sure {
                continue;
            } else if view.has_pong
                && (origin == view.origin
                    || view.may_have_lane(anchor.lane) && (is_bound || admits(&view.deps, *stamp)))
            {
                let (stamp, place, anchor) = (*stamp, claim.place, *anchor);
                match claim.call.get_or_insert_with(|| VerifyCall::begin(ctx, stamp, place, anchor)).poll(ctx)
                {
                    Some(Ok(true)) => {
                        return Err(ContextError::OtherHistory { region: ctx.view.region_name(origin) });
                    }
                    Some(Ok(false)) => continue,
                    Some(Err(refusal)) => return Err(ContextError::Refused(refusal)),
                    None => {}
                }
            }
            self.claims.push(claim);
        }
        Ok(self.claims.is_empty() && ctx.view.history.is_verified())
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<bool, ContextError> {
        self.check(ctx.view)?;
        let is_verified = self.verify(ctx)?;
        self.take_answers(ctx)?;
        // An answer may have shown a stamp to be admitted.
        let is_verified = is_verified || self.verify(ctx)?;
        let is_missing = self.missing(ctx.view).is_some() || self.unheard(ctx.view).next().is_some();
        match ctx.view.outage {
            Some(outage) if is_missing || outage != Outage::Stopped => {
                return Err(ContextError::Outage(outage));
            }
            _ if is_missing => {
                if ctx.now >= self.ask_at {
                    self.ask_next(ctx);
                }
                ctx.wake_at(self.ask_at);
            }
            _ => {}
        }
        Ok(is_verified && !is_missing)
    }

    /// Gives the session the context's signed positions. Where a node has told the client of one as far, that serves.
    fn take_on_signed(&self, view: &View) {
        let (mut known, mut hearsay) = (SignedPositions::default(), SignedPositions::default());
        for (origin, commit) in self.context.signed.iter() {
            let Anchor { lane, position } = commit.record;
            if origin.0 >= view.origins || view.is_impossible_lane(lane) {
                continue;
            }
            match view.signed_commits.furthest(lane) {
                _ if origin != view.origin => known.raise(origin, commit),
                Some(own) if own.record.position >= position => known.raise(origin, own),
                _ => hearsay.raise(origin, commit),
            }
        }
        self.session.see_signed(&known);
        self.session.add_hearsay(hearsay);
    }

    /// Asks one more lane, without waiting for the last, which may be dead.
    fn ask_next(&mut self, ctx: &mut OpContext) {
        let (local, layout) = (self.context.seen[ctx.view.origin], ctx.view.layout);
        if !ctx.view.may_have_lane(local.lane()) {
            self.ask(ctx, layout.epoch_lane());
        }
        let count = layout.data_lane_count();
        let at = |place| (place, layout.data_lanes().nth(place).expect("it is below the count"));
        let (place, lane) = match self.next_place {
            // A new controller may know of fewer splits.
            Some(place) => at(place % count),
            None if local > ctx.view.after && ctx.view.may_have_lane(local.lane()) => {
                (local.lane().0.into(), local.lane())
            }
            None => at(ctx.view.random.u16(..count as u16).into()),
        };
        self.ask(ctx, lane);
        self.next_place = Some((place + 1) % count);
        self.ask_at = ctx.now + ctx.view.backoff(SHORT_WAIT, (self.turns / 16).min(4));
        self.turns += 1;
    }

    fn ask(&mut self, ctx: &mut OpContext, lane: Lane) {
        self.asked.entry(lane).or_insert_with(|| ctx.ask_end(lane, Selection::Only(Vec::new())));
    }
}

impl Operation for Follow {
    type Output = Result<(), ContextError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        match self.step(ctx) {
            Ok(false) => None,
            Ok(true) => {
                let (Context { seen, anchors, .. }, here) = (&self.context, ctx.view.origin);
                ctx.view.history.see(seen[here], anchors.0[here]);
                self.session.see_all(seen, &anchors.0);
                self.take_on_signed(ctx.view);
                Some(Ok(()))
            }
            Err(error) => Some(Err(error)),
        }
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        Err(match self.missing(ctx.view) {
            Some(stamp) if self.has_answer && stamp.origin() != ctx.view.origin => {
                ContextError::NotYetHere { region: ctx.view.region_name(stamp.origin()), stamp }
            }
            _ => ContextError::Unavailable,
        })
    }
}
