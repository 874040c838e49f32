//! The client's knobs. No promise rests on any of them but the last.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Tuning {
    /// How long an append, or any other request, may take.
    pub timeout: Duration,
    /// How long a lane may make no progress before its requests are sent again. It then doubles.
    pub resend_after: Duration,
    /// With this many batches in flight to a lane, the next one waits unless it is full.
    pub batches_in_flight: usize,
    /// The size of a full batch.
    pub batch_bytes: usize,
    /// While a batch or an atomic append is in flight to a lane, the next one waits for up to this long.
    /// A node that is batching is instead sent to just before each of its group commits. Zero turns both off.
    pub linger: Duration,
    /// Submitting to a lane waits while this much is unacknowledged on it. Atomic appends have an
    /// eighth as much again, and count against every lane that they touch.
    pub lane_bytes: usize,
    /// The same for all lanes together. Each lane keeps a small share that the others cannot take.
    pub client_bytes: usize,
    /// About how much one reader fetches ahead, over all of its cursors. Entries that wait behind an undecided atomic append
    /// may take twice as much again.
    pub reader_bytes: usize,
    /// The size of a page. A replica sends several without waiting for the reader. A fast tail that has fallen behind gets
    /// pages of up to four times this.
    pub page_bytes: usize,
    /// A read's window is at least this, however little has come lately, and a page is a quarter of its window. More
    /// spares a reader that often pauses many small pages (journal/400), but would queue for long on a thin link.
    pub min_window_bytes: usize,
    /// How long a reader waits for a lane that holds up its merge, before it asks that lane to advance its clock.
    pub patience: Duration,
    /// How much of its shards a search for a key's last entries may look through, before it fails.
    pub key_search_bytes: u64,
    /// Whether followers by key that have caught up share the client's subscriptions, which spares the nodes a read for each
    /// (journal/811). It is off because those bring every key's entries. Turn it on in a gateway.
    pub filters_tails_itself: bool,
    /// Whether the client times its short waits to the microsecond, so that what follows a barrier is in time for a
    /// node's next group commit (journal/312). It is off because it takes a file descriptor. Turn it on in a gateway.
    pub has_precise_timer: bool,
    /// Whether the client stops for good if its region loses records that it has seen. Only one whose
    /// sessions are all brief, and begin by following a context, can do without.
    pub stops_on_rollback: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(30),
            resend_after: Duration::from_millis(400),
            batches_in_flight: 8,
            batch_bytes: 256 << 10,
            linger: Duration::from_millis(2),
            lane_bytes: 8 << 20,
            client_bytes: 32 << 20,
            reader_bytes: 64 << 20,
            page_bytes: 512 << 10,
            min_window_bytes: 128 << 10,
            patience: Duration::from_millis(1),
            key_search_bytes: 512 << 20,
            filters_tails_itself: false,
            has_precise_timer: false,
            stops_on_rollback: true,
        }
    }
}
