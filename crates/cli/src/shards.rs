//! Lists of shards as people write them: `3`, `3,7`, `0-399`.

use std::collections::BTreeSet;
use std::str::FromStr;

use sennit_wire::Shard;

/// No cluster has more, and a range is spelled out in memory.
const MAX_SHARDS: u32 = 1 << 20;

/// At least one shard, ascending, each once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardList(pub Vec<Shard>);

impl FromStr for ShardList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |text: &str| match text.trim().parse() {
            Ok(number @ 0..MAX_SHARDS) => Ok(number),
            Ok(number) => Err(format!("there is no shard {number}")),
            Err(_) => Err("a list of shards looks like 3 or 3,7 or 0-399".to_string()),
        };
        let mut shards = BTreeSet::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last) = (number(first)?, number(last)?);
            if first > last {
                return Err(format!("the range {part} runs backwards"));
            }
            if let Some(repeated) = (first..=last).find(|shard| !shards.insert(Shard::from(shard))) {
                return Err(format!("shard {repeated} is named twice"));
            }
        }
        Ok(Self(shards.into_iter().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_and_ranges_mix_in_any_order() {
        assert_eq!("7, 2-4,0".parse(), Ok(ShardList([0, 2, 3, 4, 7].map(Shard::from).into())));
    }

    #[test]
    fn an_empty_repeated_backward_or_endless_list_is_refused() {
        for text in ["", "3,", "x", "-1", "3,3", "1-4,4", "5-2", "0-4000000000"] {
            assert!(text.parse::<ShardList>().is_err(), "{text:?}");
        }
    }
}
