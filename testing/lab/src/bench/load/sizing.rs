//! How many threads a region's generator needs.
//!
//! An entry in a large batch is cheap. The costs are requests and packets, so they follow the clients as much as the rate.
//! The unit costs are measured ones, from journal/640.

const ENTRY_US: f64 = 0.8;
const REQUEST_US: f64 = 5.0;
const PACKET_US: f64 = 10.0;
/// A client's appends of one of a node's intervals share a request for each lane, and a packet for each node.
const INTERVALS_PER_S: f64 = 250.0;
/// A thread that is busier than this at the peak adds its own queue to the waits that it measures.
const BUSY_SHARE: f64 = 0.4;

/// What one region's generator must do at its peak.
pub struct Demand {
    pub appends_per_s: f64,
    /// Each atomic or guarded append is a request of its own.
    pub atomic_share: f64,
    pub clients: usize,
    pub lanes: usize,
    pub nodes: usize,
}

impl Demand {
    /// At most one for each client, since a client cannot be shared among threads.
    pub fn threads(&self) -> usize {
        let Self { appends_per_s, atomic_share, clients, lanes, nodes } = *self;
        let slots = |each: usize| (clients * each) as f64 * INTERVALS_PER_S;
        let requests =
            filled(slots(lanes), appends_per_s * (1.0 - atomic_share)) + appends_per_s * atomic_share;
        let packets = filled(slots(nodes), appends_per_s);
        let cores = (ENTRY_US * appends_per_s + REQUEST_US * requests + PACKET_US * packets) / 1e6;
        ((cores / BUSY_SHARE).ceil() as usize).clamp(1, clients)
    }
}

/// How many of the slots get at least one of the items, if each falls at random.
fn filled(slots: f64, items: f64) -> f64 {
    slots * (1.0 - (-items / slots).exp())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_that_cannot_batch_get_more_threads_for_the_same_rate() {
        let threads = |clients| {
            Demand { appends_per_s: 150_000.0, atomic_share: 0.0, clients, lanes: 16, nodes: 3 }.threads()
        };
        assert_eq!([1, 4, 5_000].map(threads), [1, 1, 6]);
    }
}
