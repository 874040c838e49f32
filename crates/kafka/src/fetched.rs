//! The answer to a fetch, at versions 4 to 12. `kafka-protocol` can encode it too, but would have the records copied twice.
//!
//! ```text
//! answer     length, correlation id, throttle, error, session, count, (name, count, partition…)…
//! partition  index, error, high watermark, last stable offset, first offset, aborted, preferred replica, length, batches
//! ```

use anyhow::Result;
use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::fetch_request::FetchTopic;
use sennit_wire::put_varint;

/// From this version on, lengths are varints, and each structure ends with a count of tagged fields (KIP-482).
const FLEXIBLE: i16 = 12;

/// One partition's part of the answer.
#[derive(Clone, Default)]
pub struct Fetched {
    pub error_code: i16,
    pub high_watermark: i64,
    pub first_offset: i64,
    pub batches: Vec<Bytes>,
}

/// The frame, in pieces. `fetched` has each partition of the topics, in order.
pub fn encode(
    version: i16,
    correlation_id: i32,
    throttle_time_ms: i32,
    topics: &[FetchTopic],
    fetched: Vec<Fetched>,
) -> Result<Vec<Bytes>> {
    let put_length = |out: &mut BytesMut, length: usize, width| match version {
        FLEXIBLE.. => put_varint(out, length as u64 + 1),
        _ => out.put_uint(length as u64, width),
    };
    let put_no_tags = |out: &mut BytesMut| out.put_bytes(0, usize::from(version >= FLEXIBLE));
    let (mut pieces, mut fetched) = (vec![Bytes::new()], fetched.into_iter());
    let out = &mut BytesMut::with_capacity(64 * (1 + fetched.len()));
    out.put_i32(correlation_id);
    put_no_tags(out);
    out.put_i32(throttle_time_ms);
    if version >= 7 {
        out.put_i16(0);
        out.put_i32(0);
    }
    put_length(out, topics.len(), 4);
    for topic in topics {
        put_length(out, topic.topic.len(), 2);
        out.put_slice(topic.topic.as_bytes());
        put_length(out, topic.partitions.len(), 4);
        for (asked, Fetched { error_code, high_watermark, first_offset, batches }) in
            topic.partitions.iter().zip(&mut fetched)
        {
            out.put_i32(asked.partition);
            out.put_i16(error_code);
            out.put_i64(high_watermark);
            out.put_i64(high_watermark);
            if version >= 5 {
                out.put_i64(first_offset);
            }
            put_length(out, 0, 4);
            if version >= 11 {
                out.put_i32(-1);
            }
            put_length(out, size_of_all(&batches), 4);
            if !batches.is_empty() {
                pieces.push(out.split().freeze());
                pieces.extend(batches);
            }
            put_no_tags(out);
        }
        put_no_tags(out);
    }
    put_no_tags(out);
    pieces.push(out.split().freeze());
    pieces[0] = Bytes::copy_from_slice(&i32::try_from(size_of_all(&pieces))?.to_be_bytes());
    Ok(pieces)
}

pub fn size_of_all(pieces: &[Bytes]) -> usize {
    pieces.iter().map(Bytes::len).sum()
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::fetch_request::FetchPartition;
    use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
    use kafka_protocol::messages::{FetchResponse, ResponseHeader, TopicName};
    use kafka_protocol::protocol::{Encodable, HeaderVersion};

    use super::*;

    #[test]
    fn every_version_is_encoded_as_the_library_would() {
        let name = TopicName("orders".into());
        let batches = vec![Bytes::from(vec![7; 200]), Bytes::from("more")];
        let fetched = [
            Fetched { error_code: 0, high_watermark: 17, first_offset: 4, batches },
            Fetched { error_code: 3, high_watermark: -1, first_offset: -1, batches: Vec::new() },
        ];
        let asked = [4, 5].map(|index| FetchPartition::default().with_partition(index));
        let topics = vec![FetchTopic::default().with_topic(name.clone()).with_partitions(asked.into()); 2];
        let partitions = fetched.iter().zip(4..).map(|(it, index)| {
            PartitionData::default()
                .with_partition_index(index)
                .with_error_code(it.error_code)
                .with_high_watermark(it.high_watermark)
                .with_last_stable_offset(it.high_watermark)
                .with_log_start_offset(it.first_offset)
                .with_records(Some(it.batches.concat().into()))
        });
        let topic = FetchableTopicResponse::default().with_topic(name).with_partitions(partitions.collect());
        let response = FetchResponse::default().with_throttle_time_ms(7).with_responses(vec![topic; 2]);
        for version in 4..=12 {
            let (header, mut expected) = (ResponseHeader::default().with_correlation_id(9), BytesMut::new());
            header.encode(&mut expected, FetchResponse::header_version(version)).unwrap();
            response.encode(&mut expected, version).unwrap();
            let pieces = encode(version, 9, 7, &topics, [fetched.clone(), fetched.clone()].concat()).unwrap();
            assert_eq!(pieces.concat(), [&(expected.len() as i32).to_be_bytes(), &expected[..]].concat());
        }
    }
}
