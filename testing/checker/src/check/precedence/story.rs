//! Tells a cycle in sentences, and says which promise it breaks.

use super::Why;
use crate::check::cycle::Edge;
use crate::ledger::Ledger;
use crate::{Promise, Region, Report};

pub(super) fn report(ledger: &Ledger, region: Region, mut cycle: Vec<Edge<Why>>, report: &mut Report) {
    let is_entry = |node: u32| (node as usize) < ledger.entries.len();
    // What writers did comes first, so that the story ends with what a reader got wrong.
    let rank = |edge: &Edge<Why>| !matches!(edge.why, Why::Session(_) | Why::Pipeline(_));
    let starts = cycle.iter().enumerate().filter(|(_, edge)| is_entry(edge.from));
    let Some((first, _)) = starts.min_by_key(|(_, edge)| rank(edge)) else {
        return report
            .violate(Promise::WellFormed, || "A context was imported before it was exported.".into());
    };
    cycle.rotate_left(first);
    let steps: Vec<_> = cycle.split_inclusive(|edge| is_entry(edge.to)).collect();

    let is_on_all =
        |shard| steps.iter().all(|step| ledger.shards_of(step[0].from).any(|other| other == shard));
    let promise = if cycle.iter().any(|edge| matches!(edge.why, Why::Session(_))) {
        Promise::Causal
    } else if cycle.iter().any(|edge| matches!(edge.why, Why::Pipeline(_)))
        || ledger.shards_of(cycle[0].from).any(is_on_all)
    {
        Promise::OneOrder
    } else {
        Promise::Atomic
    };
    report.violate(promise, || {
        let opening = format!("No order in {} can satisfy all of these:", ledger.header.name(region));
        steps.iter().fold(opening, |story, step| format!("{story}\n- {}", sentence(ledger, step)))
    });
}

/// A step leads from one entry to the next, perhaps through junctions.
fn sentence(ledger: &Ledger, step: &[Edge<Why>]) -> String {
    let (earlier, later) = (ledger.entry_name(step[0].from), ledger.entry_name(step[step.len() - 1].to));
    let session = |session: u32| format!("session {}", ledger.session_ids.names[session as usize]);
    let reason = match step[0].why {
        Why::Session(_) => {
            let sessions = step.chunk_by(|left, right| left.why == right.why);
            let names: Vec<_> = sessions
                .filter_map(|edges| {
                    if let Why::Session(number) = edges[0].why { Some(session(number)) } else { None }
                })
                .collect();
            let handovers: String =
                names[1..].iter().map(|name| format!("handed its context to {name}, which ")).collect();
            format!(
                "{} had the first acknowledged or delivered, and then {handovers}began the second",
                names[0]
            )
        }
        Why::Pipeline(number) => format!("{} pipelined them in that order", session(number)),
        Why::Reader(reader) => format!("{} got them in that order", ledger.reader_name(reader)),
        Why::Chain(reader) => {
            format!(
                "{} got them in that order, and they share an origin and a shard",
                ledger.reader_name(reader)
            )
        }
        Why::Stem => {
            "a read from the oldest got the first without the second, of the same origin and shard".into()
        }
        Why::Owed(reader) => {
            format!(
                "{} got the first without the second, which it was not to skip",
                ledger.reader_name(reader)
            )
        }
        Why::Skipped(reader) => {
            format!("{} started after the first, and got the second", ledger.reader_name(reader))
        }
    };
    format!("{earlier} is before {later}: {reason}.")
}
