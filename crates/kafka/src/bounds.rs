//! What a request may cost in memory, beyond its frame.
//!
//! Two bytes of a request can name a thing that takes hundreds to decode and answer, and a topic's name may be copied for
//! each of its partitions. So each request is measured as it is decoded, before any handler sees it.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::buf::ByteBuf;
use sennit_gateway::{Holder, Permit, Pool};

/// For any name in a request. A merged topic's may be longer than a topic's own.
const MAX_NAME_BYTES: usize = 4 << 10;
/// About what it takes to decode and answer one topic, partition, group or member.
pub const ITEM_BYTES: usize = 256;
/// The configs that a new topic's answer describes take about as much as so many of those.
const CONFIGS_ITEMS: usize = 24;
/// For one request, counted by those.
const MAX_DECODED_BYTES: usize = 32 << 20;
/// A request's frame is charged as it arrives, and that covers so many times its size, and a little more.
const FREE_EXPANSION: usize = 2;
const FREE_BYTES: usize = 4 << 10;
/// About what a number takes once it is decoded, with its share of the struct around it.
const NUMBER_BYTES: usize = 16;

/// Counts what a request decodes to, even the parts that no handler looks at. It seems to end at [`MAX_DECODED_BYTES`].
pub struct Metered {
    pub rest: Bytes,
    pub decoded_bytes: usize,
}

impl Metered {
    pub fn new(request: Bytes) -> Self {
        Self { rest: request, decoded_bytes: 0 }
    }

    fn count(&mut self, bytes: usize) {
        self.decoded_bytes += bytes;
        if self.decoded_bytes > MAX_DECODED_BYTES {
            self.rest.clear();
        }
    }
}

impl Buf for Metered {
    fn remaining(&self) -> usize {
        self.rest.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.rest
    }

    fn advance(&mut self, bytes: usize) {
        self.rest.advance(bytes);
        self.count(NUMBER_BYTES);
    }
}

impl ByteBuf for Metered {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.rest.slice(range)
    }

    fn get_bytes(&mut self, bytes: usize) -> Bytes {
        let field = self.rest.split_to(bytes);
        self.count(ITEM_BYTES);
        field
    }
}

/// The memory that one connection may draw on.
pub struct Budget {
    pool: Arc<Pool>,
    holder: Holder,
}

impl Budget {
    pub fn new(pool: &Arc<Pool>, holder: &Holder) -> Self {
        Self { pool: pool.clone(), holder: holder.clone() }
    }

    /// The memory is in use already, so waiting for room would bound nothing.
    pub fn charge(&self, frame_bytes: usize, bytes: usize) -> Result<Option<Permit>> {
        match bytes.saturating_sub(FREE_BYTES + FREE_EXPANSION * frame_bytes) {
            0 => Ok(None),
            excess => self
                .pool
                .try_acquire(&self.holder, excess)
                .map(Some)
                .context("its token holds too much memory"),
        }
    }
}

pub trait Bounded {
    /// Checks its names, and drops the repeats of anything that has a large answer. Returns about how many bytes it takes.
    fn bound(&mut self) -> Result<usize> {
        Ok(0)
    }
}

/// The cost of some names, each with so many items under it.
fn measure<'a>(named: impl IntoIterator<Item = (&'a str, usize)>) -> Result<usize> {
    named.into_iter().try_fold(0, |bytes, (name, items)| {
        ensure!(
            name.len() <= MAX_NAME_BYTES,
            "a name has {} bytes, and the limit is {MAX_NAME_BYTES}",
            name.len()
        );
        let bytes = bytes + (ITEM_BYTES + name.len()) * items.max(1);
        ensure!(bytes <= MAX_DECODED_BYTES, "a request names too many things");
        Ok(bytes)
    })
}

fn drop_repeats<T, K: Hash + Eq>(items: &mut Vec<T>, key: impl Fn(&T) -> K) {
    let mut seen = HashSet::new();
    items.retain(|item| seen.insert(key(item)));
}

/// `Request: list.name [items]` measures each name in a list, with the items under it.
macro_rules! lists {
    ($($request:ty: $list:ident . $name:ident $([$items:ident])?;)*) => {$(
        impl Bounded for $request {
            fn bound(&mut self) -> Result<usize> {
                measure(self.$list.iter().map(|it| (it.$name.as_str(), [$(it.$items.len())?].iter().sum())))
            }
        }
    )*};
}

lists! {
    ProduceRequest: topic_data.name [partition_data];
    ListOffsetsRequest: topics.name [partitions];
    DeleteRecordsRequest: topics.name [partitions];
    CreatePartitionsRequest: topics.name;
    IncrementalAlterConfigsRequest: resources.resource_name [configs];
    AlterConfigsRequest: resources.resource_name [configs];
    DescribeTopicPartitionsRequest: topics.name;
    OffsetDeleteRequest: topics.name [partitions];
    OffsetCommitRequest: topics.name [partitions];
    JoinGroupRequest: protocols.name;
    SyncGroupRequest: assignments.member_id;
    LeaveGroupRequest: members.member_id;
}

impl Bounded for AlterPartitionReassignmentsRequest {}
impl Bounded for ApiVersionsRequest {}
impl Bounded for ConsumerGroupHeartbeatRequest {}
impl Bounded for CreateAclsRequest {}
impl Bounded for DeleteAclsRequest {}
impl Bounded for DescribeAclsRequest {}
impl Bounded for DescribeLogDirsRequest {}
impl Bounded for ListConfigResourcesRequest {}
impl Bounded for ListPartitionReassignmentsRequest {}
impl Bounded for FindCoordinatorRequest {}
impl Bounded for HeartbeatRequest {}
impl Bounded for InitProducerIdRequest {}
impl Bounded for SaslAuthenticateRequest {}
impl Bounded for SaslHandshakeRequest {}

impl Bounded for RequestHeader {
    fn bound(&mut self) -> Result<usize> {
        self.unknown_tagged_fields.clear();
        measure(self.client_id.iter().map(|name| (name.as_str(), 0)))
    }
}

impl Bounded for CreateTopicsRequest {
    fn bound(&mut self) -> Result<usize> {
        measure(self.topics.iter().map(|it| (it.name.as_str(), it.configs.len() + CONFIGS_ITEMS)))
    }
}

impl Bounded for ElectLeadersRequest {
    fn bound(&mut self) -> Result<usize> {
        measure(self.topic_partitions.iter().flatten().map(|it| (it.topic.as_str(), it.partitions.len())))
    }
}

impl Bounded for AlterReplicaLogDirsRequest {
    fn bound(&mut self) -> Result<usize> {
        measure(self.dirs.iter().flat_map(|it| &it.topics).map(|it| (it.name.as_str(), it.partitions.len())))
    }
}

impl Bounded for MetadataRequest {
    fn bound(&mut self) -> Result<usize> {
        measure(self.topics.iter().flatten().map(|it| (it.name.as_ref().map_or("", |name| name.as_str()), 0)))
    }
}

impl Bounded for DeleteTopicsRequest {
    fn bound(&mut self) -> Result<usize> {
        measure(self.topic_names.iter().map(|name| (name.as_str(), 0)))
    }
}

impl Bounded for DeleteGroupsRequest {
    fn bound(&mut self) -> Result<usize> {
        measure(self.groups_names.iter().map(|name| (name.as_str(), 0)))
    }
}

impl Bounded for ListGroupsRequest {
    fn bound(&mut self) -> Result<usize> {
        measure(self.states_filter.iter().map(|name| (name.as_str(), 0)))
    }
}

impl Bounded for DescribeGroupsRequest {
    fn bound(&mut self) -> Result<usize> {
        drop_repeats(&mut self.groups, Clone::clone);
        measure(self.groups.iter().map(|name| (name.as_str(), 0)))
    }
}

impl Bounded for DescribeConfigsRequest {
    fn bound(&mut self) -> Result<usize> {
        // A resource that is named twice is answered once, with every config that either asks for.
        let mut places = HashMap::new();
        for resource in std::mem::take(&mut self.resources) {
            let place = *places
                .entry((resource.resource_type, resource.resource_name.clone()))
                .or_insert(self.resources.len());
            let Some(first) = self.resources.get_mut(place) else {
                self.resources.push(resource);
                continue;
            };
            match (&mut first.configuration_keys, resource.configuration_keys) {
                (Some(keys), Some(more)) if !keys.is_empty() && !more.is_empty() => keys.extend(more),
                (keys, _) => *keys = None,
            }
        }
        let keys = |keys: &Option<Vec<_>>| keys.as_ref().map_or(0, Vec::len);
        measure(self.resources.iter().map(|it| (it.resource_name.as_str(), keys(&it.configuration_keys))))
    }
}

impl Bounded for OffsetFetchRequest {
    fn bound(&mut self) -> Result<usize> {
        let bytes =
            measure(self.topics.iter().flatten().map(|it| (it.name.as_str(), it.partition_indexes.len())))?;
        let mut seen = HashMap::<_, HashSet<i32>>::new();
        for topic in self.topics.iter_mut().flatten() {
            let seen = seen.entry(topic.name.to_string()).or_default();
            topic.partition_indexes.retain(|index| seen.insert(*index));
        }
        Ok(bytes)
    }
}

impl Bounded for FetchRequest {
    fn bound(&mut self) -> Result<usize> {
        let bytes = measure(self.topics.iter().map(|it| (it.topic.as_str(), it.partitions.len())))?;
        // As in Kafka, a partition that is named twice is answered once.
        let mut seen = HashSet::new();
        for topic in &mut self.topics {
            topic.partitions.retain(|asked| seen.insert((topic.topic.clone(), asked.partition)));
        }
        Ok(bytes)
    }
}
