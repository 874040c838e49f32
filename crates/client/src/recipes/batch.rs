//! Many entries in one call, which one idempotency key makes safe to repeat.
//!
//! The entries are cut into **parts**: those of one lane, up to a batch's limits, or one atomic entry. The same entries
//! always make the same parts, and each has a key of its own that is derived from the caller's.
//! Other entries might share no lane with these, so the caller's key is first bound to all of them. See journal/322.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use ring::digest::{Context, SHA256};
use sennit_wire::{
    Lane, MAX_BATCH_BYTES, MAX_BATCH_ENTRIES, Refusal, ShardSet, Shards, Stamp, Wire, put_batch_entry,
};

use crate::{Addressed, AppendError, AppendKey, AsEntry, BatchError, Refused, Session};

/// An entry's shard and length take no more than this in a part.
const ENTRY_PREFIX_BYTES: usize = 20;

/// It stands in for a lane in the keys of atomic entries.
const ATOMIC: u64 = u64::MAX;

#[derive(Default)]
struct Part {
    /// Of its entries, in the call.
    indexes: Vec<usize>,
    encoded: Vec<u8>,
}

#[derive(Default)]
struct Parts {
    lanes: BTreeMap<Lane, Vec<Part>>,
    atomic: Vec<(usize, Shards, Vec<u8>)>,
}

impl Parts {
    fn push(&mut self, index: usize, lane: Lane, Addressed { shards, payload, .. }: Addressed) {
        let [shard] = shards[..] else { return self.atomic.push((index, shards, payload.into())) };
        let parts = self.lanes.entry(lane).or_default();
        let has_room = |part: &Part| {
            part.encoded.len() + ENTRY_PREFIX_BYTES + payload.len() <= MAX_BATCH_BYTES
                && part.indexes.len() < MAX_BATCH_ENTRIES
        };
        if !parts.last().is_some_and(has_room) {
            parts.push(Part::default());
        }
        let part = parts.last_mut().expect("there is one");
        part.indexes.push(index);
        put_batch_entry(&mut part.encoded, shard, &payload);
    }

    fn digest(&self) -> (u64, u64) {
        let batched = self.lanes.values().flatten().map(|part| (Shards::new(), &part.encoded));
        let atomic = self.atomic.iter().map(|(_, shards, payload)| (shards.clone(), payload));
        let mut context = Context::new(&SHA256);
        for (shards, bytes) in batched.chain(atomic) {
            context.update(&(shards, bytes.len() as u64).to_bytes());
            context.update(bytes);
        }
        let digest = context.finish();
        let (words, _) = digest.as_ref().as_chunks();
        (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
    }
}

impl Session {
    /// Appends each entry to these shards, and returns their stamps. Entries of one shard keep their order. With several
    /// shards each entry is atomic, and they keep no order.
    ///
    /// A mistaken entry fails the call before anything is sent. After any other failure, some entries may be appended and
    /// others not. With a `key`, repeat the call with the same entries: it appends only the rest, and returns every stamp.
    /// A batch of other entries under that key is refused whole.
    pub async fn append_batch(
        &self,
        key: Option<&AppendKey>,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
        entries: &[impl AsEntry],
    ) -> Result<Vec<Stamp>, BatchError> {
        let parts = self.cut(Vec::from_iter(shards.into_iter().map(Into::into)), entries).await?;
        if let Some(key) = key.filter(|_| !entries.is_empty()) {
            let claimed = self.claim(key, parts.digest()).await;
            claimed.map_err(|cause| BatchError { index: 0, cause, stamps: vec![None; entries.len()] })?;
        }
        let Parts { lanes, atomic } = parts;
        let mut submitted = Vec::new();
        for (index, shards, payload) in &atomic {
            let key = key.map(|key| key.for_part([ATOMIC, *index as u64]));
            let pending = self.client().shared().submit(|machine, now| match &key {
                Some(key) => {
                    machine.submit_keyed(now, self.state(), key, shards, payload).map(|keyed| keyed.0)
                }
                None => machine.submit_atomic(now, self.state(), shards, payload),
            });
            submitted.push((vec![*index], pending.await));
        }
        let lanes =
            Vec::from_iter(lanes.into_iter().map(|(lane, parts)| self.append_parts(key, lane, parts)));
        let mut outcomes = join_all(lanes).await.concat();
        for (indexes, pending) in submitted {
            outcomes.push((indexes, pending.await));
        }
        let mut stamps = vec![None; entries.len()];
        for (indexes, first) in &outcomes {
            for (index, place) in indexes.iter().zip(0..) {
                stamps[*index] = first.ok().map(|first| first.plus(place));
            }
        }
        let failures = outcomes.iter().filter_map(|(indexes, outcome)| Some((indexes[0], outcome.err()?)));
        let is_reuse = |error: &AppendError| matches!(error.refusal(), Some(Refusal::KeyReused(_)));
        match failures.min_by_key(|(index, error)| (!is_reuse(error), error.is_definite(), *index)) {
            Some((index, cause)) => Err(BatchError { index, cause, stamps }),
            None => Ok(stamps.into_iter().flatten().collect()),
        }
    }

    async fn claim(&self, key: &AppendKey, digest: (u64, u64)) -> Result<(), AppendError> {
        // Its stamp is no entry's, so it stays out of this session's context.
        let apart = self.client().session();
        let submit = self
            .client()
            .shared()
            .submit(|machine, now| machine.submit_claim(now, apart.state(), key, digest));
        match submit.await.await {
            Err(error) if !matches!(error.refusal(), Some(Refusal::Repeated(_))) => Err(error),
            _ => Ok(()),
        }
    }

    async fn cut(&self, mut sets: Vec<ShardSet>, entries: &[impl AsEntry]) -> Result<Parts, BatchError> {
        let refuse = |index, cause| BatchError { index, cause, stamps: vec![None; entries.len()] };
        let (client, mut parts) = (self.client(), Parts::default());
        let by_id =
            sets.iter().filter_map(|set| if let ShardSet::One(shard) = set { Some(*shard) } else { None });
        client.expect_shards(&Vec::from_iter(by_id)).await.map_err(|cause| refuse(0, cause))?;
        client.localize(&mut sets).await.map_err(|cause| refuse(0, cause))?;
        let layout = client.cluster().layout().of(client.origin());
        for (index, entry) in entries.iter().enumerate() {
            let mut add = || -> Result<(), AppendError> {
                let addressed = Addressed::new(sets.iter().copied(), entry)?;
                client.shared().state.lock().machine.check_batched(&addressed.shards, &addressed.payload)?;
                parts.push(
                    index,
                    layout.lane_of(*addressed.shards.first().ok_or(Refusal::Malformed)?),
                    addressed,
                );
                Ok(())
            };
            add().map_err(|cause| refuse(index, cause))?;
        }
        Ok(parts)
    }

    /// One after another, so that no repeat puts an entry after a later one of its shard.
    async fn append_parts(
        &self,
        key: Option<&AppendKey>,
        lane: Lane,
        parts: Vec<Part>,
    ) -> Vec<(Vec<usize>, Result<Stamp, AppendError>)> {
        let mut outcomes = Vec::new();
        for (Part { indexes, encoded }, number) in parts.into_iter().zip(0..) {
            if matches!(outcomes.last(), Some((_, Err(_)))) {
                outcomes.push((indexes, Err(AppendError::Refused(Refused::NeverSent(lane)))));
                continue;
            }
            let key = key.map(|key| key.for_part([lane.0.into(), number]));
            let part = (indexes.len() as u32, &Bytes::from(encoded));
            let submit = self
                .client()
                .shared()
                .submit(|machine, now| machine.submit_part(now, self.state(), key, lane, part));
            let outcome = submit.await.await.or_else(|error| match error.refusal() {
                Some(Refusal::Repeated(Some(first))) => Ok(first),
                _ => Err(error),
            });
            outcomes.push((indexes, outcome));
        }
        outcomes
    }
}
