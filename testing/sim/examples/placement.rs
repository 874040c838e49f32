//! Counts the moves of lanes on uneven machines, and times appends and remote delivery meanwhile.
//!
//! `placement CASE NODES SEED [SECONDS]`, where the case is `even`, `lasting`, `shifting`, `burst` or `heal`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{CpuCost, Limits, Noise, Shape, Transcript, World};
use sennit_wire::{NodeId, Origin};

const EAST: Origin = Origin(0);
const FAR: Origin = Origin(1);
const STEP: Duration = Duration::from_millis(5);
const STEPS_PER_S: u64 = 200;
const ENTRY_BYTES: usize = 20_000;
const APPENDS_PER_NODE_S: f64 = 16.0;
/// Nothing is counted before this, so that the first placement can settle.
const WARM_UP_S: u64 = 40;
const MARKS: [&str; 4] = [
    "a lane was placed",
    "a lane was moved for balance",
    "a late node gained weight",
    "a slow node was set aside",
];

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |place: usize| arguments.get(place).map(|it| it.parse::<u64>().expect("a number"));
    let (case, nodes, seed) = (arguments[0].as_str(), number(1).unwrap() as u16, number(2).unwrap());
    let seconds = WARM_UP_S + number(3).unwrap_or(300);

    let cpu = CpuCost { per_kib: Duration::from_micros(number(4).unwrap_or(450)), ..CpuCost::SERVER };
    let noise = Noise { has_weak_node: false, ..Noise::of(seed) };
    let shards = 40 * u32::from(nodes);
    let mut shape = Shape::of(&vec![nodes; if case == "heal" { 2 } else { 1 }], nodes, shards);
    shape.tuning.epoch = Duration::from_millis(100);
    (shape.limits, shape.storage.retain_bytes) = (Limits { cpu, noise, ..Limits::default() }, Some(64 << 20));
    (shape.storage.segment_bytes, shape.storage.cache_bytes) = (4 << 20, 16 << 20);
    let mut world = World::new(shape, seed);
    world.await_health();
    // This turns off the checks after each step, which would take most of the time.
    world.allow_losses();
    let regions = world.regions();
    let [session, reading] = [EAST, regions[regions.len() - 1]].map(|region| world.new_session(region));
    let reader = world.read(reading, &Vec::from_iter(0..shards), Start::Oldest, Until::Forever);

    let (mut random, mut weather) = (fastrand::Rng::with_seed(seed), fastrand::Rng::with_seed(!seed));
    let mut spells = vec![0; regions.len() * usize::from(nodes)];
    let (mut unacknowledged, mut undelivered, mut delivered) = (VecDeque::new(), BTreeMap::new(), 0);
    let (mut appends, mut deliveries, mut before, mut owed) = (Vec::new(), Vec::new(), [0; 4], 0.0);
    let mut failed = 0;
    let mut slow_seconds = std::collections::BTreeSet::new();
    for step in 0..seconds * STEPS_PER_S {
        let second = step / STEPS_PER_S;
        if step % STEPS_PER_S == 0 {
            for (node, ends) in (0..).zip(&mut spells).filter(|(_, ends)| **ends <= second) {
                let (is_weak, lasts) = match case {
                    "lasting" => (node % 9 == 1 + seed as u16 % 8, seconds),
                    "shifting" => (weather.u8(..3) == 0, weather.u64(20..=120)),
                    _ => (false, seconds),
                };
                world.slow_cpu(NodeId(node), if is_weak { 1.5 + weather.f64() } else { 1.0 });
                *ends = second + lasts;
            }
            match (case, second.checked_sub(WARM_UP_S)) {
                (_, Some(0)) => before = MARKS.map(Transcript::times_reached),
                ("heal", Some(5)) => world.isolate(FAR),
                ("heal", Some(25)) => world.mend_all(),
                _ => {}
            }
            if std::env::var_os("VERBOSE").is_some() && second.is_multiple_of(20) {
                let weights = Vec::from_iter(
                    world.status().nodes.iter().map(|it| format!("{:.1}/{}", it.weight, it.replicas)),
                );
                println!(
                    "{second} {:?} {} {}",
                    MARKS.map(Transcript::times_reached),
                    undelivered.len(),
                    weights.join(" ")
                );
            }
        }
        let is_burst = case == "burst" && (WARM_UP_S + 5..WARM_UP_S + 15).contains(&second);
        owed += APPENDS_PER_NODE_S * f64::from(nodes) * STEP.as_secs_f64() * if is_burst { 3.0 } else { 1.0 };
        while owed >= 1.0 {
            owed -= 1.0;
            // Zipf's law without its first few ranks, so that the hottest lane has under twice the mean.
            let first = f64::from(nodes);
            let shard = (first * (f64::from(shards) / first + 1.0).powf(random.f64()) - first) as u32;
            let shard = if random.u8(..100) < 8 { shard % (1 + u32::from(nodes) / 4) } else { shard };
            let append = world.append_sized(session, &[shard], ENTRY_BYTES);
            unacknowledged.push_back((append, world.now()));
            undelivered.insert(append, world.now());
        }
        world.run_for(STEP);
        let (now, is_counted) = (world.now(), second >= WARM_UP_S);
        unacknowledged.retain(|(append, began)| {
            let is_done = world.result(*append).is_some();
            if world.result(*append).is_some_and(|it| it.is_err()) {
                failed += 1;
                undelivered.remove(append);
            }
            appends.extend((is_done && is_counted).then(|| now - *began));
            !is_done
        });
        for append in &world.reading(reader).delivered[delivered..] {
            deliveries.extend(undelivered.remove(append).filter(|_| is_counted).map(|began| now - began));
            delivered += 1;
        }
        if is_counted && undelivered.values().next().is_some_and(|it| now - *it > Duration::from_secs(1)) {
            slow_seconds.insert(second);
        }
    }
    deliveries.extend(undelivered.values().map(|began| world.now() - *began));
    let [appends, deliveries] = [appends, deliveries].map(|mut waits| {
        waits.sort();
        [50, 90, 99].map(|percent| waits[waits.len() * percent / 100].as_millis())
    });
    let [placed, balanced, raised, set_aside] =
        std::array::from_fn(|it| Transcript::times_reached(MARKS[it]) - before[it]);
    let heavy = world.status().nodes.iter().filter(|it| it.weight > 1.0).count();
    let per_minute = placed as f64 * 60.0 / regions.len() as f64 / (seconds - WARM_UP_S) as f64;
    println!(
        "{case} {nodes} seed {seed}: {per_minute:.1} moves a minute in a region ({placed}, {balanced} for balance, {} before), \
         {raised} raises, {set_aside} set aside, {heavy} heavy, {failed} failed; append {appends:?}, delivery {deliveries:?} ms, {} s over 1 s",
        before[1],
        slow_seconds.len(),
    );
}
