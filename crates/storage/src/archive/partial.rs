//! A *partial copy* has lost records as another region keeps them, with tombstones for the shards that it has trimmed.
//!
//! It is no object: nothing names it, it repairs nothing, and it is read only once the search for the records has failed.
//! So it cannot hide an object that comes back. It lies among the objects, so that a trim deletes it with them.
//! See journal/421.

use std::io;
use std::ops::RangeInclusive;

use sennit_wire::{Index, Record, Wire, checksum};

use super::reader::unless_lost;
use super::writer::{checked, checksummed, put_and_verify};
use super::{ArchiveReader, Bucket, records_named, sortable};
use crate::{Answer, Query, Want};

pub(super) fn is_partial(name: &str) -> bool {
    name.ends_with(".partial")
}

pub(super) enum PartialAnswer {
    Found(Answer),
    /// The seek lies beyond this record.
    After(Index),
}

impl ArchiveReader {
    /// `records` are consecutive, and include those that are `lost`. The same copy always gets the same name.
    pub(super) fn upload_partial(
        &self,
        bucket: &dyn Bucket,
        lost: RangeInclusive<Index>,
        records: Vec<Record>,
    ) -> io::Result<()> {
        let (folder, body) = (self.folder.of_stream(self.stream), records.to_bytes());
        let path =
            format!("{folder}/{}-{}.{:08x}.partial", sortable(*lost.end()), lost.start(), checksum(&body));
        put_and_verify(bucket, &path, checksummed(body))
    }

    /// Answers a reader from the lost record `from` on, as far as some partial copy has every entry that it wants.
    pub(super) fn answer_from_partial(
        &self,
        bucket: &dyn Bucket,
        names: &[String],
        from: Index,
        mut query: Query,
    ) -> io::Result<Option<PartialAnswer>> {
        query.seek.from = from;
        let Want::Chunks(selection) = &query.want else { return Ok(None) };
        let is_whole = |record: &&Record| {
            !record.is_gap()
                && record
                    .tombstones()
                    .all(|(_, it)| !selection.contains(it.shard) || it.newest <= query.seek.after)
        };
        let has_record = |name: &&String| records_named(name).is_some_and(|it| it.contains(&from));
        for name in names.iter().filter(|name| is_partial(name)).filter(has_record) {
            let path = format!("{}/{name}", self.folder.of_stream(self.stream));
            let body = unless_lost(bucket.get(&path, None))?.and_then(checked);
            let records = body.and_then(|it| Vec::<Record>::from_bytes(it).ok()).unwrap_or_default();
            let Some((first, last)) = records.first().zip(records.last()) else { continue };
            if last.header().stream != self.stream
                || !(first.first_index()..=last.index()).contains(&from)
                || !self.archive.is_in_its_log(last.position())
            {
                continue;
            }
            if !query.seek.is_reached_by(last.stream_state()) {
                return Ok(Some(PartialAnswer::After(last.index())));
            }
            let wanted = records.iter().skip_while(|it| !query.seek.is_reached_by(it.stream_state()));
            if let answer @ Answer::Page(_) = query.answer_from(wanted.take_while(is_whole)) {
                reached!("a reader was answered from a partial copy");
                return Ok(Some(PartialAnswer::Found(answer)));
            }
        }
        Ok(None)
    }
}
