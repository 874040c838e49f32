//! Creating topics and looking them up.

use sennit::machine::{CreateTopic, FindTopics};
use sennit::{Topic, TopicError};
use sennit_history::Event as Mark;
use sennit_wire::{Refusal, Time, TopicId};

use super::Errand;
use crate::world::{ClientId, World};

/// No simulated topic has more.
pub const MAX_SHARDS: u32 = 5;

impl World {
    pub fn create_topic(&mut self, client: ClientId, name: &str, shards: u32) {
        assert!(shards <= MAX_SHARDS);
        let id = TopicId::of(name).expect("the name is sound");
        self.record(Mark::TopicRequested { topic: id.shard(0).0, shards });
        let running = self.clients[client.0].machine.begin(self.now, CreateTopic::new(name, shards));
        self.add_errand(client, Errand::CreateTopic(id, self.now, Box::new(running)));
    }

    /// Begins to look the topic up, alone or in a list of all.
    pub fn find_topic(&mut self, client: ClientId, name: &str, in_list: bool) {
        let id = TopicId::of(name).expect("the name is sound");
        let find = if in_list { FindTopics::all() } else { FindTopics::one(id) };
        let running = self.clients[client.0].machine.begin(self.now, find);
        self.add_errand(client, Errand::FindTopic(id, self.now, Box::new(running)));
    }

    /// The topics that the client has created or found.
    pub fn topics_of(&self, client: ClientId) -> Vec<Topic> {
        let own = self.book.topics.range((client, TopicId(0))..=(client, TopicId(u64::MAX)));
        own.map(|(_, topic)| topic.clone()).collect()
    }

    pub(super) fn hear_topic(
        &mut self,
        client: ClientId,
        id: TopicId,
        began: Time,
        answer: Result<Option<Topic>, TopicError>,
    ) {
        trace!("c{} hears of {id}: {answer:?}", client.0);
        let (shards, settled) = match answer {
            Ok(Some(topic)) => {
                self.book.topics.insert((client, id), topic.clone());
                (topic.shard_count(), topic.is_settled())
            }
            Ok(None) => (0, false),
            Err(TopicError::Exists { shards, .. }) => (shards, false),
            Err(TopicError::Unavailable | TopicError::Outage(_) | TopicError::Refused(Refusal::DiskFull)) => {
                return;
            }
            Err(error) => panic!("a sound request about a topic failed: {error}"),
        };
        let region = self.clients[client.0].region.0;
        self.record(Mark::TopicSeen { region, began: began.0, topic: id.shard(0).0, shards, settled });
    }
}
