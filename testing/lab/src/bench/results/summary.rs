//! The figures as a page of text.

use std::fmt;

use super::figures::largest;
use super::{CatchUpCost, Figures, Percentiles, ReplayCost, Wait};
use crate::bench::ThreadLoad;

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {} s, seed {}\n", self.workload, self.duration_s, self.seed)?;
        let some = |count: u64| (count > 0).then_some(count as f64);
        let is_overloaded = self.unsent > 0;
        let rows = [
            ("offered", self.offered_per_s, "a second"),
            ("acknowledged", Some(self.acked_per_s), "a second"),
            ("", self.greedy_acked_per_s, "of them for the greedy client"),
            ("", self.acked_percent_of_peak.filter(|_| is_overloaded), "% of the peak"),
            ("peak", self.peak_acked_per_s.filter(|_| is_overloaded), "a second"),
            ("held back for room", self.held_back_percent, "% of those submitted"),
            ("delivered", Some(self.delivered_per_s), "a second"),
            ("read, then written", some(self.effects), ""),
            ("refused", some(self.refused), ""),
            ("unknown", some(self.unknown), ""),
            ("longest stall", self.longest_stall_ms, "ms"),
            ("failovers", Some(self.failovers as f64), "lanes"),
            ("short of replicas", self.full_replication_s, "s at most"),
            ("rebuilding", self.rebuild_s, "s at most"),
            ("remote entries flowed", self.remote_flow_s, "s after a heal"),
            ("caught up", self.catch_up_s, "s after a heal"),
            ("backlog", self.backlog_entries.and_then(some), "entries"),
            ("the drain used", self.drain_percent_of_spare, "% of a region's spare bandwidth"),
            ("", self.drain_percent_of_node_spare, "% of one node's"),
            ("the busiest node sent", largest(self.nodes.values().map(|it| it.sent_mb_per_s)), "MB/s"),
            ("", self.busiest_sender_over_mean, "times the mean"),
            ("servers used", self.server_cores, "cores"),
            ("", self.server_cpu_s_per_million, "CPU-seconds for a million"),
            ("each core acknowledged", self.acked_per_s_per_server_core, "a second"),
            ("largest server", self.server_peak_rss_mib, "MiB"),
            ("all disks took", self.disk_bytes_per_payload_byte, "times the payload"),
            ("the benchmark used", Some(self.generator_cores), "cores"),
            ("", self.network_cores, "of them for the emulated network"),
            ("", self.generator_peak_rss_mib, "MiB"),
        ];
        for (name, value, unit) in rows {
            value.map_or(Ok(()), |value| writeln!(f, "{name:<24}{:>10} {unit}", brief(value)))?;
        }
        let threads = [
            ("busiest server thread", &self.busiest_server_thread),
            ("busiest benchmark thread", &self.busiest_generator_thread),
        ];
        for (heading, thread) in threads {
            if let Some(ThreadLoad { name, mean_percent: mean, peak_percent: peak }) = thread {
                writeln!(f, "{heading:<24}{mean:>10.0} % of a core, and {peak:.0} at its peak: {name}")?;
            }
        }

        writeln!(f, "\n{:<24}{:>10}{:>10}{:>10}{:>10}{:>10}", "ms", "p50", "p99", "p99.9", "max", "count")?;
        for (wait, Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms }) in &self.waits {
            let (name, count) = (wait.name(), brief(*count as f64));
            writeln!(f, "{name:<24}{p50_ms:>10.2}{p99_ms:>10.2}{p999_ms:>10.2}{max_ms:>10.2}{count:>10}")?;
        }
        writeln!(f)?;
        for replay in &self.replays {
            let [entries, seconds, rate] =
                [replay.entries as f64, replay.seconds, replay.entries_per_s].map(brief);
            writeln!(f, "{}: {entries} entries in {seconds} s, {rate} a second", replay.reader)?;
        }
        for (wait, ReplayCost { beside_p99_ms: beside, alone_p99_ms: alone }) in &self.replay_cost {
            writeln!(f, "{} p99: {beside:.1} ms beside a replay, {alone:.1} ms otherwise", wait.name())?;
        }
        self.recipes.iter().try_for_each(|(recipe, count)| writeln!(f, "{count:>4} completed: {recipe}"))?;
        for (wait, CatchUpCost { during_p99_ms: during, before_p99_ms: before }) in &self.catch_up_cost {
            writeln!(f, "{} p99: {during:.1} ms in a catch-up, {before:.1} ms before", wait.name())?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "warning: {warning}"))?;
        self.violation_examples.iter().try_for_each(|example| writeln!(f, "VIOLATION: {example}"))?;
        write!(f, "{} violations", self.violations)
    }
}

impl Wait {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Append => "append",
            Self::Atomic => "atomic append",
            Self::HotAppend => "append to a hot spot",
            Self::OtherLanesAppend => "append to other lanes",
            Self::GreedyAppend => "greedy client's append",
            Self::Failure => "failed append",
            Self::LocalDelivery => "local delivery",
            Self::RemoteDelivery => "remote delivery",
            Self::DoomedDelivery => "dead client's delivery",
            Self::Lateness => "generator's lateness",
            Self::Backpressure => "backpressure",
            Self::Poll => "read to the end",
            Self::ContendedGap => "gap between winners",
            Self::ExtraDelivery => "other tails' delivery",
        }
    }
}

/// A number in a few characters: `0.25`, `81.3`, `4500`, `81.3k`, `3.02M`.
pub fn brief(value: f64) -> String {
    let (value, suffix) = match value {
        1e6.. => (value / 1e6, "M"),
        1e4.. => (value / 1e3, "k"),
        _ => (value, ""),
    };
    let text = format!("{value:.*}", if value < 10.0 { 2 } else { 1 });
    format!("{}{suffix}", text.trim_end_matches('0').trim_end_matches('.'))
}
