//! Holding a client to its token's [quotas](sennit_gateway::Meter), as in Kafka's KIP-219.
//!
//! Each answer says for how long the token is over its quota. A client that does not pause for that long finds that its
//! next request waits.

use std::time::Duration;

use sennit_gateway::{Meter, Passage, Traffic};
use tokio::time::timeout;

/// A throttled producer has so many requests read ahead, and the rest stay in its own queue, where they do not time out.
/// Most clients have no more than five in flight, so their hanging up is still seen at once.
pub const MAX_THROTTLED_REQUESTS: usize = 8;

/// A fetch that has not had its turn by now is answered with no records. Some clients wait only 10 s for an answer.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// An answer has no more than this part of a second's quota, unless that is less than one batch.
const ANSWERS_PER_SECOND: u64 = 10;

/// Waits for a fetch's turn, and says how many bytes of records it may have.
pub async fn await_fetch(meter: &Meter, ready_bytes: usize) -> (Option<Passage<'_>>, usize) {
    let Some(bytes_per_s) = meter.quota(Traffic::Reads) else { return (None, usize::MAX) };
    let most_bytes = (bytes_per_s / ANSWERS_PER_SECOND) as usize;
    match timeout(FETCH_TIMEOUT, meter.passage(Traffic::Reads, ready_bytes.min(most_bytes))).await {
        Ok(passage) => (Some(passage), most_bytes),
        Err(_) => (None, 0),
    }
}

/// For `throttle_time_ms`.
pub fn in_ms(time: Duration) -> i32 {
    time.as_micros().div_ceil(1000).try_into().unwrap_or(i32::MAX)
}
