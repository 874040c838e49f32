//! At the version that a release spoke, every message and stored value must have the structure that it had then.
//! Otherwise an upgrade could not roll, and that release would open a newer folder and misread it.

use std::fs;
use std::path::Path;

use sennit_protocol::{PeerMessage, stored};
use sennit_wire::{
    Bookmark, Context, Greeting, Header, Hello, PROTOCOL_VERSION, Record, Request, Response, Schema, Token,
    TopicDefinition, Wire, take_number,
};

use crate::{recorded, releases, wire};

/// Kept with each release's folders. Its first line is the newest version that the release spoke.
pub const SCHEMA_FILE: &str = "schema.txt";

#[test]
fn what_a_release_spoke_is_still_spoken() {
    for release in releases() {
        let folders = recorded(&format!("disk-{release}"));
        let released = fs::read_to_string(folders.join(SCHEMA_FILE)).unwrap();
        let version = released.lines().next().unwrap().parse().unwrap();
        if let Some(line) = first_difference(&released, &schema(version)) {
            panic!(
                "version {version} differs from that of {release}, at line {line} of its {SCHEMA_FILE}; \
                     see \"Changing a message\" in CONTRIBUTING.md"
            );
        }
    }
}

#[test]
fn what_is_encoded_with_no_version_has_gained_no_field() {
    let text = Schema::text_at(u32::MAX, describe_unversioned);
    assert!(!text.contains(Schema::LATER_FIELD), "add a variant instead; see CONTRIBUTING.md\n{text}");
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
pub fn schema(version: u32) -> String {
    let hex = |record: &Record| record.bytes().iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let text = Schema::text_at(version, |schema| {
        describe_unversioned(schema);
        stored::describe(schema);
        <(PeerMessage, (Request, Response))>::describe(schema);
        schema.group(&hex(&wire::record()), "a record", |_| {});
    });
    format!("{version}\n{text}")
}

fn describe_unversioned(schema: &mut Schema) {
    sennit_storage::describe_format(schema);
    stored::describe_unversioned(schema);
    <(Header, TopicDefinition)>::describe(schema);
    <(Hello, Greeting)>::describe(schema);
    <(Token, (Context, Bookmark))>::describe(schema);
}

pub fn of_folder(data: &Path) -> u32 {
    // The file is a checksum, a length, and a label that begins with the version.
    take_number(&mut &fs::read(data.join("identity")).unwrap()[8..]).unwrap()
}

fn text_of(describe: impl FnOnce(&mut Schema)) -> String {
    Schema::text_at(PROTOCOL_VERSION, describe)
}

/// The number of the first line that differs in more than its name.
fn first_difference(old: &str, new: &str) -> Option<usize> {
    let [old, new] =
        [old, new].map(|text| text.lines().map(|line| line.split(" #").next()).collect::<Vec<_>>());
    (0..old.len().max(new.len())).find(|line| old.get(*line) != new.get(*line)).map(|line| line + 1)
}
