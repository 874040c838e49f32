//! Each chain, as far as the readers have shown it, and what a reader is still owed from it.
//!
//! ```text
//! start ─ a ─ b ─ c      d ─ e      f      g
//! └──── the stem ───┘    └───── the rest ─────┘
//! ```
//!
//! A chain is one shard's entries from one origin, and has the same order in every region. Its *stem* is
//! what was read from its start. The *rest* comes later, in pieces whose order is unknown: stretches that
//! readers from the end saw, and entries that nobody has read.

use super::lineage::{Arrival, Place, Trails};
use super::links::Links;
use crate::Time;
use crate::ledger::{Ledger, NONE};

#[derive(Clone, Default)]
pub(super) struct Chain {
    /// The slots of the entries that exist: the stem, then each piece of the rest.
    slots: Vec<u32>,
    stem_length: usize,
    /// The same entries, by when they began.
    pub by_beginning: Vec<(Time, u32)>,
}

impl Chain {
    pub fn slots(&self) -> &[u32] {
        &self.slots
    }

    pub fn stem(&self) -> &[u32] {
        &self.slots[..self.stem_length]
    }

    pub fn rest(&self) -> &[u32] {
        &self.slots[self.stem_length..]
    }
}

/// What a reader has not got from one chain, and would get if it went on.
pub(super) struct Debt {
    pub chain: usize,
    /// This slot, and all that are linked after it.
    pub next: Option<u32>,
    pub beyond: Beyond,
}

pub(super) enum Beyond {
    /// The reader is on the stem, so it is owed all of the rest.
    Rest,
    /// It is owed [`Chain::by_beginning`] from this position on.
    BegunSince(usize),
}

pub(super) struct Chains {
    /// Numbered `shard * regions + origin`.
    pub chains: Vec<Chain>,
    pub links: Links,
    pub places: Vec<Place>,
    pub arrivals: Vec<Arrival>,
    is_on_stem: Vec<bool>,
}

impl Chains {
    pub fn new(ledger: &Ledger, Trails { chains: links, places, arrivals }: Trails) -> Self {
        let mut chains = vec![Chain::default(); ledger.shards.names.len() * ledger.regions()];
        let mut is_on_stem = vec![false; ledger.slots.len()];
        let piece = |first| std::iter::successors(first, |slot| links.next(*slot));
        for (number, chain) in chains.iter_mut().enumerate() {
            chain.slots.extend(piece(links.next(links.start(number))));
            chain.stem_length = chain.slots.len();
            chain.slots.iter().for_each(|slot| is_on_stem[*slot as usize] = true);
        }
        // Links that form a ring have no first slot and stay out of this, but they are found as a cycle.
        for (number, slot) in (0..).zip(&ledger.slots).filter(|(_, slot)| ledger.entry(slot.entry).exists) {
            let entry = ledger.entry(slot.entry);
            let chain = &mut chains[slot.shard as usize * ledger.regions() + usize::from(entry.origin)];
            chain.by_beginning.push((entry.begun, slot.entry));
            if links.link_to(number).is_none() {
                chain.slots.extend(piece(Some(number)));
            }
        }
        chains.iter_mut().for_each(|chain| chain.by_beginning.sort_unstable());
        Self { chains, links, places, arrivals, is_on_stem }
    }

    /// Splits some of a chain's slots into unbroken pieces.
    pub fn pieces<'a>(&'a self, slots: &'a [u32]) -> impl Iterator<Item = &'a [u32]> {
        slots.chunk_by(|before, after| self.links.next(*before) == Some(*after))
    }

    pub fn debts<'a>(&'a self, ledger: &'a Ledger, reader: u32) -> impl Iterator<Item = Debt> + 'a {
        let (place, regions) = (&self.places[reader as usize], ledger.regions());
        let shards = ledger.readers[reader as usize].shards.iter().map(|shard| *shard as usize);
        let chains = shards.flat_map(move |shard| shard * regions..(shard + 1) * regions);
        chains.zip(&place.on_chains).map(move |(chain, &last)| {
            let begun_since = |time| {
                let entries = &self.chains[chain].by_beginning;
                entries.partition_point(|(begun, _)| !ledger.header.is_before(time, *begun))
            };
            if last == NONE {
                let since = begun_since(place.opened);
                let entries = self.chains[chain].by_beginning[since..].iter();
                let early =
                    entries.take_while(|(_, entry)| ledger.is_before_start(place.root, *entry)).count();
                return Debt { chain, next: None, beyond: Beyond::BegunSince(since + early) };
            }
            let beyond = match self.links.is_slot(last) && !self.is_on_stem[last as usize] {
                // Nothing that began after an entry had its place can come before it.
                true => Beyond::BegunSince(begun_since(ledger.first_placed(last))),
                false => Beyond::Rest,
            };
            Debt { chain, next: self.links.next(last), beyond }
        })
    }
}
