//! A Sennit server: the sockets, threads and disks around the pure [`sennit_protocol::Server`].
//!
//! ```text
//!            ┌▶ net-N    clients, and records to peers ─┐           ┌▶ disk-log
//! acceptor ──────┼▶ control  heartbeats and Raft ───────────┼▶ engine ──┼▶ disk-background
//! TLS, Hello └▶ bulk-N   shipping and repair ───────────┘  Server   ├▶ disk-read-N
//!                                                                   └▶ bucket-read-N, bucket-write-N
//! ```
//!
//! Each name is a thread. Waking one costs more than anything else here, so every hand-over carries
//! all that is ready: a whole read on the way in, and a whole round on the way out.

mod bucket;
mod clock;
mod config;
mod engine;
mod error;
mod http;
mod metrics;
mod net;
mod node;
mod peer;
mod process;
pub mod provision;
pub mod restore;
mod rounds;
mod security;
mod shared;

pub use config::{LogFormat, NodeConfig, StorageConfig, TlsConfig};
pub use error::NodeError;
pub use node::{Node, WrapDisk};
#[doc(hidden)]
pub use peer::{LinkHeader, frame::Compressor, frame::PeerFrame};
pub use process::{cpu_time, peak_rss_bytes, run, run_with_disk};
pub use security::tokens::{TokenEntry, TokensFile};
