//! Fills a store on a real folder, on one thread and a simulated clock. It says what compaction costs, and then
//! how long start-up and replays take from outside the page cache.
//!
//! ```text
//! cargo run --release -p sennit-storage --example compaction -- FOLDER GIGABYTES random|text|zeros ENTRIES_IN_A_RECORD
//! ```

use std::error::Error;
use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use sennit_storage::*;
use sennit_wire::*;

const LAYOUT: Layout = Layout::new(400, 16, 1 << 20);
const IDENTITY: Identity =
    Identity { cluster: ClusterId(1), node: NodeId(1), origin: Origin(0), layout: LAYOUT };
const ORIGINS: u8 = 3;
const ENTRY_BYTES: usize = 200;
const RECORDS_IN_A_WRITE: u64 = 4;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if let [folder] = &arguments[..] {
        return read(folder.as_ref());
    }
    let [folder, gigabytes, kind, entries] = &arguments[..] else {
        return Err("give a folder, gigabytes, random or text or zeros, and the entries in a record".into());
    };
    let folder = tempfile::tempdir_in(folder)?;
    write(folder.path(), (gigabytes.parse::<f64>()? * 1e9) as u64, &payloads(kind), entries.parse()?)?;
    // In a process of its own, whose memory is then only that of start-up.
    std::process::Command::new(std::env::current_exe()?).arg(folder.path()).status()?;
    Ok(())
}

fn streams() -> impl Iterator<Item = Stream> {
    (0..ORIGINS)
        .flat_map(|origin| LAYOUT.data_lanes().map(move |lane| Stream { lane, origin: Origin(origin) }))
}

/// Far more than a compressor's window holds.
fn payloads(kind: &str) -> Vec<Bytes> {
    let mut random = Rng::with_seed(1);
    let payload = |_| {
        let (order, account, cents) = (random.u64(..), random.u32(..1_000_000), random.u32(..99_999));
        let mut bytes = match kind {
            "text" => {
                format!(r#"{{"order":"{order:016x}","account":{account},"price_cents":{cents}}}"#).into()
            }
            "random" => std::iter::repeat_with(|| random.u8(..)).take(ENTRY_BYTES).collect(),
            _ => Vec::new(),
        };
        bytes.resize(ENTRY_BYTES, 0);
        bytes.into()
    };
    (0..100_003).map(payload).collect()
}

fn write(folder: &Path, bytes: u64, payloads: &[Bytes], entries: u64) -> Result<(), Box<dyn Error>> {
    let (disk, mut scratch, mut compacting) = (FileDisk::open(folder)?, Scratch::default(), Duration::ZERO);
    let (mut store, _) = Store::open(&disk, IDENTITY, Options::default(), 1, 0)?;
    let mut work = |store: &mut Store, wall_ms| -> Result<(), Failure> {
        store.maintain(wall_ms, &EpochVector::default());
        loop {
            if store.wants_checkpoint() {
                store.checkpoint(LAYOUT.all_lanes().map(|lane| (lane, Bytes::new())).collect());
            }
            let Some(job) = store.poll_job() else { return Ok(()) };
            let (began, before) = (Instant::now(), store.compaction_bytes());
            store.handle_done(job.run(&disk, &mut scratch))?;
            compacting += if store.compaction_bytes() > before { began.elapsed() } else { Duration::ZERO };
        }
    };
    work(&mut store, 0)?;
    let (mut payloads, mut random, mut chunks) =
        (payloads.iter().cycle(), Rng::with_seed(2), ChunksBuilder::default());
    let records = bytes / (entries * ENTRY_BYTES as u64);
    for (number, stream) in (1..=records).zip(std::iter::repeat_with(streams).flatten()) {
        let index = store.tip(stream).position.index + 1;
        let mut clock = Stamp::new(Epoch(index), 0, stream.lane, stream.origin);
        for payload in payloads.by_ref().take(entries as usize) {
            // Of the lane's 25 shards, the last has about one entry in 1,500.
            let shard = u64::from(stream.lane.0) + 16 * (24.05f64.powf(random.f64()) as u64);
            clock = clock.plus(1);
            chunks.add(Shard(shard), clock, None, payload.clone());
        }
        let position = Position { index, ..Position::default() };
        let stream_state =
            StreamState { position, clock, newest_entry: Epoch(index), ..StreamState::default() };
        let record = Record::build(
            Header { stream, stream_state, committed: index - 1, ..Header::default() },
            &[],
            &mut chunks,
        );
        if store.stage(record.clone()) {
            store.commit_next(stream.lane, index);
        } else {
            store.add(record);
        }
        if number.is_multiple_of(RECORDS_IN_A_WRITE) {
            work(&mut store, number)?;
        }
    }
    (1..=60).try_for_each(|second| work(&mut store, records + 1000 * second))?;
    let (report, payload) = (store.report(), bytes as f64);
    let (written, kept) = (report.written_bytes as f64 / payload, report.used_bytes as f64 / payload);
    println!(
        "wrote {written:.2} times the payload, and keeps {kept:.3} times, in {} files",
        disk.list()?.len()
    );
    println!("compaction took {:.0} ns an entry", compacting.as_nanos() as f64 / (records * entries) as f64);
    Ok(())
}

fn read(folder: &Path) -> Result<(), Box<dyn Error>> {
    evict(folder)?;
    let (disk, began, mut scratch) = (FileDisk::open(folder)?, Instant::now(), Scratch::default());
    let (mut store, _) = Store::open(&disk, IDENTITY, Options::default(), 2, 0)?;
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();
    println!("start-up took {:.0?}, and {memory} of memory", began.elapsed());

    store.pause_compaction(true);
    for (name, selection) in
        [("a lane", Selection::All), ("a cold shard", Selection::Only(vec![Shard(16 * 24)]))]
    {
        evict(folder)?;
        let (began, mut bytes) = (Instant::now(), 0);
        for stream in streams().filter(|stream| stream.lane == Lane(0)) {
            let mut from = 1;
            while from <= store.tip(stream).position.index {
                let (seek, want) = (Seek { from, ..Seek::default() }, Want::Chunks(selection.clone()));
                store.find(Query { stream, seek, want, max_bytes: 512 << 10, last_epoch: None });
                let job = store.poll_job().ok_or("nothing is cached after a start-up")?;
                let Some((_, Answer::Page(page))) = store.handle_done(job.run(&disk, &mut scratch))? else {
                    return Err("a read failed".into());
                };
                (from, bytes) = (page.next_after(from), bytes + page.bytes());
            }
        }
        let (took, mb) = (began.elapsed(), bytes as f64 / 1e6);
        println!("replay of {name}: {mb:.2} MB in {took:.0?}, {:.1} MB/s", mb / took.as_secs_f64());
    }
    Ok(())
}

/// Drops the folder's files from the page cache.
fn evict(folder: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let _file = File::open(entry?.path())?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&_file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}
