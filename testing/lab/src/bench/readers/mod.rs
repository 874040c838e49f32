//! Readers: those that tail every shard and are timed, and those that replay, lag or stick.
//!
//! Every entry that any of them gets is checked.

mod aside;
mod kept;
mod poll;
mod tail;

pub(super) use aside::{start_extras, start_final_reads};
pub(super) use kept::RetentionProbe;
use sennit::{Client, ReadError, Until};
use sennit_checker::Ending;
pub(super) use tail::start_tails;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

use super::BenchError;
use super::actor::{Actor, ReadStart, Reading, ending_of};
use super::check::Seen;
use super::run::Run;
use super::workload::Pause;

/// The first reader of a client connects it. Its connections will run on `sockets`.
async fn open<'run>(
    run: &'run Run,
    client: &OnceCell<Client>,
    sockets: &Handle,
    seen: &Seen,
    from: ReadStart,
    until: Until,
) -> Result<(Actor, Reading<'run>), BenchError> {
    let options = run.options.clone().region(run.name_of(seen.region));
    let connect = async || sockets.spawn(Client::connect(options)).await.expect("connecting does not panic");
    let client = client.get_or_try_init(connect).await;
    let actor = Actor::new(run, client.map_err(|error| run.unreachable(seen.region, error))?);
    let reading = actor.read(run, &seen.shards, from, until).await;
    Ok((actor, reading.map_err(|error| run.unreachable(seen.region, error))?))
}

async fn sleep_through(run: &Run, pause: Option<Pause>) {
    let span_us = pause.map(|it| run.workload.time_us(it.at)..run.workload.time_us(it.until));
    if let Some(span_us) = span_us.filter(|it| it.contains(&run.now_us())) {
        run.sleep_until(span_us.end).await;
    }
}

/// Reports a reader's error, and returns whether it breaks no promise.
pub(super) fn excuse(run: &Run, reader: &str, error: &ReadError) -> bool {
    let overtaken = run.may_trim && ending_of(error) == Ending::Trimmed;
    if overtaken {
        run.warn(format!("{reader} was overtaken by retention, so the rest of its entries went unchecked"));
    } else {
        run.violation(format!("{reader} failed: {error}"));
    }
    overtaken
}
