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
//! A [`Client`] holds the connections to one region, and batches, routes and retries for all of
//! its [`Session`]s. An append ends in one of three ways: a [`Stamp`], [`AppendError::Refused`] or
//! [`AppendError::Unknown`]. To settle an unknown one, even after a restart, use an [`AppendKey`]
//! or a named [`Writer`]. An append with a key fails with a [`KeyedError`], which never says "not appended".
//!
//! To append only if nothing has changed since a read, see [`Conditions`].
//!
//! Every decision is made in [`machine`], which has no sockets, clocks or threads. The rest of the
//! crate carries its messages.

mod client;
mod connection;
mod discovery;
mod driver;
mod error;
pub mod machine;
mod options;
mod reader;
mod session;
mod shared;
pub mod status;
#[doc(hidden)]
pub mod transport;
mod writer;

pub use client::Client;
pub use discovery::ClusterUrl;
pub use error::*;
pub use machine::{AppendKey, Conditions, Entry, KeyedPending, NoRoom, Pending, Start, Tuning, Until};
pub use options::ClientOptions;
pub use reader::Reader;
pub use sennit_wire::{
    Bookmark, Cluster, Context, Epoch, Lane, Links, NodeId, NodeInfo, Order, Origin, Outage, Refusal, Report,
    Shard, Stamp,
};
pub use session::Session;
pub use status::Status;
pub use writer::Writer;
