//! Overrules that lose nothing: a lane's members all restart but one, and the operator does not wait for that.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;

use super::{EAST, confirm_settings, count_overrule, overrule_waiting_lanes, pick_lane};
use crate::faults::{Fault, Faults, Growth};
use crate::rng::{RngExt, ms};
use crate::topics::TopicWork;
use crate::trims::TrimWork;
use crate::workload::Workload;
use crate::{Shape, Tally, World, liveness};

const ROUNDS: u32 = 2;
const ROUND: Duration = ms(5000);

pub fn run(seed: u64, choices: &mut String, tally: &mut Tally) {
    let mut random = Rng::with_seed(seed);
    let mut shape = Shape::of(random.pick(&[&[7][..], &[9], &[7, 3], &[7, 1, 1]]), random.u16(1..=3), 8);
    shape.cluster.stagger = random.u16(..shape.cluster.lanes);
    shape.remote_hop = ms(random.pick(&[3, 25, 75]));
    let mut trims = random.bool().then(|| TrimWork::prepare(seed, &mut shape));
    let mix =
        random.choose_multiple([Fault::Pause, Fault::ConnectionReset, Fault::Split, Fault::SlowDisk], 2);
    *choices = format!("{shape}\nwith {mix:?}, and no loss");

    let mut world = World::new(shape, random.u64(..));
    world.allow_unfired_faults();
    world.watch_status();
    world.promise_no_key_window();
    world.await_health();
    let mut workload = Workload::new(&mut world, random.fork(), ROUNDS * ROUND);
    workload.topics = TopicWork::of(seed, trims.as_mut().map(TrimWork::retentions));
    workload.trims = trims;
    let mut faults = Faults::new(&world, random.fork(), mix, ROUNDS * ROUND);
    let mut growth = Growth::always(seed);
    for _ in 0..ROUNDS {
        let end = world.now() + ROUND;
        growth.sometimes(&mut world, 1);
        work(&mut world, &mut workload, &mut faults, random.any_scale(ms(1500)));
        let members = world.replicas(EAST, pick_lane(&world, &mut random));
        world.declare_troubled(EAST);
        members.iter().for_each(|node| world.crash(*node));
        let absent = random.pick(&members);
        members.iter().filter(|node| **node != absent).for_each(|node| world.start(*node));
        work(&mut world, &mut workload, &mut faults, ms(1500));
        let mut overruled = BTreeSet::new();
        while world.now() < end {
            overruled.extend(overrule_waiting_lanes(&mut world));
            work(&mut world, &mut workload, &mut faults, ms(1000));
        }
        choices
            .push_str(&format!("\n{members:?} stop, n{absent} stays down, and {overruled:?} are overruled"));
        overruled.into_iter().for_each(|lane| count_overrule(&world, lane, tally));
        world.start(absent);
    }
    faults.heal(&mut world);
    confirm_settings(&mut world);
    liveness::demand(&mut world, &faults, ms(600));
    workload.topics.inspect(|topics| topics.conclude(&mut world));
    workload.trims.inspect(|trims| trims.conclude(&mut world));
    tally.add_time(&world);
    tally.add_faults(&faults);
    world.finish();
}

fn work(world: &mut World, workload: &mut Workload, faults: &mut Faults, length: Duration) {
    let end = world.now() + length;
    while world.now() < end {
        world.step(end.min(workload.next_at()).min(faults.next_at()));
        while let Some(notice) = world.take_notice() {
            workload.react(world, &notice);
            faults.react(world, &notice);
        }
        if world.now() >= workload.next_at() {
            workload.act(world);
        }
        if world.now() >= faults.next_at() {
            faults.act(world).into_iter().for_each(|region| workload.react_to_recovery(world, region));
        }
    }
}
