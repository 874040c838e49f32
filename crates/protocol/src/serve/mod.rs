//! Answering clients from committed records. Nothing here can change a lane.

mod allowance;
pub(crate) mod reads;
pub(crate) mod subscriptions;
pub(crate) mod totals;
