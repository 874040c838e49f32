//! Times codecs on the frames that a segment's records would give: `codecs SEGMENT bench|orders|hex`.
use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use sennit_wire::*;
use zstd::zstd_safe::CParameter as P;

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let file = Bytes::from(std::fs::read(&args[1]).unwrap());
    let (mut at, mut streams, mut entries) = (0, BTreeMap::<Stream, Vec<Record>>::new(), 0.0);
    let (mut r, mut total, mut nchunks, mut nrec) = (fastrand::Rng::with_seed(1), 0, 0, 0);
    while at + 16 < file.len() && total < 30 << 20 {
        let word = |at: usize| u32::from_le_bytes(file[at..at + 4].try_into().unwrap()) as usize;
        let (kind, len) = (word(at) & 0xff, word(at + 4));
        if kind == 0 || 4096 - at % 4096 < 16 && kind > 4 { at = (at + 1).next_multiple_of(4096); continue; }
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
                        _ => e.data.to_vec(),
                    };
                    b.add(c.shard, e.stamp, e.atomic.map(|it| *it), data.into());
                }
            }
            let record = Record::build(record.header().clone(), &[], &mut b);
            total += record.plain_bytes(); nrec += 1;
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
                        if n > 0 && n + plain > frame { out.push(std::mem::take(&mut f)); n = 0; }
                        f.extend(s); n += plain;
                    }
                    out.push(f); bytes = 0;
                }
            }
        }
        out
    };
    let best = |f: &mut dyn FnMut()| (0..5).map(|_| { let t = Instant::now(); f(); t.elapsed().as_nanos() as f64 / entries }).fold(1e18, f64::min);
    let mut buf = vec![0; 4 << 20];
    for (expand, frame) in [(true, 16), (true, 64), (false, 16), (false, 64)] {
        let fs = frames(expand, 256 << 10, frame << 10);
        println!("== expanded {expand}, frames of {frame} KiB: {:.1} B", fs.iter().map(Vec::len).sum::<usize>() as f64 / entries);
        let packed: Vec<_> = fs.iter().map(|f| lz4_flex::block::compress(f)).collect();
        let c = best(&mut || fs.iter().for_each(|f| drop(lz4_flex::block::compress_into(f, &mut buf))));
        let d = best(&mut || packed.iter().for_each(|f| drop(lz4_flex::block::decompress_into(f, &mut buf))));
        println!("lz4: {:.1} B, {c:.0} ns, back {d:.0}", packed.iter().map(Vec::len).sum::<usize>() as f64 / entries);
        let huff = || P::LiteralCompressionMode(zstd::zstd_safe::ParamSwitch::Enable);
        for (name, level, ps) in [("1", 1, vec![]), ("1 mm7 h12", 1, vec![P::MinMatch(7), P::HashLog(12)]), ("1 h10", 1, vec![P::HashLog(10)]), ("-1", -1, vec![]), ("-1 mm7 h11", -1, vec![P::MinMatch(7), P::HashLog(11)]), ("-3", -3, vec![]), ("-3 huff mm7", -3, vec![huff(), P::MinMatch(7), P::HashLog(11)]), ("-7 huff mm7", -7, vec![huff(), P::MinMatch(7), P::HashLog(11)]), ("-1000 huff", -1000, vec![huff(), P::HashLog(8)])] {
            let mut z = zstd::bulk::Compressor::new(level).unwrap();
            ps.into_iter().for_each(|p| z.set_parameter(p).unwrap());
            let packed: Vec<_> = fs.iter().map(|f| z.compress(f).unwrap()).collect();
            let c = best(&mut || fs.iter().for_each(|f| drop(z.compress_to_buffer(f, &mut buf[..]))));
            let mut u = zstd::bulk::Decompressor::new().unwrap();
            let d = best(&mut || packed.iter().for_each(|f| drop(u.decompress_to_buffer(f, &mut buf[..]))));
            println!("zstd {name}: {:.1} B, {c:.0} ns, back {d:.0}", packed.iter().map(Vec::len).sum::<usize>() as f64 / entries);
        }
    }
}
