//! Reed-Solomon parity over an extent's sections, as in RAID 6, so that a few bad sectors or bytes cost no record.
//!
//! Peers cannot mend a block that each has damaged. They divide their blocks differently, a damaged frame does not
//! decompress, and its entries have no checksums of their own. So each disk must be able to mend its own.
//!
//! ```text
//! group    stripe  stripe  stripe …          aligned in the file, as sectors are
//! parity   P  Q  a checksum for each sector  for each group, between the extent's last section and its table
//! ```
//!
//! P is the sum of the stripes, and Q that of stripe `i` times 2^i, in GF(256). Where the checksums blame two stripes at
//! most, those are solved for. Otherwise each column is taken to have one bad byte, whose stripe is the logarithm of Q / P.
//! If Q is bad in that column too, P alone mends it, in whichever stripe gives a sector its checksum back.
//!
//! A bundle in a segment has the same, in [the item after it](crate::format::item::MetaRecord::Parity).

use std::ops::Range;

use sennit_wire::checksum;

use crate::format::BLOCK_BYTES;

const SECTORS_IN_A_GROUP: u64 = 128;

/// An extent with fewer stripes than this has narrower ones, which bounds the parity's share of it.
const MIN_STRIPES: u64 = 64;

const SUM_BYTES: u64 = 4;

/// How an extent's sections are divided into groups and stripes.
pub struct Stripes {
    sections: Range<u64>,
    width: u64,
}

impl Stripes {
    pub fn of(sections: Range<u64>) -> Self {
        let widest = (sections.end.saturating_sub(sections.start) / MIN_STRIPES).clamp(1, BLOCK_BYTES);
        Self { sections, width: 1 << widest.ilog2() }
    }

    /// Each group that has some of the range. They are counted from the sector in which the extent starts.
    pub fn groups_of(&self, range: Range<u64>) -> impl Iterator<Item = Group> + use<> {
        let (Range { start, end }, width) = (self.sections.clone(), self.width);
        let number_at =
            |offset: u64| (offset / BLOCK_BYTES).saturating_sub(start / BLOCK_BYTES) / SECTORS_IN_A_GROUP;
        let edge = move |number: u64| {
            ((start / BLOCK_BYTES + number * SECTORS_IN_A_GROUP) * BLOCK_BYTES).clamp(start, end)
        };
        (number_at(range.start)..=number_at(range.end.min(end).saturating_sub(1))).map(move |number| {
            let data = edge(number)..edge(number + 1);
            let sectors = data.end.div_ceil(BLOCK_BYTES) - data.start / BLOCK_BYTES;
            let parity_at = end + number * (2 * width + SECTORS_IN_A_GROUP * SUM_BYTES);
            Group { data, parity: parity_at..parity_at + 2 * width + sectors * SUM_BYTES, width }
        })
    }
}

/// Where a group and its parity are in the file.
pub struct Group {
    pub data: Range<u64>,
    pub parity: Range<u64>,
    width: u64,
}

impl Group {
    /// Divides the group's bytes at each multiple of `size` in the file.
    fn parts(&self, size: u64) -> impl DoubleEndedIterator<Item = Range<usize>> + use<> {
        let Range { start, end } = self.data;
        let edge = move |number: u64| ((number * size).clamp(start, end) - start) as usize;
        (start / size..end.div_ceil(size)).map(move |number| edge(number)..edge(number + 1))
    }

    /// How much of the first stripe is before the group.
    fn lead(&self) -> usize {
        (self.data.start % self.width) as usize
    }

    fn parity_of(&self, data: &[u8]) -> Vec<u8> {
        let width = self.width as usize;
        let mut parity = vec![0; 2 * width];
        let (p, q) = parity.split_at_mut(width);
        // Horner's rule.
        for stripe in self.parts(self.width).rev() {
            let column = (self.lead() + stripe.start) % width;
            q.iter_mut().for_each(|sum| *sum = double(*sum));
            for ((p, q), byte) in p[column..].iter_mut().zip(&mut q[column..]).zip(&data[stripe]) {
                *p ^= byte;
                *q ^= byte;
            }
        }
        parity.extend(self.parts(BLOCK_BYTES).flat_map(|sector| checksum(&data[sector]).to_le_bytes()));
        parity
    }

    /// Does what it can for the group's bytes. It may spoil more of them, so the result must be checked.
    pub fn mend(&self, data: &mut [u8], parity: &[u8]) {
        let (width, lead) = (self.width as usize, self.lead());
        let is_whole = |bytes: &[u8], range: &Range<u64>| bytes.len() as u64 == range.end - range.start;
        if !is_whole(data, &self.data) || !is_whole(parity, &self.parity) {
            return;
        }
        let errors = self.errors_in(data, parity);
        let stripes_of = |(sector, _): (Range<usize>, _)| {
            (lead + sector.start) / width..(lead + sector.end).div_ceil(width)
        };
        let suspects = Vec::from_iter(self.bad_sectors(&errors, parity).flat_map(stripes_of));
        for column in 0..width {
            let (p, q) = (errors[column], errors[width + column]);
            let mut correct = |stripe: usize, error: u8| {
                if let Some(byte) =
                    (stripe * width + column).checked_sub(lead).and_then(|at| data.get_mut(at))
                {
                    *byte ^= error;
                }
            };
            match suspects[..] {
                [] => return,
                [only] => correct(only, p),
                [one, other] => {
                    let divisor = logarithm(POWERS[one] ^ POWERS[other]);
                    let error = times_power(q ^ times_power(p, one), ORDER - divisor);
                    correct(one, p ^ error);
                    correct(other, error);
                }
                _ if p != 0 && q != 0 => {
                    let stripe = (logarithm(q) + ORDER - logarithm(p)) % ORDER;
                    if suspects.contains(&stripe) {
                        correct(stripe, p);
                    }
                }
                _ => {}
            }
        }
        self.mend_without_q(data, parity);
    }

    fn mend_without_q(&self, data: &mut [u8], parity: &[u8]) {
        let errors = self.errors_in(data, parity);
        for (sector, sum) in self.bad_sectors(&errors, parity) {
            for stripe in self.parts(self.width).filter(|stripe| sector.contains(&stripe.start)) {
                let mut guess = data[sector.clone()].to_vec();
                let p = &errors[(self.lead() + stripe.start) % self.width as usize..][..stripe.len()];
                guess[stripe.start - sector.start..]
                    .iter_mut()
                    .zip(p)
                    .for_each(|(byte, error)| *byte ^= error);
                if checksum(&guess).to_le_bytes() == sum {
                    return data[sector].copy_from_slice(&guess);
                }
            }
        }
    }

    /// How the parity of these bytes differs from what was stored.
    fn errors_in(&self, data: &[u8], parity: &[u8]) -> Vec<u8> {
        self.parity_of(data).iter().zip(parity).map(|(found, stored)| found ^ stored).collect()
    }

    /// Each sector that fails its checksum, and that checksum.
    fn bad_sectors<'a>(
        &self,
        errors: &[u8],
        parity: &'a [u8],
    ) -> impl Iterator<Item = (Range<usize>, &'a [u8])> {
        let (sums_at, size) = (2 * self.width as usize, SUM_BYTES as usize);
        let sums = self.parts(BLOCK_BYTES).zip(parity[sums_at..].chunks(size));
        sums.zip(errors[sums_at..].chunks(size))
            .filter(|(_, error)| error.iter().any(|byte| *byte != 0))
            .map(|it| it.0)
    }
}

/// The parity of sections that are at this offset of a file.
pub fn of(offset: u64, bytes: &[u8]) -> Vec<u8> {
    let sections = offset..offset + bytes.len() as u64;
    let parity_of = |group: Group| {
        group.parity_of(&bytes[(group.data.start - offset) as usize..(group.data.end - offset) as usize])
    };
    Stripes::of(sections.clone()).groups_of(sections).map(parity_of).collect::<Vec<_>>().concat()
}

/// The parity of the extent that is being written.
#[derive(Debug, Default)]
pub struct ParityWriter {
    sections: Range<u64>,
    /// The last group's bytes. The width of its stripes depends on how many more come.
    unfinished: Vec<u8>,
    parity: Vec<u8>,
}

impl ParityWriter {
    /// The bytes must follow those before.
    pub fn add(&mut self, offset: u64, bytes: &[u8]) {
        let start = if self.sections.is_empty() { offset } else { self.sections.start };
        self.sections = start..offset + bytes.len() as u64;
        self.unfinished.extend_from_slice(bytes);
        self.finish_groups(|group_end, end| group_end < end);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.finish_groups(|_, _| true);
        self.parity
    }

    fn finish_groups(&mut self, is_finished: impl Fn(u64, u64) -> bool) {
        let end = self.sections.end;
        let groups = Stripes::of(self.sections.clone()).groups_of(end - self.unfinished.len() as u64..end);
        let mut taken = 0;
        for group in groups.take_while(|group| is_finished(group.data.end, end)) {
            let data = &self.unfinished[taken..][..(group.data.end - group.data.start) as usize];
            self.parity.extend(group.parity_of(data));
            taken += data.len();
        }
        self.unfinished.drain(..taken);
    }
}

/// How many powers of 2 there are in GF(256). No group has as many stripes.
const ORDER: usize = 255;

const POWERS: [u8; ORDER] = {
    let (mut powers, mut exponent) = ([1; ORDER], 1);
    while exponent < ORDER {
        powers[exponent] = double(powers[exponent - 1]);
        exponent += 1;
    }
    powers
};

/// Modulo x^8 + x^4 + x^3 + x^2 + 1.
const fn double(value: u8) -> u8 {
    (value << 1) ^ if value >= 0x80 { 0x1d } else { 0 }
}

fn logarithm(value: u8) -> usize {
    POWERS.iter().position(|power| *power == value).expect("only zero has none")
}

fn times_power(value: u8, exponent: usize) -> u8 {
    if value == 0 { 0 } else { POWERS[(logarithm(value) + exponent) % ORDER] }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Harms random sections of each size, at any alignment, and mends them with what a writer made of their parts.
    fn assert_mends(sizes: Range<usize>, harm: impl Fn(&mut fastrand::Rng, &Group, &mut [u8])) {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20 {
            let (start, mut bytes) = (random.u64(..10_000), vec![0; random.usize(sizes.clone())]);
            random.fill(&mut bytes);
            let (end, part_bytes) = (start + bytes.len() as u64, random.usize(100..700_000));
            let mut writer = ParityWriter::default();
            (start..)
                .step_by(part_bytes)
                .zip(bytes.chunks(part_bytes))
                .for_each(|(at, part)| writer.add(at, part));
            let parity = writer.finish();
            assert!(parity == of(start, &bytes));
            for group in Stripes::of(start..end).groups_of(start..end) {
                let whole = &bytes[(group.data.start - start) as usize..(group.data.end - start) as usize];
                let mut data = whole.to_vec();
                harm(&mut random, &group, &mut data);
                group.mend(
                    &mut data,
                    &parity[(group.parity.start - end) as usize..(group.parity.end - end) as usize],
                );
                assert!(data == whole, "{:?} of {start}..{end}", group.data);
            }
        }
    }

    #[test]
    fn any_two_sectors_of_each_group_are_mended() {
        assert_mends(256 << 10..1200 << 10, |random, group, data| {
            let sectors = group.parts(BLOCK_BYTES);
            for sector in random.choose_multiple(sectors, 2) {
                random.fill(&mut data[sector]);
            }
        });
    }

    #[test]
    fn a_bad_byte_is_mended_among_others_though_q_is_bad_in_its_column() {
        let bytes = Vec::from_iter((0..200_000_u32).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        let group = Stripes::of(40..200_040).groups_of(40..200_040).next().unwrap();
        let (width, mut mended) = (group.width as usize, 0);
        for error in 1..=255 {
            let (mut data, mut parity) = (bytes.clone(), of(40, &bytes));
            [9000, 14_000, 19_000].into_iter().for_each(|at| data[at] ^= 0xff);
            parity[width + (40 + 14_000) % width] ^= error;
            group.mend(&mut data, &parity);
            mended += usize::from(data == bytes);
        }
        // The other errors point at one of the five other stripes that are suspected.
        assert_eq!(mended, 250);
    }

    #[test]
    fn a_bad_byte_in_every_column_is_mended() {
        for sizes in [1..300, 300..20_000, 20_000..600_000] {
            assert_mends(sizes, |random, group, data| {
                let (length, width) = (data.len(), group.width as usize);
                for first in 0..width.min(length) {
                    data[first + width * random.usize(..(length - first).div_ceil(width))] ^= random.u8(1..);
                }
            });
        }
    }
}
