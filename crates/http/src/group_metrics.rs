//! The consumer groups' and the topics' part of `/metrics`.
//!
//! Lag and sizes are counted with the scraper's token. That can be slow, and fails while the
//! region is not serving, which is when the other metrics matter most. So a count runs in a task of its own, and a
//! scrape that cannot wait for it gets the previous one. See journal/145.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use parking_lot::Mutex;
use sennit::{Client, Topic, TopicSize};
use sennit_gateway::Fingerprint;
use tokio::time::timeout;

use crate::caller::HttpCaller;
use crate::host::{HttpHost, Survey};
use crate::timeouts::{GROUP_COUNT_TIMEOUT, GROUP_SCRAPE_TIMEOUT};

/// A count that outlasted its scrape is followed by a pause of this many times its length.
const PAUSE_FACTOR: u32 = 10;

const MAX_TOPICS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct GroupMetrics(Mutex<BTreeMap<Fingerprint, Count>>);

struct Count {
    survey: Arc<Survey>,
    /// When the next may begin. None while one is under way.
    next_at: Option<Instant>,
}

impl GroupMetrics {
    pub async fn get(&self, caller: &HttpCaller) -> Arc<Survey> {
        let token = caller.authorization().fingerprint;
        if !caller.authorization().grants.read.is_empty() && self.begin(token) {
            timeout(GROUP_SCRAPE_TIMEOUT, tokio::spawn(count(caller.clone()))).await.ok();
        }
        self.0.lock().get(&token).map(|count| count.survey.clone()).unwrap_or_default()
    }

    pub fn forget_revoked(&self, host: &dyn HttpHost) {
        self.0.lock().retain(|token, _| host.is_valid(token));
    }

    fn begin(&self, token: Fingerprint) -> bool {
        let (mut counts, now) = (self.0.lock(), Instant::now());
        let count = counts.entry(token).or_insert(Count { survey: Arc::default(), next_at: Some(now) });
        count.next_at.take_if(|at| *at <= now).is_some()
    }
}

async fn count(caller: HttpCaller) {
    let list = async {
        let client = caller.client().await.ok()?;
        Some((client.group_names().await.ok()?, client))
    };
    let listed = timeout(GROUP_COUNT_TIMEOUT, list).await.ok().flatten();
    let began = Instant::now();
    let survey = match listed {
        Some((names, client)) => {
            let (groups, topics) =
                tokio::join!(client.describe_groups(names, GROUP_COUNT_TIMEOUT), sizes(&caller, &client));
            Survey { groups, topics }
        }
        None => Survey::default(),
    };
    let pause =
        if began.elapsed() > GROUP_SCRAPE_TIMEOUT { began.elapsed() * PAUSE_FACTOR } else { Duration::ZERO };
    let count = Count { survey: survey.into(), next_at: Some(Instant::now() + pause) };
    caller.state.group_metrics.0.lock().insert(caller.authorization().fingerprint, count);
}

/// Those of the topics that the caller may read, and that answer in time.
async fn sizes(caller: &HttpCaller, client: &Client) -> Vec<(String, TopicSize)> {
    let mut topics = client.topics().await.unwrap_or_default();
    topics.retain(|topic| caller.authorization().grants.read.contains_topic(topic.id()));
    let measure =
        |topic: Topic| async move { Some((topic.name().into(), client.topic_size(&topic).await.ok()?)) };
    let sizes = futures::stream::iter(topics).map(measure).buffer_unordered(MAX_TOPICS_AT_ONCE);
    sizes.take_until(tokio::time::sleep(GROUP_COUNT_TIMEOUT)).filter_map(std::future::ready).collect().await
}
