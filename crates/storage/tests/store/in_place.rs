//! Large records, which are padded in the log and written from their own memory.

use std::io::{self, IoSlice};
use std::sync::Mutex;

use bytes::Bytes;
use sennit_storage::*;
use sennit_wire::*;

use crate::real_faults::pass_on;
use crate::rig::*;

const PAGE_BYTES: usize = 4096;
const ENTRY_BYTES: usize = 70_000;

fn by_address() -> Options {
    Options { segment_bytes: 1 << 20, placement: Placement::ByAddress, ..small() }
}

/// A large record that begins this far into a page of memory.
fn large(stream: Stream, index: Index, in_page: usize) -> Record {
    let record = build(header(stream, index), &[0], ENTRY_BYTES);
    let mut memory = vec![0xee; record.bytes().len() + PAGE_BYTES];
    let start = in_page.wrapping_sub(memory.as_ptr().addr()) % PAGE_BYTES;
    let place = start..start + record.bytes().len();
    memory[place.clone()].copy_from_slice(record.bytes());
    Record::parse(Bytes::from(memory).slice(place)).unwrap()
}

/// Large records at awkward addresses, with small ones among them.
fn mixture(count: Index) -> Vec<Record> {
    let in_pages = [16, 0, 17, 31, 32, 4095, 512, 2051];
    let make = |index: Index| match index % 3 {
        0 => record(REMOTE, index),
        _ => large(REMOTE, index, in_pages[index as usize % in_pages.len()]),
    };
    (1..=count).map(make).collect()
}

/// A real folder that notes the address and length of each slice that goes to the log.
struct Observed {
    disk: FileDisk,
    slices: Mutex<Vec<(usize, usize)>>,
}

impl Disk for Observed {
    fn write_vectored_at(&self, name: &str, offset: u64, slices: &[IoSlice]) -> io::Result<()> {
        self.slices.lock().unwrap().extend(slices.iter().map(|it| (it.as_ptr().addr(), it.len())));
        self.disk.write_vectored_at(name, offset, slices)
    }

    pass_on! {
        list() -> Vec<(String, u64)>;
        create(name: &str) -> ();
        create_or_reuse(name: &str) -> ();
        recycle(name: &str) -> ();
        allocate(name: &str, length: u64) -> ();
        write_at(name: &str, offset: u64, bytes: &[u8]) -> ();
        read_at(name: &str, offset: u64, buffer: &mut [u8]) -> usize;
        sync(name: &str) -> ();
        remove(name: &str) -> ();
        sync_folder() -> ();
        capacity() -> Capacity;
    }
}

#[test]
fn large_records_go_to_a_real_disk_from_their_own_memory_in_whole_pages() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Observed { disk: FileDisk::open(folder.path()).unwrap(), slices: Mutex::default() };
    let (mut rig, records) = (Rig::open(open(), by_address(), 0), mixture(42));
    for batch in records.chunks(5) {
        batch.iter().for_each(|record| rig.store.add(record.clone()));
        rig.settle();
    }
    let slices = rig.disk.slices.lock().unwrap().clone();
    assert!(slices.iter().all(|(address, bytes)| (address | bytes).is_multiple_of(PAGE_BYTES)));
    for bytes in records.iter().map(Record::bytes).filter(|bytes| bytes.len() > ENTRY_BYTES) {
        let memory = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
        let is_most =
            |(address, length): &(_, _)| memory.contains(address) && length + 2 * PAGE_BYTES > bytes.len();
        assert!(slices.iter().any(is_most), "a large record was copied");
    }
    assert_eq!(rig.read(REMOTE, 1), records);

    // The last segment is replayed, and with no indexes the others are scanned. A store that does not pad reads them too.
    rig.files(".index").iter().for_each(|name| rig.disk.remove(name).unwrap());
    drop(rig);
    let mut rig = Rig::open(open(), small(), 1);
    assert_eq!((rig.read(REMOTE, 1), rig.store.report().damage_found), (records, 0));
}

#[test]
fn a_write_may_have_more_slices_than_one_system_call_takes() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    // These are not aligned either, so a device refuses them as a direct write.
    let bytes = Vec::from_iter((0..30_000).map(|at| (at % 251) as u8));
    disk.create("a.log").unwrap();
    disk.write_vectored_at("a.log", 0, &Vec::from_iter(bytes.chunks(7).map(IoSlice::new))).unwrap();
    assert_eq!(std::fs::read(folder.path().join("a.log")).unwrap(), bytes);
}

#[test]
fn a_power_cut_in_a_padded_write_loses_nothing_that_was_synced() {
    let records = mixture(8);
    for seed in 0..200 {
        let mut rig = Rig::new(by_address());
        records[..4].iter().for_each(|record| rig.store.add(record.clone()));
        rig.settle();
        records[4..].iter().for_each(|record| rig.store.add(record.clone()));
        rig.disk.fail_after(1);
        let done = rig.store.poll_job().unwrap().run(&rig.disk, &mut Scratch::default());
        assert!(rig.store.handle_done(done).is_err(), "the write is never synced");
        rig.disk.power_loss(seed);

        let mut rig = rig.restart();
        let found = rig.read(REMOTE, 1);
        assert!(found.len() >= 4 && records.starts_with(&found), "seed {seed}");
        records.iter().for_each(|record| rig.store.add(record.clone()));
        rig.settle();
        assert_eq!(rig.crash().read(REMOTE, 1), records, "seed {seed}");
    }
}

#[test]
fn a_checkpoint_with_large_records_in_its_tails_is_complete() {
    let (mut rig, record) = (Rig::new(by_address()), large(LOCAL, 1, 1000));
    assert!(rig.store.stage(record.clone()));
    rig.roll();
    rig.settle();
    let logs = rig.files(".log");
    logs[..logs.len() - 1].iter().for_each(|name| rig.disk.remove(name).unwrap());
    let written = rig.contents(logs.last().unwrap());
    assert!(written.windows(ENTRY_BYTES).take(PAGE_BYTES / 8).any(|it| record.bytes().starts_with(it)));
    assert_eq!(Vec::from_iter(rig.restart().store.tail(LANE)), [&record]);
}

#[test]
fn padding_is_zeros_whatever_the_buffer_held_and_counts_as_used_space() {
    let (mut rig, mut scratch) = (Rig::new(by_address()), Scratch::default());
    let used_bytes = rig.store.used_bytes() as usize;
    for record in [build(header(REMOTE, 1), &[0], 3 * PAGE_BYTES), large(REMOTE, 2, 4000)] {
        rig.store.add(record);
        let done = rig.store.poll_job().unwrap().run(&rig.disk, &mut scratch);
        rig.store.handle_done(done).unwrap();
    }
    let log = rig.contents(&rig.files(".log")[0]);
    let second = &log[used_bytes + 4 * PAGE_BYTES..];
    assert!(second[16..4000 - 16].iter().all(|byte| *byte == 0));
    assert!(second[4000..].starts_with(large(REMOTE, 2, 0).bytes()));
    assert_eq!((rig.store.used_bytes(), rig.store.unsynced_bytes()), (log.len() as u64, 0));
}
