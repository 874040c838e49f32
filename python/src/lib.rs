//! The native half of the Python package: the Rust SDK, with every wait turned into a [`Task`].
//!
//! `sennit/blocking.py` waits for tasks and `sennit/aio.py` awaits them, so one binding serves both.

mod client;
mod error;
mod group;
mod handout;
mod reader;
mod snapshot;
mod state_machine;
mod task;
mod topic;
mod value;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::{Client, Pending, Session, Writer, connect},
        group::{Member, Processing},
        reader::Reader,
        snapshot::{Snapshot, SnapshotReader, SnapshotWriter},
        state_machine::StateMachine,
        task::{Bell, Task},
        topic::{Topic, TopicKey, join_bookmarks, split_bookmark},
        value::{Entry, Stamp},
    };
}
