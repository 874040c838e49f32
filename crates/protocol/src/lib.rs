//! A Sennit server as one pure state machine.
//!
//! [`Server`] has no sockets, clocks or threads. A driver feeds it [`Input`]s, tells it the time,
//! and carries out its [`Output`]s. The real node and the simulator are both such drivers.
//!
//! docs/PROTOCOL.md specifies what it does, and the invariants that its assertions cite by number.
//! docs/CODE_PATHS.md follows an append and a remote entry through it.
//!
//! Each module imports only those above it.
//!
//! | Module | Its question |
//! |---|---|
//! | `signing_key` | How can a client pass on a node's word, and not forge it? |
//! | `config`, `timeouts` | What can be set, and how long does anything wait? |
//! | `diagnostics` | What is an operator told of changes, stalls and queues? |
//! | `state` | What do a region and a lane remember? |
//! | `messages` | What do servers say to each other? |
//! | `flow` | Who goes first when the network or the disk is short? |
//! | `context` | What do all of a node's roles share? |
//! | `lane::log` | How is a record built, committed, and handed to another replica? |
//! | `lane::atomic` | How do several lanes agree on one stamp? |
//! | `lane::head` | How does an append become a committed record? |
//! | `lane::replica` | Which role does this node have in a lane, and how does a new generation take over? |
//! | `lane::clocks` | What does a node tell a barrier of its lanes? |
//! | `region::epoch` | When does a region admit another's entries? |
//! | `region::settings` | What does a region keep, and where, and how does each node learn that? |
//! | `region::rollback` | Has this region lost records that another holds? |
//! | `region::deletions` | How do lanes and clients learn that a topic is deleted? |
//! | `region::head` | What does the epoch lane's head do for its whole region? |
//! | `keep::retention` | What may a lane drop? |
//! | `keep::history` | Which nodes hold a lane's old records, and are there enough copies? |
//! | `keep::archive` | What goes to the bucket, and how is a cluster restored from it? |
//! | `keep::erasure` | How do erased entries leave every disk and the bucket? |
//! | `control` | Which processes hold which lane? |
//! | `pull` | How does a node ask another for a stream's records, and take them in order? |
//! | `repair` | What is done about records that are missing, damaged or trimmed elsewhere? |
//! | `ship` | How do committed records reach the other regions? |
//! | `serve::allowance` | How much of the thread may one token's readers take? |
//! | `serve::reads` | When is a reader answered? |
//! | `serve::subscriptions` | What is new for each client whose readers have caught up? |
//! | `serve::totals` | How many entries has a shard had? |
//! | `server` | Which of these gets each input, and in what order do they take their turns? |
//! | `stored` | Can the fuzzer and the format tests decode what a server stores? |

#![allow(private_interfaces, reason = "`messages` exports the kinds of message, but not all that they carry")]

/// Notes that a rare branch was taken, so that the simulator can show that it got here.
macro_rules! reached {
    ($mark:literal) => {
        tracing::debug!(mark = $mark)
    };
}

mod config;
mod context;
mod control;
mod diagnostics;
mod flow;
mod keep;
mod lane;
mod pull;
mod region;
mod repair;
mod serve;
mod ship;
// Public so that the simulator's scripts can select messages by type.
#[doc(hidden)]
pub mod messages;
mod server;
mod signing_key;
mod state;
#[doc(hidden)]
pub mod stored;
#[cfg(test)]
mod tests;
mod timeouts;

pub use config::{Config, FolderId, Tuning};
pub use diagnostics::{DIAGNOSTICS, QueueSize};
pub use keep::archive::restore;
/// So that a script can exceed it.
#[doc(hidden)]
pub use lane::atomic::MAX_UNDER_WAY as MAX_ATOMICS_UNDER_WAY;
pub use messages::{Channel, ConnectionId, Input, LinkEvent, Now, Output, PART_BYTES, PeerMessage, Urgency};
pub use server::Server;
pub use ship::NODE_CREDIT_BYTES;
pub use signing_key::SigningKey;
