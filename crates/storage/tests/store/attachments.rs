//! The large parts of a lane's state, which are kept in files of their own.

use bytes::Bytes;
use sennit_storage::*;

use crate::rig::*;

fn attach(rig: &mut Rig, names: &[u64]) {
    rig.store
        .set_attachments(LANE, names.iter().map(|name| (*name, Bytes::from(vec![*name as u8; 100_000]))));
}

fn recovered(disk: &MemoryDisk) -> Vec<u64> {
    let disk = disk.clone();
    disk.power_loss(1);
    let (_, recovered) = Store::open(&disk, IDENTITY, small(), 0, 0).unwrap();
    recovered.lanes[&LANE].attachments.keys().copied().collect()
}

#[test]
fn an_attachment_is_written_once_and_deleted_when_no_state_names_it() {
    let mut rig = Rig::new(small());
    attach(&mut rig, &[1, 2]);
    rig.settle();
    let written = rig.store.report().written_bytes;
    attach(&mut rig, &[2]);
    rig.roll();
    rig.settle();
    assert!(rig.store.report().written_bytes - written < 100_000, "a checkpoint repeated an attachment");
    rig.disk.sync_folder().unwrap();
    assert_eq!(recovered(&rig.disk), [2]);
}

#[test]
fn a_checkpoint_carries_an_attachment_whose_file_is_not_yet_durable() {
    let mut rig = Rig::new(small());
    attach(&mut rig, &[1]);
    rig.roll();
    let jobs: Vec<_> = std::iter::from_fn(|| rig.store.poll_job()).collect();
    for job in jobs.into_iter().filter(|job| job.queue() == JobQueue::Log) {
        rig.store.handle_done(job.run(&rig.disk, &mut Scratch::default())).unwrap();
    }
    assert!(!rig.store.has_written_attachments(LANE));
    assert_eq!(recovered(&rig.disk), [1]);
}

#[test]
fn a_damaged_attachment_is_not_given_back() {
    let mut rig = Rig::new(small());
    attach(&mut rig, &[1, 2]);
    rig.settle();
    let name = "0-0000000000000001.part";
    rig.disk.write_at(name, 5000, b"damage").and_then(|()| rig.disk.sync(name)).unwrap();
    assert_eq!(recovered(&rig.disk), [2]);
}
