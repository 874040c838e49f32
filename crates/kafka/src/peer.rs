//! The program at the other end of a connection.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};

/// Parts of the names of clients that come with all four codecs. kafkajs and kafka-python come with only gzip.
const WITH_EVERY_CODEC: [&str; 5] = ["apache-kafka-java", "confluent-kafka", "kgo", "rdkafka", "sarama"];

pub struct Peer {
    address: IpAddr,
    has_every_codec: AtomicBool,
}

impl Peer {
    pub fn new(address: IpAddr) -> Self {
        Self { address: address.to_canonical(), has_every_codec: false.into() }
    }

    /// Takes the name that the client gives in `ApiVersions`.
    pub fn note_software(&self, name: &str) {
        self.has_every_codec.store(WITH_EVERY_CODEC.iter().any(|it| name.contains(it)), Ordering::Relaxed);
    }

    pub fn has_every_codec(&self) -> bool {
        self.has_every_codec.load(Ordering::Relaxed)
    }

    /// As Kafka writes it.
    pub fn host(&self) -> String {
        format!("/{}", self.address)
    }
}
