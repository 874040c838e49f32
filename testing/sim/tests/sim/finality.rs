//! What a region says of its past must not change.

use std::time::Duration;

use sennit::Conditions;
use sennit_sim::{Fate, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);

#[test]
fn an_entry_has_its_own_links_though_it_is_written_after_the_record_that_stamped_it() {
    [80, 100, 120].map(Duration::from_millis).into_iter().for_each(decide_with_slow_replication);
}

fn decide_with_slow_replication(delay: Duration) {
    let mut shape = Shape::of(&[3, 3], 2, 2);
    (shape.tuning.epoch, shape.reaction) = (Duration::from_millis(2), Duration::from_millis(2));
    let mut world = World::healthy(shape);
    let [local, remote] = [EAST, CENTRAL].map(|region| world.new_session(region));
    // A key's lane that has reserved a slot for a tag only decides at first. With many records uncommitted, its
    // draft lasts until the next admission.
    world.delay_messages(delay, |it| it.replication().is_some_and(|(lane, _)| lane == Lane(0)));
    let mut appends = Vec::new();
    for number in 0..16 {
        let conditions = Conditions::new().tag(format!("order-{number}"));
        let key = world.new_key(local);
        appends.push(world.append_if(local, Some(key), &[0, 1], conditions));
        for _ in 0..100 {
            world.append(remote, &[1]);
            world.run_for(Duration::from_millis(2));
        }
    }
    world.clear_filter();
    world.await_health();
    appends.into_iter().for_each(|append| world.find_deps(local, append));
    world.run_for(Duration::from_secs(1));
    world.finish();
}

#[test]
fn a_topic_is_not_settled_while_a_retired_regions_definition_may_be_on_its_way() {
    let mut world = World::healthy(Shape::plain(2));
    let [local, remote] = [EAST, CENTRAL].map(|region| world.new_client(region));
    world.run_for(Duration::from_secs(1));
    let delay = Duration::from_secs(1);
    world.filter(move |it| if it.shipment().is_some() { Fate::Delay(delay) } else { Fate::Deliver });
    world.create_topic(remote, "orders", 4);
    world.run_for(delay / 10);
    world.destroy_region(CENTRAL);
    world.order(EAST, AdminCommand::Retire(CENTRAL));
    world.run_for(delay / 4);
    world.create_topic(local, "orders", 2);
    world.run_for(delay / 4);
    assert!(!world.topics_of(local)[0].is_settled());

    world.run_for(5 * delay);
    world.find_topic(local, "orders", false);
    world.run_for(delay);
    assert!(world.topics_of(local)[0].is_settled());
    world.finish();
}

/// BUG-3633.
#[test]
fn a_split_does_not_make_a_region_wait_again_for_one_that_was_retired() {
    settle_without_a_retired_region(World::healthy(Shape::plain(3)));
}

/// BUG-3633.
#[test]
fn survivors_that_are_in_touch_through_a_third_stop_waiting_for_it_too() {
    let mut world = World::healthy(Shape::of(&[3; 4], 3, 3));
    for one in world.nodes_of(EAST).into_iter().map(Party::Node) {
        for other in world.nodes_of(CENTRAL).into_iter().map(Party::Node) {
            world.cut(one, other);
            world.cut(other, one);
        }
    }
    settle_without_a_retired_region(world);
}

fn settle_without_a_retired_region(mut world: World) {
    let far = Origin(2);
    world.destroy_region(far);
    world.regions().into_iter().for_each(|it| world.order(it, AdminCommand::Retire(far)));
    let creator = world.new_client(EAST);
    world.create_topic(creator, "orders", 2);
    let is_settled = |world: &mut World| {
        world.run_for(Duration::from_secs(6));
        let client = world.new_client(EAST);
        world.find_topic(client, "orders", false);
        world.run_for(Duration::from_secs(1));
        world.topics_of(client)[0].is_settled()
    };
    assert!(is_settled(&mut world));
    world.isolate(EAST);
    assert!(is_settled(&mut world));
    world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    assert!(is_settled(&mut world));
    world.mend_all();
    world.await_health();
    world.finish();
}
