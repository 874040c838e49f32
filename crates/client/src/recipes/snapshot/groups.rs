//! Finds how far the consumer groups of all regions let a trim go (S3).
//!
//! Usually the trim's record goes round the regions, after which this one has all of their groups. A full disk may have no
//! room for their entries, or even for that record, so the client then asks each region itself.

use sennit_wire::{Bookmark, Origin, Report};

use super::Floor;
use crate::machine::{GatherReports, HearFromRegions, is_retired};
use crate::{Client, SnapshotError};

/// Moves the bookmark back to the place of each group that is behind it, and returns their names.
pub(super) async fn rewind(
    client: &Client,
    floor: &Floor,
    bookmark: &mut Bookmark,
) -> Result<Vec<String>, SnapshotError> {
    let mut behind = match floor.record {
        None => rewind_in_neighbours(client, floor, bookmark).await?,
        Some(record) => {
            match client.shared().run(HearFromRegions::new(Some(record.epoch()), floor.until_ms)).await {
                Ok(()) => Vec::new(),
                Err(_) if floor.until_ms.is_none() && reports(client).await.iter().any(|it| it.disk.full) => {
                    rewind_in_neighbours(client, floor, bookmark).await?
                }
                Err(region) => return Err(SnapshotError::RegionUnheard(region)),
            }
        }
    };
    behind.extend(rewind_here(client, bookmark).await?);
    behind.sort();
    behind.dedup();
    Ok(behind)
}

async fn reports(client: &Client) -> Vec<Report> {
    let answers = client.shared().run(GatherReports::default()).await;
    answers.into_iter().filter_map(|(_, report)| report).collect()
}

async fn rewind_in_neighbours(
    client: &Client,
    floor: &Floor,
    bookmark: &mut Bookmark,
) -> Result<Vec<String>, SnapshotError> {
    let (reports, mut behind) = (reports(client).await, Vec::new());
    let living =
        Vec::from_iter(client.origins().filter(|it| *it != client.origin() && !is_retired(&reports, *it)));
    for &region in &living {
        behind.extend(rewind_in(client, region, bookmark).await?);
    }
    let hear = HearFromRegions::new(None, floor.until_ms).except(living);
    client.shared().run(hear).await.map_err(SnapshotError::RegionUnheard)?;
    Ok(behind)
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
