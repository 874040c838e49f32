//! Finds how far the consumer groups of all regions let a trim go (S3).
//!
//! Usually the trim's record goes round the regions, after which this one has all of their groups. A full disk has room for
//! neither that record nor their entries, so the client then asks each region itself.

use sennit_wire::{Bookmark, Origin, Stamp};

use super::Floor;
use crate::machine::{GatherReports, HearFromRegions, is_retired};
use crate::{Client, SnapshotError};

/// Moves the bookmark back to the place of each group that is behind it, and returns their names.
pub(super) async fn rewind(
    client: &Client,
    floor: &Floor,
    bookmark: &mut Bookmark,
) -> Result<Vec<String>, SnapshotError> {
    let (mut hear, mut behind) =
        (HearFromRegions::new(floor.record.map(Stamp::epoch), floor.until_ms), Vec::new());
    if floor.record.is_none() {
        let living = living_neighbours(client).await;
        for &region in &living {
            behind.extend(rewind_in(client, region, bookmark).await?);
        }
        hear = hear.except(living);
    }
    client.shared().run(hear).await.map_err(SnapshotError::RegionUnheard)?;
    behind.extend(rewind_here(client, bookmark).await?);
    behind.sort();
    behind.dedup();
    Ok(behind)
}

async fn living_neighbours(client: &Client) -> Vec<Origin> {
    let answers = client.shared().run(GatherReports::default()).await;
    let reports = Vec::from_iter(answers.into_iter().filter_map(|(_, report)| report));
    client.origins().filter(|region| *region != client.origin() && !is_retired(&reports, *region)).collect()
}

async fn rewind_in(
    client: &Client,
    region: Origin,
    bookmark: &mut Bookmark,
) -> Result<Vec<String>, SnapshotError> {
    let mut place = bookmark.clone();
    let ask =
        |there: Client| async move { rewind_here(&there, &mut place).await.map(|behind| (place, behind)) };
    match client.run_in(region, ask).await {
        Some(Ok((place, behind))) => {
            *bookmark = place;
            Ok(behind)
        }
        Some(Err(error)) if !error.is_retryable() => Err(error),
        _ => Err(SnapshotError::RegionUnheard(client.region_name(region))),
    }
}

async fn rewind_here(client: &Client, bookmark: &mut Bookmark) -> Result<Vec<String>, SnapshotError> {
    let mut behind = client.rewind_to_groups(bookmark).await?;
    behind.extend(client.rewind_to_kafka_groups(bookmark).await?);
    Ok(behind)
}
