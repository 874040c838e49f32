//! Appends over HTTP that name several keys, alone and in batches.

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::http::{Port, answer, success, text};

pub const BINARY: &str = "application/vnd.sennit.fields";

pub async fn ledger(nodes: usize) -> (Fixture, Port) {
    let fixture = Fixture::plain(&[("east", nodes)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    for topic in ["ledger", "audit"] {
        success(port.request(Method::PUT, &format!("/v1/topics/{topic}?shards=12"))).await;
    }
    (fixture, port)
}

pub fn fields(fields: &[(u8, &[u8])]) -> Vec<u8> {
    let encode =
        |(kind, bytes): &(u8, &[u8])| [&[*kind][..], &(bytes.len() as u32).to_be_bytes(), bytes].concat();
    fields.iter().flat_map(encode).collect()
}

pub fn batch(port: &Port, body: impl Into<Vec<u8>>) -> RequestBuilder {
    port.request(Method::POST, "/v1/append/batch?topic=ledger").body(body.into())
}

async fn new_key(port: &Port) -> String {
    text(&success(port.request(Method::POST, "/v1/keys")).await["key"]).into()
}

async fn read_all(port: &Port) -> Value {
    success(port.get("/v1/read?topic=ledger,audit")).await
}

/// The keys' shards are those of docs/reference/formats.md.
#[tokio::test]
async fn an_append_goes_to_each_of_its_keys_and_is_guarded_on_each() {
    let (_fixture, port) = ledger(1).await;
    let before = read_all(&port).await;
    let pay = |keys: &str| {
        let guard = format!("tag_keys=true&unless_changed={}", text(&before["bookmark"]));
        port.append(&format!("topic=ledger&{keys}&{guard}"), "pay")
    };
    let first = success(pay("key=alice&key=account-17&key_on=audit:123456789")).await;
    let entries = read_all(&port).await["entries"].take();
    assert_eq!((entries.as_array().unwrap().len(), &entries[0]["key"]), (1, &json!("alice")));
    let mut shards = Vec::from_iter(entries[0]["shards"].as_array().unwrap().iter().map(text));
    shards.sort_unstable();
    assert_eq!(shards, ["audit/6", "ledger/4", "ledger/9"]);
    // BUG-5214.
    let named = entries[0]["named_keys"].as_array().unwrap();
    let others = [("ledger", "account-17"), ("audit", "123456789")];
    assert!(
        named.len() == 2
            && others.iter().all(|(topic, key)| named.contains(&json!({"topic": topic, "key": key})))
    );
    let (status, problem) = answer(batch(&port, entries.to_string())).await;
    assert!(status == 400 && text(&problem["message"]).contains("named_keys"), "{problem}");

    for keys in ["key=alice", "key=carol&key=account-17", "key=carol&key_on=audit:123456789"] {
        let (status, problem) = answer(pay(keys)).await;
        assert_eq!((status, &problem["conflict"]), (409, &first["stamp"]), "{keys}");
    }
    // This key's tag is on the other topic.
    success(pay("key=carol&key=123456789")).await;

    let many = "&key=k".repeat(65);
    for query in ["shards=3&key=a&key=b", "topic=ledger&tag_keys=true", "topic=ledger&key_on=audit"]
        .into_iter()
        .chain([&*format!("topic=ledger{many}"), "topic=ledger&key=a&tag_keys=true&unless_changed="])
    {
        let (status, problem) = answer(port.append(query, "never")).await;
        assert_eq!((status, text(&problem["outcome"])), (400, "refused"), "{query}");
    }
    assert_eq!(read_all(&port).await["entries"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn a_failed_guard_stops_only_its_entry_and_a_repeat_of_the_batch_appends_nothing() {
    let (fixture, port) = ledger(2).await;
    let other = Port::ready(&fixture, "east-2").await;
    for suffix in ["", "+7"] {
        let before = read_all(&port).await;
        let rival = success(port.append("topic=ledger&key=bob&tag_keys=true", "deposit")).await;
        let pay = |to| json!({"key": "ann", "keys": [to], "tag_keys": true, "unless_changed": before["bookmark"], "data": "pay"});
        let to_audit = json!({"keys": ["cy", {"topic": "audit", "key": "cy"}], "data": "note"});
        let mut pays_dan = pay("dan");
        pays_dan["key"] = "eve".into();
        let body = json!([{"key": "ann", "data": "plain"}, pay("bob"), pays_dan, to_audit]).to_string();
        let key = new_key(&port).await + suffix;
        let send = |port| answer(batch(port, body.clone()).header("idempotency-key", &key));

        let ((status, first), (_, repeat)) = (send(&port).await, send(&other).await);
        assert_eq!((status, &first["stamps"]), (409, &repeat["stamps"]), "{first}");
        let stamps = first["stamps"].as_array().unwrap();
        assert_eq!(Vec::from_iter(stamps.iter().map(Value::is_null)), [false, true, false, false]);
        let [error] = &first["errors"].as_array().unwrap()[..] else { panic!("{first}") };
        assert_eq!((&error["entry"], &error["conflict"]), (&json!(1), &rival["stamp"]));
        assert_eq!((text(&error["outcome"]), text(&error["attempt"])), ("unknown", "refused"));
        assert!(first["attempt"].is_null() && first["context"].is_string(), "{first}");
        let count = |page: &Value| page["entries"].as_array().unwrap().len();
        assert_eq!(count(&read_all(&port).await), count(&before) + 4);
    }
}

#[tokio::test]
async fn numbered_keys_are_apart_and_their_repeats_are_recognized_after_a_raise() {
    let (fixture, port) = ledger(2).await;
    let (other, key) = (Port::ready(&fixture, "east-2").await, new_key(&port).await);
    let body = Value::from_iter((0..40).map(|it| json!({"key": it.to_string(), "data": "x"}))).to_string();
    let send = |port, number| batch(port, body.clone()).header("idempotency-key", format!("{key}+{number}"));
    let first = success(send(&port, "1")).await;
    success(port.request(Method::PUT, "/v1/topics/ledger/shards?shards=24")).await;
    let second = success(send(&other, "2")).await;
    assert_eq!(success(send(&other, "1")).await["stamps"], first["stamps"]);
    assert_eq!(success(send(&port, "2")).await["stamps"], second["stamps"]);
    assert_eq!(answer(send(&port, "x")).await.0, 400);
    assert_eq!(read_all(&port).await["entries"].as_array().unwrap().len(), 80);
}

/// BUG-6122. The second batch has entries for lanes that the first had none for.
#[tokio::test]
async fn another_batch_under_a_numbered_key_is_refused_whole() {
    let (_fixture, port) = ledger(1).await;
    let key = format!("{}+17", new_key(&port).await);
    let send = |count| {
        let body = Value::from_iter((0..count).map(|it: u32| json!({"key": it.to_string(), "data": "x"})));
        answer(batch(&port, body.to_string()).header("idempotency-key", &key))
    };
    assert_eq!((send(1).await.0, send(40).await.0), (200, 422));
    assert_eq!(read_all(&port).await["entries"].as_array().unwrap().len(), 1);
}

/// BUG-4610. A read or a topic's creation shows its node an epoch that no data lane may have reached.
#[tokio::test]
async fn a_new_numbered_key_is_good_at_another_node() {
    let (fixture, port) = ledger(2).await;
    let other = Port::ready(&fixture, "east-2").await;
    for number in 0..20 {
        success(port.request(Method::PUT, &format!("/v1/topics/t{number}?shards=1"))).await;
        read_all(&port).await;
        let key = format!("{}+1", new_key(&port).await);
        success(batch(&other, r#"[{"data": "x"}]"#).header("idempotency-key", key)).await;
    }
    assert_eq!(read_all(&port).await["entries"].as_array().unwrap().len(), 20);
}

#[tokio::test]
async fn a_binary_batch_has_all_that_json_has_and_a_mistake_in_it_names_its_entry() {
    let (_fixture, port) = ledger(1).await;
    let send = |body: Vec<u8>| answer(batch(&port, body).header("content-type", BINARY));
    let bookmark = read_all(&port).await["bookmark"].take();
    let plain =
        fields(&[(3, b"alice"), (4, b"trace"), (5, b"4bf9"), (6, &5_i64.to_be_bytes()), (1, &[0xff])]);
    let pay = fields(&[
        (3, b"a"),
        (7, b"b"),
        (8, b"audit"),
        (7, b"c"),
        (9, b""),
        (12, text(&bookmark).as_bytes()),
        (2, b""),
    ]);
    let mistakes = [
        fields(&[(3, b"no data")]),
        fields(&[(5, b"no name"), (1, b"")]),
        fields(&[(99, b""), (1, b"")]),
        fields(&[(4, b"sennit.commit"), (1, b"")]),
        fields(&[(8, b"audit"), (1, b"")]),
        fields(&[(3, b"a"), (9, b""), (12, b"damaged"), (1, b"")]),
        fields(&[(1, &vec![0; 2 << 20])]),
        vec![1, 0xff, 0xff, 0xff, 0xff],
    ];
    for mistake in mistakes {
        let (status, problem) = send([&plain[..], &mistake].concat()).await;
        assert!([400, 413].contains(&status), "{problem}");
        assert_eq!((&problem["entry"], text(&problem["outcome"])), (&json!(1), "refused"), "{problem}");
    }
    assert_eq!(send(pay.repeat(2001)).await.0, 413);
    assert_eq!(send(plain).await.0, 200);
    assert_eq!((send(pay.clone()).await.0, send(pay).await.0), (200, 409));
    let entries = read_all(&port).await["entries"].take();
    let [plain, pay] = &entries.as_array().unwrap()[..] else { panic!("{entries}") };
    assert_eq!(
        json!([plain["key"], plain["headers"], plain["timestamp_ms"], plain["data_base64"], plain["shards"]]),
        json!(["alice", {"trace": "4bf9"}, 5, "/w==", ["ledger/9"]])
    );
    assert_eq!((&pay["is_null"], pay["shards"].as_array().unwrap().len()), (&json!(true), 3));
}

#[tokio::test]
async fn a_client_learns_its_regions_nodes_and_joins_contexts() {
    let fixture = Fixture::plain(&[("east", 2), ("far", 1)]).started();
    let (east, far) = (Port::ready(&fixture, "east-2").await, Port::ready(&fixture, "far-1").await);
    let node =
        |name| json!({"name": name, "url": format!("http://{}", fixture.node(name).http.as_ref().unwrap())});
    assert_eq!(
        success(east.get("/v1/nodes")).await,
        json!({"region": "east", "nodes": [node("east-2"), node("east-1")]})
    );

    let mut contexts = Vec::new();
    for port in [&east, &far] {
        contexts.push(text(&success(port.append("shards=3", "x")).await["context"]).to_owned());
    }
    for separator in [",", "&context="] {
        let joined =
            success(east.get(&format!("/v1/contexts/join?context={}", contexts.join(separator)))).await;
        let joined: sennit_wire::Context = text(&joined["context"]).parse().unwrap();
        assert!(
            contexts.iter().all(|it| joined.seen.covers(&it.parse::<sennit_wire::Context>().unwrap().seen))
        );
    }
    assert_eq!(answer(east.get("/v1/contexts/join?context=damaged")).await.0, 400);
}
