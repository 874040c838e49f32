//! The disk format's version must rise whenever the format differs from the one that a release wrote
//! under that number. Otherwise that release would open the folder, and misread it.

use std::fs;
use std::path::Path;

use sennit_storage::FORMAT_VERSION;
use sennit_wire::{Header, Record, Schema, Wire, take_number};

use crate::{recorded, releases, wire};

/// Kept with each release's folders, from 0.3 on.
pub const SCHEMA_FILE: &str = "schema.txt";

#[test]
fn the_version_has_risen_if_the_format_is_not_what_a_release_wrote() {
    for release in releases() {
        let folders = recorded(&format!("disk-{release}"));
        let version = of_folder(&folders.join("east-1"));
        assert!(version <= FORMAT_VERSION, "{release} wrote version {version}");
        if version == FORMAT_VERSION {
            let released = fs::read_to_string(folders.join(SCHEMA_FILE)).unwrap_or_default();
            if let Some(line) = first_difference(&released, &schema()) {
                panic!(
                    "the disk format differs from that of {release}, at line {line} of its {SCHEMA_FILE}; \
                     raise VERSION in crates/storage/src/format/mod.rs"
                );
            }
        }
    }
}

#[test]
fn an_added_variant_is_a_difference_and_a_rename_is_not() {
    #[derive(Wire)]
    enum Released {
        Open(Vec<u64>),
    }
    #[derive(Wire)]
    enum Renamed {
        Begin { stamps: Vec<u64> },
    }
    #[derive(Wire)]
    enum Extended {
        Open(Vec<u64>),
        Close,
    }
    let released = text_of(Released::describe);
    assert_eq!(first_difference(&released, &text_of(Renamed::describe)), None);
    assert_eq!(first_difference(&released, &text_of(Extended::describe)), Some(5));
}

/// The structure of all that is derived, and a sample of the records that are encoded by hand.
pub fn schema() -> String {
    let hex = |record: &Record| record.bytes().iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    text_of(|schema| {
        sennit_storage::describe_format(schema);
        sennit_protocol::stored::describe(schema);
        Header::describe(schema);
        schema.group(&hex(&wire::record()), "a record", |_| {});
    })
}

pub fn of_folder(data: &Path) -> u32 {
    // The file is a checksum, a length, and a label that begins with the version.
    take_number(&mut &fs::read(data.join("identity")).unwrap()[8..]).unwrap()
}

fn text_of(describe: impl FnOnce(&mut Schema)) -> String {
    let mut schema = Schema::default();
    describe(&mut schema);
    schema.into_text()
}

/// The number of the first line that differs in more than its name.
fn first_difference(old: &str, new: &str) -> Option<usize> {
    let [old, new] =
        [old, new].map(|text| text.lines().map(|line| line.split(" #").next()).collect::<Vec<_>>());
    (0..old.len().max(new.len())).find(|line| old.get(*line) != new.get(*line)).map(|line| line + 1)
}
