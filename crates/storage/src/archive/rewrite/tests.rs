use fastrand::Rng;
use sennit_wire::{ChunksBuilder, Cutoffs, Header, Lane, Origin, Shard, Stream};

use super::*;
use crate::archive::BlockFormat;
use crate::{Archive, MemoryBucket, RegionFolder, upload};

const KEPT: Shard = Shard(0);

fn stamp(epoch: u64, shard: u64) -> Stamp {
    Stamp::new(Epoch(epoch), 1 + shard, Lane(0), Origin(0))
}

/// Each object is one record, which has and closes an epoch.
#[derive(Default)]
struct Rig {
    bucket: MemoryBucket,
    archive: Archive,
    cutoffs: Cutoffs,
    /// For each record, the shard and size of each entry.
    written: Vec<Vec<(Shard, usize)>>,
    ids: u64,
}

impl Rig {
    fn reader(&self) -> ArchiveReader {
        ArchiveReader::new(RegionFolder::default(), Stream::default(), self.archive.clone())
    }

    fn next_record(&mut self, entries: Vec<(Shard, usize)>) -> Record {
        let (index, mut header, mut chunks) =
            (self.written.len() as u64 + 1, Header::default(), ChunksBuilder::default());
        let state = &mut header.stream_state;
        (state.position.index, state.clock) = (index, Stamp::end_of(Epoch(index)));
        (state.closed, state.newest_entry) = (Epoch(index), Epoch(index));
        for (shard, bytes) in &entries {
            chunks.add(*shard, stamp(index, shard.0), None, vec![1; *bytes].into());
        }
        self.written.push(entries);
        Record::build(header, b"an atomic entry", &mut chunks)
    }

    fn upload(&mut self, records: &[Record], is_plain: bool) {
        let usual = self.reader();
        let reader = if is_plain { ArchiveReader { format: BlockFormat::Plain, ..usual } } else { usual };
        self.ids += 1;
        self.archive.push(upload(&self.bucket, &reader, self.ids, records[0].index(), records).unwrap());
    }

    fn append(&mut self, entries: Vec<(Shard, usize)>, is_plain: bool) {
        let record = self.next_record(entries);
        self.upload(&[record], is_plain);
    }

    /// Trims a shard through an epoch, and makes a pass from another on. Returns how many objects it wrote.
    fn free(&mut self, shard: Shard, from: u64, through: u64, mut meanwhile: impl FnMut(&mut Self)) -> usize {
        self.cutoffs.shards.raise(shard, Stamp::end_of(Epoch(through)));
        let rules = Arc::new(DropRules::of_one(Stream::default(), self.cutoffs.clone()));
        let (mut seek, mut count) =
            (Seek { from: 1, after: Stamp::end_of(Epoch(from - 1)), ..Seek::default() }, 0);
        loop {
            self.ids += 1;
            let (rules, last_epoch) = (rules.clone(), Epoch(through));
            let examination =
                Examination { rules, seek, last_epoch, erases_through: None, max_span_ms: 0, id: self.ids };
            let examined = examination.run(&self.bucket, &self.reader(), 0).unwrap();
            meanwhile(self);
            if let Some(Rewritten { upload, superseded }) = examined.rewritten {
                self.archive.push(upload);
                let folder = RegionFolder::default().of_stream(Stream::default());
                superseded.iter().for_each(|name| self.bucket.delete(&format!("{folder}/{name}")).unwrap());
                count += 1;
            }
            if examined.through == last_epoch {
                return count;
            }
            seek.from = examined.next;
        }
    }

    /// Checks that the tree leads to every live entry with no listing. Returns the size of the dead ones that are left.
    fn judge(&self) -> usize {
        let (reader, mut next, mut found) = (self.reader(), 1, Vec::new());
        while next <= self.archive.index() {
            let verified = reader.verify(&self.bucket, next..=Index::MAX).unwrap();
            assert!(verified.lost.is_empty() && !verified.has_listed, "{verified:?}");
            next = verified.next;
        }
        next = 1;
        while next <= self.archive.index() {
            let rows = reader.records_from(&self.bucket, next).unwrap();
            for chunk in rows.iter().flat_map(Record::chunks) {
                let entries = chunk.entries().flatten().filter(|it| !it.is_tombstone);
                found.extend(entries.map(|it| (it.stamp, chunk.shard, it.data.len())));
            }
            next = rows.last().unwrap().index() + 1;
        }
        found.sort();
        let is_dead = |(stamp, shard, _): &(Stamp, Shard, usize)| *stamp <= self.cutoffs.of(*shard);
        let written = (1..).zip(&self.written).flat_map(|(index, entries)| {
            entries.iter().map(move |(shard, bytes)| (stamp(index, shard.0), *shard, *bytes))
        });
        assert!(found.iter().copied().filter(|it| !is_dead(it)).eq(written.filter(|it| !is_dead(it))));
        found.iter().filter(|it| is_dead(it)).map(|it| it.2).sum()
    }
}

#[test]
fn only_objects_that_are_mostly_dead_are_rewritten_and_neighbours_become_one() {
    for is_plain in [false, true] {
        let mut rig = Rig::default();
        for index in 1..=30 {
            let kept_bytes = if index == 10 { 1100 } else { 900 };
            rig.append(vec![(KEPT, kept_bytes), (Shard(1), 1000)], is_plain);
        }
        assert_eq!(rig.free(Shard(1), 1, 20, |_| {}), 2);
        assert_eq!((rig.judge(), rig.bucket.objects().len()), (1000, 13));
        assert_eq!(rig.free(Shard(1), 1, 20, |_| {}), 0);
        let rows = rig.reader().records_from(&rig.bucket, 9).unwrap();
        assert!(rows.last().unwrap().changes().is_empty());
    }
}

/// BUG-4486.
#[test]
fn an_object_stays_while_it_holds_records_from_before_a_repair_of_its_middle() {
    let mut rig = Rig::default();
    let records = [KEPT, Shard(1), Shard(1)].map(|shard| rig.next_record(vec![(shard, 1000)]));
    rig.upload(&records, false);
    rig.upload(&records[1..2], false);
    assert_eq!(rig.free(Shard(1), 3, 3, |_| {}), 1);
    rig.judge();
}

#[test]
fn the_tree_stays_whole_and_narrow_amid_uploads_and_scattered_rewrites() {
    let (mut rig, mut random) = (Rig::default(), Rng::with_seed(1));
    let mut through = [0; 4];
    let append = |rig: &mut Rig, random: &mut Rng| rig.append(vec![(Shard(random.u64(..4)), 100)], false);
    for step in 0..300 {
        append(&mut rig, &mut random);
        let shard = random.usize(1..4);
        // Each shard has a retention of its own.
        let (from, cutoff) = (through[shard] + 1, rig.archive.index().saturating_sub(40 * shard as u64));
        if cutoff >= from {
            through[shard] = cutoff;
            rig.free(Shard(shard as u64), from, cutoff, |rig| append(rig, &mut random));
        }
        assert!(rig.archive.roots().len() <= 32, "it has {} roots", rig.archive.roots().len());
        if step % 30 == 29 {
            assert_eq!(rig.judge(), 0);
        }
    }
}
