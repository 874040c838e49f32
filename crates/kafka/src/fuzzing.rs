//! The parsers without a broker, and inputs that they accept, for `testing/fuzz`.

use futures::FutureExt;
use kafka_protocol::messages::{self, ApiKey};

use crate::batch::{Batch, BatchWriter, HEADER_BYTES, Record, SUMMED_FROM, seal};
use crate::compression::{Codec, XERIAL_MAGIC, decompress};
use crate::frame::Prefix;

const MAX_BYTES: usize = 16 << 10;

/// Whether the frame holds a request that can be decoded.
pub fn request(mut frame: &[u8]) -> bool {
    let decode = async {
        let prefix = Prefix::read(&mut frame).await?;
        prefix.check_size(MAX_BYTES)?;
        let request = prefix.read_rest(&mut frame).await?;
        crate::api::check_version(&request)?;
        match request.key {
            ApiKey::Produce => request.decode::<messages::ProduceRequest>().map(drop),
            ApiKey::Fetch => request.decode::<messages::FetchRequest>().map(drop),
            ApiKey::ListOffsets => request.decode::<messages::ListOffsetsRequest>().map(drop),
            ApiKey::Metadata => request.decode::<messages::MetadataRequest>().map(drop),
            ApiKey::InitProducerId => request.decode::<messages::InitProducerIdRequest>().map(drop),
            ApiKey::SaslHandshake => request.decode::<messages::SaslHandshakeRequest>().map(drop),
            ApiKey::SaslAuthenticate => request.decode::<messages::SaslAuthenticateRequest>().map(drop),
            ApiKey::CreateTopics => request.decode::<messages::CreateTopicsRequest>().map(drop),
            ApiKey::DeleteRecords => request.decode::<messages::DeleteRecordsRequest>().map(drop),
            ApiKey::DescribeConfigs => request.decode::<messages::DescribeConfigsRequest>().map(drop),
            ApiKey::IncrementalAlterConfigs => {
                request.decode::<messages::IncrementalAlterConfigsRequest>().map(drop)
            }
            ApiKey::JoinGroup => request.decode::<messages::JoinGroupRequest>().map(drop),
            ApiKey::SyncGroup => request.decode::<messages::SyncGroupRequest>().map(drop),
            ApiKey::OffsetCommit => request.decode::<messages::OffsetCommitRequest>().map(drop),
            ApiKey::OffsetFetch => request.decode::<messages::OffsetFetchRequest>().map(drop),
            ApiKey::ApiVersions => request.decode::<messages::ApiVersionsRequest>().map(drop),
            ApiKey::DeleteTopics => request.decode::<messages::DeleteTopicsRequest>().map(drop),
            ApiKey::CreatePartitions => request.decode::<messages::CreatePartitionsRequest>().map(drop),
            ApiKey::FindCoordinator => request.decode::<messages::FindCoordinatorRequest>().map(drop),
            ApiKey::Heartbeat => request.decode::<messages::HeartbeatRequest>().map(drop),
            ApiKey::LeaveGroup => request.decode::<messages::LeaveGroupRequest>().map(drop),
            ApiKey::DescribeGroups => request.decode::<messages::DescribeGroupsRequest>().map(drop),
            ApiKey::ListGroups => request.decode::<messages::ListGroupsRequest>().map(drop),
            ApiKey::DeleteGroups => request.decode::<messages::DeleteGroupsRequest>().map(drop),
            ApiKey::AlterConfigs => request.decode::<messages::AlterConfigsRequest>().map(drop),
            ApiKey::ListConfigResources => request.decode::<messages::ListConfigResourcesRequest>().map(drop),
            ApiKey::DescribeLogDirs => request.decode::<messages::DescribeLogDirsRequest>().map(drop),
            ApiKey::AlterReplicaLogDirs => request.decode::<messages::AlterReplicaLogDirsRequest>().map(drop),
            ApiKey::DescribeAcls => request.decode::<messages::DescribeAclsRequest>().map(drop),
            ApiKey::CreateAcls => request.decode::<messages::CreateAclsRequest>().map(drop),
            ApiKey::DeleteAcls => request.decode::<messages::DeleteAclsRequest>().map(drop),
            ApiKey::ListPartitionReassignments => {
                request.decode::<messages::ListPartitionReassignmentsRequest>().map(drop)
            }
            ApiKey::AlterPartitionReassignments => {
                request.decode::<messages::AlterPartitionReassignmentsRequest>().map(drop)
            }
            ApiKey::ElectLeaders => request.decode::<messages::ElectLeadersRequest>().map(drop),
            ApiKey::OffsetDelete => request.decode::<messages::OffsetDeleteRequest>().map(drop),
            ApiKey::DescribeTopicPartitions => {
                request.decode::<messages::DescribeTopicPartitionsRequest>().map(drop)
            }
            ApiKey::ConsumerGroupHeartbeat => {
                request.decode::<messages::ConsumerGroupHeartbeatRequest>().map(drop)
            }
            key => unreachable!("the broker understands {key:?}, so it must be fuzzed"),
        }
    };
    matches!(decode.now_or_never(), Some(Ok(())))
}

/// Whether a producer could send the batch, once its length and checksum are mended.
pub fn batch(whole: &[u8]) -> bool {
    let mut whole = whole.to_vec();
    if whole.len() >= SUMMED_FROM {
        seal(&mut whole);
    }
    let visit = |batch: Batch| {
        batch.visit_records(&decompress(batch.codec, batch.compressed, MAX_BYTES)?, MAX_BYTES, |_| Ok(()))
    };
    Batch::parse(&whole).and_then(visit).is_ok()
}

/// A broker's build of `kafka-protocol` cannot encode requests. But a body of repeated small numbers often is one.
pub fn sample_requests() -> Vec<Vec<u8>> {
    let mut samples = Vec::new();
    for key in ApiKey::iter() {
        for version in key.valid_versions().min..=key.valid_versions().max {
            for pattern in [&[0][..], &[1], &[2], &[0, 0, 0, 1], &[0, 0, 0, 1, 0, 0], &[0, 1, 0, 0, 0, 0]] {
                // The zeros are its correlation id and client id.
                let rest = [
                    &(key as i16).to_be_bytes()[..],
                    &version.to_be_bytes(),
                    &[0; 6],
                    &pattern.repeat(144 / pattern.len()),
                ]
                .concat();
                samples.push([&(rest.len() as u32).to_be_bytes()[..], &rest].concat());
            }
        }
    }
    samples.retain(|frame| request(frame));
    samples
}

pub fn sample_batches() -> Vec<Vec<u8>> {
    let (mut writer, headers) =
        (BatchWriter::new(0, 0), vec![(&b"hop"[..], Some(&b"a"[..])), (b"hop", None)]);
    writer.push(&Record { key: Some(b"key"), data: None, timestamp_ms: Some(1 << 40), headers });
    writer.push(&Record { data: Some(&[7; 200]), ..Record::default() });
    let plain = writer.finish();
    let mut samples = vec![plain.clone(); 3];
    for (codec, body) in compressed_every_way(&plain[HEADER_BYTES..]) {
        let (before, after) = (&plain[..SUMMED_FROM], &plain[SUMMED_FROM + size_of::<i16>()..HEADER_BYTES]);
        samples.push([before, &codec.to_be_bytes(), after, &body].concat());
    }
    samples
}

pub(crate) fn compressed_every_way(plain: &[u8]) -> [(i16, Vec<u8>); 5] {
    let (snappy, compressed) =
        (Codec::Snappy.compress(plain), |codec: Codec| (codec as i16, codec.compress(plain)));
    let xerial = [XERIAL_MAGIC, &[0; 8], &(snappy.len() as u32).to_be_bytes(), &snappy].concat();
    [compressed(Codec::Gzip), (2, snappy), (2, xerial), compressed(Codec::Lz4), compressed(Codec::Zstd)]
}
