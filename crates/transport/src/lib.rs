//! Host names, sockets, TLS, and the streams of frames that are striped over them, with a timer to pace them.
//!
//! Nodes and the SDK share these, so a link between nodes and a client's connection behave alike.

mod alarm;
pub mod congestion;
pub mod connection;
mod lending;
pub mod outbox;
mod readiness;
pub mod receiver;
mod resolver;
mod send_queue;
mod socket;
mod stream;

pub use self::alarm::Alarm;
pub use self::resolver::Resolver;
pub use self::socket::Socket;
pub use self::stream::StripedStream;
