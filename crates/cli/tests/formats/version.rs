//! At the format that a release stored, every stored value must still have the structure that it had then.
//! Otherwise this program would misread that release's folders and buckets.

use std::fs;
use std::path::Path;

use sennit_protocol::{PeerMessage, stored};
use sennit_wire::{
    CLIENT_VERSION, Greeting, Header, Hello, MIN_CLIENT_VERSION, MIN_PEER_VERSION, PEER_VERSION, Request,
    Response, Schema, Token, TopicDefinition, Wire, take_number,
};

use crate::{recorded, releases};

/// Kept with each release's folders. Its first line is the format that the release wrote.
pub const SCHEMA_FILE: &str = "schema.txt";

#[test]
fn what_a_release_stored_has_the_same_structure() {
    for release in releases() {
        let released = fs::read_to_string(recorded(&format!("disk-{release}")).join(SCHEMA_FILE)).unwrap();
        let format = released.lines().next().unwrap().parse().unwrap();
        if let Some(path) = first_difference(&released, &schema(format)) {
            panic!("format {format} differs from that of {release} at {path}; see CONTRIBUTING.md");
        }
    }
}

/// Otherwise two programs would agree on a version, and then misread each other (BUG-3144).
#[test]
fn messages_have_not_changed_under_a_version_that_a_release_spoke() {
    // Earlier releases kept no record, and this program speaks none of their versions.
    const FIRST_RECORDED_VERSION: u32 = 7;
    for protocol in PROTOCOLS {
        assert!(protocol.oldest >= FIRST_RECORDED_VERSION);
        for release in releases().take_while(|it| *it != "0.5.0") {
            let released =
                fs::read_to_string(recorded(&format!("disk-{release}")).join(protocol.file)).unwrap();
            assert!(
                protocol.agrees_with(&released),
                "{} of {release} differs; see CONTRIBUTING.md",
                protocol.file
            );
        }
    }
}

#[test]
fn a_changed_message_needs_a_new_version() {
    for protocol in PROTOCOLS {
        let changed = |version| protocol.schema(version).replace("variant 1 ", "variant 99 ");
        assert!(protocol.agrees_with(&protocol.schema(protocol.newest)));
        assert!(!protocol.agrees_with(&changed(protocol.newest)));
        assert!(protocol.agrees_with(&changed(protocol.oldest - 1)));
    }
}

/// The messages that share a version number.
pub struct Protocol {
    /// Kept with each release's folders. Its first line is the newest version that the release spoke.
    pub file: &'static str,
    oldest: u32,
    pub newest: u32,
    describe: fn(&mut Schema),
}

pub const PROTOCOLS: [Protocol; 2] = [
    Protocol {
        file: "peer-schema.txt",
        oldest: MIN_PEER_VERSION,
        newest: PEER_VERSION,
        describe: PeerMessage::describe,
    },
    Protocol {
        file: "client-schema.txt",
        oldest: MIN_CLIENT_VERSION,
        newest: CLIENT_VERSION,
        describe: <(Request, Response)>::describe,
    },
];

impl Protocol {
    pub fn schema(&self, version: u32) -> String {
        format!("{version}\n{}", Schema::text_at(version, self.describe))
    }

    /// Whether this program either refuses that release's version, or has the same messages at it.
    fn agrees_with(&self, released: &str) -> bool {
        let version = released.lines().next().unwrap().parse().unwrap();
        let now = self.schema(version);
        version < self.oldest
            || first_difference(released, &now).or(first_difference(&now, released)).is_none()
    }
}

#[test]
fn what_is_encoded_with_no_version_has_gained_no_field() {
    let text = Schema::text_at(u32::MAX, describe_unversioned);
    assert!(!text.contains(Schema::LATER_FIELD), "add a variant instead; see CONTRIBUTING.md\n{text}");
}

/// A directory has a version label only if it has `layouts`, so any other later field would be lost without them.
#[test]
fn layouts_are_the_only_later_field_of_an_objects_directory() {
    let text = Schema::text_at(u32::MAX, sennit_storage::describe_objects);
    let later_fields = Vec::from_iter(text.split(Schema::LATER_FIELD).skip(1));
    assert!(
        matches!(later_fields[..], [only] if only.lines().nth(3).is_some_and(|it| it.ends_with("# SortedBlock"))),
        "`ObjectDirectory::put` must label a directory that has the new field\n{text}"
    );
}

#[test]
fn every_stored_enum_has_explicit_tags() {
    let text = schema(u32::MAX);
    assert_eq!(text.lines().find(|line| line.contains(Schema::UNTAGGED_ENUM)), None);
}

#[test]
fn a_variant_may_be_added_renamed_or_moved_but_not_changed_or_deleted() {
    macro_rules! schema_of {
        ($($variants:tt)*) => {{
            #[derive(Wire)]
            enum Door { $($variants)* }
            Schema::text_at(5, Door::describe)
        }};
    }
    let released = schema_of!(
        #[wire(tag = 0)]
        Open(u64),
        #[wire(tag = 1)]
        Close
    );
    let difference = |now: String| first_difference(&released, &now);

    let grown = schema_of!(
        #[wire(tag = 2)]
        Lock,
        #[wire(tag = 1)]
        Shut,
        #[wire(tag = 0)]
        Open(
            #[wire(since = 6)]
            bool,
            u64
        )
    );
    assert_eq!(difference(grown), None);
    assert_eq!(
        difference(schema_of!(
            #[wire(tag = 1)]
            Close
        ))
        .unwrap(),
        "/Door/Open"
    );
    assert_eq!(
        difference(schema_of!(
            #[wire(tag = 0)]
            Open(bool),
            #[wire(tag = 1)]
            Close
        ))
        .unwrap(),
        "/Door/Open"
    );
    assert_eq!(
        difference(schema_of!(
            #[wire(tag = 0)]
            Open(u64),
            #[wire(tag = 1)]
            Close(u8)
        ))
        .unwrap(),
        "/Door/Close"
    );
}

/// The structure of all that a node stores, of a token, and of the handshake.
pub fn schema(format: u32) -> String {
    let text = Schema::text_at(format, |schema| {
        sennit_storage::describe_format(schema);
        sennit_storage::describe_objects(schema);
        describe_other_unversioned(schema);
        stored::describe(schema);
    });
    format!("{format}\n{text}")
}

fn describe_unversioned(schema: &mut Schema) {
    sennit_storage::describe_format(schema);
    describe_other_unversioned(schema);
}

fn describe_other_unversioned(schema: &mut Schema) {
    stored::describe_unversioned(schema);
    <(Header, TopicDefinition)>::describe(schema);
    <(Hello, Greeting)>::describe(schema);
    Token::describe(schema);
}

pub fn of_folder(data: &Path) -> u32 {
    // The file is a checksum, a length, and a label that begins with the version.
    take_number(&mut &fs::read(data.join("identity")).unwrap()[8..]).unwrap()
}

/// The names that lead to the first part of a released schema that would now be misread.
fn first_difference(released: &str, now: &str) -> Option<String> {
    let [released, now] = [released, now].map(|text| Vec::from_iter(text.lines()));
    let whole = |lines| Part { kind: "", name: "", lines };
    whole(&released).first_difference(&whole(&now))
}

/// A line of a schema, and those that are indented under it.
struct Part<'a> {
    kind: &'a str,
    name: &'a str,
    lines: &'a [&'a str],
}

impl Part<'_> {
    fn parts(&self) -> Vec<Part<'_>> {
        let depth = |line: &str| line.len() - line.trim_start().len();
        let groups = self.lines.chunk_by(|_, next| depth(next) > depth(self.lines[0]));
        Vec::from_iter(groups.map(|lines| {
            let first = lines[0].trim_start();
            let (kind, name) = first.split_once(" # ").unwrap_or((first, first));
            Part { kind, name, lines: &lines[1..] }
        }))
    }

    fn first_difference(&self, now: &Part) -> Option<String> {
        let (released, mut now) = (self.parts(), now.parts());
        if self.kind == "enum" {
            if let Some(gone) = released.iter().find(|old| now.iter().all(|new| new.kind != old.kind)) {
                return Some(format!("{}/{}", self.name, gone.name));
            }
            now.retain(|new| released.iter().any(|old| old.kind == new.kind));
        }
        if released.iter().map(|part| part.kind).ne(now.iter().map(|part| part.kind)) {
            return Some(self.name.into());
        }
        let path = released.iter().zip(&now).find_map(|(old, new)| old.first_difference(new))?;
        Some(format!("{}/{path}", self.name))
    }
}
