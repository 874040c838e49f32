//! Offsets after a trim that has no holds, as one of release 0.5.0, or one that a new region has taken over.

use sennit::{Start, Until};
use sennit_wire::{Request, Response, SharedCutoff};

use crate::fixture::{Fixture, eventually};
use crate::raw::Raw;

/// BUG-3074.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entries_that_are_kept_before_erased_ones_are_numbered_after_those() {
    let mut fixture = Fixture::plain(&[("east", 1), ("far", 1)]).started();
    let shard = fixture.client("east", "").await.create_topic("orders", 1).await.unwrap().shard(0).unwrap();
    let far = fixture.client("far", "").await;
    eventually(async || far.topic("orders").await.is_ok()).await;

    drop(fixture.take("far-1"));
    let (east, mut kept) = (fixture.client("east", "").await.session(), Vec::new());
    for _ in 0..10 {
        kept.push(east.append(shard, "kept").await.unwrap());
    }
    drop(fixture.take("east-1"));
    fixture.start("far-1");
    for _ in 0..5 {
        far.session().append(shard, "trimmed").await.unwrap();
    }
    let before = far.session().bookmark_at([shard], (1 << 39) + 5).await.unwrap();
    fixture.start("east-1");
    eventually(async || east.end_offset([shard]).await == Ok(15)).await;

    let end = east.bookmark_at([shard], 15).await.unwrap().lowest_place();
    let cutoffs =
        vec![SharedCutoff { shards: vec![shard], place: before.lowest_place().lowest(&end), is_held: false }];
    let lane = fixture.cluster.layout().of(far.origin()).lane_of(shard);
    let mut raw = Raw::client(&fixture, None).await.unwrap();
    raw.send(&Request::Trim { id: 1, lane, cutoffs, seen: Vec::new() }).await;
    assert!(!matches!(raw.answer().await.unwrap(), Response::Refused { .. } | Response::Retry { .. }));
    kept.push(east.append(shard, "later").await.unwrap());

    assert_eq!(east.offsets([shard]).await.unwrap().first, 15);
    assert_eq!(east.oldest_offset(shard).await, Ok(5));
    assert_eq!(east.offset_of_bookmark([shard], &before).await, Ok(5));
    assert!(east.resume_at(shard, 4).await.is_err());
    for (offset, stamp) in (5..).zip(kept) {
        let start = Start::Bookmark(east.resume_at(shard, offset).await.unwrap().0);
        let first = east.read([shard], start, Until::End).await.unwrap().next().await;
        assert_eq!(first.unwrap().unwrap().stamp, stamp, "at {offset}");
    }
}

/// BUG-4185.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_numbered_shard_refuses_another_regions_offset() {
    let fixture = Fixture::plain(&[("east", 1), ("far", 1)]).started();
    let (east, far) = (fixture.client("east", "").await.session(), fixture.client("far", "").await.session());
    east.append(0, "first").await.unwrap();
    let offset = east.end_offset([0]).await.unwrap();
    far.append(0, "concurrent").await.unwrap();
    let refusal = far.read([0], Start::Offset(offset), Until::End).await.err();
    assert!(matches!(refusal, Some(sennit::ReadError::ForeignOffset { .. })), "far took east's offset");
}
