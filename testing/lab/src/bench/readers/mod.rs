//! Readers: those that tail every shard and are timed, and those that replay, lag or stick.
//!
//! Each has a client to itself, and every entry that it gets is checked.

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

use super::BenchError;
use super::actor::{Actor, ReadStart, Reading, ending_of};
use super::check::Seen;
use super::run::Run;

/// The client's connections will run on `sockets`.
async fn open<'run>(
    run: &'run Run,
    sockets: &Handle,
    seen: &Seen,
    from: ReadStart,
    until: Until,
) -> Result<(Actor, Reading<'run>), BenchError> {
    let options = run.options.clone().region(run.name_of(seen.region));
    let client = sockets.spawn(Client::connect(options)).await.expect("connecting does not panic");
    let actor = Actor::new(run, &client.map_err(|error| run.unreachable(seen.region, error))?);
    let reading = actor.read(run, &seen.shards, from, until).await;
    Ok((actor, reading.map_err(|error| run.unreachable(seen.region, error))?))
}

/// Reports a reader's error, and returns whether it breaks no promise.
fn excuse(run: &Run, reader: &str, error: &ReadError) -> bool {
    let overtaken = run.may_trim && ending_of(error) == Ending::Trimmed;
    if overtaken {
        run.warn(format!("{reader} was overtaken by retention, so the rest of its entries went unchecked"));
    } else {
        run.violation(format!("{reader} failed: {error}"));
    }
    overtaken
}
