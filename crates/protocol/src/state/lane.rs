//! What a lane remembers besides its entries, and the changes by which records alter it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sennit_storage::{Archive, RangeSet, Swept, Upload};
use sennit_wire::{
    Anchor, Append, Decoder, Epoch, Index, Lane, Layout, Malformed, Numbering, Origin, OverrulePlace,
    Position, Principal, ProducerBatch, Receipt, Record, RegionSettings, RegionUuid, Split, Splits, Stamp,
    TimestampLeads, TopicId, Wire,
};

use super::admissions::{Admission, Admissions};
use super::agreements::{AgreementBatch, AgreementLog};
use super::catalogue::{Catalogue, CatalogueChange, RaisedTopic, ShardCount, ShardCounts};
use super::dedup::{AppendOutcome, DedupStatus, DedupTable, WriterFence, WriterName};
use super::entry_times::EntryTimes;
use super::erasures::{ErasureChange, Erasures};
use super::generation_history::GenerationHistory;
use super::keys::{Aging, KeyClaim, KeyStatus, KeyTable, Overrule};
use super::name_owners::{NameClaim, NameOwners};
use super::numberings::Numberings;
use super::producers::{ForgottenProducers, ProducedRun, ProducerRows, Producers};
use super::reclaims::{ReclaimChange, Reclaims};
use super::restore_point::{RestorePoint, RestorePoints};
use super::retention::{Horizon, RetentionChange, RetentionState};
use super::seen_commits::SeenCommits;
use super::shared_entries::{LostCopies, SharedEntries, SharedInRecord};
use super::successions::{Succession, Successions};
use super::tags::{TagChange, TagLog};
use super::totals::{Tally, Totals};
use super::undo::{UndoChange, UndoLog};
use crate::config::Tuning;

/// The same on every replica at the same record. Checkpoints and catch-ups carry all of it but the
/// bodies of the key table's runs.
///
/// A restore, an overrule and a handover each name every field, so that a new one needs an answer for all three.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct LaneState {
    pub generation_history: GenerationHistory,
    pub dedup: DedupTable,
    /// The record builder's is empty, since a head keeps these in its coordinator and its participant.
    pub agreements: AgreementLog,
    pub admissions: Admissions,
    /// The region's. It is in the map too, but the last disk left may have lost that.
    pub region_uuid: RegionUuid,
    pub keys: KeyTable,
    pub entry_times: EntryTimes,
    pub retention: RetentionState,
    pub tags: TagLog,
    /// Only the epoch lane's has any topics.
    pub catalogue: Catalogue,
    pub successions: Successions,
    pub archives: Archives,
    /// Only the epoch lane's are ever set.
    pub settings: RegionSettings,
    pub shard_counts: ShardCounts,
    /// The sum over those that are deleted.
    #[wire(since = 6)]
    pub deleted_shards: u64,
    /// Nothing uses this, and it is kept so that stored states decode.
    #[wire(since = 5)]
    pub rival_topics: BTreeSet<TopicId>,
    #[wire(since = 5)]
    pub restore_points: RestorePoints,
    /// The first and last of the records that a head last knew the bucket to have lost, in each origin's stream.
    #[wire(since = 5)]
    pub lost_in_bucket: BTreeMap<Origin, Vec<(Index, Index)>>,
    /// In the epoch lane: an operator has named a new bucket, in which no marker has been found yet.
    #[wire(since = 5)]
    pub is_bucket_new: bool,
    /// The furthest records of other lanes that this lane's entries may follow from (C10).
    #[wire(since = 5)]
    pub commits: SeenCommits,
    #[wire(since = 6)]
    pub totals: Totals,
    #[wire(since = 6)]
    pub producers: Producers,
    /// The lane was overruled, and does not yet know through which stamp it may have lost keys (D5).
    #[wire(since = 6)]
    pub doubts_keys: bool,
    #[wire(since = 6)]
    pub numberings: Numberings,
    /// Only the epoch lane's has any names.
    #[wire(since = 6)]
    pub name_owners: NameOwners,
    #[wire(since = 6)]
    pub swept: Swept,
    /// The first and last record that the present round of each stream's scrub has yet to read from the bucket.
    #[wire(since = 6)]
    pub unscrubbed: BTreeMap<Origin, Option<(Index, Index)>>,
    #[wire(since = 7)]
    pub undo: UndoLog,
    /// How far a head last knew the lane's backup to be behind, if that was far.
    #[wire(since = 7)]
    pub backup_lag_ms: u64,
    #[wire(since = 7)]
    pub raised_topics: BTreeMap<TopicId, RaisedTopic>,
    /// Nothing reads this. Stored states have it.
    #[wire(since = 7)]
    pub overrule_places: Vec<OverrulePlace>,
    #[wire(since = 8)]
    pub shared: SharedEntries,
    #[wire(since = 8)]
    pub reclaims: Reclaims,
    /// Only the epoch lane's has any.
    #[wire(since = 8)]
    pub erasures: Erasures,
    /// None unless an overrule has cost the lane an atomic entry, or its decision, that another lane may have.
    #[wire(since = 8)]
    pub lost_copies: Option<LostCopies>,
    /// Every region's splits that this region had logged by the lane's epoch (X4).
    #[wire(since = 8)]
    pub splits: Splits,
    /// The lane was added by a split, and has logged all of its handover.
    #[wire(since = 8)]
    pub is_handed_over: bool,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum Change {
    #[wire(tag = 0)]
    RecordOutcome(AppendOutcome),
    #[wire(tag = 1)]
    Fence { name: WriterName, incarnation: u64 },
    #[wire(tag = 2)]
    Admit(Box<Admission>),
    #[wire(tag = 3)]
    SetRegionUuid(RegionUuid),
    #[wire(tag = 4)]
    RememberKey(KeyClaim, Stamp),
    #[wire(tag = 5)]
    AgeKeys(Aging),
    #[wire(tag = 6)]
    Retention(Box<RetentionChange>),
    #[wire(tag = 7)]
    Tags(TagChange),
    #[wire(tag = 8)]
    Catalogue(Box<CatalogueChange>),
    #[wire(tag = 9)]
    Agreements(AgreementBatch),
    /// The generation that opens here may have gone on without some committed records.
    #[wire(tag = 10)]
    Fork(Position),
    #[wire(tag = 11)]
    Succession(Succession),
    /// The next object of this origin's stream is in the bucket.
    #[wire(tag = 12)]
    Archive(Origin, Box<Upload>),
    #[wire(tag = 13)]
    Settings(Box<RegionSettings>),
    /// The topic has at least this many shards.
    #[wire(tag = 14)]
    ShardCount(TopicId, u32),
    /// Only stored records have this.
    #[wire(tag = 15, since = 5)]
    RivalTopic(TopicId),
    /// The restores that this origin's stream went through before this region joined.
    #[wire(tag = 16, since = 5)]
    RestorePoints(Origin, Vec<RestorePoint>),
    #[wire(tag = 17, since = 5)]
    LostInBucket(Origin, Vec<(Index, Index)>),
    #[wire(tag = 18, since = 5)]
    BucketIsNew(bool),
    /// All the records of this origin's stream whose loss is accepted.
    #[wire(tag = 19, since = 5)]
    AcceptedLosses(Origin, RangeSet),
    #[wire(tag = 80)]
    Swept(Box<Swept>),
    #[wire(tag = 81)]
    Unscrubbed(Origin, Option<(Index, Index)>),
    #[wire(tag = 82, since = 7)]
    Undo(UndoChange),
    #[wire(tag = 83, since = 7)]
    BackupLag { ms: u64 },
    /// These topics have no entry before this record of this origin's stream.
    #[wire(tag = 84, since = 8)]
    TopicsBegin(Origin, Vec<TopicId>, Index),
    #[wire(tag = 85, since = 8)]
    Reclaim(Box<ReclaimChange>),
    /// Of this origin's stream, as far as that is in the bucket.
    #[wire(tag = 86, since = 8)]
    TimestampLeads(Origin, TimestampLeads),
    #[wire(tag = 87, since = 8)]
    Erasure(Box<ErasureChange>),
    /// That record of another lane was committed before this one was written.
    #[wire(tag = 20, since = 5)]
    Follows(Anchor),
    /// The same in fewer bytes, for a record that is so many after the last one named, in its generation.
    #[wire(tag = 21, since = 5)]
    FollowsFurther(Lane, u64),
    /// The lane was overruled, and may have lost any key that was used up to this stamp.
    #[wire(tag = 22, since = 6)]
    ForgetKeys(Stamp),
    /// The lane was overruled. Unknown keys wait until [`Self::ForgetKeys`] says which may have been lost.
    #[wire(tag = 60)]
    DoubtKeys,
    /// The lane was overruled, so for a window it cannot tell whether an undated key is new.
    #[wire(tag = 62, since = 7)]
    DoubtUndatedKeys,
    #[wire(tag = 63, since = 7)]
    OtherLaneOverruled(Lane, Overrule),
    /// How many entries shards have had in this origin's stream.
    #[wire(tag = 40)]
    Totals(Origin, Box<Tally>),
    /// Only stored records have this.
    #[wire(tag = 41)]
    Produced { run: ProducedRun, stamp: Stamp, now_ms: u64 },
    /// An idempotent producer's run was appended, from this stamp on.
    #[wire(tag = 43, since = 7)]
    ProducedInBatch { run: Box<(ProducedRun, ProducerBatch)>, stamp: Stamp, now_ms: u64 },
    #[wire(tag = 42)]
    SweepProducers { now_ms: u64 },
    /// The last change of a record that can be applied without its entries. It holds the
    /// [checksum of what totals need](sennit_wire::Extras::outline_sum).
    #[wire(tag = 61)]
    OutlineSum(Bytes),
    /// The first change of a record with entries. It is [for the store](sennit_wire::Summary).
    #[wire(tag = 23, since = 8)]
    Summary(Bytes),
    /// A writer's name is opened for the first time.
    #[wire(tag = 50)]
    NewName(WriterName),
    #[wire(tag = 51)]
    Numbering(WriterName, Box<Numbering>),
    /// As in [`sennit_wire::WriterState::multiples_through`].
    #[wire(tag = 59, since = 7)]
    MultiplesThrough(WriterName, u64),
    /// This origin has logged the claim.
    #[wire(tag = 52)]
    NameClaim(Origin, Box<NameClaim>),
    /// The lane was overruled, and may have lost what it knew of any named writer.
    #[wire(tag = 53)]
    DoubtWriters { now_ms: u64 },
    /// For the same reason, every named writer must be opened again before it appends here.
    #[wire(tag = 100, since = 7)]
    InterruptWriters,
    #[wire(tag = 101, since = 7)]
    RaisedTopic(TopicId, Box<RaisedTopic>),
    /// It is read from stored logs, and no longer written.
    #[wire(tag = 139, since = 7)]
    OverrulePlace(Box<OverrulePlace>),
    /// Any name may have an owner that the epoch lane has not heard of.
    #[wire(tag = 54, since = 7)]
    DoubtNames,
    /// Every name's owners have been logged for so many regions.
    #[wire(tag = 55, since = 7)]
    NamesLoggedFor(u8),
    #[wire(tag = 150, since = 8)]
    Shared(Box<SharedInRecord>),
    #[wire(tag = 151, since = 8)]
    LostCopies(Box<LostCopies>),
    #[wire(tag = 160, since = 8)]
    Split(Split),
    /// The lane goes on after so many of the region's admissions, since no lane keeps those that it lacks.
    #[wire(tag = 161, since = 8)]
    SkipAdmissions(u64),
    /// This and the next are pages of a handover (X3).
    #[wire(tag = 162, since = 8)]
    InheritWriters(Vec<WriterFence>),
    #[wire(tag = 163, since = 8)]
    InheritProducers { rows: ProducerRows, now_ms: u64 },
    /// The last page.
    #[wire(tag = 164, since = 8)]
    HandedOver(Box<ForgottenProducers>),
}

impl Change {
    pub fn apply_to_commits(&self, commits: &mut SeenCommits) {
        match *self {
            Self::Follows(record) => drop(commits.raise(record)),
            Self::FollowsFurther(lane, count) => commits.raise_by(lane, count),
            _ => {}
        }
    }

    /// A record's changes, up to the first that is malformed.
    pub fn all_in(record: &Record) -> impl Iterator<Item = Result<Self, Malformed>> + use<> {
        Decoder::new(record.changes()).into_items()
    }
}

impl LaneState {
    pub fn apply_record(&mut self, record: &Record, tuning: &Tuning) -> Result<(), Malformed> {
        self.generation_history.extend(record.position());
        self.entry_times.record(record.stream_state());
        let changes: Vec<_> = Change::all_in(record).collect::<Result<_, _>>()?;
        self.dedup.prefetch(changes.iter().filter_map(|change| match change {
            Change::RecordOutcome(outcome) => Some(outcome),
            _ => None,
        }));
        for change in changes {
            self.remember_for_undo(&change);
            match change {
                Change::FollowsFurther(lane, count) => self.commits.raise_by(lane, count),
                Change::Agreements(batch) => self.agreements.push(record, batch)?,
                Change::Retention(change) if change.is_explicit_trim() && self.undo.date == Epoch(0) => {
                    self.retention.undated_trim = record.stream_state().newest_entry;
                    self.apply(Change::Retention(change), tuning);
                }
                Change::Catalogue(change) => {
                    self.catalogue.apply_in(record.stream_state().newest_entry, *change)
                }
                change => self.apply(change, tuning),
            }
        }
        self.totals.follow(record);
        Ok(())
    }

    /// In the epoch lane: for how many regions it has logged its topics, its erasures and its names' owners, if it has any.
    pub fn logged_for(&self) -> impl Iterator<Item = u8> + use<> {
        let topics = (!self.catalogue.topics.is_empty()).then_some(self.catalogue.logged_for);
        let erasures = (self.erasures.digest != 0).then_some(self.erasures.logged_for);
        topics
            .into_iter()
            .chain(erasures)
            .chain((!self.name_owners.is_blank()).then_some(self.name_owners.logged_for))
    }

    pub fn apply(&mut self, change: Change, tuning: &Tuning) {
        match change {
            Change::RecordOutcome(outcome) => self.dedup.record(&outcome, tuning.remembered as usize),
            Change::Fence { name, incarnation } => self.dedup.fence(name, incarnation),
            Change::NewName(name) => self.numberings.add_name(name),
            Change::Numbering(name, numbering) => self.numberings.record(name, &numbering, &mut self.dedup),
            Change::MultiplesThrough(name, through) => self.numberings.record_multiples(name, through),
            Change::NameClaim(origin, claim) => self.name_owners.record(origin, *claim),
            Change::DoubtNames => self.name_owners.is_incomplete = true,
            Change::NamesLoggedFor(regions) => self.name_owners.logged_for = regions,
            Change::DoubtWriters { now_ms } => {
                self.numberings.overruled_ms = now_ms.max(self.numberings.overruled_ms + 1);
                self.name_owners = NameOwners::restored(Some(&self.name_owners));
                self.name_owners.is_incomplete = true;
            }
            Change::InterruptWriters => self.dedup.interrupt_all(),
            Change::OverrulePlace(place) => self.overrule_places.push(*place),
            Change::RaisedTopic(id, topic) => drop(self.raised_topics.insert(id, *topic)),
            Change::Agreements(_) => unreachable!("a batch is applied with its record"),
            Change::Admit(admission) => self.admissions.push(*admission),
            Change::SkipAdmissions(count) => self.admissions = Admissions { count, ..Admissions::default() },
            Change::Split(split) => self.splits.insert(split),
            Change::Fork(first) => self.generation_history.add_fork(first),
            Change::Succession(succession) => self.successions.push(succession),
            Change::Archive(origin, upload) => {
                let archive = self.archives.entry(origin).or_default();
                archive.push(*upload);
                archive.forget_through(self.retention.trimmed_through(origin));
            }
            Change::SetRegionUuid(region_uuid) => self.region_uuid = region_uuid,
            Change::Retention(change) => {
                self.reclaims.follow(&change, &self.retention);
                self.retention.apply(*change);
            }
            Change::Reclaim(change) => self.reclaims.apply(*change, &self.retention),
            Change::Erasure(change) => self.erasures.apply(*change),
            Change::Settings(settings) => {
                // What the old age let go of and no lane has trimmed, such as a topic that was kept for longer, stays.
                if settings.retain_age_ms != self.settings.retain_age_ms {
                    self.retention.ages.expired = Horizon::default();
                }
                self.erasures.follow_bucket(self.settings.bucket.as_ref(), settings.bucket.as_ref());
                self.settings = *settings;
            }
            Change::RivalTopic(_) | Change::OutlineSum(_) | Change::Summary(_) => {}
            Change::BackupLag { ms } => self.backup_lag_ms = ms,
            Change::Undo(change) => self.apply_to_undo(change),
            Change::TopicsBegin(origin, topics, first) => {
                self.archives.entry(origin).or_default().record_beginnings(topics, first)
            }
            Change::TimestampLeads(origin, leads) => {
                self.archives.entry(origin).or_default().raise_leads(leads)
            }
            Change::Swept(swept) => self.swept = *swept,
            Change::ShardCount(topic, shards) => {
                self.reclaims.follow_deletion(topic, ShardCount(shards).deleted_shards(), &self.retention);
                self.deleted_shards += self.shard_counts.raise(topic, ShardCount(shards))
            }
            Change::Unscrubbed(origin, records) => drop(self.unscrubbed.insert(origin, records)),
            Change::LostInBucket(origin, records) => drop(self.lost_in_bucket.insert(origin, records)),
            Change::AcceptedLosses(origin, records) => {
                self.archives.entry(origin).or_default().set_accepted(records)
            }
            Change::Follows(_) | Change::FollowsFurther(..) => change.apply_to_commits(&mut self.commits),
            Change::BucketIsNew(is_new) => self.is_bucket_new = is_new,
            Change::RestorePoints(origin, points) => drop(self.restore_points.insert(origin, points)),
            Change::Totals(origin, tally) => self.totals.apply(origin, *tally),
            Change::Produced { run, stamp, now_ms } => self.producers.record(&run, None, stamp, now_ms),
            Change::ProducedInBatch { run, stamp, now_ms } => {
                self.producers.record(&run.0, Some(run.1), stamp, now_ms)
            }
            Change::InheritWriters(fences) => {
                for fence in fences {
                    self.dedup.inherit(fence, self.numberings.overruled_ms > 0);
                    // The founding lanes still say whether a name is older than owners.
                    self.numberings.add_name(fence.name);
                }
            }
            Change::InheritProducers { rows, now_ms } => self.producers.inherit_rows(rows, now_ms),
            Change::HandedOver(forgotten) => {
                self.producers.inherit_forgotten(*forgotten);
                self.is_handed_over = true;
            }
            Change::SweepProducers { now_ms } => self.producers.sweep(now_ms),
            Change::Tags(change) => self.tags.apply(change),
            Change::Catalogue(change) => self.catalogue.apply(*change),
            Change::RememberKey(claim, stamp) => self.keys.insert(&claim, stamp),
            Change::DoubtUndatedKeys => self.keys.lost_at_ms = Some(self.keys.clock_ms()),
            Change::OtherLaneOverruled(lane, overrule) => drop(self.keys.overrules.insert(lane, overrule)),
            Change::Shared(shared) => self.shared.apply(*shared),
            Change::LostCopies(lost) => self.lost_copies = Some(*lost),
            Change::DoubtKeys => self.doubts_keys = true,
            Change::ForgetKeys(through) => {
                self.keys.forget_through(through);
                self.doubts_keys = false;
            }
            Change::AgeKeys(aging) => self.keys.age(aging),
        }
    }

    /// X3: whether the lane is a founding one, or has been handed its shards.
    pub fn has_its_shards(&self, layout: Layout, lane: Lane) -> bool {
        lane <= layout.epoch_lane() || self.is_handed_over
    }

    /// Whether the lane's region has split into it, and its handover is still to come.
    pub fn awaits_handover(&self, layout: Layout, lane: Lane) -> bool {
        !self.has_its_shards(layout, lane)
            && layout.with_splits(&self.splits).lanes_in_use().any(|it| it == lane)
    }

    pub fn restore_points(&self, origin: Origin) -> &[RestorePoint] {
        self.restore_points.get(&origin).map_or(&[], Vec::as_slice)
    }

    /// What the lane knows of an append, by its writer and by its key. `claim` is that key's.
    pub fn lookup(&self, principal: Principal, append: &Append, claim: Option<&KeyClaim>) -> DedupStatus {
        let by_writer = self.dedup.lookup(principal, append);
        let (Some(claim), Some(key)) = (claim, append.body.key()) else { return by_writer };
        let too_old = DedupStatus::Duplicate(Receipt::TooOld);
        if by_writer != DedupStatus::New && by_writer != too_old {
            return by_writer;
        }
        let mut by_key = self.keys.lookup(claim, key.since);
        if matches!(by_key, KeyStatus::Reused(_)) {
            let mut older =
                super::legacy::older_claims(principal, append).map(|it| self.keys.lookup(&it, key.since));
            by_key = older.find(|it| matches!(it, KeyStatus::Appended(_))).unwrap_or(by_key);
        }
        if matches!(by_key, KeyStatus::Unused | KeyStatus::Expired)
            && let Some(stamp) = self.keys.used_by_other_call(principal, &append.body)
        {
            by_key = KeyStatus::Reused(stamp);
        }
        match by_key {
            // The key answers for as long as it is remembered, even if the writer has been forgotten.
            KeyStatus::Appended(stamp) => DedupStatus::Duplicate(Receipt::Stamped(stamp)),
            KeyStatus::Unavailable => DedupStatus::KeysUnavailable,
            _ if by_writer == too_old => too_old,
            KeyStatus::Reused(stamp) => DedupStatus::KeyReused(stamp),
            KeyStatus::Expired => too_old,
            KeyStatus::Unused if key.is_undated && self.keys.lost_at_ms.is_some() => too_old,
            KeyStatus::Unused if self.doubts_keys => DedupStatus::KeysUnavailable,
            KeyStatus::Unused => DedupStatus::New,
        }
    }
}

/// The part of a lane's replicated state that says what is in the bucket.
pub(crate) type Archives = BTreeMap<Origin, Archive>;
