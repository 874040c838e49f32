//! What a server says of itself: to the controller, to an operator, and to a simulator.

use std::ops::RangeInclusive;

use sennit_storage::Store;
use sennit_wire::{DiskReport, Epoch, Index, Lane, PROTOCOL_VERSION, ReplicaReport, Report, Stream};

use super::{Life, Server};
use crate::control::Health;
use crate::lane::Replica;
use crate::shipping::{Copies, Neighbours};

impl Server {
    fn disk_busy_ms(&self) -> u64 {
        self.writing_since.map_or(0, |since| (self.host.now - since).as_millis() as u64)
    }

    pub(super) fn health(&self) -> Health {
        let host = &self.host;
        let known = self
            .replicas
            .iter()
            .filter(|it| host.store.last(it.log().lane).index > 0 || it.as_head().is_some());
        Health {
            leaving: self.life != Life::Serving,
            disk_busy_ms: self.disk_busy_ms(),
            disk_full: host.is_disk_full(),
            delays_us: host.commit_delays.report(host.now),
            passing_ms: Vec::new(),
            lanes: known.map(|replica| replica.news(host, Copies::is_whole(host, replica.log()))).collect(),
        }
    }

    /// For a simulator's checks, which judge what a server holds and not only what it says.
    pub fn store(&self) -> &Store {
        &self.host.store
    }

    /// For a simulator's fault model: the records that this node may be about to delete.
    pub fn releasing(&self) -> Option<(Stream, RangeInclusive<Index>)> {
        self.history.releasing(self.host.now)
    }

    /// For a simulator's checks: whether it is a member of the lane that has seen its generation commit.
    pub fn is_member(&self, lane: Lane) -> bool {
        self.replicas[usize::from(lane.0)].serves_reads()
    }

    /// For a simulator's checks: the newest epoch of a remote stream that it reports as copied.
    pub fn reported_copy(&self, stream: Stream) -> Epoch {
        self.copies.closed(stream.lane).map_or(Epoch(0), |closed| closed[stream.origin])
    }

    /// For a simulator's checks: whether it would give out what it holds of the lane.
    pub fn is_verified(&self, lane: Lane) -> bool {
        self.replicas[usize::from(lane.0)].is_verified(&self.host)
    }

    pub fn report(&self) -> Report {
        let host = &self.host;
        let is_placed = |replica: &&Replica| {
            host.map.placement(replica.log().lane).is_some_and(|placement| placement.has_node(host.me.node))
        };
        let regions = Neighbours::reports(host);
        let admitted = regions.iter().filter(|region| !region.retired).map(|region| region.admitted);
        let admitted_by_all = admitted.min().unwrap_or(Epoch(u64::MAX));
        let describe = |replica: &Replica| ReplicaReport {
            learner: !Copies::is_whole(host, replica.log()),
            damaged: host.damaged.get(&replica.log().lane).cloned().unwrap_or_default(),
            copies: self.copies.reports(host, replica.log().lane),
            unshipped: replica.log().state.entry_times.0.report(admitted_by_all, host.wall_ms),
            ..replica.report(host)
        };
        Report {
            node: host.me.node,
            version: host.version(),
            max_version: PROTOCOL_VERSION,
            wall_ms: host.wall_ms,
            routes: host.map.routes(&host.cluster),
            controller: self.control.report(host),
            disk: DiskReport {
                busy_ms: self.disk_busy_ms(),
                full: host.is_disk_full(),
                ..host.store.report()
            },
            bucket: self.archiver.report(host),
            replicas: self.replicas.iter().filter(is_placed).map(describe).collect(),
            regions,
            history: self.history.report(&self.replicas),
            scheduler: host.scheduler.report(&self.batching),
            totals: host.totals.clone(),
            ..Report::default()
        }
    }
}
