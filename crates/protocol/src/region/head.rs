//! What only the epoch lane does, for its whole region: it opens epochs, and keeps the topics and the settings.
//!
//! All of that is state in the epoch lane's log. That lane has an ordinary [`Head`], whose draft this module writes to. So
//! it fails over as any lane does, and every answer waits for a commit (R9).

use std::ops::RangeBounds;

use sennit_storage::{Answer, Ticket};
use sennit_wire::{
    Anchor, Epoch, Lane, Origin, Position, Principal, Refusal, Request, Response, Time, TopicId,
};

use crate::context::NodeContext;
use crate::lane::head::{Head, send_to_region};
use crate::lane::log::{Log, RegionAction, doubt_catalogue};
use crate::lane::replica::{Replica, WhileHead};
use crate::messages::{ConnectionId, HeadMessage, LaneTopics, Room};
use crate::region::deletions::{DeletionFence, TopicNotice};
use crate::region::epoch::{
    EpochAdvancer, OldLeases, ask_lanes, change_topic, claim_name, create_topic, delete_topic, loosen_keys,
    regain_topics, resize_topic, send_catalogued, send_retentions,
};
use crate::region::settings::{mark_bucket, set_settings};
use crate::state::{RaisedTopic, ShardCount};
use crate::timeouts::TRIM_INTERVAL;

/// Every node has one, which works while that node heads the epoch lane. `lane` is always its replica of that lane.
#[derive(Default)]
pub(crate) struct Region {
    head: WhileHead<RegionHead>,
    /// A change of some topic's retention has been committed, and the lanes have yet to be told.
    are_horizons_due: bool,
    pub notice: TopicNotice,
}

struct RegionHead {
    epochs: EpochAdvancer,
    old_leases: OldLeases,
    deletions: DeletionFence,
    /// The newest committed epoch that it has told the lanes of, or that it inherited.
    announced: Epoch,
    /// It opened at a fork, and has not suspended retention for that.
    may_have_lost_policy: bool,
}

impl Region {
    fn head<'a>(
        &'a mut self,
        ctx: &NodeContext,
        lane: &'a mut Replica,
    ) -> Option<(&'a mut RegionHead, &'a mut Head, &'a Log)> {
        self.head.get(lane, |head| RegionHead {
            epochs: EpochAdvancer::new(ctx, head.draft().layout()),
            old_leases: OldLeases::new(&head.draft().state),
            deletions: DeletionFence::default(),
            announced: ctx.tip(ctx.setup.layout.epoch_lane()).clock.epoch(),
            may_have_lost_policy: head.opening().is_fork && !head.opening().is_overruled,
        })
    }

    /// A request that changes a topic, the settings or a name's owner.
    pub fn handle_request(
        &mut self,
        ctx: &mut NodeContext,
        lane: &mut Replica,
        from: ConnectionId,
        principal: Principal,
        request: Request,
    ) {
        let retry = Response::Retry { lane: ctx.setup.layout.epoch_lane() };
        if let Request::DeleteTopic { topic, .. } = request
            && let Some((region, head, log)) = self.head(ctx, lane)
            && let catalogue = &head.draft().state.catalogue
            && catalogue.topics.get(&topic).is_some_and(|it| it.is_deleted())
            && !region.deletions.lanes_behind(ctx, catalogue).is_empty()
        {
            region.deletions.query(ctx, &log.state.catalogue);
            return ctx.respond(from, retry);
        }
        // A region that has lost entries can promise nothing.
        let Some((head, _)) = lane.head().filter(|(head, _)| !ctx.is_rolled_back() && head.has_room(ctx))
        else {
            return ctx.respond(from, retry);
        };
        let is_about_settings = matches!(request, Request::SetSettings { .. } | Request::MarkBucket { .. });
        if head.draft().state.catalogue.is_incomplete(ctx) && !is_about_settings {
            return ctx.respond(from, retry);
        }
        match carry_out(ctx, head, from, principal, request) {
            Some(answer) => head.builder().on_commit_for_region(answer),
            None => ctx.respond(from, retry),
        }
    }

    pub fn add_origin(&mut self, ctx: &NodeContext, lane: &mut Replica, origin: Origin) {
        if let Some((region, ..)) = self.head(ctx, lane) {
            region.epochs.add_origin(origin);
        }
    }

    /// A client's barrier needs an epoch after this one.
    pub fn open_epoch(&mut self, ctx: &NodeContext, lane: &mut Replica, after: Epoch) {
        if let Some((region, head, _)) = self.head(ctx, lane)
            && head.draft().clock.epoch() == after
        {
            region.epochs.want_epoch();
        }
    }

    /// Looks at each message for the epoch lane, before its head or its retention does.
    pub fn handle(&mut self, ctx: &mut NodeContext, lane: &mut Replica, message: &HeadMessage) {
        let Some((region, head, log)) = self.head(ctx, lane) else { return };
        match *message {
            HeadMessage::Opened(lane) => send_shard_counts(ctx, log, lane, ..),
            HeadMessage::Deleted(lane, shards) => {
                region.deletions.handle_answer(ctx, &log.state.catalogue, lane, shards)
            }
            HeadMessage::KnownTopics(lane, ref topics) => regain_topics(ctx, head.builder(), lane, topics),
            HeadMessage::TopicQuery(lane, topic) => send_shard_counts(ctx, log, lane, topic..=topic),
            HeadMessage::ShardQuery { .. } if log.state.catalogue.is_incomplete(ctx) => {}
            HeadMessage::ShardQuery { region, lane, shard, asked } => {
                let listing = shard.topic().and_then(|topic| head.draft().state.catalogue.topics.get(&topic));
                // A deposed head may lack the newest topics, so a denial waits for a commit.
                if listing.is_none_or(|it| shard.number() >= it.definition.shards) && head.has_room(ctx) {
                    head.builder()
                        .on_commit_for_region(RegionAction::SendShardUnknown(region, lane, shard, asked));
                }
            }
            HeadMessage::Progress(lane, ref progress) => {
                region.detect_lost_epochs(ctx, head, progress.epoch);
                let position = Position { generation: progress.generation, index: progress.index };
                ctx.hear_of_commit(Anchor { lane, position });
                let has_missed_an_epoch = region.epochs.handle_progress(ctx, lane, progress);
                if has_missed_an_epoch {
                    head.send_clock_update(ctx, log, lane, progress.admissions);
                }
            }
            HeadMessage::Usage(_, ref usage) => {
                region.detect_lost_epochs(ctx, head, Epoch(usage.closed.0.saturating_add(1)))
            }
            // One that is recovering or deposed may lack the newest topics.
            HeadMessage::CatalogueQuery(..) | HeadMessage::RetentionsQuery(..)
                if !head.is_committing(ctx) => {}
            HeadMessage::CatalogueQuery(region, asked) => send_catalogued(ctx, region, asked),
            HeadMessage::RetentionsQuery(region, asked) => send_retentions(ctx, log, region, asked),
            HeadMessage::Retentions { region: from, asked, ref topics } => {
                region.epochs.handle_retentions(ctx, head.builder(), (from, asked), topics.clone())
            }
            HeadMessage::Catalogued { region: from, asked, newest_definition } => {
                region.epochs.handle_catalogued(from, asked, newest_definition)
            }
            _ => {}
        }
    }

    pub fn handle_answer(
        &mut self,
        ctx: &mut NodeContext,
        lane: &mut Replica,
        origin: Origin,
        ticket: Ticket,
        answer: Answer,
    ) {
        if let Some((region, ..)) = self.head(ctx, lane) {
            region.epochs.handle_answer(ctx, origin, ticket, answer);
        }
    }

    /// Does what waited for the head's latest commits, opens an epoch if one is due, and tells every lane of one that has
    /// just been committed.
    pub fn advance(&mut self, ctx: &mut NodeContext, lane: &mut Replica) {
        let Some((region, head, log)) = self.head(ctx, lane) else { return };
        let actions = head.take_region_actions();
        let are_horizons_due = actions.iter().any(|action| matches!(action, RegionAction::SendHorizons));
        for action in actions {
            region.run(ctx, log, action);
        }
        if head.is_active(ctx) {
            region.advance_epochs(ctx, head, log);
        }
        self.are_horizons_due |= are_horizons_due;
    }

    pub fn take_are_horizons_due(&mut self) -> bool {
        std::mem::take(&mut self.are_horizons_due)
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, lane: &mut Replica) {
        if let Some((region, head, log)) = self.head(ctx, lane)
            && head.is_active(ctx)
        {
            region.old_leases.tick(ctx);
            region.epochs.tick(ctx, head.draft());
            if ctx.is_period_start(TRIM_INTERVAL) {
                region.deletions.query(ctx, &log.state.catalogue);
                ask_lanes(ctx, head.draft());
                region.epochs.finish_raises_of_retired(ctx, head.builder());
                region.epochs.loose_periods.tick(ctx, head.builder());
            }
        }
    }

    pub fn epoch_advancer(&mut self, head: &Head) -> Option<&mut EpochAdvancer> {
        Some(&mut self.head.of_mut(head)?.epochs)
    }

    pub fn wake_at(&self, lane: &Replica) -> Time {
        let head = lane.as_head().filter(|head| !head.has_records_in_flight());
        head.and_then(|head| self.head.of(head)).map_or(Time::NEVER, |region| region.epochs.wake_at())
    }

    /// What holds up the entries of `origin`, if any wait to be admitted.
    pub fn why_not_admitted(&self, ctx: &NodeContext, lane: &Replica, origin: Origin) -> Option<String> {
        let head = lane.as_head()?;
        self.head.of(head)?.epochs.why_not_admitted(ctx, head.draft(), origin)
    }
}

impl RegionHead {
    /// T9: if a lane is in an epoch that the epoch lane has not opened, all of the latter's disks have gone back in time.
    fn detect_lost_epochs(&mut self, ctx: &NodeContext, head: &mut Head, theirs: Epoch) {
        if self.may_have_lost_policy && theirs > head.draft().clock.epoch() {
            self.may_have_lost_policy = false;
            doubt_catalogue(ctx, head.builder());
        }
    }

    fn advance_epochs(&mut self, ctx: &mut NodeContext, head: &mut Head, log: &Log) {
        let may_open = ctx.flow.interval.is_start() && !head.has_records_in_flight();
        let has_opened = may_open && self.epochs.advance(ctx, head.builder());
        if has_opened {
            head.send_draft(ctx);
        }
        let committed = ctx.tip(log.lane).clock.epoch();
        if committed > self.announced {
            self.announced = committed;
            for lane in ctx.setup.layout.data_lanes() {
                head.send_clock_update(ctx, log, lane, log.state.admissions.count().saturating_sub(2));
            }
        }
    }

    fn run(&mut self, ctx: &mut NodeContext, log: &Log, action: RegionAction) {
        match action {
            RegionAction::Respond(to, response) if self.old_leases.is_answering(to, &response) => {}
            RegionAction::Respond(to, response) => ctx.respond(to, response),
            RegionAction::SendShardCount(topic) => {
                for lane in ctx.setup.layout.data_lanes() {
                    send_shard_counts(ctx, log, lane, topic..=topic);
                }
            }
            // Retention does that.
            RegionAction::SendHorizons => {}
            RegionAction::OutwaitLeases(subject) => self.old_leases.begin(ctx.now, subject),
            RegionAction::ConfirmRetention(subject, to, response) => {
                self.old_leases.respond(ctx, log.lane, subject, to, response)
            }
            RegionAction::SendShardUnknown(to, lane, shard, asked) => {
                let region = ctx.setup.origin;
                send_to_region(ctx, to, lane, HeadMessage::ShardUnknown { region, shard, asked })
            }
        }
    }
}

/// Puts a request's changes into the draft, and returns its answer. There is none if the client should ask again.
fn carry_out(
    ctx: &mut NodeContext,
    head: &mut Head,
    from: ConnectionId,
    principal: Principal,
    request: Request,
) -> Option<RegionAction> {
    let respond = |id, answer: Result<Response, Refusal>| {
        RegionAction::Respond(from, answer.unwrap_or_else(|refusal| Response::Refused { id, refusal }))
    };
    let (room, builder) = (head.disk_room(ctx), head.builder());
    Some(match request {
        Request::CreateTopic { id, topic } => {
            respond(id, create_topic(ctx, builder, id, principal, &topic, room))
        }
        Request::ChangeTopic { id, topic, digest, change } => {
            let answer = change_topic(ctx, builder, id, topic, digest, &change);
            let present = builder.state.catalogue.topics.get(&topic).map(|it| it.definition.retain());
            match answer {
                Ok(answer) if digest.is_some() && present.is_some() && present == change.retain => {
                    RegionAction::ConfirmRetention(Some(topic), from, answer)
                }
                answer => respond(id, answer),
            }
        }
        Request::DeleteTopic { id, topic } => {
            RegionAction::Respond(from, delete_topic(ctx, builder, id, topic))
        }
        Request::ResizeTopic { id, topic, shards } => {
            respond(id, resize_topic(ctx, builder, id, (topic, shards), room != Room::Any))
        }
        Request::LoosenKeys { id, shard, stride } => {
            respond(id, loosen_keys(ctx, builder, id, shard, stride))
        }
        Request::SetSettings { id, settings, is_bucket_copied } => {
            // Revision 0 only asks what they are.
            let revision = settings.revision;
            let answer = set_settings(ctx, builder, id, *settings, is_bucket_copied)?;
            if revision > 0 && revision == builder.state.settings.revision {
                RegionAction::ConfirmRetention(None, from, answer)
            } else {
                RegionAction::Respond(from, answer)
            }
        }
        Request::ClaimName { id, name, reach, takeover, overrules } => {
            respond(id, claim_name(ctx, builder, id, (principal, name), reach, takeover, overrules))
        }
        Request::MarkBucket { id } => RegionAction::Respond(from, mark_bucket(ctx, builder, id)),
        _ => return None,
    })
}

fn send_shard_counts(ctx: &mut NodeContext, log: &Log, to: Lane, topics: impl RangeBounds<TopicId>) {
    let topics = log
        .state
        .catalogue
        .topics
        .range(topics)
        .filter(|(_, it)| log.state.catalogue.may_announce(ctx, &it.definition));
    let mut news = LaneTopics::default();
    for (&id, topic) in topics {
        news.counts.push((id, ShardCount::for_lanes(&topic.definition).0));
        if topic.definition.options.raised_to > 0 && !topic.is_deleted() {
            news.raised.push((
                id,
                RaisedTopic { first_shards: topic.first_shards, definition: topic.definition.clone() },
            ));
        }
    }
    if !news.counts.is_empty() {
        ctx.send_to_head(to, HeadMessage::ShardCounts(news));
    }
}
