//! Appends to a local cluster with default settings, waits a minute, and says what its disks keep and how fast
//! that replays from outside every cache.
//!
//! ```text
//! cargo build --release
//! cargo run --release -p sennit-lab --example history -- target/release/sennit FOLDER REGIONS RATE SECONDS random|json
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::error::Error;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use fastrand::Rng;
use sennit::{Client, ClientOptions, Start, Until};
use sennit_lab::cluster::{LocalCluster, Plan};

const SHARDS: u32 = 400;
const REPLICAS: u64 = 3;
const ENTRY_BYTES: usize = 200;
const RUNS: usize = 3;

/// Some entries: how many, their size, and a sum over their first bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Tally {
    entries: u64,
    bytes: u64,
    sum: u64,
}

impl Tally {
    fn add(&mut self, data: &[u8]) {
        (self.entries, self.bytes) = (self.entries + 1, self.bytes + data.len() as u64);
        self.sum =
            self.sum.wrapping_add(data[12..].first_chunk().map_or(0, |word| u64::from_le_bytes(*word)));
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [binary, folder, regions, rate, seconds, kind] = &arguments[..] else {
        return Err(
            "give the program, a folder, regions, appends a second, seconds, and random or json".into()
        );
    };
    let folder = tempfile::tempdir_in(folder)?;
    let mut plan = Plan::new(fs::canonicalize(binary)?, folder.path());
    plan.regions.truncate(regions.parse()?);
    let cluster = LocalCluster::start(plan.clone())?;
    let client = Client::connect(ClientOptions::from_file(cluster.cluster_file())?).await?;
    let (all, cold) = append(&client, rate.parse()?, seconds.parse()?, kind == "json").await?;

    tokio::time::sleep(Duration::from_secs(60)).await;
    let mut files = Vec::new();
    for node in cluster.nodes() {
        files.extend(fs::read_dir(&node.data)?.flatten().map(|file| file.path()));
    }
    // Ballast is set aside once, at start-up.
    files.retain(|file| file.extension().is_none_or(|kind| kind != "ballast"));
    print_sizes(&files, all.bytes * REPLICAS * plan.regions.len() as u64)?;

    drop(cluster);
    let cluster = LocalCluster::start(plan)?;
    let client = Client::connect(ClientOptions::from_file(cluster.cluster_file())?).await?;
    client.session().read(0..SHARDS, Start::End, Until::End).await?.next().await.transpose()?;
    let replays = [("all shards", 0..SHARDS, all), ("the coldest", SHARDS - 1..SHARDS, cold)];
    for (name, shards, expected) in replays.into_iter().flat_map(|it| std::iter::repeat_n(it, RUNS)) {
        files.iter().for_each(evict);
        let (began, mut tally) = (Instant::now(), Tally::default());
        let mut reader = client.session().read(shards, Start::Beginning, Until::End).await?;
        while let Some(entries) = reader.next_batch().await.transpose()? {
            entries.iter().for_each(|entry| tally.add(&entry.data));
        }
        assert_eq!(tally, expected);
        let (took, entries) = (began.elapsed().as_secs_f64(), tally.entries as f64);
        let mb_per_s = tally.bytes as f64 / 1e6 / took;
        println!(
            "replay of {name}: {entries} in {took:.3} s, {:.2} M/s, {mb_per_s:.0} MB/s",
            entries / 1e6 / took
        );
    }
    (0..RUNS).try_for_each(|_| print_bare_read(&files))
}

/// Appends at a fixed rate, with shards in Zipf's proportions. Returns all entries, and those of the last shard.
async fn append(
    client: &Client,
    rate: f64,
    seconds: f64,
    is_json: bool,
) -> Result<(Tally, Tally), Box<dyn Error>> {
    let weights = (1..=SHARDS).scan(0.0, |sum, rank| {
        *sum += 1.0 / rank as f64;
        Some(*sum)
    });
    let weights: Vec<f64> = weights.collect();
    let (session, began, mut random) = (client.session(), Instant::now(), Rng::with_seed(1));
    let (mut all, mut cold, mut pending, mut data) =
        (Tally::default(), Tally::default(), VecDeque::new(), Vec::new());
    while all.entries < (rate * seconds) as u64 {
        if all.entries as f64 > rate * began.elapsed().as_secs_f64() {
            tokio::time::sleep(Duration::from_millis(1)).await;
            continue;
        }
        let point = random.f64() * weights[weights.len() - 1];
        let shard = weights.partition_point(|sum| *sum < point) as u32;
        data.clear();
        if is_json {
            write_order(&mut data, shard, began.elapsed(), &mut random)?;
        } else {
            data.resize(ENTRY_BYTES, 0);
            random.fill(&mut data);
        }
        all.add(&data);
        (shard == SHARDS - 1).then(|| cold.add(&data));
        pending.push_back(session.submit(shard, &data).await);
        if let Some(oldest) = pending.pop_front_if(|_| all.entries > 100_000) {
            oldest.await?;
        }
    }
    futures::future::try_join_all(pending).await?;
    println!("appended {} entries, {} bytes, in {:.1?}", all.entries, all.bytes, began.elapsed());
    Ok((all, cold))
}

/// About 200 bytes, of which about 20 are entropy.
fn write_order(out: &mut Vec<u8>, shard: u32, elapsed: Duration, random: &mut Rng) -> std::io::Result<()> {
    let (order, account, quantity) = (random.u64(..), random.u32(..1_000_000), random.u32(1..500));
    let (cents, time_ms) = (10_000 + random.u32(..2000), 1_798_761_600_000 + elapsed.as_millis());
    let (side, kind) = (["buy", "sell"][random.usize(..2)], ["limit", "market", "stop"][random.usize(..3)]);
    write!(
        out,
        r#"{{"order_id":"{order:016x}","event":"order_placed","account":"acct-{account:06}","symbol":"KST-{shard:03}","side":"{side}","type":"{kind}","quantity":{quantity},"price_cents":{cents},"currency":"EUR","placed_ms":{time_ms}}}"#
    )
}

fn print_sizes(files: &[PathBuf], replicated_bytes: u64) -> Result<(), Box<dyn Error>> {
    let mut sizes = BTreeMap::new();
    for file in files {
        let kind = file.extension().or(file.file_name()).unwrap_or_default().to_string_lossy();
        *sizes.entry(kind).or_insert(0) += fs::metadata(file)?.len();
    }
    let times = |bytes: u64| bytes as f64 / replicated_bytes as f64;
    let parts: Vec<_> = sizes.iter().map(|(kind, bytes)| format!("{kind} {:.3}", times(*bytes))).collect();
    println!("each replica keeps {:.3} times the payload: {}", times(sizes.values().sum()), parts.join(", "));
    Ok(())
}

/// The control: one thread reads the same files from start to end.
fn print_bare_read(files: &[PathBuf]) -> Result<(), Box<dyn Error>> {
    files.iter().for_each(evict);
    let (began, mut buffer, mut bytes) = (Instant::now(), vec![0; 4 << 20], 0);
    for mut file in files.iter().flat_map(File::open) {
        while let length @ 1.. = file.read(&mut buffer)? {
            bytes += length;
        }
    }
    println!("a bare read of the files: {:.0} MB/s", bytes as f64 / 1e6 / began.elapsed().as_secs_f64());
    Ok(())
}

/// Drops the file from the page cache.
fn evict(_path: &PathBuf) {
    #[cfg(target_os = "linux")]
    if let Ok(file) = File::open(_path) {
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    }
}
