//! Topics, an entry's key, headers and time, and the ways to start a read.

use std::time::Duration;

use sennit::{NewEntry, ReadError, Reader, Start, Until};
use sennit_lab::cluster::Fault;
use serde_json::{Value, json};

use crate::rig::{CENTRAL, EAST, Rig, patiently, until};

async fn data(rig: &Rig, words: &str) -> String {
    let entries = rig.shell.run(&format!("read {words} --json")).await.json();
    entries.iter().map(|entry| entry["data"].as_str().unwrap()).collect()
}

async fn next(reader: &mut Reader) -> Option<Result<String, ReadError>> {
    let entry = patiently("an entry", reader.next()).await?;
    Some(entry.map(|entry| String::from_utf8(entry.data.into()).unwrap()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_topic_is_created_appended_to_by_key_and_read_apart_from_numbered_shards() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words| rig.shell.run(words).await;
    for _ in 0..2 {
        let created = run("topic create orders --shards 12 --json").await.json();
        assert_eq!(created, [json!({"name": "orders", "shards": 12, "settled": true, "retain": "default"})]);
    }
    run("topic create ledger --shards 1").await.succeeds();
    assert_eq!(run("topic list").await.succeeds(), "ledger\t1\norders\t12\n");
    assert_eq!(run("status --json").await.json()[0]["topics"][1]["name"], "orders");

    run("append --topic orders --key alice --header trace=a=b a").await.succeeds();
    run("append --topic orders,ledger --shard 3 --key alice b").await.succeeds();
    run("append --shard 3 c").await.succeeds();
    let home = run("topic describe orders --key alice --json").await.json()[0]["key_shard"].clone();
    let entries = run("read --topic orders --json").await.json();
    let fields = |entry: &Value| json!([entry["key"], entry["headers"], entry["shards"][0]]);
    assert_eq!(fields(&entries[0]), json!(["alice", {"trace": "a=b"}, home]));
    assert_eq!(fields(&entries[1]), json!(["alice", null, 3]));
    assert!(entries[1]["shards"].as_array().unwrap().contains(&json!("ledger/0")));
    assert_eq!(data(&rig, "--shard 0-23").await, "bc");
    assert_eq!(data(&rig, "--topic orders --key alice").await, "ab");
    assert_eq!(data(&rig, "--topic orders --key account-17").await, "");
    assert_eq!(data(&rig, "--topic orders,ledger --shard 3").await, "abc");

    run("topic create orders --shards 3").await.fails(1, "exists, with 12 shards");
    run("topic create .7up --shards 3").await.fails(2, "does not begin with a dot");
    run("topic create empty --shards 0").await.fails(2, "1024");
    run("append --topic order x").await.fails(1, "no topic called order");
    run("read --shard orders/12").await.fails(1, "has 12 shards");
    run("append --shard 3 --key order-17 x").await.fails(2, "idempotency key");
    run("append --topic orders --header a=1 --header a=2 x").await.fails(2, "a name of its own");
    assert_eq!(data(&rig, "--topic orders,ledger --shard 0-23").await, "abc");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_starts_at_a_stamp_a_time_the_last_entries_or_a_joined_bookmark() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    run("read --shard 0-5 --bookmark all").await.succeeds();
    for number in 0..6 {
        run(&format!("append --shard {number} {number}")).await.succeeds();
    }
    let entries = run("read --shard 0-5 --json").await.json();
    let from = |place: &Value| format!("--shard 0-5 --from {}", place.as_str().unwrap());
    assert_eq!(data(&rig, &from(&entries[2]["stamp"])).await, "2345");
    assert_eq!(data(&rig, &from(&entries[3]["time"])).await, "345");
    assert_eq!(data(&rig, &from(&json!("2001-01-01T00:00:00Z"))).await, "012345");
    assert_eq!(data(&rig, &from(&json!("9001-01-01T00:00:00Z"))).await, "");
    assert_eq!(data(&rig, "--shard 0-4 --last 2").await, "34");
    assert_eq!(data(&rig, "--shard 0-5 --last 99").await, "012345");
    run("read --shard 0 --from 999999.1.0.0").await.fails(1, "no entry stamped");
    run("read --shard 0 --from yesterday").await.fails(2, "a start is");

    let save = async |name, words| std::fs::write(rig.shell.path(name), run(words).await.succeeds()).unwrap();
    save("even", "bookmark split all --shard 0,2,4").await;
    save("odd", "bookmark split all --shard 1,3,5").await;
    assert_eq!(data(&rig, "--shard 0,2,4 --bookmark even").await, "024");
    save("all", "bookmark join even odd").await;
    run("append --shard 0 6").await.succeeds();
    assert_eq!(data(&rig, "--shard 0-5 --bookmark all").await, "1356");
    run("bookmark join all odd").await.fails(1, "share a shard");
    run("bookmark split odd --shard 2").await.fails(1, "not for all of those");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn regions_that_create_one_name_in_a_split_end_with_one_topic_and_all_of_its_entries() {
    let rig = Rig::three_regions(|plan| plan.regions.truncate(2)).await;
    rig.split(EAST, CENTRAL);
    let (east, central) = (rig.client(EAST), rig.client(CENTRAL));
    let (few, many) =
        (east.create_topic("orders", 1).await.unwrap(), central.create_topic("orders", 9).await.unwrap());
    assert!(!few.is_settled());
    let writer = east.session();
    writer.append(&few, NewEntry::new("east").key("k")).await.unwrap();
    central.session().append(many.shard(8).unwrap(), "central").await.unwrap();
    let mut follower = east.session().read([&few], Start::Beginning, Until::Forever).await.unwrap();
    assert_eq!(next(&mut follower).await, Some(Ok("east".into())));

    rig.apply(Fault::Heal);
    assert_eq!(next(&mut follower).await, Some(Ok("central".into())));
    assert_eq!(east.topic("orders").await.unwrap().shard_count(), 9);
    until("the topic to settle", async || central.topic("orders").await.unwrap().is_settled()).await;
    // A topic can settle here before east's entries are admitted.
    central.session().follow(&writer.context()).await.unwrap();
    assert_eq!(data(&rig, "--topic orders --region central").await, "centraleast");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn topics_outlive_retention_and_every_disk_and_reach_a_region_that_joins_later() {
    let mut rig = Rig::one_region(|plan| {
        plan.nodes = 3;
        plan.settings.retain_age = Some(Duration::from_secs(1));
    })
    .await;
    // More than one answer holds.
    let create = |number| rig.client(EAST).create_topic(String::leak(format!("topic-{number}")), 2);
    futures::future::try_join_all((0..300).map(create)).await.unwrap();
    rig.shell.run("append --topic topic-7 gone").await.succeeds();
    until("a trim", async || {
        rig.shell.run("append --shard 0 later").await.succeeds();
        rig.shell.run("read --topic topic-7").await.stderr.contains("retention")
    })
    .await;
    rig.shell.run("read --topic topic-7 --last 1").await.fails(1, "retention");
    rig.shell.run("read --topic topic-7 --from 2001-01-01T00:00:00Z").await.fails(1, "retention");
    rig.apply(Fault::AddRegion { region: "late".into() });
    for node in rig.nodes(EAST) {
        rig.apply(Fault::Restart { node, wipe: true });
        rig.until_whole(EAST).await;
    }
    rig.join(CENTRAL).await;
    assert_eq!(rig.shell.run("topic list").await.succeeds().lines().count(), 300);
    until("the topics to arrive", async || rig.client(CENTRAL).topics().await.unwrap().len() == 300).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_reader_goes_on_after_an_error_that_passes() {
    let rig = Rig::one_region(|_| {}).await;
    let client = sennit::Client::connect(rig.options(EAST).timeout(Duration::from_secs(2))).await.unwrap();
    client.session().append(3, "before").await.unwrap();
    let mut reader = client.session().read([3], Start::Beginning, Until::End).await.unwrap();
    assert_eq!((next(&mut reader).await, next(&mut reader).await), (Some(Ok("before".into())), None));
    client.session().append(3, "after").await.unwrap();

    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    reader.resume(Until::End);
    assert!(next(&mut reader).await.unwrap().unwrap_err().is_retryable());
    rig.nodes(EAST).iter().for_each(|node| rig.restart(node));
    let mut rest = Vec::new();
    while let Some(outcome) = next(&mut reader).await {
        rest.extend(outcome.inspect_err(|error| assert!(error.is_retryable(), "{error}")));
    }
    assert_eq!(rest, ["after"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn json_input_takes_what_a_read_prints_and_stops_at_a_bad_line() {
    let rig = Rig::one_region(|_| {}).await;
    let entries = [
        json!({ "key": "k", "headers": { "a": "b" }, "data": "two\nlines" }),
        json!({ "key_base64": "/w==", "data_base64": "/gA=" }),
        json!({ "raw_headers": [{ "name": "hop" }], "timestamp_ms": -5, "is_null": true, "data": "" }),
    ];
    let mut lines = String::from_iter(entries.iter().map(|entry| format!("\u{feff}{entry}\r\n\r\n")));
    for topic in ["first", "copy"] {
        rig.shell.run(&format!("topic create {topic} --shards 1")).await.succeeds();
        rig.shell.feed(&format!("append --topic {topic} --input json"), lines.as_bytes()).await.succeeds();
        lines = rig.shell.run(&format!("read --topic {topic} --json --links")).await.succeeds();
    }
    let own_part = |line: &str| {
        let mut entry: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
        entry.retain(|field, _| !["origin", "stamp", "shards", "time", "links"].contains(&&**field));
        json!(entry)
    };
    assert_eq!(Vec::from_iter(lines.lines().map(own_part)), entries);
    let feed = async |lines: &str| rig.shell.feed("append --topic copy --input json", lines.as_bytes()).await;
    feed("plain text\n").await.fails(1, "line 1: expected value at column 1");
    feed("{\"data\":\"a\"}\n{\"data\":5}\n{\"data\":\"c\"}\n").await.fails(3, "with 1 appended: line 2");
    rig.shell.run("append --topic copy --input json --key k {}").await.fails(2, "cannot be used with");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_topic_is_measured_deleted_and_created_again_with_nothing_of_the_old_one() {
    let rig = Rig::three_regions(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    run("topic create orders --shards 4 --retain forever").await.succeeds();
    rig.shell.feed("append --topic orders", "0123456789\n".repeat(3000).as_bytes()).await.succeeds();
    let described = run("topic describe orders --json").await.json().remove(0);
    assert_eq!(
        json!([described["entries"], described["bytes"], described["entries_per_s"]]),
        json!([3000, 30_000, 50.0])
    );
    let mut follower = rig.shell.spawn("read --topic orders --last 1 --follow");
    follower.line().await.unwrap();

    run("topic delete orders").await.fails(2, "--yes");
    run("topic delete orders --yes").await.succeeds();
    assert_eq!(follower.status().await, Some(1));
    run("append --topic orders late").await.fails(1, "no topic");
    run("topic delete orders --yes").await.fails(1, "no topic");
    assert_eq!(run("topic list").await.succeeds(), "");
    run("topic create orders --shards 2").await.succeeds();
    run("append --shard orders/1 new").await.succeeds();
    assert_eq!(data(&rig, "--topic orders --bookmark all").await, "new");
    run("bookmark split all --shard orders/1").await.succeeds();
    run("topic set-retention orders forever").await.succeeds();
    let listed = async || run("topic list --region central").await.succeeds();
    until("central to have the new topic", async || listed().await == "orders\t2\tforever\n").await;
}

#[tokio::test]
async fn a_resized_topic_moves_its_keys_and_its_follower_goes_on() {
    let rig = Rig::three_regions(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    run("topic create orders --shards 4").await.succeeds();
    run("append --topic orders --key alice before").await.succeeds();
    let mut follower = rig.shell.spawn("read --topic orders --group pay --follow");
    follower.line().await.unwrap();

    run("topic resize orders --shards 6").await.fails(1, "multiple");
    run("topic resize orders --shards 12").await.succeeds();
    run("append --topic orders --key alice after").await.succeeds();
    assert!(follower.line().await.unwrap().contains("after"));
    assert_eq!(data(&rig, "--shard orders/9").await, "after");
    let listed = async || run("topic list --region central").await.succeeds();
    until("central to have the new count", async || listed().await.starts_with("orders\t12")).await;
}
