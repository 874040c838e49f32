//! Explicit trims, and topics with a retention of their own (promise 10).

use std::time::{Duration, UNIX_EPOCH};

use sennit::{Metadata, ReadError, Retain, Start, Until};
use sennit_protocol::messages::ReplicationMessage;
use sennit_sim::{AppendId, Fate, Party, SessionId, Shape, Transcript, World};
use sennit_wire::{AdminCommand, Bookmark, Lane, NodeId, Origin, Request, ShardSet, Stream};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const AMPLE: Duration = Duration::from_secs(3);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Shards 0 and 1 share the one lane.
fn shape(region_sizes: &[u16]) -> Shape {
    let mut shape = Shape { trims_shards: true, ..Shape::of(region_sizes, 1, 2) };
    (shape.storage.compact_after, shape.storage.segment_bytes) = (Some(ms(200)), 256 << 10);
    // Otherwise records would be shipped from memory, as they were before the trim.
    shape.storage.cache_bytes = 0;
    shape
}

fn append_all(world: &mut World, session: SessionId, count: usize, bytes: usize) -> Vec<AppendId> {
    let append = |_| {
        let append = world.append_sized(session, &[0], bytes);
        world.await_append(append).unwrap();
        append
    };
    (0..count).map(append).collect()
}

fn read(
    world: &mut World,
    region: Origin,
    shards: ShardSet,
    start: Start,
) -> (Result<Vec<AppendId>, ReadError>, Bookmark) {
    let session = world.new_session(region);
    let id = world.read_sets(session, vec![shards], (start, None), Until::End);
    world.run_until("the end of a read", |world| world.reading(id).ending.is_some());
    let reading = world.reading(id);
    (reading.ending.clone().unwrap().map(|()| reading.delivered.clone()), reading.bookmark.clone().unwrap())
}

fn trim_all(world: &mut World, session: SessionId, shards: ShardSet) {
    let (_, end) = read(world, world.home_of(session), shards, Start::End);
    world.trim(session, vec![shards], end);
    world.outwait(|world| world.unfinished_operation());
}

fn held_bytes(world: &World, node: NodeId) -> u64 {
    let streams = world.shape().cluster.origins().map(|origin| Stream { lane: Lane(0), origin });
    streams.map(|stream| world.server(node).unwrap().store().held_bytes(stream)).sum()
}

fn create(world: &mut World, session: SessionId, retain: Retain) -> ShardSet {
    world.create_topic_with(world.client_of(session), "orders", 1, retain);
    world.outwait(|world| world.unfinished_operation());
    (&world.topics_of(world.client_of(session))[0]).into()
}

fn retention_in(world: &mut World, region: Origin) -> Retain {
    let client = world.new_client(region);
    world.find_topic(client, "orders", false);
    world.outwait(|world| world.unfinished_operation());
    world.topics_of(client)[0].retain()
}

#[test]
fn a_bundle_that_begins_among_trimmed_records_takes_nothing_from_the_region_that_it_is_shipped_to() {
    Transcript::begin(false);
    let mut shape = shape(&[3, 3]);
    shape.storage.compact_after = Some(AMPLE);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    world.run_for(ms(1100));
    let mut appends = append_all(&mut world, session, 10, 2000);
    world.await_health();
    world.run_for(ms(1100));
    // East bundles what west has admitted with what it has not, and can drop only the first.
    world.isolate(WEST);
    trim_all(&mut world, session, 0.into());
    appends.extend(append_all(&mut world, session, 10, 2000));
    world.run_for(4 * AMPLE);
    assert!(held_bytes(&world, NodeId(0)) < 30_000);

    world.mend_all();
    world.await_health();
    assert!(Transcript::times_reached("a copy left out records that another region had trimmed") > 0);
    world.judge_disks();
    assert_eq!(read(&mut world, WEST, 0.into(), Start::Beginning).0, Ok(appends));
    world.finish();
}

/// BUG-3074.
#[test]
fn entries_under_a_hold_are_hidden_at_once_and_erased_only_when_it_ends() {
    let mut world = World::healthy(shape(&[3]));
    let session = world.new_session(EAST);
    append_all(&mut world, session, 50, 2000);
    let (_, end) = read(&mut world, EAST, 0.into(), Start::End);
    world.trim_holding(session, vec![0.into()], end.clone(), &[0.into()]);
    world.outwait(|world| world.unfinished_operation());
    assert_eq!(read(&mut world, EAST, 0.into(), Start::Oldest).0, Ok(Vec::new()));
    assert!(matches!(read(&mut world, EAST, 0.into(), Start::Beginning).0, Err(ReadError::Trimmed { .. })));
    world.run_for(AMPLE);
    assert!(held_bytes(&world, NodeId(0)) >= 100_000);

    world.trim(session, vec![0.into()], end);
    world.run_for(AMPLE);
    assert!(held_bytes(&world, NodeId(0)) < 30_000);
    world.finish();
}

#[test]
fn a_repair_waits_for_a_copy_at_home_when_the_other_region_has_only_tombstones() {
    Transcript::begin(false);
    let mut world = World::healthy(shape(&[3, 3]));
    let session = world.new_session(EAST);
    let appends = append_all(&mut world, session, 50, 2000);
    world.await_health();
    trim_all(&mut world, session, 0.into());
    world.run_for(AMPLE);

    let west = world.nodes_of(WEST);
    let (wiped, at_home) = (west[0], west[1..].to_vec());
    world.drop_messages(move |it| {
        it.is_backfill() && at_home.iter().any(|node| it.from == Party::Node(*node))
    });
    world.wipe(wiped);
    world.start(wiped);
    world.run_for(4 * AMPLE);
    assert!(Transcript::times_reached("a repair passed over records that another region had trimmed") > 0);
    world.clear_filter();
    world.await_health();
    world.judge_disks();
    assert_eq!(read(&mut world, WEST, 0.into(), Start::Beginning).0, Ok(appends));
    world.finish();
}

#[test]
fn a_former_member_learns_of_a_trim_and_frees_its_disk() {
    let mut shape = shape(&[6]);
    shape.tuning.repair_after = ms(300_000);
    let mut world = World::healthy(shape);
    let (session, former) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[1]);
    append_all(&mut world, session, 100, 4000);
    world.crash(former);
    world.run_until("a new member", |world| !world.replicas(EAST, Lane(0)).contains(&former));
    world.start(former);
    world.await_health();
    world.run_for(AMPLE);
    assert!(!world.replicas(EAST, Lane(0)).contains(&former) && held_bytes(&world, former) > 400_000);

    trim_all(&mut world, session, 0.into());
    world.run_for(AMPLE);
    assert!(held_bytes(&world, former) < 40_000);
    assert!(matches!(read(&mut world, EAST, 0.into(), Start::Beginning).0, Err(ReadError::Trimmed { .. })));
    world.finish();
}

#[test]
fn a_read_from_a_time_skips_nothing_at_a_node_that_has_yet_to_hear_of_a_trim() {
    let mut shape = shape(&[6]);
    (shape.client.batches_in_flight, shape.storage.compact_after) = (1, None);
    let mut world = World::healthy(shape);
    let (session, former) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    // The rest wait behind this one, and so share a record.
    world.append(session, &[1]);
    let appends = [(); 3].map(|()| world.append(session, &[0]));
    world.await_append(appends[2]).unwrap();
    former.iter().for_each(|node| world.order(EAST, AdminCommand::Drain(*node)));
    world.run_until("new members", |it| !it.replicas(EAST, Lane(0)).iter().any(|it| former.contains(it)));
    former.iter().for_each(|node| world.order(EAST, AdminCommand::Enlist(*node)));
    // The balancer must have finished, since a move would stop a deaf node from serving.
    world.run_for(10 * AMPLE);

    let (members, stream) = (world.replicas(EAST, Lane(0)), Stream { lane: Lane(0), origin: EAST });
    let has_them = |node: &&NodeId| world.server(**node).unwrap().store().first_held(stream) == Some(1);
    let holder = *former.iter().filter(has_them).rfind(|node| !members.contains(node)).unwrap();
    let deaf = Party::Node(holder);
    world.drop_messages(move |it| {
        it.to == deaf && matches!(it.replication(), Some((_, ReplicationMessage::CommitInfo(..))))
    });
    trim_all(&mut world, session, 0.into());
    world.run_for(AMPLE);
    assert_eq!(world.server(holder).unwrap().store().cutoffs(stream).version, 0, "it has heard");
    for _ in 0..30 {
        let (session, start) = (world.new_session(EAST), Start::Time(UNIX_EPOCH + ms(1)));
        let id = world.read_sets(session, vec![0.into()], (start, None), Until::End);
        world.run_until("the end of a read", |world| world.reading(id).ending.is_some());
        let entries = world.reading(id).ending.clone().unwrap().map(|()| world.reading(id).delivered.clone());
        assert!(
            entries == Ok(appends.into()) || matches!(entries, Err(ReadError::Trimmed { .. })),
            "{entries:?}"
        );
    }
    world.clear_filter();
    world.finish();
}

#[test]
fn size_retention_goes_on_around_a_topic_that_is_kept_forever() {
    const RETAIN_BYTES: u64 = 512 << 10;
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_bytes = Some(RETAIN_BYTES);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let (orders, mut kept) = (create(&mut world, session, Retain::Forever), Vec::new());
    for _ in 0..40 {
        kept.push(world.append_to(session, &[orders], Metadata::default()));
        append_all(&mut world, session, 25, 8000);
    }
    world.run_for(AMPLE);
    for node in [EAST, WEST].into_iter().flat_map(|region| world.nodes_of(region)) {
        assert!(held_bytes(&world, node) < 2 * RETAIN_BYTES, "n{node} holds {}", held_bytes(&world, node));
    }
    for region in [EAST, WEST] {
        assert_eq!(read(&mut world, region, orders, Start::Beginning).0, Ok(kept.clone()));
    }
    world.judge_disks();
    world.finish();
}

#[test]
fn a_topic_that_goes_back_to_the_regions_retention_gets_the_present_one() {
    let mut shape = shape(&[3]);
    shape.storage.retain_age = Some(ms(500));
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, Retain::Forever);
    let order = world.append_to(session, &[orders], Metadata::default());
    world.run_for(AMPLE);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(ms(3_600_000)))).unwrap();
    world.set_retention(world.client_of(session), "orders", Retain::Default);
    world.run_for(AMPLE);
    assert_eq!(retention_in(&mut world, EAST), Retain::Default);
    assert_eq!(read(&mut world, EAST, orders, Start::Beginning).0, Ok(vec![order]));
    world.finish();
}

#[test]
fn regions_that_change_a_retention_in_a_split_end_with_the_longer() {
    let mut world = World::healthy(shape(&[3, 3]));
    let sessions = [EAST, WEST].map(|region| world.new_session(region));
    create(&mut world, sessions[0], Retain::Default);
    world.await_health();
    world.isolate(WEST);
    for (session, age) in sessions.into_iter().zip([60, 5]) {
        world.set_retention(world.client_of(session), "orders", Retain::For(Duration::from_secs(age)));
    }
    world.run_for(AMPLE);
    world.mend_all();
    world.await_health();
    for region in [EAST, WEST] {
        assert_eq!(retention_in(&mut world, region), Retain::For(Duration::from_secs(60)));
    }
    world.finish();
}

fn set_age(world: &mut World, session: SessionId, seconds: u64) {
    world.set_retention(world.client_of(session), "orders", Retain::For(Duration::from_secs(seconds)));
    world.outwait(|world| world.unfinished_operation());
}

#[test]
fn the_longer_retention_wins_however_often_the_other_side_changed_its_own() {
    let mut world = World::healthy(shape(&[3, 3]));
    let [east, west] = [EAST, WEST].map(|region| world.new_session(region));
    let orders = create(&mut world, east, Retain::Default);
    let order = world.append_to(east, &[orders], Metadata::default());
    world.await_append(order).unwrap();
    world.await_health();
    world.isolate(WEST);
    set_age(&mut world, east, 60);
    // West gives up its own 90 s, so that must not win either.
    [90, 30, 2].into_iter().for_each(|seconds| set_age(&mut world, west, seconds));
    world.mend_all();
    world.await_health();
    world.run_for(2 * AMPLE);
    assert_eq!(read(&mut world, EAST, orders, Start::Beginning).0, Ok(vec![order]));
    assert_eq!([EAST, WEST].map(|region| retention_in(&mut world, region)), [Retain::For(ms(60_000)); 2]);

    set_age(&mut world, west, 20);
    world.run_for(AMPLE);
    assert_eq!([EAST, WEST].map(|region| retention_in(&mut world, region)), [Retain::For(ms(20_000)); 2]);
    world.finish();
}

#[test]
fn a_change_of_retention_replaces_only_those_that_its_region_had_heard_of() {
    let mut world = World::healthy(shape(&[3, 3, 3]));
    let regions = [EAST, WEST, Origin(2)];
    let [east, west, far] = regions.map(|region| world.new_session(region));
    create(&mut world, east, Retain::Forever);
    world.await_health();
    world.isolate(regions[2]);
    set_age(&mut world, far, 60);
    set_age(&mut world, east, 90);
    world.run_for(AMPLE);
    assert_eq!(retention_in(&mut world, WEST), Retain::For(ms(90_000)));
    set_age(&mut world, west, 30);
    world.mend_all();
    world.await_health();
    world.run_for(AMPLE);
    assert_eq!(regions.map(|region| retention_in(&mut world, region)), [Retain::For(ms(60_000)); 3]);
    world.finish();
}

#[test]
fn a_topic_that_is_created_with_an_age_in_a_split_takes_nothing_from_one_with_the_default() {
    let mut world = World::healthy(shape(&[3, 3]));
    let sessions = [EAST, WEST].map(|region| world.new_session(region));
    world.isolate(WEST);
    let orders = create(&mut world, sessions[0], Retain::Default);
    let order = world.append_to(sessions[0], &[orders], Metadata::default());
    create(&mut world, sessions[1], Retain::For(ms(1000)));
    world.mend_all();
    world.await_health();
    world.run_for(2 * AMPLE);
    for region in [EAST, WEST] {
        assert_eq!(read(&mut world, region, orders, Start::Beginning).0, Ok(vec![order]));
        assert_eq!(retention_in(&mut world, region), Retain::Forever);
    }
    world.finish();
}

#[test]
fn a_delayed_change_of_retention_cannot_undo_a_later_one() {
    let mut world = World::healthy(shape(&[3]));
    let session = world.new_session(EAST);
    create(&mut world, session, Retain::Default);
    world.filter(|it| match it.request() {
        Some(Request::ChangeTopic { digest: Some(_), .. }) => Fate::Hold,
        _ => Fate::Deliver,
    });
    let slow = world.new_client(EAST);
    world.set_retention(slow, "orders", Retain::For(ms(1000)));
    world.run_until("the change to be held", |world| !world.held().is_empty());
    world.freeze_client(slow);
    world.clear_filter();
    world.set_retention(world.client_of(session), "orders", Retain::For(ms(9000)));
    world.run_for(ms(300));
    world.set_retention(world.client_of(session), "orders", Retain::Forever);
    world.run_for(ms(300));
    world.take_held().into_iter().for_each(|it| world.deliver(it));
    world.run_for(ms(300));
    assert_eq!(retention_in(&mut world, EAST), Retain::Forever);
    world.finish();
}
