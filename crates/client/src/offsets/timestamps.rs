//! Where a search by producers' timestamps may begin. See journal/692.

use std::time::{Duration, SystemTime};

use sennit_wire::{ShardSet, TimestampBound};

use super::search::Search;
use super::sets_of;
use crate::{ReadError, Session, Start, Until};

impl Session {
    /// An offset before which every entry has an earlier [timestamp](crate::Entry::timestamp_ms), or was logged earlier if it has
    /// none. It is None if that is known of no entry, as in a region without a bucket. It is for the Kafka broker.
    #[doc(hidden)]
    pub async fn offset_before_timestamp(
        &self,
        sets: Vec<ShardSet>,
        ms: u64,
    ) -> Result<Option<u64>, ReadError> {
        // An entry that comes meanwhile may be outside the bound, and lies beyond this.
        let end = self.end_offset(sets.clone()).await?;
        let shards = self.listed_now(sets_of(sets.clone())).await?;
        let bounds =
            Search::new(self, &shards).await?.at_end.into_iter().map(|it| it.timestamps.unwrap_or_default());
        let logged_ms = bounds.reduce(TimestampBound::and).unwrap_or_default().earliest_logged_ms(ms);
        let Some(time) =
            SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(logged_ms)).filter(|_| logged_ms > 0)
        else {
            return Ok(None);
        };
        let find = async {
            match self.read(sets.clone(), Start::Time(time), Until::End).await?.next().await.transpose()? {
                Some(first) => self.offset_of(sets, first.stamp).await,
                None => Ok(Some(end)),
            }
        };
        match find.await {
            Err(error @ (ReadError::Unavailable(_) | ReadError::Outage(_))) => Err(error),
            // The time is among entries that are trimmed or lost. A search from the first one deals with those.
            found => Ok(found.ok().flatten().map(|offset| offset.min(end))),
        }
    }
}
