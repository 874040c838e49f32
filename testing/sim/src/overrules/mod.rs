//! The family `overrules`: lanes are overruled as they split.
//!
//! One seed in three [loses nothing](whole) by that, so the usual workload runs, under all of the usual checks and the
//! checker of histories. The others [roll disks back](lossy), between restores and changes of regions, against a [model].
//!
//! See journal/760.

mod lossy;
mod model;
mod whole;

use sennit_wire::{AdminCommand, Lane, Origin};

use crate::{Tally, World};

/// The region whose lanes are overruled. It has enough nodes for its controller to outlive a lane's.
const EAST: Origin = Origin(0);

pub fn run(seed: u64, choices: &mut String, tally: &mut Tally) {
    match seed % 3 {
        0 => whole::run(seed, choices, tally),
        _ => lossy::run(seed, choices, tally),
    }
}

/// Overrules each lane that `status` says is waiting, and returns those.
fn overrule_waiting_lanes(world: &mut World) -> Vec<Lane> {
    let (status, east) = (world.status(), world.cluster.regions[0].name.clone());
    let lanes = status.lanes.iter().chain(&status.epoch_lanes);
    let waiting =
        Vec::from_iter(lanes.filter(|it| it.region == east && it.waiting.is_some()).map(|it| Lane(it.lane)));
    waiting.iter().for_each(|lane| world.order(EAST, AdminCommand::Overrule(*lane)));
    waiting
}

/// As the manual says, after an overrule of the epoch lane.
fn confirm_settings(world: &mut World) {
    world.change_settings(EAST, false, |_| {}).expect("they are as they were");
}

/// A parent, a child, a lane that is only placed so far, or the epoch lane.
fn pick_lane(world: &World, random: &mut fastrand::Rng) -> Lane {
    let placed = world
        .nodes_of(EAST)
        .into_iter()
        .filter_map(|node| Some(world.server(node)?.report().routes.lanes.len()));
    Lane(random.usize(..placed.max().unwrap_or(0).max(1)) as u16)
}

fn count_overrule(world: &World, lane: Lane, tally: &mut Tally) {
    let kind = match lane.cmp(&world.layout().epoch_lane()) {
        std::cmp::Ordering::Less => "founding lanes overruled",
        std::cmp::Ordering::Equal => "epoch lanes overruled",
        std::cmp::Ordering::Greater => "added lanes overruled",
    };
    tally.add_evidence(kind, 1);
}
