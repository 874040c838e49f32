//! The corners where the controller's forgetting could hurt a lane.

use std::collections::VecDeque;

use sennit_wire::{AdminCommand, Lane, NodeId, Request};

use super::process::{Effect, Event, Process, announcement, cluster, member, place};
use super::region::Region;
use crate::messages::{ControlMessage, Message, ReplicaMessage, ReplicationMessage};
use crate::state::ClusterMap;
use crate::timeouts::TICK;

/// A map that no disk had yet can be lost with the controller, after its head has sealed the old one.
#[test]
fn a_head_that_was_sealed_by_a_generation_which_no_map_names_asks_to_be_replaced() {
    let mut region = Region::new(&[&[0, 1]]);
    let generation = sennit_wire::Generation(region.map.lanes[0].generation().0 + 1);
    region.happen(
        0,
        Event::Peer(
            NodeId(2),
            Message::Replica(Lane(0), ReplicaMessage { generation, body: ReplicationMessage::Seal }),
        ),
    );
    let (ctx, replicas) = region.nodes[0].server.parts();
    assert_eq!(replicas[0].status(ctx, true).laggards, [NodeId(0)]);
}

/// A node that restarts without its disk has lost its promise. So it may act on the old controller's word again,
/// and be the only one to remember it.
#[test]
fn a_new_controller_hears_again_from_a_node_that_restarted_after_its_promise() {
    let cluster = cluster(3, 1);
    let start = |node, restarts| Process::start(&cluster, member(node, restarts), Default::default()).0;
    let mut nodes: Vec<_> = (0..3).map(|node| start(node, 0)).collect();
    let (mut queue, mut promises, mut late) = (VecDeque::new(), 0, ClusterMap::default());
    place(&mut late, Lane(0), vec![member(1, 1)]);
    nodes[0].step(Event::Request(Request::Admin { id: 0, command: AdminCommand::Found }));
    for _ in 0..50 {
        queue.extend((0..3).flat_map(|node| [(node, Event::Sync), (node, Event::Wait(TICK))]));
        while let Some((node, event)) = queue.pop_front() {
            for effect in nodes[usize::from(node)].step(event) {
                let Effect::Send(to, message) = effect else { continue };
                promises += usize::from(
                    node == 1 && matches!(message, Message::Control(ControlMessage::Promise(..))),
                );
                if node == 1 && promises == 1 {
                    (nodes[1], promises) = (start(1, 1), 2);
                    nodes[1].step(announcement(&late));
                }
                queue.push_back((to.0, Event::Peer(NodeId(node), message)));
            }
            let map = &nodes[0].server.parts().0.map;
            if !map.controllers.is_empty() {
                let mut replica_sets =
                    map.lanes.iter().flat_map(|lane| lane.earlier.iter().chain([&lane.replica_set]));
                return assert!(replica_sets.any(|replica_set| *replica_set == late.lanes[0].replica_set));
            }
        }
    }
    panic!("no controller was formed");
}
