//! Topics, and reads that start at a stamp or at the last entries.

use sennit_checker::*;

use crate::script::{EAST, FAR, Script};

const ORDERS: u64 = 1 << 62;

/// East and far each create the topic, with two shards and with four.
fn created_twice() -> Script {
    let mut script = Script::new();
    for (region, shards) in [(EAST, 2), (FAR, 4)] {
        script.mark(Event::TopicRequested { topic: ORDERS, shards });
        see(&mut script, region, shards, false);
    }
    script
}

fn see(script: &mut Script, region: Region, shards: u32, settled: bool) -> &mut Script {
    let began = script.events.last().map_or(0, |(at, _)| at + 500_000);
    script.mark(Event::TopicSeen { region, began, topic: ORDERS, shards, settled })
}

#[test]
fn counts_may_differ_until_the_regions_settle() {
    see(&mut created_twice(), EAST, 2, false).passes();
    see(created_twice().mark(Event::Settled), EAST, 4, true).passes();
    see(created_twice().mark(Event::Settled), EAST, 2, false).breaks(Promise::Durable);
}

#[test]
fn a_topic_is_never_forgotten_invented_or_called_final_too_soon() {
    see(&mut created_twice(), EAST, 0, false).breaks(Promise::Durable);
    see(&mut created_twice(), EAST, 3, false).breaks(Promise::Once);
    see(&mut created_twice(), EAST, 2, true).breaks(Promise::OneOrder);
}

#[test]
fn an_entry_never_arrives_before_its_shard_does() {
    let mut script = created_twice();
    script.append(1, FAR, &[ORDERS + 3]).follow(EAST, &[ORDERS + 3], &[1]);
    see(&mut script, EAST, 2, false).breaks(Promise::Causal);
}

fn read(start: Start, ids: &[u64]) -> Script {
    let mut script = Script::new();
    script.append(1, EAST, &[0]).append(2, EAST, &[0]).append(3, EAST, &[0]);
    script.reader(EAST, &[0], start, Until::End).gets(ids).stop(Ending::ReachedEnd);
    script
}

#[test]
fn a_read_from_a_stamp_starts_with_that_entry() {
    read(Start::Entry { id: 2 }, &[2, 3]).passes();
    for ids in [&[1, 2, 3][..], &[3], &[]] {
        read(Start::Entry { id: 2 }, ids).breaks(Promise::OneOrder);
    }
}

#[test]
fn the_last_entries_are_that_many_or_all() {
    read(Start::Last { count: 2 }, &[2, 3]).passes();
    read(Start::Last { count: 9 }, &[1, 2, 3]).passes();
    read(Start::Last { count: 2 }, &[1, 2, 3]).breaks(Promise::OneOrder);
    read(Start::Last { count: 2 }, &[3]).breaks(Promise::OneOrder);
    assert!(!read(Start::Last { count: 2 }, &[1, 2]).report().is_clean());
}
