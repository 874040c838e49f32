//! Every metric, declared in one place. `deploy/alerts.yml` says which to watch.
//!
//! Most are read from the server's [`Report`] at each scrape, so they cost nothing in between.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use sennit::{GroupError, GroupStatus, TopicSize};
use sennit_gateway::{Meter, PoolMetrics, Refusals};
use sennit_protocol::{Channel, QueueSize};
use sennit_transport::StripedStream;
use sennit_wire::{
    AppendId, Cluster, CopyReport, CopyWait, Lane, NodeId, Origin, Receipt, Report, Request, Response,
};

use crate::diagnostics::STDERR;
use crate::security::quotas::register_meters;
use crate::timeouts::LATENCY_SAMPLE_INTERVAL;

const MAX_STOPWATCHES: usize = 16;

type PoolLabel = [(&'static str, &'static str); 1];
type LinkLabels = [(&'static str, String); 2];

/// What the network threads count for themselves.
pub struct Metrics {
    pub clients: Gauge,
    pub engine_has_own_thread: Gauge,
    pub moved_clients: Counter,
    pub rejected: Counter,
    pub forbidden: Counter,
    pub dropped: Counter,
    pub client_unsent_bytes: Gauge,
    /// As of the last report that the engine gave.
    pub queues: Mutex<Vec<QueueSize>>,
    append_seconds: Histogram,
    pool_used: Family<PoolLabel, Gauge>,
    pool_evictions: Family<PoolLabel, Counter>,
    pool_refusals: Family<PoolLabel, Counter>,
    refusals: Mutex<Vec<Refusals>>,
    link_connections: Family<LinkLabels, Gauge>,
    link_connection_rate: Family<LinkLabels, Gauge>,
    link_delivered_bytes: Family<LinkLabels, Counter>,
    link_queue_bytes: Family<LinkLabels, Gauge>,
}

/// The metrics of a link from this node, for as long as it is up.
pub struct LinkMetrics {
    /// Its replacement may be adding to these two already.
    connections: GaugeShare,
    queue_bytes: GaugeShare,
    connection_rate: Gauge,
    delivered_bytes: Counter,
}

impl LinkMetrics {
    pub fn record(&self, stream: &StripedStream, delivered_bytes: u64, queue_bytes: u64) {
        self.connections.set(stream.connections() as i64);
        self.queue_bytes.set(queue_bytes as i64);
        self.delivered_bytes.inc_by(delivered_bytes);
        if let Some(bytes_per_s) = stream.congested_bytes_per_s() {
            self.connection_rate.set(bytes_per_s as i64);
        }
    }
}

/// One holder's part of a gauge that several add to. It is taken off again when this is dropped.
pub struct GaugeShare {
    gauge: Gauge,
    own: Cell<i64>,
}

impl GaugeShare {
    pub fn of(gauge: &Gauge) -> Self {
        Self { gauge: gauge.clone(), own: Cell::new(0) }
    }

    pub fn get(&self) -> i64 {
        self.own.get()
    }

    pub fn set(&self, value: i64) {
        self.gauge.inc_by(value - self.own.replace(value));
    }
}

impl Drop for GaugeShare {
    fn drop(&mut self) {
        self.set(0);
    }
}

fn register_queues(registry: &mut Registry, queues: &[QueueSize]) {
    let mut add = |name, help, value: fn(&QueueSize) -> Option<u64>| {
        let family = Family::<Vec<(&str, String)>, Gauge>::default();
        for queue in queues {
            let lane = queue.lane.map(|lane| ("lane", lane.to_string()));
            let labels = [("queue", queue.name.into())].into_iter().chain(lane).collect();
            value(queue).inspect(|value| _ = family.get_or_create(&labels).set(*value as i64));
        }
        registry.register(name, help, family);
    };
    add("queue_items", "How many things wait in the queue", |it| it.items);
    add("queue_bytes", "The size of what waits in the queue", |it| it.bytes);
}

/// Every node of a region gives the same.
fn register_groups(registry: &mut Registry, groups: &[(String, Result<GroupStatus, GroupError>)]) {
    let registry = registry.sub_registry_with_prefix("group");
    let mut add = |name, help, value: fn(Option<&GroupStatus>) -> Option<f64>| {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (group, status) in groups {
            value(status.as_ref().ok())
                .inspect(|value| _ = family.get_or_create(&[("group", group.clone())]).set(*value));
        }
        registry.register(name, help, family);
    };
    add(
        "readable",
        "0 if the token may not read the group, entries after its place were trimmed, or it did not answer",
        |it| Some(it.is_some().into()),
    );
    add(
        "lag_entries",
        "Entries after the stored places. A lower bound if sennit_group_lag_is_exact is 0",
        |it| Some(it?.lag_entries as f64),
    );
    add(
        "lag_is_exact",
        "0 if the backlog has more entries from before release 0.5 than were counted",
        |it| Some(it?.lag_is_exact.into()),
    );
    add("home", "1 if the group works in this region, as far as the region has heard", |it| {
        Some(it?.is_home().into())
    });
    add("lag_seconds", "Age of the oldest entry after the stored places", |it| Some(it?.lag_seconds));
    add("members", "Members of the group, dead ones included until another joins", |it| {
        Some(it?.members.len() as f64)
    });
    add("idle_seconds", "Time since the last heartbeat or commit, in any region", |it| it?.idle_seconds);
}

fn register_topics(registry: &mut Registry, topics: &[(String, TopicSize)]) {
    let registry = registry.sub_registry_with_prefix("topic");
    let [entries, bytes] = [(); 2].map(|()| Family::<[(&str, String); 1], Gauge>::default());
    let appended = Family::<[(&str, String); 1], Counter>::default();
    for (name, size) in topics {
        let label = [("topic", name.clone())];
        entries.get_or_create(&label).set(size.entries as i64);
        bytes.get_or_create(&label).set(size.bytes as i64);
        appended.get_or_create(&label).inc_by(size.appended);
    }
    registry.register("entries", "Entries of the topic that the region has left", entries);
    registry.register("bytes", "Size of one copy of those entries, estimated from a sample", bytes);
    registry.register("appended", "Entries that the topic has had, from all regions", appended);
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            clients: Gauge::default(),
            engine_has_own_thread: Gauge::default(),
            moved_clients: Counter::default(),
            rejected: Counter::default(),
            forbidden: Counter::default(),
            dropped: Counter::default(),
            client_unsent_bytes: Gauge::default(),
            queues: Mutex::default(),
            append_seconds: Histogram::new(exponential_buckets(0.000_156_25, 2.0, 16)),
            pool_used: Family::default(),
            pool_evictions: Family::default(),
            pool_refusals: Family::default(),
            refusals: Mutex::default(),
            link_connections: Family::default(),
            link_connection_rate: Family::default(),
            link_delivered_bytes: Family::default(),
            link_queue_bytes: Family::default(),
        }
    }
}

impl Metrics {
    pub fn pool(&self, name: &'static str) -> PoolMetrics {
        let label = [("pool", name)];
        let used = self.pool_used.get_or_create(&label).clone();
        let refusals = Refusals::new(name, self.pool_refusals.get_or_create(&label).clone());
        self.refusals.lock().push(refusals.clone());
        PoolMetrics { used, evictions: self.pool_evictions.get_or_create(&label).clone(), refusals }
    }

    /// Those that have lately refused a connection.
    pub fn full_pools(&self) -> Vec<String> {
        self.refusals.lock().iter().filter_map(Refusals::recent).map(Into::into).collect()
    }

    pub fn link(&self, peer: String, channel: Channel) -> LinkMetrics {
        let labels = [("peer", peer), ("channel", format!("{channel:?}").to_lowercase())];
        let connections = GaugeShare::of(&self.link_connections.get_or_create(&labels));
        let queue_bytes = GaugeShare::of(&self.link_queue_bytes.get_or_create(&labels));
        let connection_rate = self.link_connection_rate.get_or_create(&labels).clone();
        let delivered_bytes = self.link_delivered_bytes.get_or_create(&labels).clone();
        LinkMetrics { connections, queue_bytes, connection_rate, delivered_bytes }
    }

    /// The page that Prometheus scrapes.
    pub fn render(
        &self,
        cluster: &Cluster,
        origin: Origin,
        report: Report,
        survey: &sennit_http::Survey,
        meters: &BTreeMap<String, Meter>,
    ) -> String {
        let scrape = Scrape { cluster: cluster.clone(), origin, report };
        let labels = [("region".into(), scrape.region_name(origin).into())];
        let mut registry = Registry::with_prefix_and_labels("sennit", labels.into_iter());
        register_groups(&mut registry, &survey.groups);
        register_topics(&mut registry, &survey.topics);
        register_meters(&mut registry, meters);
        let unsent = QueueSize::bytes("responses", self.client_unsent_bytes.get() as u64);
        register_queues(&mut registry, &[&self.queues.lock()[..], &[unsent]].concat());
        registry.register("clients", "Clients connected", self.clients.clone());
        registry.register(
            "rejected_connections",
            "Connections refused in their handshake",
            self.rejected.clone(),
        );
        registry.register(
            "moved_clients",
            "Moves of a client to another thread, because its own was busy or it was sent many large pages",
            self.moved_clients.clone(),
        );
        registry.register(
            "engine_has_own_thread",
            "1 while the protocol is too busy to share a thread with sockets",
            self.engine_has_own_thread.clone(),
        );
        registry.register(
            "forbidden_requests",
            "Requests that a token did not grant",
            self.forbidden.clone(),
        );
        registry.register(
            "dropped_peer_messages",
            "Messages to other nodes that were dropped because the link was down or full",
            self.dropped.clone(),
        );
        registry.register(
            "dropped_log_lines",
            "Messages that were not logged because stderr was not being read",
            ConstCounter::new(STDERR.dropped_lines()),
        );
        registry.register(
            "append_seconds",
            "From an append's arrival to its acknowledgement, sampled",
            self.append_seconds.clone(),
        );
        registry.register("pool_used", "How much of a shared resource is held", self.pool_used.clone());
        registry.register(
            "pool_evictions",
            "Connections closed to give another token its share",
            self.pool_evictions.clone(),
        );
        registry.register(
            "pool_refusals",
            "New connections refused because their port had as many as it may",
            self.pool_refusals.clone(),
        );
        registry.register("link_connections", "TCP connections to the peer", self.link_connections.clone());
        registry.register(
            "link_connection_bytes_per_second",
            "What one connection to the peer carried when it was last the bottleneck, or 0 if it has not been",
            self.link_connection_rate.clone(),
        );
        registry.register(
            "link_delivered_bytes",
            "Bytes that the peer has read from this node",
            self.link_delivered_bytes.clone(),
        );
        registry.register(
            "link_queue_bytes",
            "What it has yet to send to the peer, or the peer has yet to read",
            self.link_queue_bytes.clone(),
        );
        registry.register_collector(Box::new(scrape));
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("writing to a string cannot fail");
        page
    }
}

type RegionGauge = fn(&Report, Origin) -> f64;

#[derive(Debug)]
struct Scrape {
    cluster: Cluster,
    origin: Origin,
    report: Report,
}

impl Scrape {
    fn counters(&self) -> [(&str, &str, f64); 17] {
        let Report { totals, disk, bucket, cpu_ms, .. } = &self.report;
        [
            ("entries", "Entries appended in the lanes that this node leads", totals.entries as f64),
            (
                "entry_bytes",
                "Bytes of the entries appended in the lanes that it leads",
                totals.entry_bytes as f64,
            ),
            (
                "atomic_entries",
                "Atomic entries appended in the lanes that it leads",
                totals.atomic_entries as f64,
            ),
            (
                "guard_fallbacks",
                "Conditional appends that found a tag busy, and went on to lock their lanes one at a time",
                totals.guard_fallbacks as f64,
            ),
            ("refusals", "Appends refused", totals.refusals as f64),
            ("duplicates", "Retries answered without appending", totals.duplicates as f64),
            ("read_bytes", "Bytes sent to readers", totals.read_bytes as f64),
            (
                "shipped_bytes",
                "Bytes of committed records sent to other nodes, in any region",
                totals.shipped_bytes as f64,
            ),
            (
                "generations",
                "Times that it has opened a lane as its head, after a failover or a move",
                totals.generations as f64,
            ),
            ("disk_written_bytes", "Bytes written to disk", disk.written_bytes as f64),
            ("disk_syncs", "Calls of fsync", disk.syncs as f64),
            ("disk_damage", "Places on its disk that failed their checksum", disk.damage_found as f64),
            ("disk_read_errors", "Reads that the disk failed", disk.read_errors as f64),
            ("bucket_uploaded_bytes", "Bytes written to the bucket", bucket.uploaded_bytes as f64),
            (
                "bucket_downloaded_bytes",
                "Bytes read from the bucket, to verify or to replay",
                bucket.downloaded_bytes as f64,
            ),
            (
                "bucket_errors",
                "Jobs that the bucket failed, or answered with damaged bytes",
                bucket.errors as f64,
            ),
            ("cpu_seconds", "Processor time used", seconds(*cpu_ms)),
        ]
    }

    fn gauges(&self) -> [(&str, &str, f64); 38] {
        let Report { disk, bucket, replicas, routes, controller, history, scheduler, peak_rss_bytes, .. } =
            &self.report;
        let wanted = usize::from(controller.replicas_wanted);
        let short = routes.lanes.iter().filter(|route| route.replicas.len() < wanted).count();
        let slots = replicas.iter().flat_map(|replica| &replica.reservations);
        let waiting = replicas.iter().filter(|replica| replica.waiting.is_some()).count();
        [
            ("protocol_version", "The protocol version that it runs at", self.report.version.into()),
            ("max_protocol_version", "The newest that its program speaks", self.report.max_version.into()),
            ("replicas", "Lanes that this node holds", replicas.len() as f64),
            (
                "heads",
                "Lanes that this node leads",
                replicas.iter().filter(|replica| replica.head).count() as f64,
            ),
            (
                "learners",
                "Its lanes that still lack idempotency keys or the newest remote entries",
                replicas.iter().filter(|replica| replica.learner).count() as f64,
            ),
            (
                "set_aside",
                "1 if it has been slow, and gets no lanes",
                controller.set_aside.contains(&self.report.node).into(),
            ),
            (
                "weight",
                "Above 1 if it has been late, and gets that many times less load than the others",
                f64::from(controller.weight_percent) / 100.0,
            ),
            (
                "peer_round_trip_seconds",
                "What messages on the append path take to its peers and back, with their queues. 0 in a lull",
                scheduler.peer_round_trip_us.unwrap_or(0) as f64 / 1e6,
            ),
            (
                "unclosed_seconds",
                "The age of the oldest entry in its lanes whose epoch is not closed there, and so cannot be shipped",
                seconds(
                    replicas
                        .iter()
                        .filter_map(|it| Some(it.oldest_after(it.tip.closed)?.age_ms))
                        .max()
                        .unwrap_or(0),
                ),
            ),
            (
                "history_ranges",
                "Ranges of history that its region's nodes hold between them",
                history.ranges as f64,
            ),
            (
                "short_ranges",
                "Ranges of its region's history that are short of a copy",
                history.short_ranges as f64,
            ),
            ("short_bytes", "The size of the ranges that are short of a copy", history.short_bytes as f64),
            (
                "unavailable_ranges",
                "Ranges that no running node of its region holds",
                history.unavailable_ranges as f64,
            ),
            (
                "keys",
                "Idempotency keys that its lanes remember",
                replicas.iter().map(|it| it.keys as f64).sum(),
            ),
            (
                "key_capacity_ratio",
                "How full its fullest lane's table of idempotency keys is, from 0 to 1",
                replicas.iter().map(|it| it.keys as f64 / it.key_capacity as f64).fold(0.0, f64::max),
            ),
            (
                "damaged_lanes",
                "Its lanes with records that no region has intact",
                replicas.iter().filter(|replica| !replica.damaged.is_empty()).count() as f64,
            ),
            ("waiting_replicas", "Its lanes that are not serving", waiting as f64),
            ("under_replicated_lanes", "The region's lanes with too few replicas", short as f64),
            (
                "controller_has_leader",
                "Whether a controller is in charge",
                controller.leader.is_some().into(),
            ),
            (
                "founded",
                "Whether it knows of its region, which a node with an empty disk may not",
                controller.founded.into(),
            ),
            (
                "rolled_back",
                "Whether its region has stopped, having lost entries that another holds",
                (!controller.regions_ahead.is_empty()).into(),
            ),
            (
                "excluded_nodes",
                "The region's nodes that are down and are not waited for",
                (controller.excluded.len() + controller.timed_out.len()) as f64,
            ),
            (
                "oldest_slot_seconds",
                "The age of the oldest reservation for an undecided atomic append",
                seconds(slots.map(|slot| slot.age_ms).max().unwrap_or(0)),
            ),
            (
                "background_egress_bytes_per_second",
                "What backlogs, repair and replays may send",
                scheduler.egress_bytes_per_s as f64,
            ),
            (
                "background_ingress_bytes_per_second",
                "What other regions may send of their backlogs",
                scheduler.ingress_bytes_per_s as f64,
            ),
            (
                "background_compaction_bytes_per_second",
                "What compaction may read and write",
                scheduler.compaction_bytes_per_s as f64,
            ),
            (
                "background_egress_queue_seconds",
                "The queueing delay of what it sends",
                scheduler.egress_delay_us as f64 / 1e6,
            ),
            (
                "background_ingress_queue_seconds",
                "The queueing delay of what it receives, or at its disk",
                scheduler.ingress_delay_us as f64 / 1e6,
            ),
            (
                "batch_delay_seconds",
                "How long its heads let appends gather",
                scheduler.batch_delay_us as f64 / 1e6,
            ),
            ("disk_used_bytes", "The size of the log", disk.used_bytes as f64),
            ("disk_free_bytes", "Room left for the log", disk.free_bytes as f64),
            ("disk_full", "Whether appends are refused for want of space", disk.full.into()),
            ("disk_busy_seconds", "How long the write in progress has taken", seconds(disk.busy_ms)),
            (
                "bucket_lag_seconds",
                "How far behind the backup of the lanes that it leads is",
                seconds(bucket.lag_ms),
            ),
            (
                "bucket_behind",
                "Whether that is much more than `upload_after` explains",
                bucket.is_behind.into(),
            ),
            (
                "bucket_lost_records",
                "Records that it has found to be missing from the bucket, or damaged there",
                bucket.lost_records as f64,
            ),
            (
                "bucket_lacks_identity",
                "Whether the bucket that it sees was emptied, is not mounted, is another one, or does not match the log",
                bucket.lacks_identity.into(),
            ),
            ("peak_memory_bytes", "The most memory that the process has held", *peak_rss_bytes as f64),
        ]
    }

    /// These have a value for each other region, under the label `from`.
    fn region_gauges(&self) -> [(&str, &str, RegionGauge); 3] {
        [
            ("region_reachable", "Whether the other region answers", |report, from| {
                report.regions.iter().any(|region| region.origin == from && region.reachable).into()
            }),
            (
                "lag_entries",
                "Entries known to exist in the other region that the lanes led by this node lack",
                |report, from| {
                    copies(report, from)
                        .map(|copy| copy.offered.entries.saturating_sub(copy.tip.entries))
                        .sum::<u64>() as f64
                },
            ),
            (
                "unadmitted_epochs",
                "Epochs of the other region that all of this node's lanes have copied, and that are not yet readable",
                |report, from| unadmitted_epochs(report, from) as f64,
            ),
        ]
    }

    fn node_name(&self, node: NodeId) -> String {
        let listed = self.cluster.nodes().map(|(_, info)| info).chain(&self.report.routes.nodes);
        { listed }.find(|it| it.id == node).map_or_else(|| format!("node-{node}"), |it| it.name.clone())
    }

    fn region_name(&self, origin: Origin) -> String {
        self.cluster.region(origin).map_or_else(|| origin.to_string(), |region| region.name.clone())
    }
}

impl Collector for Scrape {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        for (name, help, value) in self.counters() {
            ConstCounter::new(value).encode(page.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        let help = "Requests made of the bucket. Amazon bills a `list` as it does a `put`";
        let mut family = page.encode_descriptor("bucket_requests", help, None, MetricType::Counter)?;
        let sennit_wire::BucketRequests { get, put, list, delete } = self.report.bucket.requests;
        for (kind, count) in [("get", get), ("put", put), ("list", list), ("delete", delete)] {
            ConstCounter::new(count).encode(family.encode_family(&[("kind", kind)])?)?;
        }
        for (name, help, value) in self.gauges() {
            ConstGauge::new(value).encode(page.encode_descriptor(name, help, None, MetricType::Gauge)?)?;
        }
        for (name, help, value) in self.region_gauges() {
            let mut family = page.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for region in self.report.regions.iter().filter(|region| !region.retired) {
                let labels = [("from", self.region_name(region.origin))];
                ConstGauge::new(value(&self.report, region.origin)).encode(family.encode_family(&labels)?)?;
            }
        }
        let help = "Entries that a peer has offered and this node has not stored, by what they wait for";
        let mut family = page.encode_descriptor("uncopied_entries", help, None, MetricType::Gauge)?;
        for ((from, peer, wait), entries) in uncopied_entries(&self.report) {
            let labels = [
                ("from", self.region_name(from)),
                ("peer", self.node_name(peer)),
                ("waits_for", wait.name().into()),
            ];
            ConstGauge::new(entries as f64).encode(family.encode_family(&labels)?)?;
        }
        // The origin exports this, because in a split the other region cannot know what it misses.
        let help = "The age of the oldest entry from here that the other region is not known to have";
        let mut family = page.encode_descriptor("lag_seconds", help, None, MetricType::Gauge)?;
        for region in self.report.regions.iter().filter(|region| !region.retired) {
            let labels = [("from", self.region_name(self.origin)), ("to", self.region_name(region.origin))];
            ConstGauge::new(seconds(self.report.lag_ms(region.origin)))
                .encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }
}

fn copies(report: &Report, from: Origin) -> impl Iterator<Item = &CopyReport> {
    let heads = report.replicas.iter().filter(|replica| replica.head);
    heads.flat_map(|head| &head.copies).filter(move |copy| copy.origin == from)
}

/// Epochs after the last with an entry are left out, since nothing hurries to admit them.
fn unadmitted_epochs(report: &Report, from: Origin) -> u64 {
    let tips =
        || report.replicas.iter().flat_map(|it| &it.copies).filter(|it| it.origin == from).map(|it| it.tip);
    let copied = tips().map(|tip| tip.closed).min().min(tips().map(|tip| tip.newest_entry).max());
    let admitted = report.replicas.iter().map(|it| it.tip.deps[from]).max();
    copied.zip(admitted).map_or(0, |(copied, admitted)| copied.0.saturating_sub(admitted.0))
}

fn uncopied_entries(report: &Report) -> BTreeMap<(Origin, NodeId, CopyWait), u64> {
    let mut sums = BTreeMap::new();
    for copy in report.replicas.iter().flat_map(|replica| &replica.copies) {
        if let Some(peer) = copy.source_node {
            *sums.entry((copy.origin, peer, copy.waits_for)).or_default() +=
                copy.offered.entries.saturating_sub(copy.tip.entries);
        }
    }
    sums
}

fn seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}

/// The appends that are being timed on one connection.
#[derive(Default)]
pub struct LatencySamples {
    running: Vec<(Lane, AppendId, Instant)>,
    last_started: Option<Instant>,
}

impl LatencySamples {
    pub fn start(&mut self, request: &Request) {
        if let Request::Append(append) = request
            && let now = Instant::now()
            && self.last_started.is_none_or(|last| now - last >= LATENCY_SAMPLE_INTERVAL)
        {
            // The oldest are kept, so that a stall is measured, unless they will never be answered.
            self.running.retain(|(_, _, started)| now - *started < Duration::from_secs(60));
            if self.running.len() < MAX_STOPWATCHES {
                self.running.push((append.lane, append.id, now));
            }
            self.last_started = Some(now);
        }
    }

    pub fn stop(&mut self, response: &Response, metrics: &Metrics) {
        self.running.retain(|(timed_lane, timed, started)| match response {
            Response::Receipt { lane, id, receipt, .. } if (lane, id) == (timed_lane, timed) => {
                if let Receipt::Stamped(_) = receipt {
                    metrics.append_seconds.observe(started.elapsed().as_secs_f64());
                }
                false
            }
            Response::Retry { lane } => lane != timed_lane,
            _ => true,
        });
    }
}
