//! Whether a region that is to be retired has entries of a topic that a survivor has dropped.
//!
//! A topic has the same retention everywhere, but regions hear of a change at different times. Reports cannot have a row
//! for each topic, so this reads where the survivor's entries begin, and looks for earlier ones in the leaving region.
//! Regions never drop an entry at the same moment, so a doubt stands only if the leaving region goes on keeping it.

use sennit_wire::{Origin, PerOrigin, Stamp};

use crate::{Client, Entry, Outage, ReadError, Reader, Start, Topic, Until};

/// The topics whose retention has ever changed, and that are still in doubt.
pub struct DoubtedTopics {
    survivor: String,
    topics: Vec<(Topic, Beginning)>,
}

/// Where a survivor's entries of a topic began when it was asked.
struct Beginning {
    first: Option<Stamp>,
    /// It had no other entry up to here.
    place: PerOrigin<Stamp>,
}

impl DoubtedTopics {
    pub async fn survey(leaving: &Client, survivor: Origin) -> Result<Self, String> {
        let all = leaving.topics().await.map_err(|error| format!("its topics cannot be listed: {error}"))?;
        let (name, mut topics) = (leaving.region_name(survivor), Vec::new());
        for topic in all.into_iter().filter(Topic::has_changed_retention) {
            let found = leaving.run_in(survivor, |there| Beginning::find(there, topic.clone())).await;
            let found = found.ok_or_else(|| format!("{name} is out of reach"))?;
            let beginning = found.map_err(|error| unreadable(&topic, &error))?;
            topics.push((topic, beginning));
        }
        Ok(Self { survivor: name, topics })
    }

    /// Fails, with the reason, if `leaving` still has an entry that the survivor lacked.
    pub async fn clear(&mut self, leaving: &Client) -> Result<(), String> {
        while let Some((topic, beginning)) = self.topics.last() {
            if beginning.is_preceded_in(leaving, topic).await.map_err(|error| unreadable(topic, &error))? {
                return Err(format!(
                    "it keeps older entries of {} than {} does",
                    topic.name(),
                    self.survivor
                ));
            }
            self.topics.pop();
        }
        Ok(())
    }
}

fn unreadable(topic: &Topic, error: &ReadError) -> String {
    format!("{} cannot be read: {error}", topic.name())
}

impl Beginning {
    async fn find(survivor: Client, topic: Topic) -> Result<Self, ReadError> {
        let mut reader = survivor.session().read([&topic], Start::Remains, Until::End).await?;
        let first = reader.next().await.transpose()?.map(|entry| entry.stamp);
        Ok(Self { first, place: reader.bookmark().lowest_place() })
    }

    async fn is_preceded_in(&self, leaving: &Client, topic: &Topic) -> Result<bool, ReadError> {
        let mut reader = leaving.session().read([topic], Start::Remains, Until::End).await?;
        while let Some(Entry { stamp, .. }) = next_entry(&mut reader).await? {
            if stamp <= self.place[stamp.origin()] && Some(stamp) != self.first {
                return Ok(true);
            }
            // Each region has an order of its own, so another origin's older entries may be yet to come.
            if reader.bookmark().lowest_place().covers(&self.place) {
                return Ok(false);
            }
        }
        Ok(false)
    }
}

/// A stopped region gives all that it has, and then an error in place of its end.
pub(super) async fn next_entry(reader: &mut Reader) -> Result<Option<Entry>, ReadError> {
    match reader.next().await {
        Some(Err(ReadError::Outage(Outage::Stopped))) => Ok(None),
        next => next.transpose(),
    }
}
