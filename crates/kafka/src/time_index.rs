//! Finds a partition's first record whose timestamp, as a fetch gives it, is some time or later.
//!
//! Any record can have any timestamp. Servers bound only those in the bucket, which lets a search begin near its answer.
//! From there a broker reads the partition as far as the answer, and keeps the latest time of each **stretch** of records. Later searches read only a stretch
//! that is late enough, or what is new. The index is a cache, and a search that is abandoned leaves its progress there.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use sennit::{Entry, ReadError, Reader, Session, Shard, Stamp, Until};

use crate::atomic::empty_offsets_before;
use crate::read_ahead::{Numbering, read_from, timestamp_ms};
use crate::source::Source;

const STRETCH_BYTES: usize = 2 << 20;
/// What reading an entry is reckoned to cost, besides its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;
const MAX_INDEXES: usize = 16_384;

#[derive(Default)]
pub struct TimeIndexes {
    /// Searches of one partition take turns, so that they share its first reading.
    indexes: Mutex<HashMap<Vec<Shard>, Arc<tokio::sync::Mutex<Index>>>>,
    records_read: AtomicU64,
}

#[derive(Default)]
struct Index {
    /// Ascending, with no record between them.
    stretches: VecDeque<Stretch>,
    /// The offset and stamp of the last entry in them.
    last: Option<(u64, Stamp)>,
}

struct Stretch {
    offsets: Range<u64>,
    latest_ms: i64,
    bytes: usize,
}

/// An entry, with the log's offsets of its records.
pub struct Numbered {
    pub offsets: Range<u64>,
    pub entry: Entry,
    /// It follows entries that are lost, so one of those may be the answer.
    damage: Option<ReadError>,
}

struct Search<'a> {
    session: &'a Session,
    source: &'a Source,
    ms: i64,
    records_read: &'a AtomicU64,
}

struct Scan {
    reader: Reader,
    numbering: Numbering,
    offset: u64,
    /// What it has passed since its last entry.
    damage: Option<ReadError>,
}

impl TimeIndexes {
    /// It rises for as long as any search gets on.
    pub fn progress(&self) -> u64 {
        self.records_read.load(Ordering::Relaxed)
    }

    pub async fn first_since(
        &self,
        session: &Session,
        source: &Source,
        ms: i64,
    ) -> Result<Option<Numbered>, ReadError> {
        // This comes first, so that a caller who may not read displaces no index.
        session.end_offset(source.sets()).await?;
        let (index, search) =
            (self.index_of(source), Search { session, source, ms, records_read: &self.records_read });
        match search.run(&mut *index.lock().await).await? {
            Some(Numbered { damage: Some(error), .. }) => Err(error),
            found => Ok(found.map(|it| it.without_empty_offsets(source))),
        }
    }

    /// The first of the records that have the latest timestamp.
    pub async fn latest(&self, session: &Session, source: &Source) -> Result<Option<Numbered>, ReadError> {
        let end = session.end_offset(source.sets()).await?;
        let (index, search) = (
            self.index_of(source),
            Search { session, source, ms: i64::MAX, records_read: &self.records_read },
        );
        let Some(ms) = search.latest_ms(&mut *index.lock().await, end).await? else { return Ok(None) };
        self.first_since(session, source, ms).await
    }

    fn index_of(&self, source: &Source) -> Arc<tokio::sync::Mutex<Index>> {
        let mut indexes = self.indexes.lock();
        if indexes.len() >= MAX_INDEXES {
            indexes.extract_if(|shards, _| *shards != source.shards).next();
        }
        indexes.entry(source.shards.clone()).or_default().clone()
    }
}

impl Numbered {
    fn without_empty_offsets(mut self, source: &Source) -> Self {
        let start = self.offsets.start + empty_offsets_before(source, &self.entry);
        self.offsets.start = start.min(self.offsets.end - 1);
        self
    }
}

impl Index {
    /// Whether it has the record at this offset, or ends just before that.
    fn adjoins(&self, offset: u64) -> bool {
        let ends = self.stretches.front().zip(self.stretches.back());
        ends.is_some_and(|(first, last)| (first.offsets.start..=last.offsets.end).contains(&offset))
    }

    fn add(&mut self, Numbered { offsets, entry, .. }: &Numbered, first: u64) {
        if self.stretches.back().is_none_or(|last| last.bytes >= STRETCH_BYTES) {
            // It takes in any lost records before this one, so that later searches meet those too.
            let start = self.stretches.back().map_or(first, |last| last.offsets.end);
            self.stretches.push_back(Stretch { offsets: start..offsets.end, latest_ms: i64::MIN, bytes: 0 });
        }
        let stretch = self.stretches.back_mut().expect("there is one");
        stretch.offsets.end = offsets.end;
        stretch.latest_ms = stretch.latest_ms.max(timestamp_ms(entry));
        stretch.bytes += ENTRY_OVERHEAD_BYTES + entry.bytes();
        self.last = Some((offsets.start, entry.stamp));
    }
}

impl Search<'_> {
    /// Returns the offsets among gaps, and the first other one that can have a record as late as `ms`. The index then adjoins that.
    async fn prepare(&self, index: &mut Index, ms: i64) -> Result<(Range<u64>, u64), ReadError> {
        let oldest = self.source.oldest_offset(self.session).await?;
        let first = self.session.offsets(self.source.sets()).await?.first;
        self.drop_outdated(index, first).await?;
        let skipped = self.session.offset_before_timestamp(self.source.sets(), ms.max(0) as u64).await?;
        let start = skipped.map_or(first, |offset| offset.max(first));
        if !index.adjoins(start) {
            *index = Index::default();
        }
        Ok((oldest..first, start))
    }

    /// The answer is no earlier than the last record, so the search begins where one for that time would.
    async fn latest_ms(&self, index: &mut Index, end: u64) -> Result<Option<i64>, ReadError> {
        let mut latest = None;
        if self.session.offsets(self.source.sets()).await?.first < end {
            self.scan(end - 1..end, |it| latest = Some(timestamp_ms(&it.entry))).await?;
        }
        let (among_gaps, start) = self.prepare(index, latest.unwrap_or(0)).await?;
        let unread = index.stretches.back().map_or(start, |last| last.offsets.end);
        self.scan(unread..end.max(unread), |record| index.add(record, start)).await?;
        // A stretch that begins earlier may owe its time to a record that is trimmed.
        let cut = index.stretches.iter().find(|it| it.offsets.start < start && start < it.offsets.end);
        for offsets in [among_gaps, cut.map_or(0..0, |it| start..it.offsets.end)] {
            if !offsets.is_empty() {
                self.scan(offsets, |it| latest = latest.max(Some(timestamp_ms(&it.entry)))).await?;
            }
        }
        let whole = index.stretches.iter().filter(|it| it.offsets.start >= start);
        Ok(whole.map(|it| it.latest_ms).max().max(latest))
    }

    async fn run(&self, index: &mut Index) -> Result<Option<Numbered>, ReadError> {
        let (among_gaps, start) = self.prepare(index, self.ms).await?;
        // The few records among gaps are not indexed, since their offsets can change.
        let late = index.stretches.iter().filter(|stretch| stretch.latest_ms >= self.ms);
        let indexed = late.map(|stretch| stretch.offsets.start.max(start)..stretch.offsets.end);
        for offsets in std::iter::once(among_gaps).chain(indexed).filter(|it| !it.is_empty()) {
            if let Some(found) = self.scan(offsets, |_| {}).await? {
                return Ok(Some(found));
            }
        }
        let unread = index.stretches.back().map_or(start, |last| last.offsets.end);
        self.scan(unread..u64::MAX, |record| index.add(record, start)).await
    }

    /// A lane that is overruled gives its last offsets to other records.
    async fn drop_outdated(&self, index: &mut Index, first: u64) -> Result<(), ReadError> {
        index.stretches.retain(|stretch| stretch.offsets.end > first);
        let Some((offset, stamp)) = index.last.filter(|_| !index.stretches.is_empty()) else { return Ok(()) };
        match self.session.offset_of(self.source.sets(), stamp).await {
            Ok(found) if found == Some(offset) => {}
            Err(error @ (ReadError::Unavailable(_) | ReadError::Outage(_))) => return Err(error),
            _ => *index = Index::default(),
        }
        Ok(())
    }

    /// Gives `visit` each record up to the first that is late enough, and that one too.
    async fn scan(
        &self,
        offsets: Range<u64>,
        mut visit: impl FnMut(&Numbered),
    ) -> Result<Option<Numbered>, ReadError> {
        let mut scan = match self.open(offsets.start).await {
            Err(damage @ ReadError::Damaged { .. }) => self.pass_damage(offsets.start, damage).await?,
            opened => opened?,
        };
        while scan.offset < offsets.end
            && let Some(mut record) = self.next(&mut scan).await?
        {
            record.offsets.start = record.offsets.start.max(offsets.start);
            visit(&record);
            if timestamp_ms(&record.entry) >= self.ms {
                return Ok(Some(record));
            }
            tokio::task::consume_budget().await;
        }
        Ok(None)
    }

    async fn open(&self, offset: u64) -> Result<Scan, ReadError> {
        let (reader, numbering) = read_from(self.session, self.source, offset, Until::End).await?;
        Ok(Scan { reader, offset: offset - numbering.unwanted, numbering, damage: None })
    }

    /// Opens the first offset from this one on that can be read. The error's stamp will not do, since the count just
    /// before that may need the lost record.
    async fn pass_damage(&self, from: u64, damage: ReadError) -> Result<Scan, ReadError> {
        let end = self.session.end_offset(self.source.sets()).await?;
        // Every offset is tried, since whole records may lie between lost ones.
        for offset in from..end {
            match async { self.open(offset).await?.reader.next().await.transpose() }.await {
                Ok(_) => {
                    let damage = (offset > from).then_some(damage);
                    return Ok(Scan { damage, ..self.open(offset).await? });
                }
                Err(ReadError::Damaged { .. }) => self.records_read.fetch_add(1, Ordering::Relaxed),
                Err(error) => return Err(error),
            };
        }
        Err(damage)
    }

    async fn next(&self, scan: &mut Scan) -> Result<Option<Numbered>, ReadError> {
        let source = self.source;
        let uncounted = || ReadError::Uncounted(source.shards[0]);
        let entry = loop {
            match scan.reader.next().await {
                None => return Ok(None),
                Some(Err(damage @ ReadError::Damaged { .. })) => {
                    *scan = self.pass_damage(scan.offset, damage).await?
                }
                Some(entry) => break Some(entry?).filter(Entry::has_offset).ok_or_else(uncounted)?,
            }
        };
        let start = scan.numbering.pass_gaps(scan.offset).await?;
        scan.offset = start + entry.shards().iter().filter(|shard| source.has(**shard)).count() as u64;
        self.records_read.fetch_add(1, Ordering::Relaxed);
        Ok(Some(Numbered { offsets: start..scan.offset, entry, damage: scan.damage.take() }))
    }
}
