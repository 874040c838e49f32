//! Finds the busiest thread of the benchmark, and of the servers that it started.
//!
//! One full thread limits a run long before the machine is full, and a count of cores does not show it.

use std::collections::HashMap;
use std::fs;

use serde::{Deserialize, Serialize};

use super::run::Run;
use crate::cluster::LocalCluster;

/// How much of a core one thread used, after the warm-up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThreadLoad {
    /// A server's thread has its node's name first.
    pub name: String,
    pub mean_percent: f64,
    /// In its busiest second.
    pub peak_percent: f64,
}

impl ThreadLoad {
    /// The one with the higher mean.
    pub(super) fn busiest(loads: impl IntoIterator<Item = Self>) -> Option<Self> {
        loads.into_iter().max_by(|a, b| a.mean_percent.total_cmp(&b.mean_percent))
    }
}

/// The threads that have been seen, by their ids.
#[derive(Default)]
struct Census(HashMap<u32, Usage>);

struct Usage {
    name: String,
    first: Sample,
    latest: Sample,
    peak_percent: f64,
}

#[derive(Clone, Copy)]
struct Sample {
    at_us: u64,
    cpu_us: u64,
}

/// Looks once a second, from the end of the warm-up to the end of the load.
pub(super) async fn watch(run: &Run, local: Option<&LocalCluster>) {
    let (mut own, mut servers) = (Census::default(), Census::default());
    let counted_us = run.workload.warm_up.as_micros() as u64..=run.workload.end_us();
    for time_us in counted_us.clone().step_by(1_000_000) {
        run.sleep_until(time_us).await;
        own.look_at(std::process::id(), "", run.now_us());
        for node in local.map(LocalCluster::nodes).unwrap_or_default() {
            if let Some(pid) = node.pid {
                servers.look_at(pid, &format!("{} ", node.name), run.now_us());
            }
        }
    }
    let (duration_us, mut results) = (counted_us.end() - counted_us.start(), run.results());
    results.busiest_generator_thread = own.busiest(duration_us);
    results.busiest_server_thread = servers.busiest(duration_us);
}

impl Census {
    fn look_at(&mut self, pid: u32, prefix: &str, at_us: u64) {
        for (id, name, cpu_us) in threads_of(pid) {
            self.note(id, format!("{prefix}{name}"), Sample { at_us, cpu_us });
        }
    }

    fn note(&mut self, id: u32, name: String, sample: Sample) {
        let usage =
            self.0.entry(id).or_insert(Usage { name, first: sample, latest: sample, peak_percent: 0.0 });
        // Looks that were late come in a bunch, and a moment between two of them says nothing of a second.
        let elapsed_us = (sample.at_us - usage.latest.at_us).max(1_000_000);
        usage.peak_percent = usage.peak_percent.max(percent(usage.latest, sample, elapsed_us));
        usage.latest = sample;
    }

    fn busiest(self, duration_us: u64) -> Option<ThreadLoad> {
        ThreadLoad::busiest(self.0.into_values().map(|Usage { name, first, latest, peak_percent }| {
            ThreadLoad { name, mean_percent: percent(first, latest, duration_us.max(1)), peak_percent }
        }))
    }
}

fn percent(earlier: Sample, later: Sample, of_us: u64) -> f64 {
    100.0 * later.cpu_us.saturating_sub(earlier.cpu_us) as f64 / of_us as f64
}

/// Each thread's id, name and CPU time in µs. One that ends meanwhile is left out.
fn threads_of(pid: u32) -> impl Iterator<Item = (u32, String, u64)> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().filter_map(|task| {
        let task = task.ok()?;
        let read = |file| fs::read_to_string(task.path().join(file)).ok();
        let cpu_ns: u64 = read("schedstat")?.split(' ').next()?.parse().ok()?;
        Some((task.file_name().to_str()?.parse().ok()?, read("comm")?.trim_end().into(), cpu_ns / 1_000))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_thread_is_judged_by_what_it_used_since_the_first_look() {
        let mut census = Census::default();
        for (id, name, cpu_ms) in
            [(1, "busy before", [9_000, 9_100, 9_200]), (2, "busy now", [0, 200, 1_000])]
        {
            for (second, cpu_ms) in (0..).zip(cpu_ms) {
                census.note(id, name.into(), Sample { at_us: second * 1_000_000, cpu_us: cpu_ms * 1_000 });
            }
        }
        let ThreadLoad { name, mean_percent, peak_percent } = census.busiest(2_000_000).unwrap();
        assert_eq!((name.as_str(), mean_percent, peak_percent), ("busy now", 50.0, 80.0));
    }

    #[test]
    fn a_live_thread_is_listed_by_its_name() {
        let look = || threads_of(std::process::id()).any(|(_, name, _)| name == "counted");
        assert!(std::thread::Builder::new().name("counted".into()).spawn(look).unwrap().join().unwrap());
    }
}
