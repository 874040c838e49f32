//! The program at the other end of a connection.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};

/// These come with all four codecs, as librdkafka does. kafkajs and kafka-python come with only gzip.
const WITH_EVERY_CODEC: [&str; 3] = ["apache-kafka-java", "kgo", "sarama"];

/// Its bindings for other languages have names of their own.
pub fn is_librdkafka(software: &str) -> bool {
    software.contains("rdkafka") || software.starts_with("confluent-kafka")
}

pub struct Peer {
    address: IpAddr,
    has_every_codec: AtomicBool,
    is_sarama: AtomicBool,
}

impl Peer {
    pub fn new(address: IpAddr) -> Self {
        Self { address: address.to_canonical(), has_every_codec: false.into(), is_sarama: false.into() }
    }

    /// Takes the name that the client gives in `ApiVersions`.
    pub fn note_software(&self, name: &str) {
        self.is_sarama.store(name == "sarama", Ordering::Relaxed);
        self.has_every_codec
            .store(is_librdkafka(name) || WITH_EVERY_CODEC.contains(&name), Ordering::Relaxed);
    }

    pub fn has_every_codec(&self) -> bool {
        self.has_every_codec.load(Ordering::Relaxed)
    }

    /// sarama sends no fetch from an offset that is below the earliest, and by default goes to the end instead.
    pub fn judges_offsets_itself(&self) -> bool {
        self.is_sarama.load(Ordering::Relaxed)
    }

    /// As Kafka writes it.
    pub fn host(&self) -> String {
        format!("/{}", self.address)
    }
}
