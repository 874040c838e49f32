//! What a node keeps from a client that speaks only version 4.

use sennit_wire::{Caller, Greeting, Hello, Request, Response, TopicId, VersionRange};

use crate::fixture::{Fixture, eventually};
use crate::raw::{Raw, hello};

/// BUG-341. That client would place keys by the larger count.
#[tokio::test]
async fn a_client_of_0_3_is_refused_a_topic_with_rival_counts() {
    let mut fixture = Fixture::plain(&[("east", 1), ("west", 1)]);
    // The regions never run at once until each has the topic.
    for (region, shards) in [("east", 4), ("west", 12)] {
        let node = format!("{region}-1");
        fixture.start(&node);
        let client = fixture.client(region, &fixture.admin).await;
        eventually(async || client.create_topic("bank", shards).await.is_ok()).await;
        eventually(async || client.create_topic("plain", 4).await.is_ok()).await;
        drop(fixture.take(&node));
    }
    let fixture = fixture.started();
    let client = fixture.client("east", &fixture.admin).await;
    eventually(async || client.describe_topic("bank").await.is_ok_and(|it| it.shard_count() == 12)).await;

    let [bank, plain] = ["bank", "plain"].map(|name| TopicId::of(name).unwrap());
    for (topic, is_refused) in [(bank, true), (plain, false), (TopicId(bank.0 - 1), false)] {
        eventually(async || {
            let mut raw = Raw::plain(&fixture).await;
            let versions = VersionRange { max: 4, min: 4 };
            let old = Hello { versions, ..hello(&fixture, Caller::Client { token: None }) };
            if raw.greet(&old).await != Some(Greeting::Welcome(4)) {
                return false;
            }
            raw.send(&Request::Topics { id: 1, from: topic, limit: 1 }).await;
            loop {
                match raw.receive_at(4).await {
                    None | Some(Response::Retry { .. }) => return false,
                    Some(Response::Refused { .. }) => break assert!(is_refused),
                    Some(Response::Topics { topics, .. }) => break assert!(!is_refused, "{topics:?}"),
                    Some(_) => {}
                }
            }
            true
        })
        .await;
    }
}
