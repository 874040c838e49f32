//! How much of a trim may be erased from the disks.
//!
//! An entry's offset counts the other regions' entries before it, and a count cannot be taken among erased entries. So a
//! trim hides all that its bookmark covers, but erases only as far as the first entry that it keeps, in this region's
//! order. The rest is under a **hold**, until a later trim or retention passes it.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use sennit_wire::{Bookmark, Shard, ShardSet};

use super::search::{Goal, Search};
use super::{Place, despite_trims, sum};
use crate::machine::{Counted, TrimShards};
use crate::{Client, ReadError, Session, TrimError};

/// These bound the memory that counts take, and the searches in flight.
const SHARDS_PER_STEP: usize = 1024;
const CONCURRENT_SEARCHES: usize = 32;

impl Session {
    pub(crate) async fn trim_with_holds(
        &self,
        sets: Vec<ShardSet>,
        before: &Bookmark,
    ) -> Result<(), TrimError> {
        let (client, mut erasable) = (self.client(), BTreeMap::new());
        let trim = || TrimShards::new(self.state(), sets.clone(), before.clone());
        let (cutoffs, end) = client.shared().run(trim().planning()).await?;
        let has_several_origins = end.iter().count() > 1;
        for cutoff in cutoffs.iter().filter(|_| has_several_origins) {
            for shards in cutoff.shards.chunks(SHARDS_PER_STEP) {
                match despite_trims(|| find_erasable(client, shards, cutoff.place, end)).await {
                    Ok(found) => erasable.extend(found),
                    Err(ReadError::Unavailable(lane)) => return Err(TrimError::Unavailable(lane)),
                    Err(ReadError::Outage(outage)) => return Err(TrimError::Outage(outage)),
                    // Entries that are lost or damaged cannot be counted, so a hold would save no offset.
                    Err(_) => {}
                }
            }
        }
        client.shared().run(trim().erasing(erasable)).await
    }
}

/// How far each shard may be erased. Those that are left out may be up to the cutoff.
async fn find_erasable(
    client: &Client,
    shards: &[Shard],
    cutoff: Place,
    end: Place,
) -> Result<Vec<(Shard, Place)>, ReadError> {
    let at_end = client.count_at(shards, end).await?;
    let is_shared = |(_, counted): &(Shard, Counted)| counted.entries.iter().count() > 1;
    let (shards, at_end): (Vec<_>, Vec<_>) = shards.iter().copied().zip(at_end).filter(is_shared).unzip();
    if shards.is_empty() {
        return Ok(Vec::new());
    }
    let (mut hidden, mut highest) = (Vec::new(), cutoff);
    for (shard, counted) in shards.iter().zip(&at_end) {
        let mut place = counted.floor.lowest(&end);
        place.merge(&cutoff);
        highest.merge(&place);
        hidden.push((*shard, place));
    }
    // One search shows that a bookmark of this region leaves no gaps, on any number of shards.
    let after =
        Search::within(client, &shards, end, at_end.clone())?.find(&Goal::Covering(highest.into())).await?.at;
    let (at_hidden, at_after) = (client.count(hidden.clone()).await?, client.count_at(&shards, after).await?);
    let doubtful = Vec::from_iter(
        (0..shards.len()).filter(|&row| sum(&at_hidden[row..=row]) < sum(&at_after[row..=row])),
    );
    for rows in doubtful.chunks(CONCURRENT_SEARCHES) {
        let searches = rows.iter().map(|&row| first_kept(client, shards[row], at_hidden[row], end));
        for (&row, kept) in rows.iter().zip(try_join_all(Vec::from_iter(searches)).await?) {
            hidden[row].1 = kept.map_or(hidden[row].1, |kept| kept.lowest(&hidden[row].1));
        }
    }
    // Beyond its own cutoff, a trim only ends holds.
    for ((_, place), counted) in hidden.iter_mut().zip(&at_end) {
        for (origin, _) in counted.floor.iter().filter(|(origin, floor)| *floor == counted.erased[*origin]) {
            place[origin] = place[origin].min(cutoff[origin]);
        }
    }
    Ok(hidden)
}

/// The place just before the first entry that is not hidden. None if no hidden one follows, or it has no offset to keep.
async fn first_kept(
    client: &Client,
    shard: Shard,
    hidden: Counted,
    end: Place,
) -> Result<Option<Place>, ReadError> {
    let shards = [shard];
    let mut search = Search::within(client, &shards, end, client.count_at(&shards, end).await?)?;
    let (oldest, _) = search.first_after(|counted| counted.erased).await?;
    let mut limits = client.count_at(&shards, oldest).await?[0].entries;
    limits.merge(&hidden.entries);
    let (place, counts) = search.last_within(&[limits]).await?;
    Ok((counts != [limits]).then_some(place))
}
