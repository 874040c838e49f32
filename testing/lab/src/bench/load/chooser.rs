//! Random choices that cost one random number each: of a shard, of a payload's size.

use fastrand::Rng;
use sennit_wire::{Shard, Shards};

use crate::bench::workload::Load;

/// Picks indexes in proportion to their weights, by Vose's alias method.
#[derive(Clone)]
pub struct Weighted(Vec<Column>);

#[derive(Clone, Copy)]
struct Column {
    /// A 32-bit draw above this picks `alias`, and any other picks the column itself.
    threshold: u32,
    alias: u32,
}

impl Weighted {
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let mut heights: Vec<f64> = weights.into_iter().collect();
        let scale = heights.len() as f64 / heights.iter().sum::<f64>();
        heights.iter_mut().for_each(|height| *height *= scale);
        let mut columns: Vec<_> =
            (0..heights.len() as u32).map(|alias| Column { threshold: 0, alias }).collect();
        let (mut short, mut tall): (Vec<_>, Vec<_>) = (0..heights.len()).partition(|at| heights[*at] < 1.0);
        while let (Some(low), Some(&high)) = (short.pop(), tall.last()) {
            columns[low] =
                Column { threshold: (heights[low] * f64::from(u32::MAX)) as u32, alias: high as u32 };
            heights[high] -= 1.0 - heights[low];
            if heights[high] < 1.0 {
                short.extend(tall.pop());
            }
        }
        Self(columns)
    }

    #[inline]
    pub fn pick(&self, random: &mut Rng) -> usize {
        let draw = random.u64(..);
        let index = (((draw >> 32) * self.0.len() as u64) >> 32) as usize;
        let column = self.0[index];
        if draw as u32 > column.threshold { column.alias as usize } else { index }
    }
}

/// What an append is to be.
#[derive(Clone, Default)]
pub struct Choice {
    /// Ascending.
    pub shards: Shards,
    pub bytes: usize,
}

impl Choice {
    #[inline]
    pub fn is_atomic(&self) -> bool {
        self.shards.len() > 1
    }
}

/// Picks the shards and the size of each append.
#[derive(Clone)]
pub struct Chooser {
    shards: Vec<Shard>,
    ranks: Weighted,
    /// The hottest shard's place in `shards`. The others follow it round.
    hottest: usize,
    moves_every_us: Option<u64>,
    /// A 32-bit draw below this makes an append atomic.
    atomic_threshold: u64,
    atomic_widths: Vec<usize>,
    atomic_includes: Option<Shard>,
    sizes: Vec<usize>,
    size_shares: Weighted,
}

impl Chooser {
    /// The workload's own mix, over all shards.
    pub fn new(load: &Load, shards: u32) -> Self {
        Self {
            shards: (0..shards).map(Shard::from).collect(),
            ranks: Weighted::new((1..=shards).map(|rank| f64::from(rank).powf(-load.zipf))),
            hottest: 0,
            moves_every_us: load.skew_moves_every.map(|period| period.as_micros() as u64),
            atomic_threshold: 0,
            atomic_widths: load.atomic_shards.clone(),
            atomic_includes: load.atomic_includes,
            sizes: load.payloads.iter().map(|payload| payload.bytes).collect(),
            size_shares: Weighted::new(load.payloads.iter().map(|payload| payload.share)),
        }
        .with_atomic_share(load.atomic_share)
    }

    /// Single-shard appends, spread evenly over `shards`.
    pub fn only(self, shards: Vec<Shard>) -> Self {
        let ranks = Weighted::new(shards.iter().map(|_| 1.0));
        Self { shards, ranks, moves_every_us: None, ..self }.with_atomic_share(0.0)
    }

    pub fn with_atomic_share(self, share: f64) -> Self {
        Self { atomic_threshold: (share * (1u64 << 32) as f64) as u64, ..self }
    }

    /// Moves the skew to where it is at this time, which is the same in every thread and machine.
    pub fn set_time(&mut self, now_us: u64) {
        if let Some(period_us) = self.moves_every_us {
            // A prime stride, so that the heat lands on another lane each time.
            self.hottest = (now_us / period_us * 7919 % self.shards.len() as u64) as usize;
        }
    }

    #[inline]
    pub fn pick(&self, random: &mut Rng, Choice { shards, bytes }: &mut Choice) {
        shards.clear();
        shards.push(self.pick_shard(random));
        if u64::from(random.u32(..)) < self.atomic_threshold {
            shards[0] = self.atomic_includes.unwrap_or(shards[0]);
            self.widen(random, shards);
        }
        *bytes = self.sizes[self.size_shares.pick(random)];
    }

    #[inline]
    fn pick_shard(&self, random: &mut Rng) -> Shard {
        let at = self.ranks.pick(random) + self.hottest;
        self.shards[at.checked_sub(self.shards.len()).unwrap_or(at)]
    }

    fn widen(&self, random: &mut Rng, shards: &mut Shards) {
        let width = self.atomic_widths[random.usize(..self.atomic_widths.len())].min(self.shards.len());
        for attempt in 0.. {
            if shards.len() == width {
                break;
            }
            // Under a steep skew, the draws could find the same few shards for ever.
            let anywhere = self.shards[random.usize(..self.shards.len())];
            let shard = if attempt < 256 { self.pick_shard(random) } else { anywhere };
            if !shards.contains(&shard) {
                shards.push(shard);
            }
        }
        shards.sort_unstable();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_follow_zipf_and_the_heat_moves() {
        let period = std::time::Duration::from_secs(1);
        let load = Load { zipf: 0.99, atomic_share: 0.02, skew_moves_every: Some(period), ..Load::default() };
        let (mut chooser, mut random, mut choice) =
            (Chooser::new(&load, 400), Rng::with_seed(1), Choice::default());
        let total: f64 = (1..=400).map(|rank| f64::from(rank).powf(-0.99)).sum();
        for (now_us, hottest) in [(0, 0), (1_000_000, 7919 % 400)] {
            chooser.set_time(now_us);
            let (mut counts, mut atomics) = ([0.0f64; 400], 0);
            for _ in 0..1_000_000 {
                chooser.pick(&mut random, &mut choice);
                let shards = &choice.shards;
                assert!(shards.len() <= 3 && shards.is_sorted_by(|left, right| left < right));
                if shards.len() == 1 { counts[shards[0].0 as usize] += 1.0 } else { atomics += 1 }
            }
            assert!((19_000..21_000).contains(&atomics));
            for rank in 0..400 {
                let expected = 980_000.0 * f64::from(rank as u32 + 1).powf(-0.99) / total;
                assert!((counts[(hottest + rank) % 400] - expected).abs() < 5.0 * expected.sqrt());
            }
        }
    }
}
