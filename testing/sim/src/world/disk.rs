//! Running a node's disk jobs, and watching what they really write and sync.

use std::io;
use std::sync::Mutex;

use sennit_protocol::Input;
use sennit_storage::{Capacity, Disk, Job, JobQueue, MemoryDisk, Store};
use sennit_wire::{Lane, NodeId, Record};

use super::{Event, World};
use crate::limits::transfer_time;
use crate::rng::RngExt;

impl World {
    pub(super) fn begin_job(&mut self, id: NodeId, job: Job) {
        let usual = self.shape.disk_job / 4 + self.random.up_to(self.shape.disk_job * 3 / 4);
        let delay = usual + self.node(id).sync_delay + self.random.up_to(self.node(id).disk_delay);
        let (number, now) = (self.random.u64(..), self.now);
        self.node_mut(id).process.as_mut().expect("the job has an owner").jobs.push((number, now, job));
        self.schedule(delay, Event::Disk(id, number));
    }

    /// A job does all its work as it ends. One that is cut short is run as its process [dies](Self::kill).
    pub(super) fn finish_job(&mut self, id: NodeId, number: u64) {
        let node = &mut self.nodes[usize::from(id.0)];
        let Some(process) = &mut node.process else { return };
        let Some(place) = process.jobs.iter().position(|(own, ..)| *own == number) else { return };
        let (_, began, job) = process.jobs.swap_remove(place);
        trace!("n{id} finishes {job:?}");

        let mut awaited = Vec::new();
        if job.queue() == JobQueue::Log {
            let tails = process.server.lanes().flat_map(|lane| process.server.store().tail(lane));
            awaited.extend(tails.filter(|record| self.checks.awaits_sync(id, record)).cloned());
        }
        let watched = Watched { disk: &node.disk, awaited, seen: Mutex::default() };
        let mut done = self.costs.count_walks(|| job.run(&watched, &mut self.scratch));
        let seen = watched.seen.into_inner().expect("nothing panicked");
        node.written_bytes += seen.bytes;
        seen.synced.iter().for_each(|record| self.checks.record_synced(id, record));

        let bytes_per_s = self.shape.limits.disk_bytes_per_s;
        done.took = Some(self.now - began);
        if node.disk.is_dead() {
            self.exit(id, &done);
        } else if bytes_per_s.is_none() {
            self.give(id, Input::Disk(done));
        } else {
            // A job's size is known only once it has run, so it is the news of its end that waits.
            let takes = transfer_time(seen.bytes + seen.read_bytes, bytes_per_s);
            node.disk_free_at = node.disk_free_at.max(self.now) + takes;
            done.took = Some(node.disk_free_at - began);
            process.transfers.push((number, done));
            self.agenda.push(node.disk_free_at, Event::DiskTransfer(id, number));
        }
    }

    /// The size of the lane's stored state on the node's disk, and how many bytes a start-up would read from it.
    pub fn start_up_cost(&self, id: NodeId, lane: Lane) -> (u64, u64) {
        let disk = self.disk(id).clone();
        let watched = Watched { disk: &disk, awaited: Vec::new(), seen: Mutex::default() };
        let (_, recovered) = Store::open(&watched, self.identity(id), self.shape.storage.clone(), 0, 0)
            .expect("the disk opens");
        let state_bytes = recovered.lanes[&lane].state.as_ref().map_or(0, |state| state.len() as u64);
        (state_bytes, watched.seen.into_inner().expect("nothing panicked").read_bytes)
    }

    pub(super) fn finish_transfer(&mut self, id: NodeId, number: u64) {
        let Some(process) = &mut self.node_mut(id).process else { return };
        let Some(place) = process.transfers.iter().position(|(own, _)| *own == number) else { return };
        let (_, done) = process.transfers.swap_remove(place);
        self.give(id, Input::Disk(done));
    }
}

/// Looks for whole records among the bytes that reach a disk. It takes the store's word for nothing.
struct Watched<'a> {
    disk: &'a MemoryDisk,
    awaited: Vec<Record>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    bytes: u64,
    read_bytes: u64,
    /// Records that were written, and to which file.
    written: Vec<(Record, String)>,
    synced: Vec<Record>,
}

impl Disk for Watched<'_> {
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write_at(name, offset, bytes)?;
        let mut seen = self.seen.lock().expect("nothing panicked");
        seen.bytes += bytes.len() as u64;
        let is_here = |record: &&Record| {
            let first = record.bytes()[0];
            memchr::memchr_iter(first, bytes).any(|at| bytes[at..].starts_with(record.bytes()))
        };
        seen.written
            .extend(self.awaited.iter().filter(is_here).map(|record| (record.clone(), name.to_owned())));
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.disk.sync(name)?;
        let Seen { written, synced, .. } = &mut *self.seen.lock().expect("nothing panicked");
        synced.extend(written.extract_if(.., |(_, file)| file == name).map(|(record, _)| record));
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }

    fn create(&self, name: &str) -> io::Result<()> {
        self.disk.create(name)
    }

    fn create_or_reuse(&self, name: &str) -> io::Result<()> {
        self.disk.create_or_reuse(name)
    }

    fn recycle(&self, name: &str) -> io::Result<()> {
        self.disk.recycle(name)
    }

    fn allocate(&self, name: &str, length: u64) -> io::Result<()> {
        self.disk.allocate(name, length)
    }

    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.disk.read_at(name, offset, buffer)?;
        self.seen.lock().expect("nothing panicked").read_bytes += length as u64;
        Ok(length)
    }

    fn punch_hole(&self, name: &str, range: std::ops::Range<u64>) -> io::Result<()> {
        self.disk.punch_hole(name, range)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.disk.sync_folder()
    }

    fn capacity(&self) -> io::Result<Capacity> {
        self.disk.capacity()
    }
}
