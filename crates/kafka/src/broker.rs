//! What all of a broker's connections share, and what one of them knows of its caller.

use std::sync::Arc;
use std::time::Duration;

use sennit::{Client, ClientOptions, ConnectError};
use sennit_gateway::{Clients, Credentials, Holder, Host, Meter, Pool, file_limit};

use crate::contact::Contact;
use crate::group::Coordinators;
use crate::listing::{AllTopics, MAX_LISTING_BYTES};
use crate::peer::Peer;
use crate::presence::Presence;
use crate::producer_ids::ProducerIds;
use crate::time_index::TimeIndexes;
use crate::unacknowledged::Unacknowledged;

const MAX_CONNECTIONS: u64 = 50_000;
/// Connections may hold one in this many of the files that the process may open.
const FILES_PER_CONNECTION: u64 = 2;
/// For requests that are arriving, or have yet to be answered.
const MAX_REQUEST_BYTES: usize = 256 << 20;
/// For what requests grow by when they are decoded, and for answers to other requests than fetches.
const MAX_EXPANDED_BYTES: usize = 256 << 20;
/// For what compressed batches grow by, until they have been submitted.
const MAX_DECOMPRESSED_BYTES: usize = 256 << 20;
/// For fetched records that their consumers have yet to take.
const MAX_ANSWER_BYTES: usize = 256 << 20;
/// Each partition that a connection fetches has one. A merged topic has [more](crate::source::Source::for_reading).
const MAX_CURSORS: usize = 16_384;
/// Of the merged topics whose offsets are being searched for, at about 2 KiB each.
pub const MAX_SEARCHED_SHARDS: usize = 65_536;
/// For records that have been read for consumers that are behind. Each such partition reserves 5 MiB, and the rest wait their turn.
const MAX_READ_AHEAD_BYTES: usize = 768 << 20;
/// How far each cursor's reader fetches ahead. A page is a quarter of this, and each page wakes four threads.
const READER_BYTES: usize = 2 << 20;
/// Kafka's clients wait 30 s by default, so they get our answer before they give up.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Whether a client's request for a topic's metadata may create it.
    pub creates_topics: bool,
    /// How many a topic gets unless its client says.
    pub partitions: u32,
    /// How many replicas the region keeps of each shard, and the fewest that may acknowledge an entry.
    pub replicas: usize,
    pub min_replicas: usize,
}

pub struct Broker {
    pub host: Arc<dyn Host>,
    pub options: Options,
    pub contact: Contact,
    pub groups: Coordinators,
    pub connections: Arc<Pool>,
    pub request_bytes: Arc<Pool>,
    pub expanded_bytes: Arc<Pool>,
    pub decompressed_bytes: Arc<Pool>,
    pub answer_bytes: Arc<Pool>,
    pub listing_bytes: Arc<Pool>,
    pub cursors: Arc<Pool>,
    pub searched_shards: Arc<Pool>,
    pub read_ahead_bytes: Arc<Pool>,
    pub all_topics: AllTopics,
    pub producer_ids: ProducerIds,
    pub time_indexes: TimeIndexes,
}

impl Broker {
    pub fn new(host: Arc<dyn Host>, options: Options) -> Self {
        let max_connections = MAX_CONNECTIONS.min(file_limit() / FILES_PER_CONNECTION) as usize;
        Self {
            contact: Contact::default(),
            groups: Coordinators::new(host.clone()),
            connections: host.pool("kafka_connections", max_connections),
            request_bytes: host.pool("kafka_request_bytes", MAX_REQUEST_BYTES),
            expanded_bytes: host.pool("kafka_expanded_bytes", MAX_EXPANDED_BYTES),
            decompressed_bytes: host.pool("kafka_decompressed_bytes", MAX_DECOMPRESSED_BYTES),
            answer_bytes: host.pool("kafka_answer_bytes", MAX_ANSWER_BYTES),
            listing_bytes: host.pool("kafka_listing_bytes", MAX_LISTING_BYTES),
            cursors: host.pool("kafka_cursors", MAX_CURSORS),
            searched_shards: host.pool("kafka_searched_shards", MAX_SEARCHED_SHARDS),
            read_ahead_bytes: host.pool("kafka_read_ahead_bytes", MAX_READ_AHEAD_BYTES),
            all_topics: AllTopics::default(),
            producer_ids: ProducerIds::new(host.me().id),
            time_indexes: TimeIndexes::default(),
            options,
            host,
        }
    }
}

pub fn adjust(options: ClientOptions) -> ClientOptions {
    options.timeout(REQUEST_TIMEOUT).tune(|tuning| {
        tuning.reader_bytes = READER_BYTES;
        tuning.has_room_for_held_entries = false;
        tuning.min_window_bytes = READER_BYTES;
        tuning.has_precise_timer = true;
        // Nobody could tell this client to connect again.
        tuning.stops_on_rollback = false;
    })
}

/// A connection that has authenticated.
pub struct Caller {
    pub broker: Arc<Broker>,
    /// Those of the thread that serves it.
    pub clients: Arc<Clients>,
    pub peer: Arc<Peer>,
    pub presence: Presence,
    pub credentials: Credentials,
    pub holder: Holder,
    pub unacknowledged: Arc<Unacknowledged>,
}

impl Caller {
    /// False once its token has been revoked.
    pub fn is_in_force(&self) -> bool {
        self.broker.host.is_valid(&self.credentials.authorization.fingerprint)
    }

    /// Whether it has hung up, or may have done so unheard. The connection then takes no more requests.
    pub fn has_gone(&self) -> bool {
        self.presence.has_gone(|| self.clients.connected(&self.credentials.authorization.fingerprint))
    }

    pub fn meter(&self) -> &Meter {
        &self.credentials.authorization.meter
    }

    pub async fn client(&self) -> Result<Client, ConnectError> {
        self.clients.get(&self.credentials).await
    }
}
