//! The ways to harm a machine. Nothing here asks whether Sennit has promised to survive them.

use std::time::Duration;

use sennit_checker::Event as Mark;
use sennit_protocol::{ConnectionId, Input};
use sennit_storage::{Disk, MemoryDisk, Space};
use sennit_wire::{AdminCommand, NodeId, Origin, Principal, Request, Time};

use super::{AppendId, Event, NodeRole, Party, ReaderId, Trigger, World};

/// The size of a disk that has not been filled.
const ROOMY_BYTES: u64 = 1 << 40;
/// No client has this connection, so the answers go nowhere.
pub(super) const OPERATOR: ConnectionId = ConnectionId(0);

/// Appends that are too large for the links to carry in time. They excuse their region only while they cross one,
/// and only for as long as that should take.
pub(super) struct Flood {
    region: Origin,
    appends: Vec<AppendId>,
    /// The region's readers that were to get them.
    readers: Vec<ReaderId>,
    is_crossing: bool,
    allowance: Duration,
    /// Since when no fault has held it up, and the regions that it could reach meanwhile.
    unhindered: (Time, Vec<Origin>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// The machine closes the process's connections, and keeps its unsynced writes.
    Crash,
    /// The same, but no one is told.
    SilentCrash,
    /// No one is told, and any part of what was not synced is lost.
    PowerLoss,
}

impl World {
    pub fn crash(&mut self, node: NodeId) {
        self.kill(node, Death::Crash);
    }

    /// Ends the node's process, part of the way through whatever its disk was doing.
    pub fn kill(&mut self, id: NodeId, death: Death) {
        trace!("n{id} dies: {death:?}");
        self.alarms[usize::from(id.0)] = Time::NEVER;
        self.drop_unsent(id);
        self.checks.holdings.record_stopped(self.now, id);
        let node = &mut self.nodes[usize::from(id.0)];
        let (jobs, connections) = node.process.take().map(|it| (it.jobs, it.connections)).unwrap_or_default();
        for (_, _, job) in jobs {
            node.disk.revive();
            node.disk.fail_after(self.random.u64(..4));
            drop(job.run(&node.disk, &mut self.scratch));
        }
        match death {
            Death::Crash | Death::SilentCrash => node.disk.revive(),
            Death::PowerLoss => node.disk.power_loss(self.random.u64(..)),
        }
        (node.fuse, node.is_silent) = (None, death != Death::Crash);
        if death == Death::Crash {
            self.all_nodes().filter(|other| *other != id).for_each(|other| self.refuse(other, id));
            for (connection, client) in connections {
                let hop = self.hop(Party::Node(id), Party::Client(client));
                self.schedule(hop, Event::Reset(client, id, connection));
            }
        }
    }

    /// Has the node die after its disk has made so many more changes, whether that is in a job or
    /// while it starts.
    #[track_caller]
    pub fn arm_crash(&mut self, node: NodeId, changes: u64, death: Death) {
        self.script.arm(Trigger::Fuse(node));
        self.disk(node).fail_after(changes);
        self.node_mut(node).fuse = Some(death);
    }

    pub fn disarm_crash(&mut self, node: NodeId) {
        self.disk(node).revive();
        self.node_mut(node).fuse = None;
    }

    /// Stops the process for so long, in place of any earlier pause. Its disk goes on.
    pub fn pause(&mut self, id: NodeId, duration: Duration) {
        trace!("n{id} pauses for {duration:?}");
        if let Some(process) = &mut self.nodes[usize::from(id.0)].process {
            process.paused_until = self.now + duration;
            self.alarms[usize::from(id.0)] = process.paused_until;
        }
    }

    pub fn resume(&mut self, node: NodeId) {
        self.pause(node, Duration::ZERO);
    }

    /// Asks for a clean shutdown.
    pub fn leave(&mut self, node: NodeId) {
        self.give(node, Input::Leave);
    }

    /// Takes the machine away for good.
    pub fn destroy(&mut self, node: NodeId) {
        self.kill(node, Death::PowerLoss);
        self.checks.holdings.record_lost(self.now, node);
        self.node_mut(node).role = NodeRole::Destroyed;
    }

    /// Destroys all of a region's machines and clients.
    pub fn destroy_region(&mut self, region: Origin) {
        self.nodes_of(region).into_iter().for_each(|node| self.destroy(node));
        self.clients_of(region).into_iter().for_each(|client| self.kill_client(client));
        self.checks.record_destroyed(region);
        self.troubled.insert(region);
        self.record(Mark::RegionDestroyed { region: region.0 });
    }

    /// Cuts every link between the region and the others.
    #[track_caller]
    pub fn isolate(&mut self, region: Origin) {
        let nodes = self.nodes_of(region);
        for outside in self.all_nodes().filter(|node| !nodes.contains(node)).map(Party::Node) {
            for inside in nodes.iter().copied().map(Party::Node) {
                self.cut(outside, inside);
                self.cut(inside, outside);
            }
        }
    }

    /// Starts a destroyed region's machines on empty disks, as an operator might by mistake.
    pub fn impersonate(&mut self, region: Origin) {
        for node in self.all_nodes() {
            if self.region_of(node) == region && self.node(node).role == NodeRole::Destroyed {
                self.start_unwatched(node, &MemoryDisk::new());
            }
        }
    }

    /// Starts a machine of a destroyed region on a copy of this disk. The checks watch only the other regions.
    pub(crate) fn start_unwatched(&mut self, node: NodeId, disk: &MemoryDisk) {
        self.restore(node, disk);
        self.node_mut(node).role = NodeRole::Impostor;
        self.start(node);
    }

    /// Clone it for a backup.
    pub fn disk(&self, node: NodeId) -> &MemoryDisk {
        &self.node(node).disk
    }

    /// Crashes the node, and gives it an empty disk.
    pub fn wipe(&mut self, node: NodeId) {
        self.restore(node, &MemoryDisk::new());
    }

    /// Crashes the node, and gives it a copy of another disk.
    pub fn restore(&mut self, node: NodeId, backup: &MemoryDisk) {
        self.crash(node);
        trace!("n{node} has its disk replaced");
        self.checks.holdings.record_lost(self.now, node);
        self.disk(node).restore(backup);
        self.disk(node).power_loss(node.0.into());
        self.fill_disk(node, None);
    }

    /// Crashes the node, and moves its files to another folder, as `cp -a` would. [`Self::restore`] copies blocks instead.
    pub fn move_folder(&mut self, node: NodeId) {
        self.crash(node);
        self.nodes[usize::from(node.0)].folder.inode += 1;
    }

    /// A copy of each of the region's disks.
    pub fn back_up_region(&self, region: Origin) -> Vec<(NodeId, MemoryDisk)> {
        self.nodes_of(region).into_iter().map(|node| (node, self.disk(node).clone())).collect()
    }

    /// Restarts nodes on old copies of their disks, though that loses committed records. Their region
    /// then has two histories, so the usual checks stop, and the script must make its own.
    pub fn roll_back(&mut self, backups: &[(NodeId, MemoryDisk)]) {
        self.is_checked = false;
        backups.iter().for_each(|(node, backup)| self.restore(*node, backup));
        backups.iter().for_each(|(node, _)| self.start(*node));
    }

    pub fn flip_bit(&mut self, id: NodeId) {
        self.checks.holdings.record_flipped(id);
        let node = &mut self.nodes[usize::from(id.0)];
        let flipped = node.disk.flip_bit(self.random.u64(..));
        trace!("n{id} has a bit flipped: {flipped:?}");
        node.process.iter_mut().for_each(|process| process.is_undermined = true);
    }

    /// Flips a bit in each copy of `needle` in the node's log, which must have one.
    pub fn spoil(&mut self, id: NodeId, needle: &[u8]) {
        self.checks.holdings.record_flipped(id);
        let disk = self.disk(id);
        let (files, mut copies) = (disk.list().expect("the disk has power"), 0);
        for (name, length) in files.into_iter().filter(|(name, _)| name.ends_with(".log")) {
            let mut bytes = vec![0; length as usize];
            disk.read_at(&name, 0, &mut bytes).expect("the disk has power");
            for offset in memchr::memmem::find_iter(&bytes, needle) {
                let written = disk.write_at(&name, offset as u64, &[bytes[offset] ^ 1]);
                written.and_then(|()| disk.sync(&name)).expect("the disk has power");
                copies += 1;
            }
        }
        assert!(copies > 0, "the log of n{id} lacks the bytes that the script means to damage");
    }

    /// Overwrites a few bytes half-way through the first segment of a node that is down.
    pub fn damage_middle_of_log(&mut self, id: NodeId) {
        self.checks.holdings.record_flipped(id);
        let disk = self.disk(id);
        let files = disk.list().expect("the disk has power");
        let (name, length) = files.iter().find(|(name, _)| name.ends_with(".log")).expect("it has a log");
        disk.write_at(name, length / 2, b"damage")
            .and_then(|()| disk.sync(name))
            .expect("the disk has power");
        trace!("n{id} has damage in the middle of {name}");
    }

    #[track_caller]
    pub fn fail_next_sync(&mut self, node: NodeId) {
        self.script.arm(Trigger::FailedSync(node));
        self.disk(node).fail_next_sync();
    }

    /// Leaves the disk so many free bytes, or with none given, plenty.
    pub fn fill_disk(&mut self, node: NodeId, free_bytes: Option<u64>) {
        trace!("n{node} has free bytes: {free_bytes:?}");
        let disk = self.disk(node);
        disk.set_capacity(free_bytes.map_or(ROOMY_BYTES, |free| disk.used_bytes() + free));
    }

    /// Whether some node of the region has too little space to copy remote entries.
    pub fn is_exhausted(&self, region: Origin) -> bool {
        self.nodes_of(region)
            .into_iter()
            .filter_map(|node| self.server(node))
            .any(|it| it.store().space() == Space::Exhausted)
    }

    /// Makes each new job take up to this much longer.
    pub fn slow_disk(&mut self, node: NodeId, delay: Duration) {
        self.node_mut(node).disk_delay = delay;
    }

    /// Makes every new job take this much longer.
    pub fn delay_syncs(&mut self, node: NodeId, delay: Duration) {
        self.node_mut(node).sync_delay = delay;
    }

    /// Makes all that the node [computes](crate::CpuCost) take this many times as long as usual.
    pub fn slow_cpu(&mut self, node: NodeId, factor: f64) {
        self.node_mut(node).cpu_factor = factor;
    }

    /// Makes every message to or from the node take this much longer.
    pub fn delay_link(&mut self, node: NodeId, delay: Duration) {
        self.node_mut(node).link_delay = delay;
    }

    pub fn jump_wall_clock(&mut self, node: NodeId, by_ms: i64) {
        let region = self.region_of(node);
        self.status_check.iter_mut().for_each(|check| _ = check.jumped.insert(region));
        let lead_ms = &mut self.node_mut(node).wall_lead_ms;
        *lead_ms = lead_ms.saturating_add_signed(by_ms);
    }

    /// Moves the node's monotonic clock on, though no time has passed for anyone else.
    pub fn leap_clock(&mut self, node: NodeId, by: Duration) {
        self.node_mut(node).clock_lead += by;
        self.checks.kept.record_leap(self.region_of(node), by);
    }

    /// Resumes a node whose monotonic clock has stood still for so long, as a suspended machine's does. It must have leapt by as much before.
    pub fn resume_suspended(&mut self, node: NodeId, stood_still: Duration) {
        self.node_mut(node).clock_lead -= stood_still;
        self.resume(node);
    }

    /// Gives the order once to each of the region's nodes. An operator repeats it until it shows.
    pub fn order(&mut self, region: Origin, command: AdminCommand) {
        trace!("region {region} is ordered to {command:?}");
        self.nodes_of(region).into_iter().for_each(|node| self.give_order(node, command));
    }

    pub(super) fn give_order(&mut self, node: NodeId, command: AdminCommand) {
        self.give_request(node, Request::Admin { id: 0, command });
    }

    pub(super) fn give_request(&mut self, node: NodeId, request: Request) {
        self.give(node, Input::Request { from: OPERATOR, principal: Principal::default(), request });
    }

    /// Holds the region to the timed promises from now on.
    pub fn declare_calm(&mut self, region: Origin) {
        self.troubled.remove(&region);
        self.record(Mark::NodeRecovered { region: region.0, node: "any".into() });
    }

    /// Excuses the region from the timed promises from now on.
    pub fn declare_troubled(&mut self, region: Origin) {
        self.troubled.insert(region);
        self.record(Mark::NodeFault { region: region.0, node: "any".into(), what: "faults".into() });
    }

    pub(crate) fn declare_flood(
        &mut self,
        region: Origin,
        shards: &[u32],
        appends: Vec<AppendId>,
        allowance: Duration,
    ) {
        let mut readers = self.live_readers();
        readers.retain(|reader| {
            let reading = self.reading(*reader);
            self.home_of(reading.session) == region && shards.iter().any(|it| reading.shards.contains(it))
        });
        self.flood = Some(Flood {
            region,
            appends,
            readers,
            is_crossing: false,
            allowance,
            unhindered: (self.now, Vec::new()),
        });
        self.follow_flood(|_| Vec::new());
    }

    /// Begins or ends the flood's excuse. `joined_to` gives the regions that whole links lead to from one.
    pub(crate) fn follow_flood(&mut self, joined_to: impl Fn(Origin) -> Vec<Origin>) {
        let Some(mut flood) = self.flood.take() else { return };
        let (region, living, reading) = (flood.region, self.regions(), self.live_readers());
        if !self.troubled.is_empty() || flood.unhindered.1 != joined_to(region) {
            flood.unhindered = (self.now, joined_to(region));
        }
        let is_in_time = self.now - flood.unhindered.0 < flood.allowance;
        let is_crossing = is_in_time
            && flood.appends.iter().any(|append| {
                let Some(stamp) = self.checks.entries.stamp_of(*append) else {
                    return self.result(*append).is_none();
                };
                let lacks =
                    |other: &Origin| self.checks.admissions.admitted_by(*other)[region] < stamp.epoch();
                let awaits =
                    |it: &ReaderId| reading.contains(it) && !self.reading(*it).delivered.contains(append);
                joined_to(region).iter().filter(|it| **it != region && living.contains(it)).any(lacks)
                    || flood.readers.iter().any(awaits)
            });
        match (flood.is_crossing, is_crossing) {
            (false, true) => {
                self.record(Mark::NodeFault { region: region.0, node: "links".into(), what: "flood".into() })
            }
            (true, false) => self.record(Mark::NodeRecovered { region: region.0, node: "links".into() }),
            _ => {}
        }
        self.flood = Some(Flood { is_crossing, ..flood });
    }

    /// Tells the history that some link between two regions is cut, or with none given that all
    /// are whole.
    pub fn declare_split(&mut self, between: Option<[Origin; 2]>) {
        self.record(between.map_or(Mark::Healed, |between| Mark::Split { between: between.map(|it| it.0) }));
    }

    pub(crate) fn is_troubled(&self, region: Origin) -> bool {
        self.troubled.contains(&region)
    }

    pub(crate) fn is_calm(&self) -> bool {
        self.troubled.is_empty() && self.flood.as_ref().is_none_or(|flood| !flood.is_crossing)
    }

    pub(crate) fn declare_settled(&mut self) {
        self.record(Mark::Settled);
        // Only a read that begins strictly later is held to it.
        self.run_for(Duration::from_nanos(1));
    }
}
