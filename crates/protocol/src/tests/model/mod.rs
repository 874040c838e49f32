//! A model checker whose model is the server itself: every schedule within some bounds, with real
//! replicas, heads and stores, under a controller that may issue any roster at any moment.
//!
//! [`Truth`](super::truth::Truth) is checked after each event. Whenever a schedule comes to rest,
//! the region is healed, and must then finish all that was begun.

mod memo;
mod world;

use rustc_hash::FxHashSet;
use sennit_wire::Append;

use self::memo::fingerprint;
use self::world::{Action, Model, World};
use super::requests::{WRITER, atomic, batch, keyed};
use super::truth::Verdict;

#[derive(Clone, Debug)]
pub struct Bounds {
    nodes: u16,
    /// Each lane's first members.
    lanes: Vec<Vec<u16>>,
    /// For each lane, what the controller may choose from.
    rosters: Vec<Vec<Vec<u16>>>,
    appends: Vec<Append>,
    /// Whether messages and syncs may come in any order, or never, at no cost in faults. If not,
    /// they come in the order that they were caused, but for delays and pauses.
    any_order: bool,
    faults: Faults,
}

/// How many of each a schedule may have, at any moments.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Faults {
    in_all: u8,
    delays: u8,
    repeats: u8,
    pauses: u8,
    restarts: u8,
    generations: u8,
    retries: u8,
    ends: u8,
    timeouts: u8,
}

impl Faults {
    /// So many, of any kinds.
    const fn any(count: u8) -> Self {
        let [delays, repeats, pauses, restarts, generations, retries, ends, timeouts] = [count; 8];
        Self { in_all: count, delays, repeats, pauses, restarts, generations, retries, ends, timeouts }
    }

    /// For listing the kinds that are wanted.
    const NO_OTHERS: Self = Self { in_all: u8::MAX, ..Self::any(0) };

    fn spend(&mut self, action: Action) {
        *match action {
            Action::Happen(_) | Action::Resume => return,
            Action::Delay(_) => &mut self.delays,
            Action::Repeat(_) => &mut self.repeats,
            Action::Pause(_) => &mut self.pauses,
            Action::Restart(..) => &mut self.restarts,
            Action::Place { .. } => &mut self.generations,
            Action::Retry(_) => &mut self.retries,
            Action::AskEnd { .. } => &mut self.ends,
            Action::Timeout(_) => &mut self.timeouts,
        } -= 1;
        self.in_all -= 1;
        if self.in_all == 0 {
            *self = Self::default();
        }
    }
}

/// Every ordered choice of so many nodes.
fn rosters(nodes: u16, sizes: std::ops::RangeInclusive<usize>) -> Vec<Vec<u16>> {
    let (mut all, mut next) = (vec![Vec::new()], 0);
    while let Some(roster) = all.get(next).filter(|roster| roster.len() < *sizes.end()).cloned() {
        all.extend(
            (0..nodes).filter(|node| !roster.contains(node)).map(|node| [&roster[..], &[node]].concat()),
        );
        next += 1;
    }
    all.retain(|roster| sizes.contains(&roster.len()));
    all
}

struct Search {
    model: Model,
    seen: FxHashSet<u64>,
    healed: FxHashSet<u64>,
    path: Vec<Action>,
}

impl Search {
    fn visit(&mut self, world: &World) -> Verdict {
        if !self.seen.insert(fingerprint(world)) {
            return Ok(());
        }
        let (actions, is_at_rest) = self.model.actions(world);
        if is_at_rest && self.healed.insert(fingerprint(Model::calmed(world))) {
            self.model.heal(Model::calmed(world)).map_err(|broken| format!("in healing, {broken}"))?;
        }
        for action in actions {
            let mut next = world.clone();
            self.path.push(action);
            self.model.act(&mut next, action)?;
            self.visit(&next)?;
            self.path.pop();
        }
        Ok(())
    }
}

fn check(bounds: Bounds) {
    let (model, world) = Model::new(bounds);
    let mut search =
        Search { model, seen: FxHashSet::default(), healed: FxHashSet::default(), path: Vec::new() };
    let verdict = search.visit(&world);
    let Search { model, seen, healed, path } = search;
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    println!(
        "{name}: {} states, {} of single servers, {} healed",
        seen.len(),
        model.memo.locals.len(),
        healed.len()
    );
    if let Err(broken) = verdict {
        let path: Vec<_> = path.into_iter().map(|action| model.describe(action)).collect();
        panic!("{broken}, after:\n{}", path.join("\n"));
    }
}

/// One lane on two of three nodes, and an append.
fn lane(faults: Faults) -> Bounds {
    let (lanes, appends) = (vec![vec![0, 1]], vec![batch(0, 0)]);
    Bounds { nodes: 3, lanes, rosters: vec![rosters(3, 2..=2)], appends, any_order: false, faults }
}

/// One lane on three of four nodes, and two pipelined appends.
fn wide_lane(faults: Faults) -> Bounds {
    let (lanes, appends) = (vec![vec![0, 1, 2]], vec![batch(0, 0), batch(0, 1)]);
    Bounds { nodes: 4, lanes, rosters: vec![rosters(4, 2..=3)], appends, any_order: false, faults }
}

/// Two lanes on two of three nodes each, and an append to both.
fn two_lanes(faults: Faults) -> Bounds {
    let (lanes, appends) = (vec![vec![0, 1], vec![2, 1]], vec![atomic(WRITER, 0, &[0, 1])]);
    Bounds { nodes: 3, lanes, rosters: vec![rosters(3, 2..=2); 2], appends, any_order: false, faults }
}

/// The same with one replica to a lane, which leaves only the agreement between lanes.
fn two_bare_lanes(faults: Faults) -> Bounds {
    Bounds {
        nodes: 2,
        lanes: vec![vec![0], vec![1]],
        rosters: vec![rosters(2, 1..=1); 2],
        ..two_lanes(faults)
    }
}

fn in_any_order(bounds: Bounds) -> Bounds {
    Bounds { any_order: true, ..bounds }
}

#[test]
fn a_lane_takes_a_new_generation_in_any_order() {
    check(in_any_order(lane(Faults { generations: 1, ..Faults::NO_OTHERS })));
}

#[test]
fn a_lane_survives_any_two_faults() {
    check(lane(Faults::any(2)));
}

#[test]
fn a_lane_survives_two_restarts_and_a_new_generation() {
    check(lane(Faults { restarts: 2, generations: 1, ..Faults::NO_OTHERS }));
}

#[test]
fn a_lane_survives_two_new_generations_and_a_pause() {
    check(lane(Faults { pauses: 1, generations: 2, ..Faults::NO_OTHERS }));
}

#[test]
fn a_deposed_head_gives_no_stale_end() {
    check(lane(Faults { pauses: 1, generations: 1, ends: 1, ..Faults::NO_OTHERS }));
}

/// Only rosters with no member in common can show that a seal is needed.
#[test]
fn a_lane_moves_twice_among_four_nodes_around_a_pause() {
    let lane = lane(Faults { pauses: 1, generations: 2, ..Faults::NO_OTHERS });
    check(Bounds { nodes: 4, rosters: vec![vec![vec![1, 2], vec![0, 3]]], ..lane });
}

#[test]
fn a_wide_lane_survives_any_fault() {
    check(wide_lane(Faults::any(1)));
}

#[test]
fn an_atomic_append_survives_any_fault() {
    check(two_lanes(Faults::any(1)));
}

#[test]
fn an_atomic_append_survives_a_restart_and_a_new_generation_in_any_order() {
    check(in_any_order(two_bare_lanes(Faults { restarts: 1, generations: 1, ..Faults::NO_OTHERS })));
}

#[test]
fn an_atomic_append_survives_a_repeat_and_a_retry_in_any_order() {
    check(in_any_order(two_bare_lanes(Faults { repeats: 1, retries: 1, ..Faults::NO_OTHERS })));
}

#[test]
fn an_atomic_append_survives_a_repeat_and_a_new_generation_in_any_order() {
    check(in_any_order(two_bare_lanes(Faults { repeats: 1, generations: 1, ..Faults::NO_OTHERS })));
}

/// The key's lane holds none of the first entry's shards.
#[test]
fn a_keyed_append_its_repeat_and_its_rivals_survive_any_fault() {
    let appends = vec![keyed(1, &[1], "a"), keyed(2, &[1], "a"), keyed(3, &[0], "a"), keyed(4, &[1], "b")];
    check(Bounds { appends: appends[..2].to_vec(), ..two_lanes(Faults::any(1)) });
    check(Bounds { appends, ..two_bare_lanes(Faults::any(1)) });
}

#[test]
fn two_entries_race_for_a_key_around_a_new_generation_in_any_order() {
    let appends = vec![keyed(1, &[1], "a"), keyed(2, &[0], "a")];
    check(in_any_order(Bounds { appends, ..two_bare_lanes(Faults { generations: 1, ..Faults::NO_OTHERS }) }));
}

mod large {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn a_lane_survives_any_three_faults() {
        check(lane(Faults::any(3)));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_lane_survives_two_restarts_and_a_new_generation_in_any_order() {
        check(in_any_order(lane(Faults { restarts: 2, generations: 1, ..Faults::NO_OTHERS })));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_lane_survives_a_timeout_and_a_new_generation_in_any_order() {
        check(in_any_order(lane(Faults { timeouts: 1, generations: 1, ..Faults::NO_OTHERS })));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_lane_gives_no_stale_end_after_a_retry_in_any_order() {
        check(in_any_order(lane(Faults { retries: 1, ends: 1, generations: 1, ..Faults::NO_OTHERS })));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_lane_survives_two_new_generations_a_restart_and_a_pause() {
        check(lane(Faults { pauses: 1, restarts: 1, generations: 2, ..Faults::NO_OTHERS }));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_wide_lane_survives_any_two_faults() {
        check(wide_lane(Faults::any(2)));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn an_atomic_append_survives_any_two_faults() {
        check(two_lanes(Faults::any(2)));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn an_atomic_append_survives_a_new_generation_in_any_order() {
        check(in_any_order(two_lanes(Faults { generations: 1, ..Faults::NO_OTHERS })));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn an_atomic_append_on_bare_lanes_survives_any_three_faults() {
        check(two_bare_lanes(Faults::any(3)));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn an_atomic_append_survives_a_restart_and_two_new_generations_in_any_order() {
        check(in_any_order(two_bare_lanes(Faults { restarts: 1, generations: 2, ..Faults::NO_OTHERS })));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_deposed_decider_aborts_nothing_in_any_order() {
        let lanes = two_lanes(Faults { repeats: 1, generations: 1, retries: 1, ..Faults::NO_OTHERS });
        check(in_any_order(Bounds {
            lanes: vec![vec![0, 1], vec![2]],
            rosters: vec![vec![vec![1]]],
            ..lanes
        }));
    }
}
