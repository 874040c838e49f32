//! O15: before a lane commits an object, the region's other nodes look for it.
//!
//! An exact copy of a bucket answers as the original does, so no one node can tell which it has. But a new object is
//! in only one of the two. So nothing is committed, and therefore nothing evicted, to a bucket that the nodes do not share.
//!
//! ```text
//! head ──LookFor──▶ every node that is up
//! head ◀─Sighting─ each of them: if most find it and none misses it, the head commits it
//! ```

use std::collections::BTreeMap;

use sennit_storage::{BucketOutcome, Marker, Object, Ticket};
use sennit_wire::{NodeId, Stream, Time};

use super::send;
use crate::context::{NodeContext, RangeMap};
use crate::messages::{ArchiveMessage, Sighting};
use crate::timeouts::{SIGHTING_TIMEOUT, SURVEY_INTERVAL, UPLOAD_RETRY_INTERVAL};

/// The head's part, for one object.
#[derive(Default)]
pub(super) struct Poll {
    sightings: BTreeMap<NodeId, Sighting>,
    is_disputed: bool,
    ask_at: Time,
    /// Since when most nodes have found it.
    majority_since: Option<Time>,
}

pub(super) enum PollResult {
    Open,
    Shared,
    /// A node with the same marker lacks it.
    Disputed,
}

impl Poll {
    /// For an object that some node has missed. The head reads it again before it asks again.
    pub fn after_dispute() -> Self {
        Self { is_disputed: true, ..Self::default() }
    }

    /// Asks the nodes that have yet to find it.
    pub fn ask_if_due(&mut self, ctx: &mut NodeContext, stream: Stream, object: Object) {
        if ctx.now < self.ask_at {
            return;
        }
        self.ask_at = ctx.now + UPLOAD_RETRY_INTERVAL;
        let unsure = others(ctx).filter(|node| self.sightings.get(node) != Some(&Sighting::Found));
        for node in Vec::from_iter(unsure) {
            let (object, marker, is_disputed) = (Box::new(object), ctx.store.marker(), self.is_disputed);
            send(ctx, node, ArchiveMessage::LookFor { stream, object, marker, is_disputed });
        }
    }

    pub fn record(&mut self, node: NodeId, sighting: Sighting) {
        let known = self.sightings.entry(node).or_insert(sighting);
        *known = sighting.max(*known);
    }

    pub fn result(&mut self, ctx: &NodeContext) -> PollResult {
        if self.sightings.values().any(|it| *it == Sighting::Missing) {
            return PollResult::Disputed;
        }
        let finders =
            1 + others(ctx).filter(|node| self.sightings.get(node) == Some(&Sighting::Found)).count();
        if 2 * finders <= 1 + others(ctx).count() {
            return PollResult::Open;
        }
        let waited = ctx.now - *self.majority_since.get_or_insert(ctx.now);
        match waited >= SIGHTING_TIMEOUT || others(ctx).all(|node| self.sightings.contains_key(&node)) {
            true => PollResult::Shared,
            false => PollResult::Open,
        }
    }
}

fn others(ctx: &NodeContext) -> impl Iterator<Item = NodeId> {
    RangeMap::live(ctx).map(|(node, _)| node).filter(|node| *node != ctx.setup.me.node)
}

/// Every node's part.
#[derive(Default)]
pub(super) struct Witness {
    /// One for each stream at most, so a bucket that hangs gathers no jobs.
    running: BTreeMap<Stream, (Ticket, Question)>,
    /// When it last missed an object that a head had read both before and after an earlier miss.
    disagreed_at: Option<Time>,
}

pub(super) struct Question {
    pub head: NodeId,
    pub object: Box<Object>,
    pub marker: Marker,
    pub is_disputed: bool,
}

impl Witness {
    pub fn handle_question(&mut self, ctx: &mut NodeContext, stream: Stream, question: Question) {
        if !ctx.store.options().has_bucket || ctx.store.marker() != question.marker {
            question.answer(ctx, stream, Sighting::Unknown);
        } else {
            self.running
                .entry(stream)
                .or_insert_with(|| (ctx.store.find_object(stream, *question.object), question));
        }
    }

    /// Returns the object that it has found, if any.
    pub fn handle_outcome(
        &mut self,
        ctx: &mut NodeContext,
        ticket: Ticket,
        outcome: &BucketOutcome,
    ) -> Option<(Stream, Object)> {
        let (stream, (_, question)) =
            self.running.extract_if(.., |_, (awaited, _)| *awaited == ticket).next()?;
        let sighting = match outcome {
            BucketOutcome::Found(true) => Sighting::Found,
            BucketOutcome::Found(false) if ctx.store.marker() == question.marker => Sighting::Missing,
            _ => Sighting::Unknown,
        };
        if sighting == Sighting::Missing
            && question.is_disputed
            && self.disagreed_at.replace(ctx.now).is_none()
        {
            let head = ctx.node_name(question.head);
            tracing::error!(%head, "this node and a head see different buckets; one of them is a copy");
        }
        let found = (sighting == Sighting::Found).then_some((stream, *question.object));
        question.answer(ctx, stream, sighting);
        found
    }

    pub fn tick(&mut self, now: Time) {
        self.disagreed_at.take_if(|at| now - *at >= SURVEY_INTERVAL);
    }

    /// Whether it has lately seen another bucket than some head does.
    pub fn disagrees(&self) -> bool {
        self.disagreed_at.is_some()
    }
}

impl Question {
    fn answer(self, ctx: &mut NodeContext, stream: Stream, sighting: Sighting) {
        send(ctx, self.head, ArchiveMessage::Sighting { stream, object: self.object, sighting });
    }
}
