//! Sends keyed appends at a steady rate, and checks that the region remembers them for ten minutes.
//!
//! ```sh
//! cargo run --release -p sennit-lab --example key_soak -- .sennit/cluster.toml 10000 800
//! ```
//!
//! The arguments are a cluster file, appends a second, and seconds. One key in fifty is repeated, by
//! another client, once it is 598 s old, and must get its first stamp. A follower checks that no entry
//! comes twice. Kill nodes meanwhile, and each line shows what that cost.

use std::collections::VecDeque;
use std::error::Error;
use std::time::Duration;

use sennit::{AppendKey, Client, ClientOptions, KeyedPending, Session, Stamp, Start, Until};
use tokio::sync::mpsc;
use tokio::time::{Instant, interval};

const REPEAT_AGE: Duration = Duration::from_secs(598);
const REPEAT_EVERY: u64 = 50;
const REPORT_EVERY: Duration = Duration::from_secs(10);

struct Attempt {
    number: u64,
    due: Instant,
    /// For a repeat, the stamp that it must get.
    first: Option<Stamp>,
    pending: KeyedPending,
}

async fn submit(session: &Session, number: u64, due: Instant, first: Option<Stamp>) -> Attempt {
    let mut data = [b'.'; 200];
    data[..8].copy_from_slice(&number.to_le_bytes());
    let shard = (number % u64::from(session.client().cluster().shards)) as u32;
    let pending = session.submit_keyed(&AppendKey::undated(format!("soak-{number}")), [shard], data).await;
    Attempt { number, due, first, pending }
}

/// Returns how many entries came, once `count` have.
async fn follow(session: Session, count: u64) -> u64 {
    let shards = 0..session.client().cluster().shards;
    let mut reader = session.read(shards, Start::Oldest, Until::Forever).await.expect("the log can be read");
    let mut seen = vec![false; count as usize];
    for _ in 0..count {
        let entry = reader.next().await.expect("a follower never ends").expect("the log can be read");
        let number = u64::from_le_bytes(*entry.data.first_chunk().expect("the log was empty"));
        assert!(!std::mem::replace(&mut seen[number as usize], true), "entry {number} was appended twice");
    }
    count
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, file, rate, seconds] = &arguments[..] else {
        return Err("give a cluster file, a rate and seconds".into());
    };
    let (rate, seconds): (u64, u64) = (rate.parse()?, seconds.parse()?);
    let connect =
        async || Ok::<_, Box<dyn Error>>(Client::connect(ClientOptions::from_file(file)?).await?.session());
    let (writer, repeater) = (connect().await?, connect().await?);
    let follower = tokio::spawn(follow(connect().await?, rate * seconds));

    let (began, (attempts, mut under_way)) = (Instant::now(), mpsc::unbounded_channel());
    let repeats = attempts.downgrade();
    tokio::spawn(async move {
        let (mut number, mut beat) = (0, interval(Duration::from_millis(1)));
        while number < rate * seconds {
            let due = began + Duration::from_nanos(number * 1_000_000_000 / rate);
            if due > Instant::now() {
                beat.tick().await;
            } else {
                attempts.send(submit(&writer, number, due, None).await).expect("the receiver lives");
                number += 1;
            }
        }
    });

    let (mut acknowledged, mut latencies) = (VecDeque::new(), Vec::new());
    let (mut appended, mut repeated, mut report_at) = (0, 0, began + REPORT_EVERY);
    while let Some(Attempt { number, due, first, pending }) = under_way.recv().await {
        let stamp = pending.await.map_err(|error| format!("key {number}: {error}"))?;
        if let Some(first) = first {
            assert_eq!(stamp, first, "key {number} was forgotten");
            repeated += 1;
            continue;
        }
        appended += 1;
        latencies.push(due.elapsed());
        acknowledged.extend(number.is_multiple_of(REPEAT_EVERY).then_some((number, due, stamp)));
        while let Some(repeats) = repeats.upgrade()
            && let Some((number, due, stamp)) = acknowledged.pop_front_if(|it| it.1.elapsed() >= REPEAT_AGE)
        {
            repeats.send(submit(&repeater, number, due, Some(stamp)).await).expect("the receiver lives");
        }
        if Instant::now() >= report_at {
            latencies.sort_unstable();
            let [p50, p99, most] = [50, 99, 100].map(|share| latencies[(latencies.len() - 1) * share / 100]);
            let elapsed = began.elapsed().as_secs();
            println!(
                "{elapsed:4} s  {appended:8} appended  {repeated:6} repeated  p50 {p50:.1?}  p99 {p99:.1?}  max {most:.1?}"
            );
            latencies.clear();
            report_at += REPORT_EVERY;
        }
    }
    println!(
        "{appended} appended, {} read once each, {repeated} repeats got their first stamp",
        follower.await?
    );
    Ok(())
}
