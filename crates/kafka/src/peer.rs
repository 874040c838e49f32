//! The program at the other end of a connection.

use std::net::IpAddr;

pub struct Peer {
    address: IpAddr,
}

impl Peer {
    pub fn new(address: IpAddr) -> Self {
        Self { address: address.to_canonical() }
    }

    /// As Kafka writes it.
    pub fn host(&self) -> String {
        format!("/{}", self.address)
    }
}
