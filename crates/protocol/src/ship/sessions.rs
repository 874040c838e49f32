//! The sessions that a node receives on. Each lasts while it has feeds, its source answers, and its path stays the same.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{CopyWait, NodeId};

use super::inflow::{Demand, Inflow};
use super::shared_credit::max_windows;
use super::slow_paths::SlowPaths;
use super::sources::is_old;
use crate::context::{NodeContext, Stock};
use crate::diagnostics::DIAGNOSTICS;
use crate::flow::THIN_BYTES_PER_S;
use crate::messages::SessionKey;
use crate::pull::MirrorReceiver;
use crate::timeouts::PULL_INTERVAL;

#[derive(Default)]
pub(super) struct Sessions {
    pub inflows: BTreeMap<SessionKey, Inflow>,
    pub slow_paths: SlowPaths,
    /// The nodes whose links have opened since the last tick.
    pub opened: BTreeSet<NodeId>,
    /// What each source delivered while its streams last kept up.
    live_bytes_per_s: BTreeMap<NodeId, f64>,
}

impl Sessions {
    pub fn tick(&mut self, ctx: &mut NodeContext, mut receivers: Vec<&mut MirrorReceiver>) {
        receivers.sort_by_key(|receiver| receiver.session());
        let mut ended = std::mem::take(&mut self.inflows);
        for feeds in receivers.chunk_by_mut(|one, other| one.session() == other.session()) {
            let key = feeds[0].session();
            let inflow = self.renew(ctx, ended.remove(&key), feeds);
            self.inflows.insert(key, inflow);
        }

        let fastest = self.inflows.values().map(|it| it.link_bytes_per_s).fold(0.0, f64::max);
        // Jitter can spread a small burst, but cannot hide a steady flow.
        let steady: f64 = self.inflows.values().map(|it| it.bytes_per_s).sum();
        ctx.flow.scheduler.is_link_thin = fastest > 0.0 && fastest.max(steady) < THIN_BYTES_PER_S;
        let backlogs = self.inflows.values().map(Inflow::backlog_bytes);
        ctx.flow.scheduler.inbound_backlog_bytes = backlogs.fold(0, u64::saturating_add);
        let claims = Vec::from_iter(self.inflows.values().map(Inflow::claim));
        for ((key, inflow), max_bytes) in self.inflows.iter_mut().zip(max_windows(&claims)) {
            let is_due = ctx.is_period_start(PULL_INTERVAL) || self.opened.contains(&key.node);
            inflow.tick(ctx, *key, max_bytes, is_due);
        }
        self.opened.clear();
        self.slow_paths.tick(ctx, &self.inflows);
    }

    /// The session for these feeds, which is the one that they had if that can go on.
    fn renew(
        &mut self,
        ctx: &mut NodeContext,
        mut inflow: Option<Inflow>,
        feeds: &mut [&mut MirrorReceiver],
    ) -> Inflow {
        let (key, region, demand) = (feeds[0].session(), feeds[0].source.0, demand_of(ctx, feeds));
        let relays = ctx.known.regions.paths.relays_to(ctx.now, key.node);
        let has_new_path =
            inflow.as_ref().zip(relays).is_some_and(|(inflow, relays)| inflow.relays != relays);
        if has_new_path {
            inflow = None;
            feeds.iter_mut().for_each(|receiver| receiver.restart(ctx));
        } else if self.opened.contains(&key.node) {
            feeds.iter().for_each(|receiver| receiver.pull(ctx));
        }
        let live_bytes_per_s = self.live_bytes_per_s.entry(key.node).or_default();
        let inflow = inflow.filter(|it| !it.is_silent(ctx, key));
        let mut inflow = inflow.unwrap_or_else(|| Inflow::new(ctx, key, region, demand, *live_bytes_per_s));
        if !demand.is_old
            && !key.is_backfill
            && feeds.iter().all(|it| it.silence(ctx.now) < PULL_INTERVAL / 2)
        {
            *live_bytes_per_s = inflow.bytes_per_s;
        }
        inflow.set_demand(ctx, demand);
        inflow.held_bytes = feeds.iter().map(|it| it.arrived_bytes).sum();
        inflow.is_news |= has_new_path;
        if inflow.is_news && inflow.bytes_per_s > 0.0 {
            inflow.is_news = false;
            let through = Vec::from_iter(inflow.relays.iter().flatten().map(|it| ctx.node_name(*it)));
            tracing::info!(target: DIAGNOSTICS, source = ctx.node_name(key.node), ?through, "pulling along a new path");
        }
        inflow
    }

    pub fn wait_of(&self, receiver: &MirrorReceiver) -> CopyWait {
        self.inflows.get(&receiver.session()).map(Inflow::wait).unwrap_or_default()
    }

    pub fn record_stored(&mut self, key: SessionKey, bytes: u64) {
        if let Some(inflow) = self.inflows.get_mut(&key) {
            inflow.held_bytes = inflow.held_bytes.saturating_sub(bytes);
        }
    }

    pub fn extend_credit(&mut self, ctx: &mut NodeContext) {
        for (key, inflow) in &mut self.inflows {
            inflow.extend_credit(ctx, *key);
        }
    }
}

fn demand_of(ctx: &NodeContext, feeds: &[&mut MirrorReceiver]) -> Demand {
    Demand {
        feeds: feeds.len() as u64,
        is_new: feeds.iter().all(|it| is_new(ctx, it)),
        is_old: feeds.iter().any(|it| is_old(ctx, it.feed.stream)),
        lateness: feeds.iter().map(|it| it.lateness(ctx.now)).max().unwrap_or_default(),
    }
}

/// Whether the copy is empty, and its source says that the stream has only just begun.
fn is_new(ctx: &NodeContext, receiver: &MirrorReceiver) -> bool {
    let stock = ctx.known.regions.paths.stock(ctx.now, receiver.source.1, receiver.feed.stream);
    receiver.next == 1 && matches!(stock, Stock::Has(offer) if offer.is_new())
}
