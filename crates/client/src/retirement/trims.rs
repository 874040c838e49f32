//! Whether a region that is to be retired has entries that a survivor has trimmed.
//!
//! A trim holds only in the region that was asked, so one region may be the others' archive. Cutoffs differ where no entry
//! lies between them, so those are not compared. The leaving region is read for an entry behind the survivor's instead.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use sennit_wire::{KAFKA_GROUPS_TOPIC, Origin, PerOrigin, Shard, ShardSet, SharedCutoff, Stamp};

use super::topics::next_entry;
use crate::machine::FindTrims;
use crate::{Client, ReadError, Start, Until};

/// So many topics are asked about at once.
const TOPICS_AT_ONCE: usize = 64;

type Cutoffs = BTreeMap<Shard, PerOrigin<Stamp>>;

/// Why `leaving` may have some entries that the survivor has trimmed.
pub async fn doubt_of_trims(leaving: &Client, survivor: Origin) -> Option<String> {
    let name = leaving.region_name(survivor);
    let Some(Ok(theirs)) = leaving.run_in(survivor, find_trims).await else {
        return Some(format!("{name} cannot say what it has trimmed"));
    };
    match find_only_copy(leaving, theirs).await {
        Ok(shard) => shard.map(|it| {
            format!("it keeps entries of shard {} that {name} has trimmed", leaving.shard_name(it))
        }),
        Err(error) => Some(format!("its shards cannot be read: {error}")),
    }
}

async fn find_only_copy(leaving: &Client, mut theirs: Cutoffs) -> Result<Option<Shard>, ReadError> {
    if theirs.is_empty() {
        return Ok(None);
    }
    let own = find_trims(leaving.clone()).await?;
    theirs.retain(|shard, place| !own.get(shard).copied().unwrap_or_default().covers(place));
    for (shard, mut unjudged) in theirs {
        let mut reader = leaving.session().read([shard], Start::Remains, Until::End).await?;
        while unjudged != PerOrigin::default()
            && let Some(entry) = next_entry(&mut reader).await?
        {
            // An origin's first entry decides for all of its others.
            if entry.stamp <= std::mem::take(&mut unjudged[entry.origin()]) {
                return Ok(Some(shard));
            }
        }
    }
    Ok(None)
}

/// It leaves out the logs of groups and snapshots, which each region trims for itself.
async fn find_trims(client: Client) -> Result<Cutoffs, ReadError> {
    let lane = client.layout().epoch_lane();
    let topics = client.topics().await.map_err(|_| ReadError::Unavailable(lane))?;
    let topics =
        topics.iter().filter(|it| it.name() != KAFKA_GROUPS_TOPIC).map(|it| vec![ShardSet::from(it)]);
    let numbered = Vec::from_iter((0..client.cluster().shards).map(ShardSet::from));
    let lists = Vec::from_iter(topics.chain([numbered]).filter(|it| !it.is_empty()));
    let mut found = Cutoffs::new();
    for some in lists.chunks(TOPICS_AT_ONCE) {
        let asked = some.iter().map(|shards| client.shared().run(FindTrims::new(shards.clone())));
        for SharedCutoff { shards, place, .. } in try_join_all(asked).await?.into_iter().flatten() {
            found.extend(shards.into_iter().map(|shard| (shard, place)));
        }
    }
    Ok(found)
}
