//! The corners where the controller's forgetting could hurt a lane.

use std::collections::VecDeque;

use sennit_wire::{AdminCommand, Lane, NodeId, Request};

use super::process::{Effect, Event, Process, announcement, cluster, member, place};
use super::region::Region;
use super::requests::batch;
use crate::messages::{
    ConnectionId, ControlMessage, Input, Message, Now, ReplicaMessage, ReplicationMessage,
};
use crate::state::ClusterMap;
use crate::timeouts::{DELAY_SAMPLE_PERIOD, TICK};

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

/// BUG-158. The controller finds slow nodes by these delays, and in a quiet region there are no others to outweigh them.
#[test]
fn the_time_that_a_member_takes_to_join_is_not_reported_as_a_commit_delay() {
    let mut region = Region::new(&[&[0, 1]]);
    for _ in 0..4 {
        region.place(0, &[0, 1]);
        region.run();
        region.place(0, &[0, 2]);
        region.run();
        region.wait(2 * DELAY_SAMPLE_PERIOD);
    }
    let (ctx, replicas) = region.nodes[0].server.parts();
    assert!(replicas[0].as_head().is_some() && ctx.tip(Lane(0)).position.index >= 8);
    assert!(ctx.health.commit_delays.report(ctx.now).iter().all(|delay| delay.member == NodeId(0)));
}

/// BUG-300. The head cannot see what fills a follower's link, so the follower has to say.
#[test]
fn a_small_record_is_no_commit_delay_while_a_client_fills_the_followers_link() {
    for is_link_busy in [false, true] {
        let mut region = Region::new(&[&[0, 1]]);
        for serial in 0..8 {
            for _ in 0..3 {
                if is_link_busy {
                    let server = &mut region.nodes[1].server;
                    let now = Now { time: server.parts().0.now, wall_ms: 0 };
                    server.handle(now, Input::RequestPart(ConnectionId(2)));
                }
                region.wait(TICK);
            }
            region.stamp(&batch(0, serial));
        }
        let (ctx, _) = region.nodes[0].server.parts();
        let is_judged =
            ctx.health.commit_delays.report(ctx.now).iter().any(|delay| delay.member == NodeId(1));
        assert_eq!(is_judged, !is_link_busy);
    }
}
