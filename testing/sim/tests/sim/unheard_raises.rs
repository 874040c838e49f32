//! A client that has not heard of a raise still gives right answers in its first call after it (K4).

use std::time::Duration;

use sennit::{Bookmark, Client, GroupOptions, NewEntry, Start, Topic, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Origin, Response};

const ENTRIES: u64 = 40;

/// Another client raises the topic halfway through its named writer's entries. `check` gets the idle client, a bookmark
/// at the end, and the topic as it was.
fn after_a_raise(check: impl AsyncFnOnce(Client, Bookmark, Topic) + 'static) {
    let mut world = World::healthy(Shape::of(&[3], 5, 6));
    world.drop_messages(|it| matches!(it.response(), Some(Response::TopicNews { .. })));
    let processes = [Origin(0); 2].map(|region| world.new_process(region));
    let [idle, other] = processes.each_ref().map(|it| it.client());
    world.run_for(Duration::from_secs(1));
    let creator = idle.clone();
    let topic =
        world.block_on(&processes[0], async move { creator.create_topic("orders", 2).await.unwrap() });
    let (end, topic) = world.block_on(&processes[1], async move {
        other.session().join_group("pay", &topic, GroupOptions::default()).await.unwrap().leave().await;
        let writer = other.writer("import").await.unwrap();
        for number in 1..=ENTRIES {
            if number == ENTRIES / 2 {
                other.resize_topic("orders", 16).await.unwrap();
            }
            let entry = NewEntry::new(number.to_string()).key(number.to_string());
            writer.append(number, [&topic], entry).await.unwrap();
        }
        (other.session().read([&topic], Start::End, Until::End).await.unwrap().bookmark(), topic)
    });
    world.block_on(&processes[0], async move { check(idle, end, topic).await });
}

async fn read(client: &Client, topic: &Topic, start: Start) -> Vec<u64> {
    let (mut reader, mut all) =
        (client.session().read([topic], start, Until::End).await.unwrap(), Vec::new());
    while let Some(entry) = reader.next().await {
        all.push(str::from_utf8(&entry.unwrap().data).unwrap().parse().unwrap());
    }
    all
}

#[test]
fn every_start_counts_the_new_shards() {
    for (start, first) in
        [(Start::Beginning, 1), (Start::Oldest, 1), (Start::Last(10), 31), (Start::Offset(30), 31)]
    {
        after_a_raise(async move |idle, _, topic| {
            assert_eq!(read(&idle, &topic, start).await, Vec::from_iter(first..=ENTRIES));
        });
    }
}

#[test]
fn a_named_writer_knows_what_was_committed_on_the_new_shards() {
    after_a_raise(async |idle, _, topic| {
        let writer = idle.writer("import").await.unwrap();
        for number in 1..=ENTRIES + 1 {
            let was_committed = writer.was_committed(number, [topic.key(number.to_string())]);
            assert_eq!(was_committed.unwrap(), number <= ENTRIES, "{number}");
        }
    });
}

#[test]
fn a_groups_lag_counts_the_new_shards() {
    after_a_raise(async |idle, _, _| {
        assert_eq!(idle.describe_group("pay").await.unwrap().lag_entries, ENTRIES)
    });
}

#[test]
fn a_member_that_reads_to_the_end_gets_the_new_shards() {
    after_a_raise(async |idle, _, topic| {
        let options = GroupOptions { until: Until::End, ..Default::default() };
        let (mut member, mut count) = (idle.session().join_group("pay", &topic, options).await.unwrap(), 0);
        while let Some(entry) = member.next().await {
            count += entry.map(|_| 1).unwrap();
        }
        assert_eq!(count, ENTRIES);
    });
}

/// BUG-2381.
#[test]
fn a_trim_of_the_topic_takes_the_new_shards() {
    after_a_raise(async |idle, end, topic| {
        idle.session().trim([&topic], &end).await.unwrap();
        assert_eq!(read(&idle, &topic, Start::Oldest).await, [0; 0]);
    });
}

/// BUG-3043.
#[test]
fn a_list_may_name_a_new_shard() {
    after_a_raise(async |idle, _, topic| {
        assert_eq!(idle.resolve("orders/9").await, Ok(vec![topic.id().shard(9).into()]));
    });
}
