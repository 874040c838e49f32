//! The offsets of entries that a trim has kept before later ones that it took.
//!
//! Another region's bookmark covers no prefix of this region's order. A trim by it leaves **gaps**: offsets whose entries
//! are trimmed, after some that are kept. Its [holds](super::holds) keep those countable.
//!
//! A trim of release 0.5.0 has no holds, nor has one that a new region took over. Nothing says where its entries lay among
//! the kept ones, so they [count as coming first](Search::count_erased_first).

use std::ops::Range;

use sennit_wire::{Bookmark, OffsetNumbering, PerOrigin, Shard};

use super::search::Search;
use super::{Place, sum, total};
use crate::{ReadError, Session};

/// The offsets that a reader from [`Session::resume_at`] passes over.
pub struct Gaps {
    session: Session,
    shard: Shard,
    /// The place of the offset itself.
    start: Bookmark,
    /// Where its numbering begins.
    first: u64,
    /// Each origin's count of entries, as far as it has looked.
    passed: PerOrigin<u64>,
    /// Each origin's count of trimmed entries when the reader was placed. A later trim fails the reader instead.
    trimmed: PerOrigin<u64>,
}

impl Gaps {
    /// The offset's bookmark for another region. Unlike the reader's, it covers no later gap, whose entries that region may have.
    pub fn start(&self) -> &Bookmark {
        &self.start
    }

    /// They ascend, and none is empty.
    pub async fn next(&mut self) -> Result<Option<Range<u64>>, ReadError> {
        if self.passed.covers(&self.trimmed) {
            return Ok(None);
        }
        let shards = [self.shard];
        let mut search = Search::new(&self.session, &shards).await?;
        search.count_erased_first();
        let mut kept = search.at_end[0].entries;
        for (origin, _) in self.trimmed.iter().filter(|(origin, count)| self.passed[*origin] < *count) {
            kept[origin] = self.passed[origin];
        }
        let mut limits = search.last_within(&[kept]).await?.1[0];
        let start = total(&[limits]);
        limits.merge(&self.trimmed);
        self.passed = search.last_within(&[limits]).await?.1[0];
        Ok(Some(self.first + start..self.first + total(&[self.passed])))
    }
}

impl Session {
    /// The offset of the shard's oldest entry, or its end if it has none. That is [`Offsets::first`](super::Offsets::first)
    /// unless a trim has left [gaps](Gaps).
    pub async fn oldest_offset(&self, shard: Shard) -> Result<u64, ReadError> {
        let shards = &[shard];
        let find = |numbering: OffsetNumbering| async move {
            self.find_oldest(&mut Search::new(self, shards).await?, shard, numbering.first).await
        };
        self.client().numbered(&[shard.into()], find).await
    }

    /// Like [`Self::bookmark_at`], for any offset from the [oldest](Self::oldest_offset) on. The bookmark's reader gets
    /// each entry that is left from there, and their offsets are those that are in no gap.
    pub async fn resume_at(&self, shard: Shard, offset: u64) -> Result<(Bookmark, Option<Gaps>), ReadError> {
        let refusal = match self.bookmark_at([shard], offset).await {
            Err(refusal @ ReadError::NoSuchOffset { first, .. }) if offset < first => refusal,
            outcome => return Ok((outcome?, None)),
        };
        let (shards, refusal) = (&[shard], &refusal);
        let find = |numbering: OffsetNumbering| async move {
            let mut search = Search::new(self, shards).await?;
            let count = numbering
                .classify(offset, Some(sum(&search.at_end)))
                .count()
                .ok_or(ReadError::ForeignOffset(offset))?;
            if numbering.first + count < self.find_oldest(&mut search, shard, numbering.first).await? {
                return Err(refusal.clone());
            }
            let mut place = search.place_of(count).await?.ok_or_else(|| refusal.clone())?;
            let gaps = self.gaps_after(&search, shard, numbering.first, place).await?;
            place.merge(&search.at_end[0].floor);
            Ok((search.bookmark(place), Some(gaps)))
        };
        self.client().numbered(&[shard.into()], find).await
    }

    /// `first` is where the shard's numbering begins.
    async fn find_oldest(&self, search: &mut Search<'_>, shard: Shard, first: u64) -> Result<u64, ReadError> {
        let (place, count) = search.first_numbered().await?;
        let offset = first + count;
        if !search.has_holds() {
            return Ok(offset);
        }
        let gap = self.gaps_after(search, shard, first, place).await?.next().await?;
        Ok(gap.filter(|gap| gap.start == offset).map_or(offset, |gap| gap.end))
    }

    async fn gaps_after(
        &self,
        search: &Search<'_>,
        shard: Shard,
        first: u64,
        place: Place,
    ) -> Result<Gaps, ReadError> {
        let counted = self.client().count(vec![(shard, place), (shard, search.at_end[0].floor)]).await?;
        Ok(Gaps {
            session: self.clone(),
            shard,
            start: search.bookmark(place),
            first,
            passed: counted[0].entries,
            trimmed: counted[1].entries,
        })
    }
}
