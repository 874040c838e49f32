//! Checks every delivery at millions a second, without keeping a record of each.
//!
//! Each source numbers its entries to each shard, and the payload carries the number. A reader then
//! needs one counter for each source and shard, and a short list of gaps.
//!
//! See journal/31.

mod audit;
mod numbers;
mod payload;
mod seen;
mod sent;
#[cfg(test)]
mod tests;

pub use audit::audit;
use numbers::Numbers;
pub use payload::{Filler, Label, MIN_PAYLOAD_BYTES, Place, Places, Role, Source, Tag, Unreadable, mix};
pub use seen::{Inspector, Seen};
pub use sent::{Failure, Sent};
use serde::{Deserialize, Serialize};

/// Broken promises: how many, and the first few in words.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Violations {
    const MAX_EXAMPLES: usize = 20;

    pub fn add(&mut self, example: String) {
        self.merge(Self { count: 1, examples: vec![example] });
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(Self::MAX_EXAMPLES);
    }
}
