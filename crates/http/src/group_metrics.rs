//! The consumer groups' part of `/metrics`.
//!
//! Lag is counted by reading each group's backlog with the scraper's token. That can be slow, and fails while the
//! region is not serving, which is when the other metrics matter most. So a count runs in a task of its own, and a
//! scrape that cannot wait for it gets the previous one. See journal/145.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sennit::{GroupError, GroupStatus};
use sennit_gateway::Fingerprint;
use tokio::time::timeout;

use crate::caller::HttpCaller;
use crate::host::HttpHost;
use crate::timeouts::{GROUP_COUNT_TIMEOUT, GROUP_SCRAPE_TIMEOUT};

/// A count that outlasted its scrape is followed by a pause of this many times its length.
const PAUSE_FACTOR: u32 = 10;

type Groups = Arc<[(String, Result<GroupStatus, GroupError>)]>;

#[derive(Default)]
pub struct GroupMetrics(Mutex<BTreeMap<Fingerprint, Count>>);

struct Count {
    groups: Groups,
    /// When the next may begin. None while one is under way.
    next_at: Option<Instant>,
}

impl GroupMetrics {
    pub async fn get(&self, caller: &HttpCaller) -> Groups {
        let token = caller.authorization().fingerprint;
        if !caller.authorization().grants.read.is_empty() && self.begin(token) {
            timeout(GROUP_SCRAPE_TIMEOUT, tokio::spawn(count(caller.clone()))).await.ok();
        }
        self.0.lock().get(&token).map(|count| count.groups.clone()).unwrap_or_default()
    }

    pub fn forget_revoked(&self, host: &dyn HttpHost) {
        self.0.lock().retain(|token, _| host.is_valid(token));
    }

    fn begin(&self, token: Fingerprint) -> bool {
        let (mut counts, now) = (self.0.lock(), Instant::now());
        let count = counts.entry(token).or_insert(Count { groups: Groups::default(), next_at: Some(now) });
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
    let groups = match listed {
        Some((names, client)) => client.describe_groups(names, GROUP_COUNT_TIMEOUT).await,
        None => Vec::new(),
    };
    let pause =
        if began.elapsed() > GROUP_SCRAPE_TIMEOUT { began.elapsed() * PAUSE_FACTOR } else { Duration::ZERO };
    let count = Count { groups: groups.into(), next_at: Some(Instant::now() + pause) };
    caller.state.group_metrics.0.lock().insert(caller.authorization().fingerprint, count);
}
