//! A Sennit server as one pure state machine.
//!
//! [`Server`] has no sockets, clocks or threads. A driver feeds it [`Input`]s, tells it the time,
//! and carries out its [`Output`]s. The real node and the simulator are both such drivers.
//!
//! | Module | Its question |
//! |---|---|
//! | `control` | Which processes hold which lane? |
//! | `lane` | What does a replica remember, and how does a new generation take over? |
//! | `head` | How does an append become a committed record? |
//! | `atomic` | How do several lanes agree on one stamp? |
//! | `epoch` | When does a region admit another's entries? |
//! | `shipping` | How do committed records reach those who lack them? |
//! | `history` | Which nodes hold a lane's old records, and are there enough copies? |
//! | `archive` | What goes to the bucket, and how is a cluster restored from it? |
//! | `rollback` | Has this region lost records that another holds? |
//! | `replay` | When is a reader answered? |
//! | `retention` | What may a lane drop? |
//! | `scheduler` | Who goes first when the network or the disk is short? |
//! | `server` | Which of these gets each input, and in what order do they take their turns? |

#![allow(private_interfaces, reason = "`messages` exports the kinds of message, but not all that they carry")]

/// Notes that a rare branch was taken, so that the simulator can show that it got here.
macro_rules! reached {
    ($mark:literal) => {
        tracing::debug!(mark = $mark)
    };
}

mod addresses;
mod archive;
mod atomic;
mod config;
mod context;
mod controller;
mod epoch;
mod head;
mod history;
mod lane;
mod message;
mod read_slots;
mod reads;
mod retention;
mod rollback;
mod scheduler;
mod server;
mod shares;
mod shipping;
#[doc(hidden)]
pub mod stored;
#[cfg(test)]
mod tests;

pub use archive::restore;
/// So that a script can exceed it.
#[doc(hidden)]
pub use atomic::MAX_UNDER_WAY as MAX_ATOMICS_UNDER_WAY;
pub use config::{Config, Tuning};
pub use message::{Channel, ConnectionId, Input, Now, Output, PeerMessage};
pub use server::Server;
pub use shares::Shares;

/// The messages between servers, so that the simulator's scripts can select them by type.
#[doc(hidden)]
pub mod messages {
    pub use crate::archive::ArchiveMessage;
    pub use crate::atomic::{AtomicMessage, AtomicMessages, ToCoordinator, ToParticipant};
    pub use crate::controller::ControlMessage;
    pub use crate::head::HeadMessage;
    pub use crate::history::HistoryMessage;
    pub use crate::lane::{ReplicaMessage, ReplicationMessage};
    pub use crate::message::Message;
    pub use crate::shipping::{FeedKey, Pull, ShippingMessage};
}
