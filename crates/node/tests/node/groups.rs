//! Consumer groups on real nodes: whose a trim behind a snapshot waits for when tokens differ, and commits over HTTP.

use reqwest::Method;
use sennit::{Client, Entry, NewEntry, Retain, Start, StateOptions, Topic, Until};
use sennit_wire::{Bookmark, BookmarkPart, Grants, Ranges, Refusal, Wire};

use crate::fixture::{Fixture, eventually, patiently};
use crate::http::{Port, answer, success, text};

/// The topic `payments` with one entry, and the snapshot `ledger` after that.
async fn save_payments(admin: &Client) -> Topic {
    let payments = admin.create_topic_with("payments", 1, Retain::Forever).await.unwrap();
    let session = admin.session();
    session.append(&payments, "payment").await.unwrap();
    let end = session.read([&payments], Start::End, Until::End).await.unwrap().bookmark();
    session.save_snapshot("ledger", &end, "1").await.unwrap();
    payments
}

#[tokio::test]
async fn a_trim_behind_a_snapshot_fails_and_names_a_group_that_its_token_may_not_read() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let both = || "payments,_snapshot.ledger".parse().unwrap();
    let careful = fixture.add_token_with(
        "careful",
        Grants { append: both(), read: both(), trim: both(), ..Grants::default() },
    );
    let fixture = fixture.started();
    let admin = fixture.client("east", &fixture.admin).await;
    let payments = save_payments(&admin).await;
    admin.session().join_group("mailer", &payments, Default::default()).await.unwrap().leave().await;

    let session = fixture.client("east", &careful).await.session();
    let error = session.trim_behind_snapshot("ledger", [&payments]).await.unwrap_err();
    assert!(error.to_string().contains("_group.mailer"), "{error}");

    // A state machine goes on, and still saves its snapshots.
    let (options, apply) =
        (StateOptions { snapshot_every: Some(1), trim: true }, |count: &mut u64, _: &Entry| *count += 1);
    let mut machine = session.state_machine("ledger", &payments, 0, apply, options).await.unwrap();
    for _ in 0..3 {
        let before = session.describe_snapshot("ledger").await.unwrap();
        eventually(async || {
            machine.update(["key"], |_| Ok::<_, ()>("payment")).await.unwrap().unwrap();
            session.describe_snapshot("ledger").await.unwrap() != before
        })
        .await;
    }
    assert_eq!(admin.describe_group("mailer").await.unwrap().lag_entries, *machine.state());
}

#[tokio::test]
async fn a_token_that_may_not_read_a_topic_cannot_give_it_a_group() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let strangers =
        [fixture.add_token("narrow", "_group.mine", "_group.mine"), fixture.add_token("broad", "all", "0")];
    let fixture = fixture.started();
    let admin = fixture.client("east", &fixture.admin).await;
    let payments = save_payments(&admin).await;
    let log = admin.create_topic("_group.mine", 1).await.unwrap();
    let beginning =
        |range| Bookmark::new(admin.cluster().id, BookmarkPart::default().on(vec![range])).to_bytes();
    let places = (beginning(payments.id().shard_range()), beginning((log.id().shard(0), log.id().shard(0))));
    let plan = (((1u64, 7u64), (0u64, "payments".to_string())), (Vec::<(u64, Ranges)>::new(), places));

    for token in &strangers {
        let session = fixture.client("east", token).await.session();
        for entry in [NewEntry::new(plan.to_bytes()), NewEntry::new(plan.to_bytes()).key("disguise")] {
            assert_eq!(
                session.append(&log, entry.clone()).await.unwrap_err().refusal(),
                Some(Refusal::Forbidden)
            );
            let atomic = session.append_atomic([&log], entry.clone()).await;
            assert_eq!(atomic.unwrap_err().refusal(), Some(Refusal::Forbidden));
        }
    }
    // Anywhere else, the same bytes are only data.
    fixture.client("east", &strangers[1]).await.session().append(&payments, plan.to_bytes()).await.unwrap();
    let trimmed = admin.session().trim_behind_snapshot("ledger", [&payments]).await.unwrap().unwrap();
    assert_eq!(trimmed.left_for, [""; 0]);
}

/// BUG-1084.
#[tokio::test]
async fn a_group_of_another_topic_does_not_stop_a_trim_behind_a_snapshot() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let both = || "payments,_snapshot.ledger".parse().unwrap();
    let careful = fixture.add_token_with(
        "careful",
        Grants { append: both(), read: both(), trim: both(), ..Grants::default() },
    );
    let fixture = fixture.started();
    let admin = fixture.client("east", &fixture.admin).await;
    let (payments, letters) = (save_payments(&admin).await, admin.create_topic("letters", 1).await.unwrap());
    admin.session().join_group("mailer", &letters, Default::default()).await.unwrap().leave().await;

    let session = fixture.client("east", &careful).await.session();
    let outcome = session.trim_behind_snapshot("ledger", [&payments]).await;
    assert!(outcome.is_ok(), "a group that reads another topic stopped the trim: {outcome:?}");
}

/// BUG-3136.
#[tokio::test]
async fn a_token_that_may_read_only_part_of_a_topic_leaves_no_group_on_it() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let partial = fixture.add_token("partial", "_group.mine", "_group.mine,orders/0");
    let fixture = fixture.started();
    let admin = fixture.client("east", &fixture.admin).await;
    let orders = admin.create_topic("orders", 2).await.unwrap();
    let session = fixture.client("east", &partial).await.session();
    assert!(session.join_group("mine", &orders, Default::default()).await.is_err());
    assert_eq!(admin.group_names().await.unwrap(), [""; 0]);
}

/// BUG-5202. The first attempt has a context, which takes it past the barrier. Its repeat has none.
/// The first is unknown only if it left before its node saw the others stop. Either way, the member must answer the repeat.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn the_repeat_of_a_commit_is_not_called_refused_for_want_of_a_barrier() {
    let mut fixture = Fixture::plain(&[("east", 3)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    save_payments(&fixture.client("east", "").await).await;
    let post = |path: &str| port.request(Method::POST, &format!("/v1/groups/billing/members{path}"));
    let joined = success(post("?topic=payments&max_idle_ms=300000")).await;
    let member = text(&joined["member"]);
    let read = patiently(async {
        loop {
            let read = success(post(&format!("/{member}/read"))).await;
            if read["entries"][0].is_object() {
                break read;
            }
        }
    })
    .await;
    drop(["east-2", "east-3"].map(|name| fixture.take(name)));
    let commit = format!("/{member}/commit?batch={}&shards=0", read["batch"]);
    let (_, first) = answer(post(&format!("{commit}&context={}", text(&read["context"]))).body("paid")).await;
    let (_, repeat) = answer(post(&commit).body("paid")).await;
    match text(&first["outcome"]) {
        "unknown" => assert_eq!(repeat["outcome"], "unknown", "{repeat}"),
        _ => assert_eq!(repeat["error"], "replaced", "{repeat}"),
    }
}
