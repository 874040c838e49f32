//! The files of a data folder.
//!
//! ```text
//! identity            whose folder this is
//! NUMBER-SALT.log     a segment
//! NUMBER-SALT.index   where a rolled segment's records and chunks are; it can be rebuilt
//! NUMBER-SALT.states  the lanes' states as of a segment's checkpoint, if they are large
//! NUMBER-SALT.pack    compacted records, with their index; packs and segments are numbered together
//! NUMBER.trims        what retention has dropped
//! LANE-NAME.part      an attachment: a large part of a lane's state
//! spare, spare-N      deleted segments, kept to be overwritten by the next
//! *.ballast           space set aside for getting out of a full disk
//! ```

use sennit_wire::Lane;

use super::MAX_NUMBER;

pub const IDENTITY: &str = "identity";
/// Retention frees segments in bursts, so one spare would leave half of a busy log to be written to new files.
pub const SPARES: [&str; 3] = ["spare", "spare-1", "spare-2"];
pub const LOG_BALLAST: &str = "log.ballast";
pub const TRIMS_BALLAST: &str = "trims.ballast";
pub const LOG_SUFFIX: &str = ".log";
pub const INDEX_SUFFIX: &str = ".index";
pub const PACK_SUFFIX: &str = ".pack";
pub const STATES_SUFFIX: &str = ".states";
const ATTACHMENT_SUFFIX: &str = ".part";
const TRIMS_SUFFIX: &str = ".trims";

/// The salt is in the file's name, where no damage to its contents can take it away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId {
    pub number: u64,
    pub salt: u64,
    pub is_pack: bool,
}

impl SegmentId {
    pub fn file_name(self) -> String {
        self.name(if self.is_pack { PACK_SUFFIX } else { LOG_SUFFIX })
    }

    pub fn index_name(self) -> String {
        self.name(INDEX_SUFFIX)
    }

    pub fn states_name(self) -> String {
        self.name(STATES_SUFFIX)
    }

    fn name(self, suffix: &str) -> String {
        format!("{:012}-{:016x}{suffix}", self.number, self.salt)
    }

    pub fn parse(name: &str, suffix: &str) -> Option<Self> {
        let (number, salt) = name.strip_suffix(suffix)?.split_once('-')?;
        let (number, salt) = (number.parse().ok()?, u64::from_str_radix(salt, 16).ok()?);
        let id = Self { number, salt, is_pack: suffix == PACK_SUFFIX };
        (id.number < MAX_NUMBER && id.name(suffix) == name).then_some(id)
    }
}

pub fn trims_name(number: u64) -> String {
    format!("{number:012}{TRIMS_SUFFIX}")
}

pub fn trims_number(name: &str) -> Option<u64> {
    let number = name.strip_suffix(TRIMS_SUFFIX)?.parse().ok()?;
    (number < MAX_NUMBER && trims_name(number) == name).then_some(number)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AttachmentId {
    pub lane: Lane,
    pub name: u64,
}

impl AttachmentId {
    pub fn file_name(self) -> String {
        format!("{}-{:016x}{ATTACHMENT_SUFFIX}", self.lane, self.name)
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let (lane, name) = file_name.strip_suffix(ATTACHMENT_SUFFIX)?.split_once('-')?;
        let id = Self { lane: Lane(lane.parse().ok()?), name: u64::from_str_radix(name, 16).ok()? };
        (id.file_name() == file_name).then_some(id)
    }
}
