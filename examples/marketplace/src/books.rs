//! Every seller's inventory, as a state machine that is replayed from the log.
//!
//! An entry is a request, and replaying it decides whether it is carried out. So two clerks can both
//! try to sell the last crate: the log puts one first, and every reader turns down the other.
//!
//! Regions may replay each other's concurrent entries in different orders, and must still decide
//! alike. One rule sees to that: **a region's shelves change only by that region's entries**, which
//! come in the same order everywhere. It holds for adding stock too. If an allotment landed straight on
//! another region's shelf, a sale made there meanwhile could find the stock in one replay and miss it
//! in another. So an allotment waits in transit until its destination appends that it has received it.

use std::collections::BTreeMap;

use sennit::{Origin, Stamp};
use serde::{Deserialize, Serialize};

/// A seller's number is also that of its shard.
pub type Seller = u32;

/// What an entry asks for. It acts on the shelves of the region that it was appended in.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Action {
    Stock {
        seller: Seller,
        crates: u32,
    },
    Sell {
        seller: Seller,
        crates: u32,
    },
    /// Hands stock to another seller. It is in both of their shards, or in neither.
    Move {
        from: Seller,
        to: Seller,
        crates: u32,
    },
    /// Sends stock off to another region.
    Allot {
        seller: Seller,
        to: Origin,
        crates: u32,
    },
    /// Shelves an allotment, named by its stamp. The clerk has read that entry, so every region
    /// replays it before this one.
    Receive {
        seller: Seller,
        allotment: String,
    },
}

impl Action {
    pub fn shards(&self) -> Vec<Seller> {
        match *self {
            Self::Move { from, to, .. } => vec![from, to],
            Self::Stock { seller, .. }
            | Self::Sell { seller, .. }
            | Self::Allot { seller, .. }
            | Self::Receive { seller, .. } => vec![seller],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Done,
    /// The stock was not there, and nothing has changed.
    Declined,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Books {
    pub shelves: BTreeMap<(Origin, Seller), Shelf>,
    pub in_transit: BTreeMap<String, Allotment>,
}

/// One seller's crates in one region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shelf {
    pub held: u64,
    pub sold: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allotment {
    pub seller: Seller,
    pub to: Origin,
    pub crates: u32,
}

impl Books {
    pub fn apply(&mut self, stamp: Stamp, action: &Action) -> Verdict {
        let region = stamp.origin();
        match *action {
            Action::Stock { seller, crates } => self.put(region, seller, crates),
            Action::Sell { seller, crates } if self.take(region, seller, crates) => {
                self.shelf(region, seller).sold += u64::from(crates);
            }
            Action::Move { from, to, crates } if self.take(region, from, crates) => {
                self.put(region, to, crates)
            }
            Action::Allot { seller, to, crates } if self.take(region, seller, crates) => {
                self.in_transit.insert(stamp.to_string(), Allotment { seller, to, crates });
            }
            Action::Receive { seller, ref allotment } => match self.in_transit.get(allotment) {
                Some(&sent) if (sent.seller, sent.to) == (seller, region) => {
                    self.in_transit.remove(allotment);
                    self.put(region, seller, sent.crates);
                }
                _ => return Verdict::Declined,
            },
            _ => return Verdict::Declined,
        }
        Verdict::Done
    }

    /// All sellers' shelves in one region, added up.
    pub fn total(&self, region: Origin) -> Shelf {
        let shelves =
            || self.shelves.range((region, Seller::MIN)..=(region, Seller::MAX)).map(|(_, shelf)| shelf);
        Shelf { held: shelves().map(|shelf| shelf.held).sum(), sold: shelves().map(|shelf| shelf.sold).sum() }
    }

    fn shelf(&mut self, region: Origin, seller: Seller) -> &mut Shelf {
        self.shelves.entry((region, seller)).or_default()
    }

    fn put(&mut self, region: Origin, seller: Seller, crates: u32) {
        self.shelf(region, seller).held += u64::from(crates);
    }

    /// Takes all of the crates, or none.
    fn take(&mut self, region: Origin, seller: Seller, crates: u32) -> bool {
        let shelf = self.shelf(region, seller);
        shelf.held.checked_sub(crates.into()).map(|left| shelf.held = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use sennit::{Epoch, Lane};

    use super::*;

    /// Each region's entries, and for each how many of the other's its clerk had read.
    type Logs = [Vec<(Stamp, Action, usize)>; 2];

    fn random_logs(random: &mut fastrand::Rng) -> Logs {
        let mut logs = Logs::default();
        for tick in 1..=14 {
            let (here, seller, crates) = (random.usize(..2), random.u32(..2), random.u32(1..3));
            let there = &logs[1 - here];
            let allotment = there.iter().rposition(|(_, action, _)| matches!(action, Action::Allot { .. }));
            let (action, read) = match (random.u8(..6), allotment) {
                (0, _) => (Action::Sell { seller, crates }, 0),
                (1, _) => (Action::Move { from: seller, to: 1 - seller, crates }, 0),
                (2, _) => (Action::Allot { seller, to: Origin(1 - here as u8), crates }, 0),
                (3 | 4, Some(place)) => {
                    (Action::Receive { seller, allotment: there[place].0.to_string() }, place + 1)
                }
                _ => (Action::Stock { seller, crates }, 0),
            };
            logs[here].push((Stamp::new(Epoch(1), tick, Lane(0), Origin(here as u8)), action, read));
        }
        logs
    }

    /// Goes on from `done` in every causal order, and returns the books that they all end with.
    fn replay_every_way(logs: &Logs, done: [usize; 2], books: &Books) -> Books {
        let endings = [0, 1].into_iter().filter_map(|here| {
            let (stamp, action, _) =
                logs[here].get(done[here]).filter(|(.., read)| *read <= done[1 - here])?;
            let (mut books, mut done) = (books.clone(), done);
            books.apply(*stamp, action);
            done[here] += 1;
            Some(replay_every_way(logs, done, &books))
        });
        let agreed = endings.reduce(|one, other| {
            assert_eq!(one, other, "{logs:#?}");
            one
        });
        agreed.unwrap_or_else(|| books.clone())
    }

    #[test]
    fn every_causal_order_ends_with_the_same_books() {
        for seed in 0..200 {
            replay_every_way(&random_logs(&mut fastrand::Rng::with_seed(seed)), [0, 0], &Books::default());
        }
    }
}
