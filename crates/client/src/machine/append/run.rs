//! Runs. Each travels as one batch of the client's own writer, so it keeps its order among that client's other entries.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use sennit_wire::{
    Body, Lane, MAX_BATCH_BYTES, MAX_BATCH_ENTRIES, ProducerBatch, RecordSequence, Refusal, RunHeader,
    RunOffset, Sequence, Shard, Stamp, Time, batch_entries, checksum64, gcd, put_batch_entry_prefix,
};

use super::lane_writer::ENTRY_PREFIX_BYTES;
use super::parked::Line;
use super::redo::Redo;
use super::{Batch, NoRoom, Pending};
use super::{Destination, KeySpread, PlacedBy};
use crate::machine::Topic;
use crate::machine::{ClientCore, SessionState};
use crate::metadata::split_payload;
use crate::rich_entry::Decoded;
use crate::{Addressed, AppendError, AppendKey, AsEntry, BadEntry, Refused};

/// The room that a run takes beyond its entries.
const RUN_OVERHEAD_BYTES: usize = 256;

/// Entries for one shard, to be [appended](crate::Session::append_run) all or none, with consecutive stamps.
///
/// ```
/// let mut run = sennit::Run::new(3);
/// assert_eq!([run.push(&"debit"), run.push(&"credit")], [Ok(true), Ok(true)]);
/// ```
#[derive(Clone, Debug)]
pub struct Run {
    header: RunHeader,
    encoded: Vec<u8>,
    /// Where its last entry begins there.
    last_entry_at: usize,
    pub(crate) terms: RunTerms,
    pub(crate) is_synchronous: bool,
}

/// What a run's caller has said of when it may be appended.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RunTerms {
    placed_by: PlacedBy,
    /// As in [`KeySpread`].
    spread: u32,
    unless_repeat: Option<Refusal>,
    /// Whether its caller has left it to the client to check its keys.
    has_unnoted_keys: bool,
}

impl RunTerms {
    /// The keys that the client must check, among the run's encoded entries.
    pub(crate) fn unnoted_keys(self, encoded: &[u8]) -> impl Iterator<Item = &[u8]> {
        let entries = batch_entries(if self.has_unnoted_keys { encoded } else { &[] }).flatten();
        entries.filter_map(|(_, payload)| Decoded::new(split_payload(payload).ok()?.0).key)
    }
}

impl Run {
    /// Its entries go to this shard. On a strict topic, the run is [refused](BadEntry::MisplacedKey) if a key belongs on another.
    pub fn new(shard: impl Into<Shard>) -> Self {
        Self::with_capacity(shard, 0)
    }

    /// The same, with room for entries of about so many bytes.
    pub fn with_capacity(shard: impl Into<Shard>, bytes: usize) -> Self {
        let header = RunHeader {
            shard: shard.into(),
            entries: 0,
            sequence: None,
            follows_unacknowledged: false,
            has_unique_numbers: true,
            batch: ProducerBatch::default(),
            answered_before: None,
        };
        Self {
            header,
            terms: RunTerms::default(),
            is_synchronous: false,
            last_entry_at: 0,
            encoded: Vec::with_capacity(bytes.min(MAX_BATCH_BYTES)),
        }
    }

    /// Makes it an idempotent producer's. It is then appended only if it is that producer's next run on the shard, and
    /// a repeat succeeds and appends nothing, through any client of this token and region. Other entries under the
    /// numbers of its last five runs are refused.
    pub fn sequenced(mut self, sequence: RecordSequence) -> Self {
        self.header.sequence = Some(sequence);
        self
    }

    /// Says that a gateway has made it from this batch, or from part of that. It then counts as a repeat only if the
    /// batch equals one of its producer's last five.
    pub fn part_of(mut self, batch: ProducerBatch) -> Self {
        self.header.batch = batch;
        self
    }

    /// For [`ProducerBatch::last_entries`].
    pub fn checksum_of_last_entry(&self) -> u64 {
        sennit_wire::checksum_without_codec(&self.encoded[self.last_entry_at..])
    }

    /// Notes how a Kafka producer had compressed the entry that was just pushed.
    #[doc(hidden)]
    #[inline]
    pub fn mark_kafka_codec(&mut self, codec: u8) {
        sennit_wire::mark_codec(&mut self.encoded[self.last_entry_at..], codec);
    }

    /// Says that its producer has had the answers to all of its batches before this place. Otherwise the first batch of a
    /// later epoch is [refused](Refusal::Renumbered) if it has an entry that ended one of those.
    pub fn answered_before(mut self, sequence: Option<RecordSequence>) -> Self {
        self.header.answered_before = sequence;
        self
    }

    /// Says whether its producer's previous run may be unacknowledged. If so, this one is not appended without that,
    /// even where a producer may begin at any number.
    pub fn after_unacknowledged(mut self, follows_unacknowledged: bool) -> Self {
        self.header.follows_unacknowledged = follows_unacknowledged;
        self
    }

    /// Says whether its producer is known to give no number to two entries within an epoch, as it is by default. If not, a
    /// run from before the last five is [refused](Refusal::OutOfSequence), since it may be no repeat.
    pub fn with_unique_numbers(mut self, has_unique_numbers: bool) -> Self {
        self.header.has_unique_numbers = has_unique_numbers;
        self
    }

    /// Says whether its producer can send no more until it is answered. Waiting for a group commit would only slow such
    /// a producer, so its runs wait only if other appends have made the node batch.
    pub fn synchronous(mut self, is_synchronous: bool) -> Self {
        self.is_synchronous = is_synchronous;
        self
    }

    /// Has it [refused](Refusal::Resized) if the topic's keys have moved since this lookup. That is for a caller that has
    /// [checked its keys](Topic::accepts_key).
    pub fn unless_resized(mut self, topic: &Topic) -> Self {
        self.terms.placed_by = topic.has_strict_keys().then(|| (topic.id(), topic.key_modulus()));
        self
    }

    /// Has it fail with this, unless it is a repeat. That is for a gateway whose client's batch is over a limit, which may
    /// have been higher at an earlier attempt.
    pub fn refused_unless_repeat(mut self, refusal: Refusal) -> Self {
        self.terms.unless_repeat = Some(refusal);
        self
    }

    /// Notes the key of one of its entries, for a gateway whose client chose the shard. Returns false if the topic has
    /// strict keys, and no count that it has had puts the key there.
    ///
    /// Such a run stays on its shard through raises. If its keys have moved, per-key groups first go back to the older count.
    #[must_use]
    pub fn note_key(&mut self, topic: &Topic, key: impl AsRef<[u8]>) -> bool {
        let (hash, number) = (topic.key_hash().of(key.as_ref()), self.header.shard.number());
        self.terms.has_unnoted_keys = false;
        self.terms.spread = gcd(hash.abs_diff(number), self.terms.spread);
        !topic.has_strict_keys() || topic.may_have_placed(hash, number)
    }

    /// Returns false, and adds nothing, if the run would then have more than 1 MiB or 65,536 entries. An empty run takes
    /// an entry of any size. So the same entries are always cut into the same runs.
    pub fn push(&mut self, entry: &impl AsEntry) -> Result<bool, BadEntry> {
        self.terms.has_unnoted_keys |= entry.routing_key().is_some() && self.header.shard.topic().is_some();
        // This spares each of a Kafka producer's records an allocation and a copy.
        if let Some(rich) = entry.as_rich().filter(|_| self.header.shard.topic().is_some()) {
            rich.validate()?;
            return Ok(self.push_payload(rich.encoded_len(), |out| rich.encode_into(out)));
        }
        let Addressed { payload, .. } = Addressed::new([self.header.shard], entry)?;
        Ok(self.push_payload(payload.len(), |out| out.extend_from_slice(&payload)))
    }

    fn push_payload(&mut self, length: usize, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let fits = self.encoded.len() + ENTRY_PREFIX_BYTES + length <= MAX_BATCH_BYTES
            && self.len() < MAX_BATCH_ENTRIES;
        if !fits && !self.is_empty() {
            return false;
        }
        put_batch_entry_prefix(&mut self.encoded, self.header.shard, length);
        self.last_entry_at = self.encoded.len();
        write(&mut self.encoded);
        self.header.entries += 1;
        true
    }

    pub fn len(&self) -> usize {
        self.header.entries as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// What [`ClientCore::submit_run`] takes.
    #[doc(hidden)]
    pub fn into_parts(mut self) -> (RunHeader, Bytes) {
        if let RunHeader {
            sequence: Some(sequence), entries, batch: ProducerBatch { entries: 0, .. }, ..
        } = self.header
        {
            let digest = checksum64(&self.encoded);
            self.header.batch = ProducerBatch { first: sequence.first, entries, digest, last_entries: None };
        }
        (self.header, self.encoded.into())
    }
}

/// A run that is durable. [`Session::offset_of_run`](crate::Session::offset_of_run) gives its offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunReceipt {
    pub shard: Shard,
    pub entries: u32,
    /// The first entry's stamp, which the others follow tick by tick. None for a repeat from before its producer's last
    /// five runs on the shard.
    pub first: Option<Stamp>,
    /// Its producer had appended it before.
    pub is_repeat: bool,
    /// What its head said of its offset.
    #[doc(hidden)]
    pub offset: Option<RunOffset>,
    /// What that counts from.
    pub(crate) first_offset: Option<u64>,
}

/// A run that has been submitted. It goes ahead whether or not this is awaited or kept.
#[derive(Debug)]
pub struct PendingRun {
    header: RunHeader,
    pending: Pending,
}

impl PendingRun {
    pub(crate) fn failed(header: RunHeader, error: impl Into<AppendError>) -> Self {
        Self { header, pending: Pending::failed(error) }
    }

    /// The outcome, if it is known.
    pub fn try_result(&self) -> Option<Result<RunReceipt, AppendError>> {
        self.pending.try_result().map(|outcome| self.receipt(outcome))
    }

    fn receipt(&self, outcome: Result<Stamp, AppendError>) -> Result<RunReceipt, AppendError> {
        let first = match outcome.err().and_then(|error| error.refusal()) {
            Some(Refusal::Repeated(first)) => first,
            _ => Some(outcome?),
        };
        let RunHeader { shard, entries, .. } = self.header;
        let (offset, first_offset) = self.pending.run_offset().unzip();
        Ok(RunReceipt {
            shard,
            entries,
            first,
            is_repeat: outcome.is_err(),
            offset,
            first_offset: first_offset.flatten(),
        })
    }
}

impl Future for PendingRun {
    type Output = Result<RunReceipt, AppendError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = ready!(Pin::new(&mut self.pending).poll(context));
        Poll::Ready(self.receipt(outcome))
    }
}

impl ClientCore {
    pub fn submit_run(
        &mut self,
        now: Time,
        session: &SessionState,
        header: RunHeader,
        encoded: &Bytes,
    ) -> Result<PendingRun, NoRoom> {
        self.submit_placed_run(now, session, (header, encoded), RunTerms::default(), false)
    }

    pub(crate) fn submit_placed_run(
        &mut self,
        now: Time,
        session: &SessionState,
        (header, encoded): (RunHeader, &Bytes),
        RunTerms { placed_by, spread, unless_repeat, .. }: RunTerms,
        is_synchronous: bool,
    ) -> Result<PendingRun, NoRoom> {
        if header.entries == 0 {
            return Ok(PendingRun::failed(header, BadEntry::EmptyRun));
        } else if let Err(refusal) = self.check_entry(header.shard, &[]) {
            return Ok(PendingRun::failed(header, refusal));
        }
        let (lane, body) = (self.view.layout.lane_of(header.shard), Body::Run(header, encoded.clone()));
        let redo = match (unless_repeat, placed_by) {
            (Some(refusal), _) => Redo::Never(refusal),
            (_, None) if spread != 0 => Redo::Loosely(KeySpread { shard: header.shard, spread }),
            _ => Redo::Whole(placed_by),
        };
        Ok(PendingRun {
            header,
            pending: self.queue_whole(
                now,
                session,
                lane,
                (body, is_synchronous),
                (header.entries, encoded.len()),
                redo,
            )?,
        })
    }

    /// Whether a batch may have this entry.
    pub(crate) fn check_batched(&self, to: &[Destination], payload: &[u8]) -> Result<(), Refusal> {
        to.first().ok_or(Refusal::Malformed)?;
        to.iter().try_for_each(|it| self.check_entry(it.shard, payload))
    }

    /// Submits [checked](Self::check_batched) entries of one lane, to be appended all or none. The stamp is the first one's.
    pub(crate) fn submit_part(
        &mut self,
        now: Time,
        session: &SessionState,
        key: Option<AppendKey>,
        lane: Lane,
        (entries, encoded): (u32, &Bytes),
        (placed_by, added_lanes): (PlacedBy, u16),
    ) -> Result<Pending, NoRoom> {
        let body = match key.map(|key| key.for_client(self.view.origin, self.appends.token)) {
            None => Body::Batch(encoded.clone()),
            Some(Ok(key)) => Body::Keyed(key, encoded.clone()),
            Some(Err(refused)) => return Ok(Pending::failed(AppendError::Refused(refused))),
        };
        self.queue_whole(
            now,
            session,
            lane,
            (body, false),
            (entries, encoded.len()),
            Redo::Part(placed_by, added_lanes),
        )
    }

    /// The stamp that the key's client had seen when it made it. Zero if it is undated.
    pub(crate) fn date_of(&self, key: &AppendKey) -> Result<Stamp, Refused> {
        let key = key.for_client(self.view.origin, self.appends.token)?;
        Ok(if key.is_undated { Stamp::ZERO } else { key.since })
    }

    /// Binds a key to the digest of a whole batch, in the key's own lane. With `unless_repeat` it binds nothing new.
    pub(crate) fn submit_claim(
        &mut self,
        now: Time,
        session: &SessionState,
        key: &AppendKey,
        digest: (u64, u64),
        unless_repeat: Option<Refusal>,
    ) -> Result<Pending, NoRoom> {
        let key = match key.for_client(self.view.origin, self.appends.token) {
            Ok(key) => key,
            Err(refused) => return Ok(Pending::failed(AppendError::Refused(refused))),
        };
        self.queue_whole(
            now,
            session,
            self.view.layout.home_of_key(key),
            (Body::Claim(key, digest), false),
            (1, 0),
            unless_repeat.map_or(Redo::Whole(None), Redo::Never),
        )
    }

    fn queue_whole(
        &mut self,
        now: Time,
        session: &SessionState,
        lane: Lane,
        (body, is_synchronous): (Body, bool),
        (entries, bytes): (u32, usize),
        redo: Redo,
    ) -> Result<Pending, NoRoom> {
        let writer = self.appends.own;
        let line = Line::of_whole(&body, &redo);
        if !self.can_queue_whole(&line, &redo) {
            return self.hold(now, line, lane).map(Pending::failed);
        }
        self.appends.budget.check(lane, Sequence::Batches)?;
        let batch = Batch {
            body,
            guarded_from: Vec::new(),
            guarded_commits: Vec::new(),
            hearsay: Vec::from_iter(session.hearsay()),
            number: 0,
            numbering: None,
            entries,
            bytes: bytes + RUN_OVERHEAD_BYTES,
            deadline: now + self.view.tuning.timeout,
            sessions: vec![(session.clone(), entries - 1)],
            completion: Arc::default(),
            redo: self.redo_whole(redo),
            placing: Default::default(),
            is_synchronous: session.pace().record_append(Some(now)) || is_synchronous,
        };
        self.appends.budget.take_for_entry(lane, batch.bytes);
        let pending = Pending::new(&batch.completion, 0);
        let lane_writer = self.appends.lane_writer(writer, lane).expect("the client's own writer is open");
        lane_writer.close_batch(&self.view.tuning);
        lane_writer.batches.waiting.push_back(batch);
        self.appends.mark_dirty(writer, lane);
        Ok(pending)
    }
}
