//! Every timeout and interval of a node's sockets and threads. `sennit-protocol` has a table of its own.

use std::time::Duration;

// Starting

/// How long a node goes on trying a data folder that fails reads. Ten such starts outlast the 300 s in which
/// `deploy/sennit.service` allows ten, so systemd never gives up on it.
pub const REOPEN_TIMEOUT: Duration = Duration::from_secs(35);
pub const REOPEN_INTERVAL: Duration = Duration::from_secs(2);

// Stopping, and the engine's thread

/// How long a leaving node waits for HTTP requests. With the next, it fits the 10 s that Docker and our unit allow.
pub const HTTP_DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node waits for its lanes to be taken over before it stops anyway.
pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for the network threads to send what the engine said last.
pub const FINAL_FLUSH_DELAY: Duration = Duration::from_millis(30);
/// How long a process that is ending waits for stderr to take its last lines.
pub const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a thread looks at its load, to move the engine or some clients.
pub const THREAD_LOAD_INTERVAL: Duration = Duration::from_millis(250);
/// A round takes no more of clients' requests once they have had this long, whatever they were charged.
pub const ROUND_REQUESTS_TIMEOUT: Duration = Duration::from_millis(10);

// Accepting connections

/// How long a caller has for TLS and its hello.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a rejected caller has to read the reason and hang up.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Rejected callers are logged at most this often.
pub const REJECTION_WARNING_INTERVAL: Duration = Duration::from_millis(250);
/// How often a node looks for changes to the tokens file.
pub const TOKENS_RELOAD_INTERVAL: Duration = Duration::from_millis(500);

// Clients

/// A client that takes nothing for this long is closed.
pub const CLIENT_STUCK_TIMEOUT: Duration = Duration::from_secs(30);
/// A client pings every second. One that is sent anything after this much silence is also told of the silence.
pub const CLIENT_UNHEARD_DELAY: Duration = Duration::from_millis(1500);
/// How often a client is told what a quota is holding back. It answers with a ping.
pub const THROTTLE_NOTICE_INTERVAL: Duration = Duration::from_millis(100);
/// None of its held appends is released once it has been silent for this long.
pub const THROTTLE_PAUSE_TIMEOUT: Duration = Duration::from_millis(400);
/// And they are dropped after this long, since its next bytes may be old.
pub const THROTTLE_DROP_TIMEOUT: Duration = Duration::from_millis(1200);
/// A connection times an append at most this often.
pub const LATENCY_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

// Links to other nodes

/// The callee sends an ack at least this often.
pub const LINK_ACK_INTERVAL: Duration = Duration::from_millis(300);
/// Or this often on a bulk link that has brought nothing since the last. The control link to the same node watches
/// for cuts meanwhile, so these only keep the connection open, and end it if the caller has gone.
pub const QUIET_ACK_INTERVAL: Duration = Duration::from_secs(9);
/// A bulk link is probed like any other for this long after its last message.
pub const QUIET_LINK_DELAY: Duration = Duration::from_millis(900);
/// While a link is down, a new attempt to connect begins this often. One to another region also waits for its turn.
pub const DIAL_INTERVAL: Duration = Duration::from_millis(125);
/// A region's nodes together have a turn to dial another region this often.
pub const REGION_DIAL_TURN: Duration = Duration::from_millis(20);
/// But each has one this often, so that it finds a heal in time.
pub const MAX_DIAL_TURN: Duration = Duration::from_millis(300);
/// A node saves up this much time's turns.
pub const DIAL_BURST: Duration = Duration::from_secs(1);
/// A link's dials out of turn are this far apart. That doubles while it takes every one, up to the next.
pub const MIN_EXTRA_DIAL_SPACING: Duration = Duration::from_secs(1);
pub const MAX_EXTRA_DIAL_SPACING: Duration = Duration::from_secs(8);
/// The least time between attempts, however often a dial is asked for.
pub const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(10);
/// For connecting, and again for the greeting.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same, for one attempt at a time to another region, once others have run out of that.
pub const PATIENT_DIAL_TIMEOUT: Duration = Duration::from_secs(6);
/// A node that answers and says no is asked again only this often.
pub const REJECTED_DIAL_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that brings no ack, or delivers nothing, for this long is dropped. A cut that
/// is any shorter leaves TCP's backoff under a second.
pub const LINK_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection to another region is marked as stalled once the ack that should show progress is this late.
pub const LINK_STALL_DELAY: Duration = Duration::from_millis(100);
/// A caller that will not take an ack for this long is dropped.
pub const LINK_ACK_TIMEOUT: Duration = LINK_ACK_INTERVAL.saturating_mul(10);
/// A message that has found no connection in this time is dropped.
pub const QUEUED_MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// A link is kept up for this long after it was last needed.
pub const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

// Two processes with one node's name

/// How long a node's address has to say which process is there. The caller waits meanwhile, for its `DIAL_TIMEOUT`.
pub const INQUIRY_TIMEOUT: Duration = Duration::from_secs(1);
/// A process in another region that has been silent for this long is no rival to its successor.
pub const REMOTE_RIVAL_TIMEOUT: Duration = Duration::from_secs(2);
/// A process that is refused again after this long is running. Earlier calls may have outlived it in the listen queue.
pub const TWIN_CONFIRMATION_DELAY: Duration = Duration::from_millis(500);
/// A process stops once it has been refused for this long, by when its peers have confirmed it.
pub const TWIN_EXIT_DELAY: Duration = Duration::from_secs(3);
/// But not once it has run for this long. It may then be the one that the operator wants, so it keeps calling.
pub const TWIN_MAX_AGE: Duration = Duration::from_secs(20);
/// Reports name a refused process for this long after its last call.
pub const TWIN_REPORT_AGE: Duration = Duration::from_secs(3600);

// Object storage

/// How long a bucket may take to answer, besides the time for what is sent to it, and how long its answer may stall.
pub const BUCKET_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a restore repeats one request, from its first failure.
pub const RESTORE_RETRY_TIMEOUT: Duration = Duration::from_secs(120);
/// Its pauses double from the first of these to the second.
pub const RESTORE_RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];
/// How long a request to the bucket is retried.
pub const BUCKET_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a restore reports its progress.
pub const RESTORE_PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// A token may send a node one read this often, and may save up [`READ_BURST`]'s worth.
pub const READ_INTERVAL: Duration = Duration::from_micros(50);
pub const READ_BURST: Duration = Duration::from_secs(1);
/// A connection that has to wait for that waits this much longer, so that a flood does not wake the engine for each read.
pub const READ_PAUSE: Duration = Duration::from_millis(10);
