//! Shows that the checks can fail: each test gives a reader a log with one thing wrong.

use sennit_wire::{Epoch, Lane, Origin, Shard, Stamp};

use super::*;

const TAG: Tag = Tag(1);

/// Five single-shard entries, the last caused by the first, and then two atomic ones.
struct Log {
    sent: [Sent; 2],
    labels: Vec<Label>,
}

impl Log {
    fn new() -> Self {
        let source = Source::new(Origin(0), 0, 0);
        let mut sent = [Sent::new(source, 2), Sent::new(source.atomics(), 2)];
        let mut labels = Vec::new();
        for shards in [&[0][..], &[0], &[0], &[1], &[1], &[0, 1], &[0, 1]] {
            let sent = &mut sent[shards.len() - 1];
            let places: Places = shards.iter().map(|shard| sent.next(Shard(*shard))).collect();
            sent.submitted(&places);
            labels.push(Label { source: sent.source, places, ..Label::default() });
        }
        labels[4].cause = Some((source, labels[0].places[0]));
        Self { sent, labels }
    }

    fn fail(mut self, index: usize, failure: Failure) -> Self {
        let places = &self.labels[index].places;
        self.sent[places.len() - 1].failed(places, failure);
        self
    }

    /// Delivers `order` with ascending stamps, which start above `tick`.
    fn read(&self, shards: &[u32], order: &[usize], tick: u64) -> Seen {
        let shards = shards.iter().copied().map(Shard::from).collect();
        let seen = Seen { shards, from_the_start: true, to_the_end: true, ..Seen::default() };
        let (mut inspector, mut payload) = (Inspector::new(TAG, seen, &[]), Vec::new());
        for (tick, label) in (tick + 1..).zip(order.iter().map(|index| &self.labels[*index])) {
            TAG.write(label, 64, &mut payload);
            let shards: Vec<Shard> = label.places.iter().map(|place| place.shard).collect();
            inspector.inspect(Stamp::new(Epoch(1), tick, Lane(0), Origin(0)), &shards, &payload);
        }
        inspector.finish()
    }

    fn verdict(&self, order: &[usize]) -> String {
        audit(&self.sent, &[self.read(&[0, 1], order, 0)]).examples.join("\n")
    }
}

#[test]
fn a_right_log_passes_even_if_its_atomics_overtake() {
    assert_eq!(Log::new().verdict(&[0, 1, 2, 3, 4, 5, 6]), "");
    assert_eq!(Log::new().verdict(&[6, 3, 0, 4, 1, 5, 2]), "");
}

#[test]
fn a_lost_entry_is_caught_in_the_middle_and_at_the_end() {
    for order in [[0, 2, 3, 4, 5, 6], [0, 1, 3, 4, 5, 6], [0, 1, 2, 3, 4, 6]] {
        assert!(Log::new().verdict(&order).contains("lacks acknowledged"));
    }
}

#[test]
fn a_repeated_or_reordered_entry_is_caught() {
    assert!(Log::new().verdict(&[0, 1, 1, 2, 3, 4, 5, 6]).contains("twice"));
    assert!(Log::new().verdict(&[0, 1, 2, 3, 4, 5, 6, 5]).contains("twice"));
    assert!(Log::new().verdict(&[0, 2, 1, 3, 4, 5, 6]).contains("submitted later"));
}

#[test]
fn an_effect_before_its_cause_is_caught() {
    assert!(Log::new().verdict(&[3, 4, 0, 1, 2, 5, 6]).contains("before its cause"));
}

#[test]
fn an_unknown_append_may_go_either_way_and_a_refused_one_may_not() {
    let (with, without) = ([0, 1, 2, 3, 4, 5, 6], [0, 2, 3, 4, 5, 6]);
    assert_eq!(Log::new().fail(1, Failure::Unknown).verdict(&with), "");
    assert_eq!(Log::new().fail(1, Failure::Unknown).verdict(&without), "");
    assert_eq!(Log::new().fail(1, Failure::Refused).verdict(&without), "");
    assert!(Log::new().fail(1, Failure::Refused).verdict(&with).contains("refused"));
}

#[test]
fn readers_that_disagree_are_caught() {
    let log = Log::new();
    let readers = [0, 1].map(|tick| log.read(&[0], &[0, 1, 2, 5, 6], tick));
    assert!(audit(&log.sent, &readers).examples[0].contains("differ in shard 0"));
}

#[test]
fn half_of_a_dead_clients_atomic_append_is_caught() {
    let mut log = Log::new().fail(6, Failure::Abandoned);
    log.labels[4].cause = None;
    let readers = [log.read(&[0], &[0, 1, 2, 5, 6], 0), log.read(&[1], &[3, 4, 5], 0)];
    assert!(audit(&log.sent, &readers).examples[0].contains("only some"));
}
