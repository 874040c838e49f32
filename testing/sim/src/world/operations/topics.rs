//! Creating topics, looking them up, and setting their retention. Also trims.

use sennit::machine::{ChangeTopic, CreateTopic, FindTopics, TrimShards};
use sennit::{Retain, Topic, TopicError, TrimError};
use sennit_checker::Event as Mark;
use sennit_wire::{Bookmark, Refusal, ShardSet, Time, TopicId};

use super::{Operation, SessionId};
use crate::world::{ClientId, World};

/// No simulated topic has more.
pub const MAX_SHARDS: u32 = 5;

impl World {
    pub fn create_topic(&mut self, client: ClientId, name: &str, shards: u32) {
        self.create_topic_with(client, name, shards, Retain::Default);
    }

    pub fn create_topic_with(&mut self, client: ClientId, name: &str, shards: u32, retain: Retain) {
        assert!(shards <= MAX_SHARDS);
        let id = TopicId::of(name).expect("the name is sound");
        self.record(Mark::TopicRequested { topic: id.shard(0).0, shards });
        let running =
            self.clients[client.0].machine.begin(self.now, CreateTopic::new(name, shards).retaining(retain));
        self.checks.kept.record_retention_wanted(id, retain);
        self.add_operation(client, Operation::CreateTopic(id, self.now, Box::new(running)));
    }

    pub fn set_retention(&mut self, client: ClientId, name: &str, retain: Retain) {
        let id = TopicId::of(name).expect("the name is sound");
        self.checks.kept.record_retention_wanted(id, retain);
        let running = self.clients[client.0].machine.begin(self.now, ChangeTopic::retention(name, retain));
        self.add_operation(client, Operation::SetRetention(id, Box::new(running)));
    }

    /// Begins a trim. [`Self::unfinished_operation`] says when it is over.
    pub fn trim(&mut self, session: SessionId, sets: Vec<ShardSet>, before: Bookmark) {
        self.trim_holding(session, sets, before, &[]);
    }

    /// The entries of the `held` shards are only hidden.
    pub fn trim_holding(
        &mut self,
        session: SessionId,
        sets: Vec<ShardSet>,
        before: Bookmark,
        held: &[sennit_wire::Shard],
    ) {
        let erasable = held.iter().map(|shard| (*shard, Default::default())).collect();
        let (client, region) = (self.client_of(session), self.home_of(session));
        let number = self.checks.kept.record_trim(region, &sets, before.clone());
        // The history does not know of bookmarks that are used for this, so the session must learn nothing from it.
        let machine = &mut self.clients[client.0].machine;
        let running =
            machine.begin(self.now, TrimShards::new(&machine.session(), sets, before).erasing(erasable));
        self.add_operation(client, Operation::Trim(session, number, Box::new(running)));
    }

    pub(super) fn end_trim(&mut self, session: SessionId, number: usize, result: Result<(), TrimError>) {
        trace!("trim {number} ends: {result:?}");
        let is_beyond_end = self.checks.kept.trims[number].is_beyond_end;
        match result {
            Ok(()) if !is_beyond_end => self.checks.kept.trims[number].is_acknowledged = true,
            Err(TrimError::BeyondEnd) if is_beyond_end => {}
            Err(TrimError::Unavailable(_)) => {}
            Err(TrimError::Outage(outage)) if self.is_in_outage(session, outage) => {}
            Err(TrimError::Bookmark(error)) => self.judge_context_error(session, &error),
            other => {
                panic!("a trim had the wrong outcome: {other:?}, for {:?}", self.checks.kept.trims[number])
            }
        }
    }

    /// Begins to look the topic up, alone or in a list of all.
    pub fn find_topic(&mut self, client: ClientId, name: &str, in_list: bool) {
        let id = TopicId::of(name).expect("the name is sound");
        let find = if in_list { FindTopics::all() } else { FindTopics::one(id) };
        let running = self.clients[client.0].machine.begin(self.now, find);
        self.add_operation(client, Operation::FindTopic(id, self.now, Box::new(running)));
    }

    /// The topics that the client has created or found.
    pub fn topics_of(&self, client: ClientId) -> Vec<Topic> {
        let own = self.operations.topics.range((client, TopicId(0))..=(client, TopicId(u64::MAX)));
        own.map(|(_, topic)| topic.clone()).collect()
    }

    pub(super) fn handle_topic(
        &mut self,
        client: ClientId,
        id: TopicId,
        began: Time,
        answer: Result<Option<Topic>, TopicError>,
    ) {
        trace!("c{} hears of {id}: {answer:?}", client.0);
        let (shards, settled) = match answer {
            Ok(Some(topic)) => {
                let region = self.clients[client.0].region;
                let first = self.operations.first_topics.entry((region, id)).or_insert(topic.clone());
                let has_moved = (0..16u8).any(|key| first.locate([key]).here != topic.locate([key]).here);
                assert!(!has_moved, "K1: keys moved, from {first:?} to {topic:?}");
                self.operations.topics.insert((client, id), topic.clone());
                (topic.shard_count(), topic.is_settled())
            }
            Ok(None) => (0, false),
            Err(TopicError::Exists { shards, .. }) => (shards, false),
            Err(TopicError::OtherRetention { .. }) if self.checks.kept.has_rival_retentions(id) => return,
            Err(TopicError::Unavailable | TopicError::Outage(_) | TopicError::Refused(Refusal::DiskFull)) => {
                return;
            }
            Err(error) => panic!("a sound request about a topic failed: {error}"),
        };
        let region = self.clients[client.0].region.0;
        self.record(Mark::TopicSeen { region, began: began.0, topic: id.shard(0).0, shards, settled });
    }
}
