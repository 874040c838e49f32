//! The first frame in each direction of every connection. These types never gain a field, since they come before
//! the two sides have agreed on a version.

use crate::{BootId, ClusterId, Layout, NodeId, Origin, VersionRange, Wire};

/// The port of an address that names none.
pub const DEFAULT_PORT: u16 = 7400;

/// The most that a node reads from a caller whom it has not yet accepted.
pub const MAX_HELLO_BYTES: usize = 4096;

/// One write of this many bytes fills a packet, even a jumbo frame. So it does not cross a link that drops large packets.
pub const PATH_TEST_BYTES: usize = 10_000;

/// Sent by the caller. A node need not wait for the answer before sending more, since its messages carry their version.
///
/// The versions come first and always will, so that they can be read when the rest cannot.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Hello {
    pub versions: VersionRange,
    pub cluster: ClusterId,
    /// A client gives that of its region.
    pub layout: Layout,
    /// The node that the caller means to reach.
    pub callee: NodeId,
    pub caller: Caller,
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum Caller {
    #[wire(tag = 0)]
    Client { token: Option<String> },
    /// A node that only asks which process is at the callee's address.
    #[wire(tag = 1)]
    Inquiry(NodeId),
    /// A client that has only a URL, and asks for the cluster file. See [`Hello::discovery`].
    #[wire(tag = 2)]
    Discovery { token: Option<String> },
    /// One more connection for a client's striped stream, with the token that opened it.
    #[wire(tag = 3)]
    JoiningClient { token: Option<String>, ticket: JoinTicket },
    /// One more connection for a node's stream.
    #[wire(tag = 4)]
    JoiningNode { node: NodeId, ticket: JoinTicket },
    /// One process of a node, which opens a link.
    #[wire(tag = 5)]
    Node(NodeId, BootId),
    /// A client that cannot reach the node `to`. After the welcome both sides leave TLS, and the callee passes all bytes on.
    #[wire(tag = 6)]
    Tunnel { token: Option<String>, to: NodeId },
    /// [`Self::Client`], if its cluster file has several regions. It names them in that order, for the node to check.
    #[wire(tag = 7)]
    ClientOfRegions { token: Option<String>, regions: Vec<String> },
    /// [`Self::ClientOfRegions`], if its last connection stalled. After the welcome it sends [`PATH_TEST_BYTES`], and gets them back.
    #[wire(tag = 8)]
    TestingClient { token: Option<String>, regions: Vec<String> },
    /// Either of those, from a node's HTTP or Kafka port, which has itself held the token to its quotas. It shows that node's certificate.
    #[wire(tag = 9)]
    Gateway { token: String, regions: Vec<String>, tests_path: bool },
}

/// 128 random bits that name a stream at its callee, and that only its caller was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Wire)]
pub struct JoinTicket(pub u64, pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum Greeting {
    /// With the highest version that both sides speak.
    #[wire(tag = 0)]
    Welcome(u32),
    /// The connection is closed after this.
    #[wire(tag = 1)]
    Rejected(Rejection),
    /// The answer to [`Caller::Discovery`], once its token has been accepted. The connection is closed after this.
    #[wire(tag = 2)]
    Described(Description),
    /// The answer to [`Caller::Inquiry`]. The connection is closed after this.
    #[wire(tag = 3)]
    Running(BootId),
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Description {
    /// The region of the node that answers.
    pub origin: Origin,
    /// Its cluster file, with the nodes that it has learned of since, and without the authority's path.
    pub cluster_toml: String,
}

impl Hello {
    /// The caller does not know the cluster, the layout or the callee yet, so the node ignores them.
    pub fn discovery(token: Option<String>) -> Self {
        Self {
            versions: VersionRange::CLIENT,
            cluster: ClusterId(0),
            layout: Layout::new(0, 0, 0),
            callee: NodeId(0),
            caller: Caller::Discovery { token },
        }
    }
}

/// Why a node refused a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum Rejection {
    /// The two sides share no version. The node names the nearest that it has.
    #[error("the node speaks protocol version {0}, and this program does not; use the same release for both")]
    #[wire(tag = 0)]
    Version(u32),
    #[error("the node belongs to another cluster; check the addresses in the cluster file")]
    #[wire(tag = 1)]
    OtherCluster,
    #[error("the node disagrees about shards, lanes, stagger or the order of regions; use its cluster file")]
    #[wire(tag = 2)]
    OtherLayout,
    #[error("that address belongs to node {0}; check the addresses in the cluster file")]
    #[wire(tag = 3)]
    OtherNode(NodeId),
    #[error("the token or certificate is missing, unknown or revoked")]
    #[wire(tag = 4)]
    Unauthenticated,
    #[error("the node has too many connections, for its max_clients or its limit on open files")]
    #[wire(tag = 5)]
    Crowded,
    #[error("the greeting was not understood; check that the address is a node's, and not its HTTP port")]
    #[wire(tag = 6)]
    Malformed,
    #[error("the stream that this connection would join has ended, or belongs to another caller")]
    #[wire(tag = 7)]
    UnknownTicket,
    #[error("another process is running under the caller's name")]
    #[wire(tag = 8)]
    Twin,
    #[error("the node that was asked for a tunnel cannot reach its other end")]
    #[wire(tag = 9)]
    NoTunnel,
}

/// Why a client and a node cannot agree on TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum TlsFault {
    #[error("the node speaks only TLS; name the cluster's authority in the URL or the cluster file")]
    Required,
    #[error("the node does not speak TLS; check its address, and whether the cluster has an authority")]
    Unsupported,
    #[error(
        "the node's certificate is not from the client's authority; connect with the cluster's authority.pem"
    )]
    OtherAuthority,
    #[error("the node's certificate has expired, or is not valid yet; renew it, and check the clocks")]
    Expired,
    #[error("the certificate at that address has another name; check the addresses in the cluster file")]
    OtherName,
}
