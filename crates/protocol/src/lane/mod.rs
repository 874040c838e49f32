//! One lane: its log, the head that orders appends into it, and the replicas that hold it and take over.

pub(crate) mod atomic;
pub(crate) mod clocks;
pub(crate) mod head;
pub(crate) mod log;
pub(crate) mod replica;
