//! Ports for nodes, which must stay ours while a node is down and while other clusters start.
//!
//! A node binds its own TCP port, so we cannot hold that. We hold the UDP port of the same number
//! as a lease: every local cluster honours it, and the system frees it however we die.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::net::TcpSocket;

use super::{ClusterError, eventually};

/// Below the ports that most systems give to outgoing connections, which honour no lease.
const USUAL_PORTS: Range<u16> = 22_000..22_900;

static SEARCHED: LazyLock<Range<u16>> = LazyLock::new(|| {
    ports_below(&fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default())
});

/// The usual ports that are below Linux's range for outgoing connections, unless that leaves too few.
fn ports_below(outgoing: &str) -> Range<u16> {
    let first = outgoing.split_whitespace().next().and_then(|it| it.parse().ok());
    let end = first.filter(|it| (USUAL_PORTS.start + 1000..USUAL_PORTS.end).contains(it));
    USUAL_PORTS.start..end.unwrap_or(USUAL_PORTS.end)
}

/// The nodes of a cluster whose owner was just killed may take a moment to die.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Ports {
    next: u16,
    /// Whether the user chose the ports, so that none may be skipped.
    exact: bool,
    leases: Vec<UdpSocket>,
}

impl Ports {
    pub fn counting_from(first: Option<u16>) -> Self {
        let next = first.unwrap_or_else(|| fastrand::u16(SEARCHED.clone()));
        Self { next, exact: first.is_some(), leases: Vec::new() }
    }

    pub fn take_next(&mut self) -> Result<SocketAddr, ClusterError> {
        if self.exact {
            return self.take(self.next);
        }
        let first = self.next.clamp(SEARCHED.start, SEARCHED.end);
        let port = (first..SEARCHED.end).chain(SEARCHED.start..first).find(|port| self.lease(*port));
        port.map(loopback).ok_or(ClusterError::NoPorts)
    }

    /// Takes `wanted` if it is free at this moment, and otherwise the next that is.
    pub fn take_preferring(&mut self, wanted: Option<u16>) -> Result<SocketAddr, ClusterError> {
        let next = self.next;
        let taken = wanted.filter(|port| self.lease(*port));
        self.next = next;
        taken.map_or_else(|| self.take_next(), |port| Ok(loopback(port)))
    }

    pub fn take(&mut self, port: u16) -> Result<SocketAddr, ClusterError> {
        let leased = port != 0 && eventually(RELEASE_TIMEOUT, || self.lease(port));
        if leased { Ok(loopback(port)) } else { Err(ClusterError::PortInUse(port)) }
    }

    fn lease(&mut self, port: u16) -> bool {
        let Ok(lease) = UdpSocket::bind(loopback(port)) else { return false };
        // This binds as a node will, but never listens, so that it cannot get in the node's way.
        let trial = TcpSocket::new_v4()
            .and_then(|socket| socket.set_reuseaddr(true).and(socket.bind(loopback(port))));
        if trial.is_err() {
            return false;
        }
        self.leases.push(lease);
        self.next = port.wrapping_add(1);
        true
    }
}

pub(super) fn is_listening(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, Duration::from_secs(1)).is_ok()
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ports_are_kept_clear_of_outgoing_connections() {
        assert_eq!(ports_below("16384\t32767\n"), 10_000..16_384);
        assert_eq!(["32768\t60999\n", "1024\t65535\n", ""].map(ports_below), [USUAL_PORTS; 3]);
    }

    #[test]
    fn clusters_that_search_from_the_same_place_at_once_share_no_port() {
        let search = || {
            let mut ports = Ports { next: SEARCHED.end - 20, ..Ports::counting_from(None) };
            let taken: Vec<_> = (0..10).map(|_| ports.take_next().unwrap()).collect();
            (ports, taken)
        };
        let searches: Vec<_> = (0..8).map(|_| std::thread::spawn(search)).collect();
        let found: Vec<_> = searches.into_iter().map(|search| search.join().unwrap()).collect();
        assert_eq!(found.iter().flat_map(|(_, taken)| taken).collect::<BTreeSet<_>>().len(), 80);
    }
}
