//! Three regions grow from 3 nodes and 3 lanes, while clients append in every way that a split must keep right.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use sennit::{
    Client, Conditions, Entry, GroupOptions, GroupOrder, NewEntry, ProducerId, RecordSequence, Run, ShardSet,
    Start, Topic, Until,
};
use tokio::task::JoinSet;

use crate::rig::{CENTRAL, EAST, FAR, Rig, until};

const GROWN: u16 = 12;
const TOPIC_SHARDS: u32 = 24;
const KEYS: u64 = 37;
const PAUSE: Duration = Duration::from_millis(10);

/// A program in east. It appends the numbers from 0 to a topic of its own, and returns how many.
#[derive(Clone)]
struct Program {
    client: Client,
    topic: Topic,
    is_stopping: Arc<AtomicBool>,
    longest_wait_ms: Arc<AtomicU64>,
}

fn key(number: u64) -> String {
    (number % KEYS).to_string()
}

fn entry(number: u64) -> NewEntry<String> {
    NewEntry::new(number.to_string()).key(key(number))
}

async fn read(client: &Client, set: impl Into<ShardSet>) -> Vec<Entry> {
    let (mut reader, mut all) =
        (client.session().read([set], Start::Beginning, Until::End).await.unwrap(), Vec::new());
    while let Some(batch) = reader.next_batch().await {
        all.extend(batch.unwrap());
    }
    all
}

#[track_caller]
fn assert_each_once_in_key_order(entries: &[Entry], count: u64, name: &str) {
    let words = entries.iter().flat_map(|entry| str::from_utf8(&entry.data).unwrap().split_whitespace());
    let mut numbers = Vec::from_iter(words.map(|word| word.parse::<u64>().unwrap()));
    numbers.sort_by_key(|number| number % KEYS);
    let wanted = (0..KEYS).flat_map(|key| (key..count).step_by(KEYS as usize));
    assert!(numbers.iter().copied().eq(wanted), "{name} has {numbers:?}, after {count} appends");
}

impl Program {
    async fn goes_on(&self) -> bool {
        tokio::time::sleep(PAUSE).await;
        !self.is_stopping.load(Ordering::Relaxed)
    }

    async fn timed<T>(&self, append: impl Future<Output = T>) -> T {
        let (began, outcome) = (Instant::now(), append.await);
        self.longest_wait_ms.fetch_max(began.elapsed().as_millis() as u64, Ordering::Relaxed);
        outcome
    }

    /// Sends each batch again, some rounds later.
    async fn send_keyed_batches(self) -> u64 {
        const LENGTH: u64 = 20;
        let (session, mut sent) = (self.client.session(), Vec::new());
        let entries = |batch: usize| Vec::from_iter((0..LENGTH).map(|it| entry(batch as u64 * LENGTH + it)));
        while self.goes_on().await {
            let key = self.client.new_key();
            let stamps =
                self.timed(session.append_batch(Some(&key), [&self.topic], &entries(sent.len()))).await;
            sent.push((key, stamps.unwrap()));
            let earlier = sent.len().saturating_sub(1 + fastrand::usize(..100));
            let (key, stamps) = &sent[earlier];
            assert_eq!(
                session.append_batch(Some(key), [&self.topic], &entries(earlier)).await.unwrap(),
                *stamps
            );
        }
        sent.len() as u64 * LENGTH
    }

    /// Each guard is from before its key's last append, which must refuse it, and then from after.
    async fn append_under_guards(self) -> u64 {
        let (session, mut bookmarks) = (self.client.session(), Vec::new());
        while self.goes_on().await {
            let number = bookmarks.len() as u64;
            let guard = |bookmark| Conditions::new().tag(key(number)).unless_changed(bookmark);
            if let Some(stale) = number.checked_sub(KEYS).map(|it| guard(&bookmarks[it as usize])) {
                let refusal =
                    session.append_if([&self.topic], entry(number), &stale).await.unwrap_err().refusal();
                assert!(refusal.and_then(sennit::Refusal::conflict).is_some(), "{refusal:?}");
            }
            let end =
                session.read([self.topic.key(key(number))], Start::End, Until::End).await.unwrap().bookmark();
            self.timed(session.append_if([&self.topic], entry(number), &guard(&end))).await.unwrap();
            bookmarks.push(end);
        }
        bookmarks.len() as u64
    }

    /// An idempotent producer, which repeats each shard's last run before its next, and checks its offsets.
    async fn produce(self) -> u64 {
        let (session, mut number) = (self.client.session(), 0);
        let mut on_shards = vec![Vec::new(); TOPIC_SHARDS as usize];
        while self.goes_on().await {
            let shard = self.topic.locate(key(number).as_bytes()).here;
            let (sent, sequence) = (&mut on_shards[shard.number() as usize], |first| RecordSequence {
                producer: ProducerId(1),
                epoch: 0,
                first,
            });
            if let Some(last) = sent.last() {
                assert!(session.append_run(Run::clone(last)).await.unwrap().is_repeat);
            }
            let mut run = Run::new(shard).sequenced(sequence(sent.len() as u32));
            assert_eq!(run.push(&entry(number)), Ok(true));
            let receipt = self.timed(session.append_run(run.clone())).await.unwrap();
            assert_eq!(
                (receipt.is_repeat, session.offset_of_run(&receipt).await),
                (false, Ok(Some(sent.len() as u64)))
            );
            sent.push(run);
            number += 1;
        }
        number
    }

    /// Opens its name again and again, with appends in flight, and sends what is missing.
    async fn write_by_name(self) -> u64 {
        let mut count = 0;
        loop {
            let (writer, goes_on) = (self.client.writer("till").await.unwrap(), self.goes_on().await);
            let (from, mut pending) = (count - count.min(KEYS), Vec::new());
            count += if goes_on { KEYS } else { 0 };
            for number in from..count {
                if !writer.was_committed(number + 1, [self.topic.key(key(number))]).unwrap() {
                    pending.push((number, writer.submit(number + 1, [&self.topic], entry(number)).await));
                }
            }
            for (_, pending) in
                pending.into_iter().filter(|(number, _)| !goes_on || *number < count - KEYS / 2)
            {
                self.timed(pending).await.unwrap();
            }
            if !goes_on {
                return count;
            }
        }
    }
}

/// Copies the numbers to another topic, exactly once.
async fn work_in_group(client: Client, from: Topic, to: Topic) {
    let options = GroupOptions { order: Some(GroupOrder::PerKey), ..GroupOptions::default() };
    let mut member = client.session().join_group("copy", &from, options).await.unwrap();
    while let Some(batch) = member.next_batch(100).await {
        let Ok(entries) = batch else { continue };
        let words = Vec::from_iter(entries.iter().map(|it| str::from_utf8(&it.data).unwrap()));
        member.commit_with([&to], words.join(" ")).await.ok();
    }
}

/// Returns the longest that any of the programs' appends waited while the lanes split.
async fn grow_under_load(with_kills: bool) -> Duration {
    let rig = Rig::three_regions(|plan| {
        (plan.nodes, plan.lanes, plan.spare_links) = (3, Some(3), usize::from(GROWN - 3))
    })
    .await
    .loaded()
    .await;
    let client = rig.client(EAST).clone();
    let (is_stopping, longest_wait_ms) = (Arc::<AtomicBool>::default(), Arc::<AtomicU64>::default());
    let (mut programs, mut members) = (Vec::new(), JoinSet::new());
    for name in ["batches", "guards", "producer", "writer"] {
        let topic = client.create_topic(name, TOPIC_SHARDS).await.unwrap();
        let (client, is_stopping, longest_wait_ms) =
            (client.clone(), is_stopping.clone(), longest_wait_ms.clone());
        let program = Program { client, topic, is_stopping, longest_wait_ms };
        programs.push((
            name,
            match name {
                "batches" => tokio::spawn(program.send_keyed_batches()),
                "guards" => tokio::spawn(program.append_under_guards()),
                "producer" => tokio::spawn(program.produce()),
                _ => tokio::spawn(program.write_by_name()),
            },
        ));
    }
    let (batches, copies) =
        (client.topic("batches").await.unwrap(), client.create_topic("copies", 1).await.unwrap());
    for _ in 0..2 {
        members.spawn(work_in_group(
            Client::connect(rig.options(EAST)).await.unwrap(),
            batches.clone(),
            copies.clone(),
        ));
    }
    // A node for each lane would starve a small machine.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for region in [EAST, CENTRAL, FAR].repeat((cores / 2).clamp(5, GROWN.into()) - 3) {
        rig.cluster.add_node(&rig.name(region)).unwrap();
    }
    rig.shell.run("status --wait 50").await.succeeds();
    rig.progress().await;

    longest_wait_ms.store(0, Ordering::Relaxed);
    let mut grow = rig.shell.spawn(&format!("admin grow --lanes {GROWN} --yes"));
    for lanes in [4, 7].into_iter().filter(|_| with_kills) {
        until("a split", async || client.layout().lanes_in(EAST) >= lanes).await;
        let victim = rig.view(EAST).await.replicas(sennit_wire::Lane(lanes))[0].clone();
        rig.restart(&victim);
    }
    assert_eq!(grow.status().await, Some(0));
    rig.progress().await;
    let longest_wait = Duration::from_millis(longest_wait_ms.load(Ordering::Relaxed));

    tokio::time::sleep(Duration::from_secs(2)).await;
    is_stopping.store(true, Ordering::Relaxed);
    for (name, program) in programs {
        let (count, topic) = (program.await.unwrap(), client.topic(name).await.unwrap());
        let entries = read(&client, &topic).await;
        assert_each_once_in_key_order(&entries, count, name);
        let lanes =
            BTreeSet::from_iter(entries.iter().map(|it| client.layout().lane_at(it.shards()[0], it.stamp)));
        assert!(lanes.len() > 6, "{name} has used only {lanes:?}");
        let theirs = rig.client(FAR).topic(name).await.unwrap();
        until("far to catch up", async || read(rig.client(FAR), &theirs).await.len() == entries.len()).await;
        assert!(
            read(rig.client(FAR), &theirs)
                .await
                .iter()
                .map(|it| it.stamp)
                .eq(entries.iter().map(|it| it.stamp))
        );
        if name == "batches" {
            let copied = async || read(&client, &copies).await;
            let words = |entries: Vec<Entry>| {
                entries.iter().map(|it| it.data.split(|it| *it == b' ').count() as u64).sum::<u64>()
            };
            until("the group to catch up", async || words(copied().await) >= count).await;
            assert_each_once_in_key_order(&copied().await, count, "the group");
        }
    }
    assert!(members.try_join_next().is_none(), "a member has ended");
    members.abort_all();
    rig.finish().await;
    longest_wait
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_cluster_grows_under_every_kind_of_append() {
    println!("the longest wait was {:?}", grow_under_load(false).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_cluster_grows_while_its_new_heads_are_killed() {
    grow_under_load(true).await;
}
