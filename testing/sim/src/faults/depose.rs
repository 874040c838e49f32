//! Faults that have a lane move on without its head's knowing, and then give that head work.
//!
//! Each needs several things at once, which faults drawn one by one almost never bring together.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::Channel;
use sennit_wire::{Lane, NodeId, Origin};

use super::{FaultAction, Faults};
use crate::rng::{RngExt, ms};
use crate::{ClientId, Party, World};

const APPENDS_AT_DEPOSED: usize = 4;

impl Faults {
    /// Cuts off a head and perhaps a follower. Another lane's head may still reach both sides, and
    /// go on by the old map.
    pub(super) fn secede(&mut self, world: &mut World, region: Origin) -> Option<()> {
        let (mut inside, duration) = self.court(world, region)?;
        inside.truncate(self.random.pick(&[1, 2]));
        let heads =
            world.layout().data_lanes().filter_map(|lane| world.replicas(region, lane).first().copied());
        let heads: Vec<_> = heads.filter(|head| !inside.contains(head)).collect();
        let bridge = self.random.choice(heads).filter(|_| inside.len() == 1);
        bridge.into_iter().for_each(|bridge| deafen(world, bridge, duration));

        let outside =
            world.nodes_of(region).into_iter().filter(|it| !inside.contains(it) && Some(*it) != bridge);
        let outside: Vec<_> = outside.collect();
        inside.into_iter().for_each(|node| self.sever(world, Party::Node(node), &outside, duration));
        Some(())
    }

    /// Has all of a lane's members hand it over, while they hear no map. Only a seal can stop them.
    pub(super) fn exodus(&mut self, world: &mut World, region: Origin) -> Option<()> {
        let (members, duration) = self.court(world, region)?;
        for node in members {
            deafen(world, node, duration);
            world.leave(node);
            self.agenda.push(world.now() + duration + ms(1000), FaultAction::Evict(node));
        }
        Some(())
    }

    /// Picks a lane, and keeps a client loyal to its head. Returns the members, and for how long.
    fn court(&mut self, world: &mut World, region: Origin) -> Option<(Vec<NodeId>, Duration)> {
        let lanes = Vec::from_iter(world.layout().data_lanes());
        let lane = lanes[usize::from(self.random.u16(..lanes.len() as u16))];
        let (members, clients) = (world.replicas(region, lane), world.clients_of(region));
        let (head, loyal) = (*members.first()?, *self.random.choice(&clients)?);
        let timeout = world.shape.tuning.failure_timeout;
        let duration = ms(300) + 2 * timeout + self.random.up_to(2 * timeout);
        let others: Vec<_> = world.nodes_of(region).into_iter().filter(|node| *node != head).collect();
        self.sever(world, Party::Client(loyal), &others, duration);
        for client in clients.into_iter().flat_map(|client| [client; APPENDS_AT_DEPOSED]) {
            self.agenda
                .push(world.now() + self.random.up_to(duration), FaultAction::AppendAtDeposed(client, lane));
        }
        Some((members, duration))
    }

    fn sever(&mut self, world: &mut World, one: Party, others: &[NodeId], duration: Duration) {
        let links: Vec<_> =
            others.iter().flat_map(|&other| [(one, Party::Node(other)), (Party::Node(other), one)]).collect();
        links.iter().for_each(|(from, to)| world.cut(*from, *to));
        self.agenda.push(world.now() + duration, FaultAction::Mend { links, is_split: false });
    }

    /// Asks the lane for its end, or appends to it alone or with all the other lanes.
    pub(super) fn append_at_deposed(&mut self, world: &mut World, client: ClientId, lane: Lane) {
        if world.is_awake(client) {
            // The lowest shard of a lane's is its place among the data lanes.
            let lowest = u32::from(lane.0) - u32::from(lane.0 > world.cluster.lanes);
            let (session, shard) = (world.new_session_on(client), [lowest % world.cluster.shards]);
            let everywhere: Vec<_> =
                (0..world.cluster.shards.min(world.layout().data_lane_count() as u32)).collect();
            match self.random.u8(..3) {
                0 => _ = world.read(session, &shard, Start::End, Until::End),
                1 => _ = world.append(session, &shard),
                _ => _ = world.append(session, &everywhere),
            }
        }
    }
}

/// Holds up all that the controller says to the node, which goes on being heard.
fn deafen(world: &mut World, node: NodeId, duration: Duration) {
    for other in world.nodes_of(world.region_of(node)).into_iter().filter(|other| *other != node) {
        world.stall(other, node, Channel::Control, duration);
    }
}
