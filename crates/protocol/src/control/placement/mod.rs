//! Which nodes hold which lane. [`planner`] makes each new map, from a view of the healthy nodes.

pub(crate) mod balance;
mod brokers;
pub(crate) mod budget;
mod burst;
mod candidates;
pub(crate) mod churn;
mod growth;
mod heal;
pub(crate) mod load;
pub(crate) mod planner;
mod weights;
