//! What a region is sent after a long split, and what its readers make of it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use sennit_sim::{Fate, Party, Shape, World};
use sennit_wire::{Lane, Origin};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);

#[test]
fn a_backlog_of_small_records_goes_in_bundles_that_keep_every_entry_and_its_links() {
    let mut shape = Shape::of(&[3, 3, 3], 2, 4);
    shape.storage.cache_bytes = 64 << 10;
    let mut world = World::healthy(shape);
    let sessions = [EAST, CENTRAL].map(|region| world.new_session(region));
    world.isolate(FAR);
    let mut appends = Vec::new();
    for number in 0..1200 {
        let shards: &[u32] = if number % 7 == 0 { &[0, 1] } else { &[number % 3] };
        appends.push(world.append(sessions[number as usize % 2], shards));
        world.run_for(Duration::from_millis(5));
    }

    let (records, gateway) = (Rc::new(Cell::new(0)), world.replicas(FAR, Lane(0))[1]);
    let counted = records.clone();
    world.filter(move |envelope| {
        let is_copy = envelope.to == Party::Node(gateway) && envelope.mentions("Records {");
        let is_single = |index| envelope.mentions(&format!("Record({index} of"));
        counted.set(counted.get() + (500..600).filter(|index| is_copy && is_single(*index)).count());
        Fate::Deliver
    });
    world.mend_all();
    world.run_for(Duration::from_secs(3));
    assert!(records.get() < 200, "{} of 600 records went by themselves", records.get());
    assert_eq!(world.replay(FAR, &[0, 1, 2]).len(), appends.len());
    for session in [EAST, FAR].map(|region| world.new_session(region)) {
        appends.iter().step_by(5).for_each(|append| world.find_links(session, *append));
    }
    world.run_for(Duration::from_secs(1));
    world.finish();
}

#[test]
fn a_gateway_that_joins_in_a_split_is_not_blamed_for_what_it_cannot_fetch() {
    let mut world = World::healthy(Shape::of(&[4, 3, 3], 2, 2));
    // One lane's copy gets ahead of what can be admitted, as it does at any cut.
    world.filter(|envelope| {
        let is_held_back = envelope.mentions("Records {") && envelope.mentions("Lane(1)");
        if is_held_back { Fate::Lose } else { Fate::Deliver }
    });
    let session = world.new_session(FAR);
    world.append(session, &[0]);
    world.run_for(Duration::from_secs(1));
    world.isolate(EAST);
    world.filter(|_| Fate::Deliver);

    world.crash(world.replicas(EAST, Lane(0))[2]);
    world.run_for(Duration::from_secs(2));
    let members = world.replicas(EAST, Lane(0));
    for _ in 0..100 {
        world.run_for(Duration::from_millis(100));
        assert_eq!((members.len(), &members), (3, &world.replicas(EAST, Lane(0))));
    }
    world.finish();
}
