//! Which clients change threads, and where they go.
//!
//! Signal: the CPU time of each network thread, and each client's share of its reads and writes.
//! Action: a thread that stays over 60% busy gives the least busy thread for clients half of the difference, heaviest clients
//!         first. A [heavy reader](super::heavy_reader) leaves the thread that carries replication at any load. Others
//!         return to the thread on which they began, once it has room.
//! Why:    a few hundred busy clients fill a core. But each thread in use costs its own wake-ups, so a light load must stay
//!         on as few as it began on.
//! See:    journal/722, and the counter `sennit_moved_clients`.

use std::cmp::Reverse;

use sennit_protocol::ConnectionId;

/// Above this share of a core, requests begin to queue for a thread.
pub const BUSY_CORES: f64 = 0.6;

/// A smaller difference between two threads is not worth a move.
const LEAST_DIFFERENCE_CORES: f64 = 0.2;

/// Clients return to a thread until it is this busy. That is far enough below [`BUSY_CORES`] for them to stay.
const ROOMY_CORES: f64 = 0.4;

/// A move takes several system calls on each thread, for which their other clients wait.
pub const MAX_MOVES: usize = 256;

/// A read or a write costs as much as copying this many bytes.
const CALL_BYTES: usize = 16 << 10;

/// What one read or write of so many bytes adds to a client's work.
pub fn work_of(bytes: usize) -> u64 {
    (CALL_BYTES + bytes) as u64
}

/// A client, and its share of its thread's load.
#[derive(Clone, Copy)]
pub struct Share {
    pub client: ConnectionId,
    pub cores: f64,
}

/// Divides a thread's load among its clients, by their work. The heaviest come first, and the idle are left out.
pub fn shares(cores: f64, mut work: Vec<(ConnectionId, u64)>) -> Vec<Share> {
    work.retain(|(_, work)| *work > 0);
    work.sort_unstable_by_key(|(_, work)| Reverse(*work));
    let total: u64 = work.iter().map(|(_, work)| work).sum();
    work.into_iter()
        .map(|(client, work)| Share { client, cores: cores * work as f64 / total as f64 })
        .collect()
}

/// Those that should leave a busy thread for another. One that would only make that the busier of the two stays.
pub fn to_shed(shares: Vec<Share>, own_cores: f64, other_cores: f64) -> Vec<Share> {
    let difference = own_cores - other_cores;
    let mut room = if difference < LEAST_DIFFERENCE_CORES { 0.0 } else { difference / 2.0 };
    let mut leaving = Vec::new();
    for share in shares {
        if share.cores <= room && leaving.len() < MAX_MOVES {
            room -= share.cores;
            leaving.push(share);
        }
    }
    leaving
}

/// Whether a client may return to a thread that is so busy.
pub fn may_return(share: Share, home_cores: f64) -> bool {
    home_cores + share.cores <= ROOMY_CORES
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shed(work: &[u64], own_cores: f64, other_cores: f64) -> Vec<u64> {
        let shares = shares(own_cores, (0..).map(ConnectionId).zip(work.iter().copied()).collect());
        to_shed(shares, own_cores, other_cores).iter().map(|it| it.client.0).collect()
    }

    #[test]
    fn the_fewest_clients_move_that_even_out_two_threads() {
        assert_eq!(shed(&[5, 30, 25, 0, 40], 1.0, 0.05), [4, 0]);
        assert_eq!(shed(&[90, 6, 4], 1.0, 0.0), [1, 2]);
        assert!(shed(&[1; 100], 0.9, 0.8).is_empty());
        assert_eq!(shed(&[1; 5000], 0.9, 0.0).len(), MAX_MOVES);
        assert!(shed(&[0; 3], 0.9, 0.0).is_empty());
    }
}
