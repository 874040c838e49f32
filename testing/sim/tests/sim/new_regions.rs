//! A new region takes over only the trims of the living region that has trimmed least (BUG-2651).

use std::time::Duration;

use sennit::{NewTopic, ReadError, Start, Until};
use sennit_protocol::messages::ShippingMessage;
use sennit_sim::{AppendId, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Stream};

use crate::shard_counts::run;

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const SOUTH: Origin = Origin(2);
const STREAM: Stream = Stream { lane: Lane(0), origin: EAST };
const SECOND: Duration = Duration::from_secs(1);

/// The last region has yet to be added. East has written ten entries.
fn cluster(region_sizes: &[u16]) -> (World, Vec<AppendId>) {
    cluster_of(Shape::of(region_sizes, 1, 3), region_sizes.len() - 1)
}

fn cluster_of(shape: Shape, founded: usize) -> (World, Vec<AppendId>) {
    let mut shape = Shape { trims_shards: true, ..shape };
    (shape.storage.retain_age, shape.tuning.repair_after) = (Some(SECOND), 300 * SECOND);
    let mut world = World::with_regions(founded, shape, 1);
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    world.regions().into_iter().for_each(|region| keep_all(&mut world, region));
    let entries = append(&mut world);
    (world, entries)
}

fn keep_all(world: &mut World, region: Origin) {
    world.change_settings(region, false, |it| it.set_retain_age(None)).unwrap();
}

fn append(world: &mut World) -> Vec<AppendId> {
    let session = world.new_session(EAST);
    let entries = world.append_in_turn(session, 0, 10);
    world.run_for(2 * SECOND);
    entries
}

/// Has the region's retention drop all that it has, and nothing later.
fn expire(world: &mut World, region: Origin) {
    world.change_settings(region, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(5 * SECOND);
    keep_all(world, region);
    let store = world.server(world.replicas(region, STREAM.lane)[0]).unwrap().store();
    assert_eq!(store.trim(STREAM).through.entries, store.tip(STREAM).entries);
}

/// Appends enough to a shard for a trim of it to be compacted.
fn fill(world: &mut World, shard: u32) -> Vec<AppendId> {
    let session = world.new_session(EAST);
    let entries = Vec::from_iter((0..100).map(|_| world.append_sized(session, &[shard], 4000)));
    world.run_for(2 * SECOND);
    entries
}

/// Trims the shards to their ends, and gives compaction time to leave tombstones.
fn trim(world: &mut World, region: Origin, shards: &[u32]) {
    let session = world.new_session(region);
    let reader = world.read(session, shards, Start::Oldest, Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    let sets = shards.iter().map(|shard| (*shard).into()).collect();
    world.trim(session, sets, world.reading(reader).bookmark.clone().unwrap());
    world.run_for(60 * SECOND);
}

/// Leaves east's entries so far on nodes that are no longer members of their lane.
fn replace_members(world: &mut World) {
    let former = world.replicas(EAST, STREAM.lane);
    for _ in 0..10 {
        let members = world.replicas(EAST, STREAM.lane);
        let Some(&node) = members.iter().find(|it| former.contains(it)) else { break };
        world.crash(node);
        world.run_until("a new member", |world| !world.replicas(EAST, STREAM.lane).contains(&node));
        world.start(node);
        world.run_for(2 * SECOND);
    }
    for node in world.replicas(EAST, STREAM.lane) {
        assert!(!world.server(node).unwrap().store().holds(STREAM, 1..=1), "{node} has the old records");
    }
}

fn add_region(world: &mut World, cut_off_from: Option<Origin>) -> Origin {
    let new = start_region(world, cut_off_from);
    world.mend_all();
    world.clear_filter();
    world.run_for(5 * SECOND);
    new
}

fn start_region(world: &mut World, cut_off_from: Option<Origin>) -> Origin {
    let old = Vec::from_iter(world.all_nodes().filter(|node| world.server(*node).is_some()));
    let new = world.add_region();
    for one in cut_off_from.map_or(Vec::new(), |region| world.nodes_of(region)) {
        for other in world.nodes_of(new) {
            world.cut(Party::Node(one), Party::Node(other));
            world.cut(Party::Node(other), Party::Node(one));
        }
    }
    world.run_for(5 * SECOND);
    keep_all(world, new);
    // They restart together, so that no lane moves.
    old.iter().for_each(|node| world.crash(*node));
    old.iter().for_each(|node| world.start(*node));
    world.run_for(25 * SECOND);
    new
}

fn read(world: &mut World, region: Origin, start: Start) -> Result<Vec<AppendId>, ReadError> {
    let session = world.new_session(region);
    let id = world.read(session, &[0], start, Until::End);
    world.run_until("the end of a read", |world| world.reading(id).ending.is_some());
    world.reading(id).ending.clone().unwrap().map(|()| world.reading(id).delivered.clone())
}

/// West writes to shard 0, and east then writes to it, having seen that. Returns west's entries.
fn causes_in_west_and_effects_in_east(world: &mut World) -> Vec<AppendId> {
    let session = world.new_session(WEST);
    let causes = world.append_in_turn(session, 0, 5);
    world.run_for(SECOND);
    fill(world, 0);
    causes
}

/// BUG-3155 and BUG-5002. West's entries are older than those that east has dropped.
#[test]
fn a_new_region_gets_from_a_third_what_the_origins_retention_has_dropped() {
    for cut_off_from in [None, Some(WEST)] {
        let (mut world, _) = cluster(&[3, 3, 3]);
        causes_in_west_and_effects_in_east(&mut world);
        expire(&mut world, EAST);
        append(&mut world);
        let new = add_region(&mut world, cut_off_from);
        let kept = read(&mut world, WEST, Start::Beginning).unwrap();
        assert_eq!(read(&mut world, new, Start::Beginning), Ok(kept));
    }
}

/// BUG-5004. Nobody tells east's nodes to read their files, which are old at first.
#[test]
fn nodes_that_miss_a_founding_free_nothing_and_read_their_files_until_they_know_the_region() {
    let (mut world, mut entries) = cluster(&[3, 3]);
    let new = world.add_region();
    world.run_for(5 * SECOND);
    keep_all(&mut world, new);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    entries.extend(append(&mut world));
    world.run_for(5 * SECOND);
    assert!(world.status().problems.iter().any(|it| it.contains("lacks a region")), "{}", world.status());
    world.are_files_current = true;
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    assert_eq!(read(&mut world, new, Start::Beginning), Ok(entries));
}

/// BUG-5701.
#[test]
fn retention_goes_on_once_a_region_that_was_never_founded_is_undone() {
    let (mut world, _) = cluster(&[3, 3]);
    let topics_in = |world: &mut World, region, is_new: bool| {
        let process = world.new_process(region);
        let client = process.client();
        world.block_on(&process, async move {
            if is_new {
                client.create_topic("orders", 1).await.unwrap();
            }
            client.topics().await.unwrap().len()
        })
    };
    topics_in(&mut world, EAST, true);
    let lasting = world.new_process(EAST);
    world.nodes_of(EAST).into_iter().for_each(|node| world.introduce_unfounded_region(node));
    append(&mut world);
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    let client = lasting.client();
    assert_eq!(client.region_count(), 2);
    world.block_on(&lasting, async move {
        client.create_topic("scratch", 1).await.unwrap();
        client.delete_topic("scratch").await.unwrap();
    });
    expire(&mut world, EAST);
    let new = add_region(&mut world, None);
    assert_eq!(topics_in(&mut world, new, false), 1);
}

/// BUG-5004.
#[test]
fn a_node_with_an_old_cluster_file_gives_up_its_lanes_and_the_controller() {
    let (mut world, entries) = cluster(&[5, 3]);
    let (old, new) = (world.leader(EAST).unwrap(), world.add_region());
    assert!(world.replicas(EAST, STREAM.lane).contains(&old));
    world.nodes_of(EAST).into_iter().filter(|it| *it != old).for_each(|it| world.introduce_regions(it));
    world.run_for(5 * SECOND);
    keep_all(&mut world, new);
    let session = world.new_session(new);
    let reply = world.append_in_turn(session, 0, 1);
    world.run_for(15 * SECOND);
    assert!(!world.replicas(EAST, STREAM.lane).contains(&old));
    assert_eq!(read(&mut world, EAST, Start::Beginning), Ok([entries, reply].concat()));
}

/// BUG-3155. Both regions have trimmed the shard, and compaction has erased only some of that.
#[test]
fn a_read_from_the_oldest_entry_of_a_new_region_fails_rather_than_leave_a_hole() {
    let (mut world, _) = cluster(&[3, 3, 3]);
    let session = world.new_session(WEST);
    let causes = world.append_in_turn(session, 0, 5);
    world.run_for(60 * SECOND);
    let effects = fill(&mut world, 0);
    [EAST, WEST].into_iter().for_each(|region| trim(&mut world, region, &[0]));
    let later = append(&mut world);
    let new = add_region(&mut world, None);
    let left = read(&mut world, new, Start::Remains).unwrap();
    assert!(left.starts_with(&causes) && !left.contains(&effects[0]), "there is no hole: {left:?}");
    assert!(left.ends_with(&later));
    assert!(matches!(read(&mut world, new, Start::Oldest), Err(ReadError::Holes { .. })));

    // The region's own retention passes the hole.
    expire(&mut world, new);
    let last = append(&mut world);
    assert_eq!(read(&mut world, new, Start::Oldest), Ok(last));
}

/// BUG-5212. A caller may stop after any entry, and go on from a bookmark, which carries no check.
#[test]
fn a_hole_far_beyond_the_first_page_fails_a_read_before_its_first_entry() {
    let mut shape = Shape::of(&[3, 3, 3], 1, 3);
    // So the shards share a cursor, as those of a reader with many cutoffs do.
    shape.client.reader_bytes = shape.client.page_bytes / 2;
    let (mut world, _) = cluster_of(shape, 2);
    let session = world.new_session(WEST);
    (0..400).for_each(|_| _ = world.append_sized(session, &[1], 4000));
    world.run_for(5 * SECOND);
    world.append_in_turn(session, 0, 5);
    world.run_for(60 * SECOND);
    fill(&mut world, 0);
    [EAST, WEST].into_iter().for_each(|region| trim(&mut world, region, &[0]));
    let new = add_region(&mut world, None);
    let process = world.new_process(new);
    let session = process.client().session();
    world.block_on(&process, async move {
        let mut start = Start::Oldest;
        for _ in 0..2 {
            let mut reader = session.read([0, 1], start, Until::End).await.unwrap();
            let first = reader.next().await.unwrap().map(|entry| entry.stamp);
            assert!(matches!(first, Err(ReadError::Holes { .. })), "{first:?}");
            start = Start::Bookmark(reader.bookmark());
        }
    });
}

/// BUG-3155. Each origin has dropped all that came before what the other has dropped.
#[test]
fn it_does_not_fail_if_what_is_left_is_whole() {
    let (mut world, _) = cluster(&[3, 3, 3]);
    causes_in_west_and_effects_in_east(&mut world);
    [EAST, WEST].into_iter().for_each(|region| expire(&mut world, region));
    let session = world.new_session(WEST);
    let mut left = world.append_in_turn(session, 0, 5);
    world.run_for(SECOND);
    left.extend(append(&mut world));
    let new = add_region(&mut world, None);
    assert_eq!(read(&mut world, new, Start::Oldest), Ok(left));
}

#[test]
fn a_region_that_joins_while_cut_off_from_an_origin_waits_for_what_a_third_has_trimmed() {
    let (mut world, entries) = cluster(&[3, 3, 3]);
    expire(&mut world, WEST);
    let new = add_region(&mut world, Some(EAST));
    assert_eq!(read(&mut world, new, Start::Beginning), Ok(entries));
}

#[test]
fn a_new_region_gets_from_the_origins_former_members_what_a_third_has_trimmed() {
    let (mut world, mut entries) = cluster(&[12, 3, 3]);
    replace_members(&mut world);
    expire(&mut world, WEST);
    entries.extend(append(&mut world));
    // East answers pings, but the new region's pulls are slow to reach it.
    let east = Vec::from_iter(world.nodes_of(EAST).into_iter().map(Party::Node));
    world.drop_messages(move |it| {
        matches!(it.shipping(), Some(ShippingMessage::Pull(pull)) if pull.feed.stream == STREAM && pull.until > 0)
            && east.contains(&it.to)
    });
    let new = add_region(&mut world, None);
    assert_eq!(read(&mut world, new, Start::Beginning), Ok(entries));
}

/// Seed 85047318. East's members have a gap, so west ranks as the better source, though east must be asked too.
#[test]
fn a_new_region_hears_of_a_trim_from_an_origin_whose_members_are_new() {
    let (mut world, _) = cluster(&[12, 3, 3]);
    expire(&mut world, EAST);
    expire(&mut world, WEST);
    let entries = append(&mut world);
    replace_members(&mut world);
    let new = add_region(&mut world, Some(EAST));
    assert_eq!(read(&mut world, new, Start::Oldest), Ok(entries));
}

#[test]
fn a_new_region_gets_from_the_origin_a_shard_that_a_third_has_trimmed() {
    let (mut world, _) = cluster(&[3, 3, 3]);
    let entries = fill(&mut world, 1);
    trim(&mut world, WEST, &[1]);

    let tombstones = world.count_messages(|it| {
        it.shipment().is_some_and(|it| it.records.iter().any(|it| it.tombstones().next().is_some()))
    });
    let new = add_region(&mut world, Some(EAST));
    assert!(tombstones.count() > 0, "west still has the entries");
    assert_eq!(world.replay(new, &[1]), entries);
}

#[test]
fn a_new_region_gets_a_retired_regions_entries_from_the_survivor_that_keeps_the_most() {
    let (mut world, _) = cluster(&[3, 3, 3, 3]);
    expire(&mut world, SOUTH);
    let entries = append(&mut world);
    expire(&mut world, WEST);
    world.destroy_region(EAST);
    world.order(WEST, AdminCommand::Retire(EAST));
    world.run_for(20 * SECOND);
    let new = add_region(&mut world, Some(SOUTH));
    assert_eq!(read(&mut world, new, Start::Oldest), Ok(entries));
}

/// Both survivors have trimmed the first entries, and only south has trimmed the later ones.
#[test]
fn a_new_region_gets_each_shard_of_a_retired_region_from_a_survivor_that_has_it() {
    let (mut world, _) = cluster(&[3, 3, 3, 3]);
    fill(&mut world, 1);
    // So that the shards are compacted into different bundles.
    world.run_for(60 * SECOND);
    let entries = fill(&mut world, 2);
    trim(&mut world, SOUTH, &[1, 2]);
    fill(&mut world, 1);
    trim(&mut world, WEST, &[1]);
    world.destroy_region(EAST);
    world.order(WEST, AdminCommand::Retire(EAST));
    world.run_for(20 * SECOND);
    let new = add_region(&mut world, Some(SOUTH));
    assert_eq!(world.replay(new, &[2]), entries);
}

/// BUG-3620.
#[test]
fn a_new_region_gets_from_a_third_a_shard_that_its_origin_has_trimmed() {
    let (mut world, _) = cluster(&[3, 3, 3]);
    let entries = fill(&mut world, 1);
    trim(&mut world, EAST, &[1]);
    let new = add_region(&mut world, Some(WEST));
    assert_eq!(world.replay(new, &[1]), entries);
}

/// Adds a region that never reaches this older one, and waits until it serves topics.
fn join_round_a_cut(world: &mut World, cut_off_from: Origin) -> Origin {
    let new = start_region(world, Some(cut_off_from));
    let process = world.new_process(new);
    let client = process.client();
    world.block_on(&process, async move { client.topics().await.map(drop) }).expect("it has joined");
    new
}

/// BUG-3852.
#[test]
fn a_new_region_gets_through_a_third_the_shards_that_only_an_unreachable_one_has() {
    for (trimmed_in, cut_off_from) in [(EAST, WEST), (WEST, EAST)] {
        let (mut world, _) = cluster(&[3, 3, 3]);
        fill(&mut world, 2);
        let entries = fill(&mut world, 1);
        trim(&mut world, trimmed_in, &[1, 2]);
        trim(&mut world, cut_off_from, &[2]);
        let new = join_round_a_cut(&mut world, cut_off_from);
        assert_eq!(world.replay(new, &[1]), entries);
    }
}

/// BUG-3852.
#[test]
fn a_new_region_hears_through_a_third_what_an_unreachable_origin_retains() {
    let (mut world, _) = cluster(&[3, 3, 3]);
    expire(&mut world, EAST);
    let entries = append(&mut world);
    expire(&mut world, WEST);
    let new = join_round_a_cut(&mut world, EAST);
    assert_eq!(read(&mut world, new, Start::Oldest), Ok(entries));
}

/// BUG-2651. Shards 1 and 2 share their records. Of shard 0, both survivors have trimmed a part, and one has trimmed all.
#[test]
fn a_new_region_joins_survivors_copies_that_lack_different_shards() {
    let (mut world, _) = cluster(&[3, 3, 3, 3]);
    fill(&mut world, 0);
    trim(&mut world, WEST, &[0]);
    let (session, mut entries) = (world.new_session(EAST), [const { Vec::new() }; 3]);
    for number in 0..300 {
        entries[number % 3].push(world.append_sized(session, &[number as u32 % 3], 30_000));
        world.run_for(SECOND / 200);
    }
    world.run_for(2 * SECOND);
    trim(&mut world, SOUTH, &[0, 2]);
    trim(&mut world, WEST, &[1]);
    world.destroy_region(EAST);
    world.order(WEST, AdminCommand::Retire(EAST));
    world.run_for(20 * SECOND);
    let new = add_region(&mut world, None);
    assert_eq!([1, 2].map(|shard| world.replay(new, &[shard])), entries[1..]);
    assert_eq!(read(&mut world, new, Start::Oldest).as_ref(), Ok(&entries[0]));
}

/// BUG-5310. Retention has taken the topic's first definition, and its stride is less than its first count.
#[test]
fn a_new_region_finds_a_key_where_it_was_before_a_raise() {
    let (mut world, _) = cluster(&[3, 3]);
    let east = world.new_process(EAST);
    let (first, stamp) = run(&mut world, &east, async |session| {
        let lax = NewTopic { strict_keys: false, ..NewTopic::new("ledger", 4) };
        let first = session.client().create_topic_from(lax).await.unwrap();
        let stamp = session.append(first.key("ann"), "1").await.unwrap();
        session.client().resize_topic("ledger", 6).await.unwrap();
        (first, stamp)
    });
    append(&mut world);
    expire(&mut world, EAST);
    let new = add_region(&mut world, None);
    for region in [EAST, new] {
        let process = world.new_process(region);
        let raised = run(&mut world, &process, async |it| it.client().topic("ledger").await.unwrap());
        for key in 0..20 {
            assert_eq!(raised.shard_of_key_at(&[key], stamp), first.shard_of_key_at(&[key], stamp));
        }
    }
}
