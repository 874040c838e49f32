//! Compacts a copy of a real node's folder on one thread. It says what that costs, and what reading the result does.
//!
//! ```text
//! cargo run --release -p sennit-storage --example recompact -- COPY_OF_A_DATA_FOLDER
//! ```

use std::error::Error;
use std::fs;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use sennit_storage::*;
use sennit_wire::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn cpu_ns() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn bytes_of(disk: &FileDisk, suffix: &str) -> f64 {
    disk.list().unwrap().iter().filter(|it| it.0.ends_with(suffix)).map(|it| it.1 as f64).sum()
}

fn main() -> Result<(), Box<dyn Error>> {
    let folder = std::env::args().nth(1).ok_or("give a folder")?;
    let folder = Path::new(&folder);
    let (_, identity) =
        <(u32, Identity)>::from_bytes(Bytes::from(fs::read(folder.join("identity"))?).slice(8..))?;
    let (disk, mut scratch) = (FileDisk::open(folder)?, Scratch::default());
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let (mut store, _) = Store::open(&disk, identity, Options::default(), 1, now)?;
    let streams = Vec::from_iter((0..3).flat_map(|origin| {
        identity.layout.data_lanes().map(move |lane| Stream { lane, origin: Origin(origin) })
    }));
    let entries: u64 = streams.iter().map(|it| store.tip(*it).entries).sum();
    let (entries, before, mut ns) =
        (entries as f64, bytes_of(&disk, ".log") + bytes_of(&disk, ".index"), 0.0);
    for second in 0..90 {
        store.maintain(now + 1000 * second, &EpochVector::default());
        store.pause_compaction(second < 45);
        fs::write("/proc/thread-self/comm", if (45..89).contains(&second) { "compact" } else { "other" })?;
        loop {
            if store.wants_checkpoint() {
                store.checkpoint(identity.layout.all_lanes().map(|lane| (lane, Bytes::new())).collect());
            }
            let Some(job) = store.poll_job() else { break };
            let (began, moved) = (cpu_ns(), store.compaction_bytes());
            store.handle_done(job.run(&disk, &mut scratch))?;
            ns += if store.compaction_bytes() > moved { cpu_ns() - began } else { 0.0 };
        }
        if second == 44 {
            for entry in fs::read_dir(folder)? {
                let file = fs::File::open(entry?.path())?;
                file.sync_all()?;
                rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            }
        }
    }
    let after = bytes_of(&disk, ".log") + bytes_of(&disk, ".index") + bytes_of(&disk, ".pack");
    print!(
        "{:.1}M entries, {:.1} B -> {:.1} B, {:.0} ns;",
        entries / 1e6,
        before / entries,
        after / entries,
        ns / entries
    );
    if std::env::var("NO_READS").is_ok() {
        return Ok(());
    }
    let last = u64::from(identity.layout.shards) - 1;
    for (name, selection) in [
        ("all", Selection::All),
        ("hot", Selection::Only(vec![Shard(0)])),
        ("warm", Selection::Only(vec![Shard(last.min(20))])),
        ("cold", Selection::Only(vec![Shard(last)])),
    ] {
        fs::write("/proc/thread-self/comm", name)?;
        let (mut ns, mut bytes) = (0.0, 0);
        for &stream in &streams {
            let mut from = 1;
            while from <= store.tip(stream).position.index {
                let (seek, want) = (Seek { from, ..Seek::default() }, Want::Chunks(selection.clone()));
                let began = cpu_ns();
                store.find(Query { stream, seek, want, max_bytes: 512 << 10, last_epoch: None });
                let Some(job) = store.poll_job() else { break };
                let Some((_, Answer::Page(page))) = store.handle_done(job.run(&disk, &mut scratch))? else {
                    break;
                };
                ns += cpu_ns() - began;
                (from, bytes) = (page.next_after(from), bytes + page.bytes());
            }
        }
        print!(" {name} {:.1} MB {:.1} ms;", bytes as f64 / 1e6, ns / 1e6);
    }
    println!();
    Ok(())
}
