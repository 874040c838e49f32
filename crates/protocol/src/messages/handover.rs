//! Between a lane that a split has added and its parent (X3).

use sennit_wire::{Generation, Lane, Shard, Stamp, Tag, Wire};

use super::LaneTopics;
use crate::state::{ForgottenProducers, ProducerKey, ProducerRows, WriterFence, WriterName};

#[derive(Clone, Copy, Debug, Wire)]
pub struct HandoverQuery {
    pub(crate) child: Lane,
    /// The child's. Pages must be read in order, so one that was made for an earlier head is of no use.
    pub(crate) generation: Generation,
    pub(crate) place: HandoverPlace,
}

/// A table of the parent's, and the last of its keys that the child has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) enum HandoverPlace {
    Writers(Option<WriterName>),
    Producers(Option<ProducerKey>),
    Tags(Option<Tag>),
    ForgottenTags(Option<Shard>),
    Last,
}

#[derive(Clone, Debug, Wire)]
pub struct HandoverPage {
    pub(crate) query: HandoverQuery,
    pub(crate) rows: HandoverRows,
    pub(crate) next: HandoverPlace,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum HandoverRows {
    Writers(Vec<WriterFence>),
    Producers(ProducerRows),
    /// Each with its newest stamp.
    Tags(Vec<(Tag, Stamp)>),
    /// Each shard's newest stamp whose tags are no longer known.
    ForgottenTags(Vec<(Shard, Stamp)>),
    Last(ForgottenProducers, LaneTopics),
}

impl Default for HandoverPlace {
    fn default() -> Self {
        Self::Writers(None)
    }
}
