//! The first offset that a fetch reports for a partition. librdkafka shows it as the low watermark.
//!
//! To find it takes a search, which may read the bucket. So it is found in the background, and may be out of date.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::RemoteHandle;
use sennit::Client;

use crate::broker::Caller;
use crate::offset_map::OffsetMap;
use crate::read_ahead::in_background;
use crate::source::Source;

pub const UNKNOWN: i64 = -1;
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct LogStart {
    known: Option<u64>,
    lookup: Option<RemoteHandle<Option<u64>>>,
    asked_at: Option<Instant>,
}

impl LogStart {
    /// Begins a lookup, if one is due.
    pub fn refresh(&mut self, caller: &Arc<Caller>, client: &Client, (topic, index): &(Arc<str>, i32)) {
        if self.lookup.is_some() || self.asked_at.is_some_and(|at| at.elapsed() < REFRESH_INTERVAL) {
            return;
        }
        let (caller, client, topic, index) = (caller.clone(), client.clone(), topic.clone(), *index);
        self.asked_at = Some(Instant::now());
        self.lookup = Some(in_background(async move {
            let source = Source::find(&client, &topic, index).await.ok()?.for_search(&caller).ok()?;
            let session = client.session();
            let find =
                async |offsets: &OffsetMap| Ok(offsets.for_kafka(source.oldest_offset(&session).await?));
            source.with_offsets(&client, find).await.ok()
        }));
    }

    /// Takes the lookup's outcome. Returns whether that is worth a short wait: there is no offset, and the lookup began just now.
    pub fn watch(&mut self, context: &mut Context<'_>, patience: Duration) -> bool {
        if let Some(lookup) = &mut self.lookup
            && let Poll::Ready(found) = lookup.poll_unpin(context)
        {
            (self.known, self.lookup) = (found, None);
        }
        self.known.is_none()
            && self.lookup.is_some()
            && self.asked_at.is_some_and(|at| at.elapsed() < patience)
    }

    pub fn offset(&self) -> i64 {
        self.known.map_or(UNKNOWN, |offset| offset as i64)
    }
}
