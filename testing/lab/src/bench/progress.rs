//! A line on stderr for each second, and the count of the benchmark's own CPU time.

use sennit_node::cpu_time;

use super::results::{Count, Second, Wait, brief};
use super::run::Run;

/// How long after a second the threads are taken to have handed in their shares of it.
const HAND_IN_US: u64 = 200_000;

/// Never returns.
pub(super) async fn show(run: &Run) {
    let cpu_ms = || cpu_time().as_millis() as u64;
    let seconds_a_line = if run.workload.duration.as_secs() > 120 { 10 } else { 1 };
    run.sleep_until(0).await;
    let mut counted_ms = cpu_ms();
    for seconds in 1.. {
        run.sleep_until(seconds as u64 * 1_000_000).await;
        let used_ms = cpu_ms() - counted_ms;
        counted_ms += used_ms;
        run.series.lock().unwrap().add(seconds - 1, Count::GeneratorCpuMs, used_ms);
        if seconds % seconds_a_line == 0 {
            run.sleep_until(seconds as u64 * 1_000_000 + HAND_IN_US).await;
            let sum = Second::sum(&run.series.lock().unwrap().0[seconds - seconds_a_line..seconds]);
            eprintln!(
                "{:>5} s    {}",
                seconds as i64 - run.workload.warm_up.as_secs() as i64,
                line(&sum, seconds_a_line)
            );
        }
    }
}

fn line(sum: &Second, seconds: usize) -> String {
    let per_s = |count| brief(sum.count(count) as f64 / seconds as f64);
    let (offered, acked, delivered) = (per_s(Count::Offered), per_s(Count::Acked), per_s(Count::Delivered));
    let mut line = format!("offered {offered:>6}  acked {acked:>6}  delivered {delivered:>6}  p99 ms:");
    let waits = [
        ("append", Wait::Append),
        ("atomic", Wait::Atomic),
        ("hot", Wait::HotAppend),
        ("local", Wait::LocalDelivery),
        ("remote", Wait::RemoteDelivery),
        ("late", Wait::Lateness),
        ("held back", Wait::Backpressure),
    ];
    for (name, wait) in waits {
        line.extend(sum.waits(wait).quantile_ms(0.99).map(|p99_ms| format!("  {name} {p99_ms:.1}")));
    }
    let failed = sum.count(Count::Refused) + sum.count(Count::Unknown);
    line.extend((failed > 0).then(|| format!("  ({failed} failed)")));
    line
}
