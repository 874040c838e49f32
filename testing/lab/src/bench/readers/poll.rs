//! A reader that polls: it reads from its last bookmark to the end at a steady rate.

use sennit::{Client, ReadError, Until};
use sennit_wire::Shard;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

use super::{excuse, open, sleep_through};
use crate::bench::actor::{Actor, ReadStart};
use crate::bench::check::{Inspector, Seen};
use crate::bench::results::Wait;
use crate::bench::run::Run;
use crate::bench::workload::Pause;

/// Each read is timed from when it began. One that overruns delays the next, and the count shows it.
pub(super) async fn poll(
    run: &Run,
    client: &OnceCell<Client>,
    seen: Seen,
    reads_per_s: f64,
    pause: Option<Pause>,
) {
    let (name, shards) = (seen.reader.clone(), seen.shards.clone());
    let (actor, mut bookmark) =
        match open(run, client, &Handle::current(), &seen, ReadStart::END, Until::End).await {
            Ok((actor, reading)) => (actor, reading.bookmark()),
            Err(error) => return run.violation(format!("{name} could not start: {error}")),
        };
    let (mut inspector, mut meter) = (Inspector::new(run.tag, seen, &[]), run.meter());
    let period_us = ((1e6 / reads_per_s) as u64).max(1);
    // Readers start at different moments of the period, so that they do not all ask at once.
    let mut due_us = run.now_us() + run.random(&name).u64(..=period_us);
    while run.is_loading() {
        run.sleep_until(due_us).await;
        sleep_through(run, pause).await;
        let began_us = run.now_us();
        let read = read_to_end(run, &actor, &shards, bookmark, &mut inspector);
        bookmark = match tokio::time::timeout(run.workload.patience, read).await {
            Ok(Ok(bookmark)) => bookmark,
            Ok(Err(error)) => {
                excuse(run, &name, &error);
                break;
            }
            Err(_) => {
                run.violation(format!("{name} is stuck"));
                break;
            }
        };
        meter.set_time(run.now_us());
        meter.record(Wait::Poll, began_us, run.now_us());
        // It keeps its moment of the period, even after a pause.
        due_us += period_us * (run.now_us().saturating_sub(due_us) / period_us).max(1);
    }
    run.results().seen.push(inspector.finish());
}

async fn read_to_end(
    run: &Run,
    actor: &Actor,
    shards: &[Shard],
    from: ReadStart,
    inspector: &mut Inspector,
) -> Result<ReadStart, ReadError> {
    let mut reading = actor.read(run, shards, from, Until::End).await?;
    while let Some(batch) = reading.next_batch().await {
        batch?.iter().for_each(|entry| _ = inspector.inspect(entry.stamp, entry.shards(), &entry.data));
    }
    Ok(reading.bookmark())
}
