//! A Kafka broker in each node. A region appears as one Kafka cluster, and a shard as a partition.
//!
//! It reaches the log only through the SDK's public API, with its caller's token. Any broker serves any partition, so
//! it holds nothing that a restart could lose.
//!
//! | Module | Its question |
//! |---|---|
//! | `frame` | How is a request read, and its answer written? |
//! | `failure` | Which of Kafka's codes stands for an error? |
//! | `compression`, `batch` | How are records encoded? |
//! | `producer_ids` | How does an idempotent producer get its id? |
//! | `broker` | What do all connections share, and who is calling? |
//! | `partition`, `source`, `metadata` | Which brokers, topics and partitions are there? |
//! | `in_flight` | Is a producer held back by its own limit? |
//! | `produce` | How does a batch become entries? |
//! | `window`, `read_ahead` | How do entries become batches, and in how much memory? |
//! | `cursor`, `fetch`, `list_offsets` | How does a consumer find its place, and read on? |
//! | `admin` | How are topics created, configured and trimmed? |
//! | `group` | How do consumers share partitions, and keep their places? |
//! | `sasl` | Which token does a caller have? |
//! | `api` | Which requests are understood, and who handles each? |
//! | `connection` | In what order are a connection's requests handled and answered? |

mod admin;
mod api;
mod batch;
mod broker;
mod compression;
mod connection;
mod cursor;
mod failure;
mod fetch;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod group;
mod in_flight;
mod list_offsets;
mod metadata;
mod partition;
mod produce;
mod producer_ids;
mod read_ahead;
mod sasl;
mod source;
mod window;

use std::net::TcpListener;
use std::rc::Rc;
use std::sync::Arc;

use sennit_gateway::{Host, accept};
use tracing::debug;

use self::broker::Broker;
pub use self::broker::Options;
use self::cursor::Readers;
pub use self::group::move_group;

pub const THREAD_NAME: &str = "kafka";

/// Serves Kafka's clients for ever. It must run in a local runtime.
pub async fn serve(host: Arc<dyn Host>, listener: TcpListener, options: Options) {
    let broker = Arc::new(Broker::new(host, options));
    let readers = Rc::<Readers>::default();
    let callers = accept(listener, |tcp, address, slot| {
        let connection = connection::serve(broker.clone(), readers.clone(), tcp, slot);
        async move {
            if let Err(error) = connection.await {
                debug!(%address, "closed a Kafka connection: {error:#}");
            }
        }
    });
    tokio::join!(callers, broker.clients.close_revoked(), broker.groups.sweep());
}
