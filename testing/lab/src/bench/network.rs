//! Watches the emulated network of a cluster that the run started: its traffic, and its own CPU time.

use super::results::Count;
use super::run::Run;
use crate::cluster::LocalCluster;

const SAMPLE_INTERVAL_US: u64 = 100_000;

/// Never returns, unless there is no such cluster.
pub(super) async fn watch(run: &Run, cluster: Option<&LocalCluster>) {
    let Some(cluster) = cluster else { return };
    let (network, plan) = (cluster.network(), cluster.plan());
    run.results().traffic.node_mb_per_s = plan.bandwidth.node_mb_per_s;
    run.sleep_until(0).await;
    let mut counted_ms = network.cpu_time().await.as_millis() as u64;
    loop {
        // Unless all of a node's traffic is proxied, its totals would mislead.
        for (origin, node) in run.cluster.nodes().filter(|_| plan.proxies_all()) {
            let (region, totals) = (run.name_of(origin).into(), network.traffic(&node.name));
            run.results().traffic.record(node.name.clone(), region, run.now_ms(), totals);
        }
        let second = run.now_us() / 1_000_000;
        run.sleep_until((run.now_us() + 1).next_multiple_of(SAMPLE_INTERVAL_US)).await;
        let used_ms = network.cpu_time().await.as_millis() as u64 - counted_ms;
        counted_ms += used_ms;
        run.series.lock().unwrap().add(second as usize, Count::NetworkCpuMs, used_ms);
    }
}
