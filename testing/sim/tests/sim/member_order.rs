//! Where a member or a reader can get a cause after its effect, the entry says that the order starts anew.

use std::time::Duration;

use sennit::json::EntryJson;
use sennit::{Bookmark, Entry, GroupOptions, GroupOrder, Member, Session, Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);

fn per_key() -> GroupOptions {
    GroupOptions { order: Some(GroupOrder::PerKey), ..GroupOptions::default() }
}

/// Its data, after a `*` if the order starts anew.
fn spell(entry: &Entry) -> String {
    format!("{}{}", if entry.starts_anew() { "*" } else { "" }, str::from_utf8(&entry.data).unwrap())
}

async fn take(member: &mut Member) -> String {
    spell(&member.next().await.unwrap().unwrap())
}

/// What a member gets that takes over the shard of a cause, which was appended in `region`.
fn take_over(region: Origin) -> Vec<String> {
    let mut world = World::healthy(Shape::plain(2));
    let (process, writer) = (world.new_process(EAST), world.new_process(region));
    let session = process.client().session();
    let (topic, mut stays, mut leaves) = world.block_on(&process, async move {
        let topic = session.client().create_topic("events", 2).await.unwrap();
        let join = async || session.join_group("workers", &topic, per_key()).await.unwrap();
        let (stays, leaves) = (join().await, join().await);
        (topic, stays, leaves)
    });
    world.run_for(Duration::from_secs(1));
    let (own, other, session) = (stays.shards()[0], leaves.shards()[0], writer.client().session());
    let context = world.block_on(&writer, async move {
        session.append(other, "cause").await.unwrap();
        session.context()
    });
    let session = process.client().session();
    world.block_on(&process, async move {
        session.follow(&context).await.unwrap();
        session.append(own, "effect").await.unwrap();
        session.append_atomic(topic.shards(), "atomic").await.unwrap();
        let mut got = vec![take(&mut stays).await];
        leaves.leave().await;
        for _ in 0..2 {
            stays.commit().await.unwrap();
            got.push(take(&mut stays).await);
        }
        stays.rewind();
        got.push(take(&mut stays).await);
        got
    })
}

#[test]
fn a_member_is_told_where_its_order_starts_anew() {
    for region in [EAST, Origin(1)] {
        assert_eq!(take_over(region), ["effect", "*cause", "atomic", "*atomic"]);
    }
}

/// BUG-349. Each entry is the cause of the next, and each owner leaves with one entry uncommitted.
#[test]
fn by_default_no_member_has_an_effect_before_its_cause() {
    let mut world = World::healthy(Shape::plain(2));
    let process = world.new_process(EAST);
    let session = process.client().session();
    world.block_on(&process, async move {
        let (topic, mut members) = (session.client().create_topic("events", 4).await.unwrap(), Vec::new());
        for _ in 0..3 {
            members.push(session.join_group("workers", &topic, GroupOptions::default()).await.unwrap());
        }
        for number in 0..20 {
            session.append(topic.shard(number * 3 % 4).unwrap(), number.to_string()).await.unwrap();
        }
        for first in [0, 5, 10] {
            let waits = members.iter_mut().map(|member| Box::pin(take(member)));
            let (entry, owner, others) = futures::future::select_all(waits).await;
            drop(others);
            let mut owner = members.remove(owner);
            assert_eq!((entry.trim_start_matches('*'), owner.shards().len()), (&*first.to_string(), 4));
            for number in first + 1..first + 5 {
                assert_eq!(take(&mut owner).await, number.to_string());
            }
            owner.commit().await.unwrap();
            take(&mut owner).await;
            owner.leave().await;
        }
    });
}

/// A worker has had an effect, and is started again after its colleague has left without the cause.
#[test]
fn a_new_member_is_told_that_its_order_starts_anew() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    let session = process.client().session();
    let (topic, mut first, second) = world.block_on(&process, async move {
        let topic = session.client().create_topic("events", 2).await.unwrap();
        let join = async || session.join_group("workers", &topic, per_key()).await.unwrap();
        let (first, second) = (join().await, join().await);
        (topic, first, second)
    });
    world.run_for(Duration::from_secs(1));
    let session = process.client().session();
    world.block_on(&process, async move {
        for (member, data) in [(&second, "cause"), (&first, "effect"), (&second, "later")] {
            session.append(member.shards()[0], data).await.unwrap();
        }
        assert_eq!(take(&mut first).await, "effect");
        first.commit().await.unwrap();
        for mut member in [first, second] {
            member.leave().await;
        }
        let mut again = session.join_group("workers", &topic, per_key()).await.unwrap();
        assert_eq!([take(&mut again).await, take(&mut again).await], ["*cause", "later"]);
    });
}

/// BUG-1460. A member reads 64 records of its group's log at a time, and one of these logs ends with such a turn.
#[test]
fn a_new_member_is_told_that_its_order_starts_anew_however_long_the_groups_log_is() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    for commits in 55..70 {
        let session = process.client().session();
        world.block_on(&process, async move {
            let (topic, name) =
                (session.client().create_topic("events", 1).await.unwrap(), format!("group-{commits}"));
            let mut first = session.join_group(&name, &topic, per_key()).await.unwrap();
            for _ in 0..commits {
                session.append(&topic, "event").await.unwrap();
                take(&mut first).await;
                first.commit().await.unwrap();
            }
            session.append(&topic, "event").await.unwrap();
            let mut second = session.join_group(&name, &topic, per_key()).await.unwrap();
            first.leave().await;
            assert_eq!(take(&mut second).await, "*event", "after {commits} commits");
            second.leave().await;
        });
    }
}

async fn read(session: &Session, shards: &[u32], start: Start) -> (Vec<Entry>, Bookmark) {
    let (mut reader, mut entries) = (session.read(shards, start, Until::End).await.unwrap(), Vec::new());
    while let Some(entry) = reader.next().await {
        entries.push(entry.unwrap());
    }
    (entries, reader.bookmark())
}

#[test]
fn the_reader_of_a_joined_bookmark_is_told_if_its_order_starts_anew() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    let session = process.client().session();
    world.block_on(&process, async move {
        let (_, behind) = read(&session, &[1], Start::Beginning).await;
        for (shard, data) in [(1, "cause"), (0, "effect"), (1, "later")] {
            session.append(shard, data).await.unwrap();
        }
        let (_, ahead) = read(&session, &[0], Start::Beginning).await;
        let join = |other: &Bookmark| Start::Bookmark(Bookmark::join([&ahead, other]).unwrap());
        let (entries, _) = read(&session, &[0, 1], join(&behind)).await;
        assert_eq!(Vec::from_iter(entries.iter().map(spell)), ["*cause", "later"]);
        assert!(EntryJson::new(session.client(), &entries[0]).starts_anew);

        let (_, caught_up) = read(&session, &[1], Start::Beginning).await;
        session.append(0, "last").await.unwrap();
        assert_eq!(spell(&read(&session, &[0, 1], join(&caught_up)).await.0[0]), "last");
    });
}
