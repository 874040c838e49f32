//! How each fault is done, and what is set down to undo it.

use sennit_protocol::Channel;
use sennit_wire::{AdminCommand, NodeId, Origin, Time};

use super::model::ProtectedReplicas;
use super::{Fault, FaultAction, Faults};
use crate::rng::{RngExt, ms};
use crate::world::NodeRole;
use crate::{Death, NetworkFaults, Party, Scope, World};

const DAY_MS: i64 = 24 * 60 * 60 * 1000;

impl Faults {
    /// Strikes the node, or its region, or one of the region's clients.
    pub(super) fn inject(&mut self, world: &mut World, fault: Fault, node: NodeId) {
        if world.node(node).role != NodeRole::Member {
            return;
        }
        trace!("fault: {fault:?} at n{node}");
        if !fault.is_gentle() {
            world.declare_troubled(world.region_of(node));
        }
        if self.inflict(world, fault, node).is_some() {
            *self.counts.entry(fault).or_default() += 1;
        }
    }

    /// Gives nothing if the fault cannot be done now.
    fn inflict(&mut self, world: &mut World, fault: Fault, node: NodeId) -> Option<()> {
        let region = world.region_of(node);
        let neighbours: Vec<_> = world.nodes_of(region).into_iter().filter(|other| *other != node).collect();
        let client = self.random.choice(world.clients_of(region));
        let abroad =
            self.random.choice(world.regions().into_iter().filter(|it| *it != region).collect::<Vec<_>>());
        let death = self.random.pick(&[Death::Crash, Death::PowerLoss, Death::PowerLoss]);
        match fault {
            Fault::Crash => self.kill(world, node, Death::Crash),
            Fault::SilentCrash => self.kill(world, node, Death::SilentCrash),
            Fault::PowerLoss => self.kill(world, node, Death::PowerLoss),
            Fault::Blackout => {
                world.nodes_of(region).into_iter().for_each(|it| self.kill(world, it, Death::PowerLoss))
            }
            Fault::DeathInJob => world.arm_crash(node, self.random.u64(..12), death),
            Fault::DeathWhileStarting => {
                self.kill(world, node, death);
                world.arm_crash(
                    node,
                    self.random.u64(..8),
                    self.random.pick(&[Death::Crash, Death::PowerLoss]),
                );
            }
            Fault::Pause => world.pause(node, self.duration()),
            Fault::Leave => {
                world.server(node)?;
                world.leave(node);
                self.agenda.push(world.now() + ms(3000), FaultAction::Evict(node));
            }

            Fault::BitFlip => {
                let mut keepers = ProtectedReplicas::find(world, region, &self.flipped);
                let is_allowed = keepers.may_deceive(node) && ProtectedReplicas::may_undermine(world, node);
                keepers.spare(node).filter(|()| is_allowed)?;
                self.flipped.insert(node);
                (0..self.random.pick(&[1, 1, 3, 20])).for_each(|_| world.flip_bit(node));
            }
            Fault::FailedSync => world.fail_next_sync(node),
            Fault::FullDisk => {
                let reserve = world.shape.storage.reserve_bytes;
                let free = self.random.pick(&[0, reserve / 8, reserve, reserve + reserve / 8]);
                for victim in if self.random.one_in(4) { world.nodes_of(region) } else { vec![node] } {
                    world.fill_disk(victim, Some(self.random.u64(free * 3 / 4..=free)));
                    self.later(world, FaultAction::MakeRoom(victim));
                }
            }
            Fault::SlowDisk => {
                world.slow_disk(node, ms(self.random.pick(&[50, 500, 3000])));
                self.later(world, FaultAction::RestoreDiskSpeed(node));
            }
            Fault::Wipe | Fault::Rollback => {
                ProtectedReplicas::find(world, region, &self.flipped).spare(node)?;
                self.replace_disk(world, node, fault == Fault::Rollback);
            }
            Fault::Massacre => {
                let (mut keepers, mut victims) =
                    (ProtectedReplicas::find(world, region, &self.flipped), world.nodes_of(region));
                self.random.shuffle(&mut victims);
                victims.retain(|victim| keepers.spare(*victim).is_some());
                victims.first()?;
                for victim in victims {
                    let from_backup = self.random.bool();
                    self.replace_disk(world, victim, from_backup);
                }
                if self.random.bool() {
                    self.inflict(world, Fault::Blackout, node);
                }
            }

            Fault::LocalStorm => self.storm(world, Scope::Inside(region)),
            Fault::RemoteStorm => self.storm(world, abroad.map(|_| Scope::BetweenRegions)?),
            Fault::LinkCut => {
                let other = self.random.choice(neighbours)?;
                let links = self.links(&[Party::Node(node)], &[Party::Node(other)]);
                self.cut(world, links, false);
            }
            Fault::Stall => {
                let (duration, is_inbound) = (self.duration(), self.random.bool());
                let channels = [Channel::Control, Channel::Data, Channel::Bulk]
                    .map(|channel| self.random.bool().then_some(channel));
                for other in
                    if self.random.bool() { neighbours } else { vec![self.random.choice(neighbours)?] }
                {
                    let (from, to) = if is_inbound { (other, node) } else { (node, other) };
                    channels
                        .into_iter()
                        .flatten()
                        .for_each(|channel| world.stall(from, to, channel, duration));
                }
            }
            Fault::Partition => {
                let (mut inside, mut outside): (Vec<_>, Vec<_>) =
                    neighbours.into_iter().map(Party::Node).partition(|_| self.random.one_in(4));
                inside.push(Party::Node(node));
                // A client that hears only one side keeps asking a head that the other has deposed.
                for client in world.clients_of(region).into_iter().map(Party::Client) {
                    match self.random.u8(..3) {
                        0 => inside.push(client),
                        1 => outside.push(client),
                        _ => {}
                    }
                }
                let links = self.links(&inside, &outside);
                self.cut(world, links, false);
            }
            Fault::Secession => self.secede(world, region)?,
            Fault::Exodus => self.exodus(world, region)?,
            Fault::ClientCut => {
                let nodes = if self.random.bool() { parties(world, region) } else { vec![Party::Node(node)] };
                let links = self.links(&[Party::Client(client?)], &nodes);
                self.cut(world, links, false);
            }
            Fault::ConnectionReset => world.disconnect(client?, node),
            Fault::Split | Fault::PartialSplit => {
                self.split(world, region, abroad?, fault == Fault::PartialSplit)
            }

            Fault::WallClockJump => {
                let by_ms = self.random.pick(&[1000, DAY_MS, 400 * DAY_MS]);
                world.jump_wall_clock(node, self.random.i64(-by_ms..by_ms));
            }
            Fault::ClockLeap => {
                let longest = ms(self.random.pick(&[500, 5000, DAY_MS as u64]));
                world.leap_clock(node, self.random.up_to(longest));
            }

            Fault::ClientKilled => world.kill_client(client?),
            Fault::ClientFrozen => world.freeze_client(client?),
            Fault::ClientPaused => {
                world.pause_client(client?);
                self.later(world, FaultAction::Wake(client?));
            }

            Fault::Drain => self.drain(world, node),
            Fault::Evacuation => self.evacuate(world, node),
            Fault::SickDisk | Fault::SickLink => {
                match fault {
                    Fault::SickDisk => world.delay_syncs(node, ms(self.random.pick(&[30, 80, 200, 1000]))),
                    _ => world.delay_link(node, ms(self.random.pick(&[15, 40]))),
                }
                self.agenda
                    .push(world.now() + ms(700) + self.random.up_to(ms(1500)), FaultAction::Cure(node));
            }
            Fault::NodeAdded => drop(world.add_node(region)?),
            Fault::NodeDestroyed => {
                let has_enough = neighbours.len() >= world.shape.tuning.min_replicas.into();
                ProtectedReplicas::find(world, region, &self.flipped).spare(node).filter(|()| has_enough)?;
                world.destroy(node);
                self.orders.push((region, AdminCommand::Forget(node)));
            }
            Fault::RegionDestroyed => {
                abroad.filter(|_| self.random.one_in(3))?;
                // Only those who met the old region can tell it from a new one.
                let is_known = world
                    .regions()
                    .into_iter()
                    .all(|it| it == region || world.checks.admissions.admitted_by(it)[region].0 > 0);
                world.destroy_region(region);
                if is_known && self.random.bool() {
                    world.impersonate(region);
                }
                self.orders.extend(
                    world.regions().into_iter().map(|survivor| (survivor, AdminCommand::Retire(region))),
                );
            }
        }
        Some(())
    }

    pub(super) fn drain(&mut self, world: &World, node: NodeId) {
        self.orders.retain(|(_, order)| *order != AdminCommand::Enlist(node));
        self.orders.push((world.region_of(node), AdminCommand::Drain(node)));
        self.later(world, FaultAction::Enlist(node));
    }

    fn kill(&mut self, world: &mut World, node: NodeId, death: Death) {
        world.kill(node, death);
        self.later(world, FaultAction::Start(node));
    }

    fn replace_disk(&mut self, world: &mut World, node: NodeId, from_backup: bool) {
        // The disk that is taken out may be put back some day.
        self.back_up(world, node);
        match self.backups.get(&node).and_then(|backups| self.random.choice(backups)).filter(|_| from_backup)
        {
            Some(backup) => world.restore(node, backup),
            None => world.wipe(node),
        }
        self.later(world, FaultAction::Start(node));
    }

    fn storm(&mut self, world: &mut World, scope: Scope) {
        let network_faults = NetworkFaults {
            lost: self.random.pick(&[0, 2, 10, 40]),
            repeated: self.random.pick(&[0, 5, 30]),
            delayed: self.random.pick(&[0, 5, 30]),
            longest_delay: ms(self.random.pick(&[5, 100, 3000])),
        };
        world.set_faults(scope, Some(network_faults));
        if scope == Scope::BetweenRegions {
            world.regions().into_iter().for_each(|region| world.declare_troubled(region));
        }
        // Some network faults lasts until the healing.
        let end = if self.random.one_in(3) { Time::NEVER } else { world.now() + self.duration() };
        self.agenda.push(end, FaultAction::Clear(scope));
    }

    /// The links between two sides: those that go one way, or the other, or both.
    fn links(&mut self, near: &[Party], far: &[Party]) -> Vec<(Party, Party)> {
        let (out, back) = self.random.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let pairs = near.iter().flat_map(|near| far.iter().map(move |far| (*near, *far)));
        pairs
            .flat_map(|(near, far)| out.then_some((near, far)).into_iter().chain(back.then_some((far, near))))
            .collect()
    }

    fn cut(&mut self, world: &mut World, links: Vec<(Party, Party)>, is_split: bool) {
        trace!("cut: {links:?}");
        links.iter().for_each(|(from, to)| world.cut(*from, *to));
        self.splits += u32::from(is_split);
        // A split must be long for the way round it to be judged.
        let duration = if is_split && self.random.one_in(4) { ms(4500) } else { self.duration() };
        self.agenda.push(world.now() + duration, FaultAction::Mend { links, is_split });
    }

    fn split(&mut self, world: &mut World, region: Origin, abroad: Origin, is_partial: bool) {
        let is_alone = self.random.one_in(3);
        let others =
            world.regions().into_iter().filter(|other| *other == abroad || (is_alone && *other != region));
        let mut far = Vec::new();
        for other in others {
            world.declare_split(Some([region, other]));
            far.extend(parties(world, other));
        }
        let mut links = self.links(&parties(world, region), &far);
        links.retain(|_| !is_partial || self.random.bool());
        self.cut(world, links, true);
    }
}

fn parties(world: &World, region: Origin) -> Vec<Party> {
    world.nodes_of(region).into_iter().map(Party::Node).collect()
}
