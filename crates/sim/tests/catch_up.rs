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
    let mut world = World::new(shape, 1);
    world.await_health();
    let (far, sessions) = (world.nodes_of(FAR), [EAST, CENTRAL].map(|region| world.new_session(region)));
    for outside in world.all_nodes().filter(|node| !far.contains(node)).map(Party::Node) {
        for inside in far.iter().copied().map(Party::Node) {
            world.cut(outside, inside);
            world.cut(inside, outside);
        }
    }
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
