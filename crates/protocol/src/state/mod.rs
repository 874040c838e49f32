//! The data that a node replicates or keeps on disk, and the changes that alter it. Nothing here sends a message or reads a clock.
//!
//! | Module | What it is |
//! |---|---|
//! | [`cluster_map`] | Which processes hold which lane. The controller agrees on it. |
//! | [`hard_state`] | What a node keeps on disk outside any lane's log. |
//! | [`inventory`] | Which records a node says that it holds. |
//! | [`legacy`] | What older releases stored. |
//! | [`lane`] | All that a lane remembers besides its entries. The other modules are its parts. |

mod admissions;
mod agreements;
mod ancestry;
mod catalogue;
mod cluster_map;
mod dedup;
mod entry_times;
mod erasures;
mod generation_history;
mod hard_state;
mod inventory;
mod keys;
mod lane;
pub(crate) mod legacy;
mod name_owners;
mod numberings;
mod open_rows;
mod paged_map;
mod paged_queue;
mod producers;
mod reclaims;
mod restore_point;
mod retention;
mod seeded_map;
mod seen_commits;
mod shared_entries;
mod split_entry;
mod successions;
mod tags;
mod totals;
mod undo;

pub(crate) use self::admissions::{Admission, Admissions, KEPT_ADMISSIONS, Sources};
pub(crate) use self::agreements::{
    AgreementWriter, AtomicEntry, Attempt, Decision, LoggedAt, OpenAgreements, Reservation,
};
pub(crate) use self::ancestry::{Ancestry, Timeline};
pub(crate) use self::catalogue::{Catalogue, CatalogueChange, CatalogueEntry, RaisedTopic, ShardCount, bit};
pub(crate) use self::cluster_map::{
    ClusterMap, ControllerEpoch, Exclusion, MapVersion, Member, NodeState, Placement, RegionUuids, ReplicaSet,
};
pub(crate) use self::dedup::{AppendOutcome, DedupStatus, WriterFence, WriterName};
pub(crate) use self::entry_times::EntryTimes;
pub(crate) use self::erasures::{ErasureChange, ErasureEntry, Erasures, PurgedBucket};
pub(crate) use self::generation_history::{Comparison, GenerationHistory};
pub(crate) use self::hard_state::{
    Baseline, HardState, LearnedAddress, LearnedAddresses, Location, RecentBoots, RelativeRoom,
};
pub(crate) use self::inventory::{Holding, Inventory, PurgeProgress, RangeState, Verdicts};
pub(crate) use self::keys::{Aging, KeyClaim, KeyTable, Overrule, RunName};
pub(crate) use self::lane::{Archives, Change, LaneState};
pub(crate) use self::name_owners::{LoggedClaim, NameClaim, NameEntry, NameOwners};
pub(crate) use self::producers::{
    Assurances, ForgottenProducers, ProducedRun, ProducerKey, ProducerRows, Producers,
};
pub(crate) use self::reclaims::{ObjectNames, ReclaimChange};
pub(crate) use self::restore_point::{RestorePoint, RestorePoints};
pub(crate) use self::retention::{
    AgeSample, Ages, ExplicitCutoffs, GRACE_AGE_MS, Holds, Horizon, OrderPlace, RetentionChange,
    RetentionState, TrimPoint, age_ms,
};
pub(crate) use self::seen_commits::SeenCommits;
pub(crate) use self::shared_entries::{LostCopies, SharedInRecord, SharedWith, Standing};
pub(crate) use self::split_entry::SplitEntry;
pub(crate) use self::successions::{AdmittedHistories, SeenSuccessions, Succession, Successions};
pub(crate) use self::tags::{TagChange, TagIndex, TagLocks, TagLog};
pub(crate) use self::totals::{ShardTotal, Tallied, Tally, Totals};
pub(crate) use self::undo::{CutoffsByTopic, Undo, UndoChange, UndoMark, UndoSteps};
