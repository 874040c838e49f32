//! Connections: accepting them, moving frames over them, and the threads that do it.

pub mod acceptor;
pub mod client;
pub mod connection;
pub mod dispatch;
pub mod handshakes;
pub mod invitations;
pub mod io_threads;
pub mod outbox;
pub mod pool;
pub mod receiver;
pub mod worker;
