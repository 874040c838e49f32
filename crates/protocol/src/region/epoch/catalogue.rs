//! The catalogue of topics: a log in the epoch lane, folded into that lane's state.
//!
//! ```text
//! create ──▶ east logs "orders, 4" ──ships──▶ far reads it before it admits that epoch, and logs it too
//! ```
//!
//! The log carries definitions between regions, in causal order with the entries. The state keeps them, so
//! they outlive retention, and a lookup reads no disk. The fold is commutative: the larger count of shards wins,
//! and so does the longest of the retentions that no later change has replaced.
//!
//! A region that has logged a topic can no longer create it. So once all have, only a raise changes its count. See journal/105.
//!
//! A rival count adds shards, but moves no key (K1). Guards see only their own region's entries, so they meet as long
//! as the region goes on placing keys as it began to. Only [a raise](super::raises) moves keys.
//!
//! A deleted topic stays in the catalogue, and never comes back. The next of its name has another id (K3).

use sennit_wire::{
    Cluster, Epoch, GROUP_PREFIX, KAFKA_GROUPS_TOPIC, MAX_NAMED_BY_GROUP, MAX_TOPICS, MAX_TOPICS_PER_TOKEN,
    MAX_TOPICS_WITH_DELETED, NewTopic, Origin, Principal, Refusal, Response, Retain, Stamp, TOPICS_PER_PAGE,
    TopicChange, TopicDefinition, TopicId, TopicListing, TopicOptions, TopicRetention,
};

use super::raises::needs_fence;
use crate::context::{NodeContext, RemoteRegions};
use crate::lane::log::{RecordBuilder, RegionAction};
use crate::messages::Room;
use crate::state::{Catalogue, CatalogueChange, CatalogueEntry, Change, bit, legacy};

/// Creates the topic unless its id is taken. The answer must wait for the draft's commit.
pub(crate) fn create_topic(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    id: u64,
    principal: Principal,
    new: &NewTopic,
    room: Room,
) -> Result<Response, Refusal> {
    let (first, mut definition) = new.define(ctx.setup.origin).map_err(|_| Refusal::Malformed)?;
    let (catalogue, known) = (&builder.state.catalogue, &builder.state.catalogue.topics);
    let topic = match catalogue.latest(first) {
        None => first,
        Some((last, entry)) if entry.is_deleted() && is_settled(ctx, entry) => {
            definition.options.incarnation = entry.definition.options.incarnation + 1;
            definition.validate().unwrap_or(last)
        }
        Some((last, _)) => last,
    };
    let is_group_log = new.name.starts_with(GROUP_PREFIX) || new.name == KAFKA_GROUPS_TOPIC;
    let named = known.get(&topic).map_or(&definition, |it| &it.definition).options.group_topics.as_ref();
    let group_topics = named.map(|named| named | &new.group_topics);
    let is_news = known.get(&topic).is_none_or(|it| it.definition.options.group_topics != group_topics);
    if is_news && group_topics.as_ref().is_some_and(|it| it.len() > MAX_NAMED_BY_GROUP) {
        return Err(Refusal::TooManyTopics);
    } else if !known.contains_key(&topic) {
        let created = builder.state.catalogue.created_by.get(&principal).copied().unwrap_or(0);
        // Other tokens may have filled it, here or in any region. Only then does an administrator use up a quota.
        let live = || known.values().filter(|it| !it.is_deleted()).count();
        let is_full =
            known.len() >= MAX_TOPICS_WITH_DELETED || known.len() >= MAX_TOPICS && live() >= MAX_TOPICS;
        let is_admin = principal == Principal::ADMINISTRATOR;
        let is_counted = if is_admin { is_full } else { principal != Principal::UNLIMITED };
        if is_full && !is_admin || is_counted && created >= MAX_TOPICS_PER_TOKEN {
            return Err(Refusal::TooManyTopics);
        } else if room > if is_group_log { Room::ControlOnly } else { Room::Any } {
            return Err(Refusal::DiskFull);
        }
        reached!("a head began to create a topic");
        tracing::info!(name = new.name, shards = new.shards, retain = %new.retain, "creating a topic");
        log(ctx, builder, definition.numbered_as_new());
        if is_counted {
            change(ctx, builder, CatalogueChange::CreatedBy(principal));
        }
    } else if is_group_log {
        // Each member asks for what its topic needs. Whoever came first needed no grant to trim, and must not shorten that.
        let known = &known[&topic].definition;
        let retention = known.retention.created_again(definition.retain());
        let shards = known.shards.max(new.shards);
        let group_life = known.group_life.max(new.group_life);
        let is_extended =
            (&retention, shards, group_life) != (&known.retention, known.shards, known.group_life);
        if (is_news || is_extended) && known.name == new.name {
            tracing::info!(name = new.name, retain = %new.retain, shards, "extending a group's log");
            let options = TopicOptions { group_topics, ..known.options.clone() };
            log(ctx, builder, TopicDefinition { retention, shards, options, group_life, ..known.clone() });
        } else {
            // An older release did not tell the lanes that it is a group's.
            announce(ctx, builder, &known.clone());
        }
    }
    Ok(builder.answer_lookup(ctx, id, topic))
}

/// Deletes a topic, and has the client ask again to learn that the lanes know. A full disk does not stop it.
/// The answer must wait for the draft's commit.
pub(crate) fn delete_topic(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    id: u64,
    topic: TopicId,
) -> Response {
    let Some(known) = builder.state.catalogue.topics.get(&topic).filter(|it| !it.is_deleted()) else {
        return builder.answer_lookup(ctx, id, topic);
    };
    if known.definition.name == KAFKA_GROUPS_TOPIC {
        return Response::Refused { id, refusal: Refusal::Forbidden };
    }
    delete(ctx, builder, topic);
    Response::Retry { lane: builder.stream.lane }
}

/// It does nothing unless the topic exists.
pub(super) fn delete(ctx: &NodeContext, builder: &mut RecordBuilder, topic: TopicId) {
    let Some(known) = builder.state.catalogue.topics.get(&topic).filter(|it| !it.is_deleted()) else {
        return;
    };
    let mut definition = known.definition.clone();
    tracing::info!(name = definition.name, "deleting a topic");
    definition.options.is_deleted = true;
    log(ctx, builder, definition);
}

/// Changes a topic's retention and configs, if they have this digest. A full disk does not stop it, since it may be the
/// cure. The answer must wait for the draft's commit.
pub(crate) fn change_topic(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    id: u64,
    topic: TopicId,
    digest: Option<u64>,
    change: &TopicChange,
) -> Result<Response, Refusal> {
    let known = builder.state.catalogue.topics.get(&topic).map(|it| &it.definition);
    if let Some(retain) = change.retain {
        retain.validate_for(known.map_or("", |it| &it.name)).map_err(|_| Refusal::Malformed)?;
    }
    if let Some(known) = known.filter(|it| digest == Some(it.settings_digest())) {
        let changed = known.changed(ctx.setup.origin, change).map_err(|_| Refusal::Malformed)?;
        if let Some(retain) = change.retain {
            reached!("a head began to change a topic's retention");
            tracing::info!(name = known.name, %retain, "changing a topic's retention");
        }
        if !change.configs.is_empty() {
            tracing::info!(name = known.name, "changing a topic's configs");
        }
        log(ctx, builder, changed);
    }
    Ok(builder.answer_lookup(ctx, id, topic))
}

/// Folds in what another region has logged. If that is news, this region logs it too.
pub(super) fn merge(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    origin: Origin,
    definition: TopicDefinition,
) {
    let id = definition.validate().expect("only valid definitions are logged");
    let known = builder.state.catalogue.topics.get(&id);
    let is_confirmed = known.is_some_and(|topic| {
        let logged_by = if definition.options.is_deleted { topic.deleted_by } else { topic.logged_by };
        logged_by & bit(origin) != 0
    });
    let mut merged = known.map_or(definition.clone(), |topic| topic.definition.merged(&definition));
    if let Some(topic) = known {
        merged = merged.with_keys_placed_by(topic.definition.shards.min(definition.shards));
    }
    if known.is_none_or(|topic| topic.definition != merged) {
        if let Some(CatalogueEntry { definition: ours, .. }) = known.filter(|_| merged.options.raised_to == 0)
        {
            if ours.shards != merged.shards {
                reached!("two regions created one topic with different counts");
            }
            if ours.shards != merged.shards
                || merged.retention.has_conflict() && ours.retain() != merged.retain()
            {
                tracing::warn!(?ours, theirs = ?definition, ?merged, %origin, "another region's definition of a topic wins");
            }
        }
        if needs_fence(known.map(|it| &it.definition), &merged) {
            builder.open_fence(ctx, Epoch(0));
        }
        log(ctx, builder, merged);
    }
    if !is_confirmed {
        change(ctx, builder, CatalogueChange::Logged(origin, definition));
    }
}

/// Logs the rival counts of shards that an older release left out of the log.
pub(super) fn log_former_counts(ctx: &NodeContext, builder: &mut RecordBuilder) {
    for (id, definition) in legacy::unlogged_counts(&builder.state.catalogue) {
        log(ctx, builder, definition);
        let moduli = builder.state.catalogue.topics[&id].key_moduli.clone();
        change(ctx, builder, CatalogueChange::KeyModuli(id, moduli));
    }
}

/// Lengthens the groups' logs that an older release left shorter than their topics.
pub(super) fn lengthen_stored_group_logs(ctx: &NodeContext, builder: &mut RecordBuilder) {
    for lengthened in builder.state.catalogue.all_lengthened_group_logs() {
        tracing::info!(name = lengthened.name, retain = %lengthened.retain(), "lengthening a stored group's log");
        log(ctx, builder, lengthened);
    }
}

/// Folds in another region's setting for a topic, if this one knows the topic.
pub(super) fn merge_retention(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    topic: TopicId,
    retention: TopicRetention,
) {
    let Some(CatalogueEntry { definition: ours, .. }) = builder.state.catalogue.topics.get(&topic) else {
        return;
    };
    let merged = ours.merged(&TopicDefinition { retention, ..ours.clone() });
    if merged != *ours {
        tracing::info!(name = merged.name, retain = %merged.retain(), "taking a topic's retention ahead of another region's log");
        log(ctx, builder, merged);
    }
}

/// A new region never gets what was trimmed before it joined, so every topic is logged again for it.
pub(super) fn log_for_new_regions(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let Catalogue { topics, logged_for, .. } = &builder.state.catalogue;
    if !topics.is_empty() && *logged_for < regions(&ctx.setup.cluster) {
        let with_first_counts =
            |topic: &CatalogueEntry| topic.definition.clone().with_first_moduli(&topic.key_moduli);
        for definition in Vec::from_iter(topics.values().map(with_first_counts)) {
            builder.write_definition(ctx.now, &definition);
        }
        change(ctx, builder, CatalogueChange::LoggedFor(regions(&ctx.setup.cluster)));
    }
}

pub(super) fn log(ctx: &NodeContext, builder: &mut RecordBuilder, definition: TopicDefinition) {
    if builder.state.catalogue.topics.is_empty() {
        change(ctx, builder, CatalogueChange::LoggedFor(regions(&ctx.setup.cluster)));
    }
    let topic = definition.validate().expect("only valid definitions are logged");
    announce(ctx, builder, &definition);
    let before = builder.state.catalogue.topics.get(&topic).map(|it| it.definition.retain());
    if let Some(before) = before.filter(|before| *before != definition.retain()) {
        builder.on_commit_for_region(RegionAction::SendHorizons);
        if matches!(before, Retain::For(_))
            || before == Retain::Default && builder.state.settings.has_retention()
        {
            builder.on_commit_for_region(RegionAction::OutwaitLeases(Some(topic)));
        }
    }
    let TopicOptions { incarnation, is_deleted, .. } = definition.options;
    let is_recreation =
        incarnation > 0 && !is_deleted && !builder.state.catalogue.topics.contains_key(&topic);
    // The name's keys move to other lanes, so named writers must count their numbers apart from here on (D7).
    if is_recreation {
        builder.open_fence(ctx, Epoch(0));
    }
    builder.write_definition(ctx.now, &definition);
    change(ctx, builder, CatalogueChange::Logged(ctx.setup.origin, definition));
    if is_recreation {
        change(ctx, builder, CatalogueChange::Recreated(topic, builder.fence()));
    }
    for lengthened in builder.state.catalogue.lengthened_group_logs(topic, before) {
        tracing::info!(name = lengthened.name, retain = %lengthened.retain(), "lengthening a group's log");
        log(ctx, builder, lengthened);
    }
}

/// Has the lanes told of the topic's shards, unless those may take no entry yet.
pub(super) fn announce(ctx: &NodeContext, builder: &mut RecordBuilder, definition: &TopicDefinition) {
    if builder.state.catalogue.may_announce(ctx, definition) {
        let topic = definition.validate().expect("only valid definitions are logged");
        builder.on_commit_for_region(RegionAction::SendShardCount(topic));
    }
}

pub(super) fn change(ctx: &NodeContext, builder: &mut RecordBuilder, change: CatalogueChange) {
    builder.change(ctx, Change::Catalogue(Box::new(change)));
}

fn regions(cluster: &Cluster) -> u8 {
    cluster.regions.len() as u8
}

/// Whether every region has logged the topic, or if it is deleted, its deletion.
fn is_settled(ctx: &NodeContext, topic: &CatalogueEntry) -> bool {
    // A region that has only just been retired may have a definition on its way, or in a survivor's copy.
    let awaited = ctx.setup.cluster.origins().filter(|origin| !RemoteRegions::is_written_off(ctx, *origin));
    let everyone = awaited.fold(0, |bits, origin| bits | bit(origin));
    everyone & if topic.is_deleted() { topic.deleted_by } else { topic.logged_by } == everyone
}

impl RecordBuilder {
    pub(super) fn answer_lookup(&self, ctx: &NodeContext, id: u64, topic: TopicId) -> Response {
        self.state.catalogue.answer(ctx, id, (self.clock.newest(), self.fence()), topic, 1)
    }
}

impl Catalogue {
    /// A new shard takes no entry until every reader would meet the fence first (K4), nor while its topic may be one that
    /// was deleted before the region existed (K5).
    pub fn may_announce(&self, ctx: &NodeContext, topic: &TopicDefinition) -> bool {
        !topic.is_being_raised_in(ctx.setup.origin) && (topic.options.is_deleted || !self.is_joining(ctx))
    }

    /// `clock` and `fence` are the lane's as of this state.
    pub fn answer(
        &self,
        ctx: &NodeContext,
        id: u64,
        (clock, fence): (Stamp, Epoch),
        from: TopicId,
        limit: u32,
    ) -> Response {
        let listing = |topic: &CatalogueEntry| TopicListing {
            definition: topic.definition.clone(),
            first_shards: topic.first_shards,
            fence,
            recreated_in: topic.recreated_in,
            key_modulus: topic.key_moduli.get(&ctx.setup.origin).copied().unwrap_or(0),
            key_moduli: topic.key_moduli.clone(),
            settled_among: if is_settled(ctx, topic) { regions(&ctx.setup.cluster) } else { 0 },
        };
        let topics = if limit == 1 {
            // A lookup is given its topic, and the last of that name.
            let latest = self.latest(from).filter(|(latest, _)| *latest != from).map(|(_, topic)| topic);
            self.topics.get(&from).into_iter().chain(latest).map(listing).collect()
        } else {
            self.topics
                .range(from..)
                .take(limit.min(TOPICS_PER_PAGE) as usize)
                .map(|it| listing(it.1))
                .collect()
        };
        Response::Topics { id, clock, topics }
    }
}
