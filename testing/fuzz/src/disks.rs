//! A real node's data folder with forged items, indexes, trims or identity: opened, read and trimmed.

use bytes::Bytes;
use fastrand::Rng;
use sennit_storage::{Disk, MemoryDisk, Query, Scratch, TrimLimit, Want};
use sennit_wire::{Epoch, EpochVector, Lane, Origin, Seek, Selection, Shard, Stream, checksum, take_u32};

use crate::{Samples, Tally, Target, cluster, mutate};

const BLOCK_BYTES: usize = 4096;
const ITEM_HEADER_BYTES: usize = 16;

/// The folder itself is about a megabyte.
const LIMIT_BYTES: usize = 16 << 20;

pub const TARGETS: &[Target] = &[Target { name: "folder", share: 1, run }];

fn run(samples: &Samples, random: &mut Rng, tally: &mut Tally) {
    let files = samples.disk.list().expect("the disk is in memory");
    let files: Vec<_> = files.into_iter().filter(|(name, _)| !name.ends_with(".ballast")).collect();
    let newest = files.iter().rfind(|(name, _)| name.ends_with(".log"));
    for _ in 0..50 {
        let disk = samples.disk.clone();
        for _ in 0..random.u8(1..4) {
            // Start-up replays only the newest segment, so that is forged most.
            let (name, length) =
                newest.filter(|_| random.bool()).or(random.choice(&files)).expect("there are files");
            let mut bytes = vec![0; *length as usize];
            disk.read_at(name, 0, &mut bytes).expect("the file is there");
            let forged = match name.strip_suffix(".log").and_then(|stem| stem.split_once('-')) {
                Some((_, salt)) => {
                    forge_items(&bytes, u64::from_str_radix(salt, 16).expect("a salt"), random)
                }
                None => mutate::sealed(&bytes, &bytes, random),
            };
            disk.create(name).and_then(|()| disk.write_at(name, 0, &forged)).expect("there is room");
        }
        tally.measure(LIMIT_BYTES, |tally| tally.count(exercise(&disk, random).is_some()));
    }
}

/// Mutates some of a segment's items, and lays them all out again under true checksums.
fn forge_items(bytes: &[u8], salt: u64, random: &mut Rng) -> Vec<u8> {
    let (mut out, mut offset) = (Vec::new(), 0);
    while let Some(mut header) = bytes.get(offset..offset + ITEM_HEADER_BYTES) {
        let (kind, length) =
            (take_u32(&mut header).unwrap_or(0), take_u32(&mut header).unwrap_or(0) as usize);
        let Some(body) = bytes[offset + ITEM_HEADER_BYTES..].get(..length).filter(|_| kind != 0) else {
            offset = (offset + 1).next_multiple_of(BLOCK_BYTES);
            out.resize(out.len().next_multiple_of(BLOCK_BYTES), 0);
            continue;
        };
        let body = if random.u8(..20) == 0 { mutate::sealed(body, body, random) } else { body.to_vec() };
        let header = [kind, body.len() as u32, checksum(&body)].map(u32::to_le_bytes).concat();
        let sum = checksum(&[&header[..], &salt.to_le_bytes(), &(out.len() as u64).to_le_bytes()].concat());
        out.extend([&header[..], &sum.to_le_bytes(), &body].concat());
        offset += ITEM_HEADER_BYTES + length;
    }
    out
}

fn exercise(disk: &MemoryDisk, random: &mut Rng) -> Option<()> {
    let (mut store, recovered) = cluster::open(0, disk)?;
    store.checkpoint(recovered.lanes.keys().map(|lane| (*lane, Bytes::new())).collect());
    let (mut shipped, mut scratch) = (EpochVector::default(), Scratch::default());
    (shipped[Origin(0)], shipped[Origin(1)]) = (Epoch(u64::MAX), Epoch(u64::MAX));
    for wall_ms in [100, 100_000] {
        for want in [
            Want::Chunks(Selection::All),
            Want::Chunks(Selection::Only(vec![Shard(1)])),
            Want::Records { until: 500 },
        ] {
            let stream = Stream { lane: Lane(random.u16(..3)), origin: Origin(random.u8(..2)) };
            let seek = Seek { from: random.u64(..=store.tip(stream).position.index), ..Seek::default() };
            store.take_trim_scan(stream).inspect(|trim| store.apply_trim(stream, trim));
            let stamp = sennit_wire::Stamp::end_of(Epoch(random.u64(..100)));
            store.request_trim_scan(stream, TrimLimit { stamp, deps: None, gaps_through: u64::MAX });
            std::hint::black_box((
                store.gaps(stream).count(),
                store.find(Query { stream, seek, want, max_bytes: 4000, last_epoch: None }),
            ));
        }
        store.maintain(wall_ms, &shipped);
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run(disk, &mut scratch)).ok()?;
        }
    }
    Some(())
}
