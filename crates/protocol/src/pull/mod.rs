//! Asking one node for some of a stream's committed records, and taking them in order.
//!
//! Committed records never change, so copying them needs no agreement, and one exchange serves both
//! [shipping](crate::ship) between regions and [repair](crate::repair). The caller chooses the source and the range,
//! and stores what arrives. [`crate::ship`] answers the pulls, and has a diagram of the messages.

mod receiver;
mod source_log;

pub(crate) use self::receiver::{MirrorReceiver, RECORD_OVERHEAD_BYTES, Source, SourceFault, size, weight};
pub(crate) use self::source_log::SourceLog;
