use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use fastrand::Rng;
use sennit_wire::{ChunksBuilder, Epoch, Index, Lane, Origin, Seek, Stamp, Stream, TopicId, chunks};

use super::*;
use crate::archive::BlockFormat;
use crate::{Archive, MemoryBucket, RegionFolder, upload};

const QUIET: Shard = Shard(3);

#[derive(Default)]
struct Counting(MemoryBucket, AtomicUsize);

impl Bucket for Counting {
    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.0.get(path, range).inspect(|bytes| _ = self.1.fetch_add(bytes.len(), Ordering::Relaxed))
    }

    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(path, bytes)
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.0.delete(path)
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.0.list(folder, end)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.0.folders()
    }
}

fn stamp(index: Index) -> Stamp {
    Stamp::new(Epoch(1 + index / 50), index, Lane(0), Origin(0))
}

/// Records with entries of `bytes` on a topic's shards, and now and then a small one on a quiet shard.
fn records(count: Index, shards: u32, bytes: impl Fn(Index) -> usize) -> Vec<Record> {
    let mut random = Rng::with_seed(1);
    let record = |index| {
        let (mut header, mut chunks) = (Header::default(), ChunksBuilder::default());
        let state = &mut header.stream_state;
        (state.position.index, state.clock, state.closed) = (index, stamp(index), Epoch(index / 50));
        let mut data = vec![0; bytes(index)];
        random.fill(&mut data);
        chunks.add(TopicId(7).shard(random.u32(..shards)), stamp(index), None, data.into());
        if index % 400 == 0 {
            chunks.add(QUIET, stamp(index), None, vec![1; 100].into());
        }
        Record::build(header, &[], &mut chunks)
    };
    (1..=count).map(record).collect()
}

/// A reader with nothing cached.
fn reader_of(archive: &Archive) -> ArchiveReader {
    ArchiveReader::new(RegionFolder::default(), Stream::default(), archive.clone())
}

fn store(bucket: &dyn Bucket, objects: std::slice::Chunks<Record>, format: Option<BlockFormat>) -> Archive {
    let mut archive = Archive::default();
    for records in objects {
        let (usual, first) = (reader_of(&archive), records[0].index());
        let reader = ArchiveReader { format: format.unwrap_or(usual.format), ..usual };
        archive.push(upload(bucket, &reader, first, first, records).unwrap());
    }
    archive
}

/// The entries of each page from the seek on, until one closes the query's last epoch, and the last record that they cover.
fn replay(reader: &ArchiveReader, bucket: &dyn Bucket, mut query: Query) -> (Vec<(Stamp, usize)>, Index) {
    let (mut entries, mut last) = (Vec::new(), 0);
    while let Answer::Page(page) = reader.answer(bucket, query.clone()).unwrap() {
        for chunk in page.fragments.iter().flat_map(|it| chunks(it)).map(Result::unwrap) {
            assert!(chunk.is_intact());
            let wanted = chunk.entries().map(Result::unwrap).filter(|it| it.stamp > query.seek.after);
            entries.extend(wanted.map(|it| (it.stamp, it.data.len())));
        }
        (last, query.seek.from) = (page.through.position.index, page.next_after(query.seek.from));
        if query.max_bytes == 0 || query.ends_at(page.through.closed) {
            break;
        }
    }
    entries.sort();
    (entries, last)
}

fn query_for(shards: Vec<Shard>) -> Query {
    let want = Want::Chunks(Selection::Only(shards));
    Query { stream: Stream::default(), seek: Seek::default(), want, max_bytes: 32 << 10, last_epoch: None }
}

#[test]
fn sorted_blocks_answer_as_plain_ones_do() {
    // Stretches of small records become bundles.
    let records = records(1500, 20, |index| if index % 100 < 40 { 500 } else { 9000 });
    let buckets = [MemoryBucket::default(), MemoryBucket::default()];
    let archives = [(0, None), (1, Some(BlockFormat::Plain))]
        .map(|(number, format)| store(&buckets[number], records.chunks(700), format));
    let mut random = Rng::with_seed(2);
    for _ in 0..60 {
        let one_in = random.u32(2..30);
        let all = [QUIET].into_iter().chain((0..20).map(|number| TopicId(7).shard(number)));
        let query = Query {
            seek: Seek { from: random.u64(..1500), after: stamp(random.u64(..1000)), ..Seek::default() },
            max_bytes: random.choice([0, 1, 20_000, 1 << 20]).unwrap(),
            last_epoch: random.bool().then(|| Epoch(random.u64(..30))),
            ..query_for(all.filter(|_| random.u32(..one_in) == 0).collect())
        };
        let [sorted, plain] = [0, 1].map(|it| replay(&reader_of(&archives[it]), &buckets[it], query.clone()));
        assert_eq!(sorted, plain, "{query:?}");
    }
    let rows = |it: usize| reader_of(&archives[it]).records_from(&buckets[it], 1).unwrap();
    assert_eq!(rows(0), rows(1));
}

/// BUG-4341. The readers come one after another, so none finds its neighbours' downloads in the cache.
#[test]
fn readers_of_single_shards_download_at_most_twice_what_they_read() {
    let (records, bucket) = (records(4000, 256, |_| 10_000), Counting::default());
    let reader = reader_of(&store(&bucket, records.chunks(2000), None));
    let downloaded_for = |shards: &mut dyn Iterator<Item = Shard>| {
        bucket.1.store(0, Ordering::Relaxed);
        let entries = shards.flat_map(|shard| replay(&reader, &bucket, query_for(vec![shard])).0);
        (entries.map(|(_, bytes)| bytes).sum::<usize>(), bucket.1.load(Ordering::Relaxed))
    };
    let (read, downloaded) = downloaded_for(&mut [QUIET].into_iter());
    assert!(read == 1000 && downloaded < 100_000, "{downloaded} bytes for a quiet shard");
    let (read, downloaded) = downloaded_for(&mut (0..256).map(|number| TopicId(7).shard(number)));
    assert!(read == 40_000_000 && downloaded < read / 4 * 5, "{downloaded} bytes for {read}");
}
