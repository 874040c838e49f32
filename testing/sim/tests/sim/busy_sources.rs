//! BUG-1121: a backlog is sent by the holders that have room, and not only by those whose part it usually is.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Limits, Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const FAR: Origin = Origin(1);

/// The backlog needs 1.5 s of a good card, and 10 s of the slow one.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_backlog_leaves_a_source_whose_card_is_slow() {
    let limits = Limits { node_bytes_per_s: Some(20_000_000), ..Limits::default() };
    let mut shape = Shape { limits, ..Shape::of(&[3, 3], 1, 2) };
    shape.storage.compact_after = None;
    let mut world = World::healthy(shape);
    let [writer, session] = [EAST, FAR].map(|region| world.new_session(region));
    let reader = world.read(session, &[0], Start::Oldest, Until::Forever);
    world.isolate(FAR);
    for _ in 0..600 {
        world.append_sized(writer, &[1], 50_000);
        world.run_for(Duration::from_millis(50));
    }
    world.append(writer, &[0]);
    world.mend_all();
    world.limit_card(world.nodes_of(EAST)[1], 3_000_000);
    let healed = world.now();
    while world.reading(reader).delivered.is_empty() && world.now() - healed < Duration::from_secs(15) {
        world.append_sized(writer, &[1], 500);
        world.run_for(Duration::from_millis(4));
    }
    let took = world.now() - healed;
    assert!(took < Duration::from_secs(5), "the backlog took {took:?}");
}
