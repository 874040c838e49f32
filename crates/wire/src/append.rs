//! What a client sends to append, and what it gets back.

use bytes::{BufMut, Bytes};

use crate::{
    Epoch, Era, Lane, Malformed, Numbering, RunHeader, Shard, Shards, SignedCommit, Stamp, Tagging, Wire,
    put_varint, take_number, take_slice,
};

/// The most appends that a writer may have unsettled in one sequence. A lane remembers this many
/// receipts for it.
pub const WRITER_WINDOW: u64 = 4096;

/// The most entries in one batch.
pub const MAX_BATCH_ENTRIES: usize = 1 << 16;

/// A batch of several entries stays within this size. A larger entry travels alone.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

/// A request costs the nodes about as much as this many bytes of batched entries, however little it carries.
const BATCH_COST_BYTES: usize = 2 << 10;

/// An atomic append costs the nodes about as much as this many bytes of batched entries. Flow control adds it to the
/// append's size, so that under overload both kinds slow alike.
const ATOMIC_COST_BYTES: usize = 8 << 10;

/// A head looks at no more of [`Placing::first_shards`] than this.
const MAX_FIRST_SHARDS: usize = 2 * crate::MAX_ENTRY_SHARDS;

/// Whose sequence numbers an append uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct WriterId {
    /// Random for a client's own writer, and a hash of the name for a named one.
    pub key: u64,
    /// Zero for a client's own writer. A named writer's rises each time that it is opened.
    pub incarnation: u64,
}

impl WriterId {
    /// Another id for a client's own writer, under which each atomic append has the same [coordinator](crate::Layout::coordinator).
    pub fn alias(self, random: u64) -> Self {
        /// The least common multiple of the numbers up to `MAX_ATOMIC_SHARDS`.
        const PERIOD: u64 = 720_720;
        Self { key: self.key % PERIOD + random % (u64::MAX / PERIOD) * PERIOD, ..self }
    }
}

/// A writer numbers its appends to each lane in two independent sequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub enum Sequence {
    /// Batches are taken in order, and never past a gap.
    #[wire(tag = 0)]
    Batches,
    /// Atomic appends are taken one by one, in any order.
    #[wire(tag = 1)]
    Atomics,
}

impl Sequence {
    /// What so many appends, of so many bytes in all, count for in flow control.
    pub fn cost(self, appends: usize, bytes: usize) -> usize {
        match self {
            Self::Batches => bytes + appends * BATCH_COST_BYTES,
            Self::Atomics => bytes + appends * ATOMIC_COST_BYTES,
        }
    }
}

/// Identifies an append to a lane, across all of its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct AppendId {
    pub writer: WriterId,
    pub sequence: Sequence,
    /// Counted from 0.
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Append {
    pub lane: Lane,
    pub id: AppendId,
    /// The client wants no more answers for serials below this: the lane forgets their receipts,
    /// and bars any that it has not seen.
    pub confirmed: u64,
    /// The newest local stamp that the client had seen when it *first* sent this append. The entries
    /// are stamped above it, which is also how a lane that forgot the writer knows a retry's age.
    pub after: Stamp,
    /// For a named writer, the application's number for the last entry here. Otherwise zero.
    pub number: u64,
    /// Only a named writer has any, and seldom.
    pub numbering: Option<Box<Numbering>>,
    /// The [controller](crate::Routes::version) under which the client has checked all that it has seen, or zero. A head
    /// of any other says "retry", since its region may have been restored from a backup in between.
    pub controller_epoch: u64,
    pub body: Body,
    /// The furthest record that the client has seen in each lane, unless it has sent that on this connection already.
    pub seen: Vec<SignedCommit>,
    pub placing: Placing,
    /// Its callers will append no more until it is answered, so it gives a node no reason to batch.
    pub is_synchronous: bool,
}

impl Append {
    /// The stamp that its entries must follow. Its guards' bookmark may come from a client that has seen more, or be forged.
    pub fn floor(&self) -> Stamp {
        self.body.tagging().map_or(self.after, |tagging| tagging.since().max(self.after))
    }
}

/// How keys chose an append's shards, and how those chose its lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Placing {
    /// The [fence](crate::StreamState::fence) as of which its client places keys. A lane that has a later one refuses it,
    /// unless it is a repeat (K4). None if the client has never placed a key.
    pub fence: Option<Epoch>,
    /// [That](crate::Layout::added_lanes) of the layout by which its client chose its lane. A lane that has more refuses it in the same
    /// way, and one that has fewer makes it wait (X1).
    pub added_lanes: u16,
    /// Its client would refuse it, and has sent it only in case it is a repeat. If it is none, it counts as outdated.
    pub is_only_for_repeat: bool,
    /// Its client may have to send an earlier batch again. So that this one cannot pass that, it is refused as
    /// [`Refusal::BatchedWithDeleted`], unless it is a repeat.
    pub follows_refused: bool,
    /// For an atomic append: each shard that a key chose in a raised topic, and the one that the key had at first. A repeat
    /// is known by those, and the limit on shards counts those, so a raise changes neither.
    pub first_shards: Vec<(Shard, Shard)>,
    /// If it has any of those, a digest of its keys. It tells apart the keys that had one shard at first.
    pub keys: Option<u64>,
}

impl Placing {
    /// The shards that the append would have had before any raise, ascending.
    pub fn all_as_at_first(&self, shards: &[Shard]) -> Shards {
        let mut firsts = Shards::from_iter(shards.iter().flat_map(|shard| self.as_at_first(*shard)));
        firsts.sort_unstable();
        firsts.dedup();
        firsts
    }

    /// Several keys may have met on the shard.
    pub fn as_at_first(&self, shard: Shard) -> impl Iterator<Item = Shard> {
        let firsts = self
            .first_shards
            .iter()
            .take(MAX_FIRST_SHARDS)
            .filter(move |(now, _)| *now == shard)
            .map(|(_, first)| *first);
        firsts.clone().next().is_none().then_some(shard).into_iter().chain(firsts)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum Body {
    /// Single-shard entries of one lane, written by [`put_batch_entry`]. Only the first may be of a topic of snapshots,
    /// so a node need not parse the rest for a token that may append to every other shard.
    Batch(Bytes),
    /// One entry, on one shard or several, sent to its [coordinator](crate::Layout::coordinator).
    Atomic {
        /// Ascending.
        shards: Shards,
        key: Option<Key>,
        tagging: Option<Box<Tagging>>,
        data: Bytes,
    },
    /// A batch of one shard's entries, which its client never joins to another or splits.
    Run(RunHeader, Bytes),
    /// A batch under a key, which its own lane remembers. A repeat is refused as [`Refusal::Repeated`].
    Keyed(Key, Bytes),
    /// Appends nothing, and binds a key to the digest of entries that will follow on any lanes. Otherwise it is as `Keyed`.
    Claim(Key, (u64, u64)),
}

impl Body {
    pub fn run(&self) -> Option<&RunHeader> {
        if let Self::Run(header, _) = self { Some(header) } else { None }
    }

    pub fn sequence(&self) -> Sequence {
        match self {
            Self::Batch(_) | Self::Run(..) | Self::Keyed(..) | Self::Claim(..) => Sequence::Batches,
            Self::Atomic { .. } => Sequence::Atomics,
        }
    }

    pub fn key(&self) -> Option<Key> {
        match self {
            Self::Batch(_) | Self::Run(..) => None,
            Self::Keyed(key, _) | Self::Claim(key, _) => Some(*key),
            Self::Atomic { key, .. } => *key,
        }
    }

    pub fn tagging(&self) -> Option<&Tagging> {
        match self {
            Self::Batch(_) | Self::Run(..) | Self::Keyed(..) | Self::Claim(..) => None,
            Self::Atomic { tagging, .. } => tagging.as_deref(),
        }
    }
}

/// Lets a caller that has lost its writer, by restarting or by speaking HTTP, repeat an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Key {
    /// 128 bits of a hash of the caller's key.
    pub hash: (u64, u64),
    /// A local stamp from before the key's first use, and no higher than the append's `after`.
    pub since: Stamp,
    /// `since` is only from before this client's first use, and another may have used the key earlier.
    pub is_undated: bool,
}

/// An append's fate. Every retry gets the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Receipt {
    /// Durable. The first entry has this stamp, and the others follow it tick by tick.
    #[wire(tag = 0)]
    Stamped(Stamp),
    /// This append, by its [`AppendId`], is not appended and never will be. If it has a key, another
    /// append under that key may be.
    #[wire(tag = 1)]
    Refused(Refusal),
    /// The lane no longer remembers whether this was appended, and will not append it now.
    #[wire(tag = 2)]
    TooOld,
}

/// The rule that a request broke, or the resource that it lacked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum Refusal {
    #[error("there is no shard {0}")]
    #[wire(tag = 0)]
    UnknownShard(Shard),
    #[error("an entry is over the limit of {limit_bytes} bytes; split it, or raise max_entry_bytes")]
    #[wire(tag = 1)]
    TooLarge { limit_bytes: u64 },
    #[error("an append must name 1 to 16 shards, each once")]
    #[wire(tag = 2)]
    BadShardList,
    #[error("the request is malformed, or was sent to the wrong lane")]
    #[wire(tag = 3)]
    Malformed,
    #[error("the context names a stamp that this region never issued")]
    #[wire(tag = 4)]
    UnknownContext,
    #[error("a replica's disk is full; free some space, shorten retention or restore the lagging region")]
    #[wire(tag = 5)]
    DiskFull,
    #[error("this writer has been opened again elsewhere, and may no longer append")]
    #[wire(tag = 6)]
    Fenced,
    #[error(
        "an earlier append of this writer failed, or its lane was overruled; open the writer again to learn where it stands"
    )]
    #[wire(tag = 7)]
    Interrupted,
    #[error("the lane has too many named writers; reuse an existing name")]
    #[wire(tag = 8)]
    TooManyWriters,
    #[error("the token does not grant this")]
    #[wire(tag = 9)]
    Forbidden,
    #[error("the idempotency key was used for entry {0}, which has other shards or other data")]
    #[wire(tag = 10)]
    KeyReused(Stamp),
    #[error("this token has its full share of idempotency keys; try again as they expire, or raise max_keys")]
    #[wire(tag = 11)]
    TooManyKeys,
    #[error("entry {0} has a tag that this append guards; read on past it, and check again")]
    #[wire(tag = 12)]
    Conflict(Stamp),
    #[error("the guard is older than the lane's memory of tags; read on past entry {0}, and check again")]
    #[wire(tag = 13)]
    StaleGuard(Stamp),
    #[error(
        "an append may have 256 tags and 256 guards, and a name counts once for each of its shards; on a guarded shard, it may name 256 keys"
    )]
    #[wire(tag = 14)]
    TooManyTags,
    #[error("there is a tag or a guard on shard {0}, which the entry is not appended to")]
    #[wire(tag = 15)]
    TagOnOtherShard(Shard),
    #[error(
        "the region has {} topics, or this token has created {} of them; those are the limits",
        crate::MAX_TOPICS,
        crate::MAX_TOPICS_PER_TOKEN
    )]
    #[wire(tag = 16)]
    TooManyTopics,
    #[error("the trim goes beyond the end of this region's log")]
    #[wire(tag = 17)]
    BeyondEnd,
    /// It has the stamp of that run's first entry, if the lane remembers it. The SDK reports a success.
    #[error("the producer has appended this run before")]
    #[wire(tag = 30)]
    Repeated(Option<Stamp>),
    #[error("the producer's next entry on this shard must have the number {expected}")]
    #[wire(tag = 31)]
    OutOfSequence { expected: u32 },
    #[error("the producer has since appended under a later epoch")]
    #[wire(tag = 32)]
    StaleProducer,
    #[error(
        "the lane has no room for another producer; try again as idle ones expire, or raise `remembered_producers`"
    )]
    #[wire(tag = 33)]
    TooManyProducers,
    #[error("an equal entry was appended under the producer's earlier epoch, so this one may be a repeat")]
    #[wire(tag = 34)]
    Renumbered,
    #[error(
        "the producer is older than the region's restore, which may have kept these entries; make a new one"
    )]
    #[wire(tag = 35)]
    ProducerPredatesRestore,
    #[error("the topic has been deleted")]
    #[wire(tag = 40)]
    TopicDeleted,
    #[error("it was sent together with an entry for a topic that has just been deleted; append it again")]
    #[wire(tag = 41)]
    BatchedWithDeleted,
    /// It has the lane's [fence](crate::StreamState::fence). The SDK places the entries again, unless their caller did that.
    #[error(
        "its topic's count of shards was raised after its shard was chosen; look the topic up, and append it again"
    )]
    #[wire(tag = 42)]
    Resized(Epoch),
    #[error(
        "a group's topics would then have over 2,048 shards in all; ask for fewer, or find the group with `sennit group list` and delete its topic `_group.NAME`"
    )]
    #[wire(tag = 43)]
    TooManyForGroup,
}

impl Refusal {
    /// If a guard refused the append, the entry that its writer must read past before it tries again.
    pub fn conflict(self) -> Option<Stamp> {
        match self {
            Self::Conflict(stamp) | Self::StaleGuard(stamp) => Some(stamp),
            _ => None,
        }
    }
}

/// What a lane knows of a named writer once its fence is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct WriterState {
    /// The newest incarnation. If it is above the one asked for, the opener has lost a race.
    pub incarnation: u64,
    /// The highest number of a batched entry here. All before it on this lane are committed too, but for the gaps.
    pub batched_through: u64,
    /// Ascending inclusive ranges of numbers that no batched entry here has.
    pub gaps: Vec<(u64, u64)>,
    /// A range that has all the gaps which are no longer listed.
    pub forgotten_gaps: Option<(u64, u64)>,
    /// The fence as of which those batches' keys were placed.
    pub era: Epoch,
    /// The same for earlier batches, oldest first.
    pub earlier: Vec<Era>,
    /// The highest number in the eras that are no longer listed.
    pub forgotten_eras_through: u64,
    /// The numbers of the atomic appends that this lane decided, ascending.
    pub atomics: Vec<u64>,
    /// Atomic numbers at or below this are no longer listed.
    pub forgotten_through: u64,
    /// Every atomic append that was given a number up to this one is committed.
    pub atomics_through: u64,
    /// The same for every append to several keys or shards, even if it was batched. Release 0.5 did not vouch for those.
    pub multiples_through: u64,
    /// The name was in use here before version 0.5, when names had no [owners](crate::Ownership).
    pub predates_owners: bool,
    /// When the lane was last overruled, or zero. It may then have forgotten atomic appends that other lanes still have.
    pub overruled_ms: u64,
    /// A stamp above everything that earlier incarnations appended through this lane.
    pub fence: Stamp,
    /// The lane's newest [fence](crate::StreamState::fence) by then.
    pub regions_fence: Epoch,
}

/// Adds an entry to a [`Body::Batch`].
#[inline]
pub fn put_batch_entry(batch: &mut impl BufMut, shard: Shard, data: &[u8]) {
    put_batch_entry_prefix(batch, shard, data.len());
    batch.put_slice(data);
}

/// The same, but the caller then writes the data.
#[inline]
pub fn put_batch_entry_prefix(batch: &mut impl BufMut, shard: Shard, length: usize) {
    put_varint(batch, shard.0);
    put_varint(batch, length as u64);
}

/// The entries of a [`Body::Batch`]. It stops after the first error.
pub fn batch_entries(mut batch: &[u8]) -> impl Iterator<Item = Result<(Shard, &[u8]), Malformed>> {
    #[inline(always)]
    fn take<'a>(batch: &mut &'a [u8]) -> Result<(Shard, &'a [u8]), Malformed> {
        let (shard, length) = (Shard(take_number(batch)?), take_number(batch)?);
        Ok((shard, take_slice(batch, length)?))
    }
    std::iter::from_fn(move || (!batch.is_empty()).then(|| take(&mut batch).inspect_err(|_| batch = &[])))
}
