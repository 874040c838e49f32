//! Programs that name a key, by `shard_for` and `shards_for`, stay right under rival counts and restores (BUG-341, BUG-1004).

use sennit::{
    Bookmark, Conditions, Entry, GroupOptions, NewEntry, ReadError, Session, ShardSet, Start, StateOptions,
    TopicKey, TrimError, Until,
};
use sennit_sim::{Fate, Message, Shape, World};
use sennit_wire::{Origin, Response};

use crate::shard_counts::{
    describe, heal, keep_a_topic_through_a_restore, keys_apart, ms, number, read_all, run, split, withdraw,
};

const EAST: Origin = Origin(0);

async fn read_key(
    session: &Session,
    key: TopicKey,
    start: Start,
) -> Result<(Vec<usize>, Bookmark), ReadError> {
    let (mut reader, mut numbers) = (session.read([key], start, Until::End).await?, Vec::new());
    while let Some(entry) = reader.next().await {
        numbers.push(number(&entry?));
    }
    Ok((numbers, reader.bookmark()))
}

#[test]
fn a_reader_of_a_key_gets_its_entries_from_every_region() {
    let (mut world, [east, west], [narrow, wide]) = split(Shape::plain(2), [4, 12]);
    heal(&mut world);
    let key = keys_apart(&wide, [4, 12]).next().unwrap();
    let of_key = narrow.shard_for(&key);
    run(&mut world, &west, async move |it| it.append(&wide, NewEntry::new("1").key(key)).await.unwrap());
    world.run_for(ms(1000));
    assert_eq!(run(&mut world, &east, async move |it| read_all(&it, of_key.into()).await).len(), 1);
}

/// The reader is opened before its region has heard of the other count.
#[test]
fn a_reader_of_a_key_that_was_opened_in_a_split_gets_it_from_every_region() {
    let (mut world, [east, west], [narrow, wide]) = split(Shape::plain(2), [4, 7]);
    let key = keys_apart(&wide, [4, 7]).next().unwrap();
    let (of_key, all) = (narrow.shard_for(&key), narrow.shards_for(&key));
    let open = async move |it: Session| it.read(all, Start::Beginning, Until::Forever).await.unwrap();
    let mut reader = run(&mut world, &east, open);
    run(&mut world, &west, async move |it| it.append(of_key, NewEntry::new("1").key(key)).await.unwrap());
    heal(&mut world);
    assert_eq!(run(&mut world, &east, async move |_| number(&reader.next().await.unwrap().unwrap())), 1);
}

#[test]
fn a_reader_of_a_settled_key_gets_it_from_a_region_that_is_added_with_another_count() {
    let mut world = World::with_regions(1, Shape::plain(2), 1);
    world.run_until("a healthy region", |world| world.status().healthy);
    let east = world.new_process(EAST);
    let topic = run(&mut world, &east, async |it| it.client().create_topic("bank", 4).await.unwrap());
    assert!(topic.is_settled());
    let key = topic.key(keys_apart(&topic, [4, 7]).next().unwrap());
    let open = async move |it: Session| it.read([key], Start::Beginning, Until::Forever).await.unwrap();
    let mut reader = run(&mut world, &east, open);

    let added = world.add_region_without_elders();
    world.run_for(ms(3000));
    let west = world.new_process(added);
    run(&mut world, &west, async move |session| {
        session.client().create_topic("bank", 7).await.unwrap();
        session.append(key, "1").await.unwrap();
    });
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(ms(3000));
    }
    let first = async move |_| (number(&reader.next().await.unwrap().unwrap()), reader.bookmark());
    let (got, place) = run(&mut world, &east, first);
    assert_eq!(got, 1);
    let rest = run(&mut world, &east, async move |it| read_key(&it, key, Start::Bookmark(place)).await);
    assert_eq!(rest.unwrap().0, [0; 0]);
}

#[test]
fn a_keys_bookmark_from_a_split_resumes_in_either_region_once_the_topic_is_settled() {
    let (mut world, processes, [narrow, _]) = split(Shape::plain(2), [4, 12]);
    let name = keys_apart(&narrow, [4, 12]).next().unwrap();
    let key = narrow.key(&name);
    for (process, data) in processes.iter().zip(["1", "2"]) {
        run(&mut world, process, async move |it| it.append(key, data).await.unwrap());
    }
    let (first, place) =
        run(&mut world, &processes[0], async move |it| read_key(&it, key, Start::Beginning).await.unwrap());
    assert_eq!(first, [1]);
    heal(&mut world);
    let settled = describe(&mut world, &processes[0]);
    let is_unrelated = |it: &String| settled.locate(it).anywhere != settled.locate(&name).anywhere;
    let unrelated = settled.key(keys_apart(&narrow, [4, 12]).find(is_unrelated).unwrap());
    for process in &processes {
        let place = place.split([key]).unwrap();
        run(&mut world, process, async move |session| {
            let (rest, place) = read_key(&session, key, Start::Bookmark(place)).await.unwrap();
            assert_eq!((rest, place.shards.len()), (vec![2], 3));
            let mistaken = read_key(&session, unrelated, Start::Bookmark(place)).await;
            assert_eq!(mistaken, Err(ReadError::OtherShards));
        });
    }
}

/// As a reader of 0.4.0's `shard_for` left it.
#[test]
fn a_bookmark_of_one_of_a_keys_shards_resumes_with_what_it_had_missed() {
    let (mut world, processes, [narrow, _]) = split(Shape::plain(2), [4, 12]);
    let name = keys_apart(&narrow, [4, 12]).next().unwrap();
    let (key, shard) = (narrow.key(&name), narrow.locate(&name).here);
    for (process, data) in processes.iter().zip(["1", "2"]) {
        run(&mut world, process, async move |it| it.append(key, data).await.unwrap());
    }
    heal(&mut world);
    run(&mut world, &processes[0], async move |session| {
        let place = session.read([shard], Start::End, Until::End).await.unwrap().bookmark();
        assert_eq!(read_key(&session, key, Start::Bookmark(place)).await.unwrap().0, [2]);
    });
}

#[test]
fn a_guard_holds_on_a_key_that_was_named_before_a_restore() {
    let (mut world, process, kept, key) = keep_a_topic_through_a_restore();
    let targets = [kept.shard_for(&key).into(), (&kept).into()];
    assert_eq!(run(&mut world, &process, async move |it| withdraw(&it, &key, targets).await), 1);
}

#[test]
fn a_tag_and_a_reader_on_a_key_from_before_a_restore_meet_those_from_after_it() {
    let (mut world, process, kept, name) = keep_a_topic_through_a_restore();
    let old = kept.shard_for(&name);
    run(&mut world, &process, async move |session| {
        let (_, place) = read_key(&session, old, Start::Beginning).await.unwrap();
        let unchanged = |key| Conditions::new().tag_on(key, "not the key").unless_changed(&place);
        let new = session.client().topic("bank").await.unwrap().key(&name);
        session.append_if([new], "1", &unchanged(new)).await.unwrap();
        assert!(session.append_if([old], "2", &unchanged(old)).await.unwrap_err().conflict().is_some());
        assert_eq!(read_key(&session, old, Start::Bookmark(place)).await.unwrap().0, [1]);
    });
}

#[test]
fn a_transfer_is_guarded_under_rival_counts_whether_or_not_its_keys_share_a_shard() {
    let (mut world, [east, _], [_, wide]) = split(Shape::plain(2), [2, 3]);
    heal(&mut world);
    run(&mut world, &east, async move |session| {
        for payee in ["a", "b", "c", "d", "e", "f"] {
            let keys = [wide.key("payer"), wide.key(payee)];
            let place = session.read(keys, Start::End, Until::End).await.unwrap().bookmark();
            let unchanged =
                Conditions::new().tag_on(keys[0], "payer").tag_on(keys[1], payee).unless_changed(&place);
            session.append_if(keys, "1", &unchanged).await.unwrap();
            assert!(session.append_if(keys, "2", &unchanged).await.unwrap_err().conflict().is_some());
        }
        let widths =
            Vec::from_iter(read_all(&session, (&wide).into()).await.iter().map(|it| it.shards().len()));
        assert!(widths.len() == 6 && widths.contains(&1) && widths.contains(&2), "{widths:?}");
    });
}

#[test]
fn a_result_can_be_committed_to_a_key_and_a_key_cannot_be_trimmed() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    run(&mut world, &process, async |session| {
        let orders = session.client().create_topic("orders", 1).await.unwrap();
        let key = session.client().create_topic("bank", 4).await.unwrap().key("ann");
        session.append(&orders, "0").await.unwrap();
        let mut member = session.join_group("billing", &orders, GroupOptions::default()).await.unwrap();
        member.next().await.unwrap().unwrap();
        member.commit_with([key], "1").await.unwrap();

        let (_, place) = read_key(&session, key, Start::Beginning).await.unwrap();
        assert_eq!(session.trim([key], &place).await, Err(TrimError::ByKey));
        session.save_snapshot("books", &place, "state").await.unwrap();
        assert!(session.trim_behind_snapshot("books", [key]).await.is_err());
        assert_eq!(read_key(&session, key, Start::Beginning).await.unwrap().0, [1]);
    });
}

/// Runs a task in a new client of east, to which the topic is listed as 0.3.0 left one whose count it had raised.
fn with_moved_keys<T: 'static>(world: &mut World, task: impl AsyncFnOnce(Session) -> T + 'static) -> T {
    world.filter(|it| {
        if matches!(it.response(), Some(Response::Topics { .. })) { Fate::Hold } else { Fate::Deliver }
    });
    let process = world.new_process(EAST);
    let session = process.client().session();
    let result = world.spawn(&process, async move { task(session).await });
    world.outwait(|world| {
        for mut envelope in world.take_held() {
            if let Message::Response(_, Response::Topics { topics, .. }) = &mut envelope.message {
                topics.iter_mut().for_each(|it| it.key_modulus = it.definition.shards);
            }
            world.deliver(envelope);
        }
        (!result.is_ready()).then(|| "the task has not ended".into())
    });
    world.clear_filter();
    result.take().unwrap()
}

/// BUG-223. The first withdrawal is from before its key moved, as a stored one may be.
#[test]
fn a_guard_on_a_moved_key_meets_a_tag_from_before_the_move() {
    let (mut world, [east, _], [narrow, _]) = split(Shape::plain(2), [4, 12]);
    heal(&mut world);
    let key = keys_apart(&narrow, [4, 12]).next().unwrap();
    let (account, first) = (key.clone(), narrow.locate(&key).here);
    let (unchanged, stamp) = run(&mut world, &east, async move |session| {
        let bank = session.client().describe_topic("bank").await.unwrap();
        let read = session.read([&bank], Start::End, Until::End).await.unwrap();
        let unchanged = Conditions::new().tag(&account).unless_changed(&read.bookmark());
        let stamp = session.append_if([&bank], NewEntry::new("-100").key(account), &unchanged).await.unwrap();
        (unchanged, stamp)
    });
    with_moved_keys(&mut world, async move |session| {
        let bank = session.client().topic("bank").await.unwrap();
        let (moved, entry) = (bank.locate(&key).here, || NewEntry::new("-100").key(&key));
        assert_ne!(moved, first);
        for target in [ShardSet::from(&bank), bank.key(&key).into()] {
            let refused = session.append_if([target], entry(), &unchanged).await.unwrap_err();
            assert_eq!(refused.conflict(), Some(stamp));
        }
        session.append_if([moved], entry(), &unchanged).await.unwrap_err();
    });
}

/// BUG-223. The guard is where a machine from before the move has it.
#[test]
fn a_machine_tags_a_moved_key_where_it_was_before_the_move() {
    let (mut world, [east, _], [narrow, _]) = split(Shape::plain(2), [4, 12]);
    heal(&mut world);
    let (bank, key) = (describe(&mut world, &east), keys_apart(&narrow, [4, 12]).next().unwrap());
    let (account, first) = (key.clone(), narrow.locate(&key).here);
    let before = with_moved_keys(&mut world, async move |session| {
        let bank = session.client().topic("bank").await.unwrap();
        assert_ne!(bank.locate(&account).here, first);
        let before = session.read([&bank], Start::End, Until::End).await.unwrap().bookmark();
        let count = |count: &mut i64, _: &Entry| *count += 1;
        let machine = session.state_machine("bank", &bank, 0, count, StateOptions::default()).await.unwrap();
        let mut machine = machine.across_regions(sennit::AcrossRegions::owners(|_, _| "east".into()));
        let once = |count: &i64| if *count == 0 { Ok("-100") } else { Err(*count) };
        machine.update([&account], once).await.unwrap().unwrap();
        assert_eq!(machine.update([&account], once).await.unwrap().err(), Some(1));
        before
    });
    run(&mut world, &east, async move |session| {
        let unchanged = Conditions::new().tag_on(first, &key).unless_changed(&before);
        let refused =
            session.append_if([&bank], NewEntry::new("-100").key(key), &unchanged).await.unwrap_err();
        assert!(refused.conflict().is_some(), "{refused}");
    });
}

/// BUG-3003. The added region's count puts the key in one class with the shards that its old transfers went to.
#[test]
fn a_keys_bookmark_repeats_no_transfer_while_a_region_is_added_or_afterwards() {
    let mut world = World::with_regions(1, Shape::plain(2), 1);
    world.run_until("a healthy region", |world| world.status().healthy);
    let east = world.new_process(EAST);
    let (key, place) = run(&mut world, &east, async |session| {
        let bank = session.client().create_topic("bank", 4).await.unwrap();
        for payee in ["a", "b", "c", "d", "e", "f"] {
            session.append_atomic([bank.key("ann"), bank.key(payee)], "1").await.unwrap();
        }
        let (_, place) = read_key(&session, bank.key("ann"), Start::Beginning).await.unwrap();
        (bank.key("ann"), place)
    });
    let resume = |world: &mut World, region, place: &Bookmark| {
        let (process, start) = (world.new_process(region), place.to_string().parse().unwrap());
        run(world, &process, async move |it| read_key(&it, key, start).await.unwrap().0)
    };

    let added = world.add_region_without_elders();
    world.run_for(ms(3000));
    world.isolate(added);
    let west = world.new_process(added);
    run(&mut world, &west, async move |session| {
        session.client().create_topic("bank", 7).await.unwrap();
        session.append(key, "2").await.unwrap();
    });
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(ms(3000));
    }
    assert_eq!(resume(&mut world, EAST, &place), [0; 0]);
    // As release 0.5 wrote it.
    assert_eq!(resume(&mut world, EAST, &place.split_ranges(&place.shards).unwrap()), [0; 0]);
    world.mend_all();
    world.run_for(ms(10_000));
    assert_eq!([EAST, added].map(|region| resume(&mut world, region, &place)), [[2], [2]]);
}

/// BUG-3003.
#[test]
fn a_keys_bookmark_keeps_its_start_through_a_region_that_has_yet_to_hear_of_a_raise() {
    let (mut world, [east, west], [bank, _]) = split(Shape::plain(2), [1, 1]);
    heal(&mut world);
    world.isolate(EAST);
    let key = bank.key("ann");
    let end = run(&mut world, &east, async move |session| {
        let raised = session.client().resize_topic("bank", 16).await.unwrap();
        assert_ne!(raised.locate("ann").here.number(), 0);
        session.append(key, "1").await.unwrap();
        read_key(&session, key, Start::End).await.unwrap().1
    });
    let resume = |world: &mut World, place| {
        run(world, &west, async move |it| read_key(&it, key, Start::Bookmark(place)).await.unwrap())
    };
    let (_, place) = resume(&mut world, end);
    run(&mut world, &east, async move |it| it.append(key, "2").await.unwrap());
    heal(&mut world);
    assert_eq!(resume(&mut world, place).0, [2]);
}

/// BUG-3003.
#[test]
fn a_keys_snapshot_from_before_its_topic_settled_can_be_followed_by_that_keys_alone() {
    let (mut world, [east, _], [bank, _]) = split(Shape::plain(2), [4, 4]);
    let save = |world: &mut World, key: TopicKey| {
        run(world, &east, async move |session| {
            let (all, place) = read_key(&session, key, Start::Beginning).await.unwrap();
            session.save_snapshot("ann", &place, [all.len() as u8]).await?;
            session.append(key, "1").await.unwrap();
            session.load_snapshot("ann").await?.unwrap().read_to_end().await
        })
    };
    assert_eq!(save(&mut world, bank.key("ann")), Ok(vec![0]));
    heal(&mut world);
    assert_eq!(save(&mut world, bank.key("bob")), Err(sennit::SnapshotError::OtherShards));
    assert_eq!(save(&mut world, bank.key("ann")), Ok(vec![1]));
}
