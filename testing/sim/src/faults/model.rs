//! Which disks may be damaged without breaking what Sennit assumes.
//!
//! It assumes that for every committed record, some replica that synced it keeps an undamaged disk
//! until repair is done. So before a disk is harmed, copies of the region's disks are opened to see
//! what each would really give back. The harm is allowed if it leaves a *keeper* for each lane's state, and for
//! each record that the lane has committed or admitted. Everything else may go, controller included.
//!
//! A node deletes its copy once `replicas` others vouch for theirs. So it also assumes that a record never has
//! that many copies with damage that their nodes have not noticed, and a copy that is being released is no keeper.
//!
//! See journal/24.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use sennit_protocol::{Server, stored};
use sennit_storage::{Answer, Found, MemoryDisk, Options, Query, Scratch, Store, Want};
use sennit_wire::{EpochVector, Index, Lane, NodeId, Origin, Routes, Seek, Stream};

use crate::World;
use crate::check::{holdings, kept};

/// The scrubber takes a step for each stream of each segment.
const SCRUB_STEPS: u64 = 400;

/// The copies of each thing that must be kept.
pub struct ProtectedReplicas {
    copies: BTreeSet<Copies>,
    replicas: usize,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Copies {
    protected: Vec<NodeId>,
    /// The nodes that may believe that they have it, and do not.
    deceived: Vec<NodeId>,
    /// The nodes that have it whole on a disk with a flipped bit. They need not be keepers.
    unharmed: Vec<NodeId>,
}

/// What a node believes that it has, and what it has.
struct FlippedDisk {
    node: NodeId,
    /// For a node that is down: what it will find at start-up, which reads no old record.
    at_start: Option<Copy>,
    scrubbed: Option<Copy>,
}

impl FlippedDisk {
    fn open(world: &World, node: NodeId) -> Self {
        let at_start = world.server(node).is_none().then(|| Copy::open(world, node, false, false)).flatten();
        Self { node, at_start, scrubbed: Copy::open(world, node, false, true) }
    }
}

impl ProtectedReplicas {
    /// A disk that may have a `flipped` bit is read through, and not only opened.
    pub fn find(world: &World, region: Origin, flipped: &BTreeSet<NodeId>) -> Self {
        let mut disks = Vec::new();
        for node in world.nodes_of(region).into_iter().filter(|node| !is_undermined(world, *node)) {
            // A power cut can lose what was written, but also bring back a file that was deleted,
            // and a damaged disk may have nothing else. A keeper must do with or without one.
            let is_suspect = flipped.contains(&node);
            let cuts = if is_suspect { &[true, false][..] } else { &[true] };
            let copies = cuts.iter().map(|is_cut| Copy::open(world, node, *is_cut, is_suspect));
            disks.extend(copies.collect::<Option<Vec<_>>>().map(|copies| (node, copies)));
        }
        let flipped = world.nodes_of(region).into_iter().filter(|node| flipped.contains(node));
        let mut flipped: Vec<_> = flipped.map(|node| FlippedDisk::open(world, node)).collect();
        let mut copies = BTreeSet::new();
        let has_committed = |lane| !world.checks.commits.records(Stream { lane, origin: region }).is_empty();
        for lane in (0..).map(Lane) {
            // A lane that is being added has a state from when it is placed, before any split puts it in the layout.
            let is_opening = usize::from(lane.0) >= world.layout().lane_count() && !has_committed(lane);
            let first_members = if is_opening { members(world, region, lane, &disks) } else { Vec::new() };
            if is_opening && first_members.is_empty() {
                break;
            }
            let has_state = |(node, cuts): &&(NodeId, Vec<Copy>)| match is_opening {
                // A member that has been put back to before the placing cannot vouch for the lane.
                true => first_members.contains(node) && cuts.iter().all(|it| it.store.last(lane).index > 0),
                false => {
                    world.checks.was_member(*node, Stream { lane, origin: region })
                        && cuts.iter().all(|it| it.has_state(world, region, lane))
                }
            };
            let protected = disks.iter().filter(has_state).map(|(node, _)| *node).collect();
            copies.insert(Copies { protected, ..Copies::default() });
            for stream in world.cluster.origins().map(|origin| Stream { lane, origin }) {
                copies.extend(copies_of_records(world, region, stream, &mut disks, &mut flipped));
            }
        }
        Self { copies, replicas: world.shape.tuning.replicas.into() }
    }

    /// Counts the node's disk as lost, if everything can spare it.
    pub fn spare(&mut self, node: NodeId) -> Option<()> {
        let without = |it: &Copies| Copies {
            protected: it.protected.iter().copied().filter(|it| *it != node).collect(),
            ..it.clone()
        };
        let rest: BTreeSet<_> = self.copies.iter().map(without).collect();
        rest.iter().all(|it| !it.protected.is_empty()).then(|| self.copies = rest)
    }

    /// Whether the node's disk may be damaged without its knowing.
    pub fn may_deceive(&self, node: NodeId) -> bool {
        let is_whole_here = |it: &&Copies| it.protected.contains(&node) || it.unharmed.contains(&node);
        self.copies.iter().filter(is_whole_here).all(|it| it.deceived.len() + 1 < self.replicas)
    }

    /// A running process goes on committing on top of damage that it has not noticed. So there must
    /// never be enough of those to make up a generation.
    pub fn may_undermine(world: &World, node: NodeId) -> bool {
        let others = world.nodes_of(world.region_of(node)).into_iter().filter(|other| *other != node);
        let undermined = others.filter(|other| is_undermined(world, *other)).count();
        let listed = world.cluster.region(world.region_of(node)).map_or(0, |region| region.nodes.len());
        let fewest = listed.min(world.shape.tuning.min_replicas.into());
        world.server(node).is_none() || undermined + 1 < fewest
    }
}

/// The lane's members by the running nodes' newest map. If that lacks the lane, then by the newest on a disk.
fn members(world: &World, region: Origin, lane: Lane, disks: &[(NodeId, Vec<Copy>)]) -> Vec<NodeId> {
    let running = world.replicas(region, lane);
    let stored = disks.iter().flat_map(|(_, cuts)| cuts).filter_map(|copy| copy.routes.as_ref());
    let stored = stored.max_by_key(|routes| routes.version).and_then(|it| it.lanes.get(usize::from(lane.0)));
    stored.filter(|_| running.is_empty()).map_or(running, |route| route.replicas.clone())
}

/// The copies of each record that the region has committed or admitted, and has not trimmed or uploaded.
fn copies_of_records(
    world: &World,
    region: Origin,
    stream: Stream,
    disks: &mut [(NodeId, Vec<Copy>)],
    flipped: &mut [FlippedDisk],
) -> Vec<Copies> {
    let owed = kept::owed_records(world, region, stream);
    let mut copies = vec![Copies::default(); owed as usize];
    for (node, cuts) in disks {
        let kept: Vec<_> = cuts.iter_mut().map(|copy| copy.kept_records(world, stream, owed)).collect();
        let releasing =
            world.server(*node).and_then(|server| server.releasing()).filter(|(of, _)| *of == stream);
        // A release that is not yet durable is as good as done.
        let is_held = |index| {
            world.server(*node).is_none_or(|server| {
                let store = server.store();
                index <= store.trim(stream).index()
                    || index > store.tip(stream).position.index
                    || store.holds(stream, index..=index)
            })
        };
        for (index, copies) in (1..).zip(&mut copies) {
            let is_staying =
                is_held(index) && releasing.as_ref().is_none_or(|(_, range)| !range.contains(&index));
            copies
                .protected
                .extend((is_staying && kept.iter().all(|kept| kept[index as usize - 1])).then_some(*node));
        }
    }
    for FlippedDisk { node, at_start, scrubbed } in flipped {
        let store = world.server(*node).map(Server::store).or(at_start.as_ref().map(|copy| &copy.store));
        let readable = scrubbed.as_mut().map(|copy| copy.kept_records(world, stream, owed));
        for (index, copies) in (1..).zip(&mut copies) {
            if store.is_some_and(|store| holdings::has_record(world, store, stream, index)) {
                let is_readable = readable.as_ref().is_some_and(|readable| readable[index as usize - 1]);
                if is_readable { &mut copies.unharmed } else { &mut copies.deceived }.push(*node);
            }
        }
    }
    copies.split_off(world.checks.archives.archived(region, stream).min(owed) as usize)
}

/// For each of the stream's first records, whether the node's disk would have it, or its trim, after a power cut.
pub fn durable_records(world: &World, node: NodeId, stream: Stream, count: Index) -> Vec<bool> {
    let copy = Copy::open(world, node, true, false);
    copy.map_or_else(|| vec![false; count as usize], |mut copy| copy.kept_records(world, stream, count))
}

fn is_undermined(world: &World, node: NodeId) -> bool {
    world.node(node).process.as_ref().is_some_and(|process| process.is_undermined)
}

struct Copy {
    disk: MemoryDisk,
    store: Store,
    is_suspect: bool,
    /// The lanes of which it lacks some idempotency keys.
    lacking_keys: Vec<Lane>,
    routes: Option<Routes>,
}

impl Copy {
    fn open(world: &World, node: NodeId, is_cut: bool, is_suspect: bool) -> Option<Self> {
        let disk = world.disk(node).clone();
        if is_cut {
            disk.power_loss(0);
        } else {
            disk.revive();
        }
        let options = Options {
            retain_bytes: None,
            retain_age: None,
            compact_after: None,
            ..world.shape.storage.clone()
        };
        // The first attempt may meet a failing sync that is lying in wait.
        let open = |_| Store::open(&disk, world.identity(node), options.clone(), 0, 0).ok();
        let (store, recovered) = (0..2).find_map(open)?;
        let lacking = recovered.lanes.iter().filter(|(_, lane)| !stored::has_all_keys(lane));
        let lacking_keys = lacking.map(|(lane, _)| *lane).collect();
        let routes = recovered.hard_state.and_then(|it| stored::routes(&it, &world.cluster));
        let mut copy = Self { disk, store, is_suspect, lacking_keys, routes };
        if is_suspect {
            copy.scrub();
        }
        Some(copy)
    }

    fn has_state(&self, world: &World, region: Origin, lane: Lane) -> bool {
        let (commits, local, last) =
            (&world.checks.commits, Stream { lane, origin: region }, self.store.last(lane));
        // A member of the newest generation will also have whatever is about to be committed.
        last.generation == commits.newest_generation(local)
            && last.index >= commits.tip(local).position.index
            && !self.lacking_keys.contains(&lane)
    }

    /// For each of the stream's first records, whether this disk has it or knows it to be trimmed.
    fn kept_records(&mut self, world: &World, stream: Stream, count: Index) -> Vec<bool> {
        let (truth, trimmed) = (world.checks.commits.records(stream), self.store.trim(stream).index());
        let mut kept: Vec<_> = (1..=count).map(|index| index <= trimmed).collect();
        let mut keep = |index: Index| kept.get_mut(index as usize - 1).into_iter().for_each(|it| *it = true);
        for range in self.store.held(stream).collect::<Vec<_>>() {
            let last = if self.is_suspect { self.readable_through(stream, &range) } else { *range.end() };
            (*range.start()..=last).for_each(&mut keep);
        }
        let tail = self
            .store
            .tail(stream.lane)
            .filter(|record| truth.get(record.index() as usize - 1) == Some(record));
        tail.for_each(|record| keep(record.index()));
        kept
    }

    /// Damage to an index is found only by scrubbing. The index is then rebuilt from the log, which
    /// loses a record that could still be read if every witness to its commit is damaged too.
    fn scrub(&mut self) {
        for second in 1..=SCRUB_STEPS {
            self.store.maintain(1000 * second, &EpochVector::default());
            while let Some(job) = self.store.poll_job() {
                if self.store.handle_done(job.run(&self.disk, &mut Scratch::default())).is_err() {
                    return;
                }
            }
        }
    }

    fn readable_through(&mut self, stream: Stream, range: &RangeInclusive<Index>) -> Index {
        let mut from = *range.start();
        while from <= *range.end() {
            let (seek, want) = (Seek { from, ..Seek::default() }, Want::Records { until: *range.end() });
            match self.find(Query { stream, seek, want, max_bytes: u32::MAX, last_epoch: None }) {
                Some(Answer::Records(records)) if !records.is_empty() => {
                    from = records[records.len() - 1].index() + 1
                }
                _ => break,
            }
        }
        (from - 1).min(*range.end())
    }

    fn find(&mut self, query: Query) -> Option<Answer> {
        if let Found::Now(answer) = self.store.find(query) {
            return Some(answer);
        }
        loop {
            let done = self.store.poll_job()?.run(&self.disk, &mut Scratch::default());
            if let Some((_, answer)) = self.store.handle_done(done).ok()? {
                return Some(answer);
            }
        }
    }
}
