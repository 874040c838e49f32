//! The region's brokers, and its topics' partitions.

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::Result;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_topic_partitions_response::{
    Cursor, DescribeTopicPartitionsResponsePartition, DescribeTopicPartitionsResponseTopic,
};
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    BrokerId, DescribeTopicPartitionsRequest, DescribeTopicPartitionsResponse, MetadataRequest,
    MetadataResponse, TopicName,
};
use kafka_protocol::protocol::StrBytes;
use ring::digest::{SHA256, digest};
use sennit::{Client, NewTopic, NodeId, NodeInfo, Shard, Topic, TopicError, TopicId, Topology};

use crate::broker::Caller;
use crate::failure::Failure;
use crate::frame::Request;
use crate::listing;
use crate::peer::Software;
use crate::source::{Source, is_merged};

/// kafkajs asks with this version at most. When it retries a send, it skips the brokers that have answered, and so loses
/// the records of a partition that has moved to one of those (BUG-3056). So such clients get one leader for everything.
const NEWEST_WITH_ONE_LEADER: i16 = 6;

/// Java's client asks with this version or a later one since 3.1, when it was idempotent by default.
const OLDEST_OF_IDEMPOTENT_JAVA: i16 = 12;

/// As Kafka's `max.request.partition.size.limit`.
const MAX_PAGE_PARTITIONS: i32 = 2000;

/// The shards that decide a topic's partitions' numbers and leaders. A merged topic has the first of its lowest topic's.
#[derive(Clone, Copy)]
struct Listed {
    topic: TopicId,
    partitions: u32,
}

impl Listed {
    fn of(topic: &Topic) -> Self {
        Self { topic: topic.id(), partitions: topic.shard_count() }
    }

    fn shards(self) -> impl Iterator<Item = Shard> {
        (0..self.partitions).map(move |number| self.topic.shard(number))
    }
}

pub async fn describe(caller: &Caller, asked: &Request) -> Result<MetadataResponse> {
    let (request, header, version) = (asked.decode::<MetadataRequest>()?, &asked.header, asked.version());
    let (host, client) = (&caller.broker.host, caller.client().await?);
    caller.broker.contact.check(&client).await?;
    let options = &caller.broker.options;
    let created_partitions =
        (options.creates_topics && request.allow_auto_topic_creation).then_some(options.partitions);
    let (mut found, mut missing, mut all) = (Vec::new(), Vec::new(), None);
    match request.topics {
        // Version 0 has no null, so it asks for all topics with an empty list.
        Some(mut wanted) if version > 0 || !wanted.is_empty() => {
            wanted.sort_by(|one, other| one.name.cmp(&other.name));
            wanted.dedup_by(|one, other| one.name == other.name);
            for topic in wanted {
                match find(&client, topic.name.as_ref(), created_partitions).await {
                    Ok(listed) => found.push((topic.name.unwrap_or_default(), listed)),
                    Err(failure) => missing.push(
                        MetadataResponseTopic::default()
                            .with_name(topic.name)
                            .with_error_code(failure.code()),
                    ),
                }
            }
        }
        _ => all = Some(caller.broker.all_topics.get(&client).await?),
    }
    let named = found.iter().map(|(name, listed)| (name.as_str(), *listed));
    let topics = named.chain(all.iter().flat_map(|all| all.iter()).map(|it| (it.name(), Listed::of(it))));
    let items = topics.clone().map(|(_, listed)| 1 + listed.partitions as usize).sum::<usize>();
    listing::reserve(caller, asked, items + missing.len()).await?;
    let mut brokers = Brokers::with_replicas(caller, &client);
    brokers.leaders = match caller.peer.software() {
        _ if version <= NEWEST_WITH_ONE_LEADER => {
            Leaders::One(brokers.only_leader_for(header.client_id.as_deref().unwrap_or_default()))
        }
        Software::Franz | Software::Sarama => Leaders::Heads,
        Software::Java if version >= OLDEST_OF_IDEMPOTENT_JAVA => Leaders::Heads,
        _ => Leaders::Lasting,
    };
    let region = client.region_name(host.origin());
    Ok(MetadataResponse::default()
        .with_cluster_id(Some(format!("{}-{region}", host.cluster().id).into()))
        .with_controller_id(broker_id(host.me().id))
        .with_topics(
            topics.map(|(name, listed)| brokers.describe_topic(name, listed)).chain(missing).collect(),
        )
        .with_brokers(brokers.listed(caller.peer.software())))
}

/// The same as [`describe`] says of topics, a page at a time (KIP-966).
pub async fn describe_partitions(
    caller: &Caller,
    asked: &Request,
) -> Result<DescribeTopicPartitionsResponse> {
    let (request, client) = (asked.decode::<DescribeTopicPartitionsRequest>()?, caller.client().await?);
    caller.broker.contact.check(&client).await?;
    let from = request.cursor.unwrap_or_default();
    let mut room = request.response_partition_limit.clamp(1, MAX_PAGE_PARTITIONS) as usize;
    let mut names = BTreeMap::from_iter(request.topics.into_iter().map(|it| (it.name, None)));
    if names.is_empty() {
        let all = caller.broker.all_topics.get(&client).await?;
        listing::reserve(caller, asked, 2 * room).await?;
        // The first may have no partitions left, and the last is for the next cursor.
        let page = all.iter().filter(|topic| topic.name() >= from.topic_name.as_str()).take(room + 2);
        names.extend(page.map(|it| (TopicName(it.name().to_owned().into()), Some(Listed::of(it)))));
    } else {
        listing::reserve(caller, asked, names.len() + room).await?;
    }
    let brokers = Brokers::with_replicas(caller, &client);
    let mut response = DescribeTopicPartitionsResponse::default().with_next_cursor(None);
    for (name, listed) in names.range(from.topic_name.clone()..) {
        let topic = DescribeTopicPartitionsResponseTopic::default().with_name(Some(name.clone()));
        let found = match listed {
            Some(listed) => Ok(*listed),
            None => find(&client, Some(name), None).await,
        };
        let listed = match found {
            Ok(listed) => listed,
            Err(failure) => {
                response.topics.push(topic.with_error_code(failure.code()));
                continue;
            }
        };
        let first = if *name == from.topic_name { from.partition_index.max(0) as usize } else { 0 };
        let partitions = listed.shards().skip(first).take(room).map(|shard| {
            let it = brokers.describe_partition(shard);
            DescribeTopicPartitionsResponsePartition::default()
                .with_partition_index(it.partition_index)
                .with_leader_id(it.leader_id)
                .with_replica_nodes(it.replica_nodes)
                .with_isr_nodes(it.isr_nodes)
                .with_eligible_leader_replicas(Some(Vec::new()))
                .with_last_known_elr(Some(Vec::new()))
        });
        let partitions = Vec::from_iter(partitions);
        let next = first + partitions.len();
        if room > 0 {
            room -= partitions.len();
            response.topics.push(topic.with_partitions(partitions));
        }
        if next < listed.partitions as usize {
            let cursor = Cursor::default().with_topic_name(name.clone()).with_partition_index(next as i32);
            return Ok(response.with_next_cursor(Some(cursor)));
        }
    }
    Ok(response)
}

/// With `created_partitions`, it creates a topic that is unknown.
async fn find(
    client: &Client,
    name: Option<&TopicName>,
    created_partitions: Option<u32>,
) -> Result<Listed, Failure> {
    let name =
        name.ok_or_else(|| Failure::new(ResponseError::UnknownTopicId, "topics have no ids"))?.as_str();
    if is_merged(name) {
        let lowest = Source::find(client, name, 0).await?.topics().iter().map(Topic::id).min();
        return Ok(Listed { topic: lowest.expect("a merged topic has a topic"), partitions: 1 });
    }
    let found = match (client.topic(name).await, created_partitions) {
        (Err(TopicError::Unknown(_)), Some(shards)) => {
            client.create_topic_from(NewTopic { strict_keys: false, ..NewTopic::new(name, shards) }).await
        }
        (found, _) => found,
    };
    Ok(Listed::of(&found?))
}

/// The broker that coordinates a shard's groups. It is not the shard's head, since heads move to even out load, and each
/// change of coordinator rebalances the groups.
pub fn choose_coordinator(client: &Client, me: &NodeInfo, shard: Shard) -> MetadataResponseBroker {
    Brokers::new(client.topology(), me).choose(shard.number()).clone()
}

/// Which brokers a client is told lead partitions. Any would do.
#[derive(Clone, Copy, PartialEq)]
enum Leaders {
    /// Each shard's head, which saves a hop. It is for clients that by default keep their order when a leader changes.
    Heads,
    /// Each shard's [lasting broker](Topology::broker_of). Other clients send to a new leader while the old one still has a
    /// batch of theirs (BUG-3902).
    Lasting,
    One(BrokerId),
}

struct Brokers {
    topology: Topology,
    /// In order of id. This one is always among them.
    up: Vec<MetadataResponseBroker>,
    leaders: Leaders,
    /// Every node of the region, and how many should hold each shard.
    nodes: Vec<BrokerId>,
    wanted_replicas: usize,
}

impl Brokers {
    fn new(topology: Topology, me: &NodeInfo) -> Self {
        let others = topology.nodes().iter().filter(|node| node.id != me.id);
        let mut up: Vec<_> = others.chain([me]).filter_map(describe_broker).collect();
        up.sort_by_key(|broker| broker.node_id);
        Self { topology, up, leaders: Leaders::Heads, nodes: Vec::new(), wanted_replicas: 0 }
    }

    /// A lane drops a replica that fails, but Kafka's tools look for one that is out of sync. So the nodes that are down,
    /// and then any others, stand in for those that a shard lacks.
    fn with_replicas(caller: &Caller, client: &Client) -> Self {
        let host = &caller.broker.host;
        let brokers = Self::new(client.topology(), host.me());
        let nodes = &host.cluster().regions[usize::from(host.origin().0)].nodes;
        let mut nodes = Vec::from_iter(nodes.iter().map(|node| broker_id(node.id)));
        nodes.sort_by_key(|node| brokers.is_up(*node));
        Self { nodes, wanted_replicas: caller.broker.options.replicas, ..brokers }
    }

    /// By rendezvous hashing over those that hold lanes, so that all brokers agree.
    fn choose(&self, key: impl Display) -> &MetadataResponseBroker {
        let rank = |broker: &&MetadataResponseBroker| {
            let node = NodeId(broker.node_id.0 as u16);
            let hash = digest(&SHA256, format!("{node} {key}").as_bytes());
            (self.topology.has_lanes(node), hash.as_ref().to_vec())
        };
        self.up.iter().max_by_key(rank).expect("this broker is up")
    }

    /// A broker that this one cannot reach may still have producers, so no other leads until the controller says so. But once
    /// two are lost, there may be no controller.
    fn lasting_broker(&self, shard: Shard) -> Option<BrokerId> {
        let broker = broker_id(self.topology.broker_of(shard)?);
        let may_be_replaced = self.topology.lost_nodes().len() <= 1 && self.topology.nodes().len() > 1;
        (may_be_replaced || self.is_up(broker)).then_some(broker)
    }

    fn only_leader_for(&self, client_id: &str) -> BrokerId {
        let hash = digest(&SHA256, client_id.as_bytes());
        let shard = Shard(u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]]).into());
        self.lasting_broker(shard).unwrap_or_else(|| self.choose(client_id).node_id)
    }

    fn is_up(&self, broker: BrokerId) -> bool {
        self.up.iter().any(|it| it.node_id == broker)
    }

    /// Those that are up, and the only leader even if it is not. librdkafka is given all, since it drops its connection to one
    /// that is left out, and sends what that had to the new leader, even with `retries=0` (BUG-6105).
    fn listed(self, software: Software) -> Vec<MetadataResponseBroker> {
        let is_named = |it: &MetadataResponseBroker| {
            software == Software::Librdkafka || self.leaders == Leaders::One(it.node_id)
        };
        let lost = self.topology.lost_nodes().iter().filter_map(describe_broker).filter(is_named);
        self.up.iter().cloned().chain(lost).collect()
    }

    fn describe_topic(&self, name: &str, listed: Listed) -> MetadataResponseTopic {
        MetadataResponseTopic::default()
            .with_name(Some(TopicName(name.to_owned().into())))
            .with_partitions(listed.shards().map(|shard| self.describe_partition(shard)).collect())
    }

    fn describe_partition(&self, shard: Shard) -> MetadataResponsePartition {
        let mut replicas: Vec<_> = self.topology.replicas_of(shard).iter().copied().map(broker_id).collect();
        replicas.retain(|replica| self.is_up(*replica));
        if replicas.is_empty() {
            replicas.push(self.up[shard.number() as usize % self.up.len()].node_id);
        }
        let leader = match self.leaders {
            Leaders::Heads => None,
            Leaders::Lasting => self.lasting_broker(shard),
            Leaders::One(leader) => Some(leader),
        };
        let leader = leader.unwrap_or(replicas[0]);
        if self.is_up(leader) {
            let place = replicas.iter().position(|replica| *replica == leader).unwrap_or(0);
            replicas.swap(0, place);
            replicas[0] = leader;
        }
        // A client that has no leader asks again soon. Given a dead one, it could stay there after a restart, and move later.
        let is_leaderless = self.leaders == Leaders::Lasting && !self.is_up(leader);
        let others = self.nodes.iter().filter(|node| !replicas.contains(node));
        let missing = others.take(self.wanted_replicas.saturating_sub(replicas.len()));
        MetadataResponsePartition::default()
            .with_partition_index(shard.number() as i32)
            .with_leader_id(if is_leaderless { BrokerId(-1) } else { leader })
            .with_error_code(if is_leaderless { ResponseError::LeaderNotAvailable.code() } else { 0 })
            .with_replica_nodes(replicas.iter().chain(missing).copied().collect())
            .with_isr_nodes(replicas)
    }
}

fn describe_broker(node: &NodeInfo) -> Option<MetadataResponseBroker> {
    let (host, port) = node.kafka.as_ref()?.rsplit_once(':')?;
    let host = StrBytes::from(host.trim_matches(['[', ']']).to_owned());
    Some(
        MetadataResponseBroker::default()
            .with_node_id(broker_id(node.id))
            .with_host(host)
            .with_port(port.parse().ok()?),
    )
}

fn broker_id(node: NodeId) -> BrokerId {
    BrokerId(node.0 as i32)
}
