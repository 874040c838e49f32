//! What the HTTP port needs of its node, beyond what any gateway does.

use std::path::Path;

use sennit::{GroupError, GroupStatus, Report, TopicSize};
use sennit_gateway::Host;

pub trait HttpHost: Host {
    /// Whether the node has begun to shut down.
    fn is_leaving(&self) -> bool;

    /// The page that Prometheus scrapes.
    fn render_metrics(&self, report: Report, survey: &Survey) -> String;

    /// Under `sennit dev`, the socket that takes requests for faults.
    fn dev_socket(&self) -> Option<&Path>;
}

/// The groups and topics, as a scraper's token sees them.
#[derive(Default)]
pub struct Survey {
    pub groups: Vec<(String, Result<GroupStatus, GroupError>)>,
    pub topics: Vec<(String, TopicSize)>,
}
