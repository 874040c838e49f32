//! A script whose fault never fired has tested nothing, and fails without having to ask.

use std::time::Duration;

use sennit_sim::{Death, Party, Shape, Transcript, World};
use sennit_wire::{NodeId, Request};

fn idle_world() -> World {
    World::healthy(Shape::plain(1))
}

#[test]
#[should_panic(expected = "never fired: Filter(1)")]
fn a_filter_that_selects_nothing_fails_though_a_later_one_fires() {
    let mut world = idle_world();
    world.drop_messages(|it| matches!(it.request(), Some(Request::Fence { .. })));
    world.run_for(Duration::from_secs(1));
    world.delay_messages(Duration::from_millis(1), |it| it.control().is_some());
    world.run_for(Duration::from_secs(1));
    world.finish();
}

#[test]
#[should_panic(expected = "never fired: Cut")]
fn a_cut_that_loses_nothing_fails_even_without_finish() {
    let mut world = idle_world();
    world.cut(Party::Node(NodeId(0)), Party::Node(NodeId(1)));
    world.mend_all();
    world.run_for(Duration::from_secs(1));
}

#[test]
#[should_panic(expected = "never fired: Fuse")]
fn a_fuse_that_never_runs_out_fails() {
    let mut world = idle_world();
    world.arm_crash(NodeId(0), 1_000_000, Death::Crash);
    world.run_for(Duration::from_secs(1));
}

#[test]
#[should_panic(expected = "no `reached!` mark says")]
fn a_mark_that_is_not_in_the_code_cannot_be_counted() {
    Transcript::times_reached("a mark that was reworded");
}
