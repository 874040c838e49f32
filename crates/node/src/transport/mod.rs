//! Frames on one connection, whether it is a client's or a peer's.

pub mod connection;
pub mod outbox;
pub mod receiver;
