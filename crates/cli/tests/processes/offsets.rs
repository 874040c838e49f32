//! Offsets, runs, barriers and lax topics, as a gateway for Kafka's clients uses them.

use std::cell::Cell;
use std::collections::HashMap;

use futures::future::join_all;
use sennit::{
    Client, NewTopic, Offsets, ProducerId, ReadError, RecordSequence, RichEntry, Run, Start, Until,
};
use sennit_lab::cluster::Fault;
use sennit_wire::{Origin, Shard, Stamp};

use crate::rig::{CENTRAL, EAST, EPOCH_LANE, FAR, Rig, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_producers_runs_keep_their_offsets_through_a_failover_a_repeat_and_a_trim() {
    let rig = Rig::three_regions(|_| {}).await;
    let configs = [("cleanup.policy".into(), "compact".into())].into();
    let new = NewTopic { strict_keys: false, configs, ..NewTopic::new("_schemas", 2) };
    let shard = rig.client(EAST).create_topic_from(new.clone()).await.unwrap().shard(1).unwrap();
    let [east, central] = [EAST, CENTRAL].map(|region| rig.client(region).session());
    east.append(shard, "first").await.unwrap();
    central.follow(&east.context()).await.unwrap();
    let there = rig.client(CENTRAL).topics().await.unwrap().remove(0);
    assert_eq!((there.name(), there.has_strict_keys(), there.configs()), ("_schemas", false, &new.configs));
    central.append(shard, "second").await.unwrap();
    east.follow(&central.context()).await.unwrap();

    let run = |first: u32| {
        let mut run = Run::new(shard).sequenced(RecordSequence { producer: ProducerId(7), epoch: 0, first });
        for number in first..first + 100 {
            assert_eq!(
                run.push(&RichEntry { data: Some(number.to_string()), ..RichEntry::default() }),
                Ok(true)
            );
        }
        run
    };
    let receipt = east.append_run(run(0)).await.unwrap();
    assert_eq!(east.offset_of_run(&receipt).await, Ok(Some(2)));

    let lane = rig.client(EAST).cluster().layout().of(EAST).lane_of(shard);
    rig.kill(&rig.view(EAST).await.replicas(lane)[0]);
    let other = Client::connect(rig.options(EAST)).await.unwrap().session();
    assert!(other.client().barrier().await.unwrap() >= receipt.first.unwrap().plus(99));
    for (first, is_repeat) in [(0, true), (100, false)] {
        let receipt = other.append_run(run(first)).await.unwrap();
        assert_eq!(receipt.is_repeat, is_repeat);
        assert_eq!(other.offset_of_run(&receipt).await, Ok(Some(u64::from(first) + 2)));
    }

    let bookmark = east.bookmark_at([shard], 52).await.unwrap();
    east.trim([shard], &bookmark).await.unwrap();
    assert_eq!(
        east.offsets([shard]).await,
        Ok(Offsets { first: 52, end: 202, kept: 150, has_uncounted: false })
    );
    let entry =
        east.read([shard], Start::Offset(152), Until::End).await.unwrap().next().await.unwrap().unwrap();
    assert_eq!((&entry.data[..], east.offset_of([shard], entry.stamp).await), (&b"150"[..], Ok(Some(152))));
    central.follow(&other.context()).await.unwrap();
    assert_eq!(central.offset_of_bookmark([shard], &bookmark).await, Ok((1 << 39) + 52));
    assert_eq!(central.count_after(&bookmark, [shard]).await.unwrap()[0].entries, 150);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_offset_is_found_among_uneven_runs_from_two_regions() {
    let rig = Rig::three_regions(|_| {}).await;
    let topic = rig.client(EAST).create_topic_from(NewTopic::new("orders", 2)).await.unwrap();
    let shards = [0, 1].map(|number| topic.shard(number).unwrap());
    until("the topic", async || rig.client(CENTRAL).topic("orders").await.is_ok()).await;
    let sessions @ [east, central] = &[EAST, CENTRAL].map(|region| rig.client(region).session());
    let writers = sessions.iter().flat_map(|session| shards.map(|shard| (session, shard)));
    join_all(writers.map(async |(session, shard)| {
        for entries in [1, 20, 1, 1, 2, 9] {
            let mut run = Run::new(shard);
            (0..entries).for_each(|_| assert_eq!(run.push(&"entry"), Ok(true)));
            session.append_run(run).await.unwrap();
        }
    }))
    .await;
    east.follow(&central.context()).await.unwrap();

    for shards in [&shards[..1], &shards[..]] {
        let mut all = east.read(shards.to_vec(), Start::Oldest, Until::End).await.unwrap();
        for offset in 0..68 * shards.len() as u64 {
            let mut there = east.read(shards.to_vec(), Start::Offset(offset), Until::End).await.unwrap();
            let [found, due] = [there.next().await, all.next().await].map(|it| it.unwrap().unwrap().stamp);
            assert_eq!(found, due, "at offset {offset} of {shards:?}");
        }
    }
}

/// BUG-3071 and BUG-3074.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entries_that_another_regions_bookmarks_keep_have_the_offsets_that_they_had() {
    let rig = Rig::three_regions(|_| {}).await;
    let shard =
        rig.client(EAST).create_topic_from(NewTopic::new("orders", 1)).await.unwrap().shard(0).unwrap();
    for region in [CENTRAL, FAR] {
        until("the topic", async || rig.client(region).topic("orders").await.is_ok()).await;
    }
    let sessions @ [east, central, far] = &[EAST, CENTRAL, FAR].map(|region| rig.client(region).session());
    rig.split(EAST, FAR);
    rig.split(CENTRAL, FAR);
    for round in 0..12 {
        if round == 6 {
            rig.apply(Fault::Heal);
        }
        join_all(sessions.iter().map(async |session| session.append(shard, "entry").await.unwrap())).await;
    }
    for (session, other) in [(east, central), (east, far), (far, east), (far, central)] {
        until("the backlog", async || session.follow(&other.context()).await.is_ok()).await;
    }
    let read = async |start| {
        let (mut reader, mut stamps) = (far.read([shard], start, Until::End).await.unwrap(), Vec::new());
        while let Some(entry) = reader.next().await {
            stamps.push(entry.unwrap().stamp);
        }
        stamps
    };
    let all = read(Start::Beginning).await;
    let base = far.base_offset([shard]).await.unwrap();
    let (end, mut gaps_seen) = (base + 36, 0);
    for before in [3, 11, 20, 29, 36] {
        let bookmark = east.bookmark_at([shard], before).await.unwrap();
        far.trim([shard], &bookmark).await.unwrap();
        let left = read(Start::Oldest).await;
        let kept = Vec::from_iter((base..end).filter(|offset| left.contains(&all[(offset - base) as usize])));
        let oldest = kept.first().copied().unwrap_or(end);
        assert_eq!((kept.len() as u64, far.oldest_offset(shard).await), (36 - before, Ok(oldest)));
        assert_eq!(far.offset_of_bookmark([shard], &bookmark).await, Ok(oldest));
        let last_trimmed = (base..end).rfind(|offset| !kept.contains(offset)).unwrap();
        assert_eq!(far.offsets([shard]).await.unwrap().first, last_trimmed + 1);
        assert!(far.bookmark_at([shard], last_trimmed).await.is_err());
        assert!(oldest == base || far.resume_at(shard, oldest - 1).await.is_err());
        for from in [oldest, oldest.midpoint(last_trimmed + 1)] {
            let (bookmark, mut gaps) = far.resume_at(shard, from).await.unwrap();
            let mut offsets = Vec::from_iter(from..end);
            while let Some(gaps) = &mut gaps
                && let Some(gap) = gaps.next().await.unwrap()
            {
                offsets.retain(|offset| !gap.contains(offset));
                gaps_seen += 1;
            }
            assert_eq!(offsets, kept[kept.partition_point(|offset| *offset < from)..]);
            assert_eq!(
                read(Start::Bookmark(bookmark)).await,
                Vec::from_iter(offsets.iter().map(|it| all[(it - base) as usize]))
            );
        }
    }
    assert!(gaps_seen > 0, "no trim left a gap");
}

/// BUG-3520.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bookmark_from_before_a_raise_has_had_nothing_of_the_new_shards() {
    let rig = Rig::one_region(|_| {}).await;
    let (client, session) = (rig.client(EAST), rig.client(EAST).session());
    let topic = client.create_topic("orders", 1).await.unwrap();
    session.append(topic.shard(0).unwrap(), "read").await.unwrap();
    let bookmark = session.bookmark_at([&topic], 1).await.unwrap();
    for shard in client.resize_found_topic(&topic, 2).await.unwrap().shards() {
        session.append(shard, "unread").await.unwrap();
    }
    let backlogs = session.count_after(&bookmark, [&topic]).await.unwrap();
    assert_eq!(Vec::from_iter(backlogs.iter().map(|it| it.entries)), [1, 1]);
    assert_eq!(session.offset_of_bookmark([&topic], &bookmark).await, Ok(1));
    let other = client.create_topic("refunds", 1).await.unwrap();
    assert_eq!(session.count_after(&bookmark, [&other]).await, Err(ReadError::OtherShards));
}

const RUN_ENTRIES: u32 = 5;

/// What one region's producer was told.
#[derive(Default)]
struct Answers {
    /// The first stamp of a run, and its offset.
    offsets: Vec<(Stamp, u64)>,
    /// An acknowledged stamp, and an end that was asked for afterwards.
    ends: Vec<(Stamp, u64)>,
}

/// Sends each run through two clients at once until both have a receipt, beside an atomic append.
async fn produce(
    rig: &Rig,
    region: Origin,
    shards: [Shard; 2],
    runs: &Cell<u32>,
    is_over: &Cell<bool>,
) -> Answers {
    let sessions =
        [rig.client(region).session(), Client::connect(rig.options(region)).await.unwrap().session()];
    let mut answers = Answers::default();
    while !is_over.get() {
        let first = runs.get() * RUN_ENTRIES;
        let sequence = RecordSequence { producer: ProducerId(region.0.into()), epoch: 0, first };
        let copies = sessions.iter().map(async |session| {
            loop {
                let mut run = Run::new(shards[0]).sequenced(sequence);
                for number in first..first + RUN_ENTRIES {
                    let data = Some(format!("{} {number}", region.0));
                    assert_eq!(run.push(&RichEntry { data, ..RichEntry::default() }), Ok(true));
                }
                match session.append_run(run).await {
                    Ok(receipt) => return (receipt.first, session.offset_of_run(&receipt).await),
                    Err(error) => assert!(!error.is_definite() || error.is_retryable(), "{error}"),
                }
            }
        });
        let (receipts, atomic) = tokio::join!(join_all(copies), sessions[0].append_atomic(shards, "atomic"));
        answers.offsets.extend(receipts.into_iter().filter_map(|(stamp, offset)| stamp.zip(offset.ok()?)));
        answers.ends.extend(atomic.ok().zip(sessions[1].end_offset([shards[0]]).await.ok()));
        runs.set(runs.get() + 1);
    }
    answers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn offsets_that_were_given_among_faults_are_the_places_in_the_last_replay() {
    let rig = Rig::three_regions(|_| {}).await;
    let regions = [EAST, CENTRAL, FAR];
    let topic = rig.client(EAST).create_topic_from(NewTopic::new("orders", 2)).await.unwrap();
    let shards = [0, 1].map(|number| topic.shard(number).unwrap());
    for region in regions {
        until("the topic", async || rig.client(region).topic("orders").await.is_ok()).await;
    }
    let (runs, is_over) = (regions.map(|_| Cell::new(0)), Cell::new(false));
    let progress = async || {
        for count in &runs {
            let before = count.get();
            until("more runs", async || count.get() > before + 3).await;
        }
    };
    let faults = async {
        for lane in [rig.client(EAST).cluster().layout().of(EAST).lane_of(shards[0]), EPOCH_LANE] {
            progress().await;
            let head = &rig.until_whole(EAST).await.replicas(lane)[0];
            rig.apply(Fault::Pause { node: head.clone() });
            progress().await;
            rig.apply(Fault::Resume { node: head.clone() });
            rig.wipe(&rig.until_whole(EAST).await.replicas(lane)[0]);
        }
        rig.split(EAST, FAR);
        rig.split(CENTRAL, FAR);
        progress().await;
        rig.nodes(FAR).iter().for_each(|node| rig.kill(node));
        rig.nodes(FAR).iter().for_each(|node| rig.restart(node));
        progress().await;
        rig.apply(Fault::Heal);
        progress().await;
        is_over.set(true);
    };
    let producers =
        regions.iter().zip(&runs).map(|(&region, runs)| produce(&rig, region, shards, runs, &is_over));
    let (answers, ()) = tokio::join!(join_all(producers), faults);

    let mut contexts = Vec::new();
    for session in regions.map(|region| rig.client(region).session()) {
        session.append_atomic(shards, "last").await.unwrap();
        contexts.push(session.context());
    }
    for (region, answers) in regions.into_iter().zip(answers) {
        let session = rig.client(region).session();
        for context in &contexts {
            until("the backlog", async || session.follow(context).await.is_ok()).await;
        }
        let mut reader = session.read([shards[0]], Start::Offset(0), Until::End).await.unwrap();
        let (base, mut places, mut numbers) = (u64::from(region.0) << 39, HashMap::new(), [0; 3]);
        while let Some(entry) = reader.next().await.transpose().unwrap() {
            let place = base + places.len() as u64;
            places.insert(entry.stamp, place);
            if let Some((origin, number)) = str::from_utf8(&entry.data).unwrap().split_once(' ') {
                let due = &mut numbers[origin.parse::<usize>().unwrap()];
                assert_eq!(number.parse(), Ok(*due), "at {} in {region:?}", entry.stamp);
                *due += 1;
            }
            if (place - base).is_multiple_of(97) {
                assert_eq!(session.offset_of([shards[0]], entry.stamp).await, Ok(Some(place)));
                let mut there = session.read([shards[0]], Start::Offset(place), Until::End).await.unwrap();
                assert_eq!(there.next().await.unwrap().unwrap().stamp, entry.stamp);
            }
        }
        assert_eq!(numbers, runs.each_ref().map(|count| count.get() * RUN_ENTRIES));
        assert_eq!(session.end_offset([shards[0]]).await, Ok(base + places.len() as u64));
        assert!(answers.offsets.len() > 20 && answers.ends.len() > 20, "too few answers show nothing");
        for (stamp, offset) in answers.offsets {
            assert_eq!(offset, places[&stamp], "the offset of {stamp} in {region:?}");
        }
        for (stamp, end) in answers.ends {
            assert!(
                places[&stamp] < end && end <= base + places.len() as u64,
                "the end after {stamp} was {end}"
            );
        }
    }
}
