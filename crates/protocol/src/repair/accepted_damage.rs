//! O16: going on without local records that every disk damaged before any region or bucket had them.
//!
//! On an operator's order, each member that has found them lost stores [gap records](super::gap) in their place. Those are
//! then repaired, shipped and uploaded like any others, so nothing else needs to remember the order.

use std::collections::BTreeMap;

use sennit_storage::Answer;
use sennit_wire::{Damage, Lane};

use super::gap::GapFiller;
use crate::context::{NodeContext, ReadWaiter, damage_at};
use crate::lane::replica::Replica;

/// An order that cannot be carried out at once is dropped, since the operator repeats it.
#[derive(Default)]
pub(crate) struct AcceptedDamage {
    /// For each lane, the filler that waits for a record next to its loss.
    reading: BTreeMap<Lane, GapFiller>,
    /// For each lane, the last order that was carried out.
    filled: BTreeMap<Lane, Damage>,
}

impl AcceptedDamage {
    pub fn accept(&mut self, ctx: &mut NodeContext, replicas: &mut [Replica], loss: Damage) {
        let Damage { stream, first, last } = loss;
        let Some(replica) = replicas.get_mut(usize::from(stream.lane.0)) else { return };
        if stream.origin != ctx.setup.origin || damage_at(ctx, stream, first) != Some(loss) {
            return;
        }
        if last >= ctx.tip(stream.lane).position.index {
            // A gap record is made from the record after it, which an idle lane would never write.
            if let Some(builder) = replica.head().and_then(|(head, _)| head.builder_if_active(ctx)) {
                builder.prove_leadership();
            }
        } else if !self.reading.contains_key(&stream.lane) {
            self.read_and_fill(ctx, replica, GapFiller::new(&ctx.store, loss));
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, replica: &Replica, answer: Answer) {
        let Some(mut filler) = self.reading.remove(&replica.log().lane) else { return };
        if filler.take(ctx, answer) {
            self.read_and_fill(ctx, replica, filler);
        }
    }

    pub fn last_filled(&self, lane: Lane) -> Option<Damage> {
        self.filled.get(&lane).copied()
    }

    fn read_and_fill(&mut self, ctx: &mut NodeContext, replica: &Replica, mut filler: GapFiller) {
        let loss @ Damage { stream, first, last } = filler.loss;
        while let Some(query) = filler.query() {
            let answer = match ctx.find(query, ReadWaiter::AcceptedDamage(stream.lane)) {
                Ok(answer) => answer,
                Err(_) => {
                    self.reading.insert(stream.lane, filler);
                    return;
                }
            };
            if !filler.take(ctx, answer) {
                return;
            }
        }
        // A copy may have turned up meanwhile. And only a member knows all of the lane's shards.
        if damage_at(ctx, stream, first) != Some(loss) || !replica.serves_reads() {
            return;
        }
        tracing::warn!(lane = %stream.lane, first, last, "an operator accepts the loss of these records");
        let mut next = first;
        while next <= last {
            let Some(records) = filler.fill(ctx, &replica.log().state, next) else { return };
            for record in records {
                next = record.index() + 1;
                ctx.store.add(record);
            }
        }
        ctx.known.ranges.is_stale = true;
        self.filled.insert(stream.lane, loss);
    }
}
