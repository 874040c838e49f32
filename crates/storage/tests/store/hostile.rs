//! Arbitrary bytes under correct checksums, so that they reach the decoders behind the checksums.

use std::time::Duration;

use fastrand::Rng;
use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

fn number_at(bytes: &[u8], at: usize) -> usize {
    take_u32(&mut &bytes[at..]).unwrap() as usize
}

fn put_checksum(bytes: &mut [u8], at: usize, of: std::ops::Range<usize>) {
    let sum = checksum(&bytes[of]);
    bytes[at..at + 4].copy_from_slice(&sum.to_le_bytes());
}

fn scramble(bytes: &mut [u8], random: &mut Rng) {
    if let Some(start) = random.choice(0..bytes.len()) {
        let (length, byte) =
            ([1, 1, 2, 9, 200][random.usize(..5)], random.choice([Some(0), Some(0xff), None, None]));
        bytes[start..].iter_mut().take(length).for_each(|old| *old = byte.flatten().unwrap_or(random.u8(..)));
    }
}

fn forge_blobs(bytes: &mut [u8], random: &mut Rng) {
    let mut at = 0;
    while at < bytes.len() {
        let end = at + 8 + number_at(bytes, at + 4);
        if random.u8(..12) == 0 {
            scramble(&mut bytes[at + 8..end], random);
            put_checksum(bytes, at, at + 4..end);
        }
        at = end;
    }
}

fn forge_items(bytes: &mut [u8], salt: u64, random: &mut Rng) {
    let mut at = 0;
    while at + 16 < bytes.len() {
        if bytes[at] == 0 {
            at = (at + 1).next_multiple_of(4096);
            continue;
        }
        let body = at + 16..at + 16 + number_at(bytes, at + 4);
        if random.u8(..12) == 0 {
            if bytes[at] != 3 && random.bool() {
                let header = body.start + 8..body.start + 8 + number_at(bytes, body.start + 4);
                scramble(&mut bytes[header.clone()], random);
                put_checksum(bytes, body.start, header);
            } else {
                scramble(&mut bytes[body.clone()], random);
            }
            put_checksum(bytes, at + 8, body.clone());
            let salted = [&bytes[at..at + 12], &salt.to_le_bytes(), &(at as u64).to_le_bytes()].concat();
            bytes[at + 12..at + 16].copy_from_slice(&checksum(&salted).to_le_bytes());
        }
        at = body.end;
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_forged_folder_never_causes_a_panic_or_a_hang() {
    let options =
        Options { retain_bytes: Some(160 << 10), retain_age: Some(Duration::from_secs(8)), ..compacting() };
    let mut whole = Rig::new(Options { compact_after: None, ..options.clone() });
    for index in (1..90).step_by(3) {
        whole.fill(LOCAL, index..=index + 2);
        whole.fill(REMOTE, index / 3 + 1..=index / 3 + 1);
    }
    whole.trim(LOCAL, 60);
    whole.trim(REMOTE, 20);
    whole.store.install(LANE, *record(LOCAL, 99).stream_state(), "state".into());
    whole.fill(LOCAL, 100..=101);
    let files: Vec<_> = whole.files("").into_iter().map(|name| (whole.contents(&name), name)).collect();

    for seed in 0..std::env::var("SENNIT_STORAGE_SEEDS").map_or(2000, |text| text.parse().unwrap()) {
        let (disk, mut random) = (whole.disk.clone(), Rng::with_seed(seed));
        for (mut bytes, name) in files.iter().cloned() {
            match name.strip_suffix(".log").and_then(|stem| stem.split_once('-')) {
                Some((_, salt)) => {
                    forge_items(&mut bytes, u64::from_str_radix(salt, 16).unwrap(), &mut random)
                }
                None if name.ends_with(".ballast") => continue,
                None => forge_blobs(&mut bytes, &mut random),
            }
            disk.write_at(&name, 0, &bytes).unwrap();
        }
        let Ok((mut store, recovered)) = Store::open(&disk, IDENTITY, options.clone(), seed, 0) else {
            continue;
        };
        store.checkpoint(states(&store));
        let mut rig =
            Rig { disk, store, recovered, options: options.clone(), wall_ms: 0, shipped: whole.shipped };
        for elapsed_ms in [100, 100, 10_000] {
            for stream in [LOCAL, REMOTE] {
                let seek = Seek { after: clock(stream, random.u64(..100)), ..from(random.u64(..100)) };
                for want in
                    [Want::Chunks(only(0)), Want::Chunks(Selection::All), Want::Records { until: 200 }]
                {
                    rig.ask(stream, seek, want, 1 << 20);
                }
                rig.gaps(stream);
                rig.store.sample_sizes(REMOTE, Stamp::MAX, &[]);
                rig.trim(stream, elapsed_ms);
            }
            rig.pass(elapsed_ms);
        }
    }
}
