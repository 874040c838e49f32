//! Rewriting objects for an erasure, which must leave no byte of it under any name.
//!
//! It differs from freeing in three ways. One erased entry is reason enough. An object that a repair has cut into is rewritten
//! too. And it finds the *strays*: objects that no search leads to, such as uploads that no lane committed. See journal/830.

use std::collections::BTreeSet;
use std::io;

use sennit_wire::{Index, MAX_BUNDLED_RECORDS, Record, Seek, Shard, Stamp};

use super::{Examination, Examined, Examiner, Run, size_of_rows};
use crate::archive::pages::OpenObject;
use crate::archive::reader::{Holder, is_loss, unless_lost};
use crate::archive::writer::read_trailer;
use crate::archive::{Lost, ObjectDirectory, records_named, sortable};

/// What else an examination has found, if it was for an erasure.
#[derive(Debug, Default)]
pub struct Erasing {
    /// By name. They may be deleted as if they were superseded.
    pub strays: Vec<String>,
    /// Some object has erased bytes, and cannot be rewritten, since it follows an accepted loss too closely.
    pub is_blocked: bool,
    /// It got to the end, and then asked whether the bucket keeps versions.
    pub is_last: bool,
    pub is_versioned: bool,
}

impl Run {
    /// Whether it ends where an object does, as it must in the end.
    fn is_closed(&self) -> bool {
        self.rows.last().is_some_and(|row| row.index() == self.last.last())
    }
}

impl Examiner<'_> {
    pub(super) fn erase(
        mut self,
        job: &Examination,
        last: Index,
        mut examined: Examined,
    ) -> io::Result<Examined> {
        let (reader, bucket) = (self.reader, self.bucket);
        let (mut run, mut holders, mut is_open) = (None::<Run>, BTreeSet::new(), false);
        while is_open || self.may_go_on(&examined, &run) {
            let seek = Seek { from: examined.next, ..Seek::default() };
            let holder = if is_open || seek.from <= last { reader.holder_at(bucket, &seek)? } else { None };
            let Some(Holder { records, object, directory }) = holder else {
                examined.erasing.is_last = true;
                examined.erasing.is_versioned = bucket.keeps_versions(&reader.folder.of_marker())?;
                break;
            };
            let open = OpenObject { reader, bucket, object: &object, directory: &directory };
            let is_whole = *records.end() == object.last();
            // A block that is damaged may have anything.
            let is_due = is_open || !is_whole || unless_lost(self.has_erased_bytes(open))?.unwrap_or(true);
            match &run {
                None if is_due => {
                    run = self.begin(*records.start(), object)?;
                    examined.erasing.is_blocked |= run.is_none();
                }
                None => {}
                Some(run)
                    if is_open
                        || (is_due && object.end.wall_ms.saturating_sub(run.began_ms) <= job.max_span_ms) => {
                }
                Some(_) => break,
            }
            if let Some(run) = &mut run {
                self.extend(run, open, *records.end()).map_err(|error| self.as_loss(error, &records))?;
                is_open = !is_whole || !run.is_closed();
            }
            holders.insert(reader.folder.path_of(reader.stream, &object));
            (examined.next, examined.objects) = (records.end() + 1, examined.objects + 1);
        }
        let end = if examined.erasing.is_last { "~".into() } else { sortable(examined.next) };
        examined.erasing.strays = self.find_strays(job.seek.from, &end, &holders)?;
        examined.rewritten = run.map(|run| self.finish(run, job.id)).transpose()?;
        Ok(examined)
    }

    /// So that the records are repaired now, and not when the scrub comes to them.
    fn as_loss(&self, error: io::Error, records: &std::ops::RangeInclusive<Index>) -> io::Error {
        if !is_loss(&error) {
            return error;
        }
        let (stream, records, cause) = (self.reader.stream, records.clone(), error.to_string());
        io::Error::new(error.kind(), Lost { stream, records, cause, has_stand_in: false })
    }

    /// It downloads only the blocks that may have some.
    fn has_erased_bytes(&mut self, open: OpenObject) -> io::Result<bool> {
        let (purge, origin) = (&self.rules.purge, self.reader.stream.origin);
        for number in 0..open.directory.blocks.len() {
            let layout = open.directory.layout(number);
            if let Some(block) = layout {
                let parts = block.shards.iter().filter(|part| part.entry_bytes > 0);
                let through = parts.map(|part| purge.erasure.through(origin, part.shard)).max();
                if through.is_none_or(|it| it == Stamp::ZERO) || through <= Some(self.floor_of(open)?) {
                    continue;
                }
            }
            let block = open.whole_block(number)?;
            self.read_bytes += size_of_rows(block.rows());
            // An older release uploaded records with their changes.
            let has_changes = |row: &Record| layout.is_none() && row.has_changes();
            if block.rows().iter().any(|row| purge.is_needed_by(row) || has_changes(row)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Every entry of the object is above this. Its first row may be a bundle that begins before it.
    fn floor_of(&self, open: OpenObject) -> io::Result<Stamp> {
        let earliest = open.object.first.saturating_sub(MAX_BUNDLED_RECORDS as u64);
        if earliest <= self.trimmed + 1 || self.reader.archive.accepted().overlaps(earliest - 1..=earliest) {
            return Ok(Stamp::ZERO);
        }
        let (before, _) = self.reader.objects_before(self.bucket, earliest)?;
        Ok(before.last().map_or(Stamp::ZERO, |it| Stamp::end_of(it.end.closed)))
    }

    /// Among the names from that of the record `from` up to `end`. An upload that begins after the archive may be about to be
    /// committed, but not if it has erased bytes (Z3). It is then from before a rollback.
    fn find_strays(&self, from: Index, end: &str, holders: &BTreeSet<String>) -> io::Result<Vec<String>> {
        let folder = self.reader.folder.of_stream(self.reader.stream);
        let after = if from <= self.trimmed + 1 { String::new() } else { sortable(from) };
        let mut strays = Vec::new();
        for name in self.bucket.list_after(&folder, &after, end)? {
            let path = format!("{folder}/{name}");
            let Some(records) = records_named(&name).filter(|_| !holders.contains(&path)) else { continue };
            let is_stray = match *records.start() <= self.reader.archive.index().max(self.trimmed) {
                true => {
                    !self.may_hold_any(&path, (self.trimmed + 1).max(*records.start()), *records.end())?
                }
                false => unless_lost(self.upload_has_erased_bytes(&path))?.unwrap_or(false),
            };
            strays.extend(is_stray.then_some(name));
        }
        Ok(strays)
    }

    /// For an object that is in no tree. A lost history's entries of an erased topic count, though they may lie beyond its place.
    fn upload_has_erased_bytes(&self, path: &str) -> io::Result<bool> {
        let (reader, bucket, erasure) = (self.reader, self.bucket, &self.rules.purge.erasure);
        let bytes = bucket.get(path, None)?;
        let Some(object) = read_trailer(&bytes) else { return Ok(false) };
        let Some(directory) = ObjectDirectory::open(&object, 0, &bytes) else { return Ok(false) };
        let through = |shard: Shard| match shard.topic().is_some_and(|it| erasure.topics.contains_key(&it)) {
            true => Stamp::MAX,
            false => erasure.through(reader.stream.origin, shard),
        };
        let open = OpenObject { reader, bucket, object: &object, directory: &directory };
        for number in 0..directory.blocks.len() {
            let may_have_some = directory.layout(number).is_none_or(|block| {
                block.shards.iter().any(|part| part.entry_bytes > 0 && through(part.shard) > Stamp::ZERO)
            });
            if may_have_some
                && open.whole_block(number)?.rows().iter().any(|row| row.has_bytes_through(through))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a search for any of these records may end at this object.
    fn may_hold_any(&self, path: &str, mut from: Index, last: Index) -> io::Result<bool> {
        let reader = self.reader;
        if reader.archive.accepted().overlaps(from..=Index::MAX) {
            return Ok(true);
        }
        while from <= last
            && let Some(holder) = reader.holder_at(self.bucket, &Seek { from, ..Seek::default() })?
        {
            if reader.folder.path_of(reader.stream, &holder.object) == path {
                return Ok(true);
            }
            from = holder.records.end() + 1;
        }
        Ok(false)
    }
}
