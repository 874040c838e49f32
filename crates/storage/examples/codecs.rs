//! Times codecs on the frames that a segment's records would give: `codecs SEGMENT bench|orders|hex`.
use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::*;
use zstd::zstd_safe::CParameter as P;

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let file = Bytes::from(std::fs::read(&args[1]).unwrap());
    let (mut at, mut streams, mut entries) = (0, BTreeMap::<Stream, Vec<Record>>::new(), 0.0);
    let (mut r, mut total, mut nchunks, mut nrec) = (fastrand::Rng::with_seed(1), 0, 0, 0);
    let prose = std::fs::read(args.get(3).map_or("README.md", |it| it)).unwrap();
    while at + 16 < file.len() && total < 30 << 20 {
        let word = |at: usize| u32::from_le_bytes(file[at..at + 4].try_into().unwrap()) as usize;
        let (kind, len) = (word(at) & 0xff, word(at + 4));
        if kind == 0 || 4096 - at % 4096 < 16 && kind > 4 {
            at = (at + 1).next_multiple_of(4096);
            continue;
        }
        if kind <= 2 && at > file.len() / 3 {
            let record = Record::parse(file.slice(at + 16..at + 16 + len)).unwrap();
            let mut b = ChunksBuilder::compressing();
            for c in record.chunks().filter(|c| !c.shard.is_reserved()) {
                nchunks += 1;
                for e in c.entries().flatten() {
                    entries += 1.0;
                    let data: Vec<u8> = match &args[2][..] {
                        "orders" => format!(r#"{{"order_id":"{:016x}","event":"order_placed","account":"acct-{:06}","symbol":"KST-{:03}","side":"{}","type":"{}","quantity":{},"price_cents":{},"currency":"EUR","placed_ms":{}}}"#, r.u64(..), r.u32(..1000000), c.shard.0, ["buy","sell"][r.usize(..2)], ["limit","market","stop"][r.usize(..3)], r.u32(1..500), 10000 + r.u32(..2000), e.time_ms).into(),
                        "hex" => format!("{:200}", format!(r#"{{"order": "{:032x}", "buyer": {}, "currency": "EUR", "seller": {}, "cents": {}, "status": "accepted", "trace": "{:032x}"}}"#, r.u128(..), r.u32(..10000000), r.u32(..100000), r.u32(..1000000), r.u128(..))).into(),
                        "text" => { let at = r.usize(..prose.len() - e.data.len()); prose[at..at + e.data.len()].to_vec() }
                        _ => e.data.to_vec(),
                    };
                    b.add(c.shard, e.stamp, e.atomic.map(|it| *it), data.into());
                }
            }
            let record = Record::build(record.header().clone(), &[], &mut b);
            total += record.plain_bytes();
            nrec += 1;
            streams.entry(record.header().stream).or_default().push(record);
        }
        at += 16 + len;
    }
    println!("{entries} entries, {nchunks} chunks, {nrec} records, {} streams", streams.len());
    let frames = |expand: bool, block: usize, frame: usize| {
        let mut out = Vec::<Vec<u8>>::new();
        for records in streams.values() {
            let (mut by, mut bytes) = (BTreeMap::<Shard, (Vec<u8>, usize)>::new(), 0);
            for record in records {
                for c in record.chunks() {
                    let (o, plain) = by.entry(c.shard).or_default();
                    *plain += c.bytes.len() + c.saved_bytes();
                    if expand { c.expand_into(o).unwrap() } else { o.extend(c.parts().entries) }
                }
                bytes += record.plain_bytes();
                if bytes > block || record == records.last().unwrap() {
                    let (mut f, mut n) = (Vec::new(), 0);
                    for (s, plain) in std::mem::take(&mut by).into_values() {
                        if n > 0 && n + plain > frame {
                            out.push(std::mem::take(&mut f));
                            n = 0;
                        }
                        f.extend(s);
                        n += plain;
                    }
                    out.push(f);
                    bytes = 0;
                }
            }
        }
        out
    };
    let mut buf = vec![0; 4 << 20];
    let mut trials = Vec::new();
    for (expand, frame) in [(true, 16), (true, 32), (false, 16)] {
        let fs = std::rc::Rc::new(frames(expand, 256 << 10, frame << 10));
        println!("expanded {expand}: {:.1} B", fs.iter().map(Vec::len).sum::<usize>() as f64 / entries);
        for (level, huff, mm, h) in [
            (1, true, 0, 0),
            (1, true, 7, 11),
            (-2, true, 7, 11),
            (-3, true, 7, 11),
            (-3, true, 6, 11),
            (-3, true, 7, 9),
            (-3, true, 6, 0),
            (-3, true, 7, 0),
            (-2, true, 6, 0),
            (-4, true, 7, 11),
            (-5, true, 7, 11),
            (-5, true, 5, 11),
            (-3, false, 7, 11),
            (-5, false, 7, 11),
        ] {
            if (expand, frame) != (true, 16) && !(level == 1 && mm == 0 || level == -3 && mm == 7 && h == 11)
            {
                continue;
            }
            let mut z = zstd::bulk::Compressor::new(level).unwrap();
            use zstd::zstd_safe::ParamSwitch::*;
            for p in [
                P::LiteralCompressionMode(if huff { Enable } else { Disable }),
                P::MinMatch(mm),
                P::HashLog(h),
            ] {
                z.set_parameter(p).unwrap()
            }
            let packed: Vec<_> = fs.iter().map(|f| z.compress(f).unwrap()).collect();
            trials.push((
                format!(
                    "{} {frame}K {level} {} mm{mm} h{h}",
                    if expand { "plain" } else { "lz4" },
                    if huff { "huff" } else { "raw" }
                ),
                fs.clone(),
                z,
                packed,
                0.0,
                0.0,
            ));
        }
    }
    let mut u = zstd::bulk::Decompressor::new().unwrap();
    // In turn, on a twentieth of the frames at a time, so that a busy machine slows all alike.
    for part in (0..20).cycle().take(60) {
        for (_, fs, z, packed, c, d) in &mut trials {
            let range = fs.len() * part / 20..fs.len() * (part + 1) / 20;
            let t = cpu_ns();
            fs[range.clone()].iter().for_each(|f| drop(z.compress_to_buffer(f, &mut buf[..])));
            let t2 = cpu_ns();
            packed[range].iter().for_each(|f| drop(u.decompress_to_buffer(f, &mut buf[..])));
            (*c, *d) = (*c + (t2 - t) / 3.0 / entries, *d + (cpu_ns() - t2) / 3.0 / entries);
        }
    }
    for (name, _, _, packed, c, d) in trials {
        println!(
            "{name}: {:.1} B, {c:.0}, back {d:.0}",
            packed.iter().map(Vec::len).sum::<usize>() as f64 / entries
        );
    }
}

fn cpu_ns() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}
