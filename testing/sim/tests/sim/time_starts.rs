//! A start at a time gives no earlier entry, even one that comes after the reader was opened (BUG-5210).

use std::time::{Duration, SystemTime};

use sennit::{Bookmark, GroupError, GroupOptions, Reader, Start, Topic, Until};
use sennit_sim::{Process, Shape, World};
use sennit_wire::Origin;

use crate::bucket_reads::run;

const SECOND: Duration = Duration::from_secs(1);

/// Returns the entry's time.
fn append(world: &mut World, process: &Process, topic: &Topic, data: &'static str) -> SystemTime {
    let topic = topic.clone();
    run(world, process, async move |client| {
        let stamp = client.session().append(&topic, data).await.unwrap();
        let mut reader = client.session().read([&topic], Start::Stamp(stamp), Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap().time()
    })
}

async fn rest(reader: &mut Reader) -> Vec<String> {
    let mut data = Vec::new();
    while let Some(entry) = reader.next().await {
        data.push(String::from_utf8_lossy(&entry.unwrap().data).into());
    }
    data
}

/// West is cut off, and has an entry from before the time that is returned.
fn split() -> (World, [Process; 2], Topic, SystemTime) {
    let mut world = World::healthy(Shape::plain(2));
    let [east, west] = [0, 1].map(|region| world.new_process(Origin(region)));
    let topic = run(&mut world, &east, async |client| client.create_topic("orders", 2).await.unwrap());
    world.run_for(SECOND);
    world.isolate(Origin(1));
    let time = append(&mut world, &west, &topic, "early in the west") + SECOND;
    world.run_for(2 * SECOND);
    (world, [east, west], topic, time)
}

#[test]
fn a_reader_and_its_bookmark_pass_over_earlier_entries_that_come_later() {
    let (mut world, [east, west], topic, past) = split();
    let (own, coming) = (topic.clone(), past + 60 * SECOND);
    let mut readers = run(&mut world, &east, async move |client| {
        let mut readers = Vec::new();
        for time in [past, coming] {
            let mut reader = client.session().read([&own], Start::Time(time), Until::End).await.unwrap();
            assert!(rest(&mut reader).await.is_empty());
            let place: Bookmark = reader.bookmark().to_string().parse().unwrap();
            readers.extend([
                reader,
                client.session().read([&own], Start::Bookmark(place), Until::End).await.unwrap(),
            ]);
        }
        readers
    });
    append(&mut world, &west, &topic, "between");
    world.mend_all();
    world.run_for(60 * SECOND);
    append(&mut world, &east, &topic, "after");
    run(&mut world, &east, async move |_| {
        for (reader, due) in
            readers.iter_mut().zip([&["between", "after"][..], &["after"]].iter().flat_map(|it| [it; 2]))
        {
            reader.resume(Until::End);
            assert_eq!(rest(reader).await, *due);
        }
    });
}

#[test]
fn a_group_takes_a_time_only_once_it_has_every_earlier_entry() {
    let (mut world, [east, west], topic, past) = split();
    let join = |world: &mut World, time| {
        let (topic, options) =
            (topic.clone(), GroupOptions { start: Start::Time(time), ..GroupOptions::default() });
        run(world, &east, async move |client| {
            let mut member = client.session().join_group("billing", &topic, options).await?;
            Ok(member.next().await.unwrap()?.data)
        })
    };
    assert_eq!(join(&mut world, past + 3600 * SECOND), Err(GroupError::FutureStart));
    assert!(matches!(join(&mut world, past), Err(GroupError::StartUnsettled { .. })));
    append(&mut world, &west, &topic, "later");
    world.mend_all();
    world.run_for(3 * SECOND);
    assert_eq!(join(&mut world, past).unwrap(), "later");
}

#[test]
fn a_group_that_is_given_a_readers_bookmark_keeps_to_its_time() {
    let (mut world, [east, west], topic, past) = split();
    let own = topic.clone();
    let bookmark = run(&mut world, &east, async move |client| {
        client.session().read([&own], Start::Time(past), Until::End).await.unwrap().bookmark()
    });
    append(&mut world, &east, &topic, "here");
    append(&mut world, &west, &topic, "later");
    world.mend_all();
    world.run_for(3 * SECOND);
    run(&mut world, &east, async move |client| {
        let start = Start::Bookmark(bookmark);
        let options = GroupOptions { start: start.clone(), ..GroupOptions::default() };
        let mut member = client.session().join_group("billing", &topic, options).await.unwrap();
        for due in ["here", "later"] {
            assert_eq!(member.next().await.unwrap().unwrap().data, due);
        }
        member.leave().await;
        client.reset_group("billing", start).await.unwrap();
        let mut member =
            client.session().join_group("billing", &topic, GroupOptions::default()).await.unwrap();
        for due in ["here", "later"] {
            assert_eq!(member.next().await.unwrap().unwrap().data, due);
        }
    });
}

/// BUG-6121.
#[test]
fn a_slow_clock_hides_nothing_that_follows_the_opening_of_a_read_from_a_past_time() {
    let mut world = World::healthy(Shape::plain(2));
    let [east, west] = [0, 1].map(|region| world.new_process(Origin(region)));
    let topic = run(&mut world, &east, async |client| client.create_topic("orders", 1).await.unwrap());
    let time = append(&mut world, &east, &topic, "before") + SECOND;
    world.run_for(2 * SECOND);
    let own = topic.clone();
    let reader = run(&mut world, &east, async move |client| {
        client.session().read([&own], Start::Time(time), Until::End).await.unwrap()
    });
    Vec::from_iter(world.all_nodes()).into_iter().for_each(|node| world.jump_wall_clock(node, -3_600_000));
    for (process, data) in [(&east, "near"), (&west, "far")] {
        world.run_for(3 * SECOND);
        assert!(append(&mut world, process, &topic, data) < time);
    }
    world.run_for(SECOND);
    run(&mut world, &east, async move |client| {
        let place = reader.bookmark().to_string().parse().unwrap();
        let mut reader = client.session().read([&topic], Start::Bookmark(place), Until::End).await.unwrap();
        assert_eq!(rest(&mut reader).await, ["near", "far"]);
    });
}

/// BUG-6121. By then the clock has passed the time, so no page shows that it was slow.
fn go_on_much_later_than_an_append_in(region: Origin) {
    let mut world = World::healthy(Shape::plain(2));
    let [east, writer] = [Origin(0), region].map(|region| world.new_process(region));
    let topic = run(&mut world, &east, async |client| client.create_topic("orders", 1).await.unwrap());
    let time = append(&mut world, &east, &topic, "before") + SECOND;
    world.run_for(2 * SECOND);
    let own = topic.clone();
    let place = run(&mut world, &east, async move |client| {
        client.session().read([&own], Start::Time(time), Until::End).await.unwrap().bookmark()
    });
    Vec::from_iter(world.all_nodes()).into_iter().for_each(|node| world.jump_wall_clock(node, -3_600_000));
    append(&mut world, &east, &topic, "cause");
    world.run_for(SECOND);
    assert!(append(&mut world, &writer, &topic, "slow") < time);
    Vec::from_iter(world.all_nodes()).into_iter().for_each(|node| world.jump_wall_clock(node, 3_600_000));
    world.run_for(3 * SECOND);
    assert!(append(&mut world, &writer, &topic, "right") > time);
    world.run_for(SECOND);
    run(&mut world, &east, async move |client| {
        let mut reader = client.session().read([&topic], Start::Bookmark(place), Until::End).await.unwrap();
        assert_eq!(rest(&mut reader).await, ["cause", "slow", "right"], "a slow clock hid an entry");
    });
}

#[test]
fn nor_does_it_hide_the_regions_own_entries_from_a_read_that_goes_on_much_later() {
    go_on_much_later_than_an_append_in(Origin(0));
}

#[test]
#[ignore = "open bug: BUG-6121"]
#[should_panic(expected = "a slow clock hid an entry")]
fn open_bug_nor_another_regions() {
    go_on_much_later_than_an_append_in(Origin(1));
}
