//! The reads that let a history show whether a recipe lost anything that retention had to keep.
//!
//! They judge nothing about retention themselves. `sennit-checker` does, from what they were given.

use std::sync::Arc;

use sennit::{ReadError, Until};
use sennit_wire::{Origin, Shard};

use crate::bench::actor::{Actor, ReadStart};
use crate::bench::run::{Run, Worker};

/// Under load, retention may overtake a read from the oldest entry, which then shows little.
const MAX_REPLAYS: usize = 4;

/// Where one region's log ended before a recipe.
pub struct RetentionProbe {
    origin: Origin,
    bookmark: Option<ReadStart>,
}

impl RetentionProbe {
    pub async fn begin(run: &Run, origin: Origin) -> Self {
        Self { origin, bookmark: read_to_the_end(run, origin, ReadStart::END).await }
    }

    /// Reads from the bookmark, from the oldest entry, and from the beginning.
    pub fn finish(self, run: &Arc<Run>) -> Worker {
        run.spawn("reader", async move |run| {
            if let Some(bookmark) = self.bookmark {
                read_to_the_end(run, self.origin, bookmark).await;
            }
            for _ in 0..MAX_REPLAYS {
                if read_to_the_end(run, self.origin, ReadStart::OLDEST).await.is_some() {
                    break;
                }
            }
            read_to_the_end(run, self.origin, ReadStart::BEGINNING).await;
        })
    }
}

/// Reads every shard with a new client, and returns its bookmark if it got to the end. The region is
/// healthy, so only a trim may stop it.
async fn read_to_the_end(run: &Run, origin: Origin, from: ReadStart) -> Option<ReadStart> {
    let fail =
        |why: String| run.violation(format!("a read of {} around a recipe {why}", run.name_of(origin)));
    let client = run.connect(origin).await.map_err(|error| fail(format!("did not start: {error}"))).ok()?;
    let shards: Vec<_> = (0..run.cluster.shards).map(Shard::from).collect();
    let read = async {
        let mut reading = Actor::new(run, &client).read(run, &shards, from, Until::End).await?;
        while reading.next_batch().await.transpose()?.is_some() {}
        Ok(reading.bookmark())
    };
    match tokio::time::timeout(run.workload.patience, read).await {
        Ok(Ok(bookmark)) => return Some(bookmark),
        Ok(Err(ReadError::Trimmed { .. })) => {}
        Ok(Err(error)) => fail(format!("failed: {error}")),
        Err(_) => fail("never got to the end".into()),
    }
    None
}
