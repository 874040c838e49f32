//! A set of entry numbers. Failures and gaps come in stretches, so it is kept as ranges.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Half-open ranges that ascend and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers(Vec<(u32, u32)>);

impl Numbers {
    pub fn insert(&mut self, range: Range<u32>) {
        if range.is_empty() {
            return;
        }
        let first = self.0.partition_point(|(_, end)| *end < range.start);
        let last = self.0.partition_point(|(start, _)| *start <= range.end);
        let touched = self.0[first..last].iter();
        let joined = touched.fold((range.start, range.end), |all, one| (all.0.min(one.0), all.1.max(one.1)));
        self.0.splice(first..last, [joined]);
    }

    pub fn remove(&mut self, range: Range<u32>) {
        let first = self.0.partition_point(|(_, end)| *end <= range.start);
        let last = self.0.partition_point(|(start, _)| *start < range.end);
        if first < last && !range.is_empty() {
            let ends = [(self.0[first].0, range.start), (range.end, self.0[last - 1].1)];
            self.0.splice(first..last, ends.into_iter().filter(|(start, end)| start < end));
        }
    }

    pub fn without(mut self, other: &Numbers) -> Numbers {
        other.0.iter().for_each(|(start, end)| self.remove(*start..*end));
        self
    }

    pub fn contains(&self, number: u32) -> bool {
        let at = self.0.partition_point(|(_, end)| *end <= number);
        self.0.get(at).is_some_and(|(start, _)| *start <= number)
    }

    pub fn first(&self) -> Option<u32> {
        self.0.first().map(|(start, _)| *start)
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|(start, end)| u64::from(end - start)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_plain_set_does() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut numbers, mut plain) = (Numbers::default(), [false; 70]);
        for _ in 0..5_000 {
            let (start, present) = (random.u32(..64), random.bool());
            let range = start..start + random.u32(..6);
            plain[range.start as usize..range.end as usize].fill(present);
            if present {
                numbers.insert(range)
            } else {
                numbers.remove(range)
            }
            assert!((0..70).all(|number| numbers.contains(number) == plain[number as usize]));
            assert_eq!(numbers.count(), plain.iter().filter(|present| **present).count() as u64);
        }
    }
}
