//! What must be the same on every node: the region's settings, and what stays in the nodes' files.

use std::fs;
use std::time::Duration;

use sennit::{
    AppendError, Client, ClientOptions, OrderError, Outage, ReadError, Refusal, Refused, Start, Status,
    TopicError, Until,
};
use sennit_node::provision::{CLUSTER_FILE, TOKENS_FILE};

use crate::fixture::{Fixture, eventually};

async fn status(client: &Client) -> Status {
    Status::gather(std::slice::from_ref(client)).await
}

#[tokio::test]
async fn only_an_administrator_changes_settings_and_every_node_learns_them() {
    let fixture = Fixture::secure(&[("east", 3)]);
    let token = fixture.add_token("shop", "all", "all");
    let fixture = fixture.started();
    let (admin, shop) = (fixture.client("east", &fixture.admin).await, fixture.client("east", &token).await);
    let refused = shop.change_settings(|it| it.retain_bytes = Some(1), false).await;
    assert_eq!(refused, Err(OrderError::Refused(Refusal::Forbidden)));

    let (by_size, by_age) = tokio::join!(
        admin.change_settings(|it| it.retain_bytes = Some(1 << 30), false),
        admin.change_settings(|it| it.retain_age_ms = Some(60_000), false),
    );
    let newest = by_size.unwrap().revision.max(by_age.unwrap().revision);
    eventually(async || {
        shop.reports().await.into_iter().all(|it| it.1.is_some_and(|it| it.settings.revision == newest))
    })
    .await;
    eventually(async || {
        status(&shop).await.to_string().contains("retain-age 1m, retain-bytes 1GiB, bucket none")
    })
    .await;
}

#[tokio::test]
async fn status_names_each_node_and_file_that_differs() {
    let mut fixture = Fixture::secure(&[("east", 3)]);
    fs::copy(fixture.path(TOKENS_FILE), fixture.path("old-tokens.toml")).unwrap();
    fixture.add_token("shop", "all", "all");
    fixture.configure("east-1", |config| config.tokens = Some("../old-tokens.toml".into()));
    fixture.configure("east-2", |config| {
        (config.tuning.key_window, config.tuning.round) = (Duration::from_secs(5), Duration::ZERO)
    });
    fs::copy(fixture.path(CLUSTER_FILE), fixture.path("old-cluster.toml")).unwrap();
    fixture.add_node("far");
    fs::rename(fixture.path(CLUSTER_FILE), fixture.path("new-cluster.toml")).unwrap();
    fs::rename(fixture.path("old-cluster.toml"), fixture.path(CLUSTER_FILE)).unwrap();
    fixture.configure("east-3", |config| config.cluster = "../new-cluster.toml".into());
    let fixture = fixture.started();

    let admin = fixture.client("east", &fixture.admin).await;
    eventually(async || status(&admin).await.problems.len() == 3).await;
    let mut status = status(&admin).await;
    for expected in [
        "east-1's tokens.toml differs from east-2's in tokens: 1 (checksum",
        "east-3's cluster.toml differs from east-1's in regions: east, far, against east",
        r#"east-2's node.toml differs from east-1's in tuning.key_window: "5s", against "10m""#,
    ] {
        assert!(status.problems.iter().any(|it| it.starts_with(expected)), "{status}");
    }
    status.excuse_differing_files();
    assert_eq!(status.warnings.len(), 3);
}

#[tokio::test]
async fn a_token_that_only_one_node_has_gets_an_error_that_says_so() {
    let fixture = Fixture::secure(&[("east", 4)]);
    fixture.names().iter().for_each(|name| {
        fs::copy(fixture.path(TOKENS_FILE), fixture.path(name).join(TOKENS_FILE)).unwrap();
        fixture.configure(name, |config| config.tokens = Some(TOKENS_FILE.into()));
    });
    let (token, fixture) = (fixture.add_token("shop", "all", "all"), fixture.started());
    let admin = fixture.client("east", &fixture.admin).await;
    eventually(async || status(&admin).await.healthy).await;
    // Two lanes and the epoch lane leave one of the four nodes with none to lead.
    let idle = status(&admin).await.nodes.into_iter().find(|node| node.heads == 0).unwrap().name;
    fs::copy(fixture.path(TOKENS_FILE), fixture.path(&idle).join(TOKENS_FILE)).unwrap();

    let options = ClientOptions::from_file(fixture.path(CLUSTER_FILE)).unwrap().token(&token);
    let client = Client::start(options.timeout(Duration::from_millis(300))).unwrap();
    let turned_away = "is running, but turns this client away: its tokens.toml lacks this token";
    eventually(async || {
        let status = status(&client).await;
        status.problems.iter().filter(|it| it.ends_with(turned_away)).count() == 3
            && status.nodes.iter().any(|node| node.up)
    })
    .await;
    let (session, outage) = (client.session(), Outage::TokenUnknown);
    assert_eq!(client.topic("orders").await, Err(TopicError::Outage(outage)));
    assert_eq!(session.append(0, "x").await, Err(AppendError::Refused(Refused::Outage(outage))));
    let read = async { session.read([0], Start::Beginning, Until::End).await?.next().await.transpose() };
    assert_eq!(read.await.err(), Some(ReadError::Outage(outage)));
}
