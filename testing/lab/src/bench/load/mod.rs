//! Everything that appends, and how a workload's load is shared out among threads.

mod author;
mod backlog;
mod chooser;
mod contention;
mod flow;
mod generator;
mod in_flight;
mod pace;
mod random_client;
mod reactions;
mod sizing;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use chooser::Chooser;
use flow::{Flow, Tempo};
use futures::future::join_all;
use generator::Generator;
use pace::{Pacer, Pulse, Rate};
pub(super) use reactions::{CausalTrigger, Causes};
use sennit::Client;
use sennit_checker::Event;
use sennit_wire::{Origin, Shard};
use sizing::Demand;

use super::check::{Failure, Label, MIN_PAYLOAD_BYTES, Place, Role};
use super::results::Count;
use super::run::{Gate, Run, Worker};
use super::workload::FaultKind;

const FLAT_OUT_THREADS: usize = 4;

/// Starts every writer of this process, and returns them with the way to prompt those that react.
pub(super) fn start(run: &Arc<Run>, gate: &Gate) -> (Vec<Worker>, Option<Causes>) {
    let mut workers: Vec<Worker> =
        run.origins.iter().flat_map(|origin| start_region(run, gate, *origin)).collect();
    workers.extend(start_greedy(run, gate));
    workers.extend(random_client::start(run, gate));
    workers.extend(contention::start(run, gate));
    let (reactors, causes) = reactions::start(run, gate).unzip();
    workers.extend(reactors);
    (workers, causes)
}

fn start_region(run: &Arc<Run>, gate: &Gate, origin: Origin) -> Vec<Worker> {
    let (workload, load) = (&run.workload, &run.workload.load);
    let chooser = Chooser::new(load, run.cluster.shards);
    let parts = f64::from(run.part.count);
    let mut rates = vec![(chooser.clone(), main_rate(run, origin).times(1.0 / parts))];
    for hot_spot in workload.hot_spot.iter().filter(|hot_spot| run.origin_of(&hot_spot.region) == origin) {
        let during_us = workload.stretches_us(hot_spot.at, hot_spot.lasts, None);
        let pulses = vec![Pulse { during_us, inside: 1.0, outside: 0.0 }];
        let rate = Rate { base: hot_spot.rate / parts, pulses, curve: Vec::new() };
        rates.push((chooser.clone().only(hot_spot.shards.clone()), rate));
    }
    let peak_rate = count_offered(run, &rates[usize::from(load.flat_out)..]);

    let shared_out =
        |total: usize| total.div_ceil(run.cluster.regions.len() * usize::from(run.part.count)).max(1);
    let nodes = run.cluster.regions[usize::from(origin.0)].nodes.len().max(1);
    let clients = load.clients.map_or(shared_out(load.connections).div_ceil(nodes), shared_out);
    let demand = Demand {
        appends_per_s: peak_rate,
        atomic_share: if load.conditional { 1.0 } else { load.atomic_share },
        clients,
        lanes: run.load_layout().data_lane_count(),
        nodes,
    };
    let least_threads = load.threads.map_or(if load.flat_out { FLAT_OUT_THREADS } else { 1 }, shared_out);
    let threads = demand.threads().max(least_threads);
    let clients = clients.div_ceil(threads);
    let [sessions, window] = [load.sessions, load.window].map(|total| shared_out(total).div_ceil(threads));

    let start_thread = |thread: usize| {
        let (mut random, during_us) = (run.random(("generator", origin, thread)), 0..workload.end_us());
        let flows = rates.iter().enumerate().map(|(index, (chooser, rate))| {
            let tempo = if index == 0 && load.flat_out {
                Tempo::FlatOut { during_us: during_us.clone(), window }
            } else {
                Tempo::Paced(Pacer::new(rate.times(1.0 / threads as f64), during_us.clone(), random.f64()))
            };
            Flow::new(chooser.clone(), tempo, Role::Ordinary, run.load_layout())
        });
        let (flows, gate) = (flows.collect(), gate.clone());
        run.spawn(&format!("load {}", run.name_of(origin)), async move |run| {
            if let Some(mut generator) =
                gate.pass(Generator::connect(run, origin, clients, sessions, random).await).await
            {
                generator.drive(flows).await;
                generator.drain().await;
            }
        })
    };
    (0..threads).map(start_thread).collect()
}

/// One region's share of the main load, over all parts.
fn main_rate(run: &Run, origin: Origin) -> Rate {
    let (workload, load) = (&run.workload, &run.workload.load);
    let share = |origin| load.shares.get(run.name_of(origin)).copied().unwrap_or(1.0);
    let here = |region: &Option<String>| region.as_ref().is_none_or(|name| name == run.name_of(origin));
    let points = load.curve.iter().filter(|point| here(&point.region));
    let mut curve: Vec<_> = points.map(|point| (workload.time_us(point.at), point.factor)).collect();
    if !load.ramp_up.is_zero() {
        let level = curve.first().map_or(1.0, |(_, factor)| *factor);
        curve.splice(..0, [(0, 0.0), (load.ramp_up.min(workload.warm_up).as_micros() as u64, level)]);
    }
    let pulses = workload.burst.iter().filter(|burst| here(&burst.region)).map(|burst| Pulse {
        during_us: workload.stretches_us(burst.at, Some(burst.lasts), burst.every),
        inside: burst.factor,
        outside: 1.0,
    });
    Rate {
        base: load.rate * share(origin) / run.cluster.origins().map(share).sum::<f64>(),
        curve,
        pulses: pulses.collect(),
    }
}

/// Enters what the rates offer in each second of the series, and returns the most in any.
fn count_offered(run: &Run, rates: &[(Chooser, Rate)]) -> f64 {
    let mut series = run.series.lock().unwrap();
    let (mut total, mut peak) = (0.0f64, 0.0f64);
    for second in 0..run.workload.end_us() / 1_000_000 {
        let during_us = second * 1_000_000..(second + 1) * 1_000_000;
        let offered: f64 = rates.iter().map(|(_, rate)| rate.count(during_us.clone())).sum();
        series.add(second as usize, Count::Offered, ((total + offered).round() - total.round()) as u64);
        (total, peak) = (total + offered, peak.max(offered.round()));
    }
    peak
}

fn start_greedy(run: &Arc<Run>, gate: &Gate) -> Option<Worker> {
    let greedy = run.workload.greedy.as_ref()?;
    let origin = Some(run.origin_of(&greedy.region)).filter(|origin| run.leads(*origin))?;
    let during_us = run.workload.stretches_us(greedy.at, greedy.lasts, None).pop()?;
    let gate = gate.clone();
    Some(run.spawn("greedy", async move |run| {
        if let Some(mut generator) =
            gate.pass(Generator::connect(run, origin, 1, 1, run.random("greedy")).await).await
        {
            run.sleep_until(during_us.start).await;
            let chooser = Chooser::new(&run.workload.load, run.cluster.shards);
            let tempo = Tempo::FlatOut { during_us, window: usize::MAX };
            generator.drive(vec![Flow::new(chooser, tempo, Role::Greedy, run.load_layout())]).await;
            generator.drain().await;
        }
    }))
}

/// How long before its fault a victim starts to connect.
pub(super) const VICTIM_LEAD_US: u64 = 500_000;

/// A new client appends busily, half of it atomically, until `harm` strikes it in mid-flight.
///
/// It has a thread and a runtime to itself. Blocking the thread freezes it with its connections
/// open, and dropping the runtime closes them without a word.
pub(super) fn start_victim(run: &Arc<Run>, origin: Origin, kind: FaultKind, during_us: Range<u64>) -> Worker {
    run.spawn("victim", async move |run| {
        let random = run.random(("victim", origin, during_us.start));
        let mut generator = match Generator::connect(run, origin, 1, 4, random).await {
            Ok(generator) => generator,
            Err(error) => {
                return run.warn(format!("a client that was to be struck could not start: {error}"));
            }
        };
        run.sleep_until(during_us.start.saturating_sub(50_000)).await;
        let rate = Rate { base: 5_000.0, ..Rate::default() };
        let pacer = Pacer::new(rate, run.now_us()..run.now_us() + 50_000, 0.0);
        let chooser = Chooser::new(&run.workload.load, run.cluster.shards).with_atomic_share(0.5);
        let role = if kind == FaultKind::PauseClient { Role::Untimed } else { Role::Doomed };
        generator.drive(vec![Flow::new(chooser, Tempo::Paced(pacer), role, run.load_layout())]).await;

        let client = generator.client_name();
        let freeze = || std::thread::sleep(Duration::from_micros(during_us.end.saturating_sub(run.now_us())));
        if kind == FaultKind::PauseClient {
            run.record(|| Event::ClientPaused { client });
            freeze();
            run.record(|| Event::ClientResumed { client });
            return generator.drain().await;
        }
        run.record(|| Event::ClientDied { client });
        if kind == FaultKind::FreezeClient {
            freeze();
        }
        generator.give_up(Failure::Abandoned);
    })
}

/// Tells every reader, on whatever machine, that this process has finished with a region: it
/// appends one last entry to each shard, after all of its others.
pub(super) async fn append_last_entries(run: &Run, client: &Client) {
    let (origin, session) = (client.origin(), &client.session());
    let source = run.new_source(origin);
    let append = async |shard| {
        let places = [Place { shard: Shard::from(shard), number: 0 }].into_iter().collect();
        let mut payload = Vec::new();
        run.tag.write(
            &Label { source, role: Role::Last, places, ..Label::default() },
            MIN_PAYLOAD_BYTES,
            &mut payload,
        );
        while let Err(error) = session.append(shard, &payload).await {
            run.warn(format!("a last entry had to be sent again: {error}"));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    if tokio::time::timeout(run.workload.patience, join_all((0..run.cluster.shards).map(append)))
        .await
        .is_err()
    {
        run.violation(format!("{} takes no appends to some shard after the run", run.name_of(origin)));
    }
}
