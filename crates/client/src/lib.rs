//! The client of Sennit, a causal shared log that spans regions.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use sennit::{Client, ClientOptions, Start, Until};
//!
//! let client = Client::connect(ClientOptions::from_url("sennit://127.0.0.1:7400")?).await?;
//! let session = client.session();
//! session.append(3, "open account 17").await?;
//! session.append_atomic([3, 7], "move 20 from 17 to 42").await?;
//! let mut reader = session.read([3, 7], Start::Beginning, Until::End).await?;
//! while let Some(entry) = reader.next().await.transpose()? {
//!     println!("{} on {:?}: {:?}", entry.stamp, entry.shards(), entry.data);
//! }
//! # Ok(()) }
//! ```
//!
//! A [`Topic`] is a name for some shards, and will do wherever a shard does. The key of a [`NewEntry`] picks one.
//!
//! A [`Client`] holds the connections to one region, and batches, routes and retries for all of
//! its [`Session`]s. An append ends in one of three ways: a [`Stamp`], [`AppendError::Refused`] or
//! [`AppendError::Unknown`]. To settle an unknown one, even after a restart, use an [`AppendKey`]
//! or a named [`Writer`]. An append with a key fails with a [`KeyedError`], which never says "not appended".
//!
//! To append only if nothing has changed since a read, see [`Conditions`].
//!
//! To share a topic among processes, and process each entry exactly once, see [`Member`].
//!
//! To keep state that is built from a topic, with [`Snapshot`]s and read-check-append, see [`StateMachine`].
//!
//! Every message is decided on in [`machine`], which has no sockets, clocks or threads. The rest of the
//! crate carries its messages, or is a library over appends and reads.

mod client;
mod connection;
mod detour;
mod discovery;
mod driver;
mod erase;
mod error;
mod freezes;
pub mod json;
mod json_input;
mod limits;
mod lossless;
pub mod machine;
mod metadata;
mod offsets;
mod options;
mod reader;
mod recipes;
mod rediscovery;
#[doc(hidden)]
pub mod retirement;
mod rich_entry;
mod session;
mod shared;
#[doc(hidden)]
pub mod simulated;
pub mod status;
#[doc(hidden)]
pub mod text;
mod topics;
mod topology;
mod turns;
mod writer;

pub use client::Client;
pub use discovery::ClusterUrl;
pub use erase::Copies;
pub use error::*;
pub use machine::{
    AppendKey, AsTopics, COMMIT_HEADER, Conditions, Entry, GroupOptions, GroupOrder, KeyLocation,
    KeyedPending, MAX_GROUP_SHARDS, MAX_GROUP_TOPICS, MemberId, NoRoom, Pending, PendingRun, Run, RunReceipt,
    ShardOrKey, Standby, Start, Topic, TopicKey, Tuning, Until,
};
#[doc(hidden)]
pub use metadata::Addressed;
pub use metadata::{
    AsEntry, MAX_HEADERS, MAX_HEADERS_BYTES, MAX_KEY_BYTES, Metadata, NewEntry, WithMetadata, choose_shards,
};
pub use offsets::{Backlog, Gaps, Offsets};
pub use options::ClientOptions;
pub use reader::Reader;
#[doc(hidden)]
pub use recipes::batch::{BatchKey, OwnTerms, Unsent};
pub use recipes::group::{
    GroupMove, GroupPlace, GroupStatus, Member, MemberStatus, Output, RepeatedWork, ShardLag, StampRange,
};
#[doc(hidden)]
pub use recipes::kafka_groups;
pub use recipes::snapshot::{Snapshot, SnapshotReader, SnapshotWriter};
pub use recipes::state_machine::{
    AcrossRegions, Functions, SharedStateMachine, StateMachine, StateOptions, UPDATE_HEADER,
};
pub use recipes::topic_size::TopicSize;
#[doc(inline)]
pub use retirement::{Loss, Retired, retire};
pub use rich_entry::RichEntry;
pub use sennit_wire::{
    AdminCommand, BadTopic, Bookmark, BookmarkError, Cluster, Configs, Context, Damage, Epoch, EpochVector,
    KafkaSettings, KeyHash, Lane, Malformed, NewTopic, NodeId, NodeInfo, Origin, Outage, ProducerBatch,
    ProducerId, RecordSequence, Refusal, RegionSettings, Rejection, Report, Retain, SettingsRefusal, Shard,
    ShardSet, Stamp, TlsFault, TopicId,
};
pub use session::Session;
pub use status::{Doubt, Status};
pub use topology::Topology;
pub use writer::Writer;

/// What [`Client::links`] gives: the newest epoch of each other origin that comes before an entry.
pub type Links = EpochVector;
/// What [`Client::order`] takes.
pub type Order = AdminCommand;
