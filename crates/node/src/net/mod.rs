//! Connections: accepting them, moving frames over them, and the threads that do it.

pub mod client;
pub mod connection;
pub mod dispatch;
pub mod door;
pub mod invitations;
pub mod lobby;
pub mod outbox;
pub mod pool;
pub mod receiver;
pub mod switchboard;
pub mod worker;
