//! A client remembers a topic for ever, and no node tells it of a change of configs. So a broker asks again (BUG-4681).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use sennit::{Client, Topic};
use sennit_gateway::Fingerprint;
use sennit_wire::TopicId;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

struct Interval {
    began: Instant,
    asked: BTreeSet<(Fingerprint, TopicId)>,
}

thread_local! {
    /// Each thread has its own client for each token.
    static INTERVAL: RefCell<Interval> = RefCell::new(Interval { began: Instant::now(), asked: BTreeSet::new() });
}

/// Asks at most once in an interval. It does so in the background, since no append may wait for the epoch lane.
pub fn refresh_configs(client: &Client, token: Fingerprint, topic: &Topic) {
    let is_due = INTERVAL.with_borrow_mut(|interval| {
        if interval.began.elapsed() >= REFRESH_INTERVAL {
            *interval = Interval { began: Instant::now(), asked: BTreeSet::new() };
        }
        interval.asked.insert((token, topic.id()))
    });
    if is_due {
        let (client, topic) = (client.clone(), topic.clone());
        tokio::spawn(async move { client.describe_topic(topic.name()).await.ok() });
    }
}

/// For a reader, which keeps the topics that it was opened with. It refreshes them, and says whether earlier lookups found the same configs.
pub fn has_current_configs(client: &Client, token: Fingerprint, topics: &[Topic]) -> bool {
    topics.iter().all(|topic| {
        refresh_configs(client, token, topic);
        client.remembered_topic(topic.id()).is_none_or(|newest| newest.configs() == topic.configs())
    })
}
