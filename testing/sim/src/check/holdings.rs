//! Where each record's copies are, going by the disks and never by the range map. See journal/98.
//!
//! ```text
//! H1        every range on a disk ends with a record of the one true log
//! H2        at the moment that a node lets go of a record, `replicas` others would keep it through a power cut
//! H3        a member has no gap in a remote stream above what its region has admitted
//! settled   no surplus is left, and no stream has more than `max_ranges`, but for what extents or zones prevent
//! ```

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_protocol::Server;
use sennit_storage::{HeldRange, Store};
use sennit_wire::{Index, NodeId, Origin, Record, Stamp, Stream, Time};

use super::archives::Archives;
use super::kept;
use crate::World;
use crate::faults::durable_records;
use crate::rng::ms;

/// PROMISES.md: a voucher's disk may be lost for this long before the release that rests on it.
const VOUCH_TIMEOUT: Duration = ms(500);

type Ranges = Vec<RangeInclusive<Index>>;

#[derive(Default)]
pub struct Holdings {
    disks: BTreeMap<NodeId, SeenDisk>,
    /// The furthest that any of a region's nodes has trimmed each stream.
    trimmed: BTreeMap<(Origin, Stream), Index>,
    pub releases_judged: u64,
}

#[derive(Default)]
struct SeenDisk {
    /// What its process held at its last step, for each stream in turn.
    held: Vec<Ranges>,
    /// How many losses its store had noticed then. There is none until a new process has taken a step.
    loss_count: Option<u64>,
    /// It has had a bit flipped. That is never forgotten, since a backup may bring the damage back.
    is_flipped: bool,
    /// When it was last replaced or destroyed, or may have found out about a flipped bit.
    lost_at: Option<Time>,
    /// Records in its tail that counted as copies when another node let go of them. To drop one is a release too.
    relied_on: BTreeSet<(Stream, Index)>,
}

/// Records that a node had at its last step, and that it has neither kept, trimmed nor found to be damaged, and
/// that it has not itself read in the bucket (O2).
pub struct Release {
    stream: Stream,
    indexes: Vec<Index>,
}

impl Holdings {
    pub fn record_flipped(&mut self, node: NodeId) {
        self.disks.entry(node).or_default().is_flipped = true;
    }

    pub fn record_lost(&mut self, now: Time, node: NodeId) {
        let disk = self.disks.entry(node).or_default();
        disk.lost_at = Some(now);
        disk.relied_on.clear();
    }

    pub fn record_stopped(&mut self, now: Time, node: NodeId) {
        let disk = self.disks.entry(node).or_default();
        if disk.loss_count.take().is_some() && disk.is_flipped {
            disk.lost_at = Some(now);
        }
    }

    pub fn has_lost_within(&self, now: Time, node: NodeId, duration: Duration) -> bool {
        self.disks.get(&node).and_then(|disk| disk.lost_at).is_some_and(|at| now - at <= duration)
    }

    fn is_flipped(&self, node: NodeId) -> bool {
        self.disks.get(&node).is_some_and(|disk| disk.is_flipped)
    }

    fn trimmed(&self, region: Origin, stream: Stream) -> Index {
        self.trimmed.get(&(region, stream)).copied().unwrap_or(0)
    }

    /// To be called after each of the node's steps.
    pub fn observe(world: &mut World, node: NodeId) {
        let mut holdings = std::mem::take(&mut world.checks.holdings);
        let releases = holdings.compare(world, node);
        holdings.releases_judged += releases.len() as u64;
        releases.iter().for_each(|release| holdings.judge_release(world, node, release));
        world.checks.holdings = holdings;
    }

    fn compare(&mut self, world: &World, node: NodeId) -> Vec<Release> {
        let (server, region) = (world.server(node).expect("it has just run"), world.region_of(node));
        let (store, disk, mut releases) = (server.store(), self.disks.entry(node).or_default(), Vec::new());
        let loss_count = disk.loss_count.replace(store.loss_count());
        let has_lost = loss_count.is_some_and(|count| count != store.loss_count());
        if has_lost && disk.is_flipped {
            disk.lost_at = Some(world.now());
        }
        disk.held.resize(streams(world).count(), Ranges::new());
        for (stream, before) in streams(world).zip(&mut disk.held) {
            // A head commits a trim even if it holds none of those records.
            let trimmed = self.trimmed.entry((region, stream)).or_default();
            *trimmed = store.trim(stream).index().max(*trimmed);
            if !store.held(stream).eq(before.iter().cloned()) {
                judge_truth(world, node, store, stream);
                let before = std::mem::replace(before, store.held(stream).collect());
                let (kept_from, seen) =
                    (*trimmed + 1, LazyCell::new(|| Archives::seen_by(world, node, stream)));
                let untrimmed = before.into_iter().map(|it| kept_from.max(*it.start())..=*it.end());
                let changed = untrimmed.filter(|range| !store.holds(stream, range.clone()));
                let indexes: Vec<_> = changed
                    .flatten()
                    .filter(|it| {
                        !store.holds(stream, *it..=*it) && !seen.iter().any(|seen| seen.contains(it))
                    })
                    .collect();
                if !indexes.is_empty() && loss_count.is_some() && !(has_lost && disk.is_flipped) {
                    releases.push(Release { stream, indexes });
                }
            }
            let mut dropped = Vec::new();
            let is_settled = |&(_, index): &(Stream, Index)| {
                let is_kept = index <= *trimmed || disk.is_flipped || store.holds(stream, index..=index);
                let is_dropped = !is_kept && !has_record(world, store, stream, index);
                dropped.extend(is_dropped.then_some(index));
                is_kept || is_dropped
            };
            disk.relied_on.extract_if((stream, 0)..=(stream, Index::MAX), is_settled).for_each(drop);
            if !dropped.is_empty() {
                releases.push(Release { stream, indexes: dropped });
            }
            if stream.origin != region && !disk.is_flipped && server.is_member(stream.lane) {
                judge_gaps(world, node, store, stream);
            }
        }
        releases
    }

    /// H2. A copy with a flipped bit counts until its node notices, since it may have flipped after it was read back.
    fn judge_release(&mut self, world: &World, node: NodeId, Release { stream, indexes }: &Release) {
        let (region, last) = (world.region_of(node), indexes[indexes.len() - 1]);
        let (mut copies, wanted) = (vec![Vec::new(); indexes.len()], world.shape.tuning.replicas.into());
        let mut in_tails = Vec::new();
        for other in world.all_nodes().filter(|other| *other != node && world.region_of(*other) == region) {
            let is_excused = self.has_lost_within(world.now(), other, VOUCH_TIMEOUT);
            let store = world.server(other).map(Server::store);
            // A voucher that has restarted since may find the records in its tail again.
            let is_in_tail =
                |store, index| !self.is_flipped(other) && has_record(world, store, *stream, index);
            let believes =
                |index| store.is_none_or(|it| has_or_trimmed(it, *stream, index) || is_in_tail(it, index));
            let is_present = world.nodes_of(region).contains(&other);
            let durable = match is_present && !is_excused && indexes.iter().copied().any(believes) {
                true if self.is_flipped(other) && store.is_some() => vec![true; last as usize],
                true => durable_records(world, other, *stream, last),
                false => vec![false; last as usize],
            };
            for (index, copies) in indexes.iter().zip(&mut copies) {
                // O2 was judged when the other node evicted it.
                let has_evicted = store.is_some_and(|it| it.evicted(*stream).any(|it| it.contains(index)));
                let has_it = is_excused || has_evicted || (believes(*index) && durable[*index as usize - 1]);
                copies.extend(has_it.then_some(other));
                let is_only_in_tail =
                    store.is_some_and(|it| !has_or_trimmed(it, *stream, *index) && is_in_tail(it, *index));
                in_tails.extend((has_it && is_only_in_tail).then_some((other, *index)));
            }
        }
        if let Some((index, copies)) = indexes.iter().zip(&copies).find(|(_, it)| it.len() < wanted) {
            panic!(
                "H2: a needed copy was released: n{node} dropped {index} of {stream:?}, left on {copies:?}"
            );
        }
        for (other, index) in in_tails {
            self.disks.entry(other).or_default().relied_on.insert((*stream, index));
        }
    }

    /// Whether the node holds the record. For one that is down, whether it did when it stopped.
    pub fn holds(&self, world: &World, node: NodeId, stream: Stream, index: Index) -> bool {
        if let Some(server) = world.server(node) {
            return has_record(world, server.store(), stream, index);
        }
        let mut held = streams(world).zip(self.disks.get(&node).into_iter().flat_map(|disk| &disk.held));
        held.any(|(of, ranges)| of == stream && ranges.iter().any(|range| range.contains(&index)))
    }

    /// The records, neither trimmed nor in the bucket, at which the number of copies can change.
    pub fn boundaries(&self, world: &World, region: Origin, stream: Stream) -> BTreeSet<Index> {
        let place = streams(world).position(|it| it == stream).expect("the cluster has this stream");
        let disks = world.nodes_of(region).into_iter().filter_map(|node| self.disks.get(&node));
        let ranges = disks.filter_map(|disk| disk.held.get(place)).flatten();
        let (first, last) = (
            self.trimmed(region, stream).max(world.checks.archives.archived(region, stream)) + 1,
            kept::owed_records(world, region, stream),
        );
        let ends = ranges.flat_map(|range| [*range.start(), range.end() + 1]);
        ends.chain([first]).filter(|index| (first..=last).contains(index)).collect()
    }
}

pub fn streams(world: &World) -> impl Iterator<Item = Stream> {
    let lanes = world.layout().all_lanes();
    lanes.flat_map(|lane| world.cluster.origins().map(move |origin| Stream { lane, origin }))
}

/// A follower has each committed record, though it may not have heard of the commit.
pub fn has_record(world: &World, store: &Store, stream: Stream, index: Index) -> bool {
    let truth = world.checks.commits.records(stream).get(index as usize - 1);
    store.holds(stream, index..=index) || store.tail(stream.lane).any(|it| Some(it) == truth)
}

fn has_or_trimmed(store: &Store, stream: Stream, index: Index) -> bool {
    index <= store.trim(stream).index() || store.holds(stream, index..=index)
}

/// H1, for the worlds in which a region has one history.
fn judge_truth(world: &World, node: NodeId, store: &Store, stream: Stream) {
    let truth = world.checks.commits.records(stream);
    for HeldRange { end, .. } in store.held_ranges(stream) {
        let record = truth.get(end.position.index as usize - 1).map(Record::position);
        assert!(record == Some(end.position), "H1: a copy is false: n{node} has {end:?} of {stream:?}");
    }
}

/// H3. A record from before its origin's last incarnation may have been suspect, and so released under H2 alone.
/// A torn write may leave a gap anywhere, and the member must then report nothing that could be admitted.
fn judge_gaps(world: &World, node: NodeId, store: &Store, stream: Stream) {
    let Some(gap) = store.gaps(stream).last() else { return };
    let admitted = world.checks.admissions.admitted_by(world.region_of(node))[stream.origin];
    let reported = world.server(node).expect("it has just run").reported_copy(stream);
    let last = world.checks.commits.records(stream)[*gap.end() as usize - 1].stream_state();
    let incarnation = world.checks.commits.tip(stream).position.generation.controller_epoch();
    assert!(
        last.newest_entry <= admitted
            || reported <= admitted
            || last.position.generation.controller_epoch() != incarnation,
        "H3: a member has a gap above what is admitted: \
         n{node} lacks {gap:?} of {stream:?}, with entries of epoch {}, and {admitted} is admitted",
        last.newest_entry
    );
}

/// The first stream that a settled cluster has left with a surplus copy, or in too many ranges.
pub fn untidy_stream(world: &World, may_lack_room: bool) -> Option<String> {
    world.regions().into_iter().find_map(|region| {
        streams(world).find_map(|stream| {
            let nodes = world.nodes_of(region).into_iter();
            let servers: Vec<_> = nodes.filter_map(|node| Some((node, world.server(node)?))).collect();
            let admitted = match stream.origin == region {
                true => Stamp::MAX,
                false => Stamp::end_of(world.checks.admissions.admitted_by(region)[stream.origin]),
            };
            let archived = world.checks.archives.archived(region, stream);
            let layout = Layout { world, stream, admitted, archived, servers };
            layout
                .surplus()
                .or_else(|| layout.excess_of_ranges(may_lack_room))
                .map(|obstacle| obstacle + &layout.extents())
        })
    })
}

/// One stream on one region's running nodes.
struct Layout<'a> {
    world: &'a World,
    stream: Stream,
    admitted: Stamp,
    /// Copies of the records up to this one are a cache, of which there may be any number.
    archived: Index,
    servers: Vec<(NodeId, &'a Server)>,
}

impl Layout<'_> {
    fn ranges(&self) -> impl Iterator<Item = (NodeId, &Server, HeldRange)> {
        let ranges = |&(node, server): &(NodeId, &'_ Server)| -> Vec<_> {
            server.store().held_ranges(self.stream).map(|range| (node, range)).collect()
        };
        self.servers
            .iter()
            .flat_map(move |it| ranges(it).into_iter().map(|(node, range)| (node, it.1, range)))
    }

    /// A node releases only whole extents that are admitted, and none that follows the remains of a damaged one.
    fn is_pinned(&self, store: &Store, extent: &HeldRange) -> bool {
        let before = extent.first - 1;
        extent.end.clock > self.admitted
            || store.pieces(self.stream, before..=before).any(|it| it.is_cut_short())
    }

    fn extents(&self) -> String {
        let line = |(node, server): &(NodeId, &Server)| {
            let extents = server.store().pieces(self.stream, 0..=Index::MAX).map(|it| it.indexes());
            let role = if server.is_member(self.stream.lane) { "member" } else { "outsider" };
            let zone = self.zone(*node);
            format!("\n  n{node}, {role} in {zone:?}, has the extents {:?}", Vec::from_iter(extents))
        };
        self.servers.iter().map(line).collect()
    }

    fn surplus(&self) -> Option<String> {
        let cuts: BTreeSet<_> = self.ranges().flat_map(|(.., it)| [it.first, it.last + 1]).collect();
        cuts.iter().zip(cuts.iter().skip(1)).find_map(|(&first, &end)| {
            let stores = self.servers.iter().map(|(node, server)| (*node, server.store()));
            let has_loose_extent = |(_, store): &(NodeId, &Store)| {
                let mut extents = store.pieces(self.stream, first..=end - 1);
                extents.any(|it| {
                    first.max(self.archived + 1) <= it.first && it.last < end && !self.is_pinned(store, &it)
                })
            };
            let holders = stores.filter(|(_, store)| store.holds(self.stream, first..=end - 1));
            let loose: Vec<_> = holders.filter(has_loose_extent).map(|(node, _)| node).collect();
            (loose.len() > self.world.shape.tuning.replicas.into()).then(|| {
                format!("a surplus is not released: {first}..{end} of {:?} is on {loose:?}", self.stream)
            })
        })
    }

    /// Whether some node that holds a record next to the range could take all of it, and share a zone with no more
    /// of the other holders than `leaver` does. That is always so without zones.
    fn keeps_its_zones_without(&self, leaver: NodeId, range: &HeldRange) -> bool {
        let holders = |index| {
            let holders =
                self.ranges().filter(|(node, _, it)| *node != leaver && it.indexes().contains(&index));
            holders.map(|(node, ..)| node).collect::<Vec<_>>()
        };
        let clashes = |node, others: &[NodeId]| {
            others
                .iter()
                .filter(|other| !self.zone(node).is_empty() && self.zone(**other) == self.zone(node))
                .count()
        };
        let cuts = self.ranges().flat_map(|(.., it)| [it.first, it.last + 1]);
        let parts: Vec<_> = cuts.filter(|cut| range.indexes().contains(cut)).map(holders).collect();
        let can_take = |heir: NodeId| {
            parts
                .iter()
                .all(|others| !others.contains(&heir) && clashes(heir, others) <= clashes(leaver, others))
        };
        self.servers.iter().all(|(node, _)| self.zone(*node).is_empty())
            || [range.first - 1, range.last + 1].into_iter().flat_map(holders).any(can_take)
    }

    /// Whether some part of it could go only to neighbours that have no room. A merge needs half as much again as it
    /// copies, for padding and an index, since one that filled a disk would cost that node its lanes.
    fn lacks_room(&self, range: &HeldRange) -> bool {
        let cuts = self.ranges().flat_map(|(.., it)| [it.first, it.last + 1]);
        let cuts = BTreeSet::from_iter(cuts.filter(|cut| (range.first..=range.last + 1).contains(cut)));
        cuts.iter().zip(cuts.iter().skip(1)).any(|(&first, &end)| {
            let stores = self.servers.iter().map(|(_, server)| server.store());
            let stores = stores
                .filter(|store| store.pieces(self.stream, range.first - 1..=range.last + 1).next().is_some());
            let (holders, heirs): (Vec<_>, Vec<_>) =
                stores.partition(|store| store.holds(self.stream, first..=end - 1));
            let room_bytes = heirs.iter().map(|store| store.spare_bytes()).max();
            holders.len() <= self.world.shape.tuning.replicas.into()
                && room_bytes.is_some_and(|room| room <= range.bytes_within(first..=end - 1) * 3 / 2)
        })
    }

    fn zone(&self, node: NodeId) -> &str {
        self.world.cluster.nodes().find(|(_, it)| it.id == node).map_or("", |(_, it)| &it.zone)
    }

    fn excess_of_ranges(&self, may_lack_room: bool) -> Option<String> {
        let is_movable = |(node, server, range): &(NodeId, &Server, HeldRange)| {
            let (store, tip) = (server.store(), server.store().tip(self.stream).position.index);
            let is_growing = server.is_member(self.stream.lane) && range.last == tip;
            !is_growing
                && store.pieces(self.stream, range.indexes()).all(|it| !self.is_pinned(store, &it))
                && self.keeps_its_zones_without(*node, range)
                && !(may_lack_room && self.lacks_room(range))
        };
        let movable: Vec<_> =
            self.ranges().filter(is_movable).map(|(node, _, range)| (node, range.indexes())).collect();
        let members = self.servers.iter().filter(|(_, server)| server.is_member(self.stream.lane)).count();
        (!movable.is_empty() && movable.len() + members > self.world.shape.tuning.max_ranges as usize)
            .then(|| format!("ranges are not merged: {:?} has {movable:?} besides its members'", self.stream))
    }
}
