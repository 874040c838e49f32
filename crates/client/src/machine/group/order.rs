//! The orders that a group can keep.

use std::fmt;
use std::str::FromStr;

use sennit_wire::{Malformed, Wire};
use serde::Serialize;

/// What order a group keeps. It is fixed when the group is created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Wire)]
#[serde(rename_all = "kebab-case")]
pub enum GroupOrder {
    /// One member has every shard, and the others stand by. No entry is handed out before its causes.
    #[default]
    #[wire(tag = 0)]
    Causal,
    /// Members share the shards. Only entries of one key or one shard have an order.
    #[wire(tag = 1)]
    PerKey,
}

impl FromStr for GroupOrder {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        match text {
            "causal" => Ok(Self::Causal),
            "per-key" => Ok(Self::PerKey),
            _ => Err(Malformed("a group's order is `causal` or `per-key`")),
        }
    }
}

impl fmt::Display for GroupOrder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Causal => "causal",
            Self::PerKey => "per-key",
        })
    }
}
