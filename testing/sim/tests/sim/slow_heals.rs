//! Promises 8 and 9: what holds up remote entries though the links between their two regions have room.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::Channel;
use sennit_sim::{AppendId, Death, Fate, Limits, Message, Party, ReaderId, Shape, Shipment, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Time, Wire};

use crate::timing::assert_usually_below;

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A reader, and how stale it is about the entries that are listed in `sent`.
struct Tail {
    reader: ReaderId,
    seen: usize,
    sent: BTreeMap<AppendId, Time>,
}

impl Tail {
    fn new(world: &mut World, region: Origin, shards: &[u32]) -> Self {
        let session = world.new_session(region);
        Self {
            reader: world.read(session, shards, Start::Oldest, Until::Forever),
            seen: 0,
            sent: BTreeMap::new(),
        }
    }

    /// The age of the oldest entry that it has yet to get.
    fn lag(&mut self, world: &World) -> Duration {
        let delivered = &world.reading(self.reader).delivered;
        delivered[self.seen..].iter().for_each(|append| _ = self.sent.remove(append));
        self.seen = delivered.len();
        self.sent.values().next().map_or(Duration::ZERO, |sent| world.now() - *sent)
    }
}

/// BUG-391. No link is ever cut. East has a hot spot, which only its link to far is too thin for.
#[test]
fn a_region_on_a_thin_link_does_not_hold_up_the_other_two() {
    const THIN_BYTES_PER_S: f64 = 250e3;
    let mut world = World::healthy(Shape::of(&[3, 3, 3], 1, 1));
    let sessions = [EAST, CENTRAL, FAR].map(|region| world.new_session(region));
    let [mut tail, mut far_tail] = [CENTRAL, FAR].map(|region| Tail::new(&mut world, region, &[0]));
    let [east, far] =
        [EAST, FAR].map(|region| Vec::from_iter(world.nodes_of(region).into_iter().map(Party::Node)));
    let now = Rc::new(Cell::new(world.now()));
    let (clock, mut free_at) = (now.clone(), world.now());
    world.filter(move |envelope| match &envelope.message {
        Message::Peer(it)
            if it.channel() == Channel::Bulk
                && east.contains(&envelope.from)
                && far.contains(&envelope.to) =>
        {
            free_at = free_at.max(clock.get())
                + Duration::from_secs_f64(it.to_bytes().len() as f64 / THIN_BYTES_PER_S);
            Fate::Delay(free_at - clock.get())
        }
        _ => Fate::Deliver,
    });
    let mut longest = Duration::ZERO;
    // For 20 s, east writes 1 MB/s.
    for _ in 0..2000 {
        let append = world.append_sized(sessions[0], &[0], 10_000);
        tail.sent.insert(append, world.now());
        far_tail.sent.insert(append, world.now());
        sessions[1..].iter().for_each(|session| _ = world.append(*session, &[0]));
        let end = world.now() + ms(10);
        while world.step(end) {
            now.set(world.now());
        }
        longest = longest.max(tail.lag(&world));
        assert!(far_tail.lag(&world) < ms(5000), "far fell 5 s behind east, though central could relay");
    }
    println!("central fell {longest:?} behind east");
    assert!(
        longest < Duration::from_secs(1),
        "central fell {longest:?} behind east, on a link with no limit"
    );
}

/// How long a backlog of 100 MB takes to drain, on links, disks and processors that have no limit. Every 20 ms each
/// node's delay is drawn afresh, with this mean. It does not depend on the load.
fn drain_time(mean_jitter: Duration) -> Duration {
    drain_time_with([10_000; 2], mean_jitter, 0)
}

/// The same, with entries of these sizes before the split and in it, and no jitter before this time. The heal is at 13,000 ms.
fn drain_time_with(entry_bytes: [usize; 2], mean_jitter: Duration, jitter_from_ms: u64) -> Duration {
    let mut world = World::healthy(Shape::of(&[3, 3], 3, 3));
    let (mut random, nodes) =
        (fastrand::Rng::with_seed(1), [world.nodes_of(EAST), world.nodes_of(CENTRAL)].concat());
    let sessions = [EAST, CENTRAL].map(|region| world.new_session(region));
    let mut tail = Tail::new(&mut world, CENTRAL, &[0, 1, 2]);
    let (cut_ms, heal_ms) = (3000, 13_000);
    for turn in 0..60_000 {
        if turn % 20 == 0 && turn >= jitter_from_ms {
            nodes
                .iter()
                .for_each(|node| world.delay_link(*node, mean_jitter.mul_f64(-(1.0 - random.f64()).ln())));
        }
        if turn == cut_ms {
            world.isolate(CENTRAL);
        } else if turn == heal_ms {
            world.mend_all();
        }
        let shard = [turn as u32 % 3];
        let bytes = entry_bytes[usize::from(turn >= cut_ms)];
        let append = world.append_sized(sessions[0], &shard, if turn < heal_ms { bytes } else { 100 });
        tail.sent.extend((turn < heal_ms).then_some((append, world.now())));
        world.append_sized(sessions[1], &shard, 100);
        world.run_for(ms(1));
        if tail.lag(&world).is_zero() && turn > heal_ms {
            return ms(turn - heal_ms);
        }
    }
    Duration::MAX
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn jitter_does_not_slow_a_catch_up() {
    let times = [0, 1000, 2500, 5000].map(|us| (us, drain_time(Duration::from_micros(us))));
    println!("mean jitter in µs, and the time to drain: {times:?}");
    assert!(times.iter().all(|(_, took)| *took < Duration::from_secs(5)), "{times:?}");
}

/// BUG-2550 showed in one schedule of three.
#[test]
#[ignore = "long; .ci/run runs it"]
fn jitter_in_a_first_burst_does_not_pause_a_busy_nodes_backlog() {
    let times = Vec::from_iter((5001..=5009).map(|us| drain_time(Duration::from_micros(us))));
    assert!(times.iter().all(|took| *took < Duration::from_secs(5)), "{times:?}");
}

/// A twentieth of promise 9's 6 GB. The jitter begins in the catch-up, as it does on a machine that the catch-up makes busy.
#[test]
#[ignore = "long; .ci/run runs it"]
fn jitter_that_begins_in_a_catch_up_does_not_make_it_late() {
    for from_ms in [14_300, 14_000, 13_700] {
        let took = drain_time_with([100, 30_000], ms(5), from_ms);
        assert!(took < Duration::from_secs(5), "300 MB took {took:?}, with jitter from {from_ms} ms");
    }
}

/// A quarter of promise 9's 6 GB, all on one shard, with links, disks and processors that have no limit. It needs 4 GB of memory.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_hot_shards_backlog_is_readable_within_five_seconds() {
    let mut shape = Shape::of(&[1, 1], 1, 2);
    (shape.tuning.replicas, shape.tuning.min_replicas, shape.storage.compact_after) = (1, 1, None);
    let mut world = World::healthy(shape);
    let (session, mut tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[1]));
    world.isolate(CENTRAL);
    for _ in 0..15_000 {
        world.append_sized(session, &[0], 100_000);
        world.run_for(ms(2));
    }
    tail.sent.insert(world.append(session, &[1]), world.now());
    world.run_for(ms(100));
    world.mend_all();
    let healed = world.now();
    while !tail.lag(&world).is_zero() {
        world.run_for(ms(10));
    }
    let took = world.now() - healed;
    println!("1.5 GB took {took:?}");
    assert!(took < Duration::from_secs(5), "1.5 GB took {took:?}");
}

/// The most that far is ever behind, in 30 s of light load.
fn lag_in_far(world: &mut World) -> Duration {
    let sessions = [EAST, CENTRAL, FAR].map(|region| world.new_session(region));
    let mut tail = Tail::new(world, FAR, &[0, 1, 2, 3]);
    let mut longest = Duration::ZERO;
    for turn in 0..300 {
        for session in sessions {
            tail.sent.insert(world.append(session, &[turn % 4]), world.now());
        }
        world.run_for(ms(100));
        longest = longest.max(tail.lag(world));
    }
    println!("far was up to {longest:?} behind");
    longest
}

/// BUG-391. The link between east and far carries small messages and loses large ones, as a tunnel with the wrong MTU does.
#[test]
fn entries_go_round_a_link_that_carries_no_bulk() {
    let mut world = World::healthy(Shape::of(&[4, 4, 4], 4, 4));
    let [east, far] =
        [EAST, FAR].map(|region| Vec::from_iter(world.nodes_of(region).into_iter().map(Party::Node)));
    world.drop_messages(move |it| {
        let is_bulk = matches!(&it.message, Message::Peer(it) if it.channel() == Channel::Bulk);
        is_bulk && east.contains(&it.from) && far.contains(&it.to)
    });
    let lag = lag_in_far(&mut world);
    assert!(lag < Duration::from_secs(3), "far is {lag:?} behind\n{}", world.status());
}

/// Far is cut off for 3 s, and one of its machines loses power just as the link returns.
#[test]
#[ignore = "long; .ci/run runs it"]
fn entries_flow_within_a_second_of_a_heal_though_a_node_goes_silent() {
    let times = [0, 1, 2, 3].map(|place| {
        let mut world = World::healthy(Shape::of(&[4, 4, 4], 16, 16));
        let sessions = [EAST, CENTRAL, FAR].map(|region| world.new_session(region));
        let mut tails = [EAST, CENTRAL].map(|region| Tail::new(&mut world, region, &Vec::from_iter(0..16)));
        world.isolate(FAR);
        let first = world.append(sessions[2], &[0]);
        tails.iter_mut().for_each(|tail| _ = tail.sent.insert(first, world.now()));
        let mut shards = (0..16).cycle();
        let mut load = |world: &mut World| {
            let shard = shards.next().unwrap();
            sessions.iter().for_each(|session| _ = world.append(*session, &[shard]));
            world.run_for(ms(30));
        };
        (0..100).for_each(|_| load(&mut world));
        world.kill(world.nodes_of(FAR)[place], Death::PowerLoss);
        world.mend_all();
        let healed = world.now();
        while tails.iter_mut().any(|tail| !tail.lag(&world).is_zero()) {
            load(&mut world);
        }
        world.now() - healed
    });
    println!("{times:?}");
    assert!(times.iter().all(|took| *took < Duration::from_secs(1)), "entries flowed after {times:?}");
}

/// How many seconds the last region takes to get a backlog of 30 MB from east, once `fate` decides for the messages that
/// it is sent by other regions. That is given each one's size, if it is bulk, and the time.
fn drain_s(shape: Shape, mut fate: impl FnMut(Option<usize>, Time) -> Fate + 'static) -> f64 {
    const ENTRIES: usize = 3000;
    let mut world = World::healthy(shape);
    let (session, last) = (world.new_session(EAST), *world.regions().last().unwrap());
    let shards = Vec::from_iter(0..16);
    world.isolate(last);
    for shard in shards.iter().cycle().take(ENTRIES) {
        world.append_sized(session, &[*shard], 10_000);
        world.run_for(ms(2));
    }
    world.run_for(ms(1000));
    let inside = Vec::from_iter(world.nodes_of(last).into_iter().map(Party::Node));
    let now = Rc::new(Cell::new(world.now()));
    let clock = now.clone();
    world.filter(move |envelope| match &envelope.message {
        Message::Peer(it) if inside.contains(&envelope.to) && !inside.contains(&envelope.from) => {
            fate((it.channel() == Channel::Bulk).then(|| it.to_bytes().len()), clock.get())
        }
        _ => Fate::Deliver,
    });
    let (tail, healed) = (Tail::new(&mut world, last, &shards), world.now());
    world.mend_all();
    while world.reading(tail.reader).delivered.len() < ENTRIES && world.step(healed + ms(120_000)) {
        now.set(world.now());
    }
    (world.now() - healed).as_secs_f64()
}

/// BUG-510. Far's own link carries 1 MB/s, so no detour can help. Each one added a window to what was queued.
#[test]
fn detours_do_not_fill_a_regions_own_thin_link_with_repeats() {
    for lanes in [1, 16] {
        let mut free_at = Time(0);
        let took_s = drain_s(Shape::of(&[3, 3, 3], lanes, 16), move |bulk_bytes, now| {
            let Some(bytes) = bulk_bytes else { return Fate::Deliver };
            free_at = free_at.max(now) + Duration::from_secs_f64(bytes as f64 / 1e6);
            Fate::Delay(free_at - now)
        });
        println!("{lanes} lanes took {took_s:.1} s");
        assert!(took_s < 55.0, "{lanes} lanes took {took_s:.1} s, where the link needs 30");
    }
}

/// BUG-511. Every grant took over a second, however small, so the window kept shrinking.
#[test]
fn a_long_round_trip_is_not_taken_for_a_queue() {
    let took_s = drain_s(Shape::of(&[3, 3], 1, 16), |_, _| Fate::Delay(ms(1000)));
    println!("it took {took_s:.1} s");
    assert!(took_s < 12.0, "it took {took_s:.1} s, on a link with no limit");
}

/// BUG-4411. A source was given up before its first answer could arrive, and so was the next.
#[test]
fn a_backlog_crosses_a_very_long_link_in_a_few_round_trips() {
    for (lanes, round_trip_ms) in [(3, 1500), (16, 1500), (3, 2400)] {
        let shape = Shape { remote_hop: ms(round_trip_ms / 2), ..Shape::of(&[3, 3], lanes, 16) };
        let took_s = drain_s(shape, |_, _| Fate::Delay(ms(1)));
        let round_trips = took_s * 1000.0 / round_trip_ms as f64;
        println!("{lanes} lanes took {round_trips:.1} round trips of {round_trip_ms} ms");
        assert!(round_trips < 5.0, "{lanes} lanes took {round_trips:.1} round trips of {round_trip_ms} ms");
    }
}

/// Records wait for a second behind other traffic, and small messages do not.
#[test]
fn a_delay_that_only_records_have_does_not_slow_a_catch_up() {
    let fate = |bulk_bytes: Option<usize>, _| bulk_bytes.map_or(Fate::Deliver, |_| Fate::Delay(ms(1000)));
    let took_s = drain_s(Shape::of(&[3, 3], 1, 16), fate);
    assert!(took_s < 12.0, "it took {took_s:.1} s, on a link with no limit");
}

/// One node's link loses large messages, as a tunnel with the wrong MTU does. Its lanes' other members have whole links.
#[test]
fn entries_go_round_one_nodes_link_that_carries_no_bulk_with_two_regions() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    let east = Vec::from_iter(world.nodes_of(EAST).into_iter().map(Party::Node));
    let gateway = Party::Node(world.replicas(CENTRAL, Lane(0))[1]);
    world.drop_messages(move |it| it.shipment().is_some() && east.contains(&it.from) && it.to == gateway);
    let (session, mut tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0]));
    tail.sent.insert(world.append(session, &[0]), world.now());
    world.run_for(ms(30_000));
    assert_eq!(tail.lag(&world), Duration::ZERO, "the entry has not arrived");
}

/// BUG-391. Each node in turn loses all of its bulk to and from the other regions, under a steady load.
#[test]
fn entries_go_round_any_one_node_whose_links_carry_no_bulk() {
    for (sizes, place) in (0..6).flat_map(|place| [(&[3, 3][..], place), (&[3, 3, 3], place)]) {
        let mut world = World::healthy(Shape::of(sizes, 2, 2));
        let node = world.all_nodes().nth(place).unwrap();
        let abroad = world.all_nodes().filter(|it| world.region_of(*it) != world.region_of(node));
        let (node, abroad) = (Party::Node(node), Vec::from_iter(abroad.map(Party::Node)));
        world.drop_messages(move |it| {
            matches!(&it.message, Message::Peer(it) if it.channel() == Channel::Bulk)
                && (it.from == node && abroad.contains(&it.to) || it.to == node && abroad.contains(&it.from))
        });
        let (session, mut tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0, 1]));
        let mut longest = Duration::ZERO;
        for turn in 0..400 {
            tail.sent.insert(world.append(session, &[turn % 2]), world.now());
            world.run_for(ms(100));
            longest = longest.max(tail.lag(&world));
        }
        println!("{sizes:?}, {node:?}: {longest:?} behind");
        assert!(longest < ms(5000), "{sizes:?}, {node:?}: {longest:?} behind");
    }
}

/// BUG-601. After a split there is a backlog, for which the gateway waits longer. It must still go round, and stay round.
#[test]
fn a_busy_streams_entries_go_round_a_node_whose_links_carry_no_bulk() {
    for (sizes, is_split) in [(&[3, 3][..], false), (&[3, 3], true), (&[3, 3, 3], true)] {
        // The split itself lasts 1.5 s.
        let limit = ms(if is_split { 15_000 } else { 5000 });
        assert_usually_below(limit, &format!("the lags of {sizes:?}"), |seed| {
            lag_with_no_bulk(sizes, is_split, seed)
        });
    }
}

fn lag_with_no_bulk(sizes: &[u16], is_split: bool, seed: u64) -> Duration {
    let mut world = World::new(Shape::of(sizes, 1, 1), seed);
    world.await_health();
    let node = world.replicas(CENTRAL, Lane(0))[1];
    let abroad = world.all_nodes().filter(|it| world.region_of(*it) != CENTRAL);
    let (node, abroad) = (Party::Node(node), Vec::from_iter(abroad.map(Party::Node)));
    let (session, mut tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0]));
    let mut longest = Duration::ZERO;
    if is_split {
        world.isolate(CENTRAL);
    }
    for turn in 0..3000 {
        if turn == 100 {
            world.mend_all();
            let abroad = abroad.clone();
            world.drop_messages(move |it| {
                matches!(&it.message, Message::Peer(it) if it.channel() == Channel::Bulk)
                    && (it.from == node && abroad.contains(&it.to)
                        || it.to == node && abroad.contains(&it.from))
            });
        }
        tail.sent.insert(world.append(session, &[0]), world.now());
        world.run_for(ms(15));
        longest = longest.max(tail.lag(&world));
    }
    longest
}

/// One node's link carries 200 KB/s, and its peers' have no limit. Were it cut, they would take over.
/// The load is even, so that the balancer does not happen to mend it.
#[test]
fn entries_go_round_one_nodes_slow_link_with_two_regions() {
    let mut world = World::healthy(Shape::of(&[3, 3], 3, 3));
    let east = Vec::from_iter(world.nodes_of(EAST).into_iter().map(Party::Node));
    let gateway = Party::Node(world.replicas(CENTRAL, Lane(0))[1]);
    let now = Rc::new(Cell::new(world.now()));
    let (clock, mut free_at) = (now.clone(), world.now());
    world.filter(move |envelope| match &envelope.message {
        Message::Peer(it)
            if it.channel() == Channel::Bulk && envelope.to == gateway && east.contains(&envelope.from) =>
        {
            free_at = free_at.max(clock.get()) + Duration::from_secs_f64(it.to_bytes().len() as f64 / 200e3);
            Fate::Delay(free_at - clock.get())
        }
        _ => Fate::Deliver,
    });
    let (session, mut tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0, 1, 2]));
    for turn in 0..2000 {
        tail.sent.insert(world.append_sized(session, &[turn % 3], 15_000), world.now());
        world.run_for(ms(10));
        now.set(world.now());
    }
    let lag = tail.lag(&world);
    assert!(lag < ms(5000), "remote entries fell {lag:?} behind");
}

/// Records wait behind other traffic, which no smaller window can change.
#[test]
fn a_delay_of_two_seconds_does_not_shrink_the_window() {
    let fate = |bulk_bytes: Option<usize>, _| bulk_bytes.map_or(Fate::Deliver, |_| Fate::Delay(ms(2000)));
    let took_s = drain_s(Shape::of(&[3, 3], 1, 16), fate);
    assert!(took_s < 30.0, "it took {took_s:.1} s, on a link with no limit");
}

#[test]
fn a_delay_that_begins_during_a_catch_up_does_not_shrink_the_window() {
    let mut messages = 0;
    let took_s = drain_s(Shape::of(&[3, 3], 1, 16), move |bulk_bytes, _| {
        messages += usize::from(bulk_bytes.is_some());
        if bulk_bytes.is_some() && messages > 20 { Fate::Delay(ms(1200)) } else { Fate::Deliver }
    });
    assert!(took_s < 20.0, "it took {took_s:.1} s, on a link with no limit");
}

/// The link carries 4 Mbit/s, so it has ample room for the first entry. That waits behind other lanes' backlogs.
#[test]
fn entries_flow_within_a_second_of_a_heal_on_a_thin_link() {
    let mut world = World::healthy(Shape::of(&[3, 3], 16, 16));
    let (session, shards) = (world.new_session(EAST), Vec::from_iter(0..16));
    let tail = Tail::new(&mut world, CENTRAL, &shards);
    world.isolate(CENTRAL);
    for shard in shards.iter().cycle().take(400) {
        world.append_sized(session, &[*shard], 20_000);
        world.run_for(ms(25));
    }
    let central = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().map(Party::Node));
    let now = Rc::new(Cell::new(world.now()));
    let (clock, mut free_at, healed) = (now.clone(), world.now(), world.now());
    world.filter(move |envelope| match &envelope.message {
        Message::Peer(it)
            if it.channel() == Channel::Bulk
                && central.contains(&envelope.to)
                && !central.contains(&envelope.from) =>
        {
            free_at = free_at.max(clock.get()) + Duration::from_secs_f64(it.to_bytes().len() as f64 / 500e3);
            Fate::Delay(free_at - clock.get())
        }
        _ => Fate::Deliver,
    });
    world.mend_all();
    while world.reading(tail.reader).delivered.is_empty() && world.step(healed + ms(60_000)) {
        now.set(world.now());
    }
    let took = world.now() - healed;
    assert!(took < Duration::from_secs(1), "the first entry took {took:?}");
}

/// BUG-397, which this has never shown. 200 MB cross a link of 100 Mbit/s. It is cut again, and then a node freezes for 10 s.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_second_cut_and_a_frozen_node_do_not_pause_a_long_catch_up() {
    const ENTRIES: usize = 4000;
    for frozen_in in [EAST, CENTRAL] {
        let mut shape = Shape::of(&[4, 4], 16, 16);
        shape.storage.compact_after = None;
        let mut world = World::healthy(shape);
        let (session, shards) = (world.new_session(EAST), Vec::from_iter(0..16));
        let tail = Tail::new(&mut world, CENTRAL, &shards);
        world.isolate(CENTRAL);
        for shard in shards.iter().cycle().take(ENTRIES) {
            world.append_sized(session, &[*shard], 50_000);
            world.run_for(ms(2));
        }
        let central = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().map(Party::Node));
        let now = Rc::new(Cell::new(world.now()));
        let (clock, mut free_at) = (now.clone(), world.now());
        world.filter(move |envelope| match &envelope.message {
            Message::Peer(it)
                if it.channel() == Channel::Bulk
                    && central.contains(&envelope.to)
                    && !central.contains(&envelope.from) =>
            {
                free_at =
                    free_at.max(clock.get()) + Duration::from_secs_f64(it.to_bytes().len() as f64 / 12.5e6);
                Fate::Delay(free_at - clock.get())
            }
            _ => Fate::Deliver,
        });
        let (mut delivered, mut delivered_at, mut longest) = (0, world.now(), Duration::ZERO);
        for turn in 0.. {
            match turn {
                0 | 50 => world.mend_all(),
                40 => world.isolate(CENTRAL),
                60 => world.pause(world.nodes_of(frozen_in)[1], ms(10_000)),
                _ => {}
            }
            let end = world.now() + ms(100);
            while world.step(end) {
                now.set(world.now());
            }
            let count = world.reading(tail.reader).delivered.len();
            if count == ENTRIES {
                break;
            } else if count > delivered {
                (delivered, delivered_at) = (count, world.now());
            }
            longest = longest.max(world.now() - delivered_at);
            assert!(longest < ms(5000), "nothing has come for {longest:?}, after {delivered} entries");
        }
        println!("the longest pause was {longest:?}");
    }
}

/// BUG-395's pause holds for as long as local appends keep a queue. Here they come in bursts that fill central's links.
#[test]
fn a_catch_up_ends_though_local_appends_keep_the_links_full() {
    for local_bytes in [9_000, 12_000, 14_000] {
        let limits = sennit_sim::Limits { node_bytes_per_s: Some(3_000_000), ..Default::default() };
        let mut world = World::healthy(Shape { limits, ..Shape::of(&[3, 3], 3, 6) });
        let sessions = [EAST, CENTRAL].map(|region| world.new_session(region));
        let mut tail = Tail::new(&mut world, CENTRAL, &[0, 1, 2]);
        world.isolate(CENTRAL);
        let caught_up = (0..6000).find(|turn| {
            if *turn == 400 {
                world.mend_all();
            }
            tail.sent.insert(world.append_sized(sessions[0], &[turn % 3], 1000), world.now());
            if turn % 10 == 0 {
                (0..30).for_each(|it| _ = world.append_sized(sessions[1], &[3 + it % 3], local_bytes / 2));
            }
            world.run_for(ms(10));
            tail.lag(&world) < ms(1000) && *turn > 400
        });
        println!("{local_bytes}: caught up at turn {caught_up:?}");
        // Class 3 alone gains a quarter of a second in each.
        assert!(caught_up.is_some_and(|turn| turn < 400 + 5 * 400), "{local_bytes}: {caught_up:?}");
    }
}

/// Only far's link to central is thin. Far's backlog is on shards that the reader does not follow, but in the same lanes.
#[test]
#[ignore = "open bug: BUG-1122"]
#[should_panic(expected = "the entry took")]
fn open_bug_an_entry_behind_a_backlog_on_one_thin_link_comes_within_a_second_of_a_heal() {
    let mut world = World::healthy(Shape::of(&[3, 3, 3], 16, 32));
    let (session, mut tail) = (world.new_session(FAR), Tail::new(&mut world, CENTRAL, &[0]));
    world.isolate(CENTRAL);
    world.run_for(ms(500));
    for shard in (16..32).cycle().take(500) {
        world.append_sized(session, &[shard], 20_000);
        world.run_for(ms(2));
    }
    tail.sent.insert(world.append(session, &[0]), world.now());
    world.run_for(ms(2000));
    let [central, far] =
        [CENTRAL, FAR].map(|region| Vec::from_iter(world.nodes_of(region).into_iter().map(Party::Node)));
    let now = Rc::new(Cell::new(world.now()));
    let (clock, mut free_at, healed) = (now.clone(), world.now(), world.now());
    world.filter(move |envelope| match &envelope.message {
        Message::Peer(it)
            if it.channel() == Channel::Bulk
                && central.contains(&envelope.to)
                && far.contains(&envelope.from) =>
        {
            free_at = free_at.max(clock.get()) + Duration::from_secs_f64(it.to_bytes().len() as f64 / 500e3);
            Fate::Delay(free_at - clock.get())
        }
        _ => Fate::Deliver,
    });
    world.mend_all();
    while world.reading(tail.reader).delivered.is_empty() && world.step(healed + ms(60_000)) {
        now.set(world.now());
    }
    let took = world.now() - healed;
    world.clear_filter();
    world.finish();
    assert!(took < Duration::from_secs(1), "the entry took {took:?}");
}

/// BUG-686. Central has no spare node, and an epoch is admitted only once every member has copied it.
#[test]
fn a_heal_is_on_time_though_a_disk_is_full_in_a_region_with_no_spare_node() {
    let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
    let (session, mut tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0]));
    world.isolate(CENTRAL);
    tail.sent.insert(world.append(session, &[0]), world.now());
    // The log has then taken room ahead of its writes, so that none fails, and the node keeps its ballast.
    let local = world.new_session(CENTRAL);
    world.append_in_turn(local, 0, 100);
    world.fill_disk(world.nodes_of(CENTRAL)[1], Some(0));
    world.run_until("the node to find its disk full", |it| it.is_exhausted(CENTRAL));
    world.run_for(ms(500));
    world.mend_all();
    let healed = world.now();
    while !tail.lag(&world).is_zero() && world.now() - healed < ms(30_000) {
        world.run_for(ms(10));
    }
    let took = world.now() - healed;
    assert!(took <= ms(1000), "central has waited {took:?} for the entry");
}

/// Far's own link is the limit, so no detour can help. With two regions none is tried.
#[test]
fn trying_detours_does_not_lengthen_a_catch_up_on_a_regions_own_thin_link() {
    let [without_s, with_s] = [&[3, 3][..], &[3, 3, 3]].map(|sizes| {
        let mut free_at = Time(0);
        drain_s(Shape::of(sizes, 16, 16), move |bulk_bytes, now| {
            let Some(bytes) = bulk_bytes else { return Fate::Deliver };
            free_at = free_at.max(now) + Duration::from_secs_f64(bytes as f64 / 1e6);
            Fate::Delay(free_at - now)
        })
    });
    assert!(with_s < 1.1 * without_s, "it took {with_s:.1} s, and {without_s:.1} s with no detour to try");
}

/// Nothing fails. Every link between regions has 2 Mbit/s, so the entry needs 4 s.
#[test]
fn one_large_entry_crosses_thin_links_without_being_sent_again_and_again() {
    let mut world = World::healthy(Shape::of(&[4, 4, 4], 4, 4));
    let sessions = [EAST, CENTRAL, FAR].map(|region| world.new_session(region));
    let mut tail = Tail::new(&mut world, FAR, &[0]);
    let regions = BTreeMap::from_iter(world.all_nodes().map(|node| (node, world.region_of(node))));
    let now = Rc::new(Cell::new(world.now()));
    let (clock, mut free_at) = (now.clone(), BTreeMap::new());
    world.filter(move |envelope| match (&envelope.message, envelope.from, envelope.to) {
        (Message::Peer(it), Party::Node(from), Party::Node(to))
            if it.channel() == Channel::Bulk && regions[&from] != regions[&to] =>
        {
            let free_at = free_at.entry((regions[&from], regions[&to])).or_insert(clock.get());
            *free_at =
                clock.get().max(*free_at) + Duration::from_secs_f64(it.to_bytes().len() as f64 / 250e3);
            Fate::Delay(*free_at - clock.get())
        }
        _ => Fate::Deliver,
    });
    let mut longest = Duration::ZERO;
    for turn in 0..300 {
        if turn == 20 {
            world.append_sized(sessions[0], &[1], 1_000_000);
        }
        tail.sent.insert(world.append(sessions[0], &[0]), world.now());
        sessions.iter().for_each(|session| _ = world.append(*session, &[turn % 4]));
        let end = world.now() + ms(100);
        while world.step(end) {
            now.set(world.now());
        }
        longest = longest.max(tail.lag(&world));
    }
    assert!(longest < Duration::from_secs(12), "far fell {longest:?} behind east");
}

/// BUG-1501. The entry needs 4 s, which is twice as long as a link that loses large messages is given.
#[test]
fn a_large_entry_that_is_still_arriving_is_not_pulled_again() {
    for seed in 1..=4 {
        let limits = Limits { node_bytes_per_s: Some(100_000_000), ..Limits::default() };
        let mut world = World::new(Shape { limits, ..Shape::of(&[3, 3], 1, 1) }, seed);
        world.await_health();
        let (writer, reading) = (world.new_session(EAST), world.new_session(CENTRAL));
        let reader = world.read(reading, &[0], Start::Beginning, Until::Forever);
        let nodes = world.nodes_of(CENTRAL);
        nodes.iter().for_each(|node| world.limit_card(*node, 250_000));
        let central = Vec::from_iter(nodes.iter().copied().map(Party::Node));
        let copies = world.count_messages(move |it| {
            let is_large = |it: Shipment| it.records.iter().any(|record| record.bytes().len() > 1_000_000);
            !central.contains(&it.from) && it.shipment().is_some_and(is_large)
        });
        world.append_sized(writer, &[0], 1_000_000);
        world.run_until("the first copy", |_| copies.count() > 0);
        // The cards stood for the link between the regions. Inside one, the entry is quick.
        nodes.iter().for_each(|node| world.limit_card(*node, 100_000_000));
        world.run_until("the entry", |it| !it.reading(reader).delivered.is_empty());
        world.run_for(Duration::from_secs(5));
        assert_eq!(copies.count(), 1, "seed {seed}");
        world.finish();
    }
}

/// The longest lag in central. East's source has 2 Mbit/s to its gateway, and `fault` meets those two in the first of four large entries.
fn lag_among_large_entries(
    sizes: &[u16],
    lanes: u16,
    fault: impl Fn(&mut World, NodeId, NodeId),
) -> Duration {
    let limits = Limits { node_bytes_per_s: Some(100_000_000), ..Limits::default() };
    let mut world = World::new(Shape { limits, ..Shape::of(sizes, lanes, lanes.into()) }, 1);
    world.await_health();
    let last = u32::from(lanes) - 1;
    let (session, mut tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[last]));
    let [east, central] = [EAST, CENTRAL].map(|region| world.nodes_of(region));
    let ends = Rc::new(Cell::new(None));
    let seen = ends.clone();
    world.count_messages(move |it| {
        let is_marked = |it: Shipment| it.records.iter().any(|record| record.bytes().len() > 5000);
        if let (Party::Node(from), Party::Node(to)) = (it.from, it.to)
            && east.contains(&from)
            && central.contains(&to)
            && it.shipment().is_some_and(is_marked)
        {
            seen.set(Some((from, to)));
        }
        true
    });
    world.append_sized(session, &[0], 10_000);
    world.run_for(ms(2000));
    let (source, gateway) = ends.get().unwrap();
    world.limit_bulk(source, gateway, 250_000);
    let mut longest = Duration::ZERO;
    for turn in 0..150 {
        if turn < 4 {
            world.append_sized(session, &[0], 1_000_000);
        }
        if turn == 5 {
            fault(&mut world, source, gateway);
        }
        tail.sent.insert(world.append(session, &[last]), world.now());
        world.run_for(ms(100));
        longest = longest.max(tail.lag(&world));
    }
    longest
}

/// BUG-1501. The parts that have come must not excuse a source that has since failed.
#[test]
fn a_source_that_fails_inside_a_large_record_is_left_at_once() {
    let faults: [fn(&mut World, NodeId, NodeId); 3] = [
        |world, source, _| world.kill(source, Death::PowerLoss),
        |world, source, _| world.pause(source, ms(60_000)),
        |world, source, gateway| world.cut(Party::Node(source), Party::Node(gateway)),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let lag = lag_among_large_entries(&[3, 3], 2, fault);
        assert!(lag < ms(2000), "fault {number}: {lag:?} behind");
    }
}

fn trickle(world: &mut World, source: NodeId, gateway: NodeId) {
    world.limit_bulk(source, gateway, 33_000);
}

fn lose_pulls(world: &mut World, source: NodeId, gateway: NodeId) {
    world.cut(Party::Node(gateway), Party::Node(source));
}

/// BUG-391 and BUG-1501.
#[test]
fn large_entries_go_through_a_third_region_though_their_parts_still_arrive() {
    for fault in [trickle, lose_pulls] {
        let lag = lag_among_large_entries(&[3, 3, 3], 2, fault);
        assert!(lag < ms(2000), "{lag:?} behind");
    }
}

/// The other nodes' links have 100 MB/s.
#[test]
fn large_entries_go_round_one_nodes_bad_link_with_two_regions() {
    let lags = [trickle, lose_pulls].map(|fault| lag_among_large_entries(&[3, 3], 2, fault));
    assert!(lags.iter().all(|lag| *lag < ms(5000)), "remote entries fell {lags:?} behind");
}

/// East's lane moves in a split, so that former members hold the backlog. One of east's nodes loses power so long after
/// the heal. Returns how long after that central gets its first entry.
fn heal_with_a_power_loss(seed: u64, place: usize, after: Duration) -> Duration {
    let mut world = World::new(Shape::of(&[5, 3], 1, 1), seed);
    world.await_health();
    let (session, tail) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0]));
    world.isolate(CENTRAL);
    world.append_in_turn(session, 0, 30);
    for leaver in world.replicas(EAST, Lane(0)).split_off(1) {
        world.order(EAST, AdminCommand::Drain(leaver));
        world.run_until("a new member", |world| !world.replicas(EAST, Lane(0)).contains(&leaver));
        world.order(EAST, AdminCommand::Enlist(leaver));
        world.append_in_turn(session, 0, 10);
    }
    world.mend_all();
    world.run_for(after);
    world.kill(world.nodes_of(EAST)[place], Death::PowerLoss);
    let failed_at = world.now();
    world.run_until("an entry", |world| !world.reading(tail.reader).delivered.is_empty());
    world.now() - failed_at
}

/// It is late if central is sent to the very holder that has failed.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_heal_takes_under_a_second_whichever_node_fails_then() {
    for (seed, place) in (1..=16).flat_map(|seed| (0..5).map(move |place| (seed, place))) {
        for after in [0, 50, 100, 150, 200, 250].map(ms) {
            let took = heal_with_a_power_loss(seed, place, after);
            assert!(
                took <= ms(1000),
                "the heal took {took:?}, without node {place} after {after:?}, in seed {seed}"
            );
        }
    }
}
