//! Answering clients from committed records. Nothing here can change a lane.

pub(crate) mod allowance;
pub(crate) mod reads;
pub(crate) mod subscriptions;
pub(crate) mod totals;
