//! Rewriting objects that are mostly dead.
//!
//! A trim deletes whole objects, but only as far as the longest retention of any topic. Beyond that, entries die by their
//! shards' cutoffs, amid others that live. A job reads the directories of some consecutive objects, and makes the first
//! run of mostly dead ones into one replacement, which has tombstones just as a pack would. So no more is written than is freed.
//!
//! The run's objects are *superseded*. They are named before the replacement is committed, and no object that exists by then can
//! be committed after it. So a deletion that comes late takes nothing that is needed. See journal/691.

mod erase;

use std::io;
use std::sync::Arc;

use sennit_wire::{Epoch, Index, Record, Seek, Stamp, rebundle, split_at_closing};

pub use self::erase::Erasing;
use super::blocks::ShardPart;
use super::pages::OpenObject;
use super::reader::Holder;
use super::writer::put_object;
use super::{
    ArchiveReader, Bucket, MAX_OBJECT_BYTES, NewestEntries, Object, ObjectDirectory, Upload, records_named,
    sortable,
};
use crate::DropRules;
use crate::format::pack::PackOutput;

/// A job ends once it has looked at this many objects, read this much, or kept this much.
const MAX_OBJECTS: u32 = 64;
const MAX_READ_BYTES: u64 = 4 * MAX_OBJECT_BYTES;
const MAX_KEPT_BYTES: u64 = MAX_OBJECT_BYTES / 2;

/// What one job is to look at.
#[derive(Debug)]
pub struct Examination {
    pub rules: Arc<DropRules>,
    /// It must be after the trim, and after any accepted loss.
    pub seek: Seek,
    /// It ends with the object that closes this.
    pub last_epoch: Epoch,
    /// Retention deletes an object only once all of it is due, so those that are joined end within this time.
    pub max_span_ms: u64,
    /// Random.
    pub id: u64,
    /// If it is for an erasure: the last record to look at, in place of `last_epoch`.
    pub erases_through: Option<Index>,
}

#[derive(Debug)]
pub struct Examined {
    /// The first record that it did not get to, and the last epoch that it finished.
    pub next: Index,
    pub through: Epoch,
    pub objects: u32,
    pub rewritten: Option<Rewritten>,
    pub erasing: Erasing,
}

#[derive(Debug)]
pub struct Rewritten {
    pub upload: Upload,
    /// The names of the objects that nothing needs once that is committed.
    pub superseded: Vec<String>,
}

/// The size of an object's entries.
#[derive(Default)]
struct Weight {
    dead: u64,
    live: u64,
}

/// Consecutive objects that are becoming one.
struct Run {
    first: Index,
    began_ms: u64,
    /// The objects that lead to all the records before it.
    earlier: Vec<Object>,
    rows: Vec<Record>,
    kept_bytes: u64,
    last: Object,
    /// As in the directory of `last`, unless that is a replacement's.
    newest: Option<NewestEntries>,
}

struct Examiner<'a> {
    reader: &'a ArchiveReader,
    bucket: &'a dyn Bucket,
    rules: &'a DropRules,
    trimmed: Index,
    read_bytes: u64,
}

impl Examination {
    pub(super) fn run(
        self,
        bucket: &dyn Bucket,
        reader: &ArchiveReader,
        trimmed: Index,
    ) -> io::Result<Examined> {
        // What it reads is of no use to readers.
        let reader = &reader.with_own_cache();
        let mut examiner = Examiner { reader, bucket, rules: &self.rules, trimmed, read_bytes: 0 };
        let (next, erasing) = (self.seek.from, Erasing::default());
        let mut examined = Examined { next, through: Epoch(0), objects: 0, rewritten: None, erasing };
        if let Some(last) = self.erases_through {
            return examiner.erase(&self, last, examined);
        }
        let mut run = None::<Run>;
        while examiner.may_go_on(&examined, &run) {
            let seek = if examined.objects == 0 {
                self.seek
            } else {
                Seek { from: examined.next, ..Seek::default() }
            };
            let Some(Holder { records, object, directory }) = reader.holder_at(bucket, &seek)? else {
                examined.through = self.last_epoch;
                break;
            };
            examined.objects += 1;
            let open = OpenObject { reader, bucket, object: &object, directory: &directory };
            let (weight, is_whole) = (examiner.weigh(open)?, *records.end() == object.last());
            let is_worthwhile = is_whole && weight.dead > 0 && weight.dead >= weight.live;
            match &run {
                None if is_worthwhile => run = examiner.begin(*records.start(), object)?,
                None => {}
                Some(run)
                    if (is_worthwhile || (is_whole && weight.live == 0))
                        && object.end.wall_ms.saturating_sub(run.began_ms) <= self.max_span_ms => {}
                Some(_) => break,
            }
            if let Some(run) = &mut run {
                examiner.extend(run, open, object.last())?;
            }
            examined.next = records.end() + 1;
            if is_whole {
                examined.through = object.end.closed.min(self.last_epoch);
                if object.end.closed >= self.last_epoch {
                    break;
                }
            }
        }
        examined.rewritten = run.map(|run| examiner.finish(run, self.id)).transpose()?;
        Ok(examined)
    }
}

impl Examiner<'_> {
    fn may_go_on(&self, examined: &Examined, run: &Option<Run>) -> bool {
        examined.objects < MAX_OBJECTS
            && self.read_bytes < MAX_READ_BYTES
            && run.as_ref().is_none_or(|run| run.kept_bytes < MAX_KEPT_BYTES)
    }

    fn weigh(&mut self, open: OpenObject) -> io::Result<Weight> {
        let (mut weight, stream) = (Weight::default(), self.reader.stream);
        let mut add = |parts: &[ShardPart]| {
            for part in parts.iter().filter(|part| !part.shard.is_reserved()) {
                let is_dead = part.newest <= self.rules.dead_through(stream, part.shard);
                *if is_dead { &mut weight.dead } else { &mut weight.live } += part.entry_bytes;
            }
        };
        for number in 0..open.directory.blocks.len() {
            match open.directory.layout(number) {
                Some(block) => add(&block.shards),
                // Only its bytes say what a plain block has.
                None if self.may_have_dead(open.directory) => {
                    let block = open.whole_block(number)?;
                    self.read_bytes += size_of_rows(block.rows());
                    add(&ShardPart::all_in(block.rows()));
                }
                None => return Ok(Weight { dead: 0, live: u64::MAX }),
            }
        }
        Ok(weight)
    }

    fn may_have_dead(&self, directory: &ObjectDirectory) -> bool {
        let before = directory.earlier.last().filter(|_| !directory.is_replacement);
        let start = before.map_or(Stamp::ZERO, |it| Stamp::end_of(it.end.closed));
        directory
            .newest
            .0
            .iter()
            .any(|(shard, newest)| newest.min(self.rules.dead_through(self.reader.stream, shard)) > start)
    }

    /// None if the records before `first` can be reached only through an object that the run would supersede.
    fn begin(&self, first: Index, last: Object) -> io::Result<Option<Run>> {
        let mut earlier = Vec::new();
        if first > self.trimmed + 1 {
            let (passed, adjoining) = self.reader.objects_before(self.bucket, first)?;
            earlier.extend(passed.into_iter().chain(adjoining));
            if earlier.last().is_none_or(|it| it.last() + 1 != first) {
                return Ok(None);
            }
        }
        let began_ms = last.end.wall_ms;
        Ok(Some(Run { first, began_ms, earlier, rows: Vec::new(), kept_bytes: 0, last, newest: None }))
    }

    /// Adds the object's blocks, up to the one that has the record `until`.
    fn extend(&mut self, run: &mut Run, open: OpenObject, until: Index) -> io::Result<()> {
        let mut next = run.rows.last().map_or(run.first, |last| last.index() + 1);
        for (number, (end, _)) in open.directory.blocks.iter().enumerate() {
            if end.position.index < next || until < next {
                continue;
            }
            let block = open.whole_block(number)?;
            self.read_bytes += size_of_rows(block.rows());
            for row in block.rows() {
                let Some(row) = row.tail_from(next) else { continue };
                assert!(
                    row.first_index() == next,
                    "O18: an object of {:?} lacks record {next}",
                    self.reader.stream
                );
                let row = self.rules.apply(&row).unwrap_or(row).without_changes();
                (next, run.kept_bytes) = (row.index() + 1, run.kept_bytes + row.bytes().len() as u64);
                run.rows.push(row);
            }
        }
        run.last = *open.object;
        run.newest = (!open.directory.is_replacement).then(|| open.directory.newest.clone());
        Ok(())
    }

    fn finish(&self, run: Run, id: u64) -> io::Result<Rewritten> {
        let Run { first, mut earlier, mut rows, last, newest, .. } = run;
        let (reader, closing) = (self.reader, rows.pop().expect("an object has a record"));
        assert!(*closing.stream_state() == last.end, "O18: a rewrite of {:?} ends early", reader.stream);
        let folder = reader.folder.of_stream(reader.stream);
        let mut superseded = self.bucket.list_after(&folder, &sortable(first), &sortable(last.last() + 1))?;
        // After a repair of its middle, an object that ends in the run can still be the holder of earlier records.
        let is_covered = |start: Index| start.max(self.trimmed + 1) >= first;
        superseded.retain(|name| records_named(name).is_some_and(|it| is_covered(*it.start())));

        // A bundle needs only one tombstone for each shard. As in any object, a trim must be able to end at the last record.
        let bundles = split_at_closing(&rows).into_iter().flat_map(rebundle);
        let rows = Vec::from_iter(bundles.map(|it| self.rules.apply(&it).unwrap_or(it)).chain([closing]));
        let mut output = PackOutput::default();
        let (blocks, layouts) = reader.format.write(&rows, &mut output);
        let directory = ObjectDirectory {
            earlier: earlier.clone(),
            blocks,
            is_replacement: newest.is_none(),
            newest: newest.unwrap_or_else(|| NewestEntries::of(&rows)),
            open_reservations: rows[rows.len() - 1].header().open_reservations.clone(),
            layouts,
        };
        let children = earlier.split_off(roots_to_keep(&earlier, last.last()));
        let subtree_size =
            (1 + children.iter().map(|it| it.subtree_size).sum::<u64>()).min(reader.archive.version);
        let object =
            put_object(self.bucket, reader, Object { subtree_size, id, first, ..last }, &directory, output)?;
        let upload = Upload {
            object,
            newest: NewestEntries::default(),
            archive: reader.archive.id,
            earlier: Some(earlier),
        };
        Ok(Rewritten { upload, superseded })
    }
}

/// A rewrite makes roots of all that leads to it, and there may be a million rewrites. So it takes as its children the
/// first of those that leads to no more records than all the later ones, and those too. The rest then at least halve in turn.
fn roots_to_keep(earlier: &[Object], last: Index) -> usize {
    let start = |place: usize| place.checked_sub(1).map_or(0, |before| earlier[before].last());
    let is_outweighed =
        |place: &usize| earlier[*place].last() - start(*place) <= last - earlier[*place].last();
    (0..earlier.len()).find(is_outweighed).unwrap_or(earlier.len())
}

fn size_of_rows(rows: &[Record]) -> u64 {
    rows.iter().map(|row| row.bytes().len() as u64).sum()
}

#[cfg(test)]
mod tests;
