//! Connections: accepting them, moving frames over them, and the threads that do it.

pub mod acceptor;
mod balance;
pub mod calling;
pub mod client;
pub mod coalescing;
mod heavy_reader;
pub mod listener;
mod tunnel;
pub mod worker;
