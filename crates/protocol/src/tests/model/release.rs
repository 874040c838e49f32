//! H2: every schedule of releases within some bounds, on the real [`Releaser`].
//!
//! Any holder may begin to release any of its records at any moment, so no range map is trusted. A message is
//! never taken off the network: it may arrive at any later time, any number of times, or never.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashSet;
use sennit_wire::{Generation, Index, Lane, NodeId, Origin, Stream, Time};

use super::memo::fingerprint;
use crate::keep::history::Releaser;
use crate::messages::{Vouch, VouchRequest};

/// PROMISES.md: a vouch counts for no longer than this.
const VOUCH_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default, Hash)]
struct Budget {
    releases: u8,
    repairs: u8,
    restarts: u8,
    timeouts: u8,
    wipes: u8,
}

#[derive(Clone, Default, Hash)]
struct Node {
    releaser: Releaser,
    now: Time,
    held: BTreeSet<Index>,
}

#[derive(Clone, Hash)]
struct World {
    replicas: u8,
    records: Index,
    nodes: Vec<Node>,
    /// Each with its sender. Its id is its place here.
    requests: Vec<(usize, VouchRequest)>,
    /// Who answered which request, and with which records.
    vouches: BTreeSet<(usize, u64, Vec<Index>)>,
    wiped: u8,
    left: Budget,
}

#[derive(Clone, Debug)]
enum Action {
    Begin { node: usize, first: Index, last: Index },
    Answer { node: usize, id: u64 },
    Hear { from: usize, id: u64, held: Vec<Index> },
    Repair { node: usize, index: Index },
    Timeout(usize),
    Restart(usize),
    Wipe(usize),
}

impl World {
    fn copies(&self, index: Index) -> usize {
        self.nodes.iter().filter(|node| node.held.contains(&index)).count()
    }

    fn actions(&self) -> Vec<Action> {
        let (left, mut actions) = (self.left, Vec::new());
        for (node, Node { releaser, now, held }) in self.nodes.iter().enumerate() {
            let ranges = held.iter().flat_map(|first| held.range(first..).map(|last| (*first, *last)));
            let begins = ranges.map(|(first, last)| Action::Begin { node, first, last });
            actions.extend(begins.filter(|_| left.releases > 0));
            let others = self.requests.iter().filter(|(sender, _)| *sender != node);
            actions.extend(others.map(|(_, request)| Action::Answer { node, id: request.id }));
            let lacking = (1..=self.records).filter(|index| !held.contains(index) && left.repairs > 0);
            actions.extend(lacking.map(|index| Action::Repair { node, index }));
            let is_releasing = releaser.pending(*now).is_some();
            actions.extend((is_releasing && left.timeouts > 0).then_some(Action::Timeout(node)));
            actions.extend((is_releasing && left.restarts > 0).then_some(Action::Restart(node)));
            actions.extend((left.wipes > 0).then_some(Action::Wipe(node)));
        }
        let vouches = self.vouches.iter().cloned();
        actions.extend(vouches.map(|(from, id, held)| Action::Hear { from, id, held }));
        actions
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Begin { node, first, last } => {
                let (id, stream) = (self.requests.len() as u64, Stream { lane: Lane(0), origin: Origin(0) });
                let request = VouchRequest { id, stream, first, last, seen: 0, verified: Generation(0) };
                let Node { releaser, now, .. } = &mut self.nodes[node];
                releaser.begin(*now, request);
                self.requests.push((node, request));
                self.left.releases -= 1;
            }
            Action::Answer { node, id } => {
                let (Node { releaser, now, held }, (_, request)) =
                    (&self.nodes[node], self.requests[id as usize]);
                let vouchable = releaser.vouchable(*now, &request).into_iter().flatten();
                let held: Vec<_> = vouchable.filter(|index| held.contains(index)).collect();
                if !held.is_empty() {
                    self.vouches.insert((node, id, held));
                }
            }
            Action::Hear { from, id, held: parts } => {
                let Node { releaser, now, held } = &mut self.nodes[self.requests[id as usize].0];
                let vouch = Vouch { id, parts: parts.into_iter().map(|index| (index, index)).collect() };
                if let Some(range) = releaser.handle_vouch(*now, NodeId(from as u16), vouch, self.replicas) {
                    held.retain(|index| !range.indexes().contains(index));
                }
            }
            Action::Repair { node, index } => {
                self.nodes[node].held.insert(index);
                self.left.repairs -= 1;
            }
            Action::Timeout(node) => {
                self.nodes[node].now = self.nodes[node].now + VOUCH_TIMEOUT;
                self.left.timeouts -= 1;
            }
            // A real clock begins again with its process.
            Action::Restart(node) => {
                (self.nodes[node].releaser, self.nodes[node].now) = Default::default();
                self.left.restarts -= 1;
            }
            Action::Wipe(node) => {
                self.nodes[node] = Node::default();
                (self.left.wipes, self.wiped) = (self.left.wipes - 1, self.wiped + 1);
            }
        }
    }
}

#[derive(Default)]
struct Search {
    seen: FxHashSet<u64>,
    path: Vec<Action>,
    /// The fewest copies that any state has had of all the records together.
    fewest: Option<usize>,
}

impl Search {
    fn visit(&mut self, world: &World) {
        if !self.seen.insert(fingerprint(world)) {
            return;
        }
        let copies: Vec<_> = (1..=world.records).map(|index| world.copies(index)).collect();
        let is_safe = copies.iter().all(|count| count + usize::from(world.wiped) >= world.replicas.into());
        assert!(is_safe, "H2: the records have only {copies:?} copies, after {:#?}", self.path);
        self.fewest = Some(self.fewest.unwrap_or(usize::MAX).min(copies.iter().sum()));
        for action in world.actions() {
            let mut next = world.clone();
            next.act(action.clone());
            self.path.push(action);
            self.visit(&next);
            self.path.pop();
        }
    }
}

/// `held` lists each node's records. Returns the fewest copies that any schedule leaves, which shows that releases succeed.
fn check(replicas: u8, held: &[&[Index]], left: Budget) -> usize {
    let node = |held: &&[Index]| Node { held: held.iter().copied().collect(), ..Node::default() };
    let (nodes, records) = (held.iter().map(node).collect(), held.concat().into_iter().max().unwrap());
    let (requests, vouches, mut search) = (Vec::new(), BTreeSet::new(), Search::default());
    search.visit(&World { replicas, records, nodes, requests, vouches, wiped: 0, left });
    println!("{}: {} states", std::thread::current().name().unwrap_or_default(), search.seen.len());
    search.fewest.unwrap()
}

const FAULTS: Budget = Budget { releases: 2, repairs: 1, restarts: 1, timeouts: 1, wipes: 0 };

#[test]
fn two_releases_leave_three_copies_around_a_repair_a_restart_and_a_timeout() {
    assert_eq!(check(3, &[&[1], &[1], &[1], &[1]], FAULTS), 3);
}

#[test]
fn three_releases_leave_a_copy_around_a_repair_a_restart_and_a_timeout() {
    assert_eq!(check(1, &[&[1], &[1], &[]], Budget { releases: 3, ..FAULTS }), 1);
}

#[test]
fn ranges_that_overlap_in_part_are_released_on_the_word_of_different_vouchers() {
    assert_eq!(check(2, &[&[1, 2], &[1, 2], &[1], &[2]], Budget { releases: 1, ..Budget::default() }), 4);
    assert_eq!(check(2, &[&[1, 2], &[1, 2], &[1], &[2]], Budget { repairs: 0, ..FAULTS }), 4);
}

#[test]
fn a_wiped_disk_costs_one_copy_whatever_is_being_released() {
    assert_eq!(check(2, &[&[1], &[1], &[1]], Budget { wipes: 1, ..FAULTS }), 1);
}

mod large {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn three_releases_leave_three_copies_around_a_repair_a_restart_and_a_timeout() {
        assert_eq!(check(3, &[&[1], &[1], &[1], &[1]], Budget { releases: 3, ..FAULTS }), 3);
    }
}
