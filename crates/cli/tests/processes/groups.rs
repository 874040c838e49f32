//! Consumer groups, through the SDK and the command line. The simulator's tests have the rarer moments.

use std::collections::BTreeSet;
use std::time::Duration;

use rustix::process::Signal;
use sennit::{Client, GroupError, GroupOptions, NewEntry, Start, Until};
use serde_json::json;

use crate::rig::{CENTRAL, EAST, FAR, Rig, patiently, until};

async fn lag(client: &Client) -> u64 {
    client.describe_group("billing").await.map_or(u64::MAX, |group| group.lag_entries)
}

async fn bill(client: Client) -> Result<(), GroupError> {
    let (orders, invoices) = (client.topic("orders").await?, client.topic("invoices").await?);
    let options = GroupOptions { order: Some(sennit::GroupOrder::PerKey), ..GroupOptions::default() };
    let mut member = client.session().join_group("billing", &orders, options).await?;
    loop {
        let outcome = match member.next().await.expect("it follows") {
            Ok(order) => {
                member.commit_with([&invoices], NewEntry::new(order.data).key("all")).await.map(drop)
            }
            Err(error) => Err(error),
        };
        outcome.or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })?;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn each_order_gets_one_invoice_while_members_and_nodes_die_and_the_group_changes_region() {
    let rig = Rig::three_regions(|_| {}).await;
    let (east, central) = (rig.client(EAST).clone(), rig.client(CENTRAL).clone());
    let (orders, invoices) =
        (east.create_topic("orders", 6).await.unwrap(), east.create_topic("invoices", 2).await.unwrap());
    let (session, mut placed) = (east.session(), 0);
    let mut place_orders = async || {
        for _ in 0..50 {
            session.append(&orders, placed.to_string()).await.unwrap();
            placed += 1;
        }
    };
    let mut members = Vec::from([(); 3].map(|()| tokio::spawn(bill(east.clone()))));
    for node in rig.nodes(EAST).iter().take(2) {
        place_orders().await;
        rig.kill(node);
        members.remove(0).abort();
        members.push(tokio::spawn(bill(east.clone())));
        place_orders().await;
        rig.restart(node);
        rig.until_whole(EAST).await;
    }
    until("the lag to clear", async || lag(&east).await == 0).await;
    for member in members {
        member.abort();
        assert!(member.await.unwrap_err().is_cancelled());
    }
    until("the members to leave", async || east.describe_group("billing").await.unwrap().members.is_empty())
        .await;

    place_orders().await;
    let arrived = central.session();
    arrived.follow(&session.context()).await.unwrap();
    assert_eq!(lag(&central).await, 50);
    let member = tokio::spawn(bill(central.clone()));
    until("the lag to clear", async || lag(&central).await == 0).await;
    member.abort();

    let (mut reader, mut billed) =
        (arrived.read([&invoices], Start::Beginning, Until::End).await.unwrap(), Vec::new());
    while let Some(invoice) = reader.next().await {
        billed.push(str::from_utf8(&invoice.unwrap().data).unwrap().parse::<u32>().unwrap());
    }
    billed.sort_unstable();
    assert_eq!(billed, Vec::from_iter(0..250));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stale_members_commit_is_refused_and_changes_nothing() {
    let rig = Rig::one_region(|_| {}).await;
    let (client, session) = (rig.client(EAST), rig.client(EAST).session());
    let orders = client.create_topic("orders", 1).await.unwrap();
    session.append(&orders, "order").await.unwrap();
    let options = GroupOptions { max_idle: Duration::from_millis(100), ..GroupOptions::default() };
    let mut stuck = session.join_group("billing", &orders, options).await.unwrap();
    assert_eq!(stuck.commit_with([3], "early").await, Err(GroupError::NothingToCommit));
    stuck.next().await.unwrap().unwrap();

    let mut heir = session.join_group("billing", &orders, GroupOptions::default()).await.unwrap();
    assert_eq!(patiently("the takeover", heir.next()).await.unwrap().unwrap().data, "order");
    for _ in 0..2 {
        assert_eq!(stuck.commit_with([3], "stale").await, Err(GroupError::Replaced));
    }
    assert_eq!(lag(client).await, 1);
    heir.commit_with([3], "invoice").await.unwrap();
    let results = rig.shell.run("read --shard 3 --json").await.json();
    assert_eq!((results.len(), &results[0]["data"], lag(client).await), (1, &json!("invoice"), 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_command_line_reads_from_the_stored_place_and_shows_the_lag() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words| rig.shell.run(words).await;
    let read = async || run("read --topic orders --group billing").await.succeeds().lines().count();
    run("topic create orders --shards 4").await.succeeds();
    run("topic create other --shards 1").await.succeeds();
    rig.shell.feed("append --topic orders", b"a\nb\nc\n").await.succeeds();
    assert_eq!((read().await, read().await), (3, 0));
    assert_eq!(run("read --topic orders --group late --from end").await.succeeds(), "");

    rig.shell.feed("append --topic orders --key k", b"d\ne\n").await.succeeds();
    assert_eq!(run("group list").await.succeeds(), "billing\nlate\n");
    assert_eq!(run("topic list").await.succeeds(), "orders\t4\nother\t1\n");
    let described = run("group describe billing --json").await.json().remove(0);
    assert_eq!(
        json!([described["topic"], described["lag_entries"], described["members"]]),
        json!(["orders", 2, []])
    );
    assert!(run("group describe billing").await.succeeds().contains("no member\tlag 2"));
    assert!(run("status").await.succeeds().contains("late reads orders; in east its lag is 2 entries"));

    run("read --topic other --group billing").await.fails(1, "reads the topic orders");
    run("read --topic orders --group .7up").await.fails(1, "does not begin with a dot");
    run("read --shard 3 --group billing").await.fails(2, "one whole topic");
    run("read --topic orders --group billing --bookmark file").await.fails(2, "cannot be used with");
    run("group describe nobody").await.fails(1, "no group called nobody");
    run("topic create _group.mine --shards 3").await.fails(1, "has one shard");
    assert_eq!(read().await, 2);

    run("group delete billing").await.succeeds();
    run("group delete billing").await.fails(1, "no group called billing");
    assert_eq!(run("group list").await.succeeds(), "late\n");
    assert!(!run("status").await.succeeds().contains("billing"));
    assert_eq!(read().await, 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_command_line_reads_several_topics_as_one_group() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    run("topic create orders --shards 4").await.succeeds();
    run("topic create payments --shards 6").await.succeeds();
    for (step, topic) in ["orders", "payments"].repeat(3).into_iter().enumerate() {
        run(&format!("append --topic {topic} --key {step} --context seen {step}")).await.succeeds();
    }
    let read = run("read --topic payments,orders --group both --json").await.json();
    assert_eq!(String::from_iter(read.iter().map(|entry| entry["data"].as_str().unwrap())), "012345");
    run("append --shard payments/5 late").await.succeeds();
    let described = run("group describe both").await.succeeds();
    assert!(described.contains("payments/5\t") && described.ends_with("no member\tlag 1\n"), "{described}");
    run("read --topic orders --group both").await.fails(1, "orders,payments");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_finds_the_entry_that_stops_a_group_passes_it_and_goes_back() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    let read = async |more: &str| {
        let entries = run(&format!("read --topic orders --json {more}")).await.json();
        String::from_iter(entries.iter().map(|entry| entry["data"].as_str().unwrap()))
    };
    run("topic create orders --shards 1").await.succeeds();
    let stamps = rig.shell.feed("append --topic orders", b"a\nb\nc\nd\ne\n").await.succeeds();
    let stamps = Vec::from_iter(stamps.lines());
    assert_eq!([read("--limit 2 --bookmark mark").await, read("--bookmark mark").await], ["ab", "cde"]);
    assert_eq!(read("--group billing --no-commit").await, "abcde");
    assert_eq!(run("group list").await.succeeds(), "");
    assert_eq!(read("--group billing --limit 2").await, "ab");
    let described = run("group describe billing").await.succeeds();
    assert!(described.contains(&format!("place {}\tnext {}\t", stamps[1], stamps[2])), "{described}");

    run(&format!("group skip billing {}", stamps[3])).await.succeeds();
    assert!(run(&format!("group skip billing {}", stamps[0])).await.stderr.contains("already passed"));
    run("group skip billing 1.1.0.0").await.fails(1, "no entry with the stamp");
    run("group skip billing soon").await.fails(2, "stamp");
    assert_eq!(read("--group billing --no-commit --limit 2").await, "ce");
    assert_eq!([read("--group billing").await, read("--group billing").await], ["ce", ""]);

    let mut follower = rig.shell.spawn("read --topic orders --group billing --follow");
    until("its host", async || run("group describe billing").await.stdout.contains("(pid ")).await;
    run(&format!("group reset billing --to {}", stamps[3])).await.succeeds();
    assert!(follower.line().await.unwrap().ends_with('d') && follower.line().await.unwrap().ends_with('e'));
    run("group reset nobody --to end").await.fails(1, "no group called nobody");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_takes_over_from_a_paused_process() {
    let rig = Rig::one_region(|_| {}).await;
    rig.shell.run("topic create orders --shards 4").await.succeeds();
    let follow = || rig.shell.spawn("read --topic orders --group billing --order per-key --follow");
    let (paused, mut heir) = (follow(), follow());
    let shares = async || {
        Some(
            rig.client(EAST)
                .describe_group("billing")
                .await
                .ok()?
                .members
                .iter()
                .map(|it| it.shards.len())
                .collect(),
        )
    };
    until("the shards to be shared", async || shares().await == Some(vec![2, 2])).await;
    paused.signal(Signal::STOP);
    let lines: String = (0..20).map(|number| format!("{number}\n")).collect();
    rig.shell.feed("append --topic orders", lines.as_bytes()).await.succeeds();
    let mut seen = BTreeSet::new();
    while seen.len() < 20 {
        assert!(seen.insert(heir.line().await.unwrap()));
    }
    paused.signal(Signal::CONT);
    until("the shards to be shared again", async || shares().await == Some(vec![2, 2])).await;
    heir.signal(Signal::INT);
    assert_eq!((heir.status().await, lag(rig.client(EAST)).await), (Some(0), 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_warns_of_a_group_that_a_trim_has_overtaken_in_its_own_region() {
    let rig = Rig::three_regions(|_| {}).await;
    let run = async |words| rig.shell.run(words).await;
    run("topic create orders --shards 1").await.succeeds();
    run("read --topic orders --group billing").await.succeeds();
    run("append --topic orders order").await.succeeds();
    run("read --topic orders --bookmark end").await.succeeds();
    run("trim --topic orders --before end").await.succeeds();
    until("central to have the group and the order", async || lag(rig.client(CENTRAL)).await == 1).await;

    let advice = "reset the group to `oldest`";
    until("the trim to apply", async || run("group describe billing").await.stderr.contains(advice)).await;
    let is_shown = |status: &str| {
        status.contains("billing reads orders") && status.contains("group billing cannot go on in east")
    };
    until("status to warn", async || is_shown(&run("status").await.stdout)).await;

    run("group reset billing --to beginning").await.fails(1, "trim");
    run("group reset billing --to oldest").await.succeeds();
    run("read --topic orders --group billing").await.succeeds();
    run("group delete billing").await.succeeds();
    run("read --topic orders --group billing --from oldest").await.succeeds();
    assert!(!run("status").await.stdout.contains("cannot go on"));
}

/// BUG-349, BUG-1608 and BUG-1609.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_command_line_says_who_stands_by_counts_a_long_lag_and_ignores_no_start() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words| rig.shell.run(words).await;
    run("topic create orders --shards 1").await.succeeds();
    run("read --topic orders --group billing --from oldest").await.succeeds();
    run("read --topic orders --group billing --from oldest").await.fails(1, "--from");
    run("read --topic orders --group billing --last 1").await.fails(1, "--last");
    run("read --topic orders --group billing --order per-key").await.fails(1, "keeps the order `causal`");

    let mut members = [(); 2].map(|()| rig.shell.spawn("read --topic orders --group billing --follow"));
    until("a standby", async || run("group describe billing").await.stdout.contains("is standing by")).await;
    assert!(run("read --topic orders --group billing").await.stderr.contains("standing by"));
    for member in &mut members {
        member.signal(Signal::INT);
        member.status().await;
    }
    let orders = format!("{}\n", "x".repeat(1000)).repeat(10_000);
    rig.shell.feed("append --topic orders", orders.as_bytes()).await.succeeds();
    assert!(run("group describe billing").await.succeeds().contains("\tlag 10000\n"));
}

/// BUG-1604.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_group_works_in_one_region_through_a_split_a_forced_move_a_kill_and_a_retirement() {
    let mut rig = Rig::three_regions(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    let follow =
        |region| rig.shell.spawn(&format!("read --topic orders --group billing --follow --region {region}"));
    run("topic create orders --shards 4").await.succeeds();
    let mut eastern = follow("east");
    let is_settled = async || rig.client(FAR).describe_group("billing").await.is_ok_and(|it| !it.is_moving);
    until("far to have the group", is_settled).await;
    [CENTRAL, FAR].into_iter().for_each(|region| rig.split(EAST, region));
    let mut distant = follow("far");
    run("append --topic orders first").await.succeeds();
    assert!(eastern.line().await.unwrap().ends_with("first"));
    run("group move billing --region far").await.fails(1, "--force");
    run("group move billing --region far --force").await.succeeds();
    run("append --topic orders second --region far").await.succeeds();
    assert!(distant.line().await.unwrap().ends_with("second"));
    until("a warning", async || run("status").await.stdout.contains("works in east and far at once")).await;

    distant.signal(Signal::STOP);
    eastern.signal(Signal::STOP);
    rig.apply(sennit_lab::cluster::Fault::Heal);
    until("the repeats to be named", async || {
        run("status").await.stdout.contains("may have been done twice")
    })
    .await;
    distant.signal(Signal::KILL);
    until("east to have far's commit", async || {
        run("group describe billing")
            .await
            .stdout
            .contains("lag is 0 entries and 0.0 s; order causal; works in far")
    })
    .await;
    eastern.signal(Signal::CONT);
    let is_home = async |region| {
        rig.client(region).describe_group("billing").await.is_ok_and(|it| it.is_home() && !it.is_moving)
    };
    until("east to take the group back", async || is_home(EAST).await).await;
    run("group move billing --region far").await.succeeds();
    run("append --topic orders third").await.succeeds();
    run("read --topic orders --group billing").await.fails(1, "the group is with far");
    assert_eq!(lag(rig.client(EAST)).await, 1);

    rig.destroy(FAR);
    rig.shell.run("admin retire far --yes --accept-loss").await.succeeds();
    // A member that wakes may print an entry before it learns that it was replaced.
    while !eastern.line().await.unwrap().ends_with("third") {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_that_are_described_together_look_as_each_does_alone() {
    let rig = Rig::one_region(|_| {}).await;
    let (client, session) = (rig.client(EAST), rig.client(EAST).session());
    let orders = client.create_topic("orders", 3).await.unwrap();
    rig.shell
        .feed("append --topic orders", String::from_iter((0..99).map(|it| format!("{it}\n"))).as_bytes())
        .await
        .succeeds();
    let mut members = Vec::new();
    for commits in [0, 1, 2, 3, 4, 5, 6, 7, 70] {
        let mut member =
            session.join_group(&format!("g{commits}"), &orders, GroupOptions::default()).await.unwrap();
        for _ in 0..commits {
            member.next().await.unwrap().unwrap();
            member.commit().await.unwrap();
        }
        members.push(member);
    }
    members[3].leave().await;
    client.delete_group("g3").await.unwrap();
    let together = rig.shell.run("group describe --all --json").await.json();
    assert_eq!((together.len(), &together[7]["lag_entries"]), (8, &json!(29)));
    for group in together {
        let alone = json!(client.describe_group(group["name"].as_str().unwrap()).await.unwrap());
        assert!(
            ["members", "shards", "bookmark"].iter().all(|field| group[field] == alone[field]),
            "{group} {alone}"
        );
    }
}
