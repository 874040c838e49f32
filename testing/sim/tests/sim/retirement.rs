//! BUG-347: retiring a region loses nothing that it acknowledged, unless the operator accepts that (C11).

use std::time::Duration;

use sennit::retirement::{DoubtedTopics, Retirement, Step, doubt_of_trims};
use sennit::{AppendError, Client, Loss, Outage, Refused, Retain, RetireError, Retired, Start, Topic, Until};
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{AppendId, Death, Fate, Party, Process, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Report};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);
const SECOND: Duration = Duration::from_secs(1);

fn reports(world: &World, region: Origin) -> Vec<Report> {
    world.nodes_of(region).into_iter().filter_map(|node| Some(world.server(node)?.report())).collect()
}

/// Does what `sennit::retire` does, and calls `meanwhile` between its rounds. A drained region is shut down at once.
fn retire(
    world: &mut World,
    region: Origin,
    loss: Loss,
    mut meanwhile: impl FnMut(&mut World, u32),
) -> Result<Retired, RetireError> {
    let (mut retirement, began) = (Retirement::new(world.cluster(), region, loss, 10 * SECOND), world.now());
    let mut round = 0;
    loop {
        let reports = Vec::from_iter(world.cluster().origins().map(|it| reports(world, it)));
        match retirement.decide(world.now() - began, &reports)? {
            Step::Wait => {}
            Step::StopAppends => world.order(region, AdminCommand::StopAppends),
            Step::Retire { survivors, outcome } => {
                if outcome == Retired::Drained {
                    world.nodes_of(region).into_iter().for_each(|node| world.crash(node));
                }
                survivors.into_iter().for_each(|it| world.order(it, AdminCommand::Retire(region)));
                world.run_for(2 * SECOND);
                return Ok(outcome);
            }
        }
        meanwhile(world, round);
        world.run_for(Duration::from_millis(2));
        round += 1;
    }
}

fn cut(world: &mut World, one: Origin, other: Origin) {
    for (from, to) in [(one, other), (other, one)] {
        for sender in world.nodes_of(from) {
            world.nodes_of(to).into_iter().for_each(|it| world.cut(Party::Node(sender), Party::Node(it)));
        }
    }
}

fn append(world: &mut World, region: Origin) -> Result<AppendId, AppendError> {
    let session = world.new_session(region);
    world.run_for(SECOND);
    let append = world.append(session, &[0]);
    world.await_append(append).map(|_| append)
}

const STOPPED: Result<AppendId, AppendError> = Err(AppendError::Refused(Refused::Outage(Outage::Stopped)));

#[track_caller]
fn assert_the_survivors_have_what_was_acknowledged(world: &mut World, appends: &[AppendId]) {
    for region in [EAST, CENTRAL] {
        let kept = world.replay(region, &[0, 1]);
        let is_lost = |it: &&AppendId| world.is_committed(**it) && !kept.contains(it);
        assert_eq!(appends.iter().find(is_lost), None, "in {region}");
    }
}

#[test]
fn a_busy_region_is_drained_though_a_head_dies_meanwhile() {
    for fatal_round in [0, 2, 10, u32::MAX] {
        let mut world = World::healthy(Shape::plain(3));
        let (session, mut appends) = (world.new_session(FAR), Vec::new());
        let mut load = |world: &mut World| {
            appends.extend([&[0][..], &[1], &[0, 1]].map(|shards| world.append(session, shards)))
        };
        for _ in 0..100 {
            load(&mut world);
            world.run_for(SECOND / 500);
        }
        let outcome = retire(&mut world, FAR, Loss::Refuse, |world, round| {
            if round < 50 {
                load(world);
            }
            if round == fatal_round {
                world.crash(world.replicas(FAR, Lane(0))[0]);
            }
        });
        assert_eq!(outcome, Ok(Retired::Drained));
        assert!(appends.iter().filter(|it| world.acknowledged_stamp(**it).is_some()).count() > 100);
        assert_the_survivors_have_what_was_acknowledged(&mut world, &appends);
    }
}

#[test]
fn a_lane_that_has_reported_its_final_epoch_takes_no_late_proposal() {
    let mut world = World::healthy(Shape::plain(3));
    let session = world.new_session(FAR);
    world.append_in_turn(session, 0, 1);
    world.run_for(3 * SECOND);
    world.filter(|it| match it.to_head() {
        Some((_, HeadMessage::ClockUpdate { .. })) => Fate::Hold,
        _ => Fate::Deliver,
    });
    let late = world.append(session, &[0, 1]);
    world.run_for(SECOND / 50);
    world.order(FAR, AdminCommand::StopAppends);
    world.run_for(SECOND / 20);
    let replicas = reports(&world, FAR).into_iter().flat_map(|it| it.replicas);
    let finished = replicas.filter(|it| it.lane < Lane(2) && it.final_epoch.is_some());
    assert_eq!(finished.count(), 1, "the participant has finished, and the coordinator has not");
    world.clear_filter();
    world.take_held().into_iter().for_each(|it| world.deliver(it));
    world.run_for(5 * SECOND);
    assert!(!world.is_committed(late));
    assert_eq!(retire(&mut world, FAR, Loss::Refuse, |_, _| {}), Ok(Retired::Drained));
}

/// BUG-3635. The order would be delivered if the operator's link came back, and the region would not have been drained.
#[test]
fn no_region_is_retired_on_nobodys_word() {
    let mut retirement = Retirement::new(&Shape::plain(3).cluster, FAR, Loss::Accept, SECOND);
    let silence = [const { Vec::new() }; 3];
    assert_eq!(retirement.decide(Duration::ZERO, &silence).unwrap(), Step::Wait);
    assert!(matches!(retirement.decide(SECOND, &silence), Err(RetireError::Silent { .. })));
}

/// BUG-3635. The operator reaches only east, which hears from far only through central.
#[test]
fn nor_is_one_that_a_survivor_still_hears_from_through_another() {
    let mut world = World::healthy(Shape::plain(3));
    cut(&mut world, EAST, FAR);
    world.run_for(5 * SECOND);
    let mut retirement = Retirement::new(world.cluster(), FAR, Loss::Accept, SECOND);
    let step = retirement.decide(SECOND, &[reports(&world, EAST), Vec::new(), Vec::new()]);
    assert!(matches!(step, Err(RetireError::Running { .. })), "{step:?}");
}

#[test]
fn a_region_that_is_cut_off_or_silent_is_retired_only_if_the_loss_is_accepted() {
    let mut world = World::healthy(Shape::plain(3));
    append(&mut world, FAR).unwrap();
    world.run_for(SECOND);
    [EAST, CENTRAL].into_iter().for_each(|it| cut(&mut world, it, FAR));
    world.run_for(10 * SECOND);
    let refusal = retire(&mut world, FAR, Loss::Refuse, |_, _| {});
    assert!(matches!(refusal, Err(RetireError::CutOff { .. })), "{refusal:?}");
    append(&mut world, FAR).expect("a refusal changes nothing");

    world.nodes_of(FAR).into_iter().for_each(|node| world.crash(node));
    let refusal = retire(&mut world, FAR, Loss::Refuse, |_, _| {});
    assert!(matches!(refusal, Err(RetireError::Silent { .. })), "{refusal:?}");
    world.nodes_of(FAR).into_iter().for_each(|node| world.start(node));
    world.run_for(5 * SECOND);

    let outcome = retire(&mut world, FAR, Loss::Accept, |_, _| {});
    assert!(matches!(outcome, Ok(Retired::WithLoss { since: Some(_) })), "{outcome:?}");
    assert_eq!(append(&mut world, FAR), STOPPED, "the operator could reach it");
}

#[test]
fn a_drain_that_stalls_outlasts_a_power_cut_and_is_finished_later() {
    let mut world = World::healthy(Shape::plain(3));
    let session = world.new_session(FAR);
    world.append_in_turn(session, 0, 1);
    world.run_for(3 * SECOND);
    world.drop_messages(|it| it.shipment().is_some());
    let unshipped = world.append_in_turn(session, 0, 3);
    let failure = retire(&mut world, FAR, Loss::Refuse, |_, _| {});
    assert!(matches!(failure, Err(RetireError::Undrained { .. })), "{failure:?}");

    world.nodes_of(FAR).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    world.nodes_of(FAR).into_iter().for_each(|node| world.start(node));
    world.run_for(5 * SECOND);
    assert_eq!(append(&mut world, FAR), STOPPED);
    assert!(world.status().problems.iter().any(|it| it.contains("is being retired")), "{}", world.status());

    world.clear_filter();
    world.run_for(2 * SECOND);
    assert_eq!(retire(&mut world, FAR, Loss::Refuse, |_, _| {}), Ok(Retired::Drained));
    assert_the_survivors_have_what_was_acknowledged(&mut world, &unshipped);
}

#[test]
fn a_region_that_outlives_the_one_that_it_was_draining_to_serves_again() {
    let mut world = World::healthy(Shape::plain(2));
    world.order(EAST, AdminCommand::StopAppends);
    assert_eq!(append(&mut world, EAST), STOPPED);
    let refusal = retire(&mut world, CENTRAL, Loss::Refuse, |_, _| {});
    assert!(matches!(refusal, Err(RetireError::LastRegion { .. })), "{refusal:?}");
    world.destroy_region(CENTRAL);
    retire(&mut world, CENTRAL, Loss::Accept, |_, _| {}).unwrap();
    append(&mut world, EAST).unwrap();
}

/// BUG-1821.
#[test]
fn a_region_that_serves_again_goes_on_serving_once_another_is_added() {
    let mut world = World::with_regions(2, Shape::plain(3), 0);
    world.run_until("a healthy cluster", |world| world.status().healthy);
    world.order(EAST, AdminCommand::StopAppends);
    assert_eq!(append(&mut world, EAST), STOPPED);
    world.destroy_region(CENTRAL);
    world.order(EAST, AdminCommand::Retire(CENTRAL));
    append(&mut world, EAST).unwrap();
    world.add_region();
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(3 * SECOND);
    }
    append(&mut world, EAST).unwrap();
}

#[test]
fn a_region_is_drained_while_the_survivors_are_busy() {
    let mut world = World::healthy(Shape::plain(3));
    let sessions = [EAST, CENTRAL].map(|it| world.new_session(it));
    let last = append(&mut world, FAR).unwrap();
    let outcome = retire(&mut world, FAR, Loss::Refuse, |world, round| {
        assert!(round < 2500, "the drain chases the survivors' entries");
        world.append(sessions[round as usize % 2], &[0, 1]);
    });
    assert_eq!(outcome, Ok(Retired::Drained));
    assert_the_survivors_have_what_was_acknowledged(&mut world, &[last]);
}

/// Far appends nothing, so none of its own entries depends on these.
#[test]
fn a_drain_waits_for_the_last_entries_of_a_region_that_was_lost_before() {
    let (mut world, lost) = (World::healthy(Shape::plain(4)), Origin(3));
    [EAST, CENTRAL].into_iter().for_each(|it| cut(&mut world, it, lost));
    let far = Vec::from_iter(world.nodes_of(FAR).into_iter().map(Party::Node));
    world.drop_messages(move |it| {
        far.contains(&it.from)
            && !far.contains(&it.to)
            && it.shipment().is_some_and(|it| it.stream.origin == lost)
    });
    let last = append(&mut world, lost).unwrap();
    world.run_for(3 * SECOND);
    assert_eq!([world.replay(FAR, &[0]), world.replay(EAST, &[0])], [vec![last], vec![]]);
    world.destroy_region(lost);
    retire(&mut world, lost, Loss::Accept, |_, _| {}).unwrap();

    let failure = retire(&mut world, FAR, Loss::Refuse, |_, _| {});
    assert!(matches!(failure, Err(RetireError::Undrained { .. })), "{failure:?}");
    world.clear_filter();
    assert_eq!(retire(&mut world, FAR, Loss::Refuse, |_, _| {}), Ok(Retired::Drained));
    assert_the_survivors_have_what_was_acknowledged(&mut world, &[last]);
}

/// BUG-3281.
#[test]
fn accepting_a_loss_still_drains_a_region_to_the_survivors_that_answer() {
    let mut world = World::healthy(Shape::plain(3));
    world.nodes_of(CENTRAL).into_iter().for_each(|node| world.crash(node));
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.origin == FAR));
    let last = append(&mut world, FAR).unwrap();
    let outcome = retire(&mut world, FAR, Loss::Accept, |world, round| {
        if round == 1000 {
            world.clear_filter();
        }
    });
    assert!(matches!(outcome, Ok(Retired::WithLoss { .. })), "{outcome:?}");
    assert_eq!(world.replay(EAST, &[0]), [last]);
}

fn set_retain_age(world: &mut World, region: Origin, age: Option<Duration>) {
    world.change_settings(region, false, |it| it.set_retain_age(age)).unwrap();
}

#[track_caller]
fn assert_it_has_the_only_copy(world: &mut World, region: Origin, why: &str) {
    let refusal = retire(world, region, Loss::Refuse, |world, _| world.run_for(SECOND));
    assert!(
        matches!(&refusal, Err(RetireError::OnlyCopy { reason, .. }) if reason.contains(why)),
        "{refusal:?}"
    );
    assert!(append(world, region).is_ok(), "a refusal has changed something");
}

/// BUG-5002. A topic that is kept for ever has the other shards expire by cutoffs.
#[test]
fn a_region_that_keeps_more_than_any_other_is_retired_only_if_that_loss_is_accepted() {
    for has_kept_topic in [false, true] {
        let mut shape = Shape::plain(2);
        shape.storage.retain_age = Some(SECOND);
        let mut world = World::healthy(shape);
        set_retain_age(&mut world, CENTRAL, Some(3600 * SECOND));
        if has_kept_topic {
            let process = world.new_process(EAST);
            let client = process.client();
            world.block_on(&process, async move {
                client.create_topic_with("kept", 1, Retain::Forever).await.unwrap()
            });
        }
        append(&mut world, EAST).unwrap();
        world.run_for(5 * SECOND);
        assert_it_has_the_only_copy(&mut world, CENTRAL, "keeps older entries from east");
        set_retain_age(&mut world, EAST, Some(3600 * SECOND));
        assert_it_has_the_only_copy(&mut world, CENTRAL, "keeps older entries from east");
        let outcome = retire(&mut world, CENTRAL, Loss::Accept, |world, _| world.run_for(SECOND));
        assert_eq!(outcome, Ok(Retired::WithOnlyCopies));
    }
}

/// BUG-5002. Central admits the entry later than east, and so keeps it until later.
#[test]
fn a_region_is_retired_though_the_same_retention_has_got_further_in_another() {
    let mut shape = Shape::plain(2);
    shape.storage.retain_age = Some(16 * SECOND);
    let mut world = World::healthy(shape);
    world.isolate(CENTRAL);
    append(&mut world, EAST).unwrap();
    world.run_for(20 * SECOND);
    world.mend_all();
    world.outwait(|world| world.status().regions[0].trimmed.is_empty().then(String::new));
    assert_eq!(retire(&mut world, CENTRAL, Loss::Refuse, |_, _| {}), Ok(Retired::Drained));
}

/// BUG-5002.
#[test]
fn a_region_is_not_retired_while_a_survivors_bucket_is_emptied() {
    let mut shape = Shape::plain(2);
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND);
    let mut world = World::healthy(shape);
    append(&mut world, CENTRAL).unwrap();
    world.run_for(5 * SECOND);
    world.empty_bucket(EAST);
    world.run_for(10 * SECOND);
    assert_it_has_the_only_copy(&mut world, CENTRAL, "east's bucket");
    world.mark_bucket(EAST);
    world.await_health();
    assert_eq!(retire(&mut world, CENTRAL, Loss::Refuse, |_, _| {}), Ok(Retired::Drained));
}

async fn doubt_of_topics(leaving: Client) -> Option<String> {
    DoubtedTopics::survey(&leaving, EAST).await.unwrap().clear(&leaving).await.err()
}

/// Returns central's process, which reaches east too, and a topic whose retention was changed to that age.
fn topic_with_new_age(world: &mut World, age: Duration) -> (Process, Topic) {
    let central = world.new_process(CENTRAL);
    world.let_reach(&central, EAST);
    let client = central.client();
    let topic = world.block_on(&central, async move {
        client.create_topic_with("orders", 2, Retain::Forever).await.unwrap();
        client.set_retention("orders", Retain::For(age)).await.unwrap();
        client.topic("orders").await.unwrap()
    });
    (central, topic)
}

fn append_in(world: &mut World, region: Origin, topic: &Topic) {
    let (process, topic) = (world.new_process(region), topic.clone());
    let session = process.client().session();
    world.block_on(&process, async move { session.append(&topic, "order").await.unwrap() });
}

/// BUG-6200.
#[test]
fn a_stopped_regions_topics_are_compared_too() {
    for has_entry in [false, true] {
        let mut world = World::healthy(Shape::plain(2));
        let (central, topic) = topic_with_new_age(&mut world, 1000 * SECOND);
        if has_entry {
            append_in(&mut world, CENTRAL, &topic);
        }
        world.order(CENTRAL, AdminCommand::StopAppends);
        world.run_for(2 * SECOND);
        append_in(&mut world, EAST, &topic);
        assert_eq!(world.block_on(&central, doubt_of_topics(central.client())), None);
    }
}

/// BUG-6201. An age counts from an entry's arrival, so central keeps east's order for longer, and behind its own.
#[test]
fn a_region_has_the_only_copy_of_an_old_entry_until_it_drops_that_too() {
    let mut world = World::healthy(Shape::plain(2));
    let (central, topic) = topic_with_new_age(&mut world, 20 * SECOND);
    world.isolate(CENTRAL);
    append_in(&mut world, EAST, &topic);
    world.run_for(10 * SECOND);
    append_in(&mut world, CENTRAL, &topic);
    world.mend_all();
    world.run_for(16 * SECOND);
    let leaving = central.client();
    let (leaving, mut topics) = world.block_on(&central, async move {
        let mut topics = DoubtedTopics::survey(&leaving, EAST).await.unwrap();
        assert!(topics.clear(&leaving).await.unwrap_err().starts_with("it keeps older entries of orders"));
        (leaving, topics)
    });
    world.run_for(15 * SECOND);
    assert_eq!(world.block_on(&central, async move { topics.clear(&leaving).await }), Ok(()));
}

/// BUG-5002. East goes by the old retention until the heal.
#[test]
fn a_region_that_alone_has_heard_of_a_longer_retention_in_time_has_the_only_copy() {
    for (is_split, first) in
        [(true, Retain::For(4 * SECOND)), (true, Retain::Default), (false, Retain::Default)]
    {
        let mut shape = Shape::plain(2);
        shape.storage.retain_age = Some(4 * SECOND);
        let mut world = World::healthy(shape);
        let central = world.new_process(CENTRAL);
        world.let_reach(&central, EAST);
        let leaving = central.client();
        let session = leaving.session();
        world.block_on(&central, async move {
            let topic = session.client().create_topic_with("orders", 1, first).await.unwrap();
            session.append(&topic, "order").await.unwrap();
        });
        world.run_for(SECOND);
        if is_split {
            world.isolate(CENTRAL);
        }
        let client = leaving.clone();
        world.spawn(&central, async move { drop(client.set_retention("orders", Retain::Forever).await) });
        world.run_for(10 * SECOND);
        world.mend_all();
        world.run_for(3 * SECOND);
        let doubt = world.block_on(&central, doubt_of_topics(leaving));
        let expected = is_split.then_some("it keeps older entries of orders than east does");
        assert_eq!(doubt.as_deref(), expected, "{first:?}");
    }
}

/// BUG-6204. A trim holds only in the region that was asked.
#[test]
fn a_region_that_keeps_what_the_others_have_trimmed_has_the_only_copy() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::plain(2) });
    let [east, central] = [EAST, CENTRAL].map(|region| world.new_process(region));
    world.let_reach(&central, EAST);
    let client = east.client();
    world.block_on(&east, async move {
        let topic = client.create_topic("_orders", 2).await.unwrap();
        client.session().append(topic.key("ann"), "order").await.unwrap();
    });
    let mut doubts = Vec::new();
    for process in [&east, &central] {
        world.run_for(SECOND);
        let (session, leaving) = (process.client().session(), central.client());
        world.block_on(process, async move {
            let topic = session.client().topic("_orders").await.unwrap();
            let end = session.read([&topic], Start::End, Until::End).await.unwrap().bookmark();
            session.trim([&topic], &end).await.unwrap();
        });
        world.run_for(2 * SECOND);
        doubts.push(world.block_on(&central, async move { doubt_of_trims(&leaving, EAST).await }));
    }
    assert!(matches!(&doubts[..], [Some(why), None] if why.contains("has trimmed")), "{doubts:?}");
}
