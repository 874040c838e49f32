//! Every seller's inventory, as the state of a replicated state machine.
//!
//! A clerk appends an action only if the books [allow](Books::allows) it, and only if nothing has changed for its
//! sellers since. So of two clerks who both try to sell the last crate, one is made to look again.
//!
//! Regions may replay each other's concurrent entries in different orders, and must still end
//! alike. One rule sees to that: **a region's shelves change only by that region's entries**, which
//! come in the same order everywhere. It holds for adding stock too. If an allotment landed straight on
//! another region's shelf, a sale made there meanwhile could find the stock in one replay and miss it
//! in another. So an allotment waits in transit until its destination appends that it has received it.

use std::collections::BTreeMap;

use sennit::{Entry, Origin, Stamp};
use serde::{Deserialize, Serialize};

pub type Seller = u32;

/// What an entry does. It acts on the shelves of the region that it was appended in.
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
    pub fn sellers(&self) -> Vec<Seller> {
        match *self {
            Self::Move { from, to, .. } => vec![from, to],
            Self::Stock { seller, .. }
            | Self::Sell { seller, .. }
            | Self::Allot { seller, .. }
            | Self::Receive { seller, .. } => vec![seller],
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books {
    pub shelves: BTreeMap<Origin, BTreeMap<Seller, Shelf>>,
    pub in_transit: BTreeMap<String, Allotment>,
}

/// One seller's crates in one region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelf {
    pub held: u64,
    pub sold: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allotment {
    pub seller: Seller,
    pub to: Origin,
    pub crates: u32,
}

impl Books {
    /// Whether the stock is there for this region to act on.
    pub fn allows(&self, region: Origin, action: &Action) -> bool {
        match *action {
            Action::Stock { .. } => true,
            Action::Sell { seller, crates }
            | Action::Move { from: seller, crates, .. }
            | Action::Allot { seller, crates, .. } => {
                let shelf = self.shelves.get(&region).and_then(|shelves| shelves.get(&seller));
                shelf.is_some_and(|shelf| shelf.held >= crates.into())
            }
            Action::Receive { seller, ref allotment } => {
                self.in_transit.get(allotment).is_some_and(|sent| (sent.seller, sent.to) == (seller, region))
            }
        }
    }

    /// Every replica passes over an entry that no clerk would have made, so such an entry stops none of them.
    pub fn apply(&mut self, entry: &Entry) {
        serde_json::from_slice(&entry.data).iter().for_each(|action| self.carry_out(entry.stamp, action));
    }

    fn carry_out(&mut self, stamp: Stamp, action: &Action) {
        let region = stamp.origin();
        match *action {
            _ if !self.allows(region, action) => {}
            Action::Stock { seller, crates } => self.shelf(region, seller).held += u64::from(crates),
            Action::Sell { seller, crates } => {
                self.shelf(region, seller).held -= u64::from(crates);
                self.shelf(region, seller).sold += u64::from(crates);
            }
            Action::Move { from, to, crates } => {
                self.shelf(region, from).held -= u64::from(crates);
                self.shelf(region, to).held += u64::from(crates);
            }
            Action::Allot { seller, to, crates } => {
                self.shelf(region, seller).held -= u64::from(crates);
                self.in_transit.insert(stamp.to_string(), Allotment { seller, to, crates });
            }
            Action::Receive { seller, ref allotment } => {
                let sent = self.in_transit.remove(allotment).expect("the books allow it");
                self.shelf(region, seller).held += u64::from(sent.crates);
            }
        }
    }

    /// All sellers' shelves in one region, added up.
    pub fn total(&self, region: Origin) -> Shelf {
        let shelves = || self.shelves.get(&region).into_iter().flat_map(BTreeMap::values);
        Shelf { held: shelves().map(|shelf| shelf.held).sum(), sold: shelves().map(|shelf| shelf.sold).sum() }
    }

    fn shelf(&mut self, region: Origin, seller: Seller) -> &mut Shelf {
        self.shelves.entry(region).or_default().entry(seller).or_default()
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
            books.carry_out(*stamp, action);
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
