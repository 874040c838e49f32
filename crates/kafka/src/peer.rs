//! The program at the other end of a connection.

use std::net::IpAddr;

use parking_lot::Mutex;

/// A client, by the name that it gives in `ApiVersions`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Software {
    Java,
    Librdkafka,
    Franz,
    Sarama,
    Other,
}

impl Software {
    pub fn named(name: &str) -> Self {
        match name {
            "apache-kafka-java" => Self::Java,
            "kgo" => Self::Franz,
            "sarama" => Self::Sarama,
            // Its bindings for other languages have names of their own.
            _ if name.contains("rdkafka") || name.starts_with("confluent-kafka") => Self::Librdkafka,
            _ => Self::Other,
        }
    }
}

pub struct Peer {
    address: IpAddr,
    software: Mutex<Software>,
}

impl Peer {
    pub fn new(address: IpAddr) -> Self {
        Self { address: address.to_canonical(), software: Software::Other.into() }
    }

    pub fn note_software(&self, name: &str) {
        *self.software.lock() = Software::named(name);
    }

    pub fn software(&self) -> Software {
        *self.software.lock()
    }

    /// kafkajs and kafka-python come with only gzip.
    pub fn has_every_codec(&self) -> bool {
        self.software() != Software::Other
    }

    /// sarama sends no fetch from an offset that is below the earliest, and by default goes to the end instead.
    pub fn judges_offsets_itself(&self) -> bool {
        self.software() == Software::Sarama
    }

    /// As Kafka writes it.
    pub fn host(&self) -> String {
        format!("/{}", self.address)
    }
}
