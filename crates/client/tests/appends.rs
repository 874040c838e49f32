//! The append side of the machine, against scripted answers.

use std::sync::Arc;
use std::time::Duration;

use sennit::machine::{ClientCore, NamedWriter, NoRoom, OpenWriter, Pending, SessionState, Tuning};
use sennit::{AppendError, AppendKey, KeyedError, KeyedUnknown, Refused, Unknown, WriterError};
use sennit_wire::*;

/// Two lanes: node 0 heads lane 0 and its even shards, and node 1 heads lane 1.
struct Script {
    client: ClientCore,
    session: SessionState,
    now: Time,
}

fn stamp(tick: u64) -> Stamp {
    Stamp::new(Epoch(1), tick, Lane(0), Origin(0))
}

fn serials(appends: &[Append]) -> Vec<(u64, u64)> {
    appends.iter().map(|append| (append.id.serial, append.confirmed)).collect()
}

fn error(pending: &Pending) -> AppendError {
    pending.try_result().unwrap().unwrap_err()
}

impl Script {
    fn unmet(tuning: Tuning) -> Self {
        let nodes = (0..2).map(|id| NodeInfo { id: NodeId(id), ..NodeInfo::default() }).collect();
        let regions = vec![Region { name: "east".into(), nodes }];
        let cluster = Cluster {
            id: ClusterId(1),
            shards: 4,
            lanes: 2,
            stagger: 0,
            max_entry_bytes: 100,
            authority: None,
            kafka: Default::default(),
            regions,
        };
        let client = ClientCore::new(Arc::new(cluster), Origin(0), tuning, 1);
        let mut script = Self { session: client.session(), client, now: Time(0) };
        (0..2).for_each(|node| script.client.handle_connected(Time(0), NodeId(node)));
        script.route(1, [0, 1]);
        script
    }

    fn new(tuning: Tuning) -> Self {
        let mut script = Self::unmet(tuning);
        script.hear(Response::Pong { clock: stamp(5), region_uuid: RegionUuid(1), is_current: true });
        script
    }

    fn route(&mut self, version: u64, heads: [u16; 2]) {
        let with_epoch_lane = [heads[0], heads[1], 0];
        let lanes = with_epoch_lane
            .map(|head| Route { generation: Generation(version), replicas: vec![NodeId(head)] })
            .into();
        self.hear(Response::Routes(Box::new(Routes { version: (1, version), lanes, ..Routes::default() })));
    }

    fn hear(&mut self, response: Response) {
        self.client.handle_response(self.now, NodeId(0), response);
    }

    fn answer(&mut self, append: &Append, receipt: Receipt) {
        self.answer_late(append, receipt, 0);
    }

    fn answer_late(&mut self, append: &Append, receipt: Receipt, lag_ms: u16) {
        self.hear(Response::Receipt {
            lag_ms,
            timing: None,
            parts: Vec::new(),
            signature: None,
            lane: append.lane,
            id: append.id,
            receipt,
            position: Default::default(),
        });
    }

    fn submit(&mut self, shard: u32) -> Pending {
        self.client.submit(self.now, &self.session, Shard::from(shard), b"data").unwrap()
    }

    /// What is sent in the next so many milliseconds, waking the client only when it asks.
    fn requests(&mut self, wait_ms: u64) -> Vec<Request> {
        let until = self.now + Duration::from_millis(wait_ms);
        while self.client.wake_at() <= until {
            self.now = self.now.max(self.client.wake_at());
            self.client.advance(self.now);
        }
        self.now = until;
        std::iter::from_fn(|| self.client.poll_request()).map(|(_, request)| request).collect()
    }

    fn sent(&mut self, wait_ms: u64) -> Vec<Append> {
        let append = |request| if let Request::Append(append) = request { Some(append) } else { None };
        self.requests(wait_ms).into_iter().filter_map(append).collect()
    }

    fn send(&mut self, shard: u32) -> (Pending, Append) {
        (self.submit(shard), self.sent(0).remove(0))
    }

    fn send_atomic(&mut self) -> Append {
        drop(self.client.submit_atomic(self.now, &self.session, &[Shard(0), Shard(2)], b"data").unwrap());
        self.sent(0).remove(0)
    }

    /// Opens a writer, with each lane answering as `standing` says, given the incarnation asked for.
    fn open(&mut self, standing: impl Fn(Lane, u64) -> WriterState) -> Result<NamedWriter, WriterError> {
        let mut opening = self.client.begin(self.now, OpenWriter::new("billing"));
        loop {
            if let Some(outcome) = opening.poll(&mut self.client, self.now) {
                return outcome;
            }
            for request in self.requests(0) {
                if let Request::ClaimName { id, .. } = request {
                    let ownership = sennit_wire::Ownership::Own { committed_through: 0, overrules: 0 };
                    self.hear(Response::NameClaimed { id, clock: Stamp::ZERO, ownership });
                }
                let Request::Fence { id, lane, writer } = request else { continue };
                self.hear(Response::Fenced {
                    id,
                    writer_state: Box::new(standing(lane, writer.incarnation)),
                });
            }
        }
    }

    fn numbered(&mut self, writer: &NamedWriter, number: u64, shard: u32) -> Pending {
        self.client.submit_numbered(self.now, writer, number, &[Shard::from(shard)], b"data").unwrap()
    }
}

/// The scripts keep time still, so a batch must not wait for any to pass.
fn eager() -> Tuning {
    Tuning { batches_in_flight: 2, linger: std::time::Duration::ZERO, ..Tuning::default() }
}

/// BUG-6202. The lanes of a growth were placed, and a power cut came before any disk had that map.
#[test]
fn a_new_controllers_routes_are_taken_though_they_have_fewer_lanes() {
    let mut script = Script::new(eager());
    for (version, head, count) in [((1, 2), 0, 5), ((2, 1), 1, 3)] {
        let lanes = vec![Route { generation: Generation(version.0), replicas: vec![NodeId(head)] }; count];
        script.hear(Response::Routes(Box::new(Routes { version, lanes, ..Routes::default() })));
    }
    assert_eq!(script.client.routes().version, (2, 1));
    assert_eq!(script.client.routes().lanes[0].replicas, [NodeId(1)]);
}

#[test]
fn nothing_is_sent_before_the_region_has_told_its_time() {
    let mut script = Script::unmet(eager());
    script.submit(0);
    assert_eq!(script.sent(100), []);
    script.hear(Response::Pong { clock: stamp(9), region_uuid: RegionUuid(1), is_current: true });
    assert_eq!(script.sent(0)[0].after, stamp(9));
}

#[test]
fn entries_gather_while_the_lane_is_busy_and_get_consecutive_stamps() {
    let mut script = Script::new(eager());
    let (_, first) = script.send(0);
    script.send(0);
    let gathered = [script.submit(0), script.submit(2), script.submit(0)];
    assert_eq!(script.sent(100), []);
    script.answer(&first, Receipt::Stamped(stamp(10)));
    let third = script.sent(0).remove(0);
    assert_eq!((third.id.serial, third.confirmed, third.after), (2, 1, stamp(10)));
    script.answer(&third, Receipt::Stamped(stamp(20)));
    assert_eq!(gathered.map(|pending| pending.try_result().unwrap().unwrap()), [20, 21, 22].map(stamp));
    assert_eq!((script.client.after(), script.session.context().seen[Origin(0)]), (stamp(22), stamp(22)));
}

#[test]
fn a_retry_is_the_same_append_and_goes_in_order() {
    let mut script = Script::new(eager());
    let sent = [script.send(0).1, script.send(0).1];
    script.hear(Response::Pong { clock: stamp(99), region_uuid: RegionUuid(1), is_current: true });
    assert_eq!(script.sent(390), []);
    assert_eq!(script.sent(120), sent, "after a timeout");
    assert_eq!(script.sent(600), [], "the timeout has doubled");
    script.route(2, [1, 1]);
    assert_eq!(script.sent(0), sent, "to a new head");
    script.route(1, [0, 1]);
    assert_eq!(script.sent(0), [], "old routes change nothing");
    script.client.handle_disconnected(script.now, NodeId(1));
    assert_eq!(script.sent(5000), []);
    script.client.handle_connected(script.now, NodeId(1));
    assert_eq!(script.sent(0), sent, "on a new connection");
    script.client.handle_response(script.now, NodeId(1), Response::Retry { lane: Lane(0) });
    assert_eq!(script.sent(20), sent[..1], "the oldest, when asked");
    script.answer(&sent[0], Receipt::Stamped(stamp(10)));
    assert_eq!(script.sent(0), [Append { confirmed: 1, ..sent[1].clone() }], "the rest, once it is answered");
}

#[test]
fn a_head_that_turns_everything_away_gets_one_append_at_a_time() {
    for send in [|it: &mut Script| it.send(0).1, Script::send_atomic] {
        let mut script = Script::new(Tuning { batches_in_flight: 8, ..eager() });
        let mut sent = Vec::from_iter((0..5).map(|_| send(&mut script)));
        let mut resent = Vec::new();
        for _ in 0..1000 {
            sent.iter().for_each(|it| script.hear(Response::Retry { lane: it.lane }));
            sent = script.sent(1);
            resent.extend(serials(&sent));
        }
        assert!(resent.len() > 5 && resent.iter().all(|it| *it == (0, 0)), "{resent:?}");
    }
}

#[test]
fn an_atomic_append_that_is_stuck_does_not_hold_up_those_that_were_turned_away() {
    let mut script = Script::new(eager());
    let [stuck, turned_away] = [script.send_atomic(), script.send_atomic()];
    script.hear(Response::Retry { lane: turned_away.lane });
    assert_eq!(script.sent(5), [stuck]);
    assert!(script.sent(25).contains(&turned_away));
}

#[test]
fn a_batch_grows_behind_another_only_while_the_node_lags() {
    for (lag_ms, batches) in [(0, 5), (20, 2)] {
        let mut script = Script::new(Tuning { batches_in_flight: 8, ..eager() });
        let (_, first) = script.send(0);
        script.sent(300);
        script.answer_late(&first, Receipt::Stamped(stamp(10)), lag_ms);
        let sent = Vec::from_iter((0..5).flat_map(|_| (script.submit(0), script.sent(10)).1));
        assert_eq!(sent.len(), batches);
        script.answer_late(&sent[0], Receipt::Stamped(stamp(11)), lag_ms);
        assert_eq!(script.sent(0).len(), usize::from(lag_ms > 0), "the three that waited go together");
        script.answer_late(&sent[1], Receipt::Stamped(stamp(12)), lag_ms);
        script.submit(0);
        assert_eq!(script.sent(10).len(), usize::from(lag_ms == 0), "one waits behind a batch of several");
    }
}

#[test]
fn a_crowded_lane_gets_two_lone_entries_at_a_time_for_a_while() {
    let mut script = Script::new(Tuning { batches_in_flight: 8, ..eager() });
    let (_, first) = script.send(0);
    script.hear(Response::Crowded { lane: first.lane, id: first.id });
    script.submit(0);
    assert_eq!(script.sent(10).len(), 1);
    script.submit(0);
    assert_eq!(script.sent(90), []);
    script.answer(&first, Receipt::Stamped(stamp(10)));
    assert_eq!(script.sent(160).len(), 1);
    script.submit(0);
    assert_eq!(script.sent(10).len(), 1);
}

#[test]
fn a_node_that_is_far_behind_gets_one_atomic_append_at_a_time_until_it_catches_up() {
    let mut script = Script::new(eager());
    let mut round_trip = |lag_ms| {
        for _ in 0..20 {
            script.client.submit_atomic(script.now, &script.session, &[Shard(0), Shard(2)], b"data").unwrap();
        }
        let sent = script.sent(1);
        sent.iter().for_each(|it| script.answer_late(it, Receipt::Stamped(stamp(10)), lag_ms));
        sent.len()
    };
    assert_eq!([round_trip(20), round_trip(20)], [20, 20]);
    assert_eq!((0..12).map(|_| round_trip(200)).min(), Some(1));
    // BUG-4532: it grows by half an append in a round trip, and then by a sixteenth.
    let regrowth = Vec::from_iter((0..35).map(|_| round_trip(0)));
    assert!(regrowth.is_sorted() && (6..=10).contains(&regrowth[14]) && regrowth[34] > 20, "{regrowth:?}");
}

#[test]
fn a_window_that_has_regrown_after_an_overload_takes_the_usual_steps_again() {
    let regrowth_after_crowding = |first_lag_ms| {
        let mut script = Script::new(eager());
        let mut round_trip = |lag_ms, is_crowded| {
            for _ in 0..20 {
                script
                    .client
                    .submit_atomic(script.now, &script.session, &[Shard(0), Shard(2)], b"data")
                    .unwrap();
            }
            let sent = script.sent(1);
            for append in &sent {
                if is_crowded {
                    script.hear(Response::Crowded { lane: append.lane, id: append.id });
                }
                script.answer_late(append, Receipt::Stamped(stamp(10)), lag_ms);
            }
            sent.len()
        };
        (0..3).for_each(|_| _ = round_trip(first_lag_ms, false));
        (0..80).for_each(|_| _ = round_trip(0, false));
        assert_eq!((0..12).map(|_| round_trip(0, true)).min(), Some(1));
        (0..8).map(|_| round_trip(0, false)).sum::<usize>()
    };
    assert_eq!(regrowth_after_crowding(200), regrowth_after_crowding(0));
}

#[test]
fn a_new_receipt_stands_for_a_ping_but_no_node_goes_a_second_without_a_request() {
    let pings_to_head = |append_every: u64, is_repeat: bool, unheard_at: u64| {
        let (mut script, mut pings, mut asked_ms) = (Script::new(eager()), Vec::new(), [0; 2]);
        for ms in 1..=6000 {
            script.now = Time(ms * 1_000_000);
            if ms % append_every == 0 {
                script.submit(0);
            }
            if ms == unheard_at {
                script.hear(Response::Unheard);
            }
            script.client.advance(script.now);
            while let Some((node, request)) = script.client.poll_request() {
                asked_ms[usize::from(node.0)] = ms;
                match request {
                    Request::Append(append) => {
                        script.answer(&append, Receipt::Stamped(stamp(if is_repeat { 1 } else { ms })))
                    }
                    Request::Ping { .. } if node == NodeId(0) => pings.push(ms),
                    _ => {}
                }
            }
            assert!(asked_ms.iter().all(|at| ms - at < 1000), "at {ms} ms: {asked_ms:?}");
        }
        pings
    };
    assert_eq!(pings_to_head(300, false, 0), [5000]);
    assert_eq!(pings_to_head(300, false, 1100), [1900]);
    assert_eq!(pings_to_head(300, true, 0).len(), 6);
    assert!(pings_to_head(1700, false, 0).len() >= 3);
}

#[test]
fn later_receipts_do_not_hide_that_an_earlier_one_was_lost() {
    let mut script = Script::new(eager());
    script.send(0);
    for _ in 0..3 {
        let (_, later) = script.send(0);
        script.answer(&later, Receipt::Stamped(stamp(10)));
        script.sent(100);
    }
    assert_eq!(serials(&script.sent(200)), [(0, 0)]);
}

#[test]
fn slow_answers_do_not_put_off_resends_for_long() {
    let mut script = Script::new(eager());
    let earlier = Vec::from_iter((0..20).map(|_| script.send_atomic()));
    for append in &earlier {
        assert_eq!(script.sent(300), []);
        script.answer(append, Receipt::Stamped(stamp(10)));
    }
    let lost = [script.send_atomic()];
    for _ in 0..3 {
        assert_eq!(script.sent(1900), []);
        assert!((0..60).any(|_| script.sent(10) == lost));
    }
}

#[test]
fn an_earlier_receipt_does_not_put_off_an_atomic_append_that_was_turned_away() {
    let mut script = Script::new(eager());
    let [taken, turned_away] = [script.send_atomic(), script.send_atomic()];
    script.hear(Response::Retry { lane: turned_away.lane });
    script.answer(&taken, Receipt::Stamped(stamp(10)));
    assert_eq!(serials(&script.sent(20)), [(1, 1)]);
}

#[test]
fn the_three_outcomes_are_never_confused() {
    let mut script = Script::new(eager());
    let (refused, append) = script.send(0);
    script.answer(&append, Receipt::Refused(Refusal::UnknownContext));
    script.answer(&append, Receipt::Stamped(stamp(10)));
    assert_eq!(error(&refused), Refusal::UnknownContext.into());
    let (too_old, append) = script.send(0);
    script.answer(&append, Receipt::TooOld);
    assert_eq!(error(&too_old), AppendError::Unknown(Unknown::TooOld));

    let (unanswered, _) = script.send(0);
    script.client.handle_disconnected(script.now, NodeId(0));
    let unsent = script.submit(0);
    script.sent(20_000);
    let late = script.submit(0);
    script.sent(10_000);
    assert_eq!(error(&unanswered), AppendError::Unknown(Unknown::TimedOut(Lane(0))));
    assert_eq!(error(&unsent), AppendError::Refused(Refused::NeverSent(Lane(0))));
    assert_eq!(late.try_result(), None);
    script.client.handle_connected(script.now, NodeId(0));
    assert_eq!(serials(&script.sent(0)), [(3, 3)], "the lane is told to bar the one given up on");
}

#[test]
fn mistakes_are_refused_without_asking() {
    let mut script = Script::new(eager());
    script
        .client
        .limit_appends_to(sennit_wire::Grants { append: "0-2".parse().unwrap(), ..Default::default() });
    assert_eq!(error(&script.submit(4)), Refusal::UnknownShard(Shard(4)).into());
    assert_eq!(error(&script.submit(3)), Refusal::Forbidden.into());
    let mut atomic = |shards: &[u32], data: &[u8]| {
        let shards: Shards = shards.iter().map(Shard::from).collect();
        error(&script.client.submit_atomic(Time(0), &script.session, &shards, data).unwrap())
    };
    assert_eq!(atomic(&[], b""), Refusal::BadShardList.into());
    assert_eq!(atomic(&[1, 0, 1], b""), Refusal::BadShardList.into());
    assert_eq!(atomic(&[0, 3], b""), Refusal::Forbidden.into());
    assert_eq!(atomic(&[0, 1], &[0; 101]), Refusal::TooLarge { limit_bytes: 100 }.into());
    assert_eq!(script.sent(0), []);
}

#[test]
fn a_full_disk_is_left_alone_for_a_second() {
    let mut script = Script::new(eager());
    let (_, append) = script.send(0);
    script.answer(&append, Receipt::Refused(Refusal::DiskFull));
    assert_eq!(error(&script.submit(0)), Refusal::DiskFull.into());
    assert_eq!(script.sent(1000), []);
    script.send(0);
}

#[test]
fn a_dead_lane_fills_up_without_blocking_the_others() {
    let mut script = Script::new(Tuning { client_bytes: 1000, ..eager() });
    let mut submit = || script.client.submit(Time(0), &script.session, Shard(0), &[0; 100]);
    assert_eq!((0..20).find_map(|_| submit().err()), Some(NoRoom(Lane(0))));
    script.submit(1);
    assert_eq!(script.sent(0).len(), 2);
}

#[test]
fn atomic_appends_that_wait_for_a_dead_lane_block_only_each_other() {
    let mut script = Script::new(Tuning { lane_bytes: 8000, ..eager() });
    let mut atomic = |shards: [u32; 2]| {
        script.client.submit_atomic(Time(0), &script.session, &shards.map(Shard::from), &[0; 100]).err()
    };
    assert_eq!((0..20).find_map(|_| atomic([1, 3])), Some(NoRoom(Lane(1))));
    assert_eq!(
        [atomic([0, 1]), atomic([1, 2]), atomic([0, 2])].map(|full| full.is_some()),
        [true, true, false]
    );
    script.submit(0);
    script.submit(1);
}

#[test]
fn busy_lanes_send_on_the_same_beat_and_a_quiet_one_at_once() {
    let mut script = Script::new(Tuning { linger: Duration::from_millis(10), ..Tuning::default() });
    let mut sent = Vec::new();
    for shard in [0, 1] {
        sent.push(script.send(shard).1);
        script.submit(shard);
        assert_eq!(script.sent(4), []);
    }
    sent.extend(script.sent(2));
    assert_eq!(sent.len(), 4);
    assert_eq!(script.sent(11), []);

    // A lane is busy for as long as it owes an answer, however many beats have passed.
    script.submit(1);
    assert_eq!(script.sent(8), []);
    assert_eq!(script.sent(1).len(), 1);
    sent.iter().for_each(|append| script.answer(append, Receipt::Stamped(stamp(10))));
    script.send(0);
}

#[test]
fn atomic_appends_wait_for_the_beat_only_behind_another() {
    let mut script = Script::new(Tuning { linger: Duration::from_millis(10), ..Tuning::default() });
    let mut send_atomic = |wait_ms| {
        script.client.submit_atomic(script.now, &script.session, &[0, 1].map(Shard::from), b"data").unwrap();
        script.sent(wait_ms).len()
    };
    assert_eq!([send_atomic(0), send_atomic(4), send_atomic(4), send_atomic(2)], [1, 0, 0, 3]);
}

#[test]
fn a_crowded_lane_is_sent_less_until_it_stops_saying_so() {
    let mut script = Script::new(eager());
    let mut round_trip = |is_crowded: bool| {
        while script.client.submit(script.now, &script.session, Shard(0), &[0; 100]).is_ok() {}
        let sent = script.sent(0);
        for Append { lane, id, .. } in sent.iter().filter(|_| is_crowded) {
            script.hear(Response::Crowded { lane: *lane, id: *id });
        }
        sent.iter().for_each(|append| script.answer(append, Receipt::Stamped(stamp(10))));
        sent.iter().map(|append| append.to_bytes().len()).sum::<usize>()
    };
    let first = round_trip(false);
    assert!((0..5).map(|_| round_trip(false)).max() > Some(4 * first), "an unused window starts small");
    let full = round_trip(true);
    assert!((full / 2..full).contains(&round_trip(true)), "one round trip's complaints count once");
    assert!((0..200).map(|_| round_trip(true)).min() < Some(full / 20));
    assert!((0..200).map(|_| round_trip(false)).max() > Some(full * 3 / 4));
}

/// BUG-2721. The head says that each atomic append was crowded, and takes three round trips to answer it.
#[test]
fn atomic_appends_keep_pace_with_batches_on_a_crowded_lane() {
    let (mut script, mut unanswered) = (Script::new(eager()), vec![Vec::new(); 2]);
    let mut round_trip = |entries: usize| {
        (0..entries).for_each(|_| drop(script.submit(0)));
        for _ in 0..5 {
            script.client.submit_atomic(script.now, &script.session, &[Shard(0), Shard(2)], b"data").unwrap();
        }
        let (atomics, batches): (Vec<_>, Vec<_>) =
            script.sent(1).into_iter().partition(|it| it.id.sequence == Sequence::Atomics);
        let count = atomics.len();
        atomics.iter().for_each(|it| script.hear(Response::Crowded { lane: it.lane, id: it.id }));
        unanswered.push(atomics);
        for append in batches.iter().chain(&unanswered.remove(0)) {
            script.answer(append, Receipt::Stamped(stamp(10)));
        }
        count
    };
    assert_eq!((0..100).map(|_| round_trip(2000)).sum::<usize>(), 500);
    assert!((0..100).map(|_| round_trip(0)).sum::<usize>() < 100, "alone, they heed the head");
}

#[test]
fn serials_stay_inside_the_window() {
    let mut script = Script::new(Tuning { lane_bytes: 32 << 20, ..eager() });
    for _ in 0..=WRITER_WINDOW {
        script.client.submit_atomic(Time(0), &script.session, &[Shard(2), Shard(0)], b"").unwrap();
    }
    let mut sent = script.sent(0);
    let mut answered = 1;
    while let Some(append) = sent.get(answered).cloned() {
        script.answer(&append, Receipt::Stamped(stamp(10)));
        sent.extend(script.sent(0));
        answered += 1;
    }
    let (old, new): (Vec<_>, Vec<_>) = sent.iter().cloned().partition(|it| it.id.writer == sent[0].id.writer);
    assert_eq!((old.len() as u64, serials(&new)), (WRITER_WINDOW, vec![(0, 0)]));
    assert!(
        (1..=MAX_ATOMIC_SHARDS as u64)
            .all(|count| new[0].id.writer.key % count == old[0].id.writer.key % count)
    );
    assert_eq!(script.sent(1000)[0].id, sent[0].id);
    assert!(!script.client.is_complete());
    script.answer(&sent[0], Receipt::Stamped(stamp(11)));
    assert!(script.client.is_complete());
}

/// BUG-3154. A lane that has forgotten the writer knows a late copy by its `after`.
#[test]
fn a_guards_stamp_does_not_make_its_append_seem_recent() {
    let mut script = Script::new(eager());
    let mut forged =
        Bookmark::new(ClusterId(1), BookmarkPart { shards: shard_ranges(&[Shard(0)]), ..Default::default() });
    forged.delivered[Origin(0)] = stamp(1 << 40);
    let conditions = sennit::Conditions::new().tag("a").unless_changed(&forged);
    script.client.submit_if(Time(0), &script.session, &[Shard(0)], b"", &conditions).unwrap();
    assert_eq!(script.sent(0)[0].after, stamp(5));
}

#[test]
fn a_keyed_append_that_is_refused_or_never_sent_is_unknown_and_holds_up_no_other() {
    let mut script = Script::new(eager());
    let submit = |script: &mut Script| {
        let key = AppendKey::undated("order-17");
        script.client.submit_keyed(script.now, &script.session, &key, &[Shard(0)], b"").unwrap()
    };
    let unknown = |refused| Some(Err(KeyedError::Unknown(KeyedUnknown::AttemptRefused(refused))));
    let mut lane = Lane(0);
    for refusal in [Refusal::DiskFull, Refusal::TooManyKeys, Refusal::Forbidden] {
        let (pending, sent) = (submit(&mut script), script.sent(0).remove(0));
        script.answer(&sent, Receipt::Refused(refusal));
        assert_eq!(pending.try_result(), unknown(Refused::Because(refusal)));
        lane = sent.lane;
    }
    assert_eq!(script.submit(lane.0.into()).try_result(), None, "the full disk may be another lane's");

    script.client.handle_disconnected(script.now, NodeId(lane.0));
    let pending = submit(&mut script);
    script.sent(60_000);
    assert_eq!(pending.try_result(), unknown(Refused::NeverSent(lane)));
}

#[test]
fn a_keyed_append_follows_its_key_and_raises_no_other() {
    let mut script = Script::new(eager());
    let made = script.client.new_key();
    assert_eq!(made.to_string().parse(), Ok(made));
    assert_ne!(script.client.new_key(), made);
    script.hear(Response::Pong { clock: stamp(8), region_uuid: RegionUuid(1), is_current: true });
    let mut since = |key: AppendKey| {
        script.client.submit_keyed(Time(0), &script.session, &key, &[Shard(0)], b"").unwrap();
        match script.sent(0).pop()? {
            Append { body: Body::Atomic { key, .. }, after, .. } => Some((key?.since, after)),
            other => panic!("{other:?}"),
        }
    };
    let altered = |to| made.to_string().replace("-0-1.5.", to).parse().unwrap();
    assert_eq!(since(made), Some((stamp(5), stamp(8))));
    let ahead = "999.5.0.0".parse().unwrap();
    assert_eq!(since(altered("-0-999.5.")), Some((ahead, ahead)), "the lane judges whether it is forged");
    assert_eq!(since(AppendKey::undated("order-17")), Some((stamp(8), stamp(8))));
    assert_eq!(since(altered("-1-1.5.")), None, "it is from another region");
}

#[test]
fn a_named_writer_learns_what_was_committed() {
    let mut script = Script::new(eager());
    let standing = |lane: Lane, _| WriterState {
        incarnation: 3,
        batched_through: [7, 4][usize::from(lane.0)],
        atomics: vec![3, 9],
        forgotten_through: 2,
        fence: stamp(50),
        ..WriterState::default()
    };
    let writer = script.open(standing).unwrap();
    assert_eq!(writer.next_number(), 10);
    assert_eq!([0, 1].map(|shard| writer.was_committed(6, &[Shard::from(shard)])), [Ok(true), Ok(false)]);
    assert_eq!(
        [1, 3, 8].map(|number| writer.was_committed(number, &[Shard(1), Shard(0)])),
        [Err(sennit::Undecided::Forgotten(1)), Ok(true), Ok(false)]
    );
    assert_eq!(error(&script.numbered(&writer, 6, 0)), AppendError::Refused(Refused::StaleNumber(6)));
    assert_eq!(error(&script.numbered(&writer, 6, 1)).refusal(), Some(Refusal::Interrupted));

    let mut script = Script::new(eager());
    let writer = script.open(standing).unwrap();
    script.numbered(&writer, 6, 1);
    assert_eq!(error(&script.numbered(&writer, 5, 1)), AppendError::Refused(Refused::StaleNumber(5)));
    let sent = script.sent(0).remove(0);
    assert_eq!((sent.id.writer.incarnation, sent.number, sent.after), (3, 6, stamp(50)));

    let raced = script.open(|_, asked| WriterState { incarnation: asked + 1, ..WriterState::default() });
    assert_eq!(raced.err(), Some(WriterError::LostRace));
}

#[test]
fn a_named_writer_stops_at_its_first_failure_and_never_settles_past_it() {
    let mut script = Script::new(eager());
    let writer = script.open(|_, _| WriterState { incarnation: 1, ..WriterState::default() }).unwrap();
    let first = script.numbered(&writer, 1, 0);
    script.sent(15_000);
    let second = script.numbered(&writer, 2, 0);
    script.sent(14_999);
    let unsent = script.numbered(&writer, 3, 0);
    script.sent(1);
    assert_eq!((error(&first).is_definite(), second.try_result()), (false, None));
    assert_eq!(error(&unsent), Refusal::Interrupted.into());
    assert_eq!(error(&script.numbered(&writer, 4, 1)), Refusal::Interrupted.into());
    assert_eq!(serials(&script.sent(5000))[0], (1, 0));
}

#[test]
fn a_node_from_another_life_of_the_region_is_not_heard_until_it_returns() {
    let mut script = Script::unmet(Tuning::default());
    // A region UUID with no history binds nobody.
    script.hear(Response::Pong { clock: Stamp::ZERO, region_uuid: RegionUuid(3), is_current: true });
    script.hear(Response::Pong { clock: stamp(5), region_uuid: RegionUuid(1), is_current: true });
    script.hear(Response::Pong { clock: stamp(99), region_uuid: RegionUuid(2), is_current: true });
    script.route(2, [1, 0]);
    assert_eq!((script.client.after(), script.client.routes().version), (stamp(5), (1, 1)));

    script.hear(Response::Pong { clock: stamp(6), region_uuid: RegionUuid(1), is_current: true });
    script.route(2, [1, 0]);
    assert_eq!((script.client.after(), script.client.routes().version), (stamp(6), (1, 2)));
}

#[test]
fn an_acknowledged_append_joins_its_sessions_context_though_nobody_waits_for_it() {
    let mut script = Script::new(Tuning::default());
    let other = script.client.session();
    drop([script.submit(0), script.submit(2)]);
    drop(script.client.submit(script.now, &other, Shard(0), b"data"));
    let sent = script.sent(0);
    script.answer(&sent[0], Receipt::Stamped(stamp(20)));
    assert_eq!([&script.session, &other].map(|it| it.context().seen[Origin(0)]), [stamp(21), stamp(22)]);
}

/// BUG-348.
#[test]
fn no_text_is_taken_for_an_undated_key_by_accident() {
    let made = Script::new(eager()).client.new_key();
    let printed = made.to_string();
    assert_eq!(AppendKey::from_text(&printed), Ok(made));
    for text in (0..printed.len()).map(|length| &printed[..length]).chain(["order-17", "undated:"]) {
        assert!(AppendKey::from_text(text).is_err(), "{text}");
    }
    assert_eq!(AppendKey::from_text("undated:order-17"), Ok(AppendKey::undated("order-17")));
}
