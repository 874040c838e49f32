//! Offsets, runs, barriers and lax topics, as a gateway for Kafka's clients uses them.

use sennit::{Client, NewTopic, Offsets, ProducerId, RecordSequence, RichEntry, Run, Start, Until};

use crate::rig::{CENTRAL, EAST, Rig};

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
    assert_eq!(central.offset_of_bookmark([shard], &bookmark).await, Ok(52));
    assert_eq!(central.count_after(&bookmark, [shard]).await.unwrap()[0].entries, 150);
}
