//! What a member keeps for a node that is [prefetching](super::prefetch) its lane: the records since the state that it
//! sent, without their entries. It also measures the state, so that the controller knows which lanes need a prefetch.

use std::collections::VecDeque;

use sennit_wire::{Encoder, Index, Malformed, Record, STORE_FORMAT, Summary, Time, Wire};

use crate::context::NodeContext;
use crate::state::{Change, LaneState};
use crate::timeouts::{RECENT_CHANGES_TIMEOUT, STATE_MEASURE_INTERVAL};

/// Changes are kept up to the size of the state, or this if it is more. Beyond that, the state is cheaper to send.
const MIN_KEPT_BYTES: usize = 4 << 20;

#[derive(Debug, Default)]
pub(crate) struct RecentChanges {
    /// Consecutive, and ending at the tip.
    records: VecDeque<Record>,
    bytes: usize,
    /// When some node last asked for them to be kept, if one lately has.
    wanted_at: Option<Time>,
    state_bytes: usize,
    /// The size of the changes since the state was measured.
    unmeasured_bytes: usize,
    measure_at: Time,
}

/// A record that changes a state as this one does. Of its entries, it has only those that a decision needs.
fn outline(record: &Record) -> Result<Record, Malformed> {
    let (bare, mut changes) = (record.without_entries(), Encoder::default());
    let mut summary = None;
    for change in Change::all_in(&bare) {
        match change? {
            Change::Agreements(batch) => {
                let batch = batch.detached_from(record)?;
                // With no summary, its decisions would be taken for an older release's.
                summary = batch.has_decision().then(Summary::blank);
                Change::Agreements(batch).encode(&mut changes)
            }
            change => changes.at_version(STORE_FORMAT, |out| change.encode(out)),
        }
    }
    let chunks = Vec::from_iter(bare.chunks().map(|chunk| chunk.parts()));
    let changes = [&summary.unwrap_or_default()[..], &changes.take_bytes()].concat();
    Ok(Record::assemble(record.header().clone(), &changes, &chunks))
}

impl RecentChanges {
    /// For a state that has just been decoded from so many bytes.
    pub fn new(state_bytes: usize) -> Self {
        Self { state_bytes, ..Self::default() }
    }

    pub fn keep(&mut self, now: Time) {
        self.wanted_at = Some(now);
    }

    /// Takes each record as it is applied to the state.
    pub fn push(&mut self, record: &Record) {
        self.unmeasured_bytes += record.changes().len();
        if self.wanted_at.is_none() {
            return;
        }
        let record = outline(record).expect("a head writes only valid changes");
        self.bytes += record.bytes().len();
        self.records.push_back(record);
        while self.bytes > self.state_bytes.max(MIN_KEPT_BYTES) {
            self.bytes -= self.records.pop_front().map_or(0, |oldest| oldest.bytes().len());
        }
    }

    /// Every record after this one, or else none.
    pub fn after(&self, index: Index) -> impl Iterator<Item = &Record> {
        self.records.iter().skip_while(move |record| record.index() != index + 1)
    }

    pub fn is_state_large(&self, ctx: &NodeContext) -> bool {
        self.state_bytes > ctx.setup.tuning.large_state_bytes
    }

    pub fn tick(&mut self, ctx: &NodeContext, state: &LaneState) {
        if self.wanted_at.is_some_and(|at| ctx.now - at >= RECENT_CHANGES_TIMEOUT) {
            (self.records, self.bytes, self.wanted_at) = Default::default();
        }
        // Encoding copies none of the pages, which are most of a large state.
        if ctx.now >= self.measure_at && self.unmeasured_bytes > ctx.setup.tuning.large_state_bytes / 8 {
            self.state_bytes = state.to_versioned_rope(ctx.store.version()).len();
            (self.unmeasured_bytes, self.measure_at) = (0, ctx.now + STATE_MEASURE_INTERVAL);
        }
    }
}
