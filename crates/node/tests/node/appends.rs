//! What a caller asks of an append or a read is done or refused, and never dropped in silence.

use reqwest::Method;
use sennit::{
    AppendError, BadConditions, BadEntry, Client, ClientOptions, Conditions, ConnectError, NewEntry,
    NewTopic, Origin, Refused, RichEntry, Run, ShardSet, Stamp, Start, Until,
};
use sennit_node::provision::CLUSTER_FILE;
use sennit_wire::{Bookmark, BookmarkPart};

use crate::fixture::Fixture;
use crate::http::{Port, answer, success};

/// The message of a request that is refused as a mistake.
async fn complaint(request: reqwest::RequestBuilder) -> String {
    let (status, body) = answer(request).await;
    assert_eq!(status, 400, "{body}");
    body["message"].as_str().unwrap().into()
}

/// BUG-4100.
#[tokio::test]
async fn a_header_with_a_reserved_name_is_refused() {
    let fixture = Fixture::plain(&[("east", 3)]).started();
    let (port, client) = (Port::ready(&fixture, "east-1").await, fixture.client("east", "").await);
    let (notes, session) = (client.create_topic("notes", 1).await.unwrap(), client.session());
    let shard = notes.shard(0).unwrap();

    for name in ["sennit.update", "sennit.commit", "sennit.later"] {
        let refusal = complaint(port.append(&format!("topic=notes&header={name}%3D@ann"), "")).await;
        assert!(refusal.contains("reserved"), "{refusal}");
        let batch = format!(r#"[{{"data": ""}}, {{"data": "", "raw_headers": [{{"name": "{name}"}}]}}]"#);
        let refusal = complaint(port.request(Method::POST, "/v1/append/batch?topic=notes").body(batch)).await;
        assert!(refusal.contains("reserved"), "{refusal}");

        let plain = NewEntry::new("").header(name, "@ann");
        let rich = RichEntry { headers: vec![(name, Some("@ann"))], ..RichEntry::default() };
        let mut run = Run::new(shard);
        let errors = [
            session.append(&notes, plain.clone()).await.unwrap_err(),
            session.append_atomic([&notes], rich.clone()).await.unwrap_err(),
            run.push(&plain).unwrap_err().into(),
            run.push(&rich).unwrap_err().into(),
        ];
        assert_eq!(errors, [AppendError::from(BadEntry::ReservedHeader); 4]);
    }

    success(port.append("topic=notes&header=sennit-update%3D@ann", "")).await;
    let mut reader = session.read([&notes], Start::Beginning, Until::End).await.unwrap();
    assert_eq!(Vec::from_iter(reader.next().await.unwrap().unwrap().headers()), [("sennit-update", "@ann")]);
    assert!(reader.next().await.is_none());
}

/// BUG-4101.
#[tokio::test]
async fn a_guard_on_a_shard_that_the_bookmark_lacks_is_refused() {
    let fixture = Fixture::plain(&[("east", 3)]).started();
    let (port, client) = (Port::ready(&fixture, "east-1").await, fixture.client("east", "").await);
    let (stock, session) = (client.create_topic("stock", 8).await.unwrap(), client.session());
    let (ann, bob) = (stock.key("ann"), stock.key("bob"));
    let [anns, bobs] = ["ann", "bob"].map(|key| client.shard_name(stock.locate(key).here));
    let read = session.read([ann], Start::Beginning, Until::End).await.unwrap().bookmark();
    success(port.append("topic=stock&key=bob&tag=bob", "bob sells his last item")).await;

    let append = |names: &str| {
        port.append(&format!("shards={anns},{bobs}&key=ann&{names}&unless_changed={read}"), "move")
    };
    for names in ["tag=ann&guard=bob", "tag=bob", "guard=bob", &format!("guard_on={bobs}:bob")] {
        let refusal = complaint(append(names)).await;
        assert!(refusal.contains("not in the bookmark"), "{names}: {refusal}");
    }
    for names in ["tag_on=ann", "tag_on=stock:ann", "guard_on=stock/0-7:ann", "guard_on=all:ann"] {
        assert!(complaint(append(names)).await.contains("looks like"), "{names}");
    }
    let since = || Conditions::new().unless_changed(&read);
    let unread = Refused::BadConditions(BadConditions::UnreadShard(stock.locate("bob").here));
    for conditions in [since().tag("bob"), since().guard("bob"), since().guard_on(bob, "bob")] {
        assert_eq!(
            session.append_if([ann, bob], "move", &conditions).await,
            Err(AppendError::Refused(unread))
        );
    }

    // A name that is put on the shard that was read is guarded there.
    let fence = since().guard_on(ann, "ann");
    session.append_if([ann, bob], "fenced", &fence).await.unwrap();
    let rival = success(append(&format!("tag_on={anns}:ann"))).await;
    let conflict = session.append_if([ann, bob], "late", &fence).await.unwrap_err().conflict();
    assert_eq!(conflict.unwrap().to_string(), rival["stamp"]);
    assert_eq!(answer(append(&format!("guard_on={anns}:ann"))).await.1["conflict"], rival["stamp"]);
}

/// BUG-4102.
#[tokio::test]
async fn an_entry_that_a_read_by_its_key_would_lack_is_refused() {
    let fixture = Fixture::plain(&[("east", 3)]).started();
    let (port, client) = (Port::ready(&fixture, "east-1").await, fixture.client("east", "").await);
    let (orders, session) = (client.create_topic("orders", 8).await.unwrap(), client.session());
    let (stock, writer) = (client.create_topic("stock", 8).await.unwrap(), client.writer("w").await.unwrap());
    let [anns, bobs] = ["ann", "bob"].map(|key| orders.locate(key).here);
    let (entry, name) = (|| NewEntry::new("").key("ann"), client.shard_name(bobs));

    let refusal = complaint(port.append(&format!("shards={name}&key=ann"), "")).await;
    assert!(refusal.contains("does not belong"), "{refusal}");
    let batch = port.request(Method::POST, &format!("/v1/append/batch?shards={name}"));
    let refusal = complaint(batch.body(r#"[{"key": "bob", "data": ""}, {"key": "ann", "data": ""}]"#)).await;
    assert!(refusal.contains("does not belong"), "{refusal}");

    // The second would join the batch that the first has opened.
    let (keyless, joining) = (session.submit(bobs, "").await, session.try_submit(bobs, entry()).unwrap());
    let mut run = Run::new(bobs);
    assert_eq!([run.push(&entry()), run.push(&NewEntry::new("").key("bob"))], [Ok(true); 2]);
    let errors = [
        joining.await.unwrap_err(),
        session.append(bobs, entry()).await.unwrap_err(),
        session.append(orders.key("bob"), entry()).await.unwrap_err(),
        session.append_atomic([ShardSet::from(&stock), bobs.into()], entry()).await.unwrap_err(),
        session.append_if([bobs], entry(), &Conditions::new().tag("bob")).await.unwrap_err(),
        session.append_run(run).await.unwrap_err(),
        writer.append(1, [bobs], entry()).await.unwrap_err(),
    ];
    assert_eq!(errors, [AppendError::from(BadEntry::MisplacedKey); 7]);
    keyless.await.unwrap();
    let mut member = session.join_group("copy", &orders, Default::default()).await.unwrap();
    member.next().await.unwrap().unwrap();
    let refusal = member.commit_with([bobs], entry()).await.unwrap_err().to_string();
    assert!(refusal.contains("does not belong"), "{refusal}");

    // A transfer has only one of its two keys, and a lax topic takes a key anywhere.
    let lax = NewTopic { strict_keys: false, ..NewTopic::new("lax", 8) };
    let lax = client.create_topic_from(lax).await.unwrap();
    session.append(lax.shard(bobs.number()).unwrap(), entry()).await.unwrap();
    let stamps = [
        session.append(anns, entry()).await.unwrap(),
        session.append_atomic([anns, bobs], entry()).await.unwrap(),
        session
            .append_atomic([orders.key("ann"), orders.key("bob"), stock.key("pen")], entry())
            .await
            .unwrap(),
    ];
    for set in [ShardSet::from(&orders), orders.key("ann").into()] {
        let (mut reader, mut read) =
            (session.read([set], Start::Beginning, Until::End).await.unwrap(), vec![]);
        while let Some(entry) = reader.next().await.transpose().unwrap() {
            read.extend(entry.key().map(|_| entry.stamp));
        }
        assert_eq!(read, stamps);
    }
}

/// BUG-4103.
#[tokio::test]
async fn the_last_entries_of_a_key_are_never_another_keys() {
    let fixture = Fixture::plain(&[("east", 3)]).started();
    let (port, client) = (Port::ready(&fixture, "east-1").await, fixture.client("east", "").await);
    let (balances, session) = (client.create_topic("balances", 1).await.unwrap(), client.session());
    for key in ["ann", "bob"] {
        session.append(&balances, NewEntry::new("10").key(key)).await.unwrap();
    }
    for (query, due) in
        [("key=ann&last=1", &["ann"][..]), ("key=ann&only=true", &["ann"]), ("key=cy&last=1", &[])]
    {
        let page = success(port.get(&format!("/v1/read?topic=balances&{query}"))).await;
        assert_eq!(Vec::from_iter(page["entries"].as_array().unwrap().iter().map(|it| &it["key"])), due);
    }
    let mut reader = session.read([balances.key("ann")], Start::Last(1), Until::End).await.unwrap();
    assert_eq!(reader.next().await.unwrap().unwrap().key(), Some(&b"ann"[..]));
    assert_eq!(reader.next().await, None);
    assert!(complaint(port.get("/v1/read?topic=balances&only=true")).await.contains("keys"));
    assert_eq!(success(port.get("/v1/read?topic=balances&last=1")).await["entries"][0]["key"], "bob");
}

/// BUG-4104. A new epoch hides a missing barrier, and in about half of all clusters one comes in every round.
#[tokio::test]
async fn an_append_with_no_context_follows_what_was_read_through_another_node() {
    for _ in 0..8 {
        pay_for_orders_in_a_new_cluster().await;
    }
}

/// Lanes' clocks follow time, which would hide a missing barrier. But a head goes a little ahead on a client's
/// word, so each order has a guard whose bookmark puts its lane 0.2 s ahead of the payment's.
async fn pay_for_orders_in_a_new_cluster() {
    const LEAD_TICKS: u64 = 3_000_000;
    let fixture = Fixture::plain(&[("east", 3)]).started();
    let (reader, writer) = (Port::ready(&fixture, "east-1").await, Port::ready(&fixture, "east-2").await);
    let session = fixture.client("east", "").await.session();
    let stamp = |text: &serde_json::Value| text.as_str().unwrap().parse::<Stamp>().unwrap();
    let mut payment = stamp(&success(writer.append("shards=1", "payment")).await["stamp"]);
    for round in 0..4 {
        let mut ahead = BookmarkPart { shards: vec![(0.into(), 0.into())], ..BookmarkPart::default() };
        ahead.began[Origin(0)] = payment.plus(LEAD_TICKS);
        let guard = Conditions::new().guard("none").unless_changed(&Bookmark::new(fixture.cluster.id, ahead));
        session.append_if([0], "order", &guard).await.unwrap();

        let order = stamp(&success(reader.get("/v1/read?shards=0")).await["entries"][round]["stamp"]);
        payment = if round % 2 == 0 {
            stamp(&success(writer.append("shards=1", "payment")).await["stamp"])
        } else {
            let batch = writer.request(Method::POST, "/v1/append/batch?shards=1");
            stamp(&success(batch.body(r#"{"data": "payment"}"#)).await["stamps"][0])
        };
        assert!(order < payment, "round {round}: the payment at {payment} precedes its order at {order}");
    }
}

/// BUG-4105.
#[tokio::test]
async fn a_client_must_name_one_of_several_regions() {
    let several = Fixture::plain(&[("east", 3), ("far", 3)]);
    let options = |fixture: &Fixture| ClientOptions::from_file(fixture.path(CLUSTER_FILE)).unwrap();
    for options in [options(&several), ClientOptions::new(several.cluster.clone())] {
        assert_eq!(options.clone().region("far").origin().unwrap(), Origin(1));
        let error = Client::connect(options).await.unwrap_err();
        assert!(matches!(&error, ConnectError::NoRegion { known } if known == &["east", "far"]), "{error}");
    }
    assert_eq!(options(&Fixture::plain(&[("east", 3)])).origin().unwrap(), Origin(0));
}
