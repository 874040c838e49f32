//! How large and how busy a topic is, from its shards' totals.

use std::time::Duration;

use serde::Serialize;

use crate::{Client, ReadError, Start, Topic, Until};

/// This much of a topic is read to find the mean size of its entries.
const SAMPLE_ENTRIES: u64 = 1000;
const SAMPLE_BYTES: u64 = 4 << 20;

/// A client samples again once this fraction of the entries are new or gone.
const RESAMPLE_FRACTION: u64 = 10;

const RATE_WINDOW: Duration = Duration::from_secs(60);

/// A topic's size in one region. An atomic entry counts once for each of its shards in the topic, and those that were
/// stored before release 0.5 are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TopicSize {
    /// How many entries are left.
    pub entries: u64,
    /// Their data, keys and headers, for one copy. It is estimated from a sample of up to 1,000 entries.
    pub bytes: u64,
    /// How many entries it has ever had.
    pub appended: u64,
}

impl Client {
    /// The token must grant reading the topic.
    pub async fn topic_size(&self, topic: &Topic) -> Result<TopicSize, ReadError> {
        let (entries, appended) = self.session().count_kept(topic).await?;
        let is_like = |old: &TopicSize| {
            old.appended.abs_diff(appended).max(old.entries.abs_diff(entries))
                <= old.entries / RESAMPLE_FRACTION
        };
        let last = self.shared().sampled_sizes.lock().get(&topic.id()).copied().filter(is_like);
        let (sampled, bytes) = match last {
            Some(old) => (old.entries, old.bytes),
            None => self.sample(topic, entries).await?,
        };
        let bytes = (u128::from(bytes) * u128::from(entries) / u128::from(sampled.max(1))) as u64;
        let size = TopicSize { entries, bytes, appended };
        if last.is_none() {
            self.shared().sampled_sizes.lock().insert(topic.id(), size);
        }
        Ok(size)
    }

    /// How many entries a second the topic has had in the last minute, from all regions.
    pub async fn topic_rate(&self, topic: &Topic) -> Result<f64, ReadError> {
        let (session, since) = (self.session(), self.shared().wall_clock() - RATE_WINDOW);
        let (place, window) = match session.read([topic], Start::Time(since), Until::End).await {
            Err(ReadError::Trimmed { .. }) => {
                let mut reader = session.read([topic], Start::Remains, Until::End).await?;
                let oldest = reader.next().await.transpose()?.map_or(since, |entry| entry.time());
                (reader.bookmark(), self.shared().wall_clock().duration_since(oldest).unwrap_or_default())
            }
            reader => (reader?.bookmark(), RATE_WINDOW),
        };
        let entries: u64 = session.count_after(&place, [topic]).await?.iter().map(|it| it.entries).sum();
        Ok(entries as f64 / window.as_secs_f64().max(1.0))
    }

    /// Returns how many entries it read, and their size. In a large topic, it takes half of them from the last minute.
    async fn sample(&self, topic: &Topic, kept: u64) -> Result<(u64, u64), ReadError> {
        let recent =
            (kept > SAMPLE_ENTRIES).then(|| (Start::Time(self.shared().wall_clock() - RATE_WINDOW), 2));
        let (mut entries, mut bytes) = (0, 0);
        for (start, share) in recent.into_iter().chain((kept > 0).then_some((Start::Remains, 1))) {
            let read = async {
                let mut reader = self.session().read([topic], start, Until::End).await?;
                while entries < SAMPLE_ENTRIES / share && bytes < SAMPLE_BYTES / share {
                    let Some(entry) = reader.next().await.transpose()? else { break };
                    let copies = entry.shards().iter().filter(|it| it.topic() == Some(topic.id())).count();
                    (entries, bytes) = (entries + copies as u64, bytes + (copies * entry.bytes()) as u64);
                }
                Ok(())
            };
            match read.await {
                // A gap may be permanent. The entries before it are a sample too.
                Ok(()) | Err(ReadError::Trimmed { .. } | ReadError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok((entries, bytes))
    }
}
