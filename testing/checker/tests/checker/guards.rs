//! Conditional appends. In a script, an append's stamp is its number.

use sennit_checker::Promise::{Guarded, OneOrder};
use sennit_checker::*;

use crate::script::*;

const ACCOUNT: Tag = (0, 17);

impl Script {
    fn tagged(&mut self, id: u64, region: Region, tag: Tag, since: Option<u128>) -> &mut Self {
        let guards = since.map(|since| Guard { tag, since: Stamp(since) }).into_iter().collect();
        self.begin(id, region, &[0, 1]).mark(Event::AppendTagged { id, tags: vec![tag], guards })
    }

    fn conflict(&mut self, id: u64, entry: u128, stale: bool) -> &mut Self {
        self.end(id, Outcome::Refused).mark(Event::GuardFailed { id, entry: Stamp(entry), stale })
    }
}

#[test]
fn two_withdrawals_pass_on_one_reading() {
    let mut script = Script::new();
    script.tagged(1, EAST, ACCOUNT, Some(0)).tagged(2, EAST, ACCOUNT, Some(0));
    script.acknowledge(2).follow(FAR, &[0], &[1, 2]).breaks(Guarded);
}

#[test]
fn a_guard_ignores_what_it_has_read_other_tags_other_shards_other_regions_and_later_entries() {
    let mut script = Script::new();
    script.tagged(1, EAST, ACCOUNT, None).acknowledge(1).tagged(2, EAST, (0, 18), None).acknowledge(2);
    script.tagged(3, EAST, (1, 17), None).acknowledge(3).tagged(4, FAR, ACCOUNT, None).acknowledge(4);
    script.tagged(5, EAST, ACCOUNT, Some(1)).acknowledge(5).tagged(6, EAST, ACCOUNT, None).acknowledge(6);
    assert_eq!(script.passes().evidence_for(Guarded), 1);
}

#[test]
fn a_conflict_must_name_a_rival() {
    let script = |since, named, stale| {
        let mut script = Script::new();
        script.tagged(1, EAST, ACCOUNT, None).acknowledge(1).tagged(2, EAST, (0, 18), None).acknowledge(2);
        script.tagged(3, EAST, ACCOUNT, Some(since)).conflict(3, named, stale);
        script
    };
    script(0, 1, false).passes();
    script(1, 2, true).passes();
    script(1, 1, false).breaks(Guarded);
    script(0, 2, false).breaks(Guarded);
    script(0, 9, true).breaks(Guarded);
}

#[test]
fn readers_get_tagged_entries_against_their_stamps() {
    let mut script = Script::new();
    script.tagged(1, EAST, ACCOUNT, Some(0)).tagged(2, EAST, ACCOUNT, None);
    script.follow(EAST, &[0], &[2, 1]).breaks(Guarded);
}

#[test]
fn only_a_tagged_append_leaves_its_sessions_pipeline() {
    let script = |tags: &[Tag], order: &[u64]| {
        let mut script = Script::new();
        (1..=3).for_each(|id| _ = script.begin(id, EAST, &[0]).by(7));
        script.mark(Event::AppendTagged { id: 2, tags: tags.into(), guards: Vec::new() });
        script.follow(EAST, &[0], order);
        script
    };
    script(&[ACCOUNT], &[2, 1, 3]).passes();
    script(&[ACCOUNT], &[3, 2, 1]).breaks(OneOrder);
    script(&[], &[2, 1, 3]).breaks(OneOrder);
}

#[test]
fn printed_stamps_keep_their_order() {
    let stamps = ["9.1250.3.0", "41.999.7.0", "41.1250.3.0", "41.1250.12.0"].map(Stamp::from_text);
    assert!(stamps.is_sorted_by(|left, right| left < right));
}
