//! Real files, and whose they are.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

fn refusal(disk: &MemoryDisk, identity: Identity) -> OpenError {
    let before = disk.list().unwrap();
    let error = Store::open(disk, identity, small(), 0, 0).unwrap_err();
    assert_eq!(disk.list().unwrap(), before);
    error
}

#[test]
fn a_real_folder_rolls_expires_and_recovers() {
    let folder = tempfile::tempdir().unwrap();
    let (path, options) = (folder.path().join("new/data"), small());
    let mut rig = Rig::open(FileDisk::open(&path).unwrap(), options.clone(), 0);
    rig.fill(LOCAL, 1..=100);
    rig.trim(LOCAL, 50);
    assert!(FileDisk::open(&path).unwrap_err().to_string().contains("in use"));
    drop(rig);
    let mut rig = Rig::open(FileDisk::open(&path).unwrap(), options, 1);
    let first = rig.store.trim(LOCAL).through.position.index + 1;
    assert!((2..80).contains(&first));
    assert_eq!(rig.read(LOCAL, first), records(LOCAL, first..=rig.tip(LOCAL)));
    assert_eq!(stamps(&rig.page(LOCAL, from(85), only(2), 1)), [clock(LOCAL, 90)]);
}

/// BUG-3138.
#[test]
fn a_data_folder_is_closed_to_other_users() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data");
    let mode_once_opened = || {
        FileDisk::open(&path).unwrap();
        fs::metadata(&path).unwrap().permissions().mode() & 0o777
    };
    assert_eq!(mode_once_opened(), 0o700);
    fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
    assert_eq!(mode_once_opened(), 0o750);
}

#[test]
fn someone_elses_folder_is_refused_even_if_its_identity_file_is_damaged() {
    let rig = Rig::new(small());
    for _ in ["whole", "damaged"] {
        let cluster = refusal(&rig.disk, Identity { cluster: ClusterId(8), ..IDENTITY });
        assert!(matches!(cluster, OpenError::OtherCluster { found: ClusterId(7), .. }));
        let node = refusal(&rig.disk, Identity { node: NodeId(2), ..IDENTITY });
        assert!(matches!(node, OpenError::OtherNode { node: NodeId(1), .. }));
        let layout = refusal(
            &rig.disk,
            Identity {
                layout: Layout::new(IDENTITY.layout.shards, 3, IDENTITY.layout.max_entry_bytes),
                ..IDENTITY
            },
        );
        assert!(matches!(layout, OpenError::OtherLayout { lanes: 2, .. }));
        rig.flip("identity", 9);
    }
}

#[test]
fn a_damaged_identity_file_is_written_again() {
    let rig = Rig::new(small());
    let whole = rig.contents("identity");
    rig.flip("identity", 8);
    assert_eq!(rig.restart().contents("identity"), whole);
}

#[test]
fn a_later_format_is_refused() {
    let (disk, label) = (MemoryDisk::new(), [1, 0, 0, 0, 99]);
    disk.create("identity").unwrap();
    disk.write_at("identity", 0, &[&checksum(&label).to_le_bytes()[..], &label].concat()).unwrap();
    assert!(matches!(refusal(&disk, IDENTITY), OpenError::Version(99)));
}

#[test]
fn a_folder_is_refused_once_its_log_has_gone_on_to_a_later_version() {
    let mut rig = Rig::new(small());
    rig.store.raise_version(99);
    rig.fill(LOCAL, 1..=1);
    assert!(matches!(refusal(&rig.disk, IDENTITY), OpenError::Version(99)));
}

#[test]
fn a_failed_read_is_counted_and_reported() {
    let folder = tempfile::tempdir().unwrap();
    let mut rig = Rig::open(FileDisk::open(folder.path()).unwrap(), small(), 0);
    std::fs::create_dir(folder.path().join("unreadable")).unwrap();
    rig.disk.read_at("absent", 0, &mut [0]).unwrap_err();
    rig.disk.read_at("unreadable", 0, &mut [0]).unwrap_err();
    rig.fill(LOCAL, 1..=1);
    let report = rig.store.report();
    assert_eq!((report.read_errors, report.is_failing_reads), (1, true));
}

#[test]
fn a_hole_reads_as_zeros_and_leaves_the_rest_of_its_file() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    disk.create("file").and_then(|()| disk.write_at("file", 0, &[7; 3 << 12])).unwrap();
    match disk.punch_hole("file", 3 << 12..4 << 12).and_then(|()| disk.punch_hole("file", 1 << 12..2 << 12)) {
        Err(error) if error.kind() == std::io::ErrorKind::Unsupported => return,
        punched => punched.unwrap(),
    }
    let mut bytes = vec![1; 4 << 12];
    assert_eq!(disk.read_at("file", 0, &mut bytes).unwrap(), 3 << 12);
    assert!(bytes[..3 << 12] == [[7; 1 << 12], [0; 1 << 12], [7; 1 << 12]].concat());
}
