//! The client commands: what they print, the files that they keep, and how they exit.

use rustix::process::Signal;
use sennit::Conditions;
use sennit_checker::{Event, Header, HistoryWriter, Outcome, Stamp};
use sennit_wire::{Bookmark, BookmarkPart};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::io::AsyncWriteExt;

use crate::rig::{EAST, Rig, Running, Scratch, until};

fn numbered_lines(count: usize) -> String {
    (0..count).map(|number| format!("{number}\n")).collect()
}

fn number_in(line: &str) -> usize {
    serde_json::from_str::<Value>(line).unwrap()["data"].as_str().unwrap().parse().unwrap()
}

async fn say(command: &mut Running, line: &str) {
    command.child.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_appended_is_read_back_with_the_same_stamps() {
    let rig = Rig::one_region(|_| {}).await;
    let acks = rig.shell.feed("append --shard 3 --json --raw", b"one\n\n\xff\xfe\n\"last\"").await.json();
    let atomic = rig.shell.run("append --shard 7,3 both --json").await.json().remove(0);
    assert_eq!(acks.iter().map(|ack| ack["line"].clone()).collect::<Vec<_>>(), [1, 2, 3, 4]);
    let mut entries = rig.shell.run("read --shard 0-23 --json").await.json();
    assert!(
        entries.iter_mut().all(|entry| entry.as_object_mut().unwrap().remove("time").unwrap().is_string())
    );
    assert_eq!(
        entries,
        [
            json!({"origin": "east", "stamp": acks[0]["stamp"], "shards": [3], "data": "one"}),
            json!({"origin": "east", "stamp": acks[1]["stamp"], "shards": [3], "data": ""}),
            json!({"origin": "east", "stamp": acks[2]["stamp"], "shards": [3], "data_base64": "//4="}),
            json!({"origin": "east", "stamp": acks[3]["stamp"], "shards": [3], "data": "\"last\""}),
            json!({"origin": "east", "stamp": atomic["stamp"], "shards": [3, 7], "data": "both"}),
        ]
    );
    let plain = rig.shell.run("read --shard 7").await.succeeds();
    assert!(plain.lines().count() == 1 && plain.ends_with("both\n"), "{plain}");
    assert_eq!(rig.shell.run("append --shard 3").await.succeeds(), "");
}

/// BUG-5203. Lanes' clocks follow time, so each order has a guard whose bookmark puts its lane 0.2 s ahead of the payment's.
/// In some clusters a new epoch comes in every round, and hides a missing barrier.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_append_follows_what_its_region_had_acknowledged_when_the_line_came() {
    const LEAD_TICKS: u64 = 3_000_000;
    for _ in 0..3 {
        let rig = Rig::one_region(|_| {}).await;
        let (client, mut pipe) = (rig.client(EAST), rig.shell.spawn("append --shard 1 --context seen"));
        let mut payment = client.session().append(1, "payment").await.unwrap();
        for round in 0..6 {
            let mut ahead = BookmarkPart::default().on(vec![(0.into(), 0.into())]);
            ahead.began[EAST] = payment.plus(LEAD_TICKS);
            let ahead = Bookmark::new(client.cluster().id, ahead);
            let guard = Conditions::new().guard("none").unless_changed(&ahead);
            let order = client.session().append_if([0], "order", &guard).await.unwrap();
            let printed = if round < 4 {
                say(&mut pipe, "payment\n").await;
                pipe.line().await.unwrap()
            } else {
                rig.shell.run("append --shard 1 payment").await.succeeds()
            };
            payment = printed.trim().parse().unwrap();
            assert!(order < payment, "round {round}: the payment at {payment} precedes its order at {order}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bookmark_file_repeats_nothing_after_ctrl_c_and_skips_nothing_after_a_kill() {
    const LINES: usize = 100_000;
    let rig = Rig::one_region(|_| {}).await;
    let acks = rig.shell.feed("append --shard 3", numbered_lines(LINES).as_bytes()).await.succeeds();
    assert_eq!(acks.lines().count(), LINES);
    let (mut next, mut exact) = (0, true);
    for signal in [Signal::INT, Signal::KILL, Signal::TERM] {
        let mut reader = rig.shell.spawn("read --shard 3 --json --follow --bookmark mark");
        let first = number_in(&reader.line().await.unwrap());
        assert!(first == next || first < next && !exact, "resumed at {first}, after {next}");
        reader.signal(signal);
        (next, exact) = (first + 1, signal != Signal::KILL);
        while let Some(line) = reader.line().await.filter(|line| line.ends_with('}')) {
            assert_eq!(number_in(&line), next);
            next += 1;
        }
        assert_eq!(reader.status().await, exact.then_some(0));
    }
    let rest = rig.shell.run("read --shard 3 --json --bookmark mark").await.succeeds();
    assert!(rest.lines().map(number_in).eq(next..LINES));
    assert_eq!(rig.shell.run("read --shard 3 --bookmark mark").await.succeeds(), "");

    let mut reader = rig.shell.spawn("read --shard 3");
    reader.line().await;
    drop(reader.stdout);
    assert!(reader.child.wait().await.unwrap().success(), "a closed pipe is no error");
}

/// BUG-3046. The follower has fetched more than it has printed when the nodes die, since its pipe is full.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_follower_with_links_waits_out_an_outage() {
    const EPOCHS: usize = 10;
    const ENTRIES: usize = 1000;
    let (rig, east) = (Rig::one_region(|_| {}).await, sennit::Origin(0));
    let session = rig.client(east).session();
    for _ in 0..EPOCHS {
        futures::future::try_join_all((0..ENTRIES).map(|_| session.append(3, ""))).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let mut follower = rig.shell.spawn("read --shard 3 --follow --links --timeout 3s");
    follower.line().await.unwrap();
    rig.nodes(east).iter().for_each(|node| rig.kill(node));
    let read_rest = async {
        for _ in 1..EPOCHS * ENTRIES {
            follower.line().await.expect("the follower has exited");
        }
    };
    let restart = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        rig.nodes(east).iter().for_each(|node| rig.restart(node));
    };
    tokio::join!(read_rest, restart);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tail_gives_only_what_comes_after_it() {
    let rig = Rig::one_region(|_| {}).await;
    rig.shell.run("append --shard 3 before").await.succeeds();
    let mut tail = rig.shell.spawn("tail --shard 3,4");
    let keep_appending =
        until("the tail to print", async || rig.shell.run("append --shard 4 after").await.status != Some(0));
    tokio::select! {
        line = tail.line() => assert!(line.unwrap().ends_with("after")),
        () = keep_appending => panic!("an append failed"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_appends_once_and_a_reopened_writer_fences_the_old_one() {
    let rig = Rig::one_region(|_| {}).await;
    let key = format!("--idempotency-key {}", rig.shell.run("new-key").await.succeeds().trim());
    let first = rig.shell.run(&format!("append --shard 3,4 order {key}")).await.succeeds();
    assert_eq!(rig.shell.run(&format!("append --shard 3,4 order {key}")).await.succeeds(), first);
    for other in ["3,4 another", "5 order"] {
        let reused = rig.shell.run(&format!("append --shard {other} {key}")).await;
        reused.fails(1, &format!("was used for entry {}", first.trim()));
    }
    // Neither run can know that the first one appended.
    for mistake in ["--cluster missing.toml --shard 3,4", "--shard 99999"] {
        let failed = rig.shell.run(&format!("append {mistake} order {key}")).await;
        failed.fails(3, "outcome is unknown");
    }

    let mut old = rig.shell.spawn("append --shard 3 --writer billing");
    say(&mut old, "early\n").await;
    old.line().await.unwrap();
    rig.shell.run("append --shard 3 --writer billing new").await.succeeds();
    say(&mut old, "late\n").await;
    assert_eq!((old.line().await, old.status().await), (None, Some(3)), "its first line was appended");
    let entries = rig.shell.run("read --shard 3 --json").await.json();
    assert_eq!(entries.iter().map(|entry| &entry["data"]).collect::<Vec<_>>(), ["order", "early", "new"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn an_append_that_is_never_answered_exits_with_three_and_one_never_sent_with_one() {
    let rig = Rig::one_region(|_| {}).await;
    let mut append = rig.shell.spawn("append --shard 3 --timeout 3s");
    say(&mut append, "answered\n").await;
    append.line().await.unwrap();
    for node in rig.cluster.nodes() {
        rig.apply(sennit_lab::cluster::Fault::Pause { node: node.name });
    }
    say(&mut append, "unanswered\n").await;
    assert_eq!((append.line().await, append.status().await), (None, Some(3)));
    rig.cluster.stop();
    rig.shell.run("append --shard 3 unsent --timeout 1s").await.fails(1, "");
    rig.shell.run("read --shard 3 --timeout 1s").await.fails(1, "");
    rig.shell.run("status --wait 1").await.fails(1, "");
}

#[tokio::test]
async fn check_passes_a_good_history_and_fails_a_bad_one() {
    let scratch = Scratch::new();
    let shell = scratch.shell();
    for (name, stamps) in [("good", [1, 2]), ("bad", [1, 1])] {
        let mut file = HistoryWriter::create(shell.path(name), &Header::new(["east"])).unwrap();
        for (id, stamp) in (1..).zip(stamps) {
            let (session, shards, outcome) = (1, [3][..].into(), Outcome::Acknowledged(Stamp(stamp)));
            let begun = Event::AppendBegun {
                id,
                session,
                client: 1,
                region: 0,
                shards,
                digest: id,
                keyed: false,
                writer: None,
            };
            file.record(2 * id, &begun).unwrap();
            file.record(2 * id + 1, &Event::AppendEnded { id, session, outcome }).unwrap();
        }
        file.finish().unwrap();
    }
    shell.run("check good").await.succeeds();
    let bad = shell.run("check bad").await;
    bad.fails(1, "breaks a promise");
    assert!(bad.stdout.contains("is broken"));
    shell.run("check missing").await.fails(1, "missing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_missing_context_or_bookmark_is_noted_or_refused() {
    let rig = Rig::one_region(|_| {}).await;
    rig.shell.run("append --shard 3 --context typo --no-create x").await.fails(1, "typo does not exist");
    rig.shell.run("read --shard 3 --bookmark typo --no-create").await.fails(1, "typo does not exist");
    assert!(!rig.shell.path("typo").exists());
    std::fs::write(rig.shell.path("emptied"), "").unwrap();
    rig.shell.run("read --shard 3 --bookmark emptied --no-create").await.fails(1, "emptied is empty");
    rig.shell.run("read --shard 3 --bookmark emptied").await.fails(0, "nothing is resumed");
    rig.shell.run("append --shard 3 --context seen x").await.fails(0, "creating the --context file seen");
    let again = rig.shell.run("read --shard 3 --context seen --no-create").await;
    assert_eq!((again.stderr.as_str(), again.stdout.lines().count()), ("", 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_command_panics_on_closed_pipes() {
    let rig = Rig::one_region(|_| {}).await;
    for (words, status) in [
        ("status", 0),
        ("status --region nowhere", 2),
        ("append --shard 3 --context new x", 3),
        ("read --shard 3", 0),
        ("init --dir real east=10.0.0.1,10.0.0.2,10.0.0.3", 0),
        ("add-node --cluster real/cluster.toml east 10.0.0.4", 0),
        ("token add ops --cluster real/cluster.toml", 0),
        ("token list --cluster real/cluster.toml", 0),
        ("check absent", 1),
    ] {
        let (_, closed) = std::io::pipe().unwrap();
        let mut command = rig.shell.command(words);
        command.stdout(closed.try_clone().unwrap()).stderr(closed);
        assert_eq!(command.status().await.unwrap().code(), Some(status), "{words}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_rivals_that_read_the_same_one_appends_and_the_others_exit_with_4() {
    let rig = Rig::one_region(|_| {}).await;
    let withdraw = "append --shard 3,4 withdraw --tag ann --unless-changed mark";
    rig.shell.run(withdraw).await.fails(1, "there is no bookmark in mark");
    rig.shell.run("read --shard 3,4 --bookmark mark --context seen").await.succeeds();

    let mut rivals = futures::future::join_all([withdraw; 3].map(|words| rig.shell.run(words))).await;
    rivals.sort_by_key(|ran| ran.status);
    let winner = rivals.remove(0).succeeds();
    rivals.iter().for_each(|loser| loser.fails(4, winner.trim()));
    rig.shell.run(&format!("{withdraw} --idempotency-key undated:pay-1")).await.fails(4, winner.trim());
    rig.shell.run("append --shard 4 no --guard ann --unless-changed mark").await.fails(4, winner.trim());
    rig.shell.run("append --shard 3 other --tag bob --unless-changed mark").await.succeeds();

    rig.shell.run("append --shard 4,5 no --guard ann --unless-changed mark").await.fails(1, "shard 5");
    rig.shell
        .run("append --shard 4,5 no --guard-on 4:ann --unless-changed mark")
        .await
        .fails(4, winner.trim());
    rig.shell.run("append --shard 4,5 no --tag-on 4:ann --unless-changed mark").await.fails(4, winner.trim());
    rig.shell.run("append --shard 5 no --tag ann --unless-changed mark").await.fails(1, "other shards");
    rig.shell.run("append --shard 3 no --tag ann --unless-changed seen").await.fails(1, "not a bookmark");
    rig.shell.run("append --shard 3 no --unless-changed mark").await.fails(2, "--tag");
    rig.shell.run("append --shard 3 no --guard ann").await.fails(2, "--unless-changed");
    rig.shell.run("append --shard 3 no --tag ann --writer importer").await.fails(2, "--writer");
    assert_eq!(rig.shell.run("read --shard 3,4 --bookmark mark").await.succeeds().lines().count(), 2);
    rig.shell.run(withdraw).await.succeeds();
    assert_eq!(rig.shell.run("read --shard 3-5").await.succeeds().lines().count(), 3);
}
