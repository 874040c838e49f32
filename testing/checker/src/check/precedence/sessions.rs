//! The order that sessions impose, which holds in every region: causality, and pipelining.

use rustc_hash::{FxHashMap, FxHashSet};

use super::Why;
use crate::Event;
use crate::check::cycle::Edge;
use crate::ledger::{Ledger, NEVER, NONE, Step};
use crate::{Promise, Report};

pub(super) struct Sessions<'a> {
    ledger: &'a Ledger,
    first_node: u32,
    /// How many states of knowledge the sessions pass on.
    states: usize,
    /// For each entry, the one that its session pipelined just before it on its shard.
    pipelined_after: Vec<u32>,
}

impl<'a> Sessions<'a> {
    /// Contexts and states are numbered from `first_node`.
    pub fn new(ledger: &'a Ledger, first_node: u32) -> Self {
        let states = ledger.sessions.iter().flat_map(|steps| spells(steps)).count();
        Self { ledger, first_node, states, pipelined_after: pipelines(ledger) }
    }

    pub fn end_of_nodes(&self) -> usize {
        self.first_node as usize + self.ledger.contexts.names.len() + self.states
    }

    pub fn edges(&self, visit: &mut impl FnMut(Edge<Why>)) {
        let ledger = self.ledger;
        let mut state = self.first_node + ledger.contexts.names.len() as u32;
        for (session, steps) in (0..).zip(&ledger.sessions) {
            let mut edge = |from, to| visit(Edge { from, to, why: Why::Session(session) });
            for (position, spell) in spells(steps).enumerate() {
                if position > 0 {
                    edge(state - 1, state);
                }
                for step in spell {
                    match *step {
                        Step::Got(entry) => edge(entry, state),
                        Step::Imported(context) => edge(self.first_node + context, state),
                        Step::Exported(context) => edge(state, self.first_node + context),
                        Step::Began(entry) if ledger.entry(entry).session == session => edge(state, entry),
                        Step::Began(_) => {}
                    }
                }
                state += 1;
            }
        }
        for (to, &from) in (0..).zip(&self.pipelined_after).filter(|(_, from)| **from != NONE) {
            visit(Edge { from, to, why: Why::Pipeline(ledger.entry(to).session) });
        }
    }

    pub fn weigh(&self, report: &mut Report) {
        let ledger = self.ledger;
        let overlapping = ledger.entries.iter().zip(&self.pipelined_after);
        let overlapping = overlapping
            .filter(|(entry, before)| **before != NONE && ledger.entry(**before).ended >= entry.begun);
        report.weigh(Promise::OneOrder, overlapping.count(), "pipelined appends");
        let is_delivered = |entry| ledger.first_deliveries(entry).iter().any(|at| *at != NEVER);
        let informed =
            ledger.sessions.iter().flat_map(|steps| steps.iter().skip_while(|step| !is_input(step)));
        let effects = informed.filter(|step| matches!(step, Step::Began(entry) if is_delivered(*entry)));
        report.weigh(Promise::Causal, effects.count(), "delivered entries with a cause");
        let imports = ledger.sessions.iter().flatten().filter(|step| matches!(step, Step::Imported(_)));
        report.weigh(Promise::Causal, imports.count(), "contexts handed over");
    }
}

fn is_input(step: &Step) -> bool {
    matches!(step, Step::Got(_) | Step::Imported(_))
}

/// Splits a session into spells of learning and then acting. What it learned last and never used is left out.
fn spells(steps: &[Step]) -> impl Iterator<Item = &[Step]> {
    let used = steps.iter().rposition(|step| !is_input(step)).map_or(0, |last| last + 1);
    steps[..used].chunk_by(|earlier, later| is_input(earlier) || !is_input(later))
}

fn pipelines(ledger: &Ledger) -> Vec<u32> {
    let mut pipelined_after = vec![NONE; ledger.entries.len()];
    let conditional = ledger.marks.iter().filter_map(|(_, mark)| match mark {
        Event::AppendTagged { id, tags, guards } if tags.len() + guards.len() > 0 => ledger.ids.find(*id),
        _ => None,
    });
    let conditional: FxHashSet<u32> = conditional.collect();
    for steps in &ledger.sessions {
        let mut latest = FxHashMap::default();
        for step in steps {
            let Step::Began(number) = *step else { continue };
            let entry = ledger.entry(number);
            if !entry.exists || entry.keyed || entry.width != 1 || conditional.contains(&number) {
                continue;
            }
            let writer = ledger.writers.get(&number).map(|writer| (writer.name, writer.incarnation));
            let pipe = (ledger.shards_of(number).next(), entry.origin, writer);
            let mut before = latest.insert(pipe, number).unwrap_or(NONE);
            // An append that was given up on has left the pipeline, and may land at any time.
            let was_given_up = |before: u32| {
                ledger.entry(before).acknowledged == NEVER && ledger.entry(before).ended <= entry.begun
            };
            while before != NONE && was_given_up(before) {
                before = pipelined_after[before as usize];
            }
            pipelined_after[number as usize] = before;
        }
    }
    pipelined_after
}
