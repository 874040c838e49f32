//! Random correct histories must pass, and must fail after any one change that makes them wrong.

use fastrand::Rng;
use sennit_checker::*;

use crate::model::{Model, Shape};

type Events = Vec<(Time, Event)>;

pub fn history(seed: u64, is_plain: bool) -> (Header, Events) {
    let mut random = Rng::with_seed(seed);
    let (may_trim, loses_a_region) = (!is_plain && random.bool(), !is_plain && random.u32(..4) == 0);
    let shape = Shape { shards: random.u32(1..6), sessions: random.usize(3..10), may_trim, loses_a_region };
    let mut events = Vec::new();
    Model::run(shape, seed, random.usize(20..600), &mut |machine, at, event| {
        events.push((machine, (at, event)))
    });
    if random.bool() {
        // As if each machine had written its own file.
        events.sort_by_key(|(machine, _)| *machine);
    }
    (shape.header(), events.into_iter().map(|(_, event)| event).collect())
}

#[test]
fn correct_histories_pass_and_give_evidence() {
    let mut evidence = std::collections::BTreeMap::new();
    for seed in 0..5000 {
        let (header, events) = history(seed, false);
        let report = check(&header, &events);
        assert!(report.is_clean(), "seed {seed}:\n{report}");
        report.evidence.iter().for_each(|item| *evidence.entry(item.what).or_insert(0) += item.count);
    }
    assert!(evidence.values().all(|count| *count > 0), "{evidence:?}");
}

/// `mutate` returns `None` if the history has nothing for it to change.
#[track_caller]
fn assert_always_caught(mutate: fn(&mut Events, &mut Rng) -> Option<()>) {
    let mut mutated = 0;
    for seed in 0..600 {
        let (header, mut events) = history(seed, true);
        if mutate(&mut events, &mut Rng::with_seed(seed)).is_some() {
            let report = check(&header, &events);
            assert!(!report.is_clean() && !report.is_broken(Promise::WellFormed), "seed {seed}:\n{report}");
            assert_eq!(report, check(&header, &events), "seed {seed} gave two reports");
            mutated += 1;
        }
    }
    assert!(mutated > 300, "only {mutated} histories could be changed");
}

fn pick(events: &Events, random: &mut Rng, wanted: impl Fn(&Event) -> bool) -> Option<usize> {
    random.choice((0..events.len()).filter(|index| wanted(&events[*index].1)).collect::<Vec<_>>())
}

fn is_delivery(event: &Event) -> bool {
    matches!(event, Event::Delivered { .. })
}

/// The deliveries of a reader that descends from the oldest entry, and whose bookmark nobody resumed.
fn pick_deliveries(events: &Events, random: &mut Rng) -> Option<Vec<usize>> {
    let starts = events.iter().filter_map(|(_, event)| match event {
        Event::ReadBegun { reader, start, .. } => Some((*reader, *start)),
        _ => None,
    });
    let starts: std::collections::BTreeMap<_, _> = starts.collect();
    let parent =
        |reader: &u64| if let Start::Bookmark { reader, .. } = starts[reader] { Some(reader) } else { None };
    let is_from_oldest =
        |reader| std::iter::successors(Some(reader), parent).any(|link| starts[&link] == Start::Oldest);
    let is_leaf = |reader| starts.keys().all(|other| parent(other) != Some(reader));
    let deliveries = |wanted: u64| -> Vec<usize> {
        (0..events.len())
            .filter(|index| matches!(events[*index].1, Event::Delivered { reader, .. } if reader == wanted))
            .collect()
    };
    let readers = starts.keys().copied().filter(|reader| is_from_oldest(*reader) && is_leaf(*reader));
    random.choice(readers.map(deliveries).filter(|deliveries| deliveries.len() > 1).collect::<Vec<_>>())
}

#[test]
fn a_skipped_delivery_is_caught() {
    assert_always_caught(|events, random| {
        let deliveries = pick_deliveries(events, random)?;
        events.remove(deliveries[random.usize(..deliveries.len() - 1)]);
        Some(())
    });
}

#[test]
fn swapped_deliveries_are_caught() {
    assert_always_caught(|events, random| {
        let deliveries = pick_deliveries(events, random)?;
        let first = random.usize(..deliveries.len() - 1);
        events.swap(deliveries[first], deliveries[first + 1]);
        Some(())
    });
}

#[test]
fn a_repeated_delivery_is_caught() {
    assert_always_caught(|events, random| {
        let index = pick(events, random, is_delivery)?;
        events.insert(index, events[index].clone());
        Some(())
    });
}

#[test]
fn an_altered_delivery_is_caught() {
    assert_always_caught(|events, random| {
        let index = pick(events, random, is_delivery)?;
        let Event::Delivered { id, digest, origin, shards, stamp, .. } = &mut events[index].1 else {
            return None;
        };
        match random.u32(..5) {
            0 => *id += 1_000_000,
            1 => *digest ^= 1,
            2 => *origin = (*origin + 1) % 3,
            3 => shards.push(99),
            _ => stamp.0 ^= 1,
        }
        Some(())
    });
}

#[test]
fn an_acknowledged_entry_that_no_reader_gets_is_caught() {
    assert_always_caught(|events, random| {
        let index = pick(events, random, |event| matches!(event, Event::AppendBegun { .. }))?;
        let mut begun = events[index].clone();
        let Event::AppendBegun { id, session, writer, .. } = &mut begun.1 else { return None };
        (*id, *session, *writer) = (1_000_000, 1_000_000, None);
        let ended =
            Event::AppendEnded { id: *id, session: *session, outcome: Outcome::Acknowledged(Stamp(1)) };
        events.extend([begun.clone(), (begun.0, ended)]);
        Some(())
    });
}

#[test]
fn a_dependency_that_readers_did_not_honour_is_caught() {
    assert_always_caught(|events, random| {
        // Hand a reader's knowledge, as of one delivery, to the writer of that delivery or of an earlier one.
        let deliveries = pick_deliveries(events, random)?;
        let later = random.usize(1..deliveries.len());
        let Event::Delivered { reader, id: effect, .. } = events[deliveries[random.usize(..later)]].1 else {
            return None;
        };
        let session = events.iter().find_map(|(_, event)| match event {
            Event::ReadBegun { reader: other, session, .. } if *other == reader => *session,
            _ => None,
        })?;
        events.insert(deliveries[later] + 1, (0, Event::ContextExported { session, context: 0 }));
        let begun = pick(
            events,
            random,
            |event| matches!(event, Event::AppendBegun { id, keyed: false, .. } if *id == effect),
        )?;
        let Event::AppendBegun { session: writer, .. } = events[begun].1 else { return None };
        events.insert(begun, (0, Event::ContextImported { session: writer, context: 0 }));
        (writer != session).then_some(())
    });
}

#[test]
fn a_shuffled_history_never_makes_the_checker_panic() {
    for seed in 0..2000 {
        let ((header, mut events), mut random) = (history(seed, false), Rng::with_seed(seed));
        for _ in 0..random.usize(1..6) {
            let (one, other) = (random.usize(..events.len()), random.usize(..events.len()));
            match random.u32(..4) {
                0 => events.swap(one, other),
                1 => events[one].0 = [0, Time::MAX, events[other].0][random.usize(..3)],
                2 => events[one] = events[other].clone(),
                _ => drop(events.remove(one)),
            }
        }
        check(&header, &events).to_string();
    }
}
