//! Attachments: large, immutable parts of a lane's state, each in a file of its own.
//!
//! Every checkpoint repeats every lane's state, and all appends wait while it is written. So a state
//! only names its large parts, and a background job writes each of them once. Until an attachment's
//! file is durable, checkpoints carry its contents, so nothing depends on when that job runs.

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::Lane;

use super::{Space, Store};
use crate::format::item::MetaRecord;
use crate::format::names::AttachmentId;
use crate::job::background::BackgroundJob;

#[derive(Debug, Default)]
pub struct Attachments {
    /// What the lanes' states name.
    wanted: BTreeMap<AttachmentId, Bytes>,
    /// The size of each durable, intact file.
    files: BTreeMap<AttachmentId, u64>,
    file_bytes: u64,
}

impl Attachments {
    pub fn new(files: BTreeMap<AttachmentId, u64>) -> Self {
        Self { wanted: BTreeMap::new(), file_bytes: files.values().sum(), files }
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn handle_written(&mut self, id: AttachmentId, bytes: u64) {
        assert!(self.files.insert(id, bytes).is_none(), "an attachment is written once");
        self.file_bytes += bytes;
    }

    fn unwritten(&self) -> impl Iterator<Item = (AttachmentId, &Bytes)> {
        self.wanted.iter().filter(|(id, _)| !self.files.contains_key(id)).map(|(id, body)| (*id, body))
    }
}

impl Store {
    /// Replaces the lane's attachments, and deletes the files of any others. A name must always stand
    /// for the same bytes. After opening, call this for every lane before the first checkpoint.
    pub fn set_attachments(&mut self, lane: Lane, named: impl IntoIterator<Item = (u64, Bytes)>) {
        let wanted = &mut self.attachments.wanted;
        wanted.retain(|id, _| id.lane != lane);
        wanted.extend(named.into_iter().map(|(name, body)| (AttachmentId { lane, name }, body)));
        self.background.due = true;
    }

    /// Whether each of the lane's attachments is durable in its own file.
    pub fn has_written_attachments(&self, lane: Lane) -> bool {
        self.attachments.unwritten().all(|(id, _)| id.lane != lane)
    }

    pub(super) fn checkpoint_attachments(&mut self) {
        for (id, body) in self.attachments.unwritten() {
            self.writer.put_meta(&MetaRecord::Attachment {
                lane: id.lane,
                name: id.name,
                body: body.clone(),
            });
        }
    }

    pub(super) fn plan_attachments(&mut self) -> Option<BackgroundJob> {
        let Attachments { wanted, files, file_bytes } = &mut self.attachments;
        let unwanted: Vec<_> = files.extract_if(.., |id, _| !wanted.contains_key(id)).collect();
        if !unwanted.is_empty() {
            *file_bytes -= unwanted.iter().map(|(_, bytes)| bytes).sum::<u64>();
            return Some(BackgroundJob::DeleteAttachments(unwanted.into_iter().map(|(id, _)| id).collect()));
        }
        // The last of the space is better left to the log.
        let (id, body) = self.attachments.unwritten().next().filter(|_| self.space() != Space::Exhausted)?;
        Some(BackgroundJob::WriteAttachment(id, body.clone()))
    }
}
