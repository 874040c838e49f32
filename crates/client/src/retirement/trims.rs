//! Whether a region that is to be retired has entries that every survivor has trimmed.
//!
//! A trim holds only in the region that was asked, so one region may be the others' archive. Cutoffs differ where no entry
//! lies between them, so those are not compared. The leaving region is read for an entry behind the survivors' instead.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use sennit_wire::{Origin, PerOrigin, Shard, ShardSet, SharedCutoff, Stamp};

use super::topics::next_entry;
use crate::machine::FindTrims;
use crate::{Client, ReadError, Start, Until};

/// So many topics are asked about at once.
const TOPICS_AT_ONCE: usize = 64;

type Cutoffs = BTreeMap<Shard, PerOrigin<Stamp>>;

/// Why `leaving` may have the only copy of some trimmed entries.
pub async fn doubt_of_trims(leaving: &Client, survivors: &[Origin]) -> Option<String> {
    let mut everywhere = None::<Cutoffs>;
    for survivor in survivors {
        let Some(Ok(theirs)) = leaving.run_in(*survivor, find_trims).await else { continue };
        let all = everywhere.get_or_insert_with(|| theirs.clone());
        all.retain(|shard, _| theirs.contains_key(shard));
        for (shard, place) in all {
            leaving.origins().for_each(|origin| place[origin] = place[origin].min(theirs[shard][origin]));
        }
    }
    let Some(everywhere) = everywhere else {
        return (!survivors.is_empty()).then(|| "no other region can say what it has trimmed".into());
    };
    match find_only_copy(leaving, everywhere).await {
        Ok(shard) => shard.map(|shard| {
            let name = leaving.shard_name(shard);
            format!("it keeps entries of shard {name} that every other region in reach has trimmed")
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

/// It leaves out the system's topics, which each region trims for itself.
async fn find_trims(client: Client) -> Result<Cutoffs, ReadError> {
    let lane = client.layout().epoch_lane();
    let topics = client.topics().await.map_err(|_| ReadError::Unavailable(lane))?;
    let topics = topics.iter().filter(|it| !it.name().starts_with('_')).map(|it| vec![ShardSet::from(it)]);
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
