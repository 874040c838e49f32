//! The full record of a run, written to a file and judged by `sennit-checker`.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

use sennit_checker::{self as history, Checker, Event, Header, HistoryWriter};

use super::BenchError;

pub(super) struct Recorder {
    path: PathBuf,
    began: Instant,
    /// The history's time at `began`.
    began_ns: u64,
    next_name: AtomicU64,
    sinks: Mutex<Option<Sinks>>,
}

struct Sinks {
    file: io::Result<HistoryWriter<File>>,
    checker: Option<Checker>,
}

impl Recorder {
    /// One process of several keeps the wall clock's time, names things from `first_name`, and
    /// cannot check its history alone.
    pub fn create(path: &Path, header: Header, alone: bool, first_name: u64) -> Result<Self, BenchError> {
        let file = Ok(HistoryWriter::create(path, &header).map_err(BenchError::at(path))?);
        let wall_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        Ok(Self {
            path: path.into(),
            began: Instant::now(),
            began_ns: if alone { 0 } else { wall_ns },
            next_name: first_name.into(),
            sinks: Mutex::new(Some(Sinks { file, checker: alone.then(|| Checker::new(header)) })),
        })
    }

    pub fn new_name(&self) -> u64 {
        self.next_name.fetch_add(1, Ordering::Relaxed)
    }

    pub fn now(&self) -> history::Time {
        self.began_ns + self.began.elapsed().as_nanos() as u64
    }

    pub fn record_at(&self, time: history::Time, event: &Event) {
        let mut sinks = self.sinks.lock().unwrap();
        let Some(Sinks { file, checker }) = &mut *sinks else { return };
        if let Ok(Err(error)) = file.as_mut().map(|file| file.record(time, event)) {
            *file = Err(error);
        }
        checker.iter_mut().for_each(|checker| checker.record(time, event));
    }

    pub fn finish(&self) -> Result<Option<history::Report>, BenchError> {
        let Sinks { file, checker } = self.sinks.lock().unwrap().take().expect("a history is finished once");
        file.and_then(HistoryWriter::finish).map_err(BenchError::at(&self.path))?;
        Ok(checker.map(Checker::finish))
    }
}
