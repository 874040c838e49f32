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
//! | `scheduler` | Who goes first when the network or the disk is short? |
//! | `context` | What do all of a node's roles share? |
//! | `log` | How is a record built, committed, and handed to another replica? |
//! | `atomic` | How do several lanes agree on one stamp? |
//! | `head` | How does an append become a committed record? |
//! | `replica` | Which role does this node have in a lane, and how does a new generation take over? |
//! | `epoch` | When does a region admit another's entries? |
//! | `settings` | What does a region keep, and where, and how does each node learn that? |
//! | `region` | What does the epoch lane's head do for its whole region? |
//! | `retention` | What may a lane drop? |
//! | `totals` | How many entries has a shard had? |
//! | `controller` | Which processes hold which lane? |
//! | `history` | Which nodes hold a lane's old records, and are there enough copies? |
//! | `shipping` | How do committed records reach those who lack them? |
//! | `archive` | What goes to the bucket, and how is a cluster restored from it? |
//! | `rollback` | Has this region lost records that another holds? |
//! | `reads` | When is a reader answered? |
//! | `server` | Which of these gets each input, and in what order do they take their turns? |
//! | `stored` | Can the fuzzer and the format tests decode what a server stores? |

#![allow(private_interfaces, reason = "`messages` exports the kinds of message, but not all that they carry")]

/// Notes that a rare branch was taken, so that the simulator can show that it got here.
macro_rules! reached {
    ($mark:literal) => {
        tracing::debug!(mark = $mark)
    };
}

mod archive;
mod atomic;
mod config;
mod context;
mod controller;
mod diagnostics;
mod epoch;
mod head;
mod history;
mod log;
// Public so that the simulator's scripts can select messages by type.
#[doc(hidden)]
pub mod messages;
mod reads;
mod region;
mod replica;
mod retention;
mod rollback;
mod scheduler;
mod server;
mod settings;
mod shipping;
mod signing_key;
mod state;
#[doc(hidden)]
pub mod stored;
#[cfg(test)]
mod tests;
mod timeouts;
mod totals;

pub use archive::restore;
/// So that a script can exceed it.
#[doc(hidden)]
pub use atomic::MAX_UNDER_WAY as MAX_ATOMICS_UNDER_WAY;
pub use config::{Config, FolderId, Tuning};
pub use diagnostics::{DIAGNOSTICS, QueueSize};
pub use messages::{Channel, ConnectionId, Input, LinkEvent, Now, Output, PART_BYTES, PeerMessage};
pub use server::Server;
pub use shipping::NODE_CREDIT_BYTES;
pub use signing_key::SigningKey;
