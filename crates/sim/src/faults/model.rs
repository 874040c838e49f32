//! Which disks may be damaged without breaking what Sennit assumes.
//!
//! It assumes that for every committed record, some replica that synced it keeps an undamaged disk
//! until repair is done. So before a disk is harmed, copies of the region's disks are opened to see
//! what each would really give back. The harm is allowed if each lane is left one *keeper*: a disk
//! with all that the lane has committed and admitted. Everything else may go, controller included.

use std::collections::BTreeSet;

use sennit_protocol::stored;
use sennit_storage::{Answer, Found, MemoryDisk, Options, Query, Scratch, Store, Want};
use sennit_wire::{Index, Lane, Links, NodeId, Origin, Seek, Stream};

use crate::World;

/// The scrubber takes a step for each stream of each segment.
const SCRUB_STEPS: u64 = 400;

/// For each lane, its keepers.
pub struct Keepers(Vec<Vec<NodeId>>);

impl Keepers {
    /// A disk that may have a `flipped` bit is read through, and not only opened.
    pub fn find(world: &World, region: Origin, flipped: &BTreeSet<NodeId>) -> Self {
        let mut keepers: Vec<_> = world.cluster.layout().all_lanes().map(|_| Vec::new()).collect();
        for node in world.nodes_of(region).into_iter().filter(|node| !is_undermined(world, *node)) {
            // A power cut can lose what was written, but also bring back a file that was deleted,
            // and a damaged disk may have nothing else. A keeper must do with or without one.
            let is_suspect = flipped.contains(&node);
            let cuts = if is_suspect { &[true, false][..] } else { &[true] };
            let copies = cuts.iter().map(|is_cut| Copy::open(world, node, *is_cut, is_suspect));
            let Some(mut copies) = copies.collect::<Option<Vec<_>>>() else { continue };
            for (lane, keepers) in (0..).map(Lane).zip(&mut keepers) {
                keepers.extend(copies.iter_mut().all(|copy| copy.keeps(world, region, lane)).then_some(node));
            }
        }
        Self(keepers)
    }

    /// Counts the node's disk as lost, if every lane can spare it.
    pub fn spare(&mut self, node: NodeId) -> Option<()> {
        let can = self.0.iter().all(|keepers| keepers.iter().any(|keeper| *keeper != node));
        can.then(|| self.0.iter_mut().for_each(|keepers| keepers.retain(|keeper| *keeper != node)))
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

fn is_undermined(world: &World, node: NodeId) -> bool {
    world.node(node).process.as_ref().is_some_and(|process| process.is_undermined)
}

struct Copy {
    disk: MemoryDisk,
    store: Store,
    is_suspect: bool,
    /// The lanes of which it lacks some idempotency keys.
    lacking_keys: Vec<Lane>,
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
        let (store, recovered) = Store::open(&disk, world.identity(node), options, 0, 0).ok()?;
        let lacking = recovered.lanes.iter().filter(|(_, lane)| !stored::has_all_keys(lane));
        let lacking_keys = lacking.map(|(lane, _)| *lane).collect();
        let mut copy = Self { disk, store, is_suspect, lacking_keys };
        if is_suspect {
            copy.scrub();
        }
        Some(copy)
    }

    fn keeps(&mut self, world: &World, region: Origin, lane: Lane) -> bool {
        let (commits, local) = (&world.checks.commits, Stream { lane, origin: region });
        let (last, admitted) = (self.store.last(lane), world.checks.admissions.admitted_by(region));
        // A member of the newest generation will also have whatever is about to be committed.
        last.generation == commits.newest_generation(local)
            && last.index >= commits.tip(local).position.index
            && !self.lacking_keys.contains(&lane)
            && world.cluster.origins().all(|origin| {
                let stream = Stream { lane, origin };
                self.store.tip(stream).closed >= admitted[origin]
                    && self.store.gaps(stream).next().is_none()
                    && (!self.is_suspect || self.can_read(stream))
            })
    }

    /// Damage to an index is found only by scrubbing. The index is then rebuilt from the log, which
    /// loses a record that could still be read if every witness to its commit is damaged too.
    fn scrub(&mut self) {
        for second in 1..=SCRUB_STEPS {
            self.store.maintain(1000 * second, &Links::default());
            while let Some(job) = self.store.poll_job() {
                if self.store.handle_done(job.run(&self.disk, &mut Scratch::default())).is_err() {
                    return;
                }
            }
        }
    }

    fn can_read(&mut self, stream: Stream) -> bool {
        let mut from = self.store.trim(stream).through.position.index + 1;
        while from <= self.store.tip(stream).position.index {
            let (seek, want) = (Seek { from, ..Seek::default() }, Want::Records { until: Index::MAX });
            match self.find(Query { stream, seek, want, max_bytes: u32::MAX, last_epoch: None }) {
                Some(Answer::Records(records)) if !records.is_empty() => {
                    from = records[records.len() - 1].index() + 1
                }
                _ => return false,
            }
        }
        true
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
