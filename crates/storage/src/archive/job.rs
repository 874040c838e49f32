//! Jobs for the bucket. They run on threads of their own, so that a bucket that hangs holds up no disk.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, io};

use bytes::Bytes;
use sennit_wire::{Index, Record};

use super::{Archive, ArchiveReader, Bucket, Object, Publication, RegionFolder, Upload, upload};
use crate::{Answer, Query, Ticket, Trim, TrimLimit};

#[must_use = "the store waits for every job that it hands out"]
pub struct BucketJob(pub(crate) Ticket, pub(crate) Box<Task>);

#[derive(Debug)]
pub(crate) enum Task {
    Read(ArchiveReader, Query),
    TrimScan(ArchiveReader, Trim, TrimLimit),
    Sample(ArchiveReader, Index),
    Upload { folder: RegionFolder, archive: Archive, id: u64, first: Index, records: Vec<Record> },
    Check(ArchiveReader, Object),
    Probe(ArchiveReader, Index),
    Publish(RegionFolder, Publication),
}

pub(crate) enum Product {
    Answer(Answer),
    Trim(Trim),
    Samples(Vec<Object>),
    Upload(Upload),
    Nothing,
}

/// What came of a job, for [`Store::handle_bucket_done`](crate::Store::handle_bucket_done).
#[must_use = "the store waits for every job that it hands out"]
pub struct BucketDone {
    pub(crate) ticket: Ticket,
    pub(crate) result: io::Result<Box<Product>>,
    pub(crate) uploaded_bytes: u64,
    pub(crate) downloaded_bytes: u64,
}

impl BucketJob {
    /// Whether a reader waits for it. Such jobs should not queue behind the others, nor the others behind them.
    pub fn is_read(&self) -> bool {
        matches!(*self.1, Task::Read(..))
    }

    /// Does the work, blocking on the bucket.
    pub fn run(self, bucket: &dyn Bucket) -> BucketDone {
        let metered = Metered { bucket, uploaded_bytes: 0.into(), downloaded_bytes: 0.into() };
        BucketDone {
            ticket: self.0,
            result: self.1.run(&metered).map(Box::new),
            uploaded_bytes: metered.uploaded_bytes.into_inner(),
            downloaded_bytes: metered.downloaded_bytes.into_inner(),
        }
    }
}

impl Task {
    fn run(self, bucket: &dyn Bucket) -> io::Result<Product> {
        Ok(match self {
            Self::Read(reader, query) => Product::Answer(reader.answer(bucket, query)?),
            Self::TrimScan(reader, trim, limit) => Product::Trim(reader.trim_scan(bucket, trim, limit)?),
            Self::Sample(reader, trimmed) => Product::Samples(reader.sample(bucket, trimmed)?),
            Self::Upload { folder, archive, id, first, records } => {
                Product::Upload(upload(bucket, (folder, &archive), id, first, &records)?)
            }
            Self::Check(reader, object) => reader.check(bucket, &object).map(|()| Product::Nothing)?,
            Self::Probe(reader, trimmed) => reader.probe(bucket, trimmed).map(|()| Product::Nothing)?,
            Self::Publish(folder, publication) => {
                publication.write(bucket, folder).map(|()| Product::Nothing)?
            }
        })
    }
}

struct Metered<'a> {
    bucket: &'a dyn Bucket,
    uploaded_bytes: AtomicU64,
    downloaded_bytes: AtomicU64,
}

impl Bucket for Metered<'_> {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let length = bytes.len() as u64;
        self.bucket.put(path, bytes).map(|()| _ = self.uploaded_bytes.fetch_add(length, Ordering::Relaxed))
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let bytes = self.bucket.get(path, range)?;
        self.downloaded_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes)
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.bucket.delete(path)
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.bucket.list(folder, end)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.bucket.folders()
    }
}

impl fmt::Debug for BucketJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match *self.1 {
            Task::Read(..) => "read",
            Task::TrimScan(..) => "survey",
            Task::Sample(..) => "sample",
            Task::Upload { .. } => "upload",
            Task::Check(..) => "check",
            Task::Probe(..) => "probe",
            Task::Publish(..) => "publish",
        };
        write!(f, "BucketJob({kind})")
    }
}
