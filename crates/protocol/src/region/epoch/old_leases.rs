//! A longer retention is acknowledged only once no lane can still delete under the old one (T9).
//!
//! A lane that misses the change keeps its horizons until their lease ends. So the epoch lane's head holds the answer
//! for that long after the commit.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, Response, Time, TopicId};

use crate::context::NodeContext;
use crate::messages::ConnectionId;
use crate::state::LaneState;
use crate::timeouts::{HORIZONS_LEASE, LANE_STALL_TIMEOUT, TRIM_INTERVAL};

/// A little more than the lease, since clocks drift.
const WAIT: Duration = HORIZONS_LEASE.saturating_add(TRIM_INTERVAL);
/// Further clients are told to ask again.
const MAX_HELD: usize = 4096;

/// Whose retention: a topic's, or with none the region's.
type Subject = Option<TopicId>;

#[derive(Debug, Default)]
pub(crate) struct OldLeases {
    /// An earlier head may have committed a change, and this one has yet to start waiting for it.
    is_inherited: bool,
    /// When nothing can be deleted under an earlier retention any more.
    ends: BTreeMap<Subject, Time>,
    held: Vec<(Time, ConnectionId, Response)>,
}

impl OldLeases {
    pub fn new(state: &LaneState) -> Self {
        let mut retentions = state.catalogue.topics.values().map(|it| &it.definition.retention);
        Self {
            is_inherited: state.settings.revision > 1 || retentions.any(|it| it.revision() > 0),
            ..Self::default()
        }
    }

    /// For a change that has just been committed.
    pub fn begin(&mut self, now: Time, subject: Subject) {
        self.inherit(now);
        let end = self.ends.entry(subject).or_insert(now);
        *end = (now + WAIT).max(*end);
    }

    /// The head before this one sends horizons until it finds that it is stalled.
    fn inherit(&mut self, now: Time) {
        if std::mem::take(&mut self.is_inherited) {
            self.ends.insert(None, now + LANE_STALL_TIMEOUT + WAIT);
        }
    }

    /// Sends a committed answer, now or later. A topic may have had the region's retention, so it waits for that too.
    pub fn respond(
        &mut self,
        ctx: &mut NodeContext,
        lane: Lane,
        subject: Subject,
        to: ConnectionId,
        response: Response,
    ) {
        self.inherit(ctx.now);
        if self.is_answering(to, &response) {
            return;
        }
        match self.ends.get(&None).max(self.ends.get(&subject)).filter(|end| ctx.now < **end) {
            None => ctx.respond(to, response),
            Some(end) if self.held.len() < MAX_HELD => self.held.push((*end, to, response)),
            Some(_) => ctx.respond(to, Response::Retry { lane }),
        }
    }

    /// Whether this answers a repeat of a request whose first answer is held. It must not overtake that: it may show a
    /// later change, which the client would take for a sign that its own was never made.
    pub fn is_answering(&self, to: ConnectionId, response: &Response) -> bool {
        let id = |response: &Response| match response {
            Response::Topics { id, .. } | Response::Settings { id, .. } => Some(*id),
            _ => None,
        };
        id(response).is_some_and(|it| self.held.iter().any(|held| held.1 == to && id(&held.2) == Some(it)))
    }

    /// Only for a head that has committed a record as such.
    pub fn tick(&mut self, ctx: &mut NodeContext) {
        let now = ctx.now;
        self.inherit(now);
        self.ends.retain(|_, end| now < *end);
        for (_, to, response) in self.held.extract_if(.., |(end, ..)| *end <= now) {
            ctx.respond(to, response);
        }
    }
}
