//! Every timeout and interval of the HTTP port.

use std::time::Duration;

/// For the TLS handshake, for the first request's headers, and for each body.
pub const HTTP_CALLER_TIMEOUT: Duration = Duration::from_secs(15);
/// From an answer to the end of the next request's headers. A load balancer must be the one to close, or it may send a
/// request as we do. Amazon's keeps a connection for 60 s, and Google's for 600.
pub const HTTP_IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// How often a connection's token is checked. It is closed at the second failure, so a caller that reads is told why first.
pub const HTTP_REVOCATION_INTERVAL: Duration = Duration::from_millis(2500);
/// How long a request may take. Most proxies wait longer, so the caller gets our answer and not theirs.
pub const HTTP_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A handler that has not answered by now is dropped. It is longer than the timeouts of an append's steps together.
pub const HTTP_HANDLER_DEADLINE: Duration = Duration::from_secs(90);
/// Anyone may ask for health, so the engine is asked for a report at most this often.
pub const HEALTH_CACHE_AGE: Duration = Duration::from_millis(100);
/// How long a health check waits for the engine's report.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a group's member is checked for having been abandoned by its caller.
pub const GROUP_IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long a member's read waits for an entry.
pub const GROUP_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a scrape waits for a count of groups' lag that it began.
pub const GROUP_SCRAPE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long that count has for listing the groups, and again for describing them.
pub const GROUP_COUNT_TIMEOUT: Duration = Duration::from_secs(5);
/// A console's clients connect to every node of every region, so they are closed soon after its page is.
pub const CONSOLE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Counting a group's lag reads its backlog, so it is done less often than the page polls.
pub const CONSOLE_GROUPS_CACHE_AGE: Duration = Duration::from_secs(3);
/// A region that takes longer is shown as not answering, so that it does not hold up the others.
pub const CONSOLE_TAIL_TIMEOUT: Duration = Duration::from_secs(3);
/// How often what a token holds is checked for having outlived it.
pub const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A stream that has had nothing to send for this long shows that its node is alive.
pub const STREAM_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(4);
/// How long a binary stream's status waits for its reader to open. A later failure comes in its body.
pub const STREAM_HEAD_TIMEOUT: Duration = Duration::from_secs(3);
/// A stream whose reader holds little, and has had nothing for this long, needs no buffer.
pub const STREAM_QUIET_TIME: Duration = Duration::from_millis(60);
/// How long a stream that is behind keeps its buffer, while others wait for one.
pub const STREAM_TURN: Duration = Duration::from_secs(2);
/// A stream whose caller has taken nothing for this long loses its reader.
pub const STREAM_BLOCKED_TIME: Duration = Duration::from_secs(1);
/// How often an answer that a quota holds shows that its node is alive. The Go and Java clients leave a node after 2 s of silence.
pub const HELD_ANSWER_INTERVAL: Duration = Duration::from_secs(1);
/// An append that has waited this long for another region is not carried out, since its caller may have died meanwhile (promise 7).
pub const MAX_WAIT_BEFORE_APPEND: Duration = Duration::from_millis(1500);
