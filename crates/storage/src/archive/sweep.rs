//! Deleting what a lane's manifest no longer needs.
//!
//! A bucket deletes one object with each request, and a shorter retention can free a million. So this is no part of writing a
//! manifest. A sweep lists once, and then takes a job for each batch, each of which compares the bucket with the log anew.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use sennit_wire::{Epoch, Index, Position, Stream};

use super::standing::exists;
use super::writer::{SECOND_COPY, keep_reserve};
use super::{ArchiveReader, Bucket, Expectation, Marker, RegionFolder, Standing, records_named, sortable};

/// One job deletes no more than this.
const BATCH_OBJECTS: usize = 256;

#[derive(Debug)]
pub struct Sweep {
    /// O3: nothing is deleted unless the bucket has a manifest as new as this.
    pub manifest: Position,
    /// That manifest's size, for the lane's reserve.
    pub manifest_bytes: usize,
    /// The streams that have yet to be listed, and each one's last trimmed record.
    pub trimmed: Vec<(Stream, Index)>,
    /// If the files of cutoffs have yet to be listed: no restore can go back before this epoch.
    pub expired: Option<Epoch>,
    /// The objects that the manifest has rewrites of, and whose rewrites have yet to be looked for.
    pub superseded: Vec<(Stream, String)>,
    /// What is left to delete, oldest last.
    pub paths: Vec<String>,
}

impl Sweep {
    pub fn is_done(&self) -> bool {
        self.trimmed.is_empty()
            && self.expired.is_none()
            && self.superseded.is_empty()
            && self.paths.is_empty()
    }

    /// Deletes a batch, and returns the rest. O8: it changes nothing unless the bucket is as expected.
    /// `readers` has the present archive and the last trimmed record of each stream with superseded objects.
    pub(super) fn take_step(
        mut self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        marker: Marker,
        expected: &Expectation,
        readers: &BTreeMap<Stream, (ArchiveReader, Index)>,
    ) -> io::Result<Result<Self, Standing>> {
        match expected.survey(bucket, folder, marker)? {
            Standing::Accounted { manifest: Some(newest), .. } if newest >= self.manifest => {}
            standing => return Ok(Err(standing)),
        }
        if let Some(expired) = self.expired.take() {
            let cutoffs = folder.of_cutoffs(expected.lane);
            let mut names = bucket.list(&cutoffs, &sortable(expired.0 + 1))?;
            let oldest_needed = names.pop().unwrap_or_default();
            names.retain(|name| name.as_str() < oldest_needed.trim_end_matches(SECOND_COPY));
            self.add(&cutoffs, &names);
        }
        // Objects that no archive took go too.
        for (stream, last) in std::mem::take(&mut self.trimmed) {
            let (objects, swept) = (folder.of_stream(stream), expected.swept_objects(marker, stream));
            self.add(&objects, &bucket.list_after(&objects, &swept, &sortable(last + 1))?);
        }
        let mut found = BTreeSet::new();
        for (stream, name) in std::mem::take(&mut self.superseded) {
            let (path, (reader, trimmed)) =
                (format!("{}/{name}", folder.of_stream(stream)), &readers[&stream]);
            // O3: it stays if the bucket has lost its rewrite, or if a repair has made the tree name it again.
            // An upload that no archive took may end beyond the archive.
            let last = records_named(&name).map(|it| reader.archive.index().min(*it.end()));
            if let Some(last) = last.filter(|last| last > trimmed) {
                let holder = reader.holder_of(bucket, last)?.map(|it| folder.path_of(stream, &it));
                match holder {
                    Some(holder) if holder == path => continue,
                    Some(holder) if found.contains(&holder) || exists(bucket, &holder)? => {
                        found.insert(holder)
                    }
                    _ => {
                        return Err(io::Error::other(format!(
                            "the object that supersedes {path} is missing"
                        )));
                    }
                };
            }
            self.paths.push(path);
        }
        let batch = self.paths.split_off(self.paths.len().saturating_sub(BATCH_OBJECTS));
        batch.iter().rev().try_for_each(|path| bucket.delete(path))?;
        // Uploads would otherwise take all the room that this has freed.
        keep_reserve(bucket, folder, expected.lane, self.manifest_bytes)?;
        Ok(Ok(self))
    }

    fn add(&mut self, folder: &str, names: &[String]) {
        self.paths.extend(names.iter().rev().map(|name| format!("{folder}/{name}")));
    }
}
