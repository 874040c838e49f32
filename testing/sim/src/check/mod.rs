//! Checks that see everything. They watch each server's store after every step, so they catch a
//! fault as it is made, and not only if some client later trips over it.
//!
//! ```text
//! commits      no two records are committed at one index, and every copy is of the one that was
//! durability   a record is committed only once enough disks have really synced it
//! entries      an append is committed once, above the watermark, before any client hears of it
//! fencing      a process that has been sealed or deposed keeps quiet
//! ends         the end that a head gives is the true one
//! copies       a copy counts only once it is on disk
//! admissions   an epoch is admitted only when it is copied, and what it links to is admitted
//! retention    nothing is trimmed that some region has yet to admit
//! kept         nothing is trimmed, called trimmed or lost that the settings say to keep
//! cutoffs      what was trimmed or has expired is gone, and no disk lacks anything else
//! deletions    no object is deleted that a restore would read
//! marks        no file or object has an erased entry's bytes
//! holdings     no copy is false, no needed one is deleted, and a settled cluster keeps no surplus
//! starts       a read from a stamp, a time, the last entries or a joined bookmark gives exactly what it should
//! flow         entries find their way round a cut, and cross soon after a heal
//! health       what a healed cluster must come to
//! status       what `sennit status` would say is true
//! ```
//!
//! What clients saw is judged apart from all this, by `sennit-checker`.

mod admissions;
pub mod archives;
mod commits;
mod copies;
pub mod cutoffs;
pub mod deletions;
mod durability;
mod ends;
mod entries;
mod fencing;
pub mod flow;
pub mod health;
pub mod holdings;
pub mod kept;
mod marks;
mod retention;
mod splits;
pub mod starts;
pub mod status;

use std::collections::BTreeSet;

use sennit_protocol::Server;
use sennit_wire::{Layout, NodeId, Origin, Position, Record, Region, Stream, Time};

use self::admissions::Admissions;
use self::archives::Archives;
use self::commits::Commits;
use self::copies::Unsynced;
use self::durability::Durability;
use self::ends::Ends;
use self::entries::Entries;
use self::fencing::Fencing;
use self::holdings::Holdings;
use self::kept::Kept;
use crate::Shape;

pub struct Checks {
    pub commits: Commits,
    pub entries: Entries,
    pub ends: Ends,
    pub fencing: Fencing,
    pub admissions: Admissions,
    pub kept: Kept,
    pub holdings: Holdings,
    pub archives: Archives,
    durability: Durability,
    /// For each node.
    unsynced: Vec<Unsynced>,
    /// With every split that some region has committed.
    pub layout: Layout,
    origins: u8,
    living: BTreeSet<Origin>,
    /// For each node, each stream as it was last seen there.
    seen: Vec<Vec<Seen>>,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    last: Position,
    tip: Position,
    trimmed: Position,
    cutoffs: u64,
}

impl Checks {
    /// Whether the node was a member of the newest generation that has committed a record.
    pub fn was_member(&self, node: NodeId, stream: Stream) -> bool {
        self.durability.was_member(node, stream, self.commits.newest_generation(stream))
    }

    pub fn new(Shape { cluster, tuning, .. }: &Shape, nodes: usize) -> Self {
        // A region with fewer nodes than `min_replicas` makes do with those that it has.
        let fewest = |region: &Region| region.nodes.len().min(tuning.min_replicas.into());
        let fewest: Vec<_> = cluster.regions.iter().map(fewest).collect();
        let streams = cluster.regions.len() * cluster.layout().all_lanes().count();
        Self {
            commits: Commits::default(),
            entries: Entries::default(),
            ends: Ends::default(),
            admissions: Admissions::new(fewest.clone()),
            kept: Kept::new(cluster.layout()),
            holdings: Holdings::default(),
            archives: Archives::default(),
            durability: Durability::new(fewest),
            fencing: Fencing::default(),
            unsynced: vec![Unsynced::default(); nodes],
            layout: cluster.layout(),
            origins: cluster.regions.len() as u8,
            living: cluster.origins().collect(),
            seen: vec![vec![Seen::default(); streams]; nodes],
        }
    }

    pub fn observe(&mut self, now: Time, node: NodeId, region: Origin, server: &Server) {
        let (store, origins) = (server.store(), self.origins);
        let streams =
            server.lanes().flat_map(|lane| (0..origins).map(move |it| Stream { lane, origin: Origin(it) }));
        let seen = &mut self.seen[usize::from(node.0)];
        seen.resize(seen.len().max(server.lanes().count() * usize::from(origins)), Seen::default());
        for (stream, seen) in streams.zip(seen) {
            let (tip, is_local) = (store.tip(stream), stream.origin == region);
            if is_local && has_moved(&mut seen.last, store.last(stream.lane)) {
                store.tail(stream.lane).for_each(|record| self.commits.record_written(record));
            }
            if has_moved(&mut seen.tip, tip.position) {
                for record in self.commits.record_tip(node, is_local, stream, tip) {
                    trace!("n{node} commits in {stream:?}: {record:?}");
                    self.layout = splits::judge(self.layout, &record);
                    self.durability.judge(node, server, &record, tip.position.generation);
                    self.entries.judge(&self.commits, &record);
                    self.admissions.judge(self.layout, &self.commits, &record);
                    self.kept.record_committed(now, &record);
                }
                if !is_local {
                    self.unsynced[usize::from(node.0)].record_stored(stream, tip.closed);
                }
            }
            let (trim, before) = (&store.trim(stream).through, seen.trimmed.index);
            if has_moved(&mut seen.trimmed, trim.position) {
                retention::judge(node, region, stream, trim, &self.living, &self.admissions);
                self.kept.judge_trim(now, (node, region), stream, before, trim.position.index);
            }
            let cutoffs = store.cutoffs(stream);
            if std::mem::replace(&mut seen.cutoffs, cutoffs.version) != cutoffs.version {
                self.kept.judge_cutoffs(now, (node, region), stream, cutoffs);
            }
        }
        for (stream, closed) in self.unsynced[usize::from(node.0)].take_synced(store) {
            self.admissions.record_copied(node, region, stream, closed);
        }
    }

    pub fn record_started(&mut self, node: NodeId) {
        self.unsynced[usize::from(node.0)].record_started();
        self.fencing.record_started(node);
    }

    /// Whether it would be news that the node has synced the record.
    pub fn awaits_sync(&self, node: NodeId, record: &Record) -> bool {
        record.index() > self.commits.tip(record.header().stream).position.index
            && !self.durability.has(node, record)
    }

    pub fn record_synced(&mut self, node: NodeId, record: &Record) {
        self.durability.record_synced(node, record);
    }

    pub fn record_destroyed(&mut self, region: Origin) {
        self.living.remove(&region);
    }
}

fn has_moved(seen: &mut Position, now: Position) -> bool {
    std::mem::replace(seen, now) != now
}
