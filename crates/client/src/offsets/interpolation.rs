//! Guessing which record has an offset, from the offsets of two that enclose it.
//!
//! This is regula falsi, in its Illinois form (Dowell and Jarratt, 1971): a bound that stays put loses half its weight,
//! so that guesses do not creep up on the goal from one side. A shard that is written steadily takes about three.

use sennit_wire::Index;

/// Bursts can defeat interpolation, so the search bisects after so many guesses.
const MAX_GUESSES: u32 = 8;

pub struct Interpolation {
    goal: u64,
    /// How far each bound's offset is from the goal, as weighted.
    below: f64,
    above: f64,
    was_below: Option<bool>,
    guesses: u32,
}

impl Interpolation {
    pub fn new(low: u64, goal: u64, high: u64) -> Self {
        let (below, above) = (goal.abs_diff(low) as f64, goal.abs_diff(high) as f64);
        Self { goal, below, above, was_below: None, guesses: 0 }
    }

    /// An index below `high`, unless it has run out of guesses.
    pub fn guess(&mut self, low: Index, high: Index) -> Option<Index> {
        self.guesses += 1;
        let ahead = high.saturating_sub(low) as f64 * self.below / (self.below + self.above);
        (self.guesses <= MAX_GUESSES).then(|| (low + ahead.ceil() as Index).min(high.saturating_sub(1)))
    }

    /// Takes the offset of the record that has become a bound.
    pub fn record(&mut self, offset: u64) {
        let is_below = offset < self.goal;
        let (moved, kept) =
            if is_below { (&mut self.below, &mut self.above) } else { (&mut self.above, &mut self.below) };
        *moved = self.goal.abs_diff(offset) as f64;
        if self.was_below == Some(is_below) {
            *kept /= 2.0;
        }
        self.was_below = Some(is_below);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORDS: Index = 1_000_000;

    /// How many records are left between the bounds, once it has found the goal's or run out of guesses.
    fn narrow(offset_at: fn(Index) -> u64, goal: u64) -> Index {
        let (mut low, mut high) = (0, RECORDS);
        let mut interpolation = Interpolation::new(0, goal, offset_at(high));
        while let Some(index) = interpolation.guess(low, high).filter(|_| high - low > 1) {
            assert!(low < index && index < high);
            interpolation.record(offset_at(index));
            if offset_at(index) < goal { low = index } else { high = index }
        }
        high - low
    }

    #[test]
    fn it_finds_any_record_of_a_steady_shard() {
        for index in [0, 1, 777, RECORDS / 3, RECORDS - 9, RECORDS - 1] {
            let uneven = |index| 100 * index + index * index % 70;
            assert_eq!(narrow(uneven, uneven(index) + 1), 1);
        }
    }

    #[test]
    fn it_gives_up_on_a_single_burst() {
        assert!(narrow(|index| if index < RECORDS / 3 { 0 } else { 1000 }, 1) > 1);
    }
}
