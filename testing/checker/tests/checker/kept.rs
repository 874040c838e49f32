//! Promise 10, judged from the header's retention and the times of the appends.

use sennit_checker::*;

use crate::script::{EAST, FAR, Script};

const BY_AGE: Retention = Retention { age_ms: Some(1000), appends: None };
const BY_SIZE: Retention = Retention { age_ms: None, appends: Some(2) };

/// Under either limit, entries 1 and 2 have expired, and 3 and 4 have not.
fn scripts() -> impl Iterator<Item = Script> {
    [BY_AGE, BY_SIZE, Retention { appends: Some(100), ..BY_AGE }].into_iter().map(|retention| {
        let mut script = Script::new();
        (script.header.may_trim, script.header.retention) = (true, retention);
        script.append(1, EAST, &[0]).append(2, EAST, &[0]).wait_ms(2000);
        script.append(3, EAST, &[0]).append(4, EAST, &[0]).mark(Event::Settled);
        script
    })
}

#[test]
fn a_replay_from_the_oldest_may_lack_only_what_has_expired() {
    for mut script in scripts() {
        assert_eq!(script.replay(FAR, &[0], &[3, 4]).passes().evidence_for(Promise::Kept), 2);
        let story = script.replay(FAR, &[0], &[4]).breaks(Promise::Kept);
        assert!(story.contains("lacked 1 of 2") && story.contains("append 3"), "{story}");
    }
}

#[test]
fn a_replay_that_finds_nothing_has_lost_what_was_retained() {
    scripts().for_each(|mut script| _ = script.replay(EAST, &[0], &[]).breaks(Promise::Kept));
}

#[test]
fn an_entry_may_expire_while_a_replay_is_starting() {
    let mut script = scripts().next().unwrap();
    script.reader(EAST, &[0], Start::Oldest, Until::End).wait_ms(1000).stop(Ending::ReachedEnd).passes();
}

#[test]
fn a_read_from_the_beginning_gives_everything_or_fails() {
    for mut script in scripts() {
        script.reader(EAST, &[0], Start::Beginning, Until::End).stop(Ending::Trimmed).passes();
        script.reader(EAST, &[0], Start::Beginning, Until::End).gets(&[1, 2, 3, 4]);
        script.stop(Ending::ReachedEnd).passes();
        script.reader(EAST, &[0], Start::Beginning, Until::End).gets(&[3, 4]).stop(Ending::ReachedEnd);
        assert!(script.report().is_broken(Promise::Kept));
    }
}

#[test]
fn a_follower_from_the_beginning_may_skip_nothing() {
    let mut script = scripts().next().unwrap();
    script.reader(EAST, &[0], Start::Beginning, Until::Forever).gets(&[3, 4]);
    assert!(!script.report().is_clean());
}

#[test]
fn only_a_reader_with_an_expired_entry_ahead_is_told_of_a_trim() {
    for (got, is_allowed) in [(&[1][..], true), (&[1, 2], false), (&[2], false), (&[3], false)] {
        for mut script in scripts() {
            script.follow(EAST, &[0], got).resume(FAR, &[0], got.len() as u64).stop(Ending::Trimmed);
            assert_eq!(script.report().is_broken(Promise::Kept), !is_allowed, "after {got:?}");
        }
    }
}

#[test]
fn a_reader_from_the_end_has_nothing_old_ahead() {
    for mut script in scripts() {
        script.tail(EAST, &[0]).stop(Ending::Trimmed).breaks(Promise::Kept);
    }
}
