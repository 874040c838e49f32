//! Snapshots and the state machine (promises 15 and 16), at chosen moments. `examples/ledger` has the random faults.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use sennit::{
    AcrossRegions, Bookmark, Entry, Functions, GroupError, ReadError, Retain, Session, Snapshot,
    SnapshotError, Start, StateError, StateMachine, StateOptions, Topic, TrimError, Until,
};
use sennit_sim::{Fate, Output, Party, Process, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, ReadAnswer, Request, Response};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn start(regions: usize, adjust: impl FnOnce(&mut Shape)) -> (World, Vec<Process>) {
    let mut shape = Shape::plain(regions);
    shape.cluster.max_entry_bytes = 1024;
    adjust(&mut shape);
    let mut world = World::healthy(shape);
    let processes = world.regions().into_iter().map(|region| world.new_process(region)).collect();
    (world, processes)
}

fn run<T: 'static>(
    world: &mut World,
    process: &Process,
    task: impl AsyncFnOnce(Session) -> T + 'static,
) -> T {
    let session = process.client().session();
    world.block_on(process, async move { task(session).await })
}

async fn topic(session: &Session) -> Topic {
    session.client().create_topic_with("counts", 2, Retain::Forever).await.unwrap()
}

async fn append(session: &Session) {
    session.append(&topic(session).await, "one").await.unwrap();
}

/// How many entries follow the start, and the bookmark after them.
async fn count(session: &Session, start: Start) -> Result<(u64, Bookmark), ReadError> {
    let (mut reader, mut count) = (session.read([&topic(session).await], start, Until::End).await?, 0);
    while reader.next().await.transpose()?.is_some() {
        count += 1;
    }
    Ok((count, reader.bookmark()))
}

async fn end(session: &Session) -> Bookmark {
    count(session, Start::Beginning).await.unwrap().1
}

async fn save(session: &Session, data: impl AsRef<[u8]>) -> Snapshot {
    session.save_snapshot("count", &end(session).await, data).await.unwrap()
}

async fn trim(session: &Session) -> Result<Option<Snapshot>, SnapshotError> {
    session.trim_behind_snapshot("count", [&topic(session).await]).await
}

async fn load(session: &Session) -> Option<Vec<u8>> {
    Some(session.load_snapshot("count").await.unwrap()?.read_to_end().await.unwrap())
}

/// The bytes that are left on the shard of east's chunks.
async fn stored_bytes(session: &Session) -> usize {
    let shard = session.client().topic("_snapshot.count").await.unwrap().shard(1).unwrap();
    let (mut reader, mut bytes) = (session.read([shard], Start::Oldest, Until::End).await.unwrap(), 0);
    while let Some(chunk) = reader.next().await {
        bytes += chunk.unwrap().data.len();
    }
    bytes
}

async fn counter(session: &Session) -> Result<StateMachine<u64>, StateError> {
    let (options, apply) =
        (StateOptions { snapshot_every: None, trim: true }, |count: &mut u64, _: &Entry| *count += 1);
    session.state_machine("count", &topic(session).await, 0, apply, options).await
}

#[test]
fn a_snapshot_of_any_size_comes_back_in_every_region_after_retention_has_passed() {
    let (mut world, processes) = start(2, |shape| shape.storage.retain_age = Some(ms(1000)));
    assert_eq!(run(&mut world, &processes[0], async |session| load(&session).await), None);
    for size in [0, 1, 1015, 1016, 300_000] {
        let data: Vec<u8> = (0..size).map(|number| (number % 251) as u8).collect();
        let sent = data.clone();
        run(&mut world, &processes[0], async |session| save(&session, sent).await);
        world.run_for(ms(8000));
        for process in &processes {
            assert_eq!(run(&mut world, process, async |session| load(&session).await).as_ref(), Some(&data));
        }
    }
}

#[test]
fn a_half_written_snapshot_is_never_found_and_is_trimmed_with_the_superseded_ones() {
    let (mut world, processes) = start(1, |_| {});
    let (mut slow, abandoned) = run(&mut world, &processes[0], async |session| {
        save(&session, [1; 5000]).await;
        let begin = async || session.begin_snapshot("count", &end(&session).await).await.unwrap();
        let (mut slow, mut abandoned) = (begin().await, begin().await);
        slow.write(&[2; 5000]).await.unwrap();
        abandoned.write(&[3; 5000]).await.unwrap();
        assert_eq!(load(&session).await.unwrap(), [1; 5000]);
        (slow, abandoned)
    });
    drop(abandoned);
    run(&mut world, &processes[0], async move |session| {
        let mut quick = session.begin_snapshot("count", &end(&session).await).await.unwrap();
        for _ in 0..2 {
            quick.write(&[4; 1500]).await.unwrap();
            slow.write(&[2; 1015]).await.unwrap();
        }
        quick.finish().await.unwrap();
        trim(&session).await.unwrap();
        assert_eq!(slow.finish().await, Err(SnapshotError::Superseded), "its first chunks are gone");
        assert_eq!(load(&session).await.unwrap(), [4; 3000]);
        save(&session, "last").await;
        trim(&session).await.unwrap();
    });
    world.run_for(ms(2000));
    assert_eq!(
        run(&mut world, &processes[0], async |session| stored_bytes(&session).await),
        8 + "last".len()
    );
}

#[test]
fn a_snapshot_that_would_go_back_or_is_mistaken_changes_nothing() {
    let (mut world, processes) = start(1, |_| {});
    run(&mut world, &processes[0], async |session| {
        let early = end(&session).await;
        append(&session).await;
        let newest = save(&session, "one").await;
        let part = newest.bookmark.split(topic(&session).await.shard(0)).unwrap();
        assert_eq!(session.save_snapshot("count", &early, "").await, Err(SnapshotError::Behind));
        assert_eq!(session.save_snapshot("count", &part, "").await, Err(SnapshotError::OtherShards));
        assert_eq!(session.save_snapshot(".7up", &early, "").await, Err(SnapshotError::BadName));
        assert!(session.client().create_topic("_snapshot.other", 1).await.is_err(), "the name would be lost");
        assert_eq!(session.trim_behind_snapshot("other", [0]).await, Ok(None));
        assert_eq!(session.describe_snapshot("count").await, Ok(Some(newest)));
        assert_eq!(session.client().snapshots().await.unwrap(), ["count"]);
    });
}

#[test]
fn a_snapshot_whose_chunks_were_changed_by_hand_is_called_damaged() {
    let (mut world, processes) = start(1, |_| {});
    run(&mut world, &processes[0], async |session| {
        let mut writer = session.begin_snapshot("count", &end(&session).await).await.unwrap();
        writer.write(&[1; 2000]).await.unwrap();
        let shard = session.client().topic("_snapshot.count").await.unwrap().shard(1).unwrap();
        let mut chunks = session.read([shard], Start::Beginning, Until::Forever).await.unwrap();
        session.append(shard, chunks.next().await.unwrap().unwrap().data).await.unwrap();
        writer.finish().await.unwrap();
        let loading = session.load_snapshot("count").await.unwrap().unwrap();
        assert_eq!(loading.read_to_end().await, Err(SnapshotError::Damaged));
    });
}

#[test]
fn a_trim_takes_only_the_shards_that_its_caller_names_whatever_the_snapshot_names() {
    let (mut world, processes) = start(1, |_| {});
    let payments = run(&mut world, &processes[0], async |session| {
        let payments = session.client().create_topic("payments", 1).await.unwrap();
        session.append(&payments, "payment").await.unwrap();
        let theirs = session.read([&payments], Start::End, Until::End).await.unwrap().bookmark();
        session.save_snapshot("count", &theirs, "").await.unwrap();
        assert_eq!(trim(&session).await, Err(SnapshotError::Trim(TrimError::OtherShards)));

        append(&session).await;
        let both = Bookmark::join([&theirs, &end(&session).await]).unwrap();
        session.save_snapshot("count", &both, "").await.unwrap();
        trim(&session).await.unwrap();
        payments
    });
    world.run_for(ms(2000));
    run(&mut world, &processes[0], async move |session| {
        assert!(matches!(count(&session, Start::Beginning).await, Err(ReadError::Trimmed { .. })));
        let mut reader = session.read([&payments], Start::Beginning, Until::End).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().data, "payment");
    });
}

#[test]
fn a_trim_behind_a_snapshot_leaves_what_a_group_has_yet_to_commit() {
    let (mut world, processes) = start(1, |_| {});
    let mut member = run(&mut world, &processes[0], async |session| {
        for _ in 0..3 {
            append(&session).await;
        }
        save(&session, "3").await;
        session.join_group("mailer", &topic(&session).await, Default::default()).await.unwrap()
    });
    for left in [2, 1, 0] {
        member = run(&mut world, &processes[0], async move |session| {
            member.next().await.unwrap().unwrap();
            member.commit().await.unwrap();
            trim(&session).await.unwrap();
            member
        });
        world.run_for(ms(2000));
        let oldest = run(&mut world, &processes[0], async |session| count(&session, Start::Oldest).await);
        assert_eq!(oldest.unwrap().0, left);
    }
}

/// In a split, a trim behind a snapshot raises the floor and then stops. This finishes it, as 0.3.0 would.
async fn trim_to_the_floor(session: &Session) {
    let newest = session.describe_snapshot("count").await.unwrap().unwrap();
    session.trim([&topic(session).await], &newest.bookmark).await.unwrap();
}

/// Neither region's snapshot covers the other's, and the third region has trimmed behind the one that was begun first.
#[test]
fn each_region_restores_from_a_snapshot_that_covers_its_own_trims() {
    let (mut world, processes) = start(3, |_| {});
    run(&mut world, &processes[0], async |session| topic(&session).await);
    world.run_for(ms(1000));
    world.isolate(WEST);
    for (process, entries) in [(&processes[0], 1), (&processes[1], 20)] {
        for _ in 0..entries {
            run(&mut world, process, async |session| append(&session).await);
            world.run_for(ms(50));
        }
        run(&mut world, process, async |session| {
            let saved = counter(&session).await.unwrap().save_snapshot().await;
            assert!(matches!(saved, Err(StateError::Snapshot(SnapshotError::RegionUnheard(_)))), "{saved:?}");
            trim_to_the_floor(&session).await;
        });
    }
    run(&mut world, &processes[2], async |session| {
        assert!(matches!(trim(&session).await, Err(SnapshotError::RegionUnheard(_))));
        trim_to_the_floor(&session).await;
    });
    world.mend_all();
    world.run_for(ms(3000));
    for (process, origin) in processes.iter().zip([EAST, WEST, EAST]) {
        run(&mut world, process, async move |session| {
            assert!(matches!(count(&session, Start::Beginning).await, Err(ReadError::Trimmed { .. })));
            assert_eq!(trim(&session).await.unwrap().unwrap().stamp.origin(), origin);
            assert_eq!(*counter(&session).await.unwrap().state(), 21);
        });
    }
}

/// Starts a restore, and holds every page that it is sent once it has had `pages` with entries.
fn stall_a_restore(world: &mut World, pages: usize) -> Output<Result<u64, StateError>> {
    let (process, mut seen) = (world.new_process(EAST), 0);
    let (session, client) = (process.client().session(), Party::Client(process.id));
    world.filter(move |it| match it.response() {
        Some(Response::Read { answer: ReadAnswer::Page(page), .. }) if it.to == client => {
            seen += usize::from(!page.fragments.is_empty());
            if seen > pages { Fate::Lose } else { Fate::Deliver }
        }
        _ => Fate::Deliver,
    });
    world.spawn(&process, async move { Ok(*counter(&session).await?.state()) })
}

#[test]
fn a_restore_that_a_trim_overtakes_at_any_step_begins_again() {
    for pages in 0.. {
        let (mut world, processes) = start(1, |_| {});
        let advance = async |session: Session| {
            append(&session).await;
            counter(&session).await.unwrap().save_snapshot().await.unwrap();
            append(&session).await;
        };
        run(&mut world, &processes[0], advance);
        // The last restore is too short to be held.
        world.allow_unfired_faults();
        let restored = stall_a_restore(&mut world, pages);
        if world.run_at_most(ms(200), |_| restored.is_ready()) {
            return assert!(pages > 2, "it was held at the index, the chunks and the entries");
        }
        run(&mut world, &processes[0], advance);
        world.run_for(ms(2000));
        world.clear_filter();
        world.run_until("the restore", |_| restored.is_ready());
        assert!(matches!(restored.take(), Some(Ok(2..=4))), "after {pages} pages");
    }
}

#[test]
fn a_replica_says_so_if_entries_are_gone_that_no_snapshot_covers() {
    let (mut world, processes) = start(1, |_| {});
    run(&mut world, &processes[0], async |session| {
        save(&session, "0").await;
        append(&session).await;
        session.trim([&topic(&session).await], &end(&session).await).await.unwrap();
    });
    world.run_for(ms(2000));
    let opened = run(&mut world, &processes[0], async |session| counter(&session).await.map(drop));
    assert!(matches!(opened, Err(StateError::Read(ReadError::Trimmed { .. }))), "{opened:?}");
}

#[test]
fn finding_the_newest_reads_as_much_after_many_snapshots_as_after_few() {
    let (mut world, processes) = start(2, |_| {});
    let fetched = [5, 200].map(|snapshots| {
        for _ in 0..snapshots {
            run(&mut world, &processes[0], async |session| save(&session, "0").await);
            world.run_for(ms(20));
        }
        world.run_for(ms(1000));
        processes
            .iter()
            .map(|process| {
                let (bytes, client) = (Rc::new(Cell::new(0)), Party::Client(process.id));
                let counted = bytes.clone();
                world.watch(move |it| match it.response() {
                    Some(Response::Read { answer: ReadAnswer::Page(page), .. }) if it.to == client => {
                        counted.set(counted.get() + page.bytes())
                    }
                    _ => {}
                });
                run(&mut world, process, async |session| {
                    session.describe_snapshot("count").await.unwrap().unwrap()
                });
                bytes.get()
            })
            .max()
            .unwrap()
    });
    println!("bytes fetched after 5 and 205 snapshots: {fetched:?}");
    assert!(fetched[1] < 2 * fetched[0], "{fetched:?}");
}

/// The update adds one whatever the state is, so only the machine stands between it and a second entry.
#[test]
fn an_update_whose_outcome_is_unknown_is_applied_once_and_says_so() {
    for (loses_requests, has_rival) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, processes) = start(1, |shape| shape.client.timeout = ms(1000));
        let process = world.new_process(EAST);
        let mut machine = run(&mut world, &process, async |session| counter(&session).await.unwrap());
        let client = Party::Client(process.id);
        world.filter(move |it| match (it.request(), it.response()) {
            (Some(Request::Append(_)), _) if it.from == client && loses_requests => Fate::Hold,
            (_, Some(Response::Receipt { .. })) if it.to == client => Fate::Lose,
            _ => Fate::Deliver,
        });
        let add = |_: &u64| Ok::<_, ()>("one");
        let updated =
            world.spawn(&process, async move { machine.update(["key"], add).await.unwrap().unwrap() });
        world.run_for(ms(1500));
        if has_rival {
            run(&mut world, &processes[0], async move |session| {
                counter(&session).await.unwrap().update(["key"], add).await.unwrap().unwrap()
            });
        }
        world.clear_filter();
        world.run_until("the update", |_| updated.is_ready());
        world.take_held().into_iter().for_each(|late| world.deliver(late));
        world.run_for(ms(100));
        let count = run(&mut world, &processes[0], async |session| *counter(&session).await.unwrap().state());
        assert_eq!(count, 1 + u64::from(has_rival), "{loses_requests} {has_rival}");
    }
}

#[test]
fn an_update_whose_entry_went_into_a_snapshot_unseen_is_called_unknown_and_not_repeated() {
    let (mut world, processes) = start(1, |shape| shape.client.timeout = ms(3000));
    let process = world.new_process(EAST);
    let mut machine = run(&mut world, &process, async |session| counter(&session).await.unwrap());
    let client = Party::Client(process.id);
    world.drop_messages(move |it| it.to == client && matches!(it.response(), Some(Response::Receipt { .. })));
    let updated = world.spawn(&process, async move { machine.update(["key"], |_| Ok::<_, ()>("one")).await });
    world.run_for(ms(100));
    run(&mut world, &processes[0], async |session| {
        counter(&session).await.unwrap().save_snapshot().await.unwrap()
    });
    world.run_for(ms(3500));
    world.clear_filter();
    world.run_until("the update", |_| updated.is_ready());
    assert!(updated.take().unwrap().is_err_and(|error| error.is_unknown()));
    assert_eq!(run(&mut world, &processes[0], async |session| *counter(&session).await.unwrap().state()), 1);
}

#[test]
fn machines_that_were_opened_with_different_counts_of_shards_still_exclude_each_other() {
    let (mut world, processes) = start(2, |_| {});
    let open = async |session: Session| {
        let (topic, options) = (session.client().topic("bank").await.unwrap(), StateOptions::default());
        let apply = |balance: &mut i64, entry: &Entry| {
            *balance += str::from_utf8(&entry.data).unwrap().parse::<i64>().unwrap()
        };
        let machine = session.state_machine("bank", &topic, 100, apply, options).await.unwrap();
        (machine.across_regions(AcrossRegions::owners(|_, _| "east".into())), topic)
    };
    world.isolate(WEST);
    for (process, shards) in processes.iter().zip([4, 12]) {
        run(&mut world, process, async move |it| it.client().create_topic("bank", shards).await.unwrap());
    }
    let (early, narrow) = run(&mut world, &processes[0], open);
    world.run_for(ms(500));
    world.mend_all();
    world.run_for(ms(3000));
    let newcomer = world.new_process(EAST);
    let (late, wide) = run(&mut world, &newcomer, open);
    let is_apart = |key: &String| {
        narrow.locate(key).here
            != wide.id().shard_for(key.as_bytes(), sennit::KeyHash::Murmur2, wide.shard_count())
    };
    let key = (0..).map(|it: u32| it.to_string()).find(is_apart).unwrap();

    // Both decide on the full balance before either append arrives.
    world.filter(
        |it| if matches!(it.request(), Some(Request::Append(_))) { Fate::Hold } else { Fate::Deliver },
    );
    let withdrawals = [(&processes[0], early), (&newcomer, late)].map(|(process, mut machine)| {
        let (key, decide) = (key.clone(), |balance: &i64| if *balance >= 100 { Ok("-100") } else { Err(()) });
        world.spawn(process, async move { machine.update([key], decide).await.unwrap() })
    });
    world.run_until("both to be sent", |world| world.held().len() >= 2);
    world.clear_filter();
    world.take_held().into_iter().for_each(|held| world.deliver(held));
    world.run_for(ms(2000));
    assert_eq!(withdrawals.iter().filter(|it| it.take().unwrap().is_ok()).count(), 1);
}

#[test]
fn a_trim_behind_a_snapshot_does_not_pass_a_group_that_the_region_has_yet_to_hear_of() {
    let (mut world, processes) = start(2, |shape| shape.client.timeout = ms(2000));
    // An earlier trim has left a floor, and every region knows the snapshot's name.
    run(&mut world, &processes[0], async |session| {
        save(&session, "0").await;
        trim(&session).await.unwrap();
        append(&session).await;
        save(&session, "1").await;
    });
    world.run_for(ms(2000));
    world.isolate(WEST);
    run(&mut world, &processes[1], async |session| {
        session.join_group("mailer", &topic(&session).await, Default::default()).await.unwrap().leave().await
    });
    let error = run(&mut world, &processes[0], async |session| trim(&session).await.unwrap_err());
    let west = processes[0].client().region_name(WEST);
    assert!(error.is_retryable() && error.to_string().contains(&west), "{error}");

    // This one is under way as the split heals.
    let session = processes[0].client().session();
    let trimmed = world.spawn(&processes[0], async move { trim(&session).await });
    world.run_for(ms(200));
    world.mend_all();
    world.run_until("the trim", |_| trimmed.is_ready());
    trimmed.take().unwrap().unwrap();
    world.run_for(ms(2000));
    run(&mut world, &processes[0], async |session| {
        assert_eq!(session.client().describe_group("mailer").await.unwrap().lag_entries, 1)
    });
}

#[test]
fn nothing_is_trimmed_behind_a_snapshot_that_cannot_be_loaded() {
    let (mut world, processes) = start(1, |_| {});
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        save(&session, "1").await;
        let chunks = session.client().topic("_snapshot.count").await.unwrap().shard(1).unwrap();
        let end = session.read([chunks], Start::End, Until::End).await.unwrap().bookmark();
        session.trim([chunks], &end).await.unwrap();
    });
    world.run_for(ms(2000));
    assert_eq!(run(&mut world, &processes[0], async |it| trim(&it).await), Err(SnapshotError::Damaged));
    world.run_for(ms(2000));
    assert_eq!(run(&mut world, &processes[0], async |it| count(&it, Start::Beginning).await.unwrap().0), 1);
}

/// Each entry adds `value` to a list. The save fails or not, and a new replica must have the same list either way.
fn assert_is_restored<T>(value: T)
where
    T: serde::Serialize
        + serde::de::DeserializeOwned
        + Copy
        + PartialEq
        + std::fmt::Debug
        + Send
        + Sync
        + 'static,
{
    let (mut world, processes) = start(1, |_| {});
    let open = async move |session: &Session| {
        let options = StateOptions { snapshot_every: Some(1), trim: true };
        let apply = move |list: &mut Vec<T>, _: &Entry| list.push(value);
        session.state_machine("count", &topic(session).await, Vec::new(), apply, options).await.unwrap()
    };
    run(&mut world, &processes[0], async move |session| {
        let mut machine = open(&session).await;
        for _ in 0..5 {
            append(&session).await;
        }
        machine.save_snapshot().await.ok();
    });
    world.run_for(ms(2000));
    run(&mut world, &processes[0], async move |it| assert_eq!(*open(&it).await.state(), [value; 5]));
}

#[test]
fn a_state_machine_saves_no_snapshot_that_json_cannot_give_back() {
    assert_is_restored(f64::INFINITY);
    assert_is_restored(Some(f32::NEG_INFINITY));
    assert_is_restored(Some(None::<u8>));
}

#[test]
fn a_float_comes_back_from_a_snapshot_unchanged() {
    assert_is_restored(std::array::from_fn::<_, 32, _>(|cents| {
        (1..=cents).map(|it| 0.37 * it as f64).sum::<f64>()
    }));
}

fn counting(apply: impl Fn(u64) -> bool + Send + Sync + 'static, decodes: fn(u8) -> bool) -> Functions<u64> {
    Functions {
        apply: Box::new(move |count, _| {
            *count += 1;
            if apply(*count) { Ok(()) } else { Err("apply failed".into()) }
        }),
        encode: Box::new(|count| Ok(vec![*count as u8])),
        decode: Box::new(
            move |it| if decodes(it[0]) { Ok(it[0].into()) } else { Err("decode failed".into()) },
        ),
    }
}

#[test]
fn a_state_machine_saves_no_snapshot_that_its_own_function_cannot_decode() {
    let (mut world, processes) = start(1, |_| {});
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        let (topic, functions) = (topic(&session).await, counting(|_| true, |count| count == 0));
        let mut machine =
            StateMachine::open(&session, "count", &topic, 0, functions, Default::default()).await.unwrap();
        assert!(matches!(machine.save_snapshot().await, Err(StateError::Application(_))));
        assert_eq!(session.describe_snapshot("count").await, Ok(None));
    });
}

#[test]
fn an_update_whose_own_entry_fails_in_apply_says_so_and_does_not_deny_the_entry() {
    for loses_receipts in [false, true] {
        let (mut world, processes) = start(1, |shape| shape.client.timeout = ms(1000));
        let mut machine = run(&mut world, &processes[0], async |session| {
            let (topic, has_failed) = (topic(&session).await, std::sync::Once::new());
            let apply = move |_| (has_failed.is_completed(), has_failed.call_once(|| {})).0;
            let functions = counting(apply, |_| true);
            StateMachine::open(&session, "count", &topic, 0, functions, Default::default()).await.unwrap()
        });
        if loses_receipts {
            world.drop_messages(|it| matches!(it.response(), Some(Response::Receipt { .. })));
        }
        let updated = world.spawn(&processes[0], async move {
            let error = machine.update(["key"], |_| Ok::<_, ()>("one")).await.unwrap_err();
            assert!(error.is_unknown() && error.to_string().contains("apply failed"), "{error}");
            *machine.catch_up().await.unwrap()
        });
        world.run_for(ms(1500));
        world.clear_filter();
        world.run_until("the update", |_| updated.is_ready());
        assert_eq!(updated.take(), Some(1));
    }
}

async fn join_and_leave(session: &Session, name: &str) {
    session.join_group(name, &topic(session).await, Default::default()).await.unwrap().leave().await
}

/// How many entries are left, once any trim has been applied.
fn entries_left(world: &mut World, process: &Process) -> u64 {
    world.run_for(ms(2000));
    run(world, process, async |session| count(&session, Start::Oldest).await.unwrap().0)
}

#[test]
fn a_lost_region_stops_trims_behind_a_snapshot_only_until_it_is_retired() {
    let (mut world, processes) = start(3, |shape| shape.client.timeout = ms(2000));
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        save(&session, "1").await;
    });
    world.destroy_region(WEST);
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert!(matches!(trimmed, Err(SnapshotError::RegionUnheard(_))), "{trimmed:?}");
    world.order(EAST, AdminCommand::Retire(WEST));
    world.run_for(ms(2000));
    run(&mut world, &processes[0], async |session| trim(&session).await.unwrap());
    assert_eq!(entries_left(&mut world, &processes[0]), 0);
}

#[test]
fn a_trim_behind_a_snapshot_waits_for_a_region_that_was_added_after_its_client_connected() {
    let mut world = World::with_regions(1, Shape::plain(2), 1);
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    let processes = [world.new_process(EAST)];
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        save(&session, "1").await;
    });
    world.add_region();
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(ms(2000));
    }
    world.run_for(ms(10_000));
    world.isolate(WEST);
    let newcomer = world.new_process(WEST);
    run(&mut world, &newcomer, async |session| join_and_leave(&session, "mailer").await);
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert!(matches!(trimmed, Err(SnapshotError::RegionUnheard(_))), "{trimmed:?}");
    world.mend_all();
    world.run_for(ms(2000));
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert_eq!(trimmed.unwrap().unwrap().left_for, ["mailer"]);
}

/// East has a floor that it has yet to trim to, since a group held it until just now, and a newer snapshot.
fn start_with_an_unused_floor() -> (World, Vec<Process>) {
    start_regions_with_an_unused_floor(2)
}

fn start_regions_with_an_unused_floor(regions: usize) -> (World, Vec<Process>) {
    let (mut world, processes) = start(regions, |shape| shape.client.timeout = ms(3000));
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        join_and_leave(&session, "old").await;
        save(&session, "1").await;
        assert_eq!(trim(&session).await.unwrap().unwrap().left_for, ["old"]);
        session.client().delete_group("old").await.unwrap();
    });
    world.run_for(ms(2000));
    (world, processes)
}

fn fill_east(world: &mut World, free_bytes: Option<u64>) {
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, free_bytes));
    world.run_for(ms(2000));
}

#[test]
fn a_trim_on_a_full_disk_does_not_pass_a_group_that_began_beyond_a_split() {
    let (mut world, processes) = start_with_an_unused_floor();
    fill_east(&mut world, Some(0));
    // The split is too young for any node to have noticed it.
    world.isolate(WEST);
    run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    fill_east(&mut world, None);
    assert_eq!(entries_left(&mut world, &processes[0]), 1);
    assert!(matches!(trimmed, Err(SnapshotError::RegionUnheard(_))), "{trimmed:?}");
}

#[test]
fn a_trim_on_a_full_disk_goes_to_the_earlier_floor() {
    assert_earlier_floor_is_used(start_regions_with_an_unused_floor(1));
    let (mut world, processes) = start_with_an_unused_floor();
    world.destroy_region(WEST);
    world.order(EAST, AdminCommand::Retire(WEST));
    world.run_for(ms(2000));
    assert_earlier_floor_is_used((world, processes));
}

/// BUG-483.
#[test]
fn a_trim_on_a_full_disk_goes_to_the_earlier_floor_beside_another_region() {
    let (mut world, processes) = start_with_an_unused_floor();
    world.let_reach(&processes[0], WEST);
    assert_earlier_floor_is_used((world, processes));
}

#[test]
#[ignore = "open bug: BUG-483"]
#[should_panic(expected = "Err(RegionUnheard")]
fn open_bug_it_does_so_though_its_client_reaches_only_its_own_region() {
    assert_earlier_floor_is_used(start_with_an_unused_floor());
}

#[test]
fn a_trim_on_a_full_disk_stops_at_a_group_that_only_another_region_has() {
    let (mut world, processes) = start_with_an_unused_floor();
    world.let_reach(&processes[0], WEST);
    (0..2).for_each(|_| fill_east(&mut world, Some(0)));
    world.isolate(WEST);
    run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert!(matches!(trimmed, Err(SnapshotError::Append(_))), "{trimmed:?}");
    fill_east(&mut world, None);
    assert_eq!(entries_left(&mut world, &processes[0]), 1);
}

fn assert_earlier_floor_is_used((mut world, processes): (World, Vec<Process>)) {
    // A write that meets the full disk frees the ballast, which is plenty of room on so small a disk.
    (0..2).for_each(|_| fill_east(&mut world, Some(0)));
    assert!(world.nodes_of(EAST).iter().all(|node| world.server(*node).unwrap().store().report().full));
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert!(matches!(trimmed, Err(SnapshotError::Append(_))), "{trimmed:?}");
    fill_east(&mut world, None);
    assert_eq!(entries_left(&mut world, &processes[0]), 0);
}

/// East has a snapshot and no floor. Its disks are inside their reserves, as its own appends would leave them.
fn start_full_with_a_snapshot(west_backlog: usize) -> (World, Vec<Process>) {
    let (mut world, processes) = start(2, |shape| {
        (shape.client.timeout, shape.storage.reserve_bytes) = (ms(3000), 16 << 20);
    });
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        save(&session, "1").await;
    });
    world.isolate(WEST);
    run(&mut world, &processes[1], async move |session| {
        let (mut pending, mut random, mut data) = (Vec::new(), fastrand::Rng::with_seed(1), [0; 1000]);
        for _ in 0..west_backlog {
            random.fill(&mut data);
            pending.push(session.submit(0, data).await);
        }
        for outcome in pending {
            outcome.await.unwrap();
        }
    });
    fill_east(&mut world, Some(9 << 20));
    world.mend_all();
    world.run_for(ms(5000));
    assert!(world.nodes_of(EAST).iter().all(|node| world.server(*node).unwrap().store().report().full));
    (world, processes)
}

/// BUG-483.
#[test]
fn a_trim_on_a_full_disk_goes_to_the_newest_snapshot_though_its_client_reaches_only_its_own_region() {
    let (mut world, processes) = start_full_with_a_snapshot(0);
    run(&mut world, &processes[0], async |session| trim(&session).await.unwrap());
    assert_eq!(entries_left(&mut world, &processes[0]), 0);
}

#[test]
fn a_trim_whose_record_cannot_come_back_to_a_full_disk_asks_the_other_regions_for_their_groups() {
    let (mut world, processes) = start_full_with_a_snapshot(10_000);
    run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert!(matches!(trimmed, Err(SnapshotError::RegionUnheard(_))), "{trimmed:?}");
    world.let_reach(&processes[0], WEST);
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert_eq!(trimmed.unwrap().unwrap().left_for, ["mailer"]);
    run(&mut world, &processes[1], async |session| session.client().delete_group("mailer").await.unwrap());
    run(&mut world, &processes[0], async |session| trim(&session).await.unwrap());
    assert_eq!(entries_left(&mut world, &processes[0]), 0);
}

/// The record by which west admits the floor comes after a backlog that east has no room for.
#[test]
fn a_trim_behind_a_snapshot_frees_a_disk_that_has_no_room_for_another_regions_backlog() {
    let (mut world, processes) = start_with_an_unused_floor();
    world.let_reach(&processes[0], WEST);
    world.isolate(WEST);
    run(&mut world, &processes[0], async |session| trim(&session).await.unwrap_err());
    run(&mut world, &processes[1], async |session| {
        let mut pending = Vec::new();
        for shard in (0..4u32).cycle().take(30_000) {
            pending.push(session.submit(shard, [1; 1000]).await);
        }
        for outcome in pending {
            outcome.await.unwrap();
        }
    });
    fill_east(&mut world, Some(0));
    world.mend_all();
    world.run_for(ms(10_000));
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert!(!matches!(trimmed, Err(SnapshotError::RegionUnheard(_))), "{trimmed:?}");
}

/// Such a group goes on from that plan's places if it is joined from `oldest`.
#[test]
fn a_trim_behind_a_snapshot_does_not_pass_an_expired_group_whose_last_plan_is_left() {
    let (mut world, processes) = start(1, |_| {});
    let worker = world.new_process(EAST);
    let mut member = run(&mut world, &worker, async |session| {
        append(&session).await;
        save(&session, "1").await;
        session.join_group("mailer", &topic(&session).await, Default::default()).await.unwrap()
    });
    // A record comes between the place that the member has read to and its last plan.
    let client = Party::Client(worker.id);
    world.drop_messages(move |it| {
        it.to == client && matches!(it.response(), Some(Response::Read { .. } | Response::Update(_)))
    });
    let (log, end) = run(&mut world, &processes[0], async |session| {
        let log = session.client().topic("_group.mailer").await.unwrap();
        session.append(&log, "another member's record").await.unwrap();
        (log.clone(), session.read([&log], Start::End, Until::End).await.unwrap().bookmark())
    });
    world.spawn(&worker, async move { member.leave().await });
    world.run_for(ms(100));
    world.clear_filter();
    run(&mut world, &processes[0], async move |session| session.trim([&log], &end).await.unwrap());
    world.run_for(ms(2000));
    run(&mut world, &processes[0], async |session| {
        assert_eq!(session.client().describe_group("mailer").await, Err(GroupError::Expired));
        trim(&session).await.unwrap();
    });
    assert_eq!(entries_left(&mut world, &processes[0]), 1);
}

/// The group begins in another region just before the trim, in bad weather.
#[test]
fn a_trim_behind_a_snapshot_passes_no_group_of_another_region_whatever_is_late() {
    for seed in 0..std::env::var("SEEDS").map_or(5, |count| count.parse().unwrap()) {
        let (mut random, mut world) = (fastrand::Rng::with_seed(seed), World::new(Shape::plain(3), seed));
        world.await_health();
        world.allow_unfired_faults();
        let [east, west] = [EAST, WEST].map(|region| world.new_process(region));
        run(&mut world, &east, async |session| {
            append(&session).await;
            save(&session, "1").await;
        });
        world.run_for(ms(1000));
        let (slow_lane, delay) = (Lane(random.u16(..5) as _), ms(random.u64(..3000)));
        world.delay_messages(delay, move |it| {
            it.shipment().is_some_and(|it| it.stream.lane == slow_lane && it.stream.origin == WEST)
        });
        let nodes = world.nodes_of(EAST);
        world.slow_disk(random.choice(nodes.clone()).unwrap(), ms(random.u64(..300)));
        world.delay_link(random.choice(nodes.clone()).unwrap(), ms(random.u64(..100)));
        run(&mut world, &west, async |session| join_and_leave(&session, "mailer").await);
        let session = east.client().session();
        let trimmed = world.spawn(&east, async move { trim(&session).await });
        world.run_for(ms(random.u64(..1000)));
        if random.bool() {
            world.crash(random.choice(world.all_nodes().collect::<Vec<_>>()).unwrap());
        }
        world.run_until("the trim", |_| trimmed.is_ready());
        assert_eq!(trimmed.take().unwrap().unwrap().unwrap().left_for, ["mailer"], "seed {seed}");
    }
}

#[test]
fn a_trim_on_a_full_disk_does_not_trust_an_offer_that_was_long_on_its_way() {
    let (mut world, processes) = start_with_an_unused_floor();
    fill_east(&mut world, Some(0));
    // The link's queue grows so slowly that it is never silent for long.
    let (delay, east) = (Rc::new(Cell::new(ms(0))), world.nodes_of(EAST));
    let (west, present) = (world.nodes_of(WEST), delay.clone());
    world.filter(move |it| match (it.from, it.to) {
        (Party::Node(from), Party::Node(to)) if west.contains(&from) && east.contains(&to) => {
            Fate::Delay(present.get())
        }
        _ => Fate::Deliver,
    });
    for step in 0..80 {
        delay.set(ms(50 * step));
        world.run_for(ms(100));
    }
    run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    fill_east(&mut world, None);
    assert_eq!(entries_left(&mut world, &processes[0]), 1, "{trimmed:?}");
}

/// In a cluster of three regions, east's trim fails well before its timeout of 10 s.
fn assert_trim_does_not_wait_for(cut_off: Origin) {
    let (mut world, processes) = start(3, |shape| shape.client.timeout = ms(10_000));
    world.isolate(cut_off);
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        save(&session, "1").await;
    });
    world.run_for(ms(5000));
    let began = world.now();
    let trimmed = run(&mut world, &processes[0], async |session| trim(&session).await);
    assert!(matches!(trimmed, Err(SnapshotError::RegionUnheard(_))), "{trimmed:?}");
    assert!(world.now() - began < ms(2000), "it waited for {:?}", world.now() - began);
    // A trim that begins at the heal is not refused for the split.
    world.mend_all();
    run(&mut world, &processes[0], async |session| trim(&session).await.unwrap());
    assert_eq!(entries_left(&mut world, &processes[0]), 0);
}

#[test]
fn a_trim_behind_a_snapshot_does_not_wait_out_its_timeout_in_a_region_that_is_cut_off() {
    assert_trim_does_not_wait_for(EAST);
}

#[test]
fn a_trim_behind_a_snapshot_does_not_wait_for_one_of_two_other_regions() {
    assert_trim_does_not_wait_for(WEST);
}

#[test]
fn a_trim_behind_a_snapshot_hears_from_a_region_by_way_of_a_third() {
    let (mut world, processes) = start(3, |_| {});
    for east in world.nodes_of(EAST).into_iter().map(Party::Node) {
        for west in world.nodes_of(WEST).into_iter().map(Party::Node) {
            world.cut(east, west);
            world.cut(west, east);
        }
    }
    world.run_for(ms(5000));
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        save(&session, "1").await;
        trim(&session).await.unwrap();
    });
    assert_eq!(entries_left(&mut world, &processes[0]), 0);
}

/// BUG-460. Links are cut one way or both, a group begins somewhere, and the cuts may be mended during the trim.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_trim_behind_a_snapshot_passes_no_group_whichever_links_are_cut() {
    for seed in 0..std::env::var("SEEDS").map_or(8, |count| count.parse().unwrap()) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = World::new(Shape::plain(random.usize(3..=4)), seed);
        world.await_health();
        world.allow_unfired_faults();
        let regions = world.regions();
        let [east, other] = [EAST, regions[random.usize(1..regions.len())]].map(|it| world.new_process(it));
        run(&mut world, &east, async |session| {
            append(&session).await;
            save(&session, "1").await;
        });
        world.run_for(ms(1000));
        for _ in 0..random.usize(1..6) {
            let [one, two] = [(); 2].map(|()| random.choice(regions.clone()).unwrap());
            let is_both_ways = random.bool();
            for from in world.nodes_of(one).into_iter().filter(|_| one != two).map(Party::Node) {
                for to in world.nodes_of(two).into_iter().map(Party::Node) {
                    world.cut(from, to);
                    is_both_ways.then(|| world.cut(to, from));
                }
            }
        }
        world.run_for(ms(random.u64(..4000)));
        run(&mut world, &other, async |session| join_and_leave(&session, "mailer").await);
        let session = east.client().session();
        let trimmed = world.spawn(&east, async move { trim(&session).await });
        world.run_for(ms(random.u64(..1500)));
        if random.bool() {
            world.crash(random.choice(world.nodes_of(EAST)).unwrap());
        }
        if random.bool() {
            world.mend_all();
        }
        world.run_until("the trim", |_| trimmed.is_ready());
        match trimmed.take().unwrap() {
            Ok(snapshot) => {
                assert_eq!(snapshot.unwrap().left_for, ["mailer"], "seed {seed}")
            }
            Err(error) => {
                assert!(matches!(error, SnapshotError::RegionUnheard(_)), "seed {seed}: {error}")
            }
        }
        world.mend_all();
        assert_eq!(entries_left(&mut world, &east), 1, "seed {seed}");
        let snapshot = run(&mut world, &east, async |session| trim(&session).await);
        assert_eq!(snapshot.unwrap().unwrap().left_for, ["mailer"], "seed {seed}");
    }
}

/// A replica in east appends an entry, and is killed before any word can have come back from another region.
fn run_a_brief_replica(world: &mut World) {
    run_a_brief_replica_behind(world, Duration::ZERO);
}

fn run_a_brief_replica_behind(world: &mut World, clock_lag: Duration) {
    let worker = world.new_process_behind(EAST, clock_lag);
    let _replica = run(world, &worker, async |session| {
        let (options, apply) =
            (StateOptions { snapshot_every: Some(1), trim: true }, |count: &mut u64, _: &Entry| *count += 1);
        let replica =
            session.state_machine("count", &topic(&session).await, 0, apply, options).await.unwrap();
        let mut replica = replica.across_regions(AcrossRegions::Commuting);
        replica.update(["key"], |_| Ok::<_, ()>("one")).await.unwrap().unwrap();
        replica.catch_up().await.unwrap();
        replica
    });
    world.run_for(ms(400));
    world.kill_client(worker.id);
}

/// Every trim so far has died with its replica.
fn start_with_unfinished_trims() -> (World, Vec<Process>) {
    let (mut world, processes) = start(2, |shape| shape.client.timeout = ms(20_000));
    run(&mut world, &processes[0], async |session| topic(&session).await);
    world.run_for(ms(1000));
    world.isolate(WEST);
    (0..12).for_each(|_| run_a_brief_replica(&mut world));
    assert_eq!(entries_left(&mut world, &processes[0]), 12);
    (world, processes)
}

#[test]
fn replicas_that_live_for_less_than_a_round_trip_still_trim() {
    let (mut world, processes) = start(2, |shape| shape.client.timeout = ms(5000));
    world.delay_messages(ms(300), |it| it.shipment().is_some());
    (0..40).for_each(|_| run_a_brief_replica(&mut world));
    let left = entries_left(&mut world, &processes[0]);
    assert!(left < 20, "{left} of 40 entries are left");
    assert_eq!(run(&mut world, &processes[0], async |session| *counter(&session).await.unwrap().state()), 40);
}

/// BUG-1845.
#[test]
fn brief_replicas_trim_although_another_region_saves_every_snapshot() {
    let (mut world, processes) = start(2, |_| {});
    for total in 1..=5 {
        run(&mut world, &processes[1], async move |session| {
            append(&session).await;
            save(&session, total.to_string()).await;
        });
        world.run_for(ms(2000));
        let worker = world.new_process(EAST);
        let _replica = run(&mut world, &worker, async move |session| {
            let options = StateOptions { snapshot_every: Some(1), trim: true };
            let apply = |count: &mut u64, _: &Entry| *count += 1;
            let mut replica =
                session.state_machine("count", &topic(&session).await, 0, apply, options).await.unwrap();
            assert_eq!(*replica.catch_up().await.unwrap(), total);
            replica
        });
        world.run_for(ms(2000));
        world.kill_client(worker.id);
    }
    assert!(entries_left(&mut world, &processes[0]) < 5, "east has trimmed nothing");
}

#[test]
fn a_replica_that_finishes_anothers_trim_passes_no_group_that_began_in_the_split() {
    for has_group in [false, true] {
        let (mut world, processes) = start_with_unfinished_trims();
        if has_group {
            run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
        }
        world.mend_all();
        world.run_for(ms(3000));
        // The replica's own trim cannot end.
        world.isolate(WEST);
        run_a_brief_replica(&mut world);
        assert_eq!(entries_left(&mut world, &processes[0]) == 13, has_group);
    }
}

#[test]
fn a_replica_whose_clock_is_behind_finishes_no_trim_that_began_long_ago() {
    let (mut world, processes) = start_with_unfinished_trims();
    world.mend_all();
    world.run_for(ms(60_000));
    world.isolate(WEST);
    run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
    run_a_brief_replica_behind(&mut world, ms(60_000));
    assert_eq!(entries_left(&mut world, &processes[0]), 13);
}

/// BUG-3546.
#[test]
fn no_old_trim_is_finished_in_a_long_split_though_every_clock_calls_it_recent() {
    let (mut world, processes) = start_with_unfinished_trims();
    world.mend_all();
    world.run_for(ms(3000));
    world.isolate(WEST);
    run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
    world.run_for(ms(60_000));
    world.nodes_of(EAST).into_iter().for_each(|node| world.jump_wall_clock(node, -60_000));
    run_a_brief_replica_behind(&mut world, ms(60_000));
    assert_eq!(entries_left(&mut world, &processes[0]), 13);
}

#[test]
fn a_replica_finishes_no_trim_that_began_over_a_timeout_ago() {
    let (mut world, processes) = start_with_unfinished_trims();
    world.mend_all();
    world.run_for(ms(20_000));
    world.isolate(WEST);
    run(&mut world, &processes[1], async |session| join_and_leave(&session, "mailer").await);
    run_a_brief_replica(&mut world);
    assert_eq!(entries_left(&mut world, &processes[0]), 13);
}

/// Saves a snapshot, forges a floor beyond it that nothing can cover, and saves another.
async fn save_around_a_forged_floor(session: &Session) {
    use sennit_wire::{BookmarkPart, Epoch, Stamp, Wire};

    append(session).await;
    let mut floor = save(session, "first").await.bookmark;
    floor.began[EAST] = Stamp::end_of(Epoch(1 << 40));
    let index = session.client().topic("_snapshot.count").await.unwrap().shard(0).unwrap();
    let as_of = Bookmark::new(floor.cluster, BookmarkPart::default().on(vec![(index, index)]));
    let record = ((as_of.to_bytes(), Vec::<u64>::new()), vec![(EAST, floor.to_bytes())]);
    session.append(index, record.to_bytes()).await.unwrap();
    append(session).await;
    save(session, "second").await;
}

/// BUG-1083. The forged floor must not be trimmed to, either.
#[test]
fn a_snapshot_can_be_saved_and_loaded_after_a_forged_floor() {
    let (mut world, processes) = start(1, |_| {});
    let loaded = run(&mut world, &processes[0], async |session| {
        save_around_a_forged_floor(&session).await;
        append(&session).await;
        _ = trim(&session).await;
        let loading = session.load_snapshot("count").await.unwrap()?;
        let rest = count(&session, Start::Bookmark(loading.snapshot().bookmark.clone())).await;
        assert_eq!(rest.unwrap().0, 1);
        Some(loading.read_to_end().await.unwrap())
    });
    assert_eq!(loaded.as_deref(), Some(&b"second"[..]), "the name has no snapshot that can be loaded");
}

#[test]
#[ignore = "open bug: BUG-460"]
#[should_panic(expected = "RegionUnheard")]
fn open_bug_a_trim_behind_a_snapshot_succeeds_in_a_split() {
    let (mut world, processes) = start(2, |_| {});
    world.isolate(EAST);
    run(&mut world, &processes[0], async |session| {
        append(&session).await;
        save(&session, "1").await;
        trim(&session).await.unwrap();
    });
}

/// BUG-1083.
#[test]
fn entries_are_trimmed_behind_a_snapshot_after_a_forged_floor() {
    let (mut world, processes) = start(1, |_| {});
    let trimmed = run(&mut world, &processes[0], async |session| {
        save_around_a_forged_floor(&session).await;
        trim(&session).await
    });
    assert!(matches!(trimmed, Ok(Some(_))), "nothing is trimmed: {trimmed:?}");
}

/// BUG-1083.
#[test]
fn deleting_the_topic_of_a_snapshot_name_cures_a_forged_floor() {
    let (mut world, processes) = start(1, |_| {});
    run(&mut world, &processes[0], async |session| {
        save_around_a_forged_floor(&session).await;
        session.client().delete_topic("_snapshot.count").await.unwrap();
        save(&session, "third").await;
        assert!(trim(&session).await.unwrap().is_some());
    });
}

/// BUG-1760.
#[test]
fn an_update_has_the_limits_of_an_append_and_its_entry_can_be_appended_again() {
    let (mut world, processes) = start(1, |_| {});
    run(&mut world, &processes[0], async |session| {
        let (topic, mut machine) = (topic(&session).await, counter(&session).await.unwrap());
        let entry = |bytes: usize| {
            let plain = sennit::NewEntry::new("x".repeat(bytes)).key("k");
            (0..sennit::MAX_HEADERS).fold(plain, |entry, number| entry.header(format!("{number:02}"), "v"))
        };
        // The metadata takes 324 bytes of the 1,024.
        let stamp = machine.update(["k"], |_| Ok::<_, ()>(entry(700))).await.unwrap().unwrap();
        let refusal = session.append(&topic, entry(701)).await.unwrap_err();
        let error = machine.update(["k"], |_| Ok::<_, ()>(entry(701))).await.unwrap_err();
        assert_eq!(error.to_string(), refusal.to_string());

        let mut reader = session.read([&topic], Start::Beginning, Until::End).await.unwrap();
        let read = reader.next().await.unwrap().unwrap();
        assert_eq!((read.stamp, read.headers().count()), (stamp, sennit::MAX_HEADERS));
        assert!(read.header(sennit::UPDATE_HEADER).is_some());
    });
}
