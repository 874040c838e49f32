//! Kafka's record batches, of magic 2. `kafka-protocol` has a codec too, but it merges headers of one name.
//!
//! ```text
//! batch    base offset, length, leader epoch, magic, CRC-32C of the rest, attributes, last offset delta,
//!          base timestamp, max timestamp, producer, epoch, base sequence, count, records (compressed together)
//! record   length, attributes, timestamp delta, offset delta, key, value, count, (name, value)…
//! ```
//!
//! A record's numbers and lengths are zigzag varints, and a length of -1 is null.

use bytes::{Buf, BufMut};
use kafka_protocol::ResponseError;
use sennit::{ProducerBatch, ProducerId, RecordSequence, RichEntry};
use sennit_wire::{checksum, checksum64, put_varint, take_varint, varint_width};

use crate::compression::Codec;
use crate::failure::Failure;

pub type Record<'a> = RichEntry<&'a [u8]>;

pub const HEADER_BYTES: usize = 61;
/// Where the bytes that the length counts begin, and those that the checksum covers.
const COUNTED_FROM: usize = 12;
pub const SUMMED_FROM: usize = 21;
const MAGIC_AT: usize = 16;
const PRODUCER_AT: usize = 43;
const MAGIC: u8 = 2;

const CODEC_MASK: i16 = 0x07;
const LOG_APPEND_TIME: i16 = 0x08;
const TRANSACTIONAL: i16 = 0x10;
const CONTROL: i16 = 0x20;

/// A batch from a producer, whose checksum is right.
pub struct Batch<'a> {
    /// None unless the producer is idempotent.
    pub sequence: Option<RecordSequence>,
    pub codec: i16,
    pub compressed: &'a [u8],
    base_timestamp_ms: i64,
    count: i32,
}

impl<'a> Batch<'a> {
    /// A request has exactly one batch for each partition.
    pub fn parse(whole: &'a [u8]) -> Result<Self, Failure> {
        if whole.get(MAGIC_AT).is_some_and(|magic| *magic != MAGIC) {
            let reason = "the records are in a format from before Kafka 0.11; upgrade the client";
            return Err(Failure::new(ResponseError::UnsupportedForMessageFormat, reason));
        }
        let (mut header, compressed) =
            whole.split_at_checked(HEADER_BYTES).ok_or_else(|| invalid("it is cut short"))?;
        let (_base_offset, length) = (header.get_i64(), header.get_u32());
        let (_leader_epoch, _magic, sum) = (header.get_i32(), header.get_u8(), header.get_u32());
        let (attributes, _last_offset_delta) = (header.get_i16(), header.get_i32());
        let (base_timestamp_ms, _max_timestamp_ms) = (header.get_i64(), header.get_i64());
        let (producer, epoch, first) = (header.get_i64(), header.get_i16(), header.get_i32());
        let count = header.get_i32();
        if length as usize != whole.len() - COUNTED_FROM {
            return Err(invalid("a partition must have exactly one batch"));
        } else if sum != checksum(&whole[SUMMED_FROM..]) {
            return Err(Failure::new(ResponseError::CorruptMessage, "the batch's checksum is wrong"));
        } else if attributes & (TRANSACTIONAL | CONTROL) != 0 {
            return Err(invalid("Sennit has no transactions"));
        } else if count <= 0 {
            return Err(invalid("it has no records"));
        }
        let sequence = match (u64::try_from(producer), epoch.try_into(), first.try_into()) {
            (Err(_), _, _) => None,
            (Ok(id), Ok(epoch), Ok(first)) => Some(RecordSequence { producer: ProducerId(id), epoch, first }),
            _ => return Err(invalid("it has a producer, but no epoch or sequence")),
        };
        Ok(Self { sequence, codec: attributes & CODEC_MASK, compressed, base_timestamp_ms, count })
    }

    /// An idempotent producer's sequence and count of records, even if the batch is damaged.
    pub fn claimed_numbers(whole: &[u8]) -> Option<(RecordSequence, u32)> {
        let mut header = whole.get(PRODUCER_AT..HEADER_BYTES)?;
        let producer = ProducerId(header.get_i64().try_into().ok()?);
        let (epoch, first) = (header.get_u16(), header.get_i32().try_into().ok()?);
        Some((RecordSequence { producer, epoch, first }, header.get_i32().try_into().ok()?))
    }

    /// How many records it claims to have.
    pub fn count(&self) -> usize {
        self.count as usize
    }

    /// What a lane knows an idempotent producer's batch by. The digest leaves out timestamps, since kafkajs stamps each
    /// retry afresh. The decompressed body must have been [visited](Self::visit_records).
    pub fn identity(&self, mut body: &[u8]) -> Option<ProducerBatch> {
        let mut batch =
            ProducerBatch { first: self.sequence?.first, entries: self.count as u32, ..Default::default() };
        while let Some(Some(record)) = take_bytes(&mut body) {
            let rest = &mut record.get(1..)?;
            let (_timestamp_delta, _offset_delta) = (take_zigzag(rest)?, take_zigzag(rest)?);
            batch.digest = mix(batch.digest, checksum64(rest));
        }
        Some(batch)
    }

    /// Gives `visit` each record of the decompressed body.
    pub fn visit_records(
        &self,
        mut body: &[u8],
        max_record_bytes: usize,
        mut visit: impl FnMut(&mut Record) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        for _ in 0..self.count {
            let encoded =
                take_bytes(&mut body).flatten().ok_or_else(|| invalid("it lacks some of its records"))?;
            if encoded.len() > max_record_bytes {
                let reason = format!(
                    "a record has over {max_record_bytes} bytes; raise the cluster's max_entry_bytes"
                );
                return Err(Failure::new(ResponseError::MessageTooLarge, reason));
            }
            let mut record = parse_record(encoded, self.base_timestamp_ms)
                .ok_or_else(|| invalid("a record is malformed"))?;
            visit(&mut record)?;
        }
        if body.is_empty() { Ok(()) } else { Err(invalid("it has more records than it says")) }
    }
}

/// Folds a number into a digest, so that order matters. The multiplier is that of Fibonacci hashing.
fn mix(digest: u64, number: u64) -> u64 {
    (digest.rotate_left(29) ^ number).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn invalid(reason: &str) -> Failure {
    Failure::new(ResponseError::InvalidRecord, format!("the batch is refused: {reason}"))
}

fn parse_record(mut encoded: &[u8], base_timestamp_ms: i64) -> Option<Record<'_>> {
    let input = &mut encoded;
    let _attributes = input.split_off_first()?;
    let timestamp_ms = Some(base_timestamp_ms.wrapping_add(take_zigzag(input)?));
    let _offset_delta = take_zigzag(input)?;
    let (key, data) = (take_bytes(input)?, take_bytes(input)?);
    let mut headers = Vec::new();
    for _ in 0..u64::try_from(take_zigzag(input)?).ok()? {
        headers.push((take_bytes(input)??, take_bytes(input)?));
    }
    input.is_empty().then_some(Record { key, data, timestamp_ms, headers })
}

/// A batch for a consumer.
pub struct BatchWriter {
    bytes: Vec<u8>,
    base_offset: u64,
    base_timestamp_ms: i64,
    max_timestamp_ms: i64,
    count: i32,
    /// How many offsets it spans, with those of records that were left out.
    offsets: i32,
    /// Consumers then give all of its records one timestamp, and say that it is the log's.
    has_log_time: bool,
    /// What it should be compressed with, and what it has been.
    pub wanted_codec: Option<Codec>,
    codec: Option<Codec>,
}

impl BatchWriter {
    pub fn new(base_offset: u64, expected_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + expected_bytes);
        bytes.resize(HEADER_BYTES, 0);
        Self {
            bytes,
            base_offset,
            base_timestamp_ms: 0,
            max_timestamp_ms: i64::MIN,
            count: 0,
            offsets: 0,
            has_log_time: false,
            wanted_codec: None,
            codec: None,
        }
    }

    pub fn with_log_time(self, has_log_time: bool) -> Self {
        Self { has_log_time, ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.offsets == 0
    }

    pub fn has_records(&self) -> bool {
        self.count > 0
    }

    pub fn next_offset(&self) -> u64 {
        self.base_offset + self.offsets as u64
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Whether a record with this timestamp may come next. Each has a difference from the first one's, which some clients
    /// keep in 32 bits, or in nanoseconds.
    pub fn suits(&self, timestamp_ms: i64, is_log_time: bool) -> bool {
        let most_ms = if is_log_time { 0 } else { i32::MAX as u64 };
        is_log_time == self.has_log_time
            && (self.count == 0
                || timestamp_ms.abs_diff(self.base_timestamp_ms) <= most_ms
                    && (timestamp_ms < 0) == (self.base_timestamp_ms < 0))
    }

    pub fn push(&mut self, record: &Record) {
        let timestamp_ms = record.timestamp_ms.unwrap_or(-1);
        if self.count == 0 {
            self.base_timestamp_ms = timestamp_ms;
        }
        self.max_timestamp_ms = self.max_timestamp_ms.max(timestamp_ms);
        let timestamp_delta = timestamp_ms.wrapping_sub(self.base_timestamp_ms);
        let numbers = [0, timestamp_delta, self.offsets.into(), record.headers.len() as i64];
        let headers =
            record.headers.iter().map(|(name, value)| bytes_width(Some(name)) + bytes_width(*value));
        let length = numbers.map(zigzag_width).iter().sum::<usize>()
            + bytes_width(record.key)
            + bytes_width(record.data)
            + headers.sum::<usize>();
        let out = &mut self.bytes;
        put_zigzag(out, length as i64);
        out.push(0);
        put_zigzag(out, timestamp_delta);
        put_zigzag(out, self.offsets.into());
        put_bytes(out, record.key);
        put_bytes(out, record.data);
        put_zigzag(out, record.headers.len() as i64);
        for (name, value) in &record.headers {
            put_bytes(out, Some(name));
            put_bytes(out, *value);
        }
        self.count += 1;
        self.offsets += 1;
    }

    /// Passes an offset, as Kafka's compaction does.
    pub fn leave_out(&mut self) {
        self.offsets += 1;
    }

    pub fn records(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..]
    }

    /// Takes its [records](Self::records), compressed. No more may be pushed.
    pub fn replace_records(&mut self, codec: Codec, compressed: &[u8]) {
        (self.bytes, self.codec) = ([&self.bytes[..HEADER_BYTES], compressed].concat(), Some(codec));
    }

    /// With no offsets, there is no batch.
    pub fn finish(mut self) -> Vec<u8> {
        if self.is_empty() {
            return Vec::new();
        }
        let (mut front, summed) = self.bytes.split_at_mut(SUMMED_FROM);
        let mut header = &mut summed[..];
        let codec = self.codec.map_or(0, |codec| codec as i16);
        header.put_i16(codec | if self.has_log_time { LOG_APPEND_TIME } else { 0 });
        header.put_i32(self.offsets - 1);
        header.put_i64(self.base_timestamp_ms);
        header.put_i64(self.max_timestamp_ms);
        // No producer, epoch or sequence.
        header.put_i64(-1);
        header.put_i16(-1);
        header.put_i32(-1);
        header.put_i32(self.count);
        front.put_u64(self.base_offset);
        front.put_u32(0);
        front.put_i32(-1);
        front.put_u8(MAGIC);
        seal(&mut self.bytes);
        if self.bytes.len() < self.bytes.capacity() / 2 {
            self.bytes.shrink_to_fit();
        }
        self.bytes
    }
}

/// Fills in a batch's length and checksum.
pub fn seal(whole: &mut [u8]) {
    let (length, sum) = ((whole.len() - COUNTED_FROM) as u32, checksum(&whole[SUMMED_FROM..]));
    (&mut whole[COUNTED_FROM - size_of::<u32>()..]).put_u32(length);
    (&mut whole[SUMMED_FROM - size_of::<u32>()..]).put_u32(sum);
}

fn take_zigzag(input: &mut &[u8]) -> Option<i64> {
    take_varint(input).ok().map(|bits| (bits >> 1) as i64 ^ -((bits & 1) as i64))
}

fn put_zigzag(out: &mut Vec<u8>, number: i64) {
    put_varint(out, zigzag(number));
}

fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
}

fn zigzag_width(number: i64) -> usize {
    varint_width(zigzag(number))
}

fn bytes_width(bytes: Option<&[u8]>) -> usize {
    bytes.map_or(1, |bytes| zigzag_width(bytes.len() as i64) + bytes.len())
}

/// The inner option is None for null.
fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_zigzag(input)? {
        -1 => Some(None),
        length => input.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}

fn put_bytes(out: &mut Vec<u8>, bytes: Option<&[u8]>) {
    put_zigzag(out, bytes.map_or(-1, |bytes| bytes.len() as i64));
    out.extend_from_slice(bytes.unwrap_or_default());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn awkward() -> Vec<Record<'static>> {
        let headers = vec![(&b"twice"[..], Some(&b"\xff"[..])), (b"twice", None), (b"", Some(b""))];
        vec![
            Record { key: None, data: Some(b""), timestamp_ms: Some(i64::MAX), headers },
            Record { key: Some(b""), data: None, timestamp_ms: Some(i64::MIN), headers: Vec::new() },
            Record { key: Some(b"k"), data: Some(&[7; 300]), timestamp_ms: Some(-1), headers: Vec::new() },
        ]
    }

    fn written(records: &[Record]) -> Vec<u8> {
        let mut writer = BatchWriter::new(17, 0);
        records.iter().for_each(|record| writer.push(record));
        writer.finish()
    }

    fn refusal(whole: &[u8], max_record_bytes: usize) -> Option<ResponseError> {
        let visit = |batch: Batch| batch.visit_records(batch.compressed, max_record_bytes, |_| Ok(()));
        Batch::parse(whole).and_then(visit).err().map(|failure| failure.kind)
    }

    #[test]
    fn records_are_read_as_they_were_written() {
        let (whole, mut expected) = (written(&awkward()), awkward().into_iter());
        let batch = Batch::parse(&whole).unwrap();
        let compare = |record: &mut Record| {
            assert_eq!(Some(&*record), expected.next().as_ref());
            Ok(())
        };
        batch.visit_records(batch.compressed, 400, compare).unwrap();
        assert!(expected.next().is_none() && batch.sequence.is_none());
        assert!(written(&[]).is_empty());
    }

    #[test]
    fn a_batch_that_is_cut_short_damaged_or_too_large_is_refused() {
        let whole = written(&awkward());
        for length in 0..whole.len() {
            assert_eq!(refusal(&whole[..length], 400), Some(ResponseError::InvalidRecord));
        }
        for at in SUMMED_FROM..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 1;
            assert_eq!(refusal(&damaged, 400), Some(ResponseError::CorruptMessage));
        }
        assert_eq!(refusal(&whole, 300), Some(ResponseError::MessageTooLarge));
    }

    #[test]
    fn a_header_that_is_false_or_unsupported_is_refused() {
        let (attributes_at, producer_at, count_at) = (22, 43, 60);
        for (at, byte, expected) in [
            (MAGIC_AT, 1, ResponseError::UnsupportedForMessageFormat),
            (attributes_at, TRANSACTIONAL as u8, ResponseError::InvalidRecord),
            (attributes_at, CONTROL as u8, ResponseError::InvalidRecord),
            (producer_at, 0, ResponseError::InvalidRecord),
            (count_at, 0, ResponseError::InvalidRecord),
            (count_at, 2, ResponseError::InvalidRecord),
            (count_at, 4, ResponseError::InvalidRecord),
        ] {
            let mut whole = written(&awkward());
            whole[at] = byte;
            seal(&mut whole);
            assert_eq!(refusal(&whole, 400), Some(expected), "with {byte} at {at}");
        }
    }
}
