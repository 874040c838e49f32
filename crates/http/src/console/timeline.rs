//! The newest entries of every region, with what each follows and where it has yet to arrive.
//!
//! The log does not record which entries a writer read. It records each region's order, and promises that an
//! entry is replayed everywhere after all that precedes it in its own region's order. So an entry's possible
//! causes are found by reading in the region that wrote it.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use futures::future::join_all;
use sennit::json::{EntryJson, ShardJson};
use sennit::{Client, Entry, ReadError, ShardSet, Start, Until};
use sennit_wire::{Origin, PerOrigin, Shard, Stamp};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::caller::HttpCaller;
use crate::problem::Problem;
use crate::timeouts::CONSOLE_TAIL_TIMEOUT;

/// How many entries are read in each region. So a busy log is sampled, and not followed.
const TAIL_ENTRIES: u64 = 48;

const PREVIEW_CHARS: usize = 240;
const MAX_SHARDS_NAMED: usize = 8;

/// How many topics are watched when the page names none.
const MAX_DEFAULT_TOPICS: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineQuery {
    shards: Option<String>,
}

#[derive(Default, Serialize)]
pub struct Timeline {
    /// In the order of their stamps.
    entries: Vec<TimelineEntry>,
    /// Why each region that could not be read could not.
    unread: BTreeMap<String, String>,
}

#[derive(Serialize)]
struct TimelineEntry {
    #[serde(skip)]
    id: Stamp,
    stamp: String,
    origin: String,
    time: String,
    shards: Vec<ShardJson>,
    shard_count: usize,
    bytes: usize,
    /// The start of its data, if that is text.
    preview: Option<String>,
    /// See [`causes`].
    causes: Vec<String>,
    /// The regions that answered, and whose readers cannot get it yet.
    missing_in: Vec<String>,
}

/// The end of one region's order.
struct RegionTail {
    entries: Vec<TimelineEntry>,
    /// The region has every entry of the shards up to these stamps.
    reached: PerOrigin<Stamp>,
}

pub async fn timeline(
    caller: HttpCaller,
    parameters: Result<Query<TimelineQuery>, QueryRejection>,
) -> Result<Json<Timeline>, Problem> {
    let Query(TimelineQuery { shards }) = parameters?;
    let clients = crate::console::clients(&caller)?;
    let readers = caller.state.readers.try_acquire(&caller.holder, clients.len());
    let _permit = readers.ok_or_else(Problem::crowded)?;
    let shards = match shards {
        Some(list) => caller.shards(Some(list), None, &caller.authorization().grants.read).await?,
        None => {
            let shards = readable_shards(&caller, &clients).await;
            caller.reserve_shards(&shards).map(|()| shards)?
        }
    };
    if shards.is_empty() {
        return Err(ReadError::Forbidden.into());
    }
    let tails =
        join_all(clients.iter().map(|client| timeout(CONSOLE_TAIL_TIMEOUT, read_tail(client, &shards))))
            .await;

    let (mut entries, mut reached, mut unread) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
    for (client, tail) in clients.iter().zip(tails) {
        let (region, name) = (client.origin(), client.region_name(client.origin()));
        match tail {
            Ok(Ok(tail)) => {
                for entry in tail.entries {
                    // Only its own region knows its causes.
                    if entry.id.origin() == region || !entries.contains_key(&entry.id) {
                        entries.insert(entry.id, entry);
                    }
                }
                reached.push((region, name, tail.reached));
            }
            Ok(Err(error)) => _ = unread.insert(name, error.to_string()),
            Err(_) => _ = unread.insert(name, "it did not answer in time".into()),
        }
    }
    for (stamp, entry) in &mut entries {
        let origin = stamp.origin();
        let behind =
            reached.iter().filter(|(region, _, reached)| *region != origin && reached[origin] < *stamp);
        entry.missing_in = behind.map(|(_, name, _)| name.clone()).collect();
    }
    Ok(Json(Timeline { entries: entries.into_values().collect(), unread }))
}

/// The numbered shards and the topics that the token may read.
async fn readable_shards(caller: &HttpCaller, clients: &[Client]) -> Vec<ShardSet> {
    let granted = &caller.authorization().grants.read;
    let lists = join_all(clients.iter().map(|client| timeout(CONSOLE_TAIL_TIMEOUT, client.topics()))).await;
    let topics: BTreeMap<_, _> =
        lists.iter().flatten().flatten().flatten().map(|topic| (topic.name(), topic)).collect();
    let topics = topics.into_values().map(ShardSet::from);
    let topics =
        topics.filter(|set| matches!(*set, ShardSet::Topic { id, .. } if granted.contains_topic(id)));
    let numbered = (0..caller.state.host.cluster().shards).map(Shard::from);
    let numbered = numbered.filter(|shard| granted.contains(*shard)).map(ShardSet::One);
    numbered.chain(topics.take(MAX_DEFAULT_TOPICS)).collect()
}

async fn read_tail(client: &Client, shards: &[ShardSet]) -> Result<RegionTail, ReadError> {
    let read = async |start| {
        let mut reader = client.session().read(shards.iter().copied(), start, Until::End).await?;
        let mut entries = Vec::new();
        while let Some(entry) = reader.next().await.transpose()? {
            client.learn_names(entry.shards()).await.ok();
            entries.push(describe(client, &entry));
        }
        let bookmark = reader.bookmark();
        let mut reached = bookmark.began;
        reached.merge(&bookmark.delivered);
        Ok(RegionTail { entries, reached })
    };
    // One shard may be trimmed among the last entries. What is left of the others could be any amount.
    let mut count = TAIL_ENTRIES;
    let mut tail = loop {
        match read(Start::Last(count)).await {
            Err(ReadError::Trimmed { .. }) if count > 0 => count /= 2,
            tail => break tail?,
        }
    };
    let order: Vec<_> = tail.entries.iter().map(|entry| entry.id).collect();
    for (entry, causes) in tail.entries.iter_mut().zip(causes(client.origin(), &order)) {
        entry.causes = causes.iter().map(Stamp::to_string).collect();
    }
    Ok(tail)
}

/// For each entry of `region`'s order that was written there, the newest entry of each other region that
/// arrived since its previous one. All its other possible causes come before one of those, or before that one.
fn causes(region: Origin, order: &[Stamp]) -> Vec<Vec<Stamp>> {
    let mut arrived = BTreeMap::new();
    let visit = |stamp: &Stamp| {
        if stamp.origin() == region {
            std::mem::take(&mut arrived).into_values().collect()
        } else {
            arrived.insert(stamp.origin(), *stamp);
            Vec::new()
        }
    };
    order.iter().map(visit).collect()
}

fn describe(client: &Client, entry: &Entry) -> TimelineEntry {
    let EntryJson { origin, stamp, mut shards, time, data, .. } = EntryJson::new(client, entry);
    shards.truncate(MAX_SHARDS_NAMED);
    TimelineEntry {
        id: entry.stamp,
        stamp,
        origin,
        time,
        shards,
        shard_count: entry.shards().len(),
        bytes: entry.data.len(),
        preview: data.map(|text| text.chars().take(PREVIEW_CHARS).collect()),
        causes: Vec::new(),
        missing_in: Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{Epoch, Lane};

    use super::*;

    #[test]
    fn an_entry_follows_only_what_had_arrived_before_it() {
        let stamp = |epoch, origin| Stamp::new(Epoch(epoch), 1, Lane(0), Origin(origin));
        let [first, second, third] = [1, 5, 6].map(|epoch| stamp(epoch, 0));
        // The last has a low stamp, but arrived after a split.
        let (old, new, other, late) = (stamp(2, 1), stamp(3, 1), stamp(2, 2), stamp(4, 2));
        let found = causes(Origin(0), &[first, old, other, new, second, third, late]);
        assert_eq!(found, [vec![], vec![], vec![], vec![], vec![new, other], vec![], vec![]]);
    }
}
