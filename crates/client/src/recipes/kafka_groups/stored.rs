//! What is stored of a group: its region, its commits, and when it was last at work.
//!
//! A record holds part of a group's state, and [merging](Stored::merge) is a join. So records may be repeated, and
//! regions agree whatever order they have them in. A snapshot is just every group's state, written again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::machine::Claim;
use crate::{Bookmark, Origin, Topic, TopicId};
use bytes::Bytes;
use sennit_wire::{OFFSET_STEP, PerOrigin, Trailing, Wire};

use super::losses::Losses;
use super::overruled::Overruled;
use super::roster::RosterPart;

/// A group is deleted once it has had no member and no commit for this long.
pub const EXPIRY: Duration = Duration::from_secs(30 * 24 * 3600);
/// What a group or a commit is reckoned to take, besides its text.
const OVERHEAD_BYTES: usize = 128;
/// No count gets this far by itself.
const MAX_COUNT: u64 = 1 << 62;
const DELETED: u64 = i64::MIN as u64;
/// It begins an encoded [`Provisional`], and no bookmark: whatever a cluster's id takes of it, no count is that long.
const PROVISIONAL_MARK: [u8; 20] = [0xff; 20];
/// The same for a [bound](Commit::encode_bound).
const BOUND_MARK: [u8; 20] = [0xfe; 20];
const BUSY: u64 = u64::MAX;

#[derive(Wire)]
pub enum Record {
    /// A broker has become the coordinator of this shard's groups in its region.
    #[wire(tag = 0)]
    Coordinator,
    #[wire(tag = 1)]
    Group(String, Box<Stored>),
    #[wire(tag = 2)]
    Roster(String, RosterPart),
    /// In a snapshot: for how long a group has had no activity after that of this version.
    #[wire(tag = 3)]
    Idle { name: String, since: Version, ms: u64 },
    /// In a snapshot: what is left of the groups that have been forgotten.
    #[wire(tag = 4)]
    Floor { first_term: u64, clock: u64 },
    /// An operator's word on whether the group of this name may get committed records again when it moves.
    #[wire(tag = 5)]
    Repeats { name: String, version: Version, are_accepted: bool },
    #[wire(tag = 6)]
    Losses(Losses),
    /// Like `Repeats`, for whether its offsets may fall to a lower numbering.
    #[wire(tag = 7)]
    LowerOffsets { name: String, version: Version, are_accepted: bool },
}

/// What a group's move may do to it only once an operator has accepted that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hazard {
    Repeats,
    LowerOffsets,
}

impl Hazard {
    pub fn record(self, name: String, version: Version, are_accepted: bool) -> Record {
        match self {
            Self::Repeats => Record::Repeats { name, version, are_accepted },
            Self::LowerOffsets => Record::LowerOffsets { name, version, are_accepted },
        }
    }
}

/// A topic's name, and the index of one of its partitions.
pub type PartitionName = (String, u32);

/// No partition has this index. A commit there says that a member has subscribed to the topic, and so holds back
/// trims until the group has real commits. It is merged, limited and deleted like those.
/// It has no bookmark, and its offset is the topic's incarnation. A merged topic has none.
pub const SUBSCRIBED: u32 = u32::MAX;

#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Stored {
    pub claim: Claim,
    pub activity: Activity,
    /// What has this version or a lower one was deleted.
    pub deleted: Version,
    pub commits: BTreeMap<PartitionName, (Version, Commit)>,
    /// It outlasts a deletion, as the changelogs do.
    pub overruled: Trailing<Overruled>,
}

/// A Lamport timestamp within a term. Of two writes, the higher wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Version {
    pub term: u64,
    pub count: u64,
    pub origin: Origin,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Activity {
    pub version: Version,
    /// [`BUSY`], or zero. Release 0.5.0 stored a time.
    busy_until_ms: u64,
    pub protocol_type: String,
}

#[derive(Clone, Debug, Default, PartialEq, Wire)]
pub struct Commit {
    /// It holds only in the region that committed it.
    pub offset: u64,
    pub metadata: String,
    /// The same place for any region, encoded. It has `delivered` stamps only if it [may be ahead](Self::may_be_ahead) of the
    /// offset. It may be [provisional](Provisional), or only a [bound](Self::encode_bound).
    /// None if the offset was a deleted topic's. Before format 9 it stood for a bound too.
    pub bookmark: Option<Bytes>,
}

/// Stands in for a bookmark that is slow to find. The commit is logged again with the true one, under the same version.
#[derive(Clone, Debug, Wire)]
pub struct Provisional {
    /// The offset that a search has since found this bookmark for, or 0. It is never beyond the commit's, and so skips nothing.
    pub offset: u64,
    /// Whether the true bookmark must cover all that this one does, since the consumer's fetches leave that out.
    pub is_filtered: bool,
    pub bookmark: Bookmark,
}

impl Provisional {
    pub fn encoded(&self) -> Bytes {
        [&PROVISIONAL_MARK[..], &self.to_bytes()].concat().into()
    }
}

impl Record {
    /// Whether one that was read from the log can be used.
    pub fn is_sound(&self) -> bool {
        match self {
            Self::Coordinator | Self::Idle { .. } => true,
            Self::Group(_, it) => {
                it.claim.is_sound() && it.claim.term.max(it.activity.version.count) < MAX_COUNT
            }
            Self::Roster(_, part) => part.id.1 < MAX_COUNT,
            Self::Floor { first_term, clock } => *first_term.max(clock) < MAX_COUNT,
            Self::Repeats { version, .. } | Self::LowerOffsets { version, .. } => version.count < MAX_COUNT,
            Self::Losses(losses) => losses.clock() < MAX_COUNT,
        }
    }
}

impl Activity {
    /// No other region's client asks for a busy group. It stays so until its home logs that it is idle.
    pub fn is_busy(&self) -> bool {
        self.busy_until_ms == BUSY
    }

    pub fn set_busy(&mut self, version: Version) {
        (self.version, self.busy_until_ms) = (version, BUSY);
    }

    pub fn set_idle(&mut self, version: Version) {
        (self.version, self.busy_until_ms) = (version, 0);
    }
}

impl Stored {
    pub fn new(claim: Claim) -> Self {
        let (activity, deleted, commits, overruled) = Default::default();
        Self { claim, activity, deleted, commits, overruled }
    }

    pub fn without_commits(&self) -> Self {
        Self { activity: self.activity.clone(), deleted: self.deleted, ..Self::new(self.claim) }
    }

    pub fn is_deleted(&self) -> bool {
        self.activity.version <= self.deleted
    }

    /// None if it has been [deleted](Commit::deletion).
    pub fn commit(&self, partition: &PartitionName) -> Option<&(Version, Commit)> {
        self.commits.get(partition).filter(|(_, commit)| !commit.is_deletion())
    }

    pub fn live_commits(&self) -> impl Iterator<Item = (&PartitionName, &Commit)> {
        self.commits
            .iter()
            .map(|(partition, (_, commit))| (partition, commit))
            .filter(|(_, it)| !it.is_deletion())
    }

    pub fn committed_partitions(&self) -> impl Iterator<Item = &PartitionName> {
        self.live_commits().map(|(partition, _)| partition).filter(|(_, index)| *index != SUBSCRIBED)
    }

    pub fn has_committed(&self) -> bool {
        self.committed_partitions().next().is_some()
    }

    pub fn merge(&mut self, other: Self) {
        self.claim = self.claim.merged(other.claim);
        if other.activity > self.activity {
            self.activity = other.activity;
        }
        for (partition, new) in other.commits {
            if self.commits.get(&partition).is_none_or(|(version, known)| {
                *version < new.0 || *version == new.0 && known.exact_up_to() < new.1.exact_up_to()
            }) {
                self.commits.insert(partition, new);
            }
        }
        self.deleted = self.deleted.max(other.deleted);
        self.commits.retain(|_, (version, _)| *version > self.deleted);
        self.overruled.0.merge(other.overruled.0);
    }

    pub fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.commits.iter().map(|(name, (_, commit))| commit.bytes(name)).sum::<usize>()
    }

    pub fn records(&self, name: &str, max_bytes: usize) -> impl Iterator<Item = Record> {
        self.split(max_bytes).into_iter().map(|part| Record::Group(name.into(), part.into()))
    }

    /// Parts that merge into this. Each has one commit, or commits of at most so many bytes.
    fn split(&self, max_bytes: usize) -> Vec<Self> {
        let (mut parts, mut part, mut bytes) = (Vec::new(), self.without_commits(), 0);
        for (name, (version, commit)) in &self.commits {
            if bytes > 0 && bytes + commit.bytes(name) > max_bytes {
                parts.push(part);
                (part, bytes) = (self.without_commits(), 0);
            }
            bytes += commit.bytes(name);
            part.commits.insert(name.clone(), (*version, commit.clone()));
        }
        parts.push(part);
        // Release 0.5.0 passes over a record that has this, so it goes without commits.
        if self.overruled != Trailing::default() {
            parts.push(Self { overruled: self.overruled.clone(), ..self.without_commits() });
        }
        parts
    }
}

impl Commit {
    /// A tombstone, which outranks the partition's earlier commits in every region, and stands for none.
    pub fn deletion() -> Self {
        Self { offset: DELETED, ..Self::default() }
    }

    pub fn is_deletion(&self) -> bool {
        self.offset == DELETED
    }

    /// For an offset that no bookmark stands for: it is out of range, before a gap, or inside an atomic entry.
    /// The group has had all that this one covers, and may have had or passed over more.
    pub fn encode_bound(bookmark: &Bookmark) -> Bytes {
        [&BOUND_MARK[..], &bookmark.to_bytes()].concat().into()
    }

    pub fn has_only_a_bound(&self) -> bool {
        self.bookmark.as_ref().is_none_or(|it| it.starts_with(&BOUND_MARK))
    }

    pub fn decode_bookmark(&self) -> Option<Bookmark> {
        let encoded = self.bookmark.as_ref()?;
        let start = if self.has_only_a_bound() { BOUND_MARK.len() } else { 0 };
        self.provisional().map(|it| it.bookmark).or_else(|| Bookmark::from_bytes(encoded.slice(start..)).ok())
    }

    /// Whether it is sure to be for a deleted topic that had this one's name. The lookup may be out of date.
    pub fn predates(&self, topic: &Topic) -> bool {
        let Some(bookmark) = self.decode_bookmark() else {
            return (1..u64::from(topic.incarnation()) * OFFSET_STEP).contains(&self.offset);
        };
        let has = |id| bookmark.shards.iter().any(|(first, _)| first.topic() == Some(id));
        let has_earlier =
            |first: TopicId| (0..topic.incarnation()).any(|number| has(first.incarnation(number)));
        !has(topic.id()) && TopicId::of(topic.name()).is_ok_and(has_earlier)
    }

    pub fn provisional(&self) -> Option<Provisional> {
        let encoded = self.bookmark.as_ref().filter(|it| it.starts_with(&PROVISIONAL_MARK))?;
        Provisional::from_bytes(encoded.slice(PROVISIONAL_MARK.len()..)).ok()
    }

    /// Of two forms of one commit, the higher wins.
    fn exact_up_to(&self) -> u64 {
        self.provisional().map_or(u64::MAX, |it| it.offset)
    }

    /// Whether the bookmark may also cover records beyond the offset, which the group had in another region.
    pub fn may_be_ahead(&self) -> bool {
        self.decode_bookmark().is_some_and(|it| it.context().seen != PerOrigin::default())
    }

    /// kafkajs commits -1 and -2 for "the end" and "the beginning". Those mean the same in every numbering.
    pub fn is_negative(&self) -> bool {
        (self.offset as i64) < 0
    }

    pub fn bytes(&self, (topic, _): &PartitionName) -> usize {
        OVERHEAD_BYTES + topic.len() + self.metadata.len() + self.bookmark.as_ref().map_or(0, Bytes::len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(claim: Claim, count: u64, origin: u8, partitions: &[u32]) -> Stored {
        let mut stored = Stored::new(claim);
        let version = Version { term: claim.term, count, origin: Origin(origin) };
        let commit = Commit { offset: count, metadata: String::new(), bookmark: None };
        stored.activity.version = version;
        stored.commits =
            partitions.iter().map(|it| (("orders".into(), *it), (version, commit.clone()))).collect();
        stored
    }

    fn merged(parts: Vec<Stored>) -> Stored {
        let merge = |mut all: Stored, part| {
            all.merge(part);
            all
        };
        parts.into_iter().reduce(merge).unwrap()
    }

    #[test]
    fn any_order_of_records_gives_the_newest_commits_and_no_deleted_one() {
        let (first, moved) = (Claim::first(Origin(0)), Claim::first(Origin(0)).request(Origin(1)).settled());
        let mut deletion = write(first, 2, 0, &[]);
        deletion.deleted = deletion.activity.version;
        let mut records = vec![
            write(first, 1, 0, &[0, 1, 2]),
            deletion,
            write(first, 9, 0, &[1, 2]),
            write(moved, 4, 1, &[2]),
        ];
        records.extend(records.clone());
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            random.shuffle(&mut records);
            let all = merged(records.clone());
            let offsets: Vec<_> =
                all.commits.iter().map(|((_, index), (_, it))| (*index, it.offset)).collect();
            assert_eq!((offsets, all.claim, all.is_deleted()), (vec![(1, 9), (2, 4)], moved, false));
        }
    }

    #[test]
    fn a_large_group_is_split_into_parts_that_add_up_to_it() {
        let whole = write(Claim::first(Origin(0)), 1, 0, &Vec::from_iter(0..100));
        let parts = whole.split(1000);
        assert!(parts.len() > 10 && parts.iter().all(|part| part.to_bytes().len() <= 1000));
        assert_eq!(merged(parts), whole);
    }
}
