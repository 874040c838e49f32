//! A record is committed only once every member of its lane, and at least `min_replicas`, has
//! synced it. The disks say who has, and not the servers.

use std::collections::BTreeMap;

use sennit_protocol::Server;
use sennit_wire::{Generation, NodeId, Position, Record, Stream};

pub struct Durability {
    /// For each region.
    min_replicas: Vec<usize>,
    synced_by: BTreeMap<(Stream, Position), Vec<NodeId>>,
    members: BTreeMap<(Stream, Generation), Vec<NodeId>>,
}

impl Durability {
    pub fn new(min_replicas: Vec<usize>) -> Self {
        Self { min_replicas, synced_by: BTreeMap::new(), members: BTreeMap::new() }
    }

    pub fn has(&self, node: NodeId, record: &Record) -> bool {
        self.synced_by
            .get(&(record.header().stream, record.position()))
            .is_some_and(|nodes| nodes.contains(&node))
    }

    /// It says yes if the generation's members were never seen.
    pub fn was_member(&self, node: NodeId, stream: Stream, generation: Generation) -> bool {
        self.members
            .get(&(stream, generation))
            .is_none_or(|members| members.is_empty() || members.contains(&node))
    }

    pub fn record_synced(&mut self, node: NodeId, record: &Record) {
        self.synced_by.entry((record.header().stream, record.position())).or_default().push(node);
    }

    /// `head` is the first to commit the record, and has done so in `generation`.
    pub fn judge(&mut self, head: NodeId, server: &Server, record: &Record, generation: Generation) {
        let stream = record.header().stream;
        let synced_by = self.synced_by.remove(&(stream, record.position())).unwrap_or_default();
        let members = self.members.entry((stream, generation)).or_insert_with(|| {
            // A head can commit and be deposed in one step. Then only the count can be judged.
            let route = server.report().routes.lanes.swap_remove(stream.lane.0.into());
            if route.generation == generation { route.replicas } else { Vec::new() }
        });
        assert!(
            synced_by.len() >= self.min_replicas[usize::from(stream.origin.0)]
                && members.iter().all(|member| synced_by.contains(member)),
            "R5: a record was committed before it was durable: n{head} committed {record:?} of {stream:?}, \
             which {synced_by:?} had synced, with members {members:?}"
        );
    }
}
