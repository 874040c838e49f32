//! Which nodes hold which lane. [`planner`] makes each new map, from a view of the healthy nodes.

pub(crate) mod balance;
mod brokers;
pub(crate) mod budget;
mod candidates;
pub(crate) mod churn;
mod growth;
mod heal;
pub(crate) mod load;
pub(crate) mod planner;
mod weights;

/// A switch for the trials of journal/951.
fn trial(name: &str, default: f64) -> f64 {
    std::env::var(format!("P_{name}")).map_or(default, |it| it.parse().expect("a number"))
}
