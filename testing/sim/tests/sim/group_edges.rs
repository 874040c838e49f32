//! Consumer groups (promise 14) with unusual input: atomic entries, many places, repeated commits and forged records.

use std::time::Duration;

use futures::FutureExt;
use sennit::{
    AppendError, Bookmark, Client, GroupError, GroupOptions, MAX_HEADERS_BYTES, Member, NewEntry, Start,
    Topic, Until,
};
use sennit_sim::{Party, Process, Shape, World};
use sennit_wire::{
    BookmarkPart, Epoch, Generation, Lane, Origin, Position, Ranges, ReadAnswer, Response, Shard, Stamp,
    TopicId, Wire,
};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const RESULTS: u32 = 1;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn run<T: 'static>(world: &mut World, process: &Process, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let client = process.client();
    world.block_on(process, async move { task(client).await })
}

async fn orders(client: &Client) -> Topic {
    client.topic("orders").await.unwrap()
}

/// One region, with the topic `orders`.
fn start(shards: u32) -> (World, Process) {
    let mut shape = Shape::plain(1);
    shape.client.timeout = ms(2000);
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    run(&mut world, &process, async move |client| client.create_topic("orders", shards).await.unwrap());
    (world, process)
}

async fn join(client: &Client, start: Start) -> Member {
    let options = GroupOptions { start, order: Some(sennit::GroupOrder::PerKey), ..GroupOptions::default() };
    client.session().join_group("billing", &orders(client).await, options).await.unwrap()
}

async fn read_all(client: &Client, shard: impl Into<Shard>) -> (Vec<String>, Bookmark) {
    let mut reader = client.session().read([shard.into()], Start::Beginning, Until::End).await.unwrap();
    let mut texts = Vec::new();
    while let Some(entry) = reader.next().await {
        texts.push(String::from_utf8_lossy(&entry.unwrap().data).into());
    }
    (texts, reader.bookmark())
}

/// A member that makes a result of each entry, until its process dies.
fn hire(world: &mut World) -> Process {
    let process = world.new_process(EAST);
    let client = process.client();
    world.spawn(&process, async move {
        let mut member = join(&client, Start::Beginning).await;
        while let Some(order) = member.next().await {
            member.commit_with([RESULTS], order.unwrap().data).await.unwrap();
        }
    });
    process
}

#[test]
fn an_atomic_entry_has_one_result_and_the_groups_place_passes_it_on_every_shard() {
    let (mut world, clerk) = start(3);
    let sell = |world: &mut World, sale: &'static str| {
        run(world, &clerk, async move |client| {
            client.session().append_atomic(orders(&client).await.shards(), sale).await.unwrap()
        });
    };
    let workers = [(); 3].map(|()| hire(&mut world));
    world.run_for(ms(1000));
    sell(&mut world, "first");
    world.run_for(ms(1000));
    // Whoever takes over fails with `Trimmed` if some shard's place is still before the sale.
    run(&mut world, &clerk, async |client| {
        assert_eq!(client.describe_group("billing").await.unwrap().members.len(), 3);
        for shard in orders(&client).await.shards() {
            client.session().trim([shard], &read_all(&client, shard).await.1).await.unwrap();
        }
    });
    workers.iter().for_each(|worker| world.kill_client(worker.id));
    sell(&mut world, "second");
    hire(&mut world);
    world.run_for(ms(5000));
    run(&mut world, &clerk, async |client| {
        assert_eq!(read_all(&client, RESULTS).await.0, ["first", "second"]);
        assert_eq!(client.describe_group("billing").await.unwrap().lag_entries, 0);
    });
}

#[test]
fn an_atomic_entry_does_not_come_again_from_a_shard_that_is_behind_its_home() {
    let (mut world, process) = start(2);
    run(&mut world, &process, async |client| {
        let shards: Vec<_> = orders(&client).await.shards().collect();
        let mut members = [join(&client, Start::Beginning).await, join(&client, Start::Beginning).await];
        while members.iter().any(|it| it.shards().len() != 1) {
            client.describe_group("billing").await.unwrap();
        }
        members.sort_by_key(Member::shards);
        client.session().append_atomic(&shards, "had").await.unwrap();
        client.session().append(shards[1], "new").await.unwrap();
        assert_eq!(members[0].next().await.unwrap().unwrap().data, "had");
        members[0].commit().await.unwrap();
        for member in &mut members {
            member.leave().await;
        }
        let mut member = join(&client, Start::Beginning).await;
        assert_eq!(client.describe_group("billing").await.unwrap().lag_entries, 2);
        assert_eq!(member.next().await.unwrap().unwrap().data, "new");
    });
}

/// BUG-3811.
#[test]
fn a_group_from_a_joined_bookmark_gets_an_atomic_entry_that_any_shard_has_yet_to_have() {
    for ahead in 0..2 {
        let (mut world, process) = start(2);
        run(&mut world, &process, async move |client| {
            let shards: Vec<_> = orders(&client).await.shards().collect();
            let behind = read_all(&client, shards[1 - ahead]).await.1;
            client.session().append_atomic(&shards, "transfer").await.unwrap();
            let joined = Bookmark::join([&read_all(&client, shards[ahead]).await.1, &behind]).unwrap();
            client.session().append(shards[0], "later").await.unwrap();
            let mut member = join(&client, Start::Bookmark(joined)).await;
            assert_eq!(member.next().await.unwrap().unwrap().data, "transfer");
        });
    }
}

/// BUG-3812.
#[test]
fn a_group_stores_a_place_for_each_shard_that_it_may_have_and_refuses_a_start_that_it_cannot_store() {
    for (count, fits) in [(2, true), (5, false)] {
        let (mut world, process) = start(1);
        run(&mut world, &process, async move |client| {
            let (session, mut topics) = (client.session(), Vec::new());
            for number in 0..count {
                topics.push(client.create_topic(&format!("topic-{number}"), 1).await.unwrap());
            }
            let first = session.append(&topics[0], "first").await.unwrap();
            let shards =
                topics.iter().flat_map(|it| (0..sennit_wire::MAX_TOPIC_SHARDS).map(|n| it.id().shard(n)));
            let mut part = sennit_wire::BookmarkPart::default();
            part.began[EAST] = first;
            let parts = shards.map(|shard| {
                part.began[EAST] = part.began[EAST].just_before();
                part.on(vec![(shard, shard)])
            });
            let uneven = Start::Bookmark(Bookmark::from_parts(client.cluster().id, parts).unwrap());
            let from = |start| GroupOptions { start, ..GroupOptions::default() };
            let mut member = session.join_group("old", &topics, from(Start::End)).await.unwrap();
            let expected = if fits { Ok(()) } else { Err(GroupError::BadTopics) };
            assert_eq!(client.reset_group("old", uneven.clone()).await, expected);
            assert_eq!(client.describe_group("old").await.unwrap().lag_entries, u64::from(fits));
            assert_eq!(session.join_group("new", &topics, from(uneven)).await.map(drop), expected);
            if fits {
                assert_eq!(member.next().await.unwrap().unwrap().stamp, first);
                member.commit().await.unwrap();
                assert_eq!(client.describe_group("old").await.unwrap().lag_entries, 0);
            }
        });
    }
}

/// BUG-3815.
#[test]
fn a_join_that_names_the_wrong_topic_leaves_no_mark_in_the_catalogue() {
    let (mut world, process) = start(1);
    run(&mut world, &process, async |client| {
        join(&client, Start::Beginning).await.leave().await;
        let before = client.describe_topic("_group.billing").await.unwrap();
        let ledger = client.create_topic_with("ledger", 1, sennit::Retain::Forever).await.unwrap();
        let joined = client.session().join_group("billing", &ledger, GroupOptions::default()).await;
        assert_eq!(joined.map(drop), Err(GroupError::OtherTopic("orders".into())));
        assert_eq!(client.describe_topic("_group.billing").await, Ok(before));
    });
}

/// Every member applies every commit. If that took time for each of the group's places, a large group would stall. The
/// memory that is allocated stands in for the time, since it is the same in every run.
#[test]
fn a_commit_costs_its_group_no_more_when_every_shard_has_a_place_of_its_own() {
    let allocated_bytes = |has_many_places: bool| {
        let (mut world, process) = start(256);
        let mut members = run(&mut world, &process, async move |client| {
            let (mut pieces, mut members) = (Vec::new(), Vec::new());
            for shard in orders(&client).await.shards() {
                client.session().append(shard, "order").await.unwrap();
                pieces.push(read_all(&client, shard).await.1);
            }
            let start =
                if has_many_places { Start::Bookmark(Bookmark::join(&pieces).unwrap()) } else { Start::End };
            for _ in 0..16 {
                members.push(join(&client, start.clone()).await);
            }
            members
        });
        world.run_for(ms(1000));
        let member = members.pop().unwrap();
        assert_eq!(member.shards().len(), 16);
        let (mut member, mut costs) = (Some(member), Vec::new());
        for _ in 0..31 {
            let mut working = member.take().unwrap();
            let work = async move |client: Client| {
                client.session().append(working.shards()[0], "order").await.unwrap();
                working.next().await.unwrap().unwrap();
                working.commit().await.unwrap();
                working
            };
            costs.push(
                allocation_counter::measure(|| member = Some(run(&mut world, &process, work))).bytes_total,
            );
        }
        // About half of these overlap the members' heartbeats, or the plan that is repeated every 5 s. So the median may
        // be of either kind, and the lower quartile is of a commit alone.
        costs.sort_unstable();
        costs[costs.len() / 4]
    };
    let (few, many) = (allocated_bytes(false), allocated_bytes(true));
    assert!(many < few * 3 / 2, "a commit allocated {many} bytes, and {few} with one place");
}

#[test]
fn a_member_with_a_place_for_each_shard_makes_short_commits_beside_the_largest_headers() {
    let (mut world, process) = start(500);
    run(&mut world, &process, async |client| {
        let (topic, mut pieces) = (orders(&client).await, Vec::new());
        for shard in topic.shards() {
            client.session().append(shard, "order").await.unwrap();
            pieces.push(read_all(&client, shard).await.1);
        }
        // One shard is behind all the others.
        pieces[0] = Bookmark::new(pieces[0].cluster, BookmarkPart::default().on(pieces[0].shards.clone()));
        let mut member = join(&client, Start::Bookmark(Bookmark::join(&pieces).unwrap())).await;
        member.next().await.unwrap().unwrap();
        let result = NewEntry::new("result").header("n", "v".repeat(MAX_HEADERS_BYTES - 1));
        member.commit_with([RESULTS], result).await.unwrap();

        let mut results = client.session().read([RESULTS], Start::Beginning, Until::End).await.unwrap();
        let result = results.next().await.unwrap().unwrap();
        assert!(result.header(sennit::COMMIT_HEADER).unwrap().len() < 200);
        assert_eq!(client.describe_group("billing").await.unwrap().lag_entries, 0);
    });
}

#[test]
fn the_outcome_of_a_commit_that_was_not_awaited_is_no_answer_for_another_result() {
    let (mut world, process) = start(1);
    run(&mut world, &process, async |client| {
        client.session().append(&orders(&client).await, "order").await.unwrap();
        let mut member = join(&client, Start::Beginning).await;
        member.next().await.unwrap().unwrap();
        assert!(member.commit_with([RESULTS], "A").now_or_never().is_none());
        assert_eq!(member.commit_with([RESULTS], "B").await, Err(GroupError::NothingToCommit));
        member.commit_with([RESULTS], "A").await.unwrap();
        assert_eq!(read_all(&client, RESULTS).await.0, ["A"]);
    });
}

#[test]
fn a_commit_that_is_repeated_after_an_unknown_outcome_is_not_told_that_nothing_was_stored() {
    let (mut world, process) = start(1);
    let mut member = run(&mut world, &process, async |client| {
        client.session().append(&orders(&client).await, "order").await.unwrap();
        let mut member = join(&client, Start::Beginning).await;
        member.next().await.unwrap().unwrap();
        member
    });
    let party = Party::Client(process.id);
    world.drop_messages(move |it| it.to == party && matches!(it.response(), Some(Response::Receipt { .. })));
    run(&mut world, &process, async move |client| {
        for _ in 0..2 {
            let outcome = member.commit_with([RESULTS], "A").await;
            assert!(matches!(outcome, Err(GroupError::Append(AppendError::Unknown(_)))), "{outcome:?}");
        }
        assert_eq!(read_all(&client, RESULTS).await.0, ["A"]);
    });
}

#[test]
fn regions_that_give_one_group_two_topics_in_a_split_agree_on_one_and_keep_its_place() {
    let mut world = World::healthy(Shape::plain(2));
    let processes = [EAST, WEST].map(|region| world.new_process(region));
    world.isolate(WEST);
    for (process, name) in processes.iter().zip(["orders", "refunds"]) {
        run(&mut world, process, async move |client| {
            let topic = client.create_topic(name, 1).await.unwrap();
            client.session().append(&topic, "entry").await.unwrap();
            let mut member =
                client.session().join_group("billing", &topic, Default::default()).await.unwrap();
            client.move_group("billing", sennit::GroupMove::HereByForce).await.unwrap();
            member.next().await.unwrap().unwrap();
            member.commit().await.unwrap();
            member.leave().await;
        });
    }
    world.run_for(ms(2000));
    world.mend_all();
    world.run_for(ms(3000));
    for process in &processes {
        let group = run(&mut world, process, async |client| client.describe_group("billing").await.unwrap());
        assert_eq!((&*group.topic, group.lag_entries), ("orders", 0));
    }
}

/// The bytes of a plan for `orders`, by an author who had read the group's log as far as `as_of`.
fn forge_plan(client: &Client, owners: Vec<(u64, Ranges)>, as_of: Stamp) -> Vec<u8> {
    let [topic, log] = ["orders", "_group.billing"].map(|name| TopicId::of(name).unwrap());
    let bookmark = |part: BookmarkPart| Bookmark::new(client.cluster().id, part).to_bytes();
    let mut read = BookmarkPart::default().on(vec![(log.shard(0), log.shard(0))]);
    read.delivered[EAST] = as_of;
    let (variant, author, generation) = (1u64, 7u64, 0u64);
    let places = bookmark(BookmarkPart::default().on(vec![topic.shard_range()]));
    (((variant, author), (generation, "orders".to_string())), (owners, (places, bookmark(read))))
        .to_bytes()
        .into()
}

#[test]
fn a_forged_plan_is_passed_over_unless_it_is_sound() {
    let topic = TopicId::of("orders").unwrap();
    let crowd = |count: u64, ranges: Ranges| (0..count).map(|id| (id, ranges.clone())).collect::<Vec<_>>();
    let future = Stamp::new(Epoch(1 << 40), 1, Lane(0), EAST);
    for (owners, as_of, members) in [
        (crowd(1, vec![topic.shard_range()]), Stamp::ZERO, Some(1)),
        (crowd(1, vec![topic.shard_range()]), future, Some(1)),
        (crowd(1, vec![(Shard(2000), Shard(2000))]), Stamp::ZERO, None),
        (crowd(2, vec![topic.shard_range()]), Stamp::ZERO, None),
        (crowd(3000, Vec::new()), Stamp::ZERO, None),
    ] {
        let (mut world, process) = start(2);
        run(&mut world, &process, async move |client| {
            let log = client.create_topic("_group.billing", 1).await.unwrap();
            client.session().append(&log, forge_plan(&client, owners, as_of)).await.unwrap();
            assert_eq!(client.describe_group("billing").await.map(|it| it.members.len()).ok(), members);
            client.session().append(&orders(&client).await, "order").await.unwrap();
            assert_eq!(join(&client, Start::Beginning).await.next().await.unwrap().unwrap().data, "order");
        });
    }
}

/// A member of a group on `orders`, which has the entries "first" and "second". It has been given the first.
fn member_with_an_order(until: Until) -> (World, Process, Member) {
    let (mut world, process) = start(1);
    let member = run(&mut world, &process, async move |client| {
        let (session, topic) = (client.session(), orders(&client).await);
        session.append(&topic, "first").await.unwrap();
        session.append(&topic, "second").await.unwrap();
        let options = GroupOptions { until, ..GroupOptions::default() };
        let mut member = session.join_group("billing", &topic, options).await.unwrap();
        assert_eq!(member.next().await.unwrap().unwrap().data, "first");
        member
    });
    (world, process, member)
}

/// Reads on after retryable errors, as the guide's workers do. None is the end.
async fn next_order(member: &mut Member) -> Option<String> {
    loop {
        match member.next().await? {
            Ok(order) => return Some(String::from_utf8_lossy(&order.data).into()),
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
    }
}

fn cut_off(world: &mut World, process: &Process) {
    let party = Party::Client(process.id);
    world.drop_messages(move |it| it.to == party);
}

#[test]
fn a_member_does_not_read_on_past_its_work_after_another_call_of_its_client_has_timed_out() {
    for call in ["open", "read", "append"] {
        let (mut world, process, mut member) = member_with_an_order(Until::Forever);
        let mut results = run(&mut world, &process, async |client| {
            client.session().read([RESULTS], Start::Beginning, Until::End).await.unwrap()
        });
        cut_off(&mut world, &process);
        run(&mut world, &process, async move |client| match call {
            "open" => drop(client.session().read([RESULTS], Start::End, Until::End).await.unwrap_err()),
            "read" => drop(results.next().await.unwrap().unwrap_err()),
            _ => drop(client.session().append(RESULTS, "note").await.unwrap_err()),
        });
        world.clear_filter();
        let next = run(&mut world, &process, async move |_| next_order(&mut member).await);
        assert_eq!(next.as_deref(), Some("first"), "{call}");
    }
}

#[test]
fn a_member_goes_back_after_a_retryable_error_of_its_own_read() {
    let (mut world, process) = start(1);
    let mut member = run(&mut world, &process, async |client| {
        let (session, topic) = (client.session(), orders(&client).await);
        for number in 0..100 {
            session.append(&topic, format!("{number:<50000}").repeat(10)).await.unwrap();
        }
        let options = GroupOptions { until: Until::End, ..GroupOptions::default() };
        let mut member = session.join_group("billing", &topic, options).await.unwrap();
        member.next().await.unwrap().unwrap();
        member
    });
    let (party, shard) = (Party::Client(process.id), member.shards()[0]);
    // Only the pages of its input are lost, so its heartbeats go on.
    world.drop_messages(move |it| match it.response() {
        Some(Response::Read { answer: ReadAnswer::Page(page), .. }) => {
            it.to == party && page.plain_bytes() > 10_000
        }
        Some(Response::PagePart { .. }) => it.to == party,
        _ => false,
    });
    let mut member = run(&mut world, &process, async move |_| {
        while member.next().await.expect("the read fails first").is_ok() {}
        member
    });
    world.clear_filter();
    run(&mut world, &process, async move |_| {
        assert_eq!(member.commit().await, Err(GroupError::Replaced), "it committed work that was discarded");
        assert_eq!((&next_order(&mut member).await.unwrap()[..2], member.shards()), ("0 ", vec![shard]));
    });
}

#[test]
fn an_entry_comes_again_if_its_result_is_refused_or_cancelled_before_it_is_sent() {
    let unknown = TopicId::of("unknown").unwrap().shard(0);
    for fate in ["refused", "cancelled", "never polled"] {
        let (mut world, process, mut member) = member_with_an_order(Until::Forever);
        run(&mut world, &process, async move |_| {
            match fate {
                "refused" => drop(member.commit_with([unknown], "result").await.unwrap_err()),
                "cancelled" => assert!(member.commit_with([unknown], "result").now_or_never().is_none()),
                _ => drop(member.commit_with([RESULTS], "result")),
            }
            assert_eq!(next_order(&mut member).await.as_deref(), Some("first"), "{fate}");
        });
    }
}

/// The commit lands after the member has taken a new id, so its old id is heard from, and still owns the shard.
#[test]
fn a_member_does_not_end_because_its_own_former_id_seems_to_own_its_shards() {
    let (mut world, process, mut member) = member_with_an_order(Until::End);
    cut_off(&mut world, &process);
    let mut member = run(&mut world, &process, async move |_| {
        let outcome = member.commit_with([RESULTS], "result").await;
        assert!(matches!(outcome, Err(GroupError::Append(AppendError::Unknown(_)))), "{outcome:?}");
        member
    });
    world.clear_filter();
    let next = run(&mut world, &process, async move |_| next_order(&mut member).await);
    assert_eq!(next.as_deref(), Some("second"));
}

/// Each read over HTTP rewinds, and then waits for half a second.
#[test]
fn a_member_that_is_rewound_more_often_than_its_first_entry_takes_still_gets_it() {
    let (mut world, process, mut member) = member_with_an_order(Until::Forever);
    for _ in 0..100 {
        let (next, rewound) = run(&mut world, &process, async move |_| {
            member.rewind();
            (member.next().now_or_never(), member)
        });
        if let Some(next) = next {
            return assert_eq!(next.unwrap().unwrap().data, "first");
        }
        member = rewound;
        world.run_for(ms(20));
    }
    panic!("each rewind began the read again");
}

#[test]
fn a_group_can_be_joined_and_deleted_whatever_a_forged_record_says() {
    let [topic, log] = ["orders", "_group.billing"].map(|name| TopicId::of(name).unwrap());
    for forgery in ["last generation", "anchor", "start", "stamp"] {
        let mut shape = Shape::plain(2);
        shape.client.timeout = ms(2000);
        let mut world = World::healthy(shape);
        let process = world.new_process(EAST);
        run(&mut world, &process, async move |client| {
            let (session, shard) = (client.session(), log.shard(0));
            session.append(&client.create_topic("orders", 1).await.unwrap(), "order").await.unwrap();
            join(&client, Start::Beginning).await.leave().await;
            let (mut as_of, mut generation) = (read_all(&client, shard).await.1, 0);
            match forgery {
                "last generation" => generation = u64::MAX,
                "anchor" => {
                    as_of.began[WEST] = Stamp::new(Epoch(1), 1, Lane(0), WEST);
                    as_of.anchors.0[WEST].position =
                        Position { generation: Generation(1 << 63), index: 1 << 62 };
                }
                "start" => as_of.began[EAST] = Stamp::new(Epoch(1 << 40), 1, Lane(0), EAST),
                _ => as_of.delivered[EAST] = Stamp::new(Epoch(0), 1, Lane(200), EAST),
            }
            let places = Bookmark::new(as_of.cluster, BookmarkPart::default().on(vec![topic.shard_range()]));
            let owners = Vec::<(u64, Ranges)>::new();
            let plan = (
                ((1u64, 7u64), (generation, "orders".to_string())),
                (owners, (places.to_bytes(), as_of.to_bytes())),
            );
            session.append(shard, plan.to_bytes()).await.unwrap();
            let mut member = join(&client, Start::Beginning).await;
            assert_eq!(member.next().await.unwrap().unwrap().data, "order", "{forgery}");
            member.leave().await;
            assert_eq!(client.delete_group("billing").await, Ok(()), "{forgery}");
            assert_eq!(client.groups().await.unwrap(), [""; 0], "{forgery}");
        });
    }
}

#[test]
fn a_group_whose_plans_name_no_order_or_home_is_per_key_and_works_where_it_last_ran() {
    let mut world = World::healthy(Shape::plain(2));
    let processes = [EAST, WEST].map(|region| world.new_process(region));
    for process in &processes {
        run(&mut world, process, async |client| {
            client.create_topic("orders", 2).await.unwrap();
            let log = client.create_topic("_group.billing", 1).await.unwrap();
            client.session().append(&log, forge_plan(&client, Vec::new(), Stamp::ZERO)).await.unwrap();
        });
        world.run_for(ms(1000));
    }
    for (process, is_home) in processes.iter().zip([false, true]) {
        let group = run(&mut world, process, async |client| client.describe_group("billing").await.unwrap());
        assert_eq!((group.order, group.is_home()), (sennit::GroupOrder::PerKey, is_home));
    }
}

/// BUG-1606.
#[test]
fn the_largest_entry_can_be_a_result_and_none_of_it_stays_in_the_groups_log() {
    let (mut world, process) = start(1);
    run(&mut world, &process, async |client| {
        let (session, topic) = (client.session(), orders(&client).await);
        let mut member = join(&client, Start::Beginning).await;
        let log = client.topic("_group.billing").await.unwrap().id().shard(0);
        // Its metadata takes 12 bytes.
        let data = "x".repeat(client.max_entry_bytes() as usize - 12);
        let letter = NewEntry::new(data.clone()).key("card").header("to", "me");
        for shard in (0..4).map(Shard) {
            session.append(&topic, letter.clone()).await.unwrap();
            let order = member.next().await.unwrap().unwrap();
            let stamp = member.commit_with([shard], letter.clone()).await.unwrap();
            for (shards, expected) in [
                (vec![log], Default::default()),
                (vec![shard], order.to_rich()),
                (vec![shard, log], order.to_rich()),
            ] {
                let mut reader = session.read(shards, Start::Beginning, Until::End).await.unwrap();
                let mut entry = reader.next().await.unwrap().unwrap();
                while entry.stamp != stamp {
                    entry = reader.next().await.unwrap().unwrap();
                }
                assert!(entry.to_rich() == expected, "a reader got {} bytes of the result", entry.data.len());
            }
        }
        session.append(&topic, "order").await.unwrap();
        member.next().await.unwrap().unwrap();
        let error = member.commit_with([RESULTS], data + &"x".repeat(200)).await.unwrap_err();
        assert!(error.to_string().contains("over the limit"), "{error}");
    });
}

/// The record of a commit's decision has the whole result, so this looks at every byte that the client is sent.
#[test]
fn no_byte_of_a_result_is_sent_to_a_reader_of_the_groups_log() {
    const CARD: &str = "4111 1111 1111 1111";
    let (mut world, process) = start(1);
    world.allow_unfired_faults();
    world.filter(|it| {
        let sent = it.response().map(sennit_wire::Wire::to_bytes).unwrap_or_default();
        assert!(!sent.windows(CARD.len()).any(|bytes| bytes == CARD.as_bytes()));
        sennit_sim::Fate::Deliver
    });
    run(&mut world, &process, async |client| {
        let mut member = join(&client, Start::Beginning).await;
        for shard in (0..6).map(Shard) {
            client.session().append(&orders(&client).await, "order").await.unwrap();
            member.next().await.unwrap().unwrap();
            member.commit_with([shard], NewEntry::new(CARD).key(CARD).header("card", CARD)).await.unwrap();
        }
        let log = client.topic("_group.billing").await.unwrap();
        let mut reader = client.session().read([&log], Start::Beginning, Until::End).await.unwrap();
        let mut commits = 0;
        while let Some(entry) = reader.next().await {
            commits += usize::from(entry.unwrap().shards().len() == 2);
        }
        assert_eq!(commits, 6);
    });
}

/// The log's head decides a commit, and has none of the result among its entries.
#[test]
fn a_result_is_whole_whenever_its_region_crashes_during_the_commit() {
    for micros in (0..6000).step_by(300) {
        let (mut world, process) = start(1);
        let mut member = run(&mut world, &process, async |client| {
            client.session().append(&orders(&client).await, "order").await.unwrap();
            let mut member = join(&client, Start::Beginning).await;
            member.next().await.unwrap().unwrap();
            member
        });
        let layout = process.client().cluster().layout();
        let log_lane = layout.lane_of(TopicId::of("_group.billing").unwrap().shard(0));
        let shard = (0..).map(Shard).find(|it| layout.lane_of(*it) != log_lane).unwrap();
        world.spawn(&process, async move { _ = member.commit_with([shard], "result").await });
        world.run_for(Duration::from_micros(micros));
        world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
        world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
        world.run_for(ms(5000));
        let results = run(&mut world, &process, async move |client| read_all(&client, shard).await.0);
        assert!(results.is_empty() || results == ["result"], "after {micros} µs: {results:?}");
    }
}

/// BUG-1760. A larger one could not be put back.
#[test]
fn a_result_has_exactly_the_limit_of_an_append() {
    let (mut world, process) = start(1);
    run(&mut world, &process, async |client| {
        client.session().append(&orders(&client).await, "order").await.unwrap();
        let (topic, mut member) = (orders(&client).await, join(&client, Start::Beginning).await);
        member.next().await.unwrap().unwrap();
        let data = "x".repeat(client.max_entry_bytes() as usize);
        member.commit_with([&topic], &data[1..]).await.unwrap();
        member.next().await.unwrap().unwrap();
        let refusal = client.session().append(&topic, &data).await.unwrap_err().to_string();
        assert!(member.commit_with([&topic], data).await.unwrap_err().to_string().contains(&refusal));
    });
}

#[test]
fn each_order_has_one_whole_result_and_the_log_has_none_while_each_node_fails_in_turn() {
    let (mut world, clerk) = start(1);
    let sent = Vec::from_iter((0..3000).map(|number| format!("order {number}")));
    let texts = sent.clone();
    run(&mut world, &clerk, async move |client| {
        let (session, topic) = (client.session(), orders(&client).await);
        for text in texts {
            session.append(&topic, text).await.unwrap();
        }
    });
    let worker = world.new_process(EAST);
    let (client, done) = (worker.client(), std::rc::Rc::new(std::cell::Cell::new(0)));
    let counted = done.clone();
    world.spawn(&worker, async move {
        let mut member = join(&client, Start::Beginning).await;
        while let Some(order) = member.next().await {
            // After an error, the order comes again unless its result was committed.
            if let Ok(order) = order
                && member.commit_with((0..4).map(Shard), order.data).await.is_ok()
            {
                counted.set(counted.get() + 1);
            }
        }
    });
    for (round, node) in (0..12).zip(world.nodes_of(EAST).into_iter().cycle()) {
        let before = done.get();
        let is_working = (0..20_000).any(|_| {
            world.run_for(ms(1));
            done.get() > before
        });
        assert!(is_working, "nothing was committed before crash {round}");
        world.run_for(Duration::from_micros(round * 170));
        world.crash(node);
        world.run_for(ms(20));
        world.start(node);
    }
    world.run_for(ms(30_000));
    run(&mut world, &clerk, async move |client| {
        for shard in (0..4).map(Shard) {
            assert!(read_all(&client, shard).await.0 == sent, "{shard:?} has other results");
        }
        let log = read_all(&client, TopicId::of("_group.billing").unwrap().shard(0)).await.0;
        assert!(log.iter().all(|text| !text.starts_with("order ")));
    });
}

/// BUG-3025.
#[test]
fn a_member_that_has_ended_does_not_deny_a_commit_whose_outcome_was_unknown() {
    let (mut world, process) = start(1);
    let mut member = run(&mut world, &process, async |client| {
        client.session().append(&orders(&client).await, "order").await.unwrap();
        let mut member = join(&client, Start::Beginning).await;
        member.next().await.unwrap().unwrap();
        member
    });
    let party = Party::Client(process.id);
    world.drop_messages(move |it| it.to == party);
    let is_unknown = |outcome| matches!(outcome, Err(GroupError::Append(AppendError::Unknown(_))));
    let mut member = world.block_on(&process, async move {
        assert!(is_unknown(member.commit_with([RESULTS], "result").await));
        member
    });
    world.clear_filter();
    run(&mut world, &process, async move |client| {
        member.leave().await;
        assert_eq!(read_all(&client, RESULTS).await.0, ["result"]);
        assert!(is_unknown(member.commit_with([RESULTS], "result").await), "a stored commit was denied");
    });
}

#[test]
fn a_dropped_commit_can_be_repeated_after_its_results_topic_is_raised() {
    let (mut world, process, mut member) = member_with_an_order(Until::Forever);
    run(&mut world, &process, async move |client| {
        let before = client.create_topic("invoices", 1).await.unwrap();
        assert!(member.commit_with([&before], "invoice").now_or_never().is_none());
        let after = client.resize_topic("invoices", 64).await.unwrap();
        let stamp = member.commit_with([&after], "invoice").await.unwrap();
        let mut reader = client.session().read([&after], Start::Beginning, Until::End).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().stamp, stamp);
        assert!(reader.next().await.is_none());
    });
}
