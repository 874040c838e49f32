//! The epoch lane's head opens an epoch when there are entries to close or to admit.
//!
//! It is not a sequencer. It sees no entry, and hears from each lane about once an epoch whatever
//! the load.

use sennit_storage::{Answer, Ticket};
use sennit_wire::{Epoch, EpochVector, Lane, Layout, Origin, Time, TopicId, TopicRetention};

use super::copy_spans::agreed;
use super::cut::{RemoteAdmissions, max_consistent_cut};
use super::joining::{forget_unfounded_regions, try_join};
use super::order_marks::OrderMarks;
use super::provenance::{Provenance, sources};
use super::raises::{LoosePeriodTimer, end_loose_periods, fence_restored_raises, finish_raises};
use super::remote_topics::RemoteTopics;
use super::splits::{due_split, empty_through, follow_splits, regain_splits, split};
use super::timing::EpochTiming;
use super::{catalogue, erasures, names};
use crate::context::{NodeContext, RemoteRegions};
use crate::lane::log::{Log, RecordBuilder};
use crate::messages::{EmptyEpochs, HeadTime, LaneProgress};
use crate::state::{Admission, KEPT_ADMISSIONS, Sources};
use crate::timeouts::EMPTY_ADMISSION_INTERVAL;

/// A reader must get through all that is admitted before the next local entry. So a backlog is admitted in parts of about this size.
const ADMISSION_BYTES: u64 = 16 << 20;

/// A large region has as many more readers, and must admit as much faster. So a part has this much for each node, if that is more.
const ADMISSION_BYTES_FOR_A_NODE: u64 = 2 << 20;

/// But a part is at least one in so many of the epochs that are ready.
const MAX_PARTS: u64 = 16;

#[derive(Debug)]
pub(crate) struct EpochAdvancer {
    /// The draft's, when it last looked.
    layout: Layout,
    /// One for each lane of that.
    lanes: Vec<LaneProgress>,
    remotes: Vec<RemoteAdmissions>,
    remote_topics: RemoteTopics,
    provenance: Provenance,
    timing: EpochTiming,
    order_marks: OrderMarks,
    admitted_at: Time,
    /// Something has been heard since it last looked.
    is_dirty: bool,
    /// The lane has lost records, and some other has yet to say what it knows. It looks again at the next tick.
    awaits_lanes: bool,
    /// A client waits for the next epoch.
    is_epoch_wanted: bool,
    /// Whether this head has logged the rival counts of shards.
    has_logged_counts: bool,
    /// It has finished the raises up to this fence.
    finished_fence: Epoch,
    pub loose_periods: LoosePeriodTimer,
}

impl EpochAdvancer {
    pub fn new(ctx: &NodeContext, layout: Layout) -> Self {
        Self {
            layout,
            lanes: layout.all_lanes().map(|_| LaneProgress::default()).collect(),
            remotes: ctx.remote_origins().map(RemoteAdmissions::new).collect(),
            remote_topics: RemoteTopics::default(),
            provenance: Provenance::default(),
            timing: EpochTiming::default(),
            order_marks: OrderMarks::default(),
            admitted_at: ctx.now,
            is_dirty: false,
            awaits_lanes: false,
            is_epoch_wanted: false,
            has_logged_counts: false,
            finished_fence: Epoch(0),
            loose_periods: LoosePeriodTimer::default(),
        }
    }

    pub fn add_origin(&mut self, origin: Origin) {
        if self.remotes.iter().all(|remote| remote.origin() != origin) {
            self.remotes.push(RemoteAdmissions::new(origin));
        }
        self.remote_topics.forget_check();
        self.is_dirty = true;
    }

    /// Returns whether the lane has only repeated itself while behind, and so has missed an epoch.
    pub fn handle_progress(&mut self, ctx: &NodeContext, lane: Lane, progress: &LaneProgress) -> bool {
        let Some(known) = self.lanes.get_mut(usize::from(lane.0)) else { return false };
        let stood_still = known.epoch >= progress.epoch;
        known.merge(progress);
        self.is_dirty = true;
        stood_still && progress.epoch < ctx.tip(ctx.setup.layout.epoch_lane()).clock.epoch()
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, origin: Origin, ticket: Ticket, answer: Answer) {
        self.provenance.handle_answer(ctx, ticket, &answer);
        if let Some(remote) = self.remotes.iter_mut().find(|remote| remote.origin() == origin) {
            remote.handle_answer(ctx, ticket, answer);
        } else {
            self.remote_topics.prefix.handle_answer(ctx, ticket, answer);
        }
        self.is_dirty = true;
    }

    pub fn handle_catalogued(&mut self, region: Origin, asked: HeadTime, newest_definition: Epoch) {
        self.remote_topics.handle_answer(region, asked, newest_definition);
    }

    pub fn handle_retentions(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        answer_to: (Origin, HeadTime),
        topics: Vec<(TopicId, TopicRetention)>,
    ) {
        self.remote_topics.handle_retentions(ctx, builder, answer_to, topics);
    }

    /// See [`RemoteTopics::shipped`].
    pub fn shipped_with_topics_known(
        &mut self,
        ctx: &mut NodeContext,
        log: &Log,
        builder: &mut RecordBuilder,
    ) -> Option<EpochVector> {
        let mut empty = self.empty_epochs();
        let entered = self.lanes.iter().map(|it| it.epoch).min().unwrap_or_default();
        empty.copied[ctx.setup.origin] = Epoch(entered.0.saturating_sub(1));
        self.remote_topics.shipped(ctx, log, builder, &self.remotes, &empty)
    }

    pub fn empty_epochs(&self) -> EmptyEpochs {
        let mut newest_entries = EpochVector::default();
        self.lanes.iter().for_each(|it| newest_entries.merge(&it.newest_entries));
        EmptyEpochs { newest_entries, copied: self.copied_by_all(|_, progress| progress.copied) }
    }

    /// X2: a lane holds back no epoch from before its origin's split. A split that is yet to be read is no danger: nothing
    /// that is unread is admitted, and its epoch has an entry.
    fn copied_by_all(&self, copied: impl Fn(Lane, &LaneProgress) -> EpochVector) -> EpochVector {
        let each = (0..).map(Lane).zip(&self.lanes).map(|(lane, progress)| {
            let mut copied = copied(lane, progress);
            for origin in self.remotes.iter().map(RemoteAdmissions::origin) {
                copied[origin] = copied[origin].max(empty_through(self.layout, lane, origin));
            }
            copied
        });
        each.reduce(|all, copied| all.lowest(&copied)).unwrap_or_default()
    }

    /// Logs the splits that are due, this region's and the others'. Returns how far each origin may be admitted.
    fn log_splits(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) -> EpochVector {
        regain_splits(ctx, builder);
        let mut limits = EpochVector::default();
        for remote in &mut self.remotes {
            limits[remote.origin()] = follow_splits(ctx, builder, remote);
        }
        if builder.layout() == self.layout
            && let Some(lanes) = due_split(ctx, builder, &self.lanes)
        {
            split(ctx, builder, lanes);
        }
        self.layout = builder.layout();
        self.lanes.resize_with(self.layout.lane_count(), LaneProgress::default);
        limits
    }

    /// Has it look again if lanes are to be split, since no lane reports that the new ones have opened.
    pub fn tick(&mut self, ctx: &NodeContext, draft: &RecordBuilder) {
        self.is_dirty |= self.awaits_lanes;
        self.awaits_lanes = false;
        self.is_dirty |= self.remotes.iter().any(|it| !it.splits.is_empty())
            || (draft.layout() == self.layout && due_split(ctx, draft, &self.lanes).is_some());
    }

    /// A retired region places no more keys, so groups need not wait for it to hear of a raise.
    pub fn finish_raises_of_retired(&self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        for origin in ctx.remote_origins().filter(|it| RemoteRegions::is_written_off(ctx, *it)) {
            let admitted = builder.deps()[origin];
            if self.lanes.iter().all(|lane| lane.epoch > Epoch(0) && lane.newest_entries[origin] <= admitted)
            {
                finish_raises(ctx, builder, origin, Epoch(admitted.0 + 1));
                end_loose_periods(ctx, builder, origin, Epoch(u64::MAX), Some(Epoch(admitted.0 + 1)));
            }
        }
    }

    pub fn want_epoch(&mut self) {
        (self.is_epoch_wanted, self.is_dirty) = (true, true);
    }

    pub fn wake_at(&self) -> Time {
        if self.awaits_lanes {
            return Time::NEVER;
        }
        self.timing.due_at(self.is_dirty).min(self.order_marks.wake_at().max(self.timing.due_at(true)))
    }

    /// Returns whether it opened an epoch.
    pub fn advance(&mut self, ctx: &mut NodeContext, builder: &mut RecordBuilder) -> bool {
        if ctx.now < self.wake_at() {
            return false;
        }
        self.is_dirty = false;
        self.timing.begin_look();
        // E1: an epoch lane that has lost records first takes back its admissions from the other lanes. It could not, once it
        // had opened their epochs again.
        self.awaits_lanes = !builder.state.catalogue.unheard_lanes.is_empty();
        if self.awaits_lanes {
            return false;
        }
        let admitted = *builder.deps();
        assert_eq!(builder.stream.lane, ctx.setup.layout.epoch_lane(), "E1: the lane that opens epochs");
        for remote in &mut self.remotes {
            remote.record_admitted(&admitted);
            remote.read_on(ctx, &admitted);
            for entry in std::mem::take(&mut remote.names) {
                names::merge(ctx, builder, remote.origin(), entry);
            }
            for definition in std::mem::take(&mut remote.definitions) {
                catalogue::merge(ctx, builder, remote.origin(), definition);
                self.remote_topics.logged_at = Some(builder.prove_leadership());
            }
        }
        let before_splits = self.log_splits(ctx, builder);
        self.obey_deletions(ctx, builder);
        if !self.has_logged_counts {
            self.has_logged_counts = true;
            catalogue::log_former_counts(ctx, builder);
            catalogue::lengthen_stored_group_logs(ctx, builder);
            fence_restored_raises(ctx, builder);
        }
        forget_unfounded_regions(ctx, builder);
        catalogue::log_for_new_regions(ctx, builder);
        erasures::log_for_new_regions(ctx, builder);
        names::log_for_new_regions(ctx, builder);
        let mut newest_entries = EpochVector::default();
        self.lanes.iter().for_each(|lane| newest_entries.merge(&lane.newest_entries));
        let copied = self.copied_by_all(|lane, progress| progress.copied_by_members(&ctx.map, lane));
        // Epochs without entries may never be admitted.
        let mut readable = admitted;
        for origin in ctx.remote_origins().filter(|it| newest_entries[*it] <= admitted[*it]) {
            readable[origin] = copied[origin].max(admitted[origin]);
        }
        self.order_marks.mark_if_due(ctx, builder, &self.lanes);
        let (present, fence) = (builder.clock.epoch(), builder.fence());
        if self.finished_fence < fence && self.lanes.iter().all(|lane| lane.epoch >= fence) {
            self.finished_fence = fence;
            finish_raises(ctx, builder, ctx.setup.origin, fence);
        }

        let mut admissible = copied.lowest(&before_splits);
        let mut vouched = EpochVector::default();
        for remote in &self.remotes {
            let limit = self.provenance.limit(ctx, remote, builder.state.restore_points(remote.origin()));
            admissible[remote.origin()] = admissible[remote.origin()].min(limit);
            vouched.merge(&remote.deps_through(limit));
        }
        for origin in ctx.remote_origins() {
            admissible[origin] =
                admissible[origin].min(agreed(self.layout, &self.lanes, origin, vouched[origin]));
        }
        try_join(ctx, builder, &self.remotes, &readable, || {
            let is_known = (0..).map(Lane).zip(&self.lanes).all(|(lane, it)| it.is_current(&ctx.map, lane));
            is_known.then(|| max_consistent_cut(&self.remotes, ctx.setup.origin, &admitted, &admissible))
        });
        let deps = self.next_cut(ctx, &admitted, &admissible, &newest_entries);
        // Admitting epochs without entries would have two idle regions answer each other for ever.
        let brings_entries =
            deps.iter().any(|(origin, epoch)| epoch.min(newest_entries[origin]) > admitted[origin]);
        let count = builder.state.admissions.count();
        let has_entries = newest_entries[ctx.setup.origin] >= present;
        let is_due =
            has_entries && deps != admitted && ctx.now - self.admitted_at >= EMPTY_ADMISSION_INTERVAL;
        let admits = (brings_entries || is_due)
            && !ctx.is_rolled_back()
            && self.lanes.iter().all(|lane| count < lane.admissions + KEPT_ADMISSIONS);
        let copied_entries = self.lanes.iter().map(|lane| lane.remote_entries).fold(0, u64::saturating_add);
        if admits
            && !has_entries
            && !self.is_epoch_wanted
            && self.timing.is_too_small(ctx.now, copied_entries)
        {
            self.timing.wait();
            return false;
        }
        if admits && ctx.remote_origins().all(|origin| deps[origin] >= newest_entries[origin]) {
            self.timing.record_all_admitted(copied_entries);
        }
        if admits {
            self.admitted_at = ctx.now;
            let epoch = Epoch(deps.iter().map(|(_, epoch)| epoch).fold(present, Epoch::max).0 + 1);
            assert!(deps.covers(&admitted), "E1: {deps:?} takes back some of {admitted:?}");
            assert!(deps.iter().all(|(_, it)| it < epoch), "E1: {epoch:?} is not above {deps:?}");
            assert!(!ctx.is_rolled_back(), "C7: a region that has lost entries admitted more");
            for remote in self.remotes.iter().filter(|it| deps[it.origin()] > admitted[it.origin()]) {
                let (origin, newest) = (remote.origin(), deps[remote.origin()]);
                let mut causes = remote.deps_through(newest);
                causes[ctx.setup.origin] = Epoch(0);
                assert!(newest <= copied[origin], "E2: some replica lacks {newest:?} of {origin}");
                assert!(deps.covers(&causes), "E3: {newest:?} of {origin} depends on {causes:?}");
                assert!(newest <= admissible[origin], "E4: {newest:?} of {origin} may be of another history");
            }
            builder.enter(ctx, epoch, &[Admission { epoch, deps }], sources(ctx, &deps));
            self.obey_deletions(ctx, builder);
            let oldest_kept = builder.state.admissions.count().saturating_sub(KEPT_ADMISSIONS);
            assert!(self.lanes.iter().all(|it| it.admissions >= oldest_kept), "E5: a lane was left behind");
        } else if has_entries || self.is_epoch_wanted {
            builder.enter(ctx, Epoch(present.0 + 1), &[], Sources::default());
        } else {
            return false;
        }
        self.is_epoch_wanted = false;
        self.timing.record_opened(ctx.now, ctx.setup.tuning.epoch, &ctx.flow.interval);
        true
    }

    /// K7: a topic may have been copied before it was deleted, so another region's deletion waits for the entries before it.
    /// It goes in the record that admits those, since a later head reads only what is not admitted.
    fn obey_deletions(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        for remote in &mut self.remotes {
            let (origin, admitted) = (remote.origin(), builder.deps()[remote.origin()]);
            let due = remote.deletions.partition_point(|(epoch, _)| *epoch <= admitted);
            remote
                .deletions
                .drain(..due)
                .for_each(|(_, deleted)| catalogue::merge(ctx, builder, origin, deleted));
            while let Some((_, erasure)) = remote.erasures.pop_front_if(|(epoch, _)| *epoch <= admitted) {
                erasures::order_erasure(ctx, builder, erasure);
            }
        }
    }

    /// A consistent cut of about [`ADMISSION_BYTES`]. It is larger if that would not hold one whole epoch with its causes (E3).
    fn next_cut(
        &self,
        ctx: &NodeContext,
        admitted: &EpochVector,
        admissible: &EpochVector,
        newest_entries: &EpochVector,
    ) -> EpochVector {
        let epoch_bytes = self.lanes.iter().map(|it| it.backlog_epoch_bytes).fold(0, u64::saturating_add);
        let part_bytes =
            ADMISSION_BYTES.max(ADMISSION_BYTES_FOR_A_NODE * ctx.map.present_nodes().count() as u64);
        // Two at a time gain on an origin that opens epochs as often as this region does.
        let mut epochs = part_bytes.checked_div(epoch_bytes).unwrap_or(u64::MAX).max(2);
        loop {
            let mut bound = *admissible;
            for origin in ctx.remote_origins() {
                // Epochs are Lamport clocks, so thousands in a row may not exist.
                let step = epochs.max(bound[origin].0.saturating_sub(admitted[origin].0) / MAX_PARTS);
                bound[origin] = bound[origin].min(Epoch(admitted[origin].0.saturating_add(step)));
            }
            let cut = max_consistent_cut(&self.remotes, ctx.setup.origin, admitted, &bound);
            let brings_entries = cut.iter().any(|(it, epoch)| epoch.min(newest_entries[it]) > admitted[it]);
            if brings_entries || bound == *admissible {
                return cut;
            }
            epochs = epochs.saturating_mul(2);
        }
    }

    /// What holds up the entries of `origin`, if some lane has any that are not admitted. It is only for the log.
    pub fn why_not_admitted(
        &self,
        ctx: &NodeContext,
        builder: &RecordBuilder,
        origin: Origin,
    ) -> Option<String> {
        let (deps, lanes) = (builder.deps(), || (0..).map(Lane).zip(&self.lanes));
        let newest =
            lanes().map(|(_, it)| it.newest_entries[origin]).max().filter(|it| *it > deps[origin])?;
        if ctx.is_rolled_back() {
            return Some("this region has lost entries that another holds".into());
        }
        let (slowest, admissions) = lanes().map(|(lane, it)| (lane, it.admissions)).min_by_key(|it| it.1)?;
        if builder.state.admissions.count() >= admissions + KEPT_ADMISSIONS {
            return Some(format!("lane {slowest} has yet to log the last {KEPT_ADMISSIONS} admissions"));
        }
        let remote = self.remotes.iter().find(|it| it.origin() == origin)?;
        if let Some(split) = remote.splits.first() {
            return Some(format!("it has split into {} lanes, which have yet to open here", split.lanes));
        }
        let copy = |lane, it: &LaneProgress| {
            it.copied_by_members(&ctx.map, lane)[origin].max(empty_through(self.layout, lane, origin))
        };
        let copies = || lanes().map(|(lane, it)| (lane, copy(lane, it)));
        let (slowest, copied) = copies().min_by_key(|it| it.1)?;
        if copied < newest {
            let count = copies().filter(|it| it.1 < newest).count();
            return Some(format!(
                "lane {slowest} has copied through epoch {copied}; lanes short of {newest}: {count}"
            ));
        }
        let causes = remote.deps_through(copied);
        Some(match causes.iter().find(|(third, epoch)| *third != ctx.setup.origin && *epoch > deps[*third]) {
            Some((third, epoch)) => format!("it depends on epoch {epoch} of {}", ctx.region_name(third)),
            None => {
                "it is copied, but not known to be of one history, or the other regions are behind".into()
            }
        })
    }
}
