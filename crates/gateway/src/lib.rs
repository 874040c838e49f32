//! What a node's ports share.
//!
//! A *gateway* serves another protocol, such as HTTP or Kafka's, from inside a node. It reaches the log as any program
//! does, through the SDK and with its caller's token, so it can neither break a promise nor exceed a grant. The one
//! exception is [`Host::own_client_options`].
//!
//! | A gateway needs | And gets it from |
//! |---|---|
//! | Its node's identity, TLS and tokens | [`Host`] |
//! | Connections, with a bound on those that have yet to authenticate | [`accept`] |
//! | Bounds on what callers hold, shared fairly among tokens | [`Pool`] |
//! | Its thread's time, shared likewise | [`take_turns`] |
//! | More threads while one is too few | [`Balancer`] |
//! | Each token's quotas | [`Meter`] |
//! | To know which requests may have been given up | [`Stalls`] |
//! | To withdraw the appends of a caller that has gone | [`Departure`] |
//! | To drop its other changes | [`while_awaited`] |
//! | An SDK client for each token | [`Clients`] |

mod abandonment;
mod balance;
mod clients;
mod departure;
mod descriptors;
mod fair_lock;
mod handshakes;
mod host;
mod meter;
mod pool;
mod refusals;
mod stalls;
mod turns;

pub use abandonment::{may_have_left, while_awaited};
pub use balance::{Balancer, Loads};
pub use clients::Clients;
pub use departure::Departure;
pub use descriptors::{file_limit, has_files_to_spare};
pub use handshakes::{HandshakeSlot, accept};
pub use host::{Authorization, Credentials, Fingerprint, Host, KAFKA_GROUPS_TOPIC};
pub use meter::{Loan, MAX_CREDIT, Meter, Passage, Traffic};
pub use pool::{Holder, Permit, Pool, PoolMetrics};
pub use refusals::Refusals;
pub use sennit::machine::CALLERS_PATIENCE;
pub use sennit_transport::Socket;
pub use stalls::{BACKLOG_TIME, Stalls};
pub use turns::take_turns;
