//! Idempotency keys over their whole window, with the default settings.

use std::time::Duration;

use sennit::{AppendKey, KeyedError, KeyedUnknown, Refused, Unknown};
use sennit_sim::{Death, Shape, World};
use sennit_wire::{Lane, Origin};

const EAST: Origin = Origin(0);
const HOUR: Duration = Duration::from_secs(3600);
const TOO_OLD: KeyedError = KeyedError::Unknown(KeyedUnknown::Unanswered(Unknown::TooOld));

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[test]
fn a_key_is_refused_to_another_entry_in_any_lane() {
    let mut world = World::healthy(Shape::plain(1));
    let (session, key) = (world.new_session(EAST), AppendKey::undated("order-17"));
    let first = world.append_under(session, key, &[0]);
    let stamp = world.await_keyed(first).unwrap();
    for shards in [&[0][..], &[1], &[2], &[3], &[0, 1], &[1, 2]] {
        let other = world.append_under(session, key, shards);
        assert_eq!(world.await_keyed(other), Err(KeyedError::Reused(stamp)));
    }
    assert_eq!(world.replay(EAST, &[0, 1, 2, 3, 4, 5]), [first]);
    world.finish();
}

#[test]
fn a_key_lasts_ten_minutes_while_clocks_leap_and_every_disk_is_replaced_and_then_expires() {
    let mut world = World::healthy(Shape::of(&[3], 2, 2));
    let session = world.new_session(EAST);
    let (key, began) = (world.new_key_in(session, Lane(0)), world.now());
    let append = world.append_under(session, key, &[1]);
    let stamp = world.await_keyed(append).unwrap();

    for node in world.nodes_of(EAST) {
        world.run_for(seconds(30));
        let head = world.replicas(EAST, Lane(0))[0];
        world.jump_wall_clock(head, HOUR.as_millis() as i64);
        world.leap_clock(head, HOUR);
        world.run_for(seconds(1));
        world.wipe(node);
        world.start(node);
        world.await_health();
    }
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.run_for(seconds(599) - (world.now() - began));
    world.repeat_keyed(session, append);
    assert_eq!(world.await_keyed(append), Ok(stamp));

    // An idle lane does not log its key clock, so each failover above set that back.
    world.run_for(seconds(220));
    world.repeat_keyed(session, append);
    assert_eq!(world.await_keyed(append), Err(TOO_OLD));
    assert_eq!(world.replay(EAST, &[0, 1]), [append]);
    world.finish();
}

#[test]
fn keys_expire_on_a_busy_lane_however_often_its_head_is_replaced() {
    let mut shape = Shape::of(&[3], 1, 1);
    shape.tuning.key_window = seconds(30);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let append = world.append_keyed(session, &[0]);
    world.await_keyed(append).unwrap();
    for _ in 0..10 {
        for _ in 0..25 {
            world.append(session, &[0]);
            world.run_for(Duration::from_millis(200));
        }
        let head = world.replicas(EAST, Lane(0))[0];
        world.crash(head);
        world.start(head);
        world.await_health();
    }
    world.repeat_keyed(session, append);
    assert_eq!(world.await_keyed(append), Err(TOO_OLD));
    world.finish();
}

/// BUG-348. A key's date is a stamp, so no wall clock has a say.
#[test]
fn a_retry_never_duplicates_however_late_it_comes_and_wherever_it_goes() {
    let mut shape = Shape::of(&[3, 3], 1, 1);
    shape.tuning.key_window = seconds(2);
    let mut world = World::healthy(shape);
    let head = world.replicas(EAST, Lane(0))[0];
    world.jump_wall_clock(head, 24 * HOUR.as_millis() as i64);
    let (east, far) = (world.new_process(EAST), world.new_process(Origin(1)));
    let text = east.client().new_key().to_string();
    let attempt = |world: &mut World, process: &sennit_sim::Process| {
        let (session, key) = (process.client().session(), AppendKey::from_text(&text).unwrap());
        world.block_on(process, async move { session.append_keyed(&key, [0], "pay 17").await })
    };
    let stamp = attempt(&mut world, &east).unwrap();
    assert_eq!(attempt(&mut world, &east), Ok(stamp));
    world.crash(head);
    world.run_for(seconds(10));
    let restarted = world.new_process(EAST);
    assert_eq!(attempt(&mut world, &restarted), Err(TOO_OLD));
    let foreign = KeyedError::Unknown(KeyedUnknown::AttemptRefused(Refused::ForeignKey));
    assert_eq!(attempt(&mut world, &far), Err(foreign));
}
