//! Logs what has stopped making progress, and why: a lane, the copying of a region, or its admission.
//!
//! Each part describes its own trouble when it is asked, and this module keeps the log short. A stall gets a line when
//! two checks in a row have seen it, another every [`STALL_REPEAT_INTERVAL`], and one when it ends.

use std::collections::BTreeMap;

use sennit_wire::{Lane, Origin, Time};

use super::{Server, epoch_lane};
use crate::context::NodeContext;
use crate::diagnostics::DIAGNOSTICS;
use crate::timeouts::STALL_REPEAT_INTERVAL;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Lane(Lane),
    /// All of this node's mirrors of the origin share a line, since a split stops them together.
    Copying(Origin),
    Admission(Origin),
}

#[derive(Default)]
pub(super) struct StallLog(BTreeMap<Subject, Stall>);

struct Stall {
    since: Time,
    /// How far the subject had got. A stall lasts only while this stays the same.
    progress: u64,
    logged_at: Option<Time>,
}

impl Server {
    pub(super) fn log_stalls(&mut self) {
        let (ctx, mut present) = (&self.ctx, BTreeMap::new());
        for replica in &self.replicas {
            let lane = replica.log().lane;
            present.extend(replica.stall(ctx).map(|reason| (Subject::Lane(lane), (0, reason))));
        }
        for origin in ctx.remote_origins().filter(|origin| !ctx.map.retired.contains(origin)) {
            present.extend(
                self.mirrors.stall(ctx, origin).map(|reason| (Subject::Copying(origin), (0, reason))),
            );
            let admitted = ctx.tip(ctx.setup.layout.epoch_lane()).deps[origin].0;
            let waiting = self.region.why_not_admitted(ctx, epoch_lane(ctx, &self.replicas), origin);
            present.extend(waiting.map(|reason| (Subject::Admission(origin), (admitted, reason))));
        }
        self.stalls.update(ctx, present);
    }
}

impl StallLog {
    fn update(&mut self, ctx: &NodeContext, present: BTreeMap<Subject, (u64, String)>) {
        let is_over = |subject: &Subject, stall: &mut Stall| {
            present.get(subject).is_none_or(|(progress, _)| *progress != stall.progress)
        };
        for (subject, stall) in self.0.extract_if(.., is_over).filter(|(_, stall)| stall.logged_at.is_some())
        {
            let (what, seconds) = (subject.describe(ctx), stall.seconds(ctx.now));
            tracing::info!(target: DIAGNOSTICS, what, seconds, "no longer stalled");
        }
        for (subject, (progress, reason)) in present {
            let stall = self.0.entry(subject).or_insert(Stall { since: ctx.now, progress, logged_at: None });
            if stall.since < ctx.now && stall.logged_at.is_none_or(|at| ctx.now - at >= STALL_REPEAT_INTERVAL)
            {
                stall.logged_at = Some(ctx.now);
                let (what, seconds) = (subject.describe(ctx), stall.seconds(ctx.now));
                tracing::warn!(target: DIAGNOSTICS, what, seconds, reason, "stalled");
            }
        }
    }
}

impl Stall {
    fn seconds(&self, now: Time) -> u64 {
        (now - self.since).as_secs_f64().round() as u64
    }
}

impl Subject {
    fn describe(self, ctx: &NodeContext) -> String {
        match self {
            Self::Lane(lane) => format!("lane {lane}"),
            Self::Copying(origin) => format!("copying from {}", ctx.region_name(origin)),
            Self::Admission(origin) => format!("admission of {}", ctx.region_name(origin)),
        }
    }
}
