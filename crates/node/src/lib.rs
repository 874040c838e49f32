//! A Sennit server: the sockets, threads and disks around the pure [`sennit_protocol::Server`].
//!
//! ```text
//!            ┌▶ clients  requests and responses ────────┐           ┌▶ disk-log-N
//! acceptor ──┼▶ control  heartbeats and Raft ───────────┼▶ engine ──┼▶ disk-background
//! TLS, Hello └▶ bulk     shipping and repair ───────────┘  Server   ├▶ disk-read-N
//!                                                                   └▶ bucket-read-N, bucket-write-N, bucket-poll-N
//! ```
//!
//! Each name is a thread. The engine's is called `data`, and also serves the replication links. Waking a thread costs more
//! than anything else here, so every hand-over carries all that is ready: a whole read on the way in, and a whole round
//! on the way out.
//!
//! Each module imports only those above it.
//!
//! | Module | What it holds |
//! |---|---|
//! | `timeouts`, `clock`, `error`, `resources`, `files`, `bucket` | Time, and what the operating system and the object store give |
//! | `config` | The node's settings |
//! | `diagnostics` | Its messages, on their way to stderr |
//! | `security`, `metrics` | TLS, tokens and grants; every metric |
//! | `shared` | What all threads share, and the queues between them |
//! | `net`, `peer` | Accepting connections and serving clients; links to other nodes |
//! | `dispatch`, `engine` | The threads' loops |
//! | `node`, `process` | Starting and stopping |
//! | `provision`, `renewal`, `restore` | Making a cluster's files, anew or from a backup, and renewing them |

mod bucket;
mod clock;
mod config;
mod diagnostics;
mod dispatch;
mod engine;
mod error;
#[doc(hidden)]
pub mod files;
mod metrics;
mod net;
mod node;
mod peer;
mod process;
pub mod provision;
pub mod renewal;
mod resources;
pub mod restore;
mod security;
mod shared;
mod timeouts;

pub use config::{LogFormat, NodeConfig, RegionConfig, StorageConfig, TlsConfig};
pub use error::NodeError;
pub use node::{Node, WrapDisk};
#[doc(hidden)]
pub use peer::frame::{Compressor, PeerFrame};
pub use process::{run, run_with_disk};
pub use resources::{cpu_time, peak_rss_bytes};
pub use security::quotas::Quotas;
pub use security::tokens::{TokenEntry, TokensFile};
#[doc(hidden)]
pub use sennit_transport::Alarm;
pub use shared::io_threads::LinkHeader;
