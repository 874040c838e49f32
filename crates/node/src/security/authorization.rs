//! What an admitted client may ask for. This is checked before a request reaches the server.
//!
//! A token's grants never change, so a request that is refused here was refused at every earlier
//! attempt and by every node, and the refusal is definite without a committed record.

use sennit::machine::planned_topics;
use sennit_gateway::Authorization;
use sennit_wire::{
    Body, GROUP_PREFIX, Grants, Lane, Layout, NewTopic, Principal, ReadAnswer, Receipt, Refusal, Request,
    Response, Retain, Selection, Shard, SubscriptionChange, TopicId, batch_entries,
};

use super::tokens::is_of_nodes;

/// What one token may ask of the server.
#[derive(Clone, Copy)]
pub struct Permissions<'a>(pub &'a Authorization);

impl Permissions<'_> {
    /// Whose quota the request counts against.
    pub fn principal_for(&self, request: &Request) -> Principal {
        match request {
            Request::CreateTopic { .. }
                if self.0.grants.admin && self.0.principal() != Principal::UNLIMITED =>
            {
                Principal::ADMINISTRATOR
            }
            _ => self.0.principal(),
        }
    }

    /// The answer to a request that the token does not grant.
    pub fn refusal(&self, request: &Request, layout: Layout) -> Option<Response> {
        let refused = |id: &u64| Response::Refused { id: *id, refusal: Refusal::Forbidden };
        match request {
            Request::Append(append) => (!self.may_append(&append.body) || !self.may_plan(&append.body))
                .then_some(Response::Receipt {
                    lane: append.lane,
                    id: append.id,
                    receipt: Receipt::Refused(Refusal::Forbidden),
                    position: Default::default(),
                    timing: None,
                    parts: Vec::new(),
                    signature: None,
                    lag_ms: 0,
                }),
            Request::Read(read) => {
                (!self.may_read(read.stream.lane, &read.selection, layout.of(read.stream.origin)))
                    .then_some(Response::Read { id: read.id, answer: ReadAnswer::Forbidden })
            }
            Request::Subscribe(request) => {
                let is_granted = request.changes.iter().all(|(stream, change)| match change {
                    SubscriptionChange::Add(selection) => {
                        self.may_read(stream.lane, selection, layout.of(stream.origin))
                    }
                    SubscriptionChange::Remove(_) | SubscriptionChange::End => true,
                });
                (!is_granted).then_some(Response::Unsubscribed { id: request.id })
            }
            Request::End { id, lane, selection } => {
                (!self.may_read(*lane, selection, layout)).then(|| refused(id))
            }
            // A producer's offsets are counted so. Its receipts tell it as much.
            Request::Count { shards, .. } if shards.iter().all(|shard| self.0.grants.may_append(*shard)) => {
                None
            }
            Request::Cutoffs { id, stream, selection, .. } => {
                (!self.may_read(stream.lane, selection, layout.of(stream.origin))).then(|| refused(id))
            }
            // A trim counts, to learn how far it may erase.
            Request::Count { id, shards, .. } => {
                let (read, trim) = (&self.0.grants.read, self.0.grants.trimmable());
                (!shards.iter().all(|shard| read.contains(*shard) || trim.contains(*shard)))
                    .then(|| refused(id))
            }
            // A wider reach would keep the name from tokens that share no shard with this one.
            Request::ClaimName { id, reach, .. } => {
                let granted = &self.0.grants.append;
                (granted.is_empty() || !granted.is_all() && *reach != granted.outline()).then(|| refused(id))
            }
            Request::LoosenKeys { id, shard, .. } => (!self.0.grants.may_append(*shard)).then(|| refused(id)),
            Request::Fence { id, .. } => self.0.grants.append.is_empty().then(|| refused(id)),
            Request::Admin { id, .. } | Request::SetSettings { id, .. } | Request::MarkBucket { id } => {
                (!self.0.grants.admin).then(|| refused(id))
            }
            Request::Ping { .. }
            | Request::Echo(_)
            | Request::Cancel { .. }
            | Request::AdvanceClock { .. }
            | Request::Clocks { .. }
            | Request::OpenEpoch { .. }
            | Request::Report { .. }
            | Request::Verify { .. } => None,
            Request::CreateTopic { id, topic } => (!self.may_create(topic)).then(|| refused(id)),
            Request::ChangeTopic { id, topic, .. }
            | Request::ResizeTopic { id, topic, .. }
            | Request::DeleteTopic { id, topic } => {
                (!self.0.grants.trimmable().contains_topic(*topic)).then(|| refused(id))
            }
            Request::Trim { id, cutoffs, .. } => {
                let (granted, mut shards) =
                    (self.0.grants.trimmable(), cutoffs.iter().flat_map(|it| &it.shards));
                let barred = self.topic_of_nodes();
                let may_trim = |shard: &Shard| {
                    granted.contains(*shard) && barred.is_none_or(|it| shard.topic() != Some(it))
                };
                (granted.is_empty() || !shards.all(may_trim)).then(|| refused(id))
            }
            Request::MarkCatalogue { id } => {
                (self.0.grants.erase.is_empty() && self.0.grants.trimmable().is_empty()).then(|| refused(id))
            }
            Request::Erase { id, erasure } | Request::FindErasure { id, erasure } => {
                let granted = &self.0.grants.erase;
                let may_erase = !granted.is_empty()
                    && erasure.topics.keys().all(|topic| granted.contains_topic(*topic))
                    && erasure.shards.keys().all(|shard| granted.contains(*shard));
                (!may_erase).then(|| refused(id))
            }
            // Like status, the names of topics are for any token.
            Request::Topics { .. } => None,
        }
    }

    /// What no client may trim. Only a node knows which records of Kafka's groups have been written again.
    fn topic_of_nodes(&self) -> Option<TopicId> {
        TopicId::of(sennit_wire::KAFKA_GROUPS_TOPIC).ok().filter(|_| !is_of_nodes(self.0))
    }

    /// An age deletes entries, so it needs the grant to trim. A group's own topic is the exception: whoever may append
    /// to it can already move the group's places, or delete the group. And the next member to join lengthens it again.
    fn may_create(&self, topic: &NewTopic) -> bool {
        let deletes = matches!(topic.retain, Retain::For(_)) && !topic.name.starts_with(GROUP_PREFIX);
        let Grants { append, read, trim, admin, .. } = &self.0.grants;
        // Naming a topic holds back its trims, so it takes all that a member needs.
        let may_read_log = TopicId::of(&topic.name).is_ok_and(|log| read.contains_topic(log));
        let may_read = topic.group_topics.iter().all(|it| may_read_log && read.contains_topic(*it));
        let is_granted = |topic| append.contains_topic(topic) && (!deletes || trim.contains_topic(topic));
        *admin || may_read && TopicId::of(&topic.name).is_ok_and(is_granted)
    }

    fn may_append(&self, body: &Body) -> bool {
        let grants = &self.0.grants;
        match body {
            _ if grants.append.is_empty() => false,
            _ if grants.admin && grants.append.is_all() => true,
            Body::Batch(batch) | Body::Run(_, batch) | Body::Keyed(_, batch) => {
                batch_entries(batch).map_while(Result::ok).all(|(shard, _)| grants.may_append(shard))
            }
            Body::Claim(..) => true,
            Body::Atomic { shards, .. } => shards.iter().all(|shard| grants.may_append(*shard)),
        }
    }

    /// A consumer group holds back trims behind snapshots of its topics, so only a reader of a whole topic may give it one.
    fn may_plan(&self, body: &Body) -> bool {
        let granted = &self.0.grants.read;
        let is_allowed = |shards: &[Shard], payload: &[u8]| {
            planned_topics(shards, payload).iter().flatten().all(|topic| granted.contains_topic(*topic))
        };
        match body {
            _ if granted.is_all() => true,
            Body::Batch(batch) | Body::Run(_, batch) | Body::Keyed(_, batch) => batch_entries(batch)
                .map_while(Result::ok)
                .all(|(shard, payload)| is_allowed(&[shard], payload)),
            Body::Claim(..) => true,
            Body::Atomic { shards, data, .. } => is_allowed(shards, data),
        }
    }

    /// Admissions hold no application's data, and every session needs them to follow a context.
    fn may_read(&self, lane: Lane, selection: &Selection, layout: Layout) -> bool {
        let granted = &self.0.grants.read;
        match selection {
            _ if granted.is_all() => true,
            Selection::All => layout.shards_of(lane).all(|shard| granted.contains(shard)),
            Selection::Only(shards) => {
                shards.iter().all(|shard| *shard == Shard::ADMISSIONS || granted.contains(*shard))
            }
        }
    }
}
