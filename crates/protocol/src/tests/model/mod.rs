//! A model checker whose model is the server itself: every schedule within some bounds, with real
//! replicas, heads and stores, under a controller that may issue any replica set at any moment.
//!
//! [`Truth`](crate::tests::truth::Truth) is checked after each event. Whenever a schedule comes to rest,
//! the region is healed, and must then finish all that was begun.
//!
//! The searches leave out the controller, epochs, shipping, the filling of gaps, the client, retries over another
//! connection, named writers, the expiry of keys, overruled lanes, forgotten nodes, torn writes and damage. Nor do they
//! reach a generation whose members have all lost a disk, or two generations of a replicated lane with messages in any
//! order. States are compared by 64-bit fingerprints that leave out the disk's layout.
//!
//! See journal/21.

mod memo;
mod release;
mod world;

use rustc_hash::FxHashSet;
use sennit_wire::{Append, Body};

use self::memo::fingerprint;
use self::world::{Action, Model, World};
use super::requests::{WRITER, atomic, batch, conditional, keyed, under_key};
use super::truth::Verdict;
use crate::config::Tuning;
use crate::control::may_exclude_automatically;
use crate::state::Exclusion;

#[derive(Clone, Debug)]
pub struct Bounds {
    nodes: u16,
    /// Each lane's first members.
    lanes: Vec<Vec<u16>>,
    /// For each lane, what the controller may choose from.
    replica_sets: Vec<Vec<Vec<u16>>>,
    appends: Vec<Append>,
    /// Whether messages and syncs may come in any order, or never, at no cost in faults. If not,
    /// they come in the order that they were caused, but for delays and pauses.
    any_order: bool,
    faults: Faults,
    exclusions: Option<Exclusions>,
    /// Whether all of a generation's disks may be wiped, once the controller knows that it has committed. The lane may
    /// then wait for ever, so healing demands only that it loses nothing.
    wipes_all: bool,
    tuning: Tuning,
}

/// How the region may go on without some nodes, once in a schedule. They keep running, cut off from
/// the others, until the region is healed.
#[derive(Clone, Debug)]
pub struct Exclusions {
    how: Exclusion,
    /// The sets of nodes that may be missing.
    missing: Vec<Vec<u16>>,
    /// Whether the controller is formed again, and so knows only the maps of the nodes that answer.
    forms_controller: bool,
    /// Whether every replica set keeps the disk of a member that is not excluded. If not, the disk
    /// that it keeps may be an excluded node's.
    spares_a_disk: bool,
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
    /// A node outside the lane takes its state, as it would to repair history.
    repairs: u8,
}

impl Faults {
    /// So many, of any kinds but repairs.
    const fn any(count: u8) -> Self {
        let [delays, repeats, pauses, restarts, generations, retries, ends, timeouts] = [count; 8];
        Self {
            in_all: count,
            delays,
            repeats,
            pauses,
            restarts,
            generations,
            retries,
            ends,
            timeouts,
            repairs: 0,
        }
    }

    /// For listing the kinds that are wanted.
    const NO_OTHERS: Self = Self { in_all: u8::MAX, ..Self::any(0) };

    fn spend(&mut self, action: Action) {
        *match action {
            Action::Happen(_) | Action::Resume | Action::Exclude { .. } => return,
            Action::Delay(_) => &mut self.delays,
            Action::Repeat(_) => &mut self.repeats,
            Action::Pause(_) => &mut self.pauses,
            Action::Restart(..) => &mut self.restarts,
            Action::Place { .. } => &mut self.generations,
            Action::Retry(_) => &mut self.retries,
            Action::AskEnd { .. } => &mut self.ends,
            Action::Timeout(_) => &mut self.timeouts,
            Action::Repair(_) => &mut self.repairs,
        } -= 1;
        self.in_all -= 1;
        if self.in_all == 0 {
            *self = Self::default();
        }
    }
}

/// Every ordered choice of so many nodes.
fn replica_sets(nodes: u16, sizes: std::ops::RangeInclusive<usize>) -> Vec<Vec<u16>> {
    let (mut all, mut next) = (vec![Vec::new()], 0);
    while let Some(replica_set) =
        all.get(next).filter(|replica_set| replica_set.len() < *sizes.end()).cloned()
    {
        all.extend(
            (0..nodes)
                .filter(|node| !replica_set.contains(node))
                .map(|node| [&replica_set[..], &[node]].concat()),
        );
        next += 1;
    }
    all.retain(|replica_set| sizes.contains(&replica_set.len()));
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
    Bounds {
        nodes: 3,
        lanes,
        replica_sets: vec![replica_sets(3, 2..=2)],
        appends,
        any_order: false,
        faults,
        exclusions: None,
        wipes_all: false,
        tuning: Tuning::default(),
    }
}

/// One lane on three of four nodes, and two pipelined appends.
fn wide_lane(faults: Faults) -> Bounds {
    let (lanes, appends) = (vec![vec![0, 1, 2]], vec![batch(0, 0), batch(0, 1)]);
    Bounds {
        nodes: 4,
        lanes,
        replica_sets: vec![replica_sets(4, 2..=3)],
        appends,
        any_order: false,
        faults,
        exclusions: None,
        wipes_all: false,
        tuning: Tuning::default(),
    }
}

/// Two lanes on two of three nodes each, and an append to both.
fn two_lanes(faults: Faults) -> Bounds {
    let (lanes, appends) = (vec![vec![0, 1], vec![2, 1]], vec![atomic(WRITER, 0, &[0, 1])]);
    Bounds {
        nodes: 3,
        lanes,
        replica_sets: vec![replica_sets(3, 2..=2); 2],
        appends,
        any_order: false,
        faults,
        exclusions: None,
        wipes_all: false,
        tuning: Tuning::default(),
    }
}

/// The same with one replica to a lane, which leaves only the agreement between lanes.
fn two_bare_lanes(faults: Faults) -> Bounds {
    Bounds {
        nodes: 2,
        lanes: vec![vec![0], vec![1]],
        replica_sets: vec![replica_sets(2, 1..=1); 2],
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

/// H4.
#[test]
fn a_state_that_was_taken_for_repair_does_not_open_a_lane_whose_members_are_all_wiped() {
    let faults = Faults { repairs: 1, restarts: 2, generations: 1, ..Faults::NO_OTHERS };
    check(Bounds { wipes_all: true, replica_sets: vec![vec![vec![2, 0], vec![1, 2]]], ..lane(faults) });
}

/// Only replica sets with no member in common can show that a seal is needed.
#[test]
fn a_lane_moves_twice_among_four_nodes_around_a_pause() {
    let lane = lane(Faults { pauses: 1, generations: 2, ..Faults::NO_OTHERS });
    check(Bounds { nodes: 4, replica_sets: vec![vec![vec![1, 2], vec![0, 3]]], ..lane });
}

#[test]
fn a_wide_lane_survives_any_fault() {
    check(wide_lane(Faults::any(1)));
}

/// Its two records take different ways to each follower.
fn striped(bounds: Bounds) -> Bounds {
    Bounds { tuning: Tuning { relay_above_bytes_per_s: 0, ..bounds.tuning.clone() }, ..bounds }
}

#[test]
fn a_striped_lane_survives_any_fault_and_any_order() {
    check(striped(wide_lane(Faults::any(1))));
    check(in_any_order(striped(wide_lane(Faults::NO_OTHERS))));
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

/// Shards 0 and 2 are in lane 0, and shards 1 and 3 in lane 1.
mod guards {
    use super::*;

    pub const A0: (u32, char) = (0, 'a');
    const A1: (u32, char) = (1, 'a');

    fn races(appends: Vec<Append>) {
        let bare = |faults| Bounds { appends: appends.clone(), ..two_bare_lanes(faults) };
        check(in_any_order(bare(Faults::any(0))));
        check(bare(Faults::any(1)));
    }

    /// Reserves in lane 0, and is decided by lane 1.
    pub fn wide(writer: u64, tags: &[(u32, char)], guards: &[(u32, char)]) -> Append {
        conditional(2, writer, &[0, 1], &[tags, &[(1, 'z')]].concat(), guards)
    }

    pub fn rivals() -> Vec<Append> {
        [1, 2].map(|writer| conditional(2, writer, &[0, 1], &[A0, A1], &[A0, A1])).into()
    }

    /// Lane 0 decides the keyed one and lane 1 the other, and each needs a tag in both.
    pub fn crossed_rivals() -> Vec<Append> {
        vec![under_key(rivals()[0].clone()), rivals()[1].clone()]
    }

    /// No time passes here, so it takes the batch to put the guard's stamp above the writer's.
    #[test]
    fn a_guard_meets_a_reserved_writer() {
        races(vec![wide(1, &[A0], &[]), batch(0, 0), conditional(2, 2, &[0], &[], &[A0])]);
    }

    #[test]
    fn a_writer_without_a_guard_meets_a_reserved_guard() {
        races(vec![wide(1, &[], &[A0]), conditional(2, 2, &[0], &[A0], &[])]);
    }

    #[test]
    fn a_guard_meets_an_evicted_tag() {
        let evicting = conditional(2, 2, &[2], &[(2, 'b'), (2, 'c')], &[]);
        races(vec![conditional(2, 1, &[0], &[A0], &[]), evicting, wide(3, &[], &[A0])]);
    }

    #[test]
    fn one_of_two_rivals_wins() {
        races(rivals());
    }

    #[test]
    fn rivals_with_different_coordinators_do_not_deadlock() {
        races(crossed_rivals());
    }

    /// Lane 0 decides both, and asks both lanes at once. Each may win one lane, and find the other busy.
    pub fn rivals_at_once() -> Vec<Append> {
        let mut rivals = Vec::from_iter(rivals().into_iter().map(under_key));
        if let Body::Atomic { key: Some(key), .. } = &mut rivals[1].body {
            key.hash.1 += 1;
        }
        rivals
    }

    #[test]
    fn rivals_that_ask_all_lanes_at_once_do_not_deadlock() {
        races(rivals_at_once());
    }
}

/// An operator excludes any one node, and what the command says that it assumes is true.
fn by_command(bounds: Bounds) -> Bounds {
    let (how, missing) = (Exclusion::Manual, replica_sets(bounds.nodes, 1..=1));
    Bounds {
        exclusions: Some(Exclusions { how, missing, forms_controller: true, spares_a_disk: true }),
        ..bounds
    }
}

/// `exclude_after` excludes as many nodes as the server would let it.
fn by_setting(bounds: Bounds) -> Bounds {
    let mut missing = replica_sets(bounds.nodes, 1..=usize::from(bounds.nodes) - 1);
    missing.retain(|it| {
        it.is_sorted() && may_exclude_automatically(&Tuning::default(), it.len(), bounds.nodes.into())
    });
    let exclusions =
        Exclusions { how: Exclusion::Automatic, missing, forms_controller: true, spares_a_disk: false };
    Bounds { exclusions: Some(exclusions), ..bounds }
}

fn with_exclusions(mut bounds: Bounds, change: impl FnOnce(&mut Exclusions)) -> Bounds {
    change(bounds.exclusions.as_mut().expect("the bounds have exclusions"));
    bounds
}

/// One lane on three of five nodes. It may move to the other two, and those that it left need not hear.
fn roaming_lane(faults: Faults) -> Bounds {
    let replica_sets = vec![vec![vec![3, 4], vec![2, 3], vec![0, 1], vec![1, 4]]];
    Bounds { nodes: 5, replica_sets, appends: vec![batch(0, 0)], ..wide_lane(faults) }
}

#[test]
fn a_lane_goes_on_without_an_excluded_node_after_two_restarts() {
    check(by_command(lane(Faults { restarts: 2, ..Faults::NO_OTHERS })));
}

#[test]
#[should_panic(expected = "committed")]
fn the_command_loses_entries_if_its_assumption_is_false() {
    let bounds = by_command(lane(Faults { restarts: 1, ..Faults::NO_OTHERS }));
    check(with_exclusions(bounds, |it| it.spares_a_disk = false));
}

/// The same schedules as lose entries above.
#[test]
fn the_setting_survives_one_old_or_empty_disk_of_a_known_replica_set() {
    for bounds in [lane, wide_lane].map(|lane| by_setting(lane(Faults { restarts: 1, ..Faults::NO_OTHERS })))
    {
        check(bounds);
    }
}

#[test]
fn the_setting_survives_a_generation_that_some_nodes_never_heard_of() {
    check(by_setting(roaming_lane(Faults { generations: 1, ..Faults::NO_OTHERS })));
}

#[test]
#[should_panic(expected = "committed")]
fn the_setting_would_lose_entries_if_it_excluded_two_nodes() {
    let bounds = by_setting(roaming_lane(Faults { generations: 1, ..Faults::NO_OTHERS }));
    check(with_exclusions(bounds, |it| it.missing = vec![vec![3, 4]]));
}

mod large {
    use super::guards::{A0, crossed_rivals, rivals, rivals_at_once, wide};
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn rivals_survive_any_two_faults() {
        let fence = vec![wide(1, &[], &[A0]), wide(2, &[A0], &[])];
        for appends in [rivals(), crossed_rivals(), rivals_at_once(), fence] {
            check(Bounds { appends: appends.clone(), ..two_lanes(Faults::any(1)) });
            check(Bounds { appends, ..two_bare_lanes(Faults::any(2)) });
        }
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_reserved_tag_survives_a_new_generation_in_any_order() {
        let lanes = two_bare_lanes(Faults { generations: 1, ..Faults::NO_OTHERS });
        for (tags, guards) in [(&[A0][..], &[][..]), (&[], &[A0])] {
            let appends = vec![wide(1, tags, guards), conditional(2, 2, &[0], guards, tags)];
            check(in_any_order(Bounds { appends, ..lanes.clone() }));
        }
    }

    #[test]
    #[ignore = "takes minutes"]
    fn the_command_survives_two_restarts_and_a_new_generation() {
        check(by_command(lane(Faults { restarts: 2, generations: 1, ..Faults::NO_OTHERS })));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn the_setting_survives_two_restarts_and_a_new_generation() {
        let bounds = by_setting(roaming_lane(Faults { restarts: 2, generations: 1, ..Faults::NO_OTHERS }));
        check(with_exclusions(bounds, |it| it.spares_a_disk = true));
    }

    /// A controller that is running knows every replica set, so it may exclude any number of nodes.
    #[test]
    #[ignore = "takes minutes"]
    fn a_running_controller_may_exclude_two_nodes() {
        let bounds = by_setting(roaming_lane(Faults { restarts: 1, generations: 1, ..Faults::NO_OTHERS }));
        check(with_exclusions(bounds, |it| {
            (it.missing, it.forms_controller) = (replica_sets(5, 1..=2), false);
            it.missing.retain(|nodes| nodes.is_sorted());
        }));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_state_that_was_taken_for_repair_is_survived_with_a_repeat_two_restarts_and_a_new_generation() {
        let faults = Faults { repairs: 1, repeats: 1, restarts: 2, generations: 1, ..Faults::NO_OTHERS };
        check(Bounds { wipes_all: true, ..lane(faults) });
    }

    /// H4.
    #[test]
    #[ignore = "takes minutes"]
    fn a_state_that_was_taken_for_repair_is_survived_around_restarts_and_a_new_generation() {
        check(lane(Faults { repairs: 1, restarts: 2, generations: 1, ..Faults::NO_OTHERS }));
        check(lane(Faults { repairs: 1, delays: 1, restarts: 1, generations: 1, ..Faults::NO_OTHERS }));
    }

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
        check(striped(wide_lane(Faults::any(2))));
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
    fn a_deposed_coordinator_aborts_nothing_in_any_order() {
        let lanes = two_lanes(Faults { repeats: 1, generations: 1, retries: 1, ..Faults::NO_OTHERS });
        check(in_any_order(Bounds {
            lanes: vec![vec![0, 1], vec![2]],
            replica_sets: vec![vec![vec![1]]],
            ..lanes
        }));
    }
}
