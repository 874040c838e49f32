//! Host names, sockets, and the streams that are striped over them. Nodes use these too, so that a link between
//! nodes and a client's connection widen in the same way. They are not part of the SDK's interface.

mod resolver;
mod socket;
mod stream;

pub use self::resolver::Resolver;
pub use self::socket::Socket;
pub use self::stream::StripedStream;
