//! Versions of the encoding: one between nodes, one for clients, and one for what is stored.
//!
//! A field or a variant that a version adds is marked `#[wire(since = N)]`, and a value is always encoded *at* some
//! version, as in Kafka's protocol. So no byte is spent on tags or lengths, and a new program can write exactly what
//! an old one reads.
//!
//! Some types are both sent and stored, and a mark has one number. So the three share a scale: a release takes the next
//! number, and gives it to those that it changes. CONTRIBUTING.md has the rules, and journal/120 and 210 the reasons.

use std::fmt;

use crate::Wire;

/// The newest version that this program speaks to other nodes.
pub const PEER_VERSION: u32 = 9;

/// The oldest. It is the newest of the oldest release that an upgrade can roll from, node by node.
pub const MIN_PEER_VERSION: u32 = 9;

/// The newest version that is spoken between a client and a node.
pub const CLIENT_VERSION: u32 = 9;

/// The oldest.
pub const MIN_CLIENT_VERSION: u32 = 9;

/// The newest format of data folders and buckets. All from [`BASE_VERSION`] on are read, and always will be.
pub const STORE_FORMAT: u32 = 9;

const _: () = assert!(STORE_FORMAT <= PEER_VERSION, "nodes send each other what they store");

/// The format that a node writes while it speaks this version to the others.
pub fn store_format_at(peer_version: u32) -> u32 {
    peer_version.min(STORE_FORMAT)
}

/// The version before any `since`, at which a value is encoded unless another is given. It never changes.
pub const BASE_VERSION: u32 = 4;

/// The versions that one side of a connection can speak.
///
/// The highest comes first, so that it can be read when the rest of a hello cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct VersionRange {
    pub max: u32,
    pub min: u32,
}

impl VersionRange {
    /// What this program speaks as a client, or to one.
    pub const CLIENT: Self = Self { max: CLIENT_VERSION, min: MIN_CLIENT_VERSION };

    /// What a node that runs at `version` speaks to the others. They must be able to read what it sends.
    pub const fn peer(version: u32) -> Self {
        Self { max: PEER_VERSION, min: version }
    }

    pub fn contains(self, version: u32) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// The highest version that both speak. If there is none, the error is the one of ours that is nearest to theirs.
    pub fn negotiate(self, theirs: Self) -> Result<u32, u32> {
        match self.max.min(theirs.max) {
            _ if theirs.max < self.min => Err(self.min),
            highest if highest < theirs.min => Err(self.max),
            highest => Ok(highest),
        }
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min < self.max {
            true => write!(f, "versions {} to {}", self.min, self.max),
            false => write!(f, "version {}", self.max),
        }
    }
}

/// A value that cannot be encoded at the version that was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{variant} needs protocol version {since}")]
pub struct TooNew {
    pub variant: &'static str,
    pub since: u32,
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::frame::Framer;
    use crate::{Encoder, Malformed, Schema};

    #[derive(Debug, PartialEq, Wire)]
    enum Old {
        Ping,
        Move { lanes: Vec<OldLane>, urgent: bool },
    }

    #[derive(Debug, PartialEq, Wire)]
    struct OldLane(u64, String);

    #[derive(Debug, PartialEq, Wire)]
    enum New {
        #[wire(since = 5)]
        Split(u64),
        Ping,
        Move {
            lanes: Vec<NewLane>,
            urgent: bool,
        },
    }

    #[derive(Debug, PartialEq, Wire)]
    struct NewLane(u64, #[wire(since = 5)] u32, String);

    fn new_move(added: u32) -> New {
        New::Move { lanes: vec![NewLane(1, added, "a".into()), NewLane(2, added, "b".into())], urgent: true }
    }

    fn encode_at(version: u32, value: &impl Wire) -> Bytes {
        let mut out = Encoder::default();
        out.at_version(version, |out| value.encode(out));
        out.into_bytes()
    }

    #[test]
    fn at_the_old_version_both_programs_have_the_same_bytes() {
        let old = Old::Move { lanes: vec![OldLane(1, "a".into()), OldLane(2, "b".into())], urgent: true };
        assert_eq!(new_move(9).to_versioned_bytes(4), old.to_bytes());
        assert_eq!(New::Ping.to_versioned_bytes(4), Old::Ping.to_bytes());
        assert_eq!(New::from_versioned_bytes(old.to_bytes()), Ok(new_move(0)));
        assert_eq!(
            Schema::text_at(4, New::describe).replace("New", "Old"),
            Schema::text_at(4, Old::describe)
        );
    }

    #[test]
    fn at_the_new_version_nothing_is_lost() {
        for value in [new_move(9), New::Split(3), New::Ping] {
            assert_eq!(New::from_bytes_at(encode_at(5, &value), 5), Ok(value));
        }
    }

    #[test]
    fn a_value_of_a_later_version_is_refused_by_its_label() {
        let bytes = Old::Ping.to_versioned_bytes(PEER_VERSION + 1);
        assert_eq!(Old::from_versioned_bytes(bytes), Err(Malformed("it is of a later protocol version")));
    }

    #[test]
    fn a_new_variant_is_not_read_under_an_old_label() {
        assert!(New::from_versioned_bytes(encode_at(5, &New::Split(3))).is_err());
        assert_eq!(New::from_versioned_bytes(New::Split(3).to_versioned_bytes(5)), Ok(New::Split(3)));
    }

    #[test]
    fn a_new_variant_is_not_sent_at_an_old_version() {
        let (mut framer, mut expected) = (Framer::default(), Framer::default());
        let too_new = TooNew { variant: "New::Split", since: 5 };
        assert_eq!(framer.push_at(4, &vec![New::Ping, New::Split(3)]), Err(too_new));
        assert_eq!(framer.push_at(4, &New::Ping), Ok(expected.push(&Old::Ping)));
        assert!(framer.drain().eq(expected.drain()));
    }

    #[test]
    #[should_panic = "New::Split needs protocol version 5"]
    fn a_new_variant_is_not_stored_at_an_old_version() {
        New::Split(3).to_versioned_bytes(4);
    }

    #[test]
    fn two_ranges_agree_on_the_highest_version_in_both() {
        let range = |min, max| VersionRange { min, max };
        assert_eq!(range(4, 6).negotiate(range(5, 7)), Ok(6));
        assert_eq!(range(4, 6).negotiate(range(3, 4)), Ok(4));
        assert_eq!(range(5, 6).negotiate(range(3, 4)), Err(5));
        assert_eq!(range(4, 5).negotiate(range(6, 7)), Err(5));
    }
}
