//! A region whose disks are restored from snapshots that were taken a moment apart, as real ones are (C10).

use std::cell::RefCell;
use std::time::Duration;

use sennit::{Bookmark, Conditions, Context, ContextError, ReadError, Session, Start, Until};
use sennit_protocol::messages::{HeadMessage, Message, ReplicationMessage};
use sennit_sim::{AppendId, Death, Envelope, Fate, Process, SessionId, Shape, World};
use sennit_storage::MemoryDisk;
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Request, Response, SignedCommit, SignedPositions};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

/// Lane 0's disks are copied before a deposit and a transfer, and the others this long after the spend that follows.
/// Returns the session that made those, and the deposit.
fn tear(apart: Duration) -> (World, SessionId, AppendId) {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let session = world.new_session(EAST);
    let (earlier, of_lane_0) = (world.back_up_region(EAST), world.replicas(EAST, Lane(0)));
    let deposit = world.append_in_turn(session, 0, 1)[0];
    let transfer = world.append(session, &[0, 1]);
    world.await_append(transfer).unwrap();
    world.append_in_turn(session, 1, 1);
    world.run_for(apart);
    let snapshots = earlier.into_iter().zip(world.back_up_region(EAST));
    let snapshots =
        snapshots.map(|(earlier, later)| if of_lane_0.contains(&earlier.0) { earlier } else { later });
    world.roll_back(&Vec::from_iter(snapshots));
    world.run_for(10 * SECOND);
    (world, session, deposit)
}

fn overrule(world: &mut World) {
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(Lane(0)));
        (!world.status().healthy).then(|| world.status().to_string())
    });
}

#[test]
fn a_client_that_has_seen_a_lost_entry_is_told_though_its_newest_entry_survived() {
    for apart in [SECOND, Duration::ZERO] {
        let (mut world, session, deposit) = tear(apart);
        overrule(&mut world);
        let next = world.append(session, &[1]);
        let next = world.await_append(next);
        // BUG-4060: shard 0 has lost its half of the transfer too.
        let session = world.new_session(EAST);
        let reader = world.read(session, &[0], Start::Beginning, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        assert!(!world.reading(reader).delivered.contains(&deposit));
        assert!(matches!(world.reading(reader).ending, Some(Err(ReadError::Damaged { .. }))));
        assert!(next.is_err(), "the client went on, though its deposit is gone");
    }
}

#[test]
fn a_lane_whose_snapshots_are_older_than_the_others_waits_for_an_operator() {
    let (mut world, ..) = tear(3 * SECOND / 2);
    let status = world.status();
    assert!(
        !status.healthy && status.to_string().contains("no replica has every committed record"),
        "{status}"
    );
    overrule(&mut world);

    // What the nodes had heard of the lost records does not stop the lane again.
    let disks = world.back_up_region(EAST);
    world.roll_back(&disks);
    world.run_for(10 * SECOND);
    assert!(world.status().healthy, "{}", world.status());
}

/// BUG-650. The other nodes run on, so no controller is formed.
#[test]
fn a_lane_whose_disks_alone_are_restored_waits_for_an_operator() {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let mut snapshots = world.back_up_region(EAST);
    snapshots.retain(|(node, _)| members.contains(node));
    world.append_in_turn(session, 0, 1);
    world.append_in_turn(session, 1, 1);
    world.run_for(3 * SECOND / 2);
    let controller_epoch = |world: &World| world.server(members[0]).unwrap().report().routes.version.0;
    let before = controller_epoch(&world);
    world.roll_back(&snapshots);
    world.run_for(10 * SECOND);
    assert_eq!(controller_epoch(&world), before, "the controller was formed again");
    assert!(
        world.status().to_string().contains("no replica has every committed record"),
        "{}",
        world.status()
    );
    overrule(&mut world);
}

#[test]
fn a_torn_region_stops_for_another_that_is_ahead_though_one_snapshot_is_later() {
    let mut world = World::healthy(Shape::of(&[4, 3], 4, 4));
    world.run_for(30 * SECOND);
    let (session, mut snapshots) = (world.new_session(EAST), world.back_up_region(EAST));
    for shard in 0..4 {
        world.append_in_turn(session, shard, 1);
    }
    world.run_for(2 * SECOND);
    snapshots[3] = world.back_up_region(EAST).remove(3);
    world.append_in_turn(session, 0, 1);
    world.run_for(SECOND);
    world.roll_back(&snapshots);
    world.run_for(10 * SECOND);
    assert!(has_stopped(&world), "{}", world.status());
}

/// Whatever the nodes have heard of the lost records, a power cut at any moment of the overrule needs no second one.
#[test]
fn an_overrule_outlasts_a_power_cut() {
    for after_ms in [0, 200, 1000, 3000, 6000] {
        let (mut world, ..) = tear(3 * SECOND / 2);
        world.order(EAST, AdminCommand::Overrule(Lane(0)));
        world.run_for(Duration::from_millis(200 + after_ms));
        for _ in 0..2 {
            world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
            world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
            world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
        }
    }
}

/// BUG-652. The other lanes have lost nothing, so they alone would go on taking appends.
#[test]
fn a_region_stops_for_another_that_has_what_its_one_torn_lane_has_lost() {
    let mut world = World::healthy(Shape::of(&[9, 3], 3, 3));
    world.run_for(30 * SECOND);
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let earlier = world.back_up_region(EAST);
    world.append_in_turn(session, 0, 1);
    world.run_for(2 * SECOND);
    let snapshots = earlier.into_iter().zip(world.back_up_region(EAST));
    let snapshots =
        snapshots.map(|(earlier, later)| if members.contains(&earlier.0) { earlier } else { later });
    world.roll_back(&Vec::from_iter(snapshots));
    world.run_for(10 * SECOND);
    let session = world.new_session(EAST);
    let next = world.append(session, &[1]);
    assert!(world.await_append(next).is_err() && has_stopped(&world), "{}", world.status());
}

fn has_stopped(world: &World) -> bool {
    let mut reports = world.nodes_of(EAST).into_iter().map(|node| world.server(node).unwrap().report());
    reports.all(|it| !it.controller.regions_ahead.is_empty())
}

/// BUG-651.
#[test]
fn a_client_is_told_if_half_of_its_atomic_append_is_lost() {
    for lost in [0, 1] {
        let mut world = World::healthy(Shape::of(&[9], 3, 3));
        world.run_for(30 * SECOND);
        let session = world.new_session(EAST);
        let (earlier, members) = (world.back_up_region(EAST), world.replicas(EAST, Lane(lost)));
        let transfer = world.append(session, &[0, 1]);
        world.await_append(transfer).unwrap();
        let snapshots = earlier.into_iter().zip(world.back_up_region(EAST));
        let snapshots =
            snapshots.map(|(earlier, later)| if members.contains(&earlier.0) { earlier } else { later });
        world.roll_back(&Vec::from_iter(snapshots));
        world.run_for(10 * SECOND);
        let next = world.append(session, &[2]);
        let is_told = world.await_append(next).is_err();
        assert!(
            is_told || world.replay(EAST, &[lost.into()]).contains(&transfer),
            "lane {lost} lost its half"
        );
    }
}

/// BUG-350.
#[test]
fn snapshots_that_are_milliseconds_apart_are_not_called_healthy() {
    let (world, ..) = tear(Duration::ZERO);
    assert!(!world.status().healthy, "the region has a spend without its deposit, and half of a transfer");
}

/// The members of lane 0 are down for a while, and come back one by one on old disks.
fn assert_a_slowly_restored_lane_waits(exclude_after: Option<Duration>, down: u32, apart: u32) {
    let mut shape = Shape::of(&[9], 3, 3);
    shape.tuning.exclude_after = exclude_after;
    let mut world = World::healthy(shape);
    world.run_for(30 * SECOND);
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let mut snapshots = world.back_up_region(EAST);
    snapshots.retain(|(node, _)| members.contains(node));
    world.append_in_turn(session, 0, 1);
    world.run_for(3 * SECOND);
    snapshots.iter().for_each(|(node, disk)| world.restore(*node, disk));
    world.run_for(down * SECOND);
    for snapshot in snapshots {
        world.roll_back(&[snapshot]);
        world.run_for(apart * SECOND);
    }
    world.run_for(10 * SECOND);
    let status = world.status().to_string();
    assert!(status.contains("no replica has every committed record"), "{down} s, {apart} s: {status}");
    overrule(&mut world);
}

/// BUG-650.
#[test]
fn a_lane_waits_however_slowly_its_restored_disks_come_back() {
    for (down, apart) in [(2, 1), (0, 30), (60, 0), (60, 30)] {
        assert_a_slowly_restored_lane_waits(None, down, apart);
    }
}

/// BUG-671. No operator has accepted any loss.
#[test]
fn a_restored_lane_waits_though_its_members_were_excluded_automatically() {
    for (down, apart) in [(20, 2), (20, 0), (0, 20)] {
        assert_a_slowly_restored_lane_waits(Some(5 * SECOND), down, apart);
    }
}

/// BUG-651. A participant's record is no cause for alarm after its failover or a power cut.
#[test]
fn a_client_goes_on_after_power_cuts_that_lose_no_part_of_its_atomic_appends() {
    let mut world = World::healthy(Shape::of(&[5], 3, 3));
    let session = world.new_session(EAST);
    for round in 0..9 {
        let transfer = world.append(session, &[0, 1, 2]);
        let head = world.replicas(EAST, Lane(round % 3))[0];
        world.run_for(Duration::from_micros(700) * round.into());
        world.crash(head);
        world.start(head);
        world.await_append(transfer).unwrap();
        world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
        world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
        world.await_health();
    }
    world.append_in_turn(session, 0, 1);
}

/// BUG-671. Intact disks have all that was heard to be committed, so no lane waits for the missing node.
#[test]
fn a_power_cut_under_load_needs_no_operator_if_a_missing_node_is_excluded_automatically() {
    for round in 0..12 {
        let mut shape = Shape::of(&[4], 3, 3);
        shape.tuning.exclude_after = Some(2 * SECOND);
        let mut world = World::healthy(shape);
        let (session, nodes) = (world.new_session(EAST), world.nodes_of(EAST));
        for count in 0..200 + 37 * round {
            world.append(session, &[count % 3]);
            world.run_for(Duration::from_millis(2));
        }
        nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
        nodes.iter().filter(|it| **it != nodes[round as usize % 4]).for_each(|node| world.start(*node));
        world.run_for(10 * SECOND);
        let session = world.new_session(EAST);
        (0..3).for_each(|shard| drop(world.append_in_turn(session, shard, 1)));
    }
}

/// Does `work`, and starts the region again at once, with one lane on disks from just before it. Returns its status.
fn tear_around(lost: Lane, work: impl FnOnce(&mut World)) -> String {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let (earlier, members) = (world.back_up_region(EAST), world.replicas(EAST, lost));
    work(&mut world);
    let snapshots = torn(&world, earlier, &members);
    world.clear_filter();
    world.roll_back(&snapshots);
    world.run_for(10 * SECOND);
    world.status().to_string()
}

/// The region's present disks, but for the earlier ones of those nodes.
fn torn(world: &World, earlier: Vec<(NodeId, MemoryDisk)>, nodes: &[NodeId]) -> Vec<(NodeId, MemoryDisk)> {
    let snapshots = earlier.into_iter().zip(world.back_up_region(EAST));
    snapshots.map(|(earlier, later)| if nodes.contains(&earlier.0) { earlier } else { later }).collect()
}

fn assert_waits(status: String) {
    assert!(status.contains("no replica has every committed record"), "{status}");
}

/// Whether it tells a node how far lanes have committed.
fn is_news(envelope: &Envelope) -> bool {
    matches!(envelope.peer(), Some(Message::History(_)))
        || matches!(envelope.to_head(), Some((_, HeadMessage::Progress(..))))
}

/// BUG-350. No client has seen both entries, and no context passes between them.
#[test]
fn a_lane_waits_if_it_lacks_an_entry_that_was_acknowledged_just_before_one_that_survives() {
    assert_waits(tear_around(Lane(0), |world| {
        let processes = [(); 2].map(|()| world.new_process(EAST));
        for (shard, process) in (0..).zip(&processes) {
            let session = process.client().session();
            world.block_on(process, async move { session.append(shard, "entry").await.unwrap() });
        }
    }));
}

/// BUG-1140. The head dies before it can tell anyone, and the next one commits the entry without writing it.
#[test]
fn a_lane_waits_if_it_lacks_an_entry_that_a_new_head_had_inherited() {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    // The deposit's own client would bring the news with its spend.
    let [session, spender] = [(); 2].map(|()| world.new_session(EAST));
    world.append_in_turn(session, 2, 1);
    world.append_in_turn(spender, 2, 1);
    let (earlier, mut members) = (world.back_up_region(EAST), world.replicas(EAST, Lane(0)));
    world.drop_messages(|it| matches!(it.replication(), Some((Lane(0), ReplicationMessage::Ack { .. }))));
    let deposit = world.append(session, &[0]);
    world.run_for(SECOND / 200);
    assert!(world.result(deposit).is_none());
    world.crash(members[0]);
    world.clear_filter();
    world.await_append(deposit).unwrap();
    // A moment later, the map would show that the lane has a newer generation than its snapshots.
    let spend = world.append(spender, &[1]);
    world.await_append(spend).unwrap();
    members.extend(world.replicas(EAST, Lane(0)));
    let snapshots = torn(&world, earlier, &members);
    world.roll_back(&snapshots);
    world.run_for(10 * SECOND);
    assert_waits(world.status().to_string());
}

/// BUG-1141. The controller's new leader may have an old disk too, and know of nothing later.
#[test]
fn a_torn_lane_waits_though_the_region_starts_without_one_of_its_members() {
    for (lost, missing) in (0..3).flat_map(|lost| (0..3).map(move |missing| (lost, missing))) {
        let mut shape = Shape::of(&[9], 3, 3);
        shape.tuning.exclude_after = Some(2 * SECOND);
        let mut world = World::healthy(shape);
        world.run_for(30 * SECOND);
        let (earlier, members) = (world.back_up_region(EAST), world.replicas(EAST, Lane(lost)));
        let session = world.new_session(EAST);
        world.append_in_turn(session, lost.into(), 1);
        world.run_for(2 * SECOND);
        let mut snapshots = torn(&world, earlier, &members);
        snapshots.retain(|(node, _)| *node != members[missing]);
        world.crash(members[missing]);
        world.roll_back(&snapshots);
        world.run_for(15 * SECOND);
        assert_waits(world.status().to_string());
    }
}

/// BUG-5213. The only member that has a lane's half of a transfer stays down.
#[test]
fn a_lane_that_lacks_half_of_a_transfer_needs_an_overrule_though_its_intact_member_is_given_up() {
    for give_up in [AdminCommand::Exclude, AdminCommand::Forget] {
        let mut world = World::healthy(Shape::of(&[9], 3, 3));
        world.run_for(30 * SECOND);
        let (earlier, members) = (world.back_up_region(EAST), world.replicas(EAST, Lane(0)));
        let session = world.new_session(EAST);
        let transfer = world.append(session, &[0, 1]);
        world.await_append(transfer).unwrap();
        let mut snapshots = torn(&world, earlier, &members);
        snapshots.retain(|(node, _)| *node != members[2]);
        world.crash(members[2]);
        world.roll_back(&snapshots);
        for _ in 0..10 {
            world.order(EAST, give_up(members[2]));
            world.run_for(SECOND);
        }
        assert_waits(world.status().to_string());
        for _ in 0..5 {
            world.order(EAST, AdminCommand::Overrule(Lane(0)));
            world.run_for(SECOND);
        }
        let session = world.new_session(EAST);
        let reader = world.read(session, &[0], Start::Beginning, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        assert!(matches!(world.reading(reader).ending, Some(Err(ReadError::Damaged { .. }))));
    }
}

/// BUG-350.
#[test]
fn half_of_an_atomic_append_is_noticed_though_no_news_of_commits_arrives() {
    for lost in [0, 1] {
        assert_waits(tear_around(Lane(lost), |world| {
            world.drop_messages(is_news);
            let session = world.new_session(EAST);
            let transfer = world.append(session, &[0, 1]);
            world.await_append(transfer).unwrap();
        }));
    }
}

/// BUG-651. The first receipts are lost, and so perhaps is the coordinator's head.
#[test]
fn the_receipt_of_a_repeated_atomic_append_names_a_record_in_each_lane() {
    for fails_over in [false, true] {
        let mut world = World::healthy(Shape::of(&[9], 3, 3));
        world.run_for(30 * SECOND);
        let session = world.new_session(EAST);
        world.filter(|it| match it.response() {
            Some(Response::Receipt { .. }) => Fate::Hold,
            _ if is_news(it) => Fate::Lose,
            _ => Fate::Deliver,
        });
        world.append(session, &[0, 1]);
        let next_receipt = |world: &mut World| {
            world.run_until("a receipt", |world| !world.held().is_empty());
            match world.take_held()[0].response() {
                Some(Response::Receipt { lane, parts, .. }) => (*lane, parts.clone()),
                _ => unreachable!(),
            }
        };
        let (coordinator, first) = next_receipt(&mut world);
        world.run_for(SECOND / 20);
        if fails_over {
            world.crash(world.replicas(EAST, coordinator)[0]);
        }
        let (_, second) = next_receipt(&mut world);
        assert_eq!((first.len(), second.len()), (1, 1));
        assert!(second[0].lane == first[0].lane && second[0].position >= first[0].position);
    }
}

/// A cold start, an entry, and a second cold start from disks that lack both. The two controllers get one number.
/// Returns the entry's session.
fn fork_under_one_number() -> (World, SessionId) {
    let mut shape = Shape::of(&[3], 1, 1);
    shape.tuning.numbers_controllers_alike = true;
    let mut world = World::healthy(shape);
    world.run_for(SECOND);
    let (snapshots, mut numbers) = (world.back_up_region(EAST), Vec::new());
    let mut start_from_snapshots = |world: &mut World| {
        world.roll_back(&snapshots);
        world.run_for(10 * SECOND);
        numbers.push(world.server(snapshots[0].0).unwrap().report().routes.controller_epoch());
    };
    start_from_snapshots(&mut world);
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 1);
    start_from_snapshots(&mut world);
    assert_eq!(numbers[0], numbers[1]);
    (world, session)
}

/// BUG-350.
#[test]
fn a_client_and_a_context_tell_apart_two_histories_whose_controllers_share_a_number() {
    let (mut world, session) = fork_under_one_number();
    let (context, process) = (world.context_of(session), world.new_process(EAST));
    let other = process.client().session();
    let followed = world.block_on(&process, async move {
        for _ in 0..20 {
            other.append(0, "of the second history").await.unwrap();
        }
        other.follow(&context).await
    });
    assert!(matches!(followed, Err(ContextError::OtherHistory { .. })), "{followed:?}");
    let next = world.append(session, &[0]);
    assert!(world.await_append(next).is_err(), "the client went on, though its entry is gone");
}

/// BUG-350.
#[test]
fn a_tear_is_noticed_though_the_news_of_its_cause_was_lost() {
    assert_waits(tear_around(Lane(0), |world| {
        world.drop_messages(is_news);
        let session = world.new_session(EAST);
        (0..2).for_each(|shard| drop(world.append_in_turn(session, shard, 1)));
    }));
}

/// With no news between nodes, two clients append to shards 0 and 2. Returns a third, and its session that has read both.
fn read_two_deposits(world: &mut World) -> (Process, Session) {
    world.drop_messages(is_news);
    for shard in [0, 2] {
        let writer = world.new_process(EAST);
        let session = writer.client().session();
        world.block_on(&writer, async move { session.append(shard, "deposit").await.unwrap() });
    }
    let process = world.new_process(EAST);
    let session = process.client().session();
    let session = world.block_on(&process, async move {
        let mut reader = session.read([0, 2], Start::Beginning, Until::End).await.unwrap();
        for _ in 0..2 {
            reader.next().await.unwrap().unwrap();
        }
        session
    });
    (process, session)
}

/// BUG-350. The lost entry is neither the reader's own, nor the newest that it has seen.
#[test]
fn a_tear_is_noticed_though_only_a_reader_has_heard_of_the_cause() {
    assert_waits(tear_around(Lane(0), |world| {
        let (process, session) = read_two_deposits(world);
        world.block_on(&process, async move { session.append(1, "spend").await.unwrap() });
    }));
}

/// A new client follows a context that has the two deposits, and appends. Returns the status after the tear.
fn tear_around_a_context(lost: Lane) -> String {
    tear_around(lost, |world| {
        let spender = world.new_process(EAST);
        let session = spender.client().session();
        let context = read_two_deposits(world).1.context();
        world.block_on(&spender, async move {
            session.follow(&context).await.unwrap();
            session.append(1, "spend").await.unwrap()
        });
    })
}

/// BUG-350. The client has yet to see a later stamp, so it asks that entry's lane.
#[test]
fn a_tear_is_noticed_if_it_takes_the_newest_entry_of_a_context() {
    assert_waits(tear_around_a_context(Lane(2)));
}

/// BUG-350.
#[test]
fn a_retry_brings_the_news_that_was_lost_with_its_first_attempt() {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 1);
    world.filter(
        |it| if matches!(it.request(), Some(Request::Append(_))) { Fate::Hold } else { Fate::Deliver },
    );
    world.append(session, &[1]);
    for _ in 0..2 {
        world.run_until("an attempt", |world| !world.held().is_empty());
        let held = world.take_held();
        let Some(Request::Append(append)) = held[0].request() else { unreachable!() };
        assert_eq!(Vec::from_iter(append.seen.iter().map(|it| it.record.lane)), [Lane(0)]);
    }
}

/// BUG-350.
#[test]
fn a_trim_brings_the_news_of_what_it_follows() {
    assert_waits(tear_around(Lane(0), |world| {
        world.drop_messages(is_news);
        let process = world.new_process(EAST);
        let session = process.client().session();
        world.block_on(&process, async move {
            session.append(1, "entry").await.unwrap();
            let end = session.read([1], Start::End, Until::End).await.unwrap().bookmark();
            session.append(0, "its summary").await.unwrap();
            session.trim([1], &end).await.unwrap();
        });
    }));
}

/// Appends to shards 0 and 1, with no news between nodes. `change` alters what each append says that it has seen.
fn append_with_altered_news(world: &mut World, change: impl Fn(&mut Vec<SignedCommit>)) {
    world.filter(|it| match it.request() {
        Some(Request::Append(_)) => Fate::Hold,
        _ if is_news(it) => Fate::Lose,
        _ => Fate::Deliver,
    });
    let session = world.new_session(EAST);
    for shard in 0..2 {
        let append = world.append(session, &[shard]);
        world.run_until("an append", |world| !world.held().is_empty());
        for mut envelope in world.take_held() {
            if let sennit_sim::Message::Request(_, Request::Append(append)) = &mut envelope.message {
                assert_eq!(append.seen.len(), shard as usize);
                change(&mut append.seen);
            }
            world.deliver(envelope);
        }
        world.await_append(append).unwrap();
    }
    world.clear_filter();
}

/// BUG-350.
#[test]
fn a_forged_commit_makes_no_lane_wait_after_a_power_cut() {
    let forgeries: [fn(&mut SignedCommit); 2] =
        [|it| it.record.position.index += 1 << 20, |it| it.record.lane = Lane(2)];
    for forge in forgeries {
        let mut world = World::healthy(Shape::of(&[9], 3, 3));
        append_with_altered_news(&mut world, |seen| seen.iter_mut().for_each(forge));
        world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
        world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
        world.await_health();
    }
}

/// BUG-350. The signature is true, but its record is lost, and an operator has accepted that.
#[test]
fn a_commit_that_is_replayed_after_an_overrule_makes_no_lane_wait() {
    for is_cold_start in [false, true] {
        let mut world = World::healthy(Shape::of(&[9], 3, 3));
        world.run_for(30 * SECOND);
        let (earlier, members) = (world.back_up_region(EAST), world.replicas(EAST, Lane(0)));
        let (session, lost) = (world.new_session(EAST), RefCell::new(Vec::new()));
        world.append_in_turn(session, 0, 200);
        append_with_altered_news(&mut world, |seen| lost.borrow_mut().clone_from(seen));
        let mut snapshots = torn(&world, earlier, &members);
        snapshots.retain(|(node, _)| is_cold_start || members.contains(node));
        world.roll_back(&snapshots);
        world.run_for(10 * SECOND);
        assert_waits(world.status().to_string());
        overrule(&mut world);
        for _ in 0..2 {
            append_with_altered_news(&mut world, |seen| seen.clone_from(&lost.borrow()));
            world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
            world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
            world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
        }
    }
}

/// BUG-350.
#[test]
fn a_tear_is_noticed_though_only_a_context_has_passed_its_cause_on() {
    assert_waits(tear_around_a_context(Lane(0)));
}

/// BUG-350. The spender's client reads nothing: it resumes at the end, or only guards.
#[test]
fn a_tear_is_noticed_though_only_a_bookmark_has_passed_its_cause_on() {
    for is_guard in [false, true] {
        assert_waits(tear_around(Lane(0), |world| {
            let (process, session) = read_two_deposits(world);
            let text = world.block_on(&process, async move {
                let mut reader = session.read([0, 1, 2], Start::Beginning, Until::End).await.unwrap();
                while reader.next_batch().await.transpose().unwrap().is_some() {}
                reader.bookmark().to_string()
            });
            let bookmark = text.parse::<Bookmark>().unwrap().split([1]).unwrap();
            let spender = world.new_process(EAST);
            let session = spender.client().session();
            world.block_on(&spender, async move {
                let mut conditions = Conditions::new().tag("account");
                if is_guard {
                    conditions = conditions.unless_changed(&bookmark);
                } else {
                    session.read([1], Start::Bookmark(bookmark), Until::Forever).await.unwrap();
                }
                session.append_if([1], "spend", &conditions).await.unwrap();
            });
        }));
    }
}

/// BUG-350. A service in between only follows the context, and passes its own on.
#[test]
fn a_tear_is_noticed_whichever_kind_of_append_follows_a_relayed_context() {
    for kind in ["named", "keyed", "tagged", "atomic"] {
        assert_waits(tear_around(Lane(0), |world| {
            let context = read_two_deposits(world).1.context();
            let [relay, spender] = [(); 2].map(|()| world.new_process(EAST));
            let session = relay.client().session();
            let text = world.block_on(&relay, async move {
                session.follow(&context).await.unwrap();
                session.context().to_string()
            });
            let client = spender.client();
            world.block_on(&spender, async move {
                let writer = if kind == "named" { client.writer("spender").await.ok() } else { None };
                let session = writer.as_ref().map_or_else(|| client.session(), |it| it.session());
                session.follow(&text.parse().unwrap()).await.unwrap();
                match kind {
                    "named" => writer.unwrap().append(1, [1], "spend").await.unwrap(),
                    "keyed" => session.append_keyed(&client.new_key(), [1], "spend").await.unwrap(),
                    "tagged" => {
                        session.append_if([1], "spend", &Conditions::new().tag("account")).await.unwrap()
                    }
                    _ => session.append_if([1, 2], "spend", &Conditions::new()).await.unwrap(),
                };
            });
        }));
    }
}

/// BUG-350. Two sessions of one client share a batch. A position that 0.4.0 signed is as false as the first's.
#[test]
fn a_forged_context_hides_nothing_that_another_session_has_followed() {
    assert_waits(tear_around(Lane(0), |world| {
        let context = read_two_deposits(world).1.context();
        let mut forged = Context { signed: SignedPositions::default(), ..context.clone() };
        for (origin, mut commit) in context.signed.iter() {
            commit.record.position.index += 1 << 20;
            forged.signed.raise(origin, commit);
        }
        let process = world.new_process(EAST);
        let [forger, spender] = [(); 2].map(|()| process.client().session());
        world.block_on(&process, async move {
            forger.follow(&forged).await.unwrap();
            spender.follow(&context).await.unwrap();
            let pending = [forger.submit(1, "noise").await, spender.submit(1, "spend").await];
            for append in pending {
                append.await.unwrap();
            }
            // Its own record now stands for all that it followed.
            assert_eq!(
                Vec::from_iter(forger.context().signed.iter().map(|(_, it)| it.record.lane)),
                [Lane(1)]
            );
        });
    }));
}

/// BUG-350. Nodes hear nothing from each other. Causes pass between clients only by contexts, and each lane's disks are
/// copied at a moment of its own. The region must wait, or have no effect without its cause.
#[test]
fn no_tear_goes_unnoticed_whichever_contexts_pass_causes_on() {
    let (mut waits, mut whole) = (0, 0);
    for seed in 0..100 {
        let (mut random, mut world) = (fastrand::Rng::with_seed(seed), World::healthy(Shape::of(&[9], 3, 3)));
        world.run_for(30 * SECOND);
        let joiner = world.new_process(EAST);
        world.run_for(SECOND / 10);
        world.drop_messages(is_news);
        let (mut moments, mut entries) =
            (vec![world.back_up_region(EAST)], Vec::<(Context, Vec<usize>)>::new());
        for number in 0..6 {
            let causes = Vec::from_iter((0..number).filter(|_| random.bool()));
            let contexts = Vec::from_iter(causes.iter().map(|it| entries[*it].0.to_string()));
            let shard = random.u32(..3);
            // One process joins the contexts, so that only the newest of their stamps reaches the writer.
            let relay = joiner.client().session();
            let joined = world.block_on(&joiner, async move {
                for context in contexts {
                    relay.follow(&context.parse().unwrap()).await.unwrap();
                }
                relay.context().to_string()
            });
            let process = world.new_process(EAST);
            let session = process.client().session();
            let context = world.block_on(&process, async move {
                session.follow(&joined.parse().unwrap()).await.unwrap();
                session.append(shard, number.to_string()).await.unwrap();
                session.context()
            });
            entries.push((context, causes));
            moments.push(world.back_up_region(EAST));
        }
        let mut disks = moments[6].clone();
        for lane in 0..3 {
            let (members, moment) = (world.replicas(EAST, Lane(lane)), &moments[random.usize(..7)]);
            let pairs = disks.iter_mut().zip(moment).filter(|(_, it)| members.contains(&it.0));
            pairs.for_each(|(disk, earlier)| *disk = earlier.clone());
        }
        world.clear_filter();
        world.roll_back(&disks);
        world.run_for(10 * SECOND);
        if world.status().to_string().contains("no replica has every committed record") {
            waits += 1;
            continue;
        }
        let process = world.new_process(EAST);
        let session = process.client().session();
        let kept = world.block_on(&process, async move {
            let (mut reader, mut kept) =
                (session.read([0, 1, 2], Start::Beginning, Until::End).await.unwrap(), vec![]);
            while let Some(entry) = reader.next().await {
                kept.push(str::from_utf8(&entry.unwrap().data).unwrap().parse::<usize>().unwrap());
            }
            kept
        });
        assert!(
            kept.iter().flat_map(|it| &entries[*it].1).all(|it| kept.contains(it)),
            "seed {seed}: {kept:?}"
        );
        whole += 1;
    }
    assert!(waits > 0 && whole > 0, "{waits} waited, and {whole} were whole");
}
