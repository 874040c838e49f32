//! A client remembers a topic for ever, and no node tells it of a change of configs. So a broker asks again (BUG-4681).
//!
//! **A batch is judged by configs that were looked up within the [lease](CONFIGS_LEASE),** unless the epoch lane is slow to
//! answer. A topic that is in use renews that in the background, and only the first batch after a lull waits.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use sennit::{Client, Topic, TopicError};
use sennit_gateway::Fingerprint;
use sennit_wire::TopicId;
use tokio::time::timeout_at;

pub const CONFIGS_LEASE: Duration = Duration::from_secs(1);
const RENEW_AFTER: Duration = Duration::from_millis(750);
/// How long a lookup may hold up appends, which must go on while the epoch lane is down.
const LOOKUP_WAIT: Duration = Duration::from_millis(250);

#[derive(Clone)]
struct Lookup {
    began: Instant,
    /// Whether it has succeeded.
    outcome: Shared<BoxFuture<'static, bool>>,
    /// When the last one before it that succeeded began.
    last_success: Option<Instant>,
}

#[derive(Default)]
struct Lookups {
    newest: BTreeMap<(Fingerprint, TopicId), Lookup>,
    swept_at: Option<Instant>,
}

thread_local! {
    /// Each thread has its own client for each token.
    static LOOKUPS: RefCell<Lookups> = RefCell::default();
}

impl Lookup {
    fn outcome(&self) -> Option<bool> {
        self.outcome.peek().copied()
    }

    fn succeeded_at(&self) -> Option<Instant> {
        if self.outcome() == Some(true) { Some(self.began) } else { self.last_success }
    }
}

/// For a request whose handling began at this time. Its topics' waits all count from then.
pub async fn with_present_configs(
    client: &Client,
    token: Fingerprint,
    name: &str,
    began_at: Instant,
) -> Result<Topic, TopicError> {
    let topic = client.topic(name).await?;
    let lookup = renew(client, token, &topic);
    if lookup.succeeded_at().is_some_and(|at| began_at < at + CONFIGS_LEASE) {
        return Ok(topic);
    }
    timeout_at((lookup.began.min(began_at) + LOOKUP_WAIT).into(), lookup.outcome).await.ok();
    client.topic(name).await
}

/// Asks in the background, if that is due.
pub fn refresh_configs(client: &Client, token: Fingerprint, topic: &Topic) {
    renew(client, token, topic);
}

/// Returns the newest lookup.
fn renew(client: &Client, token: Fingerprint, topic: &Topic) -> Lookup {
    let (key, now) = ((token, topic.id()), Instant::now());
    let is_within = |it: &Lookup, age| it.outcome().is_none() || now - it.began < age;
    LOOKUPS.with_borrow_mut(|Lookups { newest, swept_at }| {
        if swept_at.is_none_or(|at| now - at >= CONFIGS_LEASE) {
            newest.retain(|_, it| is_within(it, CONFIGS_LEASE));
            *swept_at = Some(now);
        }
        if let Some(lookup) = newest.get(&key).filter(|it| is_within(it, RENEW_AFTER)) {
            return lookup.clone();
        }
        let (client, topic) = (client.clone(), topic.clone());
        let outcome = async move { client.describe_topic(topic.name()).await.is_ok() }.boxed().shared();
        tokio::spawn(outcome.clone());
        let lookup =
            Lookup { began: now, outcome, last_success: newest.get(&key).and_then(Lookup::succeeded_at) };
        newest.insert(key, lookup.clone());
        lookup
    })
}

/// For a reader, which keeps the topics that it was opened with. It refreshes them, and says whether earlier lookups found the same configs.
pub fn has_current_configs(client: &Client, token: Fingerprint, topics: &[Topic]) -> bool {
    topics.iter().all(|topic| {
        refresh_configs(client, token, topic);
        client.remembered_topic(topic.id()).is_none_or(|newest| newest.configs() == topic.configs())
    })
}
