//! The recipes of `docs/OPERATIONS.md`, as lists of steps. [`Operator`](super::Operator) follows them.
//!
//! See journal/80.

use std::time::Duration;

use fastrand::Rng;
use sennit_wire::{AdminCommand, NodeId, Origin};

use crate::World;
use crate::rng::{RngExt, ms};
use crate::world::NodeRole;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recipe {
    AddNode,
    DrainAndForget,
    DrainAndEnlist,
    RollingRestart,
    /// A machine is replaced at the same address, with an empty disk.
    ReplaceDisk,
    /// A machine is replaced by a node at another address, and forgotten.
    ReplaceNode,
    /// Every disk of a region is replaced in turn, with a wait for health after each.
    ReplaceEveryDisk,
    /// A node is restored from an old copy of its disk.
    RestoreNode,
    /// A region starts with none of its disks mounted, and later with all of them.
    UnmountDisks,
    /// After a power cut one node stays down, and is excluded until it returns.
    ExcludeNode,
    /// A whole region is restored from snapshots. It must stop, and is then retired.
    RestoreRegion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// `sennit status --wait`.
    AwaitHealth,
    /// The wait with which `sennit admin drain` ends.
    AwaitDrained(NodeId),
    Wait(Duration),
    Give(AdminCommand),
    AddNode,
    /// Asks for a clean shutdown.
    Leave(NodeId),
    /// Kills the process if it has not left in time, as systemd does.
    AwaitExit(NodeId),
    Start(NodeId),
    Wipe(NodeId),
    Destroy(NodeId),
    BackUp(NodeId),
    Restore(NodeId),
    CutPower(NodeId),
    /// Leaves a stopped node an empty disk, and nothing on its way to it.
    Unmount(NodeId),
    /// The wait with which `sennit admin exclude` ends.
    AwaitServing,
    /// Until the other regions have admitted entries of every lane that are in no backup.
    AwaitShipped,
    /// Restarts the whole region on its backups. No check watches it from then on, nor has it any clients.
    RollBackRegion,
    /// Until every node says that the region has lost entries.
    AwaitStopped,
    RetireRegion,
}

impl Recipe {
    pub const ALL: [Self; 11] = [
        Self::AddNode,
        Self::DrainAndForget,
        Self::DrainAndEnlist,
        Self::RollingRestart,
        Self::ReplaceDisk,
        Self::ReplaceNode,
        Self::ReplaceEveryDisk,
        Self::RestoreNode,
        Self::UnmountDisks,
        Self::ExcludeNode,
        Self::RestoreRegion,
    ];

    /// `None` if the region has too few nodes or replicas for the recipe, or no machine to add.
    pub fn steps(self, world: &World, region: Origin, random: &mut Rng) -> Option<Vec<Step>> {
        use Step::*;
        let mut nodes = world.nodes_of(region);
        random.shuffle(&mut nodes);
        let (node, replicas) = (*nodes.first()?, usize::from(world.shape.tuning.replicas));
        let min_replicas = usize::from(world.shape.tuning.min_replicas);
        let can_add = world.node(world.spare_of(region)).role == NodeRole::Spare;
        let can_drain = nodes.len() > replicas;
        let can_lose_a_disk = nodes.len().min(replicas) > 1;

        let each = |step: fn(NodeId) -> Step| nodes.iter().copied().map(step);
        let restart = |node| [Leave(node), AwaitExit(node), Start(node)];
        let drain = [Give(AdminCommand::Drain(node)), AwaitDrained(node)];
        let (enlist, forget) = (Give(AdminCommand::Enlist(node)), Give(AdminCommand::Forget(node)));
        let steps = match self {
            Self::AddNode if can_add => vec![AddNode],
            Self::DrainAndForget if can_drain => {
                [&drain[..], &[Leave(node), AwaitExit(node), Destroy(node), forget]].concat()
            }
            Self::DrainAndEnlist if can_drain => [&drain[..], &restart(node), &[enlist]].concat(),
            Self::RollingRestart => {
                nodes.iter().flat_map(|node| restart(*node).into_iter().chain([AwaitHealth])).collect()
            }
            Self::ReplaceDisk if can_lose_a_disk => {
                vec![Wipe(node), Wait(random.any_scale(ms(2000))), Start(node)]
            }
            Self::ReplaceNode if can_lose_a_disk && can_add && nodes.len() >= min_replicas => {
                vec![Destroy(node), Wait(random.any_scale(ms(2000))), AddNode, forget]
            }
            Self::ReplaceEveryDisk if can_lose_a_disk => {
                nodes.iter().flat_map(|node| [Wipe(*node), Start(*node), AwaitHealth]).collect()
            }
            Self::RestoreNode if can_lose_a_disk => {
                vec![BackUp(node), Wait(random.up_to(ms(3000))), AwaitHealth, Restore(node), Start(node)]
            }
            Self::UnmountDisks => {
                let unmount = each(CutPower).chain(each(BackUp)).chain(each(Unmount)).chain(each(Start));
                let mount = each(Restore).chain(each(Start));
                unmount.chain([Wait(random.up_to(ms(3000)))]).chain(mount).collect()
            }
            Self::ExcludeNode if can_lose_a_disk && nodes.len() > min_replicas => {
                let exclude =
                    [Wait(random.any_scale(ms(2000))), Give(AdminCommand::Exclude(node)), AwaitServing];
                let take_back = [Wait(random.up_to(ms(1000))), Start(node), enlist];
                each(CutPower).chain(each(Start).skip(1)).chain(exclude).chain(take_back).collect()
            }
            Self::RestoreRegion if world.regions().len() > 1 => {
                each(BackUp).chain([AwaitShipped, RollBackRegion, AwaitStopped, RetireRegion]).collect()
            }
            _ => return None,
        };
        Some([&[AwaitHealth], &steps[..], &[AwaitHealth]].concat())
    }
}
