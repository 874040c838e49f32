//! The figures of a run. The warm-up is in none of them but the peaks, and in all of the checks.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::series::Latencies;
use super::{Count, Incident, NodeRates, Replay, Results, Second, Wait};
use crate::bench::ThreadLoad;
use crate::bench::workload::Recipe;

/// Beyond this at p99, the generator's own lateness is a real part of the latencies.
const TOLERABLE_LATENESS_MS: f64 = 2.0;

/// A rate must last this long to count as the peak.
const PEAK_SECONDS: usize = 3;

/// What `--json` prints. `docs/reference/workloads.md` defines each field.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub workload: String,
    pub seed: u64,
    pub duration_s: usize,
    pub offered_per_s: Option<f64>,
    pub acked_per_s: f64,
    pub peak_acked_per_s: Option<f64>,
    pub acked_percent_of_peak: Option<f64>,
    pub held_back_percent: Option<f64>,
    pub greedy_acked_per_s: Option<f64>,
    pub delivered_per_s: f64,
    pub append_p99_ms: Option<f64>,
    pub atomic_p99_ms: Option<f64>,
    pub local_delivery_p99_ms: Option<f64>,
    pub remote_delivery_p99_ms: Option<f64>,
    pub waits: BTreeMap<Wait, Percentiles>,
    pub longest_stall_ms: Option<f64>,
    pub failovers: u64,
    pub full_replication_s: Option<f64>,
    pub rebuild_s: Option<f64>,
    pub remote_flow_s: Option<f64>,
    pub catch_up_s: Option<f64>,
    pub backlog_entries: Option<u64>,
    pub catch_up_cost: BTreeMap<Wait, CatchUpCost>,
    pub drain_percent_of_spare: Option<f64>,
    pub drain_percent_of_node_spare: Option<f64>,
    pub nodes: BTreeMap<String, NodeRates>,
    pub busiest_sender_over_mean: Option<f64>,
    pub replays: Vec<Replay>,
    pub replay_cost: BTreeMap<Wait, ReplayCost>,
    pub server_cpu_s_per_million: Option<f64>,
    pub acked_per_s_per_server_core: Option<f64>,
    pub server_cores: Option<f64>,
    pub server_peak_rss_mib: Option<f64>,
    pub disk_bytes_per_payload_byte: Option<f64>,
    pub generator_cores: f64,
    pub network_cores: Option<f64>,
    pub generator_peak_rss_mib: Option<f64>,
    pub generator_fell_behind: bool,
    pub busiest_generator_thread: Option<ThreadLoad>,
    pub busiest_server_thread: Option<ThreadLoad>,
    pub refused: u64,
    pub unknown: u64,
    pub unsent: u64,
    pub effects: u64,
    pub recipes: BTreeMap<Recipe, u64>,
    pub violations: u64,
    pub violation_examples: Vec<String>,
    pub warnings: Vec<String>,
    pub seconds: Vec<SecondFigures>,
}

/// One second after the warm-up, for questions of the form "how soon was it back to normal?".
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SecondFigures {
    pub acked: u64,
    pub append_p99_ms: Option<f64>,
    pub local_delivery_p99_ms: Option<f64>,
    pub remote_delivery_p99_ms: Option<f64>,
    pub extra_delivery_p99_ms: Option<f64>,
    pub poll_p99_ms: Option<f64>,
    pub server_cores: f64,
    pub failovers: u64,
}

/// One kind of wait's p99 from the first heal until the last catch-up ended, and before the first split.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CatchUpCost {
    pub during_p99_ms: f64,
    pub before_p99_ms: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// One kind of wait's p99 in the seconds that replays mostly filled, and in those that none touched.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReplayCost {
    pub beside_p99_ms: f64,
    pub alone_p99_ms: f64,
}

/// How readers recovered from one split.
struct Healing {
    split_ms: Range<u32>,
    flow_s: Option<f64>,
    catch_up_s: Option<f64>,
    backlog: u64,
}

impl Results {
    pub fn figures(&self) -> Figures {
        let (heading, seconds) = (&self.heading, &self.series.0);
        let counted = seconds.iter().skip(heading.warm_up_s);
        // Rates cover the duration. Waits also cover the time after it, when the slowest of them end.
        let (window, onward) = (Second::sum(counted.clone().take(heading.duration_s)), Second::sum(counted));
        let per_s = |count| window.count(count) as f64 / heading.duration_s as f64;
        let ratio = |top: f64, bottom: f64| (top > 0.0 && bottom > 0.0).then(|| top / bottom);
        let (acked_per_s, server_cores) = (per_s(Count::Acked), per_s(Count::ServerCpuMs) / 1e3);

        let stretches = seconds.windows(PEAK_SECONDS).map(|it| it.iter().map(|it| it.count(Count::Acked)));
        let peak_acked_per_s =
            largest(stretches.map(|acked| acked.sum::<u64>() as f64 / PEAK_SECONDS as f64));
        let count_of = |wait| window.waits(wait).count() as f64;
        let held_back = count_of(Wait::Backpressure);

        let percentiles = |wait| Some((wait, Percentiles::of(onward.waits(wait))?));
        let waits: BTreeMap<_, _> = Wait::ALL.into_iter().filter_map(percentiles).collect();
        let p99_ms = |wait| waits.get(&wait).map(|waits| waits.p99_ms);
        let stalls = [Wait::Append, Wait::Atomic, Wait::HotAppend, Wait::Failure, Wait::LocalDelivery];
        let healings: Vec<_> =
            self.incidents.iter().filter(|it| it.split).map(|it| self.healing(it)).collect();
        let violations = self.violations();
        let [start_ms, end_ms] = [0, heading.duration_s].map(|s| (heading.warm_up_s + s) as u32 * 1_000);
        let nodes = self.traffic.rates(&(start_ms..end_ms));
        let sent = || nodes.values().map(|node| node.sent_mb_per_s);
        let before_ms = start_ms..healings.iter().map(|it| it.split_ms.start).min().unwrap_or(0);
        let last_healing = healings.iter().max_by_key(|healing| healing.split_ms.end);
        let last_catch_up_ms = last_healing.map_or(0..0, Healing::catch_up_ms);
        let drain = self.traffic.drain(&before_ms, &last_catch_up_ms);
        let catch_ups_ms = healings.iter().map(|it| it.split_ms.end).min().unwrap_or(0)..last_catch_up_ms.end;

        let mut figures = Figures {
            workload: heading.name.clone(),
            seed: heading.seed,
            duration_s: heading.duration_s,
            offered_per_s: (!heading.flat_out).then(|| per_s(Count::Offered)),
            acked_per_s,
            peak_acked_per_s,
            acked_percent_of_peak: peak_acked_per_s.and_then(|peak| ratio(100.0 * acked_per_s, peak)),
            held_back_percent: ratio(100.0 * held_back, held_back + count_of(Wait::Lateness)),
            greedy_acked_per_s: ratio(count_of(Wait::GreedyAppend), heading.duration_s as f64),
            delivered_per_s: per_s(Count::Delivered),
            append_p99_ms: p99_ms(Wait::Append),
            atomic_p99_ms: p99_ms(Wait::Atomic),
            local_delivery_p99_ms: p99_ms(Wait::LocalDelivery),
            remote_delivery_p99_ms: p99_ms(Wait::RemoteDelivery),
            longest_stall_ms: largest(stalls.iter().filter_map(|wait| Some(waits.get(wait)?.max_ms))),
            failovers: onward.count(Count::Failovers),
            full_replication_s: largest(self.short_of_replicas_ms.iter().map(|span| span.len() as f64 / 1e3)),
            rebuild_s: largest(self.rebuilding_ms.iter().map(|span| span.len() as f64 / 1e3)),
            remote_flow_s: largest(healings.iter().filter_map(|healing| healing.flow_s)),
            catch_up_s: largest(healings.iter().filter_map(|healing| healing.catch_up_s)),
            backlog_entries: healings.iter().map(|healing| healing.backlog).max(),
            catch_up_cost: self.catch_up_cost(before_ms, catch_ups_ms),
            drain_percent_of_spare: drain.as_ref().and_then(|drain| drain.region_percent),
            drain_percent_of_node_spare: drain.and_then(|drain| drain.node_percent),
            busiest_sender_over_mean: largest(sent())
                .and_then(|most| ratio(most * nodes.len() as f64, sent().sum())),
            nodes,
            replays: self.replays.clone(),
            replay_cost: self.replay_cost(),
            server_cpu_s_per_million: ratio(server_cores, acked_per_s / 1e6),
            acked_per_s_per_server_core: ratio(acked_per_s, server_cores),
            server_cores: ratio(server_cores, 1.0),
            server_peak_rss_mib: ratio(self.peak_rss_bytes as f64, f64::from(1 << 20)),
            disk_bytes_per_payload_byte: ratio(per_s(Count::DiskBytes), per_s(Count::AckedBytes)),
            generator_cores: per_s(Count::GeneratorCpuMs) / 1e3,
            network_cores: ratio(per_s(Count::NetworkCpuMs), 1e3),
            generator_peak_rss_mib: ratio(self.generator_peak_rss_bytes as f64, f64::from(1 << 20)),
            generator_fell_behind: p99_ms(Wait::Lateness)
                .is_some_and(|late_ms| late_ms > TOLERABLE_LATENESS_MS),
            busiest_generator_thread: self.busiest_generator_thread.clone(),
            busiest_server_thread: self.busiest_server_thread.clone(),
            refused: onward.count(Count::Refused),
            unknown: onward.count(Count::Unknown),
            unsent: onward.count(Count::Unsent),
            recipes: self.recipes.clone(),
            effects: onward.count(Count::Effects),
            violations: violations.count,
            violation_examples: violations.examples,
            warnings: self.warnings.iter().cloned().collect(),
            seconds: seconds.iter().skip(heading.warm_up_s).map(SecondFigures::of).collect(),
            waits,
        };
        self.add_warnings(&mut figures);
        figures
    }

    fn add_warnings(&self, figures: &mut Figures) {
        let (parts, wanted) = (self.parts.len(), self.heading.writers.len());
        if parts < wanted {
            figures
                .warnings
                .push(format!("this is {parts} of {wanted} parts: merge them all for the full check"));
        }
        if self.seen.is_empty() {
            figures.warnings.push("nothing was read, so nothing was checked".into());
        }
        if figures.generator_fell_behind {
            let late_ms = figures.waits[&Wait::Lateness].p99_ms;
            figures.warnings.push(format!(
                "the generator itself fell behind, by {late_ms:.1} ms at p99, and the latencies include that; \
                 give it more threads or cores"
            ));
        }
        if figures.unsent > 0 {
            figures
                .warnings
                .push(format!("overload: {} appends fell due and were never sent", figures.unsent));
        }
    }

    fn replay_cost(&self) -> BTreeMap<Wait, ReplayCost> {
        let replayed_ms = |second: u32| {
            let spans = self.replays.iter().map(|replay| &replay.during_ms);
            let overlap =
                |span: &Range<u32>| span.start.max(second * 1_000)..span.end.min((second + 1) * 1_000);
            spans.map(|span| overlap(span).len()).max().unwrap_or(0)
        };
        let counted = (0..).zip(&self.series.0).skip(self.heading.warm_up_s).take(self.heading.duration_s);
        let [beside, alone] = [500..=1_000, 0..=0].map(|wanted| {
            Second::sum(counted.clone().filter(|(at, _)| wanted.contains(&replayed_ms(*at))).map(|it| it.1))
        });
        let cost = |wait| {
            let [beside_p99_ms, alone_p99_ms] =
                [&beside, &alone].map(|sum| sum.waits(wait).quantile_ms(0.99));
            Some((wait, ReplayCost { beside_p99_ms: beside_p99_ms?, alone_p99_ms: alone_p99_ms? }))
        };
        [Wait::Append, Wait::LocalDelivery, Wait::RemoteDelivery].into_iter().filter_map(cost).collect()
    }

    fn catch_up_cost(&self, before_ms: Range<u32>, during_ms: Range<u32>) -> BTreeMap<Wait, CatchUpCost> {
        let sum = |span: Range<u32>| {
            Second::sum(self.series.0.iter().take(span.end as usize).skip(span.start as usize))
        };
        let before = sum(before_ms.start / 1_000..before_ms.end / 1_000);
        let during = sum(during_ms.start / 1_000..during_ms.end.div_ceil(1_000));
        let cost = |wait| {
            let [during_p99_ms, before_p99_ms] =
                [&during, &before].map(|sum| sum.waits(wait).quantile_ms(0.99));
            Some((wait, CatchUpCost { during_p99_ms: during_p99_ms?, before_p99_ms: before_p99_ms? }))
        };
        [Wait::Append, Wait::LocalDelivery].into_iter().filter_map(cost).collect()
    }

    fn healing(&self, split: &Incident) -> Healing {
        let (cut_ms, heal_ms) = (split.during_ms.start, split.during_ms.end);
        let since_heal = |time_ms: u32| f64::from(time_ms.saturating_sub(heal_ms)) / 1e3;
        let remote = || self.traces.iter().filter(|trace| trace.region != trace.origin);
        // Entries that went round through a third region never stopped.
        let stopped = remote()
            .filter(|trace| trace.before(heal_ms).is_none_or(|at| at.at_ms < cut_ms.midpoint(heal_ms)));
        let mut backlogs = BTreeMap::<_, u64>::new();
        for trace in remote() {
            *backlogs.entry(trace.region).or_default() +=
                trace.catch_up(heal_ms).map_or(0, |(_, count)| count);
        }
        Healing {
            split_ms: split.during_ms.clone(),
            flow_s: largest(stopped.filter_map(|trace| Some(since_heal(trace.after(heal_ms)?.at_ms)))),
            catch_up_s: largest(remote().filter_map(|trace| Some(since_heal(trace.catch_up(heal_ms)?.0)))),
            backlog: backlogs.into_values().max().unwrap_or(0),
        }
    }
}

impl Healing {
    fn catch_up_ms(&self) -> Range<u32> {
        self.split_ms.end..self.split_ms.end + (self.catch_up_s.unwrap_or(0.0) * 1e3) as u32
    }
}

impl SecondFigures {
    fn of(second: &Second) -> Self {
        let p99_ms = |wait| second.waits(wait).quantile_ms(0.99);
        Self {
            acked: second.count(Count::Acked),
            append_p99_ms: p99_ms(Wait::Append),
            local_delivery_p99_ms: p99_ms(Wait::LocalDelivery),
            remote_delivery_p99_ms: p99_ms(Wait::RemoteDelivery),
            extra_delivery_p99_ms: p99_ms(Wait::ExtraDelivery),
            poll_p99_ms: p99_ms(Wait::Poll),
            server_cores: second.count(Count::ServerCpuMs) as f64 / 1e3,
            failovers: second.count(Count::Failovers),
        }
    }
}

impl Percentiles {
    fn of(latencies: &Latencies) -> Option<Self> {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|share| latencies.quantile_ms(share));
        Some(Self {
            count: latencies.count(),
            p50_ms: p50_ms?,
            p99_ms: p99_ms?,
            p999_ms: p999_ms?,
            max_ms: max_ms?,
        })
    }
}

pub(super) fn largest(values: impl Iterator<Item = f64>) -> Option<f64> {
    values.reduce(f64::max)
}

#[cfg(test)]
mod tests {
    use sennit_wire::Origin;

    use super::super::{Sample, Trace};
    use super::*;

    #[test]
    fn a_heal_is_timed_from_what_readers_got() {
        // One entry a millisecond is cut off from 1 s to 5 s. From 5.5 s it drains at eleven times that.
        let mut trace = Trace::new(Origin(0), Origin(1));
        for at_ms in (0..1_000).chain(5_500..7_000) {
            let reached_ms = if at_ms < 1_000 { at_ms } else { at_ms.min(1_000 + (at_ms - 5_500) * 11) };
            trace.note(Sample { at_ms, reached_ms, count: reached_ms.into() });
        }
        let split = Incident { what: String::new(), during_ms: 1_000..5_000, split: true };
        let figures = Results { traces: vec![trace], incidents: vec![split], ..Results::default() }.figures();
        assert!((0.5..0.51).contains(&figures.remote_flow_s.unwrap()));
        assert!((0.86..0.88).contains(&figures.catch_up_s.unwrap()));
        assert!((3_999..=4_001).contains(&figures.backlog_entries.unwrap()));
    }
}
