//! What can go wrong, and what to do about it.
//!
//! See journal/73.

use std::path::PathBuf;

use sennit_wire::{
    BadTopic, Lane, Malformed, Outage, Refusal, Rejection, Retain, SettingsRefusal, Shard, Stamp,
};
use thiserror::Error;

use crate::limits::{MAX_HEADERS, MAX_HEADERS_BYTES, MAX_KEY_BYTES};

/// An append without a key that was not acknowledged. One with a key fails with a [`KeyedError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum AppendError {
    /// It is not in the log, and it never will be.
    #[error("not appended: {0}")]
    Refused(Refused),
    /// It may be in the log, now or later. Sending it again may duplicate it, unless it comes from
    /// a named writer.
    #[error("the append's outcome is unknown: {0}")]
    Unknown(Unknown),
}

impl AppendError {
    /// Whether the append definitely did not happen.
    pub fn is_definite(&self) -> bool {
        matches!(self, Self::Refused(_))
    }

    /// Whether it is both safe and useful to send the same append again: it did not happen, and the cause passes.
    /// Without a key, an unknown outcome never is. To repeat those, append under an [`AppendKey`](crate::AppendKey).
    pub fn is_retryable(&self) -> bool {
        self.of_this_attempt().is_some_and(|refused| refused.is_retryable())
    }

    /// What this failure says of a batch that has a key, under which another attempt may have succeeded.
    pub(crate) fn under_key(self) -> Self {
        match KeyedError::of_attempt(self) {
            KeyedError::Unknown(KeyedUnknown::AttemptRefused(why)) => {
                Self::Unknown(Unknown::AttemptRefused(why))
            }
            _ => self,
        }
    }

    fn of_this_attempt(&self) -> Option<Refused> {
        match self {
            Self::Refused(refused) | Self::Unknown(Unknown::AttemptRefused(refused)) => Some(*refused),
            Self::Unknown(_) => None,
        }
    }

    /// Whether the cause passes, for a caller to whom a repeat is safe even if the outcome is unknown.
    pub(crate) fn is_passing(&self) -> bool {
        self.is_retryable() || matches!(self, Self::Unknown(Unknown::TimedOut(_) | Unknown::TooOld))
    }

    /// The rule that the append broke, if it broke one.
    pub fn refusal(&self) -> Option<Refusal> {
        match self.of_this_attempt()? {
            Refused::Because(refusal) => Some(refusal),
            _ => None,
        }
    }

    /// If a guard refused the append, the entry in the way. Read on past it, check again, and try again.
    pub fn conflict(&self) -> Option<Stamp> {
        self.refusal()?.conflict()
    }
}

impl From<Refusal> for AppendError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(Refused::Because(refusal))
    }
}

/// An append with an idempotency key that was not acknowledged.
///
/// No variant says "not appended". A refusal speaks only for its own attempt, and another attempt under
/// the key, perhaps by another process, may have been appended or still be on its way. So there is no
/// conversion to [`AppendError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum KeyedError {
    /// The key stands for the entry with this stamp, which is in the log and has other shards or data.
    #[error("{}", Refusal::KeyReused(*.0))]
    Reused(Stamp),
    /// The entry may be in the log, now or later. Repeating it under the same key is safe.
    #[error("the append's outcome is unknown: {0}")]
    Unknown(KeyedUnknown),
}

/// Some entries of a [batch](crate::Session::append_batch) were not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("entry {}: {cause}", index + 1)]
pub struct BatchError {
    /// Of an entry that failed.
    pub index: usize,
    /// Unless it is a reused key, it [is definite](AppendError::is_definite) only if the batch has no key, and every failure is.
    pub cause: AppendError,
    /// For each entry, its stamp if it was acknowledged.
    pub stamps: Vec<Option<Stamp>>,
}

/// Why nobody can say whether a keyed append happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum KeyedUnknown {
    #[error("this attempt failed, though another under its key may not have: {0}")]
    AttemptRefused(Refused),
    #[error(transparent)]
    Unanswered(Unknown),
}

impl KeyedError {
    /// Whether the cause passes, so that the same append may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Unknown(KeyedUnknown::AttemptRefused(refused)) => refused.is_retryable(),
            Self::Unknown(KeyedUnknown::Unanswered(unknown)) => matches!(unknown, Unknown::TimedOut(_)),
            Self::Reused(_) => false,
        }
    }

    /// If a guard refused this attempt, the entry in the way. The key had no entry then. Read on, check
    /// again, and try again under the same key.
    pub fn conflict(&self) -> Option<Stamp> {
        match self {
            Self::Unknown(KeyedUnknown::AttemptRefused(Refused::Because(refusal))) => refusal.conflict(),
            _ => None,
        }
    }

    /// What the fate of one attempt says about its key.
    pub fn of_attempt(error: AppendError) -> Self {
        match error {
            AppendError::Refused(Refused::Because(Refusal::KeyReused(stamp))) => Self::Reused(stamp),
            AppendError::Refused(refused) => Self::Unknown(KeyedUnknown::AttemptRefused(refused)),
            AppendError::Unknown(unknown) => Self::Unknown(KeyedUnknown::Unanswered(unknown)),
        }
    }
}

/// Why an append, or one attempt at a keyed append, definitely did not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum Refused {
    #[error(transparent)]
    Because(Refusal),
    #[error("lane {0} could not be reached in time, so it was never sent; see `sennit status`")]
    NeverSent(Lane),
    #[error(
        "number {0} is used, or was first given to other shards; a writer's numbers must rise from 1, skip those that were committed, and keep their shards"
    )]
    StaleNumber(u64),
    #[error("this client knows of no shard {0}; look its topic up first, or use `submit`, which does")]
    NotLookedUp(Shard),
    #[error("the key was made in another region; a retry must go to the same region")]
    ForeignKey,
    #[error("the key was made with another token; a retry must use the same token")]
    OtherTokensKey,
    #[error(
        "the key was made by version 0.3, and does not say which token it is for; look for its entry in the log"
    )]
    KeyWithoutToken,
    #[error(
        "the guard's bookmark has read entries that are not known to have reached this region; try again, or see `sennit status`"
    )]
    NotYetHere,
    #[error(transparent)]
    BadConditions(BadConditions),
    #[error(transparent)]
    BadEntry(BadEntry),
    #[error(transparent)]
    Outage(Outage),
}

/// [`Conditions`](crate::Conditions) that cannot mean what was intended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum BadConditions {
    #[error(
        "the topic is lax, so a key's entries may be on any shard; guard by key only on a topic with strict keys"
    )]
    LaxKeys,
    #[error(
        "a Kafka producer has lately placed keys by the topic's count from before a raise, so a guard could miss its records; try again in up to ten minutes"
    )]
    LooseKeys,
    #[error("a tag cannot be empty")]
    EmptyTag,
    #[error("a guard needs a bookmark, to say since when its tag must be unchanged")]
    NoBookmark,
    #[error("there is a bookmark but nothing to guard; name a tag")]
    NothingToGuard,
    #[error("the bookmark is for other shards than the entry's tags and guards, so it would guard nothing")]
    NoSharedShard,
    #[error("the bookmark comes from another cluster")]
    OtherCluster,
    #[error(
        "shard {0} is not in the bookmark, so a tag there would not be guarded; read it too, or put each tag and guard on one shard"
    )]
    UnreadShard(Shard),
    #[error(
        "an entry with a tag or a guard needs a key to choose its shard of the topic, so that all entries with that tag meet"
    )]
    NoKey,
    #[error(
        "the topic has had several counts of shards, and here this key's shard is {0}; give the topic or the key, not a shard"
    )]
    KeyElsewhere(Shard),
    #[error(
        "the topic has had several counts of shards, so shard {0} may have entries of the same key; read the topic or the key, not a shard"
    )]
    KeyPartlyRead(Shard),
    #[error(
        "the topic has had several counts of shards, so a tag on one shard must be a key, on that key's shard here, which is {0}"
    )]
    TagElsewhere(Shard),
    #[error(
        "another region may have given the topic another count of shards, and this call cannot wait to ask; use `submit_if`, or look the topic up once it is settled"
    )]
    Unsettled,
    #[error(
        "the bookmark is from a history that this region lost when it was restored; read again from the start"
    )]
    OtherHistory,
    #[error(
        "a tag or a guard is not one of the entry's keys, so it could miss other entries, which meet on shard {0}; append by that name as a key too"
    )]
    TagNotAKey(Shard),
}

impl Refused {
    fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NeverSent(_)
                | Self::NotYetHere
                | Self::BadConditions(BadConditions::LooseKeys)
                | Self::Because(
                    Refusal::DiskFull
                        | Refusal::TooManyKeys
                        | Refusal::TooManyProducers
                        | Refusal::BatchedWithDeleted
                        | Refusal::Resized(_)
                )
        )
    }
}

/// A key or headers that no entry can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum BadEntry {
    #[error("a run needs at least one entry")]
    EmptyRun,
    #[error(
        "only an entry of a topic can have a key or headers; an idempotency key is given apart from those"
    )]
    NeedsTopic,
    #[error("an entry's key is at most {MAX_KEY_BYTES} bytes")]
    KeyTooLong,
    #[error("an entry has at most {MAX_HEADERS} headers")]
    TooManyHeaders,
    #[error("an entry's headers are at most {MAX_HEADERS_BYTES} bytes in all")]
    HeadersTooLarge,
    #[error("each of an entry's headers needs a name of its own")]
    HeaderName,
    #[error("header names that begin with `sennit.` are reserved; rename the header, or leave it out")]
    ReservedHeader,
    #[error(
        "the entry's key does not belong where the entry is sent, so a read by that key would lack it; append to the topic, or to that key too"
    )]
    MisplacedKey,
}

impl From<BadEntry> for AppendError {
    fn from(mistake: BadEntry) -> Self {
        Self::Refused(Refused::BadEntry(mistake))
    }
}

/// Why nobody can say whether an append happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum Unknown {
    #[error("it was sent, but lane {0} did not answer in time; see `sennit status`")]
    TimedOut(Lane),
    #[error("it is too old for the lane to remember; read the shard to learn whether it is there")]
    TooOld,
    #[error("it was sent, and then the nodes stopped accepting the token; get a new one")]
    ShutOut,
    #[error("it was sent, but {0}")]
    Outage(Outage),
    /// Only a [batch](crate::Session::append_batch) with a key fails in this way.
    #[error("this attempt failed, though another under its key may not have: {0}")]
    AttemptRefused(Refused),
}

/// The client could not connect.
#[derive(Debug, Error)]
pub enum ConnectError {
    #[error("cannot read {}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("the cluster file is mistaken: {0}")]
    BadCluster(String),
    #[error("there is no region called {name}; the regions are {}", known.join(", "))]
    UnknownRegion { name: String, known: Vec<String> },
    #[error("the cluster has several regions, so name the one to use: {}", known.join(", "))]
    NoRegion { known: Vec<String> },
    #[error("{node} turned the client away: {rejection}")]
    Rejected { node: String, rejection: Rejection },
    #[error("TLS with {node} failed: {reason}; check the authority, and the node's name")]
    Untrusted { node: String, reason: String },
    #[error("the cluster's URL is mistaken: {0}")]
    BadUrl(&'static str),
    #[error("{node} speaks only TLS; add ?authority=FILE to the URL, naming the cluster's authority.pem")]
    NeedsTls { node: String },
    #[error(
        "the cluster wants a token but has no TLS, and a URL never sends a token in the clear; use its cluster file"
    )]
    TokenNeedsTls,
    #[error(
        "{address} does not answer, and the cluster does not list it, so its region is unknown; name a region"
    )]
    UnknownHome { address: String },
    #[error("the options hold only a URL; call `discover` on them, or use `Client::connect`")]
    Undiscovered,
    #[error("no node of {region} answered ({reasons}); is the cluster running?")]
    Unreachable { region: String, reasons: String },
}

impl ConnectError {
    /// Whether the cause passes, so that connecting may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::Unreachable { .. }
                | Self::UnknownHome { .. }
                | Self::Rejected { rejection: Rejection::Crowded, .. }
        )
    }
}

/// A context, or the place that a bookmark or a stamp names, cannot be honoured.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum ContextError {
    #[error("it comes from another cluster")]
    OtherCluster,
    #[error("it names stamp {0}, which this cluster never issued; it is forged or damaged")]
    Forged(Stamp),
    #[error("stamp {stamp} from {region} has not reached this region; try again, or see `sennit status`")]
    NotYetHere { region: String, stamp: Stamp },
    #[error("the region did not answer in time; see `sennit status`")]
    Unavailable,
    #[error(
        "it comes from another history of {region} than this region has, as after a restore from a backup; \
         discard it"
    )]
    OtherHistory { region: String },
    #[error(transparent)]
    Outage(Outage),
    #[error(transparent)]
    Refused(Refusal),
}

impl ContextError {
    /// Whether the cause passes, so that the same context may be followed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::NotYetHere { .. } | Self::Unavailable)
    }
}

/// A read could not begin or go on. The entries that it gave before are good, and so is its bookmark.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum ReadError {
    #[error("the topic {0} has been deleted")]
    Deleted(String),
    #[error("a read must name at least one shard")]
    NoShards,
    #[error("offsets and counts are of shards, and a key has none; name the topic, or shards of it")]
    ByKey,
    #[error("the read names too many topics; share them among several readers")]
    TooManyShards,
    #[error("there is no shard {0}")]
    UnknownShard(Shard),
    #[error("the bookmark is for other shards; use it with the shards that it was taken on")]
    OtherShards,
    #[error(
        "the bookmark's reader had only some keys' entries, so this read would skip the others; use it with `only`, and those keys or fewer"
    )]
    OtherKeys,
    #[error("the bookmark or stamp cannot be used: {0}")]
    Bookmark(ContextError),
    #[error(
        "a trim or retention has dropped entries from {region} that this read asked for; \
         state built from the entries that are left would be incomplete, so restore it from a snapshot, \
         or start from `oldest` to take what is left"
    )]
    Trimmed { region: String },
    /// Only a read or a group from [`Start::Oldest`](crate::Start::Oldest) fails so.
    #[error(
        "some of the oldest entries here may come before ones from {region} that are missing, since those were \
         dropped before this region was added or restored; start from `remains` to take all that is left, or from \
         a later time"
    )]
    Holes { region: String },
    /// A read from the stamp `resume_at` gets past the damage, and skips all entries before that one, even intact
    /// ones. There is no stamp if no later entry was found, or if the read failed while finding its start.
    #[error(
        "records {first} to {last} of lane {lane} from {region} are damaged on every replica, and no region \
         has a copy, or they stand for atomic entries that an overrule lost; see `sennit status`. To skip them, read from {}",
        resume_at.map_or("a later stamp, or from the end".into(), |stamp| format!("the stamp {stamp}"))
    )]
    Damaged { region: String, lane: Lane, first: u64, last: u64, resume_at: Option<Stamp> },
    #[error("this region has no entry stamped {0}")]
    UnknownStamp(Stamp),
    #[error("offset {offset} is out of range; this region has those from {first} to {end}")]
    NoSuchOffset { offset: u64, first: u64, end: u64 },
    #[error(
        "offset {0} is from another region, from before an overrule or a restore, or of a deleted topic; go on from a bookmark or a time"
    )]
    ForeignOffset(u64),
    #[error(
        "shard {0} still has entries from before release 0.5, which have no offsets; trim them, or copy the topic"
    )]
    Uncounted(Shard),
    #[error("only a plain read can start at an offset; give the bookmark from `bookmark_at` instead")]
    MisplacedOffset,
    #[error("the topic is lax, so a key's entries may be on any shard; read the whole topic")]
    LaxKeys,
    #[error(
        "a read of only some keys' entries, or of their last entries, takes 1 to 256 keys and no shard or whole topic"
    )]
    NotKeys,
    #[error(
        "the key has too few entries in the last {limit_bytes} bytes of its shards; read its entries from the beginning, or from a time"
    )]
    TooFarBack { limit_bytes: u64 },
    #[error(
        "the entry {0} is from before release 0.7, so it may have named this key without recording that; read the key's whole shard (with neither `only` nor `last`) and choose the entries yourself, or start after the upgrade"
    )]
    UnrecordedKeys(Stamp),
    #[error("the token does not grant reading these shards")]
    Forbidden,
    #[error("the nodes no longer accept the token; get a new one")]
    ShutOut,
    #[error(
        "the region has lost all of its disks and begun another history under the same cluster id; \
         connect again, and discard its bookmarks and contexts"
    )]
    MadeAnew,
    #[error(
        "the region has lost entries that this reader may have delivered, as after a restore from a backup; \
         discard its bookmarks and contexts, and see `sennit status`"
    )]
    RolledBack,
    #[error(transparent)]
    Outage(Outage),
    #[error("lane {0} did not answer in time; see `sennit status`")]
    Unavailable(Lane),
    #[error(
        "lane {0} is not serving, so there may be entries after those that were delivered; see `sennit status`"
    )]
    EndUnknown(Lane),
    #[error("a node sent a page that cannot be right: {0}")]
    Corrupt(#[from] Malformed),
    #[error("a node sent an entry from behind its stream's watermark; please report this: {0}")]
    OutOfOrder(String),
    #[error(transparent)]
    Refused(Refusal),
}

impl ReadError {
    /// Whether the cause passes. A [`Reader`](crate::Reader) that gave such an error has not ended: its next
    /// call goes on from the same place.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Bookmark(error) => error.is_retryable(),
            other => matches!(other, Self::Unavailable(_) | Self::EndUnknown(_)),
        }
    }
}

impl From<Refusal> for ReadError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Forbidden => Self::Forbidden,
            Refusal::UnknownShard(shard) => Self::UnknownShard(shard),
            other => Self::Refused(other),
        }
    }
}

impl From<Outage> for ReadError {
    fn from(outage: Outage) -> Self {
        if outage == Outage::RolledBack { Self::RolledBack } else { Self::Outage(outage) }
    }
}

/// A trim did not finish. After a [retryable](Self::is_retryable) error some of its lanes may have carried it out.
/// After a mistake none has.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum TrimError {
    #[error("a trim must name at least one shard")]
    NoShards,
    #[error(
        "a key cannot be trimmed, since its shard has other keys; name the topic, or shards of it, and use the bookmark of a read that named no key"
    )]
    ByKey,
    #[error("the bookmark is not for all of those shards, so it does not say how far to trim them")]
    OtherShards,
    #[error("the bookmark cannot be used: {0}")]
    Bookmark(ContextError),
    #[error("the bookmark is beyond the end of this region's log")]
    BeyondEnd,
    #[error(
        "the token does not grant trimming these shards, or one is of _kafka.groups, which only the nodes trim"
    )]
    Forbidden,
    #[error("lane {0} did not answer in time; try again, or see `sennit status`")]
    Unavailable(Lane),
    #[error(transparent)]
    Outage(Outage),
    #[error(transparent)]
    Refused(Refusal),
}

impl TrimError {
    /// Whether the cause passes. A trim is always safe to repeat.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Bookmark(error) => error.is_retryable(),
            other => matches!(other, Self::Unavailable(_)),
        }
    }
}

impl From<Refusal> for TrimError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Forbidden => Self::Forbidden,
            Refusal::BeyondEnd => Self::BeyondEnd,
            other => Self::Refused(other),
        }
    }
}

/// A named writer could not be opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum WriterError {
    #[error("the same name was opened elsewhere at the same time, and that one won")]
    LostRace,
    #[error("lane {0} did not answer in time, and every lane must; see `sennit status`")]
    Unavailable(Lane),
    #[error(transparent)]
    Outage(Outage),
    #[error(transparent)]
    Refused(Refusal),
}

impl WriterError {
    /// Whether the cause passes. After a lost race, another opening would fence the winner.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_))
    }
}

/// A named writer cannot tell whether an append was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum Undecided {
    #[error(
        "another token has used this writer's name, and may have appended the number; stop that writer, find how far it got, and call `take_over_writer`"
    )]
    OtherToken,
    #[error(
        "another region has used this writer's name, and may have appended the number; run it there, or stop it, find how far it got, and call `take_over_writer`"
    )]
    OtherRegion,
    #[error(
        "a restore or an overrule has forgotten what was appended under this writer's name; find in the log how far it got, and call `take_over_writer`"
    )]
    Restored,
    #[error(
        "this writer's name is new here, and some other region has yet to say that it has not used it; open it again later, or call `take_over_writer` if you know"
    )]
    Unconfirmed,
    #[error("number {0} is too old for its lane to remember; ask only about those since your own checkpoint")]
    Forgotten(u64),
    #[error("this client has not looked up the key's topic; do that first")]
    NotLookedUp,
}

impl Undecided {
    /// Whether a later opening may be able to tell.
    pub fn is_retryable(&self) -> bool {
        *self == Self::Unconfirmed
    }
}

/// A topic could not be created or found, or a list of shards is mistaken.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum TopicError {
    #[error("the topic {0} has been deleted, and its name is not free until every region has heard that")]
    BeingDeleted(String),
    #[error(transparent)]
    Bad(#[from] BadTopic),
    #[error("{}", .0.0)]
    BadList(Malformed),
    #[error("this region has no topic called {0}; create it, or wait for the region that did")]
    Unknown(String),
    #[error("the topic {name} has {shards} shards, numbered from 0")]
    NoSuchShard { name: String, shards: u32 },
    #[error("the topic {name} exists, with {shards} shards")]
    Exists { name: String, shards: u32 },
    #[error("the topic {name} exists, and its retention is {retain}; set its retention to change that")]
    OtherRetention { name: String, retain: Retain },
    #[error("the name has the same hash as the topic {0}; choose another")]
    Collision(String),
    #[error("the bookmark names a topic or a shard that this region has yet to hear of; try again")]
    NotYetHere,
    #[error(
        "{0} has not answered, and may have made another topic of that name, so nothing was erased; try again once it is in \
         reach, or retired"
    )]
    Unheard(String),
    #[error(
        "{0} has not answered, and may go on taking entries for the topic, so it was not deleted; try again, or to delete \
         those too, or if a disk is full, run `sennit topic delete NAME --yes --force`"
    )]
    DeletionUnheard(String),
    #[error(
        "the retention is changed here, but {0} has not answered, and may still delete entries by the old one; repeat this \
         until it succeeds"
    )]
    RetentionUnheard(String),
    #[error("the catalogue of topics did not answer in time; try again, or see `sennit status`")]
    Unavailable,
    #[error(transparent)]
    Outage(Outage),
    #[error(transparent)]
    Refused(Refusal),
}

impl TopicError {
    /// Whether the cause passes. A creation that timed out may have happened, and is safe to repeat.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NotYetHere
                | Self::Unheard(_)
                | Self::DeletionUnheard(_)
                | Self::RetentionUnheard(_)
                | Self::Unavailable
                | Self::Refused(Refusal::DiskFull)
        )
    }
}

/// A consumer group could not be joined or described, or a member could not read or commit.
///
/// After a commit fails in any way, or after [`Self::Replaced`], discard all work since the last commit. The member
/// goes on from the group's stored place.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum GroupError {
    #[error(
        "this member was replaced on some of its shards, or went back after a failure, so nothing since its last \
         commit was stored; discard that work, and read on"
    )]
    Replaced,
    #[error(
        "a result needs an entry to be the result of, and this member has had none since its last commit"
    )]
    NothingToCommit,
    #[error(
        "a group's name has up to 242 ASCII letters, digits, dots, dashes and underscores, and does not begin with a dot or a dash"
    )]
    BadName,
    #[error("a group reads from 1 to 32 topics, which have up to 2,048 shards in all")]
    BadTopics,
    #[error("this region has no group called {0}")]
    Unknown(String),
    /// It has the names of all the group's topics, with commas between.
    #[error("the group reads the topic {0}; join it with just that, delete it, or use another name")]
    OtherTopic(String),
    #[error("the group keeps the order `{0}`; ask for that or for none, or delete the group")]
    OtherOrder(crate::GroupOrder),
    #[error(
        "the group has a stored place, so it cannot start elsewhere; give no start, or move it with `sennit group reset`"
    )]
    Exists,
    #[error(
        "the group is with {region}, which is out of reach or has just been given it; if {region} is down, \
         `sennit group move --force` takes the group, and may repeat entries"
    )]
    Elsewhere { region: String },
    #[error(
        "a new group waits until {region} has answered, since it may have the group already; if {region} is down and \
         does not, `sennit group move --force` ends the wait"
    )]
    Unheard { region: String },
    #[error(
        "the group was idle for so long that retention has dropped its place; \
         run a member in a region that still has it, or else delete the group, which then begins again and may repeat entries"
    )]
    Expired,
    #[error(
        "a trim or retention has dropped entries from {region} that the group had yet to read; \
         to go on without them, reset the group to `oldest`, which may repeat entries"
    )]
    Trimmed { region: String },
    #[error("the group could not be described, moved, reset or heard from in time")]
    TimedOut,
    #[error("the group has a live member; stop it, wait three seconds, and delete the group again")]
    Active,
    /// The deletion is in the group's log, but nothing that reads the log can find it.
    #[error(
        "the group still fails, since records that {region} wrote to its log are lost; delete it in {region}"
    )]
    DamagedIn { region: String },
    #[error("the group works in {region}; reset it there, or move it here first")]
    NotHome { region: String },
    #[error(
        "{region} has yet to pass atomic entries that another region passed before the upgrade from 0.7, so a move could \
         skip one; let its members catch up first, or add `--force` if it will have none"
    )]
    Unaligned { region: String },
    #[error("the group's topics have no entry with the stamp {0}")]
    NoSuchEntry(Stamp),
    #[error("a group cannot start at a time that is still to come; create or reset it once that has passed")]
    FutureStart,
    #[error(
        "{region} has not answered, and may have entries from before that time; try again once it is in reach, or give another start"
    )]
    StartUnsettled { region: String },
    #[error("the group has yet to pass 1,000 skipped entries; let it run, or reset it")]
    TooManySkips,
    #[error("the group's topic {0} has been deleted; to read a new one of that name, delete the group")]
    TopicDeleted(String),
    #[error("the group has been deleted")]
    Deleted,
    #[error(
        "the token does not grant this; it must read the group's topic and _group.NAME, and to join also append to the latter"
    )]
    Forbidden,
    #[error("the member has left its group")]
    Left,
    #[error(transparent)]
    Topic(TopicError),
    #[error(transparent)]
    Read(ReadError),
    /// If a commit's outcome is unknown, its result and its place were both stored or neither was.
    #[error(transparent)]
    Append(#[from] AppendError),
}

impl From<ReadError> for GroupError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Forbidden => Self::Forbidden,
            ReadError::Trimmed { region } => Self::Trimmed { region },
            ReadError::Deleted(name) if name.starts_with(sennit_wire::GROUP_PREFIX) => Self::Deleted,
            ReadError::Deleted(name) => Self::TopicDeleted(name),
            other => Self::Read(other),
        }
    }
}

impl GroupError {
    /// Whether to go on: with the member's next entry, or else by joining or asking again.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Replaced | Self::TimedOut | Self::StartUnsettled { .. } => true,
            Self::Topic(error) => error.is_retryable(),
            Self::Read(error) => error.is_retryable(),
            Self::Append(error) => error.is_passing(),
            _ => false,
        }
    }
}

/// A snapshot could not be saved, loaded or trimmed behind. A snapshot that was not saved is never found.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum SnapshotError {
    #[error(
        "a snapshot's name has up to 239 ASCII letters, digits, dots, dashes and underscores, and does not begin with a dot or a dash"
    )]
    BadName,
    #[error(
        "the newest snapshot of this name covers entries that the bookmark does not; read on, and save again"
    )]
    Behind,
    #[error("the bookmark lacks some shards of the newest snapshot of this name; use another name")]
    OtherShards,
    #[error(
        "the bookmark has too many ranges of shards, or over 1,024 different places; read on with one reader, and save again"
    )]
    TooManyPlaces,
    #[error("a newer snapshot was saved meanwhile; begin again")]
    Superseded,
    #[error("an earlier write to this snapshot failed or was cancelled; begin again")]
    Interrupted,
    #[error(
        "the snapshot is incomplete or fails its checksum, so its topic was changed by hand; save another"
    )]
    Damaged,
    #[error(
        "the token does not grant this; to load a snapshot it must read the topic _snapshot.NAME, to save one also \
         append to it and trim it, and to trim behind one also trim its shards"
    )]
    Forbidden,
    #[error("the bookmark cannot be used: {0}")]
    Bookmark(#[from] ContextError),
    #[error(transparent)]
    Topic(TopicError),
    #[error(transparent)]
    Read(ReadError),
    /// If the outcome is unknown, the snapshot was saved whole or not at all.
    #[error(transparent)]
    Append(AppendError),
    #[error(transparent)]
    Trim(TrimError),
    #[error("no entry was trimmed, since the place of the consumer group {name} is not known: {error}")]
    Group { name: String, error: GroupError },
    /// For Kafka's groups, the name is that of their topic.
    #[error("no entry was trimmed, since {}", unreadable_group(.0))]
    GroupForbidden(String),
    #[error(
        "no entry was trimmed, since {0} has not been heard from and may have a consumer group that needs it; \
         try again, or see `sennit status` for a split or a full disk"
    )]
    RegionUnheard(String),
}

/// Wraps an error, unless it is for want of a grant. Its own message would not say which topic the token lacks.
macro_rules! wrap_unless_forbidden {
    ($outer:ident: $($variant:ident($inner:ident) unless $forbidden:pat),+) => {$(
        impl From<$inner> for $outer {
            fn from(error: $inner) -> Self {
                if matches!(error, $forbidden) { Self::Forbidden } else { Self::$variant(error) }
            }
        }
    )+};
}
wrap_unless_forbidden!(GroupError: Topic(TopicError) unless TopicError::Refused(Refusal::Forbidden));
wrap_unless_forbidden!(SnapshotError:
    Topic(TopicError) unless TopicError::Refused(Refusal::Forbidden),
    Read(ReadError) unless ReadError::Forbidden,
    Append(AppendError) unless AppendError::Refused(Refused::Because(Refusal::Forbidden)),
    Trim(TrimError) unless TrimError::Forbidden);

fn unreadable_group(name: &str) -> String {
    let (who, log) = match name {
        sennit_wire::KAFKA_GROUPS_TOPIC => ("Kafka's groups".into(), name.into()),
        _ => (format!("the consumer group {name}"), format!("_group.{name}")),
    };
    format!("{who} may need it and the token may not look; grant reading {log}, or all")
}

impl SnapshotError {
    /// Whether to save, load or trim again, from the beginning.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Superseded | Self::Interrupted | Self::RegionUnheard(_) => true,
            Self::Bookmark(error) => error.is_retryable(),
            Self::Topic(error) => error.is_retryable(),
            Self::Read(error) => error.is_retryable(),
            Self::Append(error) => error.is_passing(),
            Self::Trim(error) => error.is_retryable(),
            Self::Group { error, .. } => error.is_retryable(),
            Self::TooManyPlaces
            | Self::BadName
            | Self::Behind
            | Self::OtherShards
            | Self::Damaged
            | Self::GroupForbidden(_)
            | Self::Forbidden => false,
        }
    }
}

/// What an application's own [`Functions`](crate::Functions) may fail with.
pub type ApplicationError = Box<dyn std::error::Error + Send + Sync>;

/// A call to a [`StateMachine`](crate::StateMachine) failed. The machine can still be used.
///
/// An update that fails has appended nothing, unless the error [is unknown](Self::is_unknown).
#[derive(Debug, Error)]
pub enum StateError {
    #[error("an update needs at least one key, to say what it checks and changes")]
    NoKeys,
    #[error(
        "the cluster has several regions, and guards see only their own, so two could decide on one key; declare a \
         home, an owner for each key, or that updates commute: `across_regions` in Rust, and `home=`, `owner=` or \
         `commutes=` in Python"
    )]
    Undeclared,
    /// The declaration gives the update to another region.
    #[error("only {region} may make this update; send the request there")]
    NotOwner { region: String },
    #[error(
        "this replica declares its own region the home, but the log gives the topic to {region}; declare that one, \
         which stays the home until it is retired"
    )]
    OtherHome { region: String },
    #[error(
        "the log records that replicas in {region} make updates with another kind of declaration; declare the same, or stop \
         every replica that updates the topic, and delete its `_home` topic"
    )]
    OtherDeclaration { region: String },
    #[error(
        "the log has yet to record the topic's home, and that needs an answer from {region}; see `sennit status`"
    )]
    HomeUnsettled { region: String },
    #[error("the state could not be applied to, encoded or decoded: {0}")]
    Application(ApplicationError),
    /// It has the entry's stamp, if that is known. Either way, it counts as [unknown](Self::is_unknown).
    #[error(
        "the update's entry is or may be in the log, but the state could not then be applied to or decoded: {error}"
    )]
    AfterAppend { stamp: Option<Stamp>, error: ApplicationError },
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Append(#[from] AppendError),
}

impl StateError {
    /// Whether it is both safe and useful to make the same call again.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Snapshot(error) => error.is_retryable(),
            Self::Read(error) => error.is_retryable(),
            Self::Append(error) => error.is_retryable(),
            Self::HomeUnsettled { .. } => true,
            Self::Undeclared
            | Self::NotOwner { .. }
            | Self::OtherHome { .. }
            | Self::OtherDeclaration { .. } => false,
            Self::NoKeys | Self::Application(_) | Self::AfterAppend { .. } => false,
        }
    }

    /// Whether an update's entry may be in the log, now or later. It is there at most once.
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Append(AppendError::Unknown(_)) | Self::AfterAppend { .. })
    }
}

/// A region was not [retired](crate::retire), or not by every survivor.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum RetireError {
    #[error("the cluster has a region that this cluster file lacks, or that no client was given for")]
    RegionMissing,
    #[error(
        "where this cluster file has {region}, some node's has {name}; use the nodes' file, and finish any renaming first"
    )]
    OtherName { region: String, name: String },
    #[error("{region} is the only region that is neither retired nor being retired")]
    LastRegion { region: String },
    #[error("no node of {region} answers that has the region's data")]
    Silent { region: String },
    #[error("{region} has two histories; see `sennit status`")]
    TwoHistories { region: String },
    #[error("{survivor} cannot reach {region}")]
    CutOff { region: String, survivor: String },
    #[error(
        "{region} takes no more appends, but some region has yet to get its last entries; see `sennit status`, and \
         run this again"
    )]
    Undrained { region: String },
    #[error(
        "{region} is running and cannot be told to stop, so it would go on acknowledging appends that no other \
         region gets; stop its nodes first"
    )]
    Running { region: String },
    #[error("{region} may have the only copy of some entries, since {reason}")]
    OnlyCopy { region: String, reason: String },
    #[error("run this again when {region} answers: {cause}")]
    Order { region: String, cause: OrderError },
}

/// A command of `sennit admin` failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum OrderError {
    #[error("the order has not been seen to take effect, though it still may; see `sennit status`")]
    Unconfirmed,
    #[error("the node is running; drain it and stop it first")]
    NodeIsRunning,
    #[error("the node has been forgotten, which is for good; add the machine again under a new name")]
    NodeIsForgotten,
    #[error("one region cannot tell whether a retirement loses entries; use `sennit::retire`")]
    NeedsEveryRegion,
    #[error("a cluster can grow to {limit} lanes at most")]
    TooManyLanes { limit: u16 },
    #[error(transparent)]
    Settings(SettingsRefusal),
    #[error(transparent)]
    Outage(Outage),
    #[error(transparent)]
    Refused(Refusal),
}
