//! Jobs for the bucket. They run on threads of their own, so that a bucket that hangs holds up no disk.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::{fmt, io};

use bytes::Bytes;
use sennit_wire::{BucketRequests, Index, Lane, Record, Stream, TimestampLeads, timestamp_leads};

use super::marker::write_marker;
use super::standing::exists;
use super::writer::{is_full, is_intact};
use super::{
    ArchiveReader, Bucket, Examination, Examined, Expectation, FileIdentity, Lost, Marker, NAMES_PER_PAGE,
    Object, Publication, RegionFolder, Standing, Sweep, Unlisted, Unreadable, Upload, Verified, upload,
};
use crate::{Answer, Query, Ticket, Trim, TrimLimit};

#[must_use = "the store waits for every job that it hands out"]
pub struct BucketJob {
    pub(crate) ticket: Ticket,
    pub(crate) folder: RegionFolder,
    /// What the node found last.
    pub(crate) known_marker: Marker,
    pub(crate) task: Box<Task>,
}

#[derive(Debug)]
pub(crate) enum Task {
    Read(ArchiveReader, Query),
    TrimScan(ArchiveReader, Trim, TrimLimit),
    Sample(ArchiveReader, Index),
    Upload {
        reader: ArchiveReader,
        id: u64,
        first: Index,
        records: Vec<Record>,
    },
    UploadPartial(ArchiveReader, RangeInclusive<Index>, Vec<Record>),
    Check(ArchiveReader, Object, Expectation),
    FindObject(Stream, Object),
    Survey(Expectation),
    FindUnlisted(ArchiveReader, Index),
    Verify(ArchiveReader, RangeInclusive<Index>),
    Publish(Publication),
    Sweep(Sweep, Expectation, BTreeMap<Stream, (ArchiveReader, Index)>),
    /// With the last trimmed record.
    Examine(ArchiveReader, Examination, Index),
    CheckManifest {
        path: String,
        is_second_copy: bool,
    },
    Knock(Lane),
    FindKnock(Lane),
    FindMarker,
    /// With the id of the new one, and what it is to replace.
    WriteMarker(u64, Marker),
}

pub(crate) enum Product {
    Answer(Answer),
    Trim(Trim),
    Samples(Vec<Object>),
    Upload(Upload, TimestampLeads),
    Verified(Verified),
    Surveyed(Standing),
    Swept(Sweep),
    Examined(Examined),
    Found(bool),
    Unlisted(Unlisted),
    Nothing,
}

/// What came of a job, for [`Store::handle_bucket_done`](crate::Store::handle_bucket_done).
#[must_use = "the store waits for every job that it hands out"]
pub struct BucketDone {
    pub(crate) ticket: Ticket,
    pub(crate) result: io::Result<Box<Product>>,
    /// It is unknown unless the job looked for it.
    pub(crate) marker: Marker,
    pub(crate) uploaded_bytes: u64,
    pub(crate) downloaded_bytes: u64,
    pub(crate) requests: BucketRequests,
}

/// No job should wait behind those of another queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BucketQueue {
    /// A reader waits for it.
    Read,
    /// It uploads or scrubs records, and has megabytes in memory.
    Backup,
    /// It makes a few small requests, which the backup waits for. Each stream has a few of these at most.
    Poll,
    /// It only frees room.
    Cleanup,
}

impl BucketJob {
    pub fn queue(&self) -> BucketQueue {
        match *self.task {
            Task::Read(..) => BucketQueue::Read,
            Task::Sweep(..) | Task::Examine(..) => BucketQueue::Cleanup,
            Task::Upload { .. } | Task::UploadPartial(..) | Task::Verify(..) => BucketQueue::Backup,
            Task::TrimScan(..) | Task::Sample(..) => BucketQueue::Backup,
            _ => BucketQueue::Poll,
        }
    }

    /// Does the work, blocking on the bucket.
    pub fn run(self, bucket: &dyn Bucket) -> BucketDone {
        let metered = Metered {
            bucket,
            uploaded_bytes: 0.into(),
            downloaded_bytes: 0.into(),
            requests: Mutex::default(),
        };
        let mut marker = Marker::Unknown;
        let result = self.task.run(&metered, self.folder, self.known_marker, &mut marker).map(Box::new);
        let requests = *metered.requests();
        BucketDone {
            requests,
            ticket: self.ticket,
            result,
            marker,
            uploaded_bytes: metered.uploaded_bytes.into_inner(),
            downloaded_bytes: metered.downloaded_bytes.into_inner(),
        }
    }
}

impl Task {
    /// Nothing is written before the marker has been seen. Nothing is called intact or lost unless it is seen afterwards.
    fn run(
        self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        known: Marker,
        marker: &mut Marker,
    ) -> io::Result<Product> {
        let product = match self {
            Self::Read(reader, query) => reader.answer(bucket, query).map(Product::Answer),
            Self::TrimScan(reader, trim, limit) => reader.trim_scan(bucket, trim, limit).map(Product::Trim),
            Self::Sample(reader, trimmed) => reader.sample(bucket, trimmed).map(Product::Samples),
            Self::Upload { reader, id, first, records } => {
                marker.expect(bucket, folder, known)?;
                upload(bucket, &reader, id, first, &records)
                    .map(|it| Product::Upload(it, timestamp_leads(&records)))
            }
            Self::UploadPartial(reader, lost, records) => {
                marker.expect(bucket, folder, known)?;
                reader.upload_partial(bucket, lost, records).map(|()| Product::Nothing)
            }
            Self::Check(reader, object, expected) => {
                marker.expect(bucket, folder, known)?;
                let standing = expected.survey(bucket, folder, *marker)?;
                if let Standing::Accounted { .. } = standing {
                    reader.check(bucket, &object)?;
                }
                Ok(Product::Surveyed(standing))
            }
            Self::FindObject(stream, object) => match exists(bucket, &folder.path_of(stream, &object))? {
                true => Ok(Product::Found(true)),
                false => marker.expect(bucket, folder, known).map(|()| Product::Found(false)),
            },
            Self::Survey(expected) => {
                marker.expect(bucket, folder, known)?;
                expected.survey(bucket, folder, *marker).map(Product::Surveyed)
            }
            Self::FindUnlisted(reader, first) => {
                let unlisted = reader.find_unlisted(bucket, first)?;
                marker.expect(bucket, folder, known).map(|()| Product::Unlisted(unlisted))
            }
            Self::Verify(reader, records) => {
                let verified = reader.verify(bucket, records);
                // One object is not to blame if the marker cannot be read either.
                if verified.as_ref().err().is_none_or(|error| Unreadable::in_error(error).is_some()) {
                    marker.expect(bucket, folder, known)?;
                }
                Ok(Product::Verified(verified?))
            }
            Self::Publish(publication) => {
                marker.expect(bucket, folder, known)?;
                publication.write(bucket, folder, *marker).map(Product::Surveyed)
            }
            Self::Examine(reader, examination, trimmed) => {
                marker.expect(bucket, folder, known)?;
                examination.run(bucket, &reader, trimmed).map(Product::Examined)
            }
            Self::Sweep(sweep, expected, readers) => {
                marker.expect(bucket, folder, known)?;
                let rest = sweep.take_step(bucket, folder, *marker, &expected, &readers)?;
                Ok(rest.map_or_else(Product::Surveyed, Product::Swept))
            }
            Self::CheckManifest { path, is_second_copy } => {
                is_intact(bucket, &path, is_second_copy).map(Product::Found)
            }
            Self::Knock(lane) => {
                marker.expect(bucket, folder, known)?;
                let text = Bytes::from_static(b"A region that has just started is about to write here.\n");
                match bucket.put(&folder.of_knock(lane), text) {
                    // A full bucket must still get the manifests that free it.
                    Err(error) if is_full(&error) => Ok(Product::Nothing),
                    result => result.map(|()| Product::Nothing),
                }
            }
            Self::FindKnock(lane) => exists(bucket, &folder.of_knock(lane)).map(Product::Found),
            Self::WriteMarker(id, replaced) => {
                if marker.find(bucket, folder, known)? == replaced {
                    write_marker(bucket, folder, id)?;
                }
                marker.expect(bucket, folder, known).map(|()| Product::Nothing)
            }
            Self::FindMarker => return marker.find(bucket, folder, known).map(|_| Product::Nothing),
        };
        if product.as_ref().is_err_and(|error| Lost::in_error(error).is_some()) {
            marker.expect(bucket, folder, known)?;
        }
        product
    }
}

struct Metered<'a> {
    bucket: &'a dyn Bucket,
    uploaded_bytes: AtomicU64,
    downloaded_bytes: AtomicU64,
    requests: Mutex<BucketRequests>,
}

impl Metered<'_> {
    fn requests(&self) -> MutexGuard<'_, BucketRequests> {
        self.requests.lock().expect("nothing panics under this lock")
    }
}

impl Bucket for Metered<'_> {
    fn keeps_versions(&self, path: &str) -> io::Result<bool> {
        self.requests().get += 1;
        self.bucket.keeps_versions(path)
    }

    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.requests().put += 1;
        let length = bytes.len() as u64;
        self.bucket.put(path, bytes).map(|()| _ = self.uploaded_bytes.fetch_add(length, Ordering::Relaxed))
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.requests().get += 1;
        let bytes = self.bucket.get(path, range)?;
        self.downloaded_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes)
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.requests().delete += 1;
        self.bucket.delete(path)
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.list_after(folder, "", end)
    }

    fn list_after(&self, folder: &str, after: &str, end: &str) -> io::Result<Vec<String>> {
        let names = self.bucket.list_after(folder, after, end);
        self.requests().list += 1 + names.as_ref().map_or(0, |it| it.len() / NAMES_PER_PAGE) as u64;
        names
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.requests().list += 1;
        self.bucket.folders()
    }

    fn identify(&self, path: &str) -> io::Result<Option<FileIdentity>> {
        self.bucket.identify(path)
    }
}

impl fmt::Debug for BucketJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match *self.task {
            Task::Read(..) => "read",
            Task::TrimScan(..) => "survey",
            Task::Sample(..) => "sample",
            Task::Upload { .. } | Task::UploadPartial(..) => "upload",
            Task::Check(..) | Task::CheckManifest { .. } => "check",
            Task::FindObject(..) => "find",
            Task::Verify(..) => "verify",
            Task::FindMarker | Task::WriteMarker(..) => "marker",
            Task::Knock(_) | Task::FindKnock(_) => "knock",
            Task::Survey(..) => "standing",
            Task::FindUnlisted(..) => "list",
            Task::Publish(..) => "publish",
            Task::Sweep(..) => "sweep",
            Task::Examine(..) => "examine",
        };
        write!(f, "BucketJob({kind})")
    }
}
