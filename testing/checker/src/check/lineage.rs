//! Follows each reader, and each reader that resumed its bookmark, as one stream.
//!
//! A *lineage* must get no entry twice, and an unbroken stretch of every chain (a shard's entries from one
//! origin). While it stays in one region, it must also get an unbroken stretch of each shard's order there.

use super::links::{Link, Links};
use crate::ledger::{Ledger, NEVER, NONE};
use crate::{Promise, Report, Start, Time};

/// Where a lineage stands.
#[derive(Clone, Default)]
pub(super) struct Place {
    /// For each of its shards and each origin: the last slot that it got, the chain's start, or [`NONE`]
    /// if the history does not say where it is on that chain.
    pub on_chains: Vec<u32>,
    /// The same for its shards' orders in the region. Empty if it may rightly skip parts of them.
    on_shards: Vec<u32>,
    /// The reader that it began with.
    pub root: u32,
    /// It may skip no append that began after this, unless that is before the root's time.
    pub opened: Time,
    pub has_moved: bool,
    /// It began at the oldest entry, when retention may have dropped some.
    is_ragged: bool,
    first_entry: Option<u32>,
}

/// A lineage's first slot on a chain whose start it did not read from.
pub(super) struct Arrival {
    pub reader: u32,
    pub slot: u32,
    pub opened: Time,
    /// The lineage's first entry, if all that it skipped comes before that in the reader's region.
    pub cut: Option<u32>,
}

/// What the readers showed between them.
pub(super) struct Trails {
    pub chains: Links,
    /// Where each reader finished.
    pub places: Vec<Place>,
    pub arrivals: Vec<Arrival>,
}

/// `None` if the readers contradict themselves or each other.
pub(super) fn follow(ledger: &Ledger, report: &mut Report) -> Option<Trails> {
    let violations = report.violation_count();
    let (slots, shards) = (ledger.slots.len(), ledger.shards.names.len());
    let mut walk = Walk {
        ledger,
        resumptions: resumptions(ledger, report),
        trails: Trails {
            chains: Links::new(slots, shards * ledger.regions()),
            places: vec![Place::default(); ledger.readers.len()],
            arrivals: Vec::new(),
        },
        orders: (0..ledger.regions()).map(|_| Links::new(slots, shards)).collect(),
        columns: vec![NONE; shards],
        holders: vec![NONE; ledger.entries.len()],
        report,
    };
    let roots =
        ledger.numbered_readers().filter(|(_, reader)| !matches!(reader.start, Start::Bookmark { .. }));
    let followed: usize = roots.map(|(root, _)| walk.follow_lineage(root)).sum();
    let trails = walk.trails;
    if followed < ledger.readers.len() && report.violation_count() == violations {
        report
            .violate(Promise::WellFormed, || "Some readers resume each other's bookmarks in a ring.".into());
    }
    let deliveries = ledger.readers.iter().map(|reader| reader.deliveries.len()).sum();
    report.weigh(Promise::OneOrder, deliveries, "deliveries");
    let resumed =
        ledger.readers.iter().filter(|reader| matches!(reader.start, Start::Bookmark { .. })).count();
    report.weigh(Promise::OneOrder, resumed, "resumed bookmarks");
    (report.violation_count() == violations).then_some(trails)
}

/// For each reader, who resumed it and after how many deliveries, the latest first.
fn resumptions(ledger: &Ledger, report: &mut Report) -> Vec<Vec<(usize, u32)>> {
    let mut resumptions = vec![Vec::new(); ledger.readers.len()];
    for (number, reader) in ledger.numbered_readers() {
        let Start::Bookmark { reader: id, deliveries } = reader.start else { continue };
        let parent = ledger.reader_ids.find(id).map(|parent| parent as usize).filter(|parent| {
            let parent = &ledger.readers[*parent];
            parent.shards == reader.shards && deliveries <= parent.deliveries.len() as u64
        });
        match parent {
            Some(parent) => resumptions[parent].push((deliveries as usize, number)),
            None => report.violate(Promise::WellFormed, || {
                let name = ledger.reader_name(number);
                format!("No reader {id} of the same shards had {deliveries} deliveries for {name} to resume.")
            }),
        }
    }
    resumptions.iter_mut().for_each(|children| children.sort_unstable_by(|left, right| right.cmp(left)));
    resumptions
}

struct Walk<'a> {
    ledger: &'a Ledger,
    report: &'a mut Report,
    resumptions: Vec<Vec<(usize, u32)>>,
    trails: Trails,
    /// Each region's order of each shard.
    orders: Vec<Links>,
    /// Each shard's position among the shards of the lineage being followed.
    columns: Vec<u32>,
    /// For each entry, the reader on the way down to the present one that got it.
    holders: Vec<u32>,
}

impl Walk<'_> {
    /// Goes depth first, so that each delivery is visited once. Returns how many readers it met.
    fn follow_lineage(&mut self, root: u32) -> usize {
        let ledger = self.ledger;
        let shards = &ledger.readers[root as usize].shards;
        (0..).zip(shards).for_each(|(column, shard)| self.columns[*shard as usize] = column);
        let mut readers = 0;
        let mut stack = vec![(root, 0, self.first_place(root))];
        while let Some((number, done, mut place)) = stack.pop() {
            let reader = &ledger.readers[number as usize];
            let resumption = self.resumptions[number as usize].pop();
            let until = resumption.map_or(reader.deliveries.len(), |(deliveries, _)| deliveries);
            for entry in &reader.deliveries[done..until] {
                place.opened = place.opened.min(reader.opened);
                self.deliver(number, *entry, &mut place);
            }
            if let Some((_, child)) = resumption {
                let mut resumed = place.clone();
                if ledger.readers[child as usize].region != reader.region {
                    (resumed.has_moved, resumed.on_shards) = (true, Vec::new());
                }
                stack.extend([(number, until, place), (child, 0, resumed)]);
            } else {
                self.release(number);
                self.trails.places[number as usize] = place;
                readers += 1;
            }
        }
        shards.iter().for_each(|shard| self.columns[*shard as usize] = NONE);
        readers
    }

    fn first_place(&self, root: u32) -> Place {
        let (reader, regions) = (&self.ledger.readers[root as usize], self.ledger.regions());
        let shards = reader.shards.iter().map(|shard| *shard as usize);
        let unknown =
            Place { on_chains: vec![NONE; shards.len() * regions], root, opened: NEVER, ..Place::default() };
        if reader.start == Start::End {
            Place { on_shards: vec![NONE; shards.len()], opened: reader.opened, ..unknown }
        } else if !self.ledger.is_owed_everything(reader) {
            // A stamp from another region is like a bookmark from there.
            let first = if let Start::Entry { id } = reader.start { self.ledger.ids.find(id) } else { None };
            let has_moved = first.is_some_and(|first| self.ledger.entry(first).origin != reader.region);
            Place { is_ragged: true, has_moved, ..unknown }
        } else {
            let chains = shards.clone().flat_map(|shard| shard * regions..(shard + 1) * regions);
            Place {
                on_chains: chains.map(|chain| self.trails.chains.start(chain)).collect(),
                on_shards: shards.map(|shard| self.orders[usize::from(reader.region)].start(shard)).collect(),
                ..unknown
            }
        }
    }

    fn release(&mut self, reader: u32) {
        for entry in &self.ledger.readers[reader as usize].deliveries {
            if self.holders[*entry as usize] == reader {
                self.holders[*entry as usize] = NONE;
            }
        }
    }

    fn deliver(&mut self, reader: u32, entry: u32, place: &mut Place) {
        let ledger = self.ledger;
        if self.holders[entry as usize] != NONE {
            return self.report_repeat(reader, entry);
        }
        self.holders[entry as usize] = reader;
        place.first_entry.get_or_insert(entry);
        let mut is_wanted = false;
        for slot in ledger.slots_of(entry) {
            let column = self.columns[ledger.slot(slot).shard as usize];
            if column != NONE {
                is_wanted = true;
                self.step_along_shard(reader, slot, column as usize, place);
                self.step_along_chain(reader, slot, column as usize, place);
            }
        }
        if !is_wanted {
            self.report.violate(Promise::OneOrder, || {
                let (entry, reader) = (ledger.entry_name(entry), ledger.reader_name(reader));
                format!("Although {entry} is on none of its shards, {reader} got it.")
            });
        }
    }

    fn step_along_shard(&mut self, reader: u32, after: u32, column: usize, place: &mut Place) {
        let Some(last) = place.on_shards.get_mut(column) else { return };
        let link = Link { before: std::mem::replace(last, after), after, reader };
        let order = &mut self.orders[usize::from(self.ledger.readers[reader as usize].region)];
        if link.before != NONE
            && let Err(rival) = order.join(link)
        {
            self.report.violate(Promise::OneOrder, || contradiction(self.ledger, order, "", rival, link));
        }
    }

    fn step_along_chain(&mut self, reader: u32, slot: u32, column: usize, place: &mut Place) {
        let ledger = self.ledger;
        let entry = ledger.entry(ledger.slot(slot).entry);
        let last = &mut place.on_chains[column * ledger.regions() + usize::from(entry.origin)];
        if *last == NONE {
            // An old atomic entry may survive on another shard, while this one has lost it and more.
            if place.is_ragged && entry.width > 1 && !ledger.header.is_before(place.opened, entry.begun) {
                return;
            }
            *last = slot;
            let cut = place.first_entry.filter(|_| !place.is_ragged && !place.has_moved);
            return self.trails.arrivals.push(Arrival { reader, slot, opened: place.opened, cut });
        }
        let link = Link { before: std::mem::replace(last, slot), after: slot, reader };
        if let Err(rival) = self.trails.chains.join(link) {
            self.report.violate(Promise::OneOrder, || {
                let scope = format!(", among the entries from {}", ledger.header.name(entry.origin));
                contradiction(ledger, &self.trails.chains, &scope, rival, link)
            });
        }
    }

    fn report_repeat(&mut self, reader: u32, entry: u32) {
        let (ledger, holder) = (self.ledger, self.holders[entry as usize]);
        let is_atomic = ledger.entry(entry).width > 1 && holder == reader;
        self.report.violate(if is_atomic { Promise::Atomic } else { Promise::Once }, || {
            let (entry, name) = (ledger.entry_name(entry), ledger.reader_name(reader));
            match holder == reader {
                true => format!("Twice, {name} got {entry}."),
                false => format!(
                    "First {} got {entry},\nthen {name} got it again from a later bookmark.",
                    ledger.reader_name(holder)
                ),
            }
        });
    }
}

fn contradiction(ledger: &Ledger, links: &Links, scope: &str, first: Link, second: Link) -> String {
    let shard = ledger.shard_name(ledger.slot(second.after).shard);
    let (first, second) = (links.describe(ledger, first), links.describe(ledger, second));
    format!("On shard {shard}{scope},\n{first},\nbut {second}.")
}
