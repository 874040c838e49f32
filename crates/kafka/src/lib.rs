//! A Kafka broker in each node. A region appears as one Kafka cluster, and a shard as a partition.
//!
//! It reaches the log only through the SDK's public API, with its caller's token. Any broker serves any partition, so
//! it holds nothing that a restart could lose.
//!
//! | Module | Its question |
//! |---|---|
//! | `frame`, `legacy`, `fetched` | How is a request read, and its answer written? |
//! | `failure` | Which of Kafka's codes stands for an error? |
//! | `bounds` | How much memory may a request cost? |
//! | `peer` | Where is its caller, and which client does it use? |
//! | `presence` | Is its caller still waiting? |
//! | `quota` | Must it wait for its token's quota? |
//! | `compression`, `batch` | How are records encoded? |
//! | `producer_ids` | How does an idempotent producer get its id? |
//! | `contact` | Is this broker in touch with its region? |
//! | `broker` | What do all connections share, and who is calling? |
//! | `listing` | How do many clients list topics in bounded memory? |
//! | `partition`, `source`, `metadata` | Which brokers, topics and partitions are there? |
//! | `topic_configs` | What does each of a topic's configs mean here? |
//! | `offset_map` | Which of Kafka's offsets stands for one of the log's? |
//! | `atomic` | Which copy of an atomic entry is primary, and how is each marked? |
//! | `in_flight` | Is a producer held back by its own limit? |
//! | `base_offset` | Which offset is a stored batch acknowledged with? |
//! | `produce` | How does a batch become entries? |
//! | `packing` | Which codec does a consumer get? |
//! | `window`, `read_ahead` | How do entries become batches, and in how much memory? |
//! | `time_index` | Which record is the first since a time? |
//! | `cursor`, `log_start`, `fetch`, `list_offsets` | How does a consumer find its place, and read on? |
//! | `admin` | How are topics created, configured and trimmed? |
//! | `group` | How do consumers share partitions, and keep their places? |
//! | `sasl` | Which token does a caller have? |
//! | `api` | Which requests are understood, and who handles each? |
//! | `connection` | In what order are a connection's requests handled and answered? |

mod admin;
mod api;
mod atomic;
mod base_offset;
mod batch;
mod bounds;
mod broker;
mod compression;
mod config_refresh;
mod connection;
mod contact;
mod cursor;
mod failure;
mod fetch;
mod fetched;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod group;
mod in_flight;
mod legacy;
mod list_offsets;
mod listing;
mod log_start;
mod metadata;
mod offset_map;
mod packing;
mod partition;
mod peer;
mod presence;
mod produce;
mod producer_ids;
mod quota;
mod read_ahead;
mod renumbering;
mod sasl;
mod source;
mod time_index;
mod topic_configs;
mod unacknowledged;
mod window;

use std::net::TcpListener;
use std::rc::Rc;
use std::sync::Arc;

use sennit_gateway::{Balancer, Clients, Host, Loads, accept};
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use self::broker::Broker;
pub use self::broker::Options;
use self::connection::{Connection, Thread};
pub use sennit::kafka_groups::stored::Hazard;

pub use self::group::{accepts, forget_losses, move_group, set_accepts};

pub const THREAD_NAME: &str = "kafka";

/// The work of one of a broker's threads.
pub struct BrokerThread {
    broker: Arc<Broker>,
    number: usize,
    loads: Arc<Loads>,
    inboxes: Vec<mpsc::UnboundedSender<Connection>>,
    inbox: mpsc::UnboundedReceiver<Connection>,
    /// Only the first has it.
    listener: Option<TcpListener>,
}

/// Makes a broker of so many threads. The caller must run them all.
pub fn threads(
    host: Arc<dyn Host>,
    listener: TcpListener,
    options: Options,
    count: usize,
) -> Vec<BrokerThread> {
    let (broker, loads) = (Arc::new(Broker::new(host, options)), Arc::new(Loads::new(count)));
    let (inboxes, receivers): (Vec<_>, Vec<_>) = (0..count).map(|_| mpsc::unbounded_channel()).unzip();
    let mut listener = Some(listener);
    let thread = |(number, inbox)| BrokerThread {
        broker: broker.clone(),
        number,
        loads: loads.clone(),
        inboxes: inboxes.clone(),
        inbox,
        listener: listener.take(),
    };
    receivers.into_iter().enumerate().map(thread).collect()
}

impl BrokerThread {
    /// Serves Kafka's clients for ever. It must run in a local runtime.
    pub async fn serve(self) {
        let Self { broker, number, loads, inboxes, mut inbox, listener } = self;
        let thread = Rc::new(Thread {
            clients: Arc::new(Clients::new(broker.host.clone(), broker::adjust)),
            readers: Rc::default(),
            stalls: Default::default(),
            balancer: Balancer::new(number, loads),
            inboxes,
            broker,
        });
        let callers = async {
            let Some(listener) = listener else { return };
            let greet = |tcp, address, slot| connection::greet(thread.clone(), tcp, address, slot);
            tokio::join!(accept(listener, greet), thread.broker.groups.sweep());
        };
        let moved_here = async {
            while let Some(connection) = inbox.recv().await {
                spawn_local(connection.serve(thread.clone()));
            }
        };
        tokio::join!(callers, moved_here, thread.clients.close_revoked(), thread.stalls.watch());
    }
}
