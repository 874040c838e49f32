//! Lanes that move again and again, in one seed of four, with the seed's other faults aimed at the repairs,
//! releases and merges that follow. Otherwise a lane moves a few times at most, and seldom off all its first nodes.

use std::time::Duration;

use fastrand::Rng;
use sennit_wire::{Lane, NodeId, Origin};

use super::{Fault, FaultAction, Faults};
use crate::rng::{RngExt, ms};
use crate::{SessionId, Shape, World, transcript};

/// The region whose lanes roam.
const REGION: Origin = Origin(0);
const MOVES: &[Fault] =
    &[Fault::Drain, Fault::Evacuation, Fault::Evacuation, Fault::SickDisk, Fault::SickLink];
const AMBUSHES: &[Fault] = &[Fault::Wipe, Fault::PowerLoss, Fault::Crash, Fault::Stall, Fault::Pause];
const AMBUSHED_MARKS: [&str; 4] = [
    "a gap was filled from a peer",
    "a node took a lane's state in order to repair its history",
    "a small range was merged into its neighbours",
    "a surplus copy was released",
];

pub struct Roaming;

impl Roaming {
    pub const LENGTH: Duration = ms(6000);

    pub fn is_in(seed: u64) -> bool {
        seed % 4 == 1
    }

    /// Gives the region nodes enough for a lane to leave all of its members.
    pub fn prepare(random: &mut Rng, shape: &mut Shape, mix: &mut Vec<Fault>) {
        let mut sizes: Vec<_> = shape.cluster.regions.iter().map(|it| it.nodes.len() as u16).collect();
        sizes.truncate(random.pick(&[2, 2, 3]));
        sizes[0] = random.pick(&[5, 6, 6, 7]);
        shape.cluster = Shape::of(&sizes, shape.cluster.lanes.min(2), shape.cluster.shards).cluster;
        let zones = random.pick(&[0, 0, 2, 3]);
        for node in shape.cluster.regions[0].nodes.iter_mut().filter(|_| zones > 0) {
            node.zone = format!("zone-{}", random.u8(..zones));
        }
        mix.extend([random.pick(AMBUSHES), random.pick(AMBUSHES)]);
    }
}

impl Faults {
    pub fn begin_roaming(&mut self, world: &mut World) {
        (self.focus, self.aimed_faults) = (REGION, self.random.pick(&[0, 5, 15]));
        AMBUSHED_MARKS.into_iter().for_each(transcript::assert_is_mark);
        self.ambushed_marks = AMBUSHED_MARKS.into();
        self.mean_gap = self.mean_gap.max(ms(self.random.pick(&[300, 1500])));
        self.lifetimes = vec![ms(200), ms(1500), ms(3000)];
        self.agenda.push(world.now(), FaultAction::Move);
        for region in world.regions() {
            let session = world.new_session(region);
            self.agenda.push(world.now(), FaultAction::Append(session));
        }
    }

    pub(super) fn force_a_move(&mut self, world: &mut World) {
        let Some(node) = self.random.choice(world.nodes_of(REGION)) else { return };
        let fault = self.random.pick(MOVES);
        self.inject(world, fault, node);
        self.agenda.push(world.now() + self.random.up_to(ms(1500)), FaultAction::Move);
    }

    /// Each move should leave some records behind, and only a lane that commits can show a member to be slow.
    pub(super) fn keep_appending(&mut self, world: &mut World, session: SessionId) {
        if world.is_awake(world.client_of(session)) {
            world.append(session, &[self.random.u32(..world.cluster.shards)]);
        }
        let longest = ms(if world.home_of(session) == REGION { 60 } else { 200 });
        self.agenda.push(world.now() + self.random.up_to(longest), FaultAction::Append(session));
    }

    /// Drains all the members of one of the node's region's lanes.
    pub(super) fn evacuate(&mut self, world: &mut World, node: NodeId) {
        let (region, lane) =
            (world.region_of(node), Lane(self.random.u16(..world.layout().lane_count() as u16)));
        for member in world.replicas(region, lane) {
            self.drain(world, member);
        }
    }
}
