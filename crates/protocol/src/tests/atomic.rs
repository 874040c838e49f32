//! Atomic appends, step by step. Lane 0 decides, and shard `n` is in lane `n`.

use std::time::Duration;

use sennit_wire::{
    Append, Lane, ReadAnswer, Receipt, Refusal, Request, Response, Selection, WriterId, chunks,
};

use super::process::Event;
use super::region::Region;
use super::requests::{WRITER, atomic, batch, keyed, read};

const MOMENT: Duration = Duration::from_millis(100);

/// Two lanes, and an append to both that has been sent.
fn begin() -> (Region, Append) {
    let (mut region, append) = (Region::new(&[&[0, 1], &[2, 3]]), atomic(WRITER, 0, &[0, 1]));
    region.transcript();
    region.submit(&append);
    (region, append)
}

#[track_caller]
fn expect(region: &mut Region, transcript: &str) {
    let lines: Vec<_> = transcript.trim().lines().map(str::trim).collect();
    let (found, expected) = (region.transcript(), lines.join("\n"));
    assert!(found == expected, "the transcript was:\n{found}\n");
}

/// Restarts the lane's head, and has the follower take over.
fn kill_head(region: &mut Region, lane: u16) {
    let members = region.members(lane);
    region.restart(members[0]);
    region.place(lane, &[members[1], members[0]]);
}

#[test]
fn the_client_hears_only_once_the_entry_is_in_every_shard() {
    let (mut region, _) = begin();
    region.run();
    expect(
        &mut region,
        "lane 0 tells lane 1 Propose
         lane 1 commits OpenReservation
         lane 1 tells lane 0 Proposed
         lane 0 commits RecordOutcome, Decide, an entry on shard 0
         lane 0 tells lane 1 Commit
         lane 1 commits CloseReservation, an entry on shard 1
         lane 1 tells lane 0 Finished
         the client hears Stamped
         lane 0 commits Finish",
    );
}

#[test]
fn a_key_s_lane_decides_an_entry_that_only_another_lane_holds_and_counts() {
    let mut region = Region::new(&[&[0, 1], &[2, 3]]);
    region.transcript();
    let stamp = region.stamp(&keyed(1, &[1], "pay"));
    expect(
        &mut region,
        "lane 0 tells lane 1 Propose
         lane 1 commits OpenReservation
         lane 1 tells lane 0 Proposed
         lane 0 commits RecordOutcome, RememberKey, Decide
         lane 0 tells lane 1 Commit
         lane 1 commits CloseReservation, an entry on shard 1
         lane 1 tells lane 0 Finished
         the client hears Stamped
         lane 0 commits Finish",
    );
    assert_eq!(
        [0, 1].map(|lane| region.truth.log(Lane(lane)).last().unwrap().stream_state().entries),
        [0, 1]
    );
    assert_eq!(region.stamp(&keyed(2, &[1], "pay")), stamp);
    assert_eq!(region.append(&keyed(3, &[3], "pay")), Receipt::Refused(Refusal::KeyReused(stamp)));
}

#[test]
fn a_reservation_whose_coordinator_died_undecided_is_aborted_by_the_next() {
    let (mut region, _) = begin();
    region.steps(2);
    region.transcript();
    kill_head(&mut region, 0);
    region.wait(MOMENT);
    expect(
        &mut region,
        "lane 1 tells lane 0 Proposed
         lane 0 commits a new generation
         lane 0 commits nothing
         lane 0 tells lane 1 Abort
         lane 1 commits CloseReservation",
    );
}

#[test]
fn a_decision_outlives_both_of_the_heads_that_knew_of_it() {
    let (mut region, append) = begin();
    region.steps(3);
    region.transcript();
    kill_head(&mut region, 0);
    kill_head(&mut region, 1);
    region.wait(MOMENT);
    region.append(&append);
    expect(
        &mut region,
        "lane 0 commits a new generation
         lane 0 commits nothing
         lane 0 tells lane 1 Commit
         lane 1 commits a new generation
         lane 1 commits CloseReservation, an entry on shard 1
         lane 1 tells lane 0 Finished
         lane 0 commits Finish
         lane 0 commits nothing
         the client hears Stamped",
    );
}

/// The batches behind it are too many to keep, so replicas must decode them.
#[test]
fn a_decision_that_stays_open_for_long_outlives_its_head() {
    let mut region = Region::new(&[&[0, 1], &[2, 3], &[4, 5]]);
    let stuck = atomic(WRITER, 0, &[0, 1, 2]);
    region.transcript();
    region.submit(&stuck);
    while !region.transcript().contains("Decide") {
        region.step();
    }
    region.paused.insert(4);
    (1..100).for_each(|serial| _ = region.stamp(&atomic(WRITER, serial, &[0, 1])));
    assert_eq!(region.truth.receipt(stuck.id), None);
    kill_head(&mut region, 0);
    region.run();
    kill_head(&mut region, 2);
    region.paused.clear();
    region.wait(MOMENT);
    region.truth.check_settled().unwrap();
    region.stamp(&stuck);
}

#[test]
fn a_silent_participant_is_given_up_on_and_frees_the_others() {
    let mut region = Region::new(&[&[0, 1], &[2, 3], &[4, 5]]);
    region.paused.insert(4);
    region.submit(&atomic(WRITER, 0, &[0, 1, 2]));
    region.run();
    assert!(region.truth.check_settled().is_err());
    region.stamp(&batch(1, 0));
    region.wait(5 * MOMENT);
    region.truth.check_settled().unwrap();
}

#[test]
fn an_end_waits_for_an_entry_that_another_shard_already_has() {
    let (mut region, _) = begin();
    region.steps(2);
    region.paused.insert(3);
    region.run();
    region.transcript();
    region.send(1, region.truth.ask_end(Lane(1)));
    region.paused.clear();
    region.run();
    expect(
        &mut region,
        "lane 1 commits CloseReservation, an entry on shard 1
         lane 1 tells lane 0 Finished
         the client hears the end
         the client hears Stamped
         lane 0 commits Finish",
    );
}

#[test]
fn an_end_waits_for_a_reservation_even_once_its_barrier_has_passed() {
    let (mut region, _) = begin();
    region.steps(2);
    region.paused.insert(0);
    assert!(region.ask(1, region.truth.ask_end(Lane(1))).is_none());
    region.paused.clear();
    region.run();
    assert!(region.transcript().contains("the client hears the end"));
}

#[test]
fn a_writer_that_is_fenced_in_mid_attempt_changes_nothing() {
    let mut region = Region::new(&[&[0, 1], &[2, 3]]);
    let fence = |id| Request::Fence { id, lane: Lane(0), writer: WRITER };
    region.ask(0, fence(1));
    let append = atomic(WriterId { incarnation: 1, ..WRITER }, 0, &[0, 1]);
    region.paused.insert(2);
    region.submit(&append);
    region.ask(0, fence(2));
    region.paused.clear();
    // The attempt must end by itself, since a retry would be refused before it could be decided.
    region.run();
    assert_eq!(region.append(&append), Receipt::Refused(Refusal::Fenced));
    region.truth.check_settled().unwrap();
}

#[derive(Clone, Copy, Debug)]
enum Stop {
    /// The lane's head is killed.
    Kill(u16),
    /// It freezes, is replaced, and wakes up once all is over.
    Freeze(u16),
    /// All of the lane's replicas lose power.
    Blackout(u16),
}

impl Stop {
    fn all() -> impl Iterator<Item = Self> + Clone {
        (0..3).flat_map(|lane| [Self::Kill(lane), Self::Freeze(lane), Self::Blackout(lane)])
    }

    fn strike(self, region: &mut Region) {
        let (Self::Kill(lane) | Self::Freeze(lane) | Self::Blackout(lane)) = self;
        let members = region.members(lane);
        // Without the frozen one, a lane that has not yet opened its generation would rightly wait.
        region.paused.retain(|node| ![2 * lane, 2 * lane + 1].contains(node));
        match self {
            Self::Kill(_) => kill_head(region, lane),
            Self::Freeze(_) => {
                let others: Vec<_> = [2 * lane, 2 * lane + 1, 6 + lane]
                    .into_iter()
                    .filter(|node| *node != members[0])
                    .collect();
                region.paused.insert(members[0]);
                region.place(lane, &others);
            }
            Self::Blackout(_) => {
                members.iter().for_each(|node| region.restart(*node));
                region.place(lane, &members);
            }
        }
    }
}

/// Takes each number of steps of an append to three lanes, and after each stops a head. Returns
/// false if the steps ran out. Then it checks what comes of a dead client, and of one that retries.
fn survives(script: &[(usize, Stop)]) -> bool {
    let mut region = Region::new(&[&[0, 1, 6], &[2, 3, 7], &[4, 5, 8]]);
    let append = atomic(WRITER, 0, &[0, 1, 2]);
    region.submit(&append);
    for (steps, stop) in script {
        if !region.steps(*steps) {
            return false;
        }
        stop.strike(&mut region);
        region.tick();
    }
    let is_settled = |region: &mut Region| {
        (0..10).any(|_| {
            region.wait(MOMENT);
            region.truth.check_settled().is_ok()
        })
    };
    assert!(is_settled(&mut region), "{script:?} left slots open for a second:\n{}", region.transcript());
    let stamp = region.stamp(&append);
    region.paused.clear();
    region.repeat_the_past();
    assert!(is_settled(&mut region), "after {script:?}, late messages left slots open");
    assert_eq!(region.stamp(&append), stamp);
    true
}

#[test]
fn an_append_survives_any_head_stopping_at_any_step() {
    for stop in Stop::all() {
        assert!((0..).take_while(|steps| survives(&[(*steps, stop)])).count() > 6);
    }
}

/// The two participants are alike, so one of them will do for the first stop.
fn survives_a_second_stop_after(first: Stop) {
    for (steps, second) in (1..8).flat_map(|steps| Stop::all().map(move |second| (steps, second))) {
        (0..).take_while(|more| survives(&[(steps, first), (*more, second)])).count();
    }
}

#[test]
fn recovery_from_a_dead_coordinator_survives_any_head_stopping_at_any_step() {
    survives_a_second_stop_after(Stop::Kill(0));
}

#[test]
fn recovery_from_a_frozen_coordinator_survives_any_head_stopping_at_any_step() {
    survives_a_second_stop_after(Stop::Freeze(0));
}

#[test]
fn recovery_from_a_dead_participant_survives_any_head_stopping_at_any_step() {
    survives_a_second_stop_after(Stop::Kill(1));
}

/// Each lane's clock is far ahead of the next one written to, so only `after` can keep the order.
#[test]
fn a_client_that_reads_one_shard_writes_another_and_writes_the_first_is_replayed_in_that_order() {
    let mut region = Region::new(&[&[0, 1], &[2, 3]]);
    region.happen(0, Event::Wait(Duration::from_secs(60)));
    region.stamp(&batch(0, 0));
    let Some(Response::Read { answer: ReadAnswer::Page(page), .. }) = region.ask(0, read(0, Selection::All))
    else {
        panic!("there is an entry to read")
    };
    let seen = chunks(&page.fragments[0]).next().unwrap().unwrap().newest;
    let first = region.stamp(&Append { after: seen, ..batch(1, 0) });
    region.happen(2, Event::Wait(Duration::from_secs(60)));
    let second = region.stamp(&Append { after: first, ..batch(1, 1) });
    let third = region.stamp(&Append { after: second, ..batch(0, 1) });
    assert!(seen < first && first < second && second < third);
}

/// BUG-651. The participant's answer to the old head reaches the new one before that has committed what it inherited.
#[test]
fn a_new_head_anchors_an_inherited_append_at_or_after_its_decision() {
    let mut region = Region::new(&[&[0, 1, 2], &[3, 4]]);
    let append = atomic(WRITER, 0, &[0, 1]);
    region.submit(&append);
    while !region.transcript().contains("Decide") {
        assert!(region.step());
    }
    let decided = region.truth.log(Lane(0)).last().unwrap().position();
    region.paused.extend([0, 2, 3]);
    region.place(0, &[1, 2]);
    region.run();
    region.submit(&append);
    region.run();
    region.paused.remove(&3);
    region.wait(MOMENT);
    region.paused.remove(&2);
    region.wait(MOMENT);
    let Some(Response::Receipt { position, .. }) = region.responses.last() else { panic!("no receipt") };
    assert!(*position >= decided, "{position:?} is before {decided:?}");
}

/// A member gets the lane's state at once, but the runs of its keys only in the background.
#[test]
fn a_retry_is_no_new_entry_to_a_head_that_has_yet_to_fetch_its_key() {
    let mut region = Region::new(&[&[0, 1]]);
    let stamp = region.stamp(&keyed(1, &[0], "pay"));
    region.wait(Duration::from_secs(30));
    region.place(0, &[2, 0]);
    region.run();
    let replica = &region.nodes[2].server.parts().1[0];
    assert!(replica.as_head().is_some() && replica.log().state.keys.missing_runs().next().is_some());
    assert_eq!(region.stamp(&keyed(2, &[0], "pay")), stamp);
    assert_eq!(region.truth.log(Lane(0)).last().unwrap().stream_state().entries, 1);
}
