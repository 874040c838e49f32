//! Gathers the postings of no more records than one page needs.
//!
//! An extent can fill a hundred pages. To list and sort all the rest of it for each would take longer than to read them.

use std::ops::RangeInclusive;

use crate::format::index::Posting;

pub struct FirstPostings {
    postings: Vec<Posting>,
    /// It ends sooner once the chunks in earlier rows are known to come to `wanted_bytes`.
    rows: RangeInclusive<usize>,
    bytes: usize,
    wanted_bytes: usize,
}

impl FirstPostings {
    pub fn new(rows: RangeInclusive<usize>, wanted_bytes: usize) -> Self {
        Self { postings: Vec::new(), rows, bytes: 0, wanted_bytes }
    }

    /// They may come in any order.
    #[inline]
    pub fn add(&mut self, posting: Posting) {
        if self.rows.contains(&(posting.row as usize)) {
            self.postings.push(posting);
            self.bytes += posting.length as usize;
        }
    }

    pub fn has_enough(&self) -> bool {
        !self.postings.is_empty() && self.bytes >= self.wanted_bytes
    }

    /// Stops taking the later rows, if it has much more than it needs.
    pub fn narrow(&mut self) {
        if self.bytes / 2 > self.wanted_bytes {
            self.cut();
        }
    }

    /// Whole rows, in the order that they lie on disk.
    pub fn finish(mut self) -> Vec<Posting> {
        self.cut();
        self.postings
    }

    fn cut(&mut self) {
        self.postings.sort();
        let (mut kept, mut bytes) = (0, 0);
        for of_row in self.postings.chunk_by(|left, right| left.row == right.row) {
            kept += of_row.len();
            bytes += of_row.iter().map(|it| it.length as usize).sum::<usize>();
            if bytes >= self.wanted_bytes {
                self.rows = *self.rows.start()..=of_row[0].row as usize;
                break;
            }
        }
        self.postings.truncate(kept);
        self.bytes = bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-4551. Ten shards each have a chunk of 100 bytes in every row, and come one after another.
    #[test]
    fn it_keeps_the_whole_rows_that_fill_a_page_and_holds_few_others() {
        let posting =
            |row: u32, shard: u32| Posting { row, offset: (row * 10 + shard).into(), length: 100, sum: 0 };
        for (wanted_bytes, last_row) in [(0, 5), (4500, 9), (5000, 9), (usize::MAX, 1999)] {
            let mut first = FirstPostings::new(5..=1999, wanted_bytes);
            for shard in 0..10 {
                (0..2048).for_each(|row| first.add(posting(row, shard)));
                first.narrow();
                assert!(first.bytes <= wanted_bytes.saturating_mul(2).max(1000));
            }
            let rows = (5..=last_row).flat_map(|row| (0..10).map(move |shard| posting(row, shard)));
            assert_eq!(first.finish(), Vec::from_iter(rows));
        }
    }
}
