//! O8 and O9: whether the region's logs account for its bucket.
//!
//! Whoever can reach a bucket can write to it, and that includes an overruled lane, an old data folder and a region
//! on disk snapshots. So each member of a lane compares the lane's manifests with its log, and says what it found in its
//! inventory. A node changes nothing in the bucket until it has heard that every lane accounts for it.
//!
//! | The bucket has | Verdict | The way on |
//! |---|---|---|
//! | A manifest as of a record that the log lacks | Foreign | A restore, or another bucket. Nothing overrides this. |
//! | Neither the latest object, nor a manifest that names it | Behind | The right mount, or `mark-bucket` |
//!
//! A record that a member lacks may be its successor's. So only a head calls a bucket foreign, and only once it has
//! committed a record since the listing, which proves that it had no successor.
//!
//! A verdict can be out of date. So the jobs that write a manifest, delete, or lead to an object's commit compare again.
//!
//! Two histories that part after the last manifests both account for the bucket, and could each take some lanes. So a
//! region uploads nothing until it has *claimed* every lane, with a manifest of its present controller epoch. Until then
//! its manifests name only objects that both histories have.

use std::collections::BTreeMap;
use std::sync::Arc;

use sennit_storage::{Archive, BucketOutcome, Expectation, Marker, Object, Standing, Ticket};
use sennit_wire::{BucketMismatch, Generation, Lane, Position, Stream, Time};

use super::cost::poll_scale;
use crate::context::{NodeContext, RangeMap};
use crate::lane::log::Log;
use crate::lane::replica::Replica;
use crate::state::{Comparison, LoggedAt, Verdicts};
use crate::timeouts::{
    FOLLOWER_SURVEY_INTERVAL, SURVEY_INTERVAL, SURVEY_RETRY_INTERVAL, WANTED_SURVEY_INTERVAL,
};

#[derive(Default)]
pub(super) struct Surveyor {
    /// One for each lane that this node is a member of.
    lanes: BTreeMap<Lane, LaneSurvey>,
    /// For each lane that is serving, and of which no node says anything: since when.
    silent_since: BTreeMap<Lane, Time>,
    /// Whether every lane's verdict is its present members', and not merely the last that was heard.
    pub has_heard_all: bool,
}

#[derive(Default)]
struct LaneSurvey {
    generation: Generation,
    /// With the time at which it began.
    running: Option<(Ticket, Time)>,
    /// When the last one ended. None if another is due at once.
    ended_at: Option<Time>,
    has_failed: bool,
    /// Each stream's latest object that it has seen, or that a survey has covered.
    judged: BTreeMap<Stream, Object>,
    /// The last object of each stream that this node has uploaded, or found for a head (O15).
    seen: BTreeMap<Stream, Object>,
    finding: Finding,
    is_claimed: bool,
    /// Whether `status` or the head has asked for one since the last began.
    is_wanted: bool,
}

#[derive(Clone, Copy, Default)]
enum Finding {
    #[default]
    Unknown,
    /// With the time at which the survey began, and what the newest manifest was as of.
    Accounted(Time, Option<Position>),
    Behind,
    /// It is foreign if this node is the head, and commits that record.
    Unproven(Option<LoggedAt>),
    Foreign,
}

/// What the lane's committed state says of the bucket.
pub(super) fn expectation(ctx: &NodeContext, log: &Log) -> Expectation {
    let (lane, state) = (log.lane, &log.state);
    let (history, tip) = (state.generation_history.clone(), ctx.tip(lane).position);
    let latest = state.archives.iter().filter_map(|(&origin, archive)| {
        let object = archive.latest().filter(|it| it.last() > state.retention.trimmed_through(origin))?;
        let is_accepted = archive.accepted().overlaps(object.first..=object.last());
        (!is_accepted).then_some((Stream { lane, origin }, *object))
    });
    Expectation {
        lane,
        is_in_log: Arc::new(move |record| {
            record.generation <= tip.generation && Comparison::of(record, &history, tip) == Comparison::Prefix
        }),
        versions: ctx
            .setup
            .cluster
            .origins()
            .map(|it| state.archives.get(&it).map_or(0, Archive::version))
            .collect(),
        latest: latest.collect(),
        lists_cutoffs: false,
        looks_for_latest: false,
        swept: Some(&state.swept)
            .filter(|it| it.location == ctx.store.settings().bucket)
            .cloned()
            .unwrap_or_default(),
    }
}

impl Surveyor {
    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &mut [Replica]) {
        // What was found in one bucket says nothing of another.
        let marker = ctx.store.marker();
        if marker != Marker::Unknown && marker != ctx.known.ranges.verdicts.marker {
            self.lanes.clear();
            ctx.known.ranges.verdicts = Verdicts { marker, ..Verdicts::default() };
        }
        for replica in replicas {
            let lane = replica.log().lane;
            if !replica.is_active(ctx) || !replica.serves_reads() || ctx.is_rolled_back() {
                self.lanes.remove(&lane);
                continue;
            }
            let (survey, generation) =
                (self.lanes.entry(lane).or_default(), ctx.tip(lane).position.generation);
            if survey.generation != generation {
                *survey = LaneSurvey { generation, ..LaneSurvey::default() };
            }
            survey.tick(ctx, replica);
        }
        let lanes = self.lanes.iter().filter_map(|(lane, it)| Some((*lane, it.verdict()?))).collect();
        let claimed = self.lanes.iter().filter(|(_, it)| it.is_claimed).map(|(lane, _)| *lane).collect();
        let own = Verdicts { marker: ctx.known.ranges.verdicts.marker, lanes, claimed };
        ctx.known.ranges.is_stale |= own != ctx.known.ranges.own_verdicts;
        ctx.known.ranges.own_verdicts = own;
        self.has_heard_all = hear_verdicts(ctx, &mut self.silent_since);
    }

    pub fn is_running(&self, ticket: Ticket) -> bool {
        self.lanes.values().any(|survey| survey.running.is_some_and(|(awaited, _)| awaited == ticket))
    }

    pub fn handle_outcome(&mut self, now: Time, ticket: Ticket, outcome: &BucketOutcome) {
        for survey in self.lanes.values_mut() {
            let Some((_, began)) = survey.running.take_if(|(awaited, _)| *awaited == ticket) else {
                continue;
            };
            survey.ended_at = Some(now);
            survey.has_failed = matches!(outcome, BucketOutcome::Failed);
            survey.look_for_claim(outcome);
            survey.finding = match (outcome, survey.finding) {
                (BucketOutcome::Surveyed(Standing::Accounted { manifest, .. }), _) => {
                    Finding::Accounted(began, *manifest)
                }
                (BucketOutcome::Surveyed(Standing::Behind), _) => Finding::Behind,
                (
                    BucketOutcome::Surveyed(Standing::Foreign(_)),
                    it @ (Finding::Foreign | Finding::Unproven(_)),
                ) => it,
                (BucketOutcome::Surveyed(Standing::Foreign(_)), _) => Finding::Unproven(None),
                (_, earlier) => earlier,
            };
        }
    }

    /// Another job has compared the lane with the bucket.
    pub fn overhear(&mut self, lane: Lane, outcome: &BucketOutcome) {
        let Some(survey) = self.lanes.get_mut(&lane) else { return };
        survey.look_for_claim(outcome);
        let is_mismatch = matches!(outcome, BucketOutcome::Surveyed(Standing::Foreign(_) | Standing::Behind));
        if is_mismatch && survey.verdict() == Some(None) {
            (survey.finding, survey.running, survey.ended_at) = (Finding::Unknown, None, None);
        }
    }

    pub fn record_seen(&mut self, stream: Stream, object: Object) {
        if let Some(survey) = self.lanes.get_mut(&stream.lane) {
            survey.seen.insert(stream, object);
        }
    }

    pub fn hasten(&mut self, lane: Lane) {
        self.lanes.entry(lane).and_modify(|survey| survey.is_wanted = true);
    }

    /// When the last survey that had an answer began, if the log accounted for what it found.
    pub fn accounted_at(&self, lane: Lane) -> Option<Time> {
        if let Finding::Accounted(began, _) = self.lanes.get(&lane)?.finding { Some(began) } else { None }
    }

    /// Whether the lane has no manifest, so that there is nobody to knock for.
    pub fn is_bare(&self, lane: Lane) -> bool {
        matches!(self.lanes.get(&lane).map(|it| it.finding), Some(Finding::Accounted(_, None)))
    }

    /// Whether a survey that began after `written_at` found no manifest as new as this.
    pub fn misses_manifest(&self, lane: Lane, as_of: Position, written_at: Time) -> bool {
        matches!(self.lanes.get(&lane).map(|it| it.finding), Some(Finding::Accounted(began, newest))
            if began > written_at && newest.is_none_or(|newest| newest.index < as_of.index))
    }
}

impl LaneSurvey {
    fn look_for_claim(&mut self, outcome: &BucketOutcome) {
        if let BucketOutcome::Surveyed(Standing::Accounted { manifest, .. }) = outcome {
            let epoch = self.generation.controller_epoch();
            self.is_claimed |= manifest.is_some_and(|as_of| as_of.generation.controller_epoch() == epoch);
        }
    }

    /// As in [`Verdicts::lanes`].
    fn verdict(&self) -> Option<Option<BucketMismatch>> {
        match self.finding {
            Finding::Unknown | Finding::Unproven(_) => None,
            Finding::Accounted(..) => Some(None),
            Finding::Behind => Some(Some(BucketMismatch::Behind)),
            Finding::Foreign => Some(Some(BucketMismatch::Foreign)),
        }
    }

    fn tick(&mut self, ctx: &mut NodeContext, replica: &mut Replica) {
        let is_head = replica.head().is_some();
        if let Finding::Unproven(proof) = &mut self.finding
            && let Some(builder) = replica.head().and_then(|(head, _)| head.builder_if_active(ctx))
        {
            let proof = *proof.get_or_insert_with(|| builder.prove_leadership());
            if builder.has_committed(ctx, proof) {
                self.finding = Finding::Foreign;
            }
        }
        let (lane, archives) = (replica.log().lane, &replica.log().state.archives);
        let latest =
            archives.iter().filter_map(|(&origin, it)| Some((Stream { lane, origin }, *it.latest()?)));
        // O9: a bucket in which this node has seen the latest objects is no old copy.
        self.judged.extend(latest.clone().filter(|(stream, object)| self.seen.get(stream) == Some(object)));
        let has_seen_latest =
            latest.clone().all(|(stream, object)| self.judged.get(&stream) == Some(&object));
        let is_accounted = matches!(self.finding, Finding::Accounted(..));
        let is_calm = is_accounted && ctx.known.ranges.verdicts.mismatch().is_none();
        let scale = if self.has_failed { 1 } else { poll_scale(ctx) };
        let interval = match is_head {
            true if self.is_wanted => WANTED_SURVEY_INTERVAL,
            true if is_calm => SURVEY_INTERVAL * scale,
            false if is_calm && has_seen_latest => FOLLOWER_SURVEY_INTERVAL * scale,
            _ => SURVEY_RETRY_INTERVAL,
        };
        let is_due = self.ended_at.is_none_or(|ended_at| ctx.now - ended_at >= interval);
        if is_due && self.running.is_none() && ctx.store.marker().is_present() {
            let expected = Expectation {
                lists_cutoffs: !is_accounted,
                looks_for_latest: is_head,
                ..expectation(ctx, replica.log())
            };
            (self.running, self.judged) = (Some((ctx.store.survey(expected), ctx.now)), latest.collect());
            self.is_wanted = false;
        }
    }
}

/// Takes the worst that any node says of each lane. If none says anything, as during a failover, the last word stands.
/// A good one soon lapses once the lane serves again, since it may have been overruled and its head may see no bucket.
///
/// Returns whether it has heard of every lane.
fn hear_verdicts(ctx: &mut NodeContext, silent_since: &mut BTreeMap<Lane, Time>) -> bool {
    let own = &ctx.known.ranges.own_verdicts;
    let others = RangeMap::live(ctx).filter(|(node, _)| *node != ctx.setup.me.node);
    let all = others.map(|(_, it)| &it.inventory.verdicts).filter(|it| it.marker == own.marker).chain([own]);
    let mut heard = BTreeMap::<Lane, Option<BucketMismatch>>::new();
    let all = Vec::from_iter(all);
    let claimed = Vec::from_iter(all.iter().flat_map(|it| &it.claimed).copied());
    for (lane, verdict) in all.iter().flat_map(|it| &it.lanes) {
        heard.entry(*lane).and_modify(|worst| *worst = (*worst).max(*verdict)).or_insert(*verdict);
    }
    ctx.known.ranges.verdicts.claimed.extend(claimed);
    let (before, mut has_heard_all) = (ctx.known.ranges.verdicts.mismatch(), true);
    for lane in ctx.setup.layout.all_lanes() {
        has_heard_all &= heard.contains_key(&lane);
        if heard.contains_key(&lane)
            || !ctx.known.ranges.verdicts.is_accounted(lane)
            || !RangeMap::is_serving(ctx, lane)
        {
            silent_since.remove(&lane);
        } else if ctx.now - *silent_since.entry(lane).or_insert(ctx.now) >= SURVEY_INTERVAL {
            ctx.known.ranges.verdicts.lanes.remove(&lane);
        }
    }
    ctx.known.ranges.verdicts.lanes.append(&mut heard);
    match ctx.known.ranges.verdicts.mismatch() {
        now if now == before => {}
        Some((lane, mismatch)) => {
            tracing::error!(%lane, ?mismatch, "the log does not account for the bucket; leaving it as it is")
        }
        None => tracing::info!("the log accounts for the bucket again"),
    }
    has_heard_all
}
