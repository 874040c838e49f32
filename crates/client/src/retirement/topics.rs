//! Whether a region that is to be retired has entries of a topic that every survivor has dropped.
//!
//! A topic has the same retention everywhere, but regions hear of a change at different times. Reports cannot have a row
//! for each topic, so this reads the oldest entry that the retention keeps, and asks the survivors for it.

use std::time::{Duration, SystemTime};

use sennit_wire::{Origin, RegionSettings, Retain, Stamp};

use crate::{Client, ReadError, Start, Topic, Until};

/// Why `leaving` may have the only copy of some topic's entries. `settings` are its own.
pub async fn doubt_of_topics(
    leaving: &Client,
    settings: &RegionSettings,
    survivors: &[Origin],
) -> Option<String> {
    let topics = match leaving.topics().await {
        Ok(topics) => topics,
        Err(error) => return Some(format!("its topics cannot be listed: {error}")),
    };
    for topic in topics.iter().filter(|it| it.has_changed_retention()) {
        let age = match topic.retain() {
            Retain::Forever => None,
            Retain::For(age) => Some(age),
            // No entry is sure to stay for any time.
            Retain::Default if settings.retain_bytes.is_some() => continue,
            Retain::Default => settings.retain_age(),
        };
        match is_kept_elsewhere(leaving, survivors, topic, age).await {
            Ok(true) => {}
            Ok(false) => {
                return Some(format!(
                    "it keeps older entries of {} than any other region in reach does",
                    topic.name()
                ));
            }
            Err(error) => return Some(format!("{} cannot be read: {error}", topic.name())),
        }
    }
    None
}

async fn is_kept_elsewhere(
    leaving: &Client,
    survivors: &[Origin],
    topic: &Topic,
    age: Option<Duration>,
) -> Result<bool, ReadError> {
    // The last eighth of an age is left out, since those entries may expire between the reads.
    let since = age.and_then(|age| SystemTime::now().checked_sub(age - age / 8));
    let oldest = match first_stamp(leaving, topic, since.map_or(Start::Remains, Start::Time)).await {
        Err(ReadError::Trimmed { .. }) => first_stamp(leaving, topic, Start::Remains).await?,
        found => found?,
    };
    let Some(oldest) = oldest else { return Ok(true) };
    for survivor in survivors {
        let topic = topic.clone();
        let ask = |there: Client| async move { first_stamp(&there, &topic, Start::Stamp(oldest)).await };
        match leaving.run_in(*survivor, ask).await {
            None | Some(Err(ReadError::Trimmed { .. })) => {}
            Some(found) => return found.map(|_| true),
        }
    }
    Ok(false)
}

async fn first_stamp(client: &Client, topic: &Topic, start: Start) -> Result<Option<Stamp>, ReadError> {
    let mut reader = client.session().read([topic], start, Until::End).await?;
    Ok(reader.next().await.transpose()?.map(|entry| entry.stamp))
}
