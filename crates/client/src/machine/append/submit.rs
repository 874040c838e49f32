//! The methods that submit an append. Each validates it, reserves buffer space and queues it. None sends anything.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use sennit_wire::{
    Body, Epoch, Grants, Key, LARGEST_ENTRY_BYTES, Lane, Placing, Refusal, Sequence, Shard, Tagging, Time,
    TopicId, Wire, WriterId, checksum64,
};

use super::lane_writer::ENTRY_OVERHEAD_BYTES;
use super::parked::Line;
use super::redo::atomic_topics;
use super::{
    AppendKey, Batch, Conditions, Destination, Destinations, KeyedPending, NamedWriter, NoRoom, OpenWriter,
    Pending, Redo, WriterCore, key,
};
use crate::machine::{ClientCore, SessionState};
use crate::{AppendError, Refused};

/// The room that an atomic append takes beyond its data.
const ATOMIC_OVERHEAD_BYTES: usize = 256;

/// One entry in this many takes the slow path, which reads the clock. A driver's timer may count whole milliseconds,
/// and a busy batch should not wait for it.
const TIMED_EVERY: u32 = 8;

/// Who an append is from.
#[derive(Clone, Copy)]
pub(super) struct Sender<'a> {
    pub session: &'a SessionState,
    pub writer: WriterId,
    pub number: u64,
}

impl ClientCore {
    /// The common case of [`Self::submit`] under load, which needs neither the time nor an
    /// [advance](Self::advance): the entry joins a batch that is already waiting.
    #[inline]
    pub fn join_batch(
        &mut self,
        session: &SessionState,
        to: impl Into<Destination>,
        data: &[u8],
    ) -> Option<Pending> {
        let to = [to.into()];
        if !self.can_queue_entry(to[0]) {
            return None;
        }
        let shard = self.view.topics.place(to[0]);
        self.check_entry(shard, data).ok()?;
        let (appends, lane) = (&mut self.appends, self.view.layout.lane_of(shard));
        appends.budget.check(lane, Sequence::Batches).ok()?;
        let lane_writer = appends
            .lane_writer(appends.own, lane)
            .filter(|lane_writer| lane_writer.gathered() % TIMED_EVERY != 0)?;
        let pending = lane_writer.join(None, session, 0, (shard, &to), data)?;
        appends.budget.take_for_entry(lane, data.len() + ENTRY_OVERHEAD_BYTES);
        Some(pending)
    }

    /// Entries submitted to one shard keep their order. A mistaken one comes back already failed.
    pub fn submit(
        &mut self,
        now: Time,
        session: &SessionState,
        shard: impl Into<Destination>,
        data: &[u8],
    ) -> Result<Pending, NoRoom> {
        let to = shard.into();
        if !self.can_queue_entry(to) {
            return self
                .hold(now, Line::Topic(to.shard.topic()), self.first_lane(&[to]))
                .map(Pending::failed);
        }
        self.queue_entry(now, Sender { session, writer: self.appends.own, number: 0 }, &[to], data)
    }

    /// Submits one entry to all of `shards`, given in any order.
    pub fn submit_atomic(
        &mut self,
        now: Time,
        session: &SessionState,
        shards: &[impl Into<Destination> + Copy],
        data: &[u8],
    ) -> Result<Pending, NoRoom> {
        let sender = Sender { session, writer: self.appends.own, number: 0 };
        self.queue_atomic(now, sender, &destinations(shards), None, None, data)
    }

    /// Submits one entry to all of `shards`, with the tags of `conditions`, unless one of their guards fails.
    pub fn submit_if(
        &mut self,
        now: Time,
        session: &SessionState,
        shards: &[impl Into<Destination> + Copy],
        data: &[u8],
        conditions: &Conditions,
    ) -> Result<Pending, NoRoom> {
        let sender = Sender { session, writer: self.appends.own, number: 0 };
        self.queue_atomic(now, sender, &destinations(shards), None, Some(conditions), data)
    }

    /// Submits one entry to all of `shards`, unless it has been appended under `key`.
    pub fn submit_keyed(
        &mut self,
        now: Time,
        session: &SessionState,
        key: &AppendKey,
        shards: &[impl Into<Destination> + Copy],
        data: &[u8],
    ) -> Result<KeyedPending, NoRoom> {
        self.submit_keyed_if(now, session, key, shards, data, &Conditions::new())
    }

    /// Both [`Self::submit_keyed`] and [`Self::submit_if`]. The key is looked up before any guard is checked.
    pub fn submit_keyed_if(
        &mut self,
        now: Time,
        session: &SessionState,
        key: &AppendKey,
        shards: &[impl Into<Destination> + Copy],
        data: &[u8],
        conditions: &Conditions,
    ) -> Result<KeyedPending, NoRoom> {
        let sender = Sender { session, writer: self.appends.own, number: 0 };
        Ok(KeyedPending(match key.for_client(self.view.origin, self.appends.token) {
            Ok(key) => {
                self.queue_atomic(now, sender, &destinations(shards), Some(key), Some(conditions), data)?
            }
            Err(refused) => Pending::failed(AppendError::Refused(refused)),
        }))
    }

    /// Submits a named writer's entry, to one shard or several.
    pub fn submit_numbered(
        &mut self,
        now: Time,
        named: &NamedWriter,
        number: u64,
        shards: &[impl Into<Destination> + Copy],
        data: &[u8],
    ) -> Result<Pending, NoRoom> {
        let (sender, to) =
            (Sender { session: named.session(), writer: named.id(), number }, destinations(shards));
        let writer = self.named_writer(named);
        let (last, era) = (writer.numberer.last, writer.numberer.era);
        if let Some(refusal) = writer.stopped {
            return Ok(Pending::failed(refusal));
        } else if !self.can_queue_numbered(named.id(), &to) || !self.named_writer(named).enter_recreated(&to)
        {
            return self
                .hold(now, Line::Writer(named.id()), self.first_lane(&to))
                .map(|error| self.refuse(sender, error));
        }
        if number <= last
            || number < named.next_number()
                && named.was_committed_here_among(number, &self.placements(&to)) != Some(false)
        {
            return Ok(self.refuse(sender, AppendError::Refused(Refused::StaleNumber(number))));
        }
        let mut raises = to.iter().filter_map(|it| self.view.topics.raised(it.shard)?.last_raise());
        let has_split = self.view.layout.own_splits().any(|split| split.epoch > era);
        if has_split || raises.any(|raise| raise.epoch > era) || self.view.topics.recreated_in(&to) > era {
            self.begin_era(named.id());
        }
        self.queue_numbered(now, sender, Some(named), &to, data)
    }

    fn named_writer(&mut self, named: &NamedWriter) -> &mut WriterCore {
        let open = || WriterCore::new(named.id(), &self.view, named.writer_states());
        self.appends.writers.entry(named.id()).or_insert_with(open)
    }

    /// Closes the writer's batches. If it is named, each lane then counts its later ones apart, as placed by the present counts.
    pub(super) fn begin_era(&mut self, id: WriterId) {
        let writer = self.appends.writers.get_mut(&id).expect("it is open");
        writer.lane_writers.values_mut().for_each(|lane_writer| lane_writer.close_batch(&self.view.tuning));
        writer.numberer.era = self.view.topics.news.fence.max(writer.numberer.era);
    }

    /// For an entry that a fence refused. After one failure no more are queued, so a lane's numbers have no holes.
    pub(super) fn queue_numbered_again(
        &mut self,
        now: Time,
        sender: Sender,
        to: &[Destination],
        data: &[u8],
    ) -> Result<Pending, NoRoom> {
        let writer = &self.appends.writers[&sender.writer];
        if let Some(refusal) = writer.stopped.filter(|_| writer.has_failed) {
            return Ok(Pending::failed(refusal));
        }
        let pending = self.queue_numbered(now, sender, None, to, data)?;
        self.appends
            .writers
            .entry(sender.writer)
            .and_modify(|it| it.has_failed = pending.try_result().is_some());
        Ok(pending)
    }

    /// Queues an append, which tells its lane about the numbers before it. `named` is given if its number is new.
    fn queue_numbered(
        &mut self,
        now: Time,
        sender: Sender,
        named: Option<&NamedWriter>,
        to: &[Destination],
        data: &[u8],
    ) -> Result<Pending, NoRoom> {
        let shards = Destination::shards(to, |it| self.view.topics.place(it));
        let pending = match shards.len() {
            1 => self.queue_entry(now, sender, to, data),
            _ => self.queue_atomic(now, sender, to, None, None, data),
        }?;
        if pending.try_result().is_some() {
            return Ok(pending);
        }
        let (number, lane) =
            (sender.number, self.view.layout.coordinator(sender.writer, None, None, &shards));
        let writer = self.appends.writers.get_mut(&sender.writer).expect("it is open");
        if let Some(named) = named {
            writer.numberer.add(named, number);
        }
        if to.len() > 1 {
            writer.numberer.add_multiple(number, pending.watch());
        }
        let lane_writer = &mut writer.lane_writers[lane];
        if shards.len() == 1 {
            lane_writer.edit_numbering(|batch| writer.numberer.add_batched(number, lane, batch));
        } else {
            let batch = lane_writer.atomics.waiting.back_mut().expect("it was just queued");
            batch.numbering = writer.numberer.number_atomic(lane);
        }
        Ok(pending)
    }

    /// The operation that opens a named writer. See [`Request::ClaimName`](sennit_wire::Request::ClaimName) for `takeover`.
    pub fn open_writer(&self, name: &str, takeover: Option<u64>) -> OpenWriter {
        OpenWriter::new(name).claiming(self.appends.grants.append.outline(), takeover)
    }

    /// Fails an entry that could not be submitted. As after any failure, the writer takes no more.
    pub fn refuse_numbered(&mut self, named: &NamedWriter, mistake: AppendError) -> Pending {
        let id = named.id();
        self.named_writer(named);
        self.refuse(Sender { session: named.session(), writer: id, number: 0 }, mistake)
    }

    /// Lets the client forget a named writer once its appends are complete. It must submit no more.
    pub fn close_writer(&mut self, named: &NamedWriter) {
        self.appends.writers.entry(named.id()).and_modify(|writer| writer.is_closed = true);
        self.appends.next_due = Time::default();
    }

    /// Refuses entries for other shards here, since a node would refuse the whole of their batch.
    pub fn limit_appends_to(&mut self, grants: Grants) {
        self.appends.grants = grants;
    }

    /// Each token has its own keys, so a key that was made with another is refused.
    pub fn bind_keys_to(&mut self, token: &str) {
        self.appends.token = key::TokenTag::of(token);
    }

    /// A key that no other append has, and that knows when, where and with which token it was made.
    pub fn new_key(&mut self) -> AppendKey {
        self.new_key_after(sennit_wire::Stamp::ZERO)
    }

    /// `heard` is a stamp that the region has shown to another client.
    pub(crate) fn new_key_after(&mut self, heard: sennit_wire::Stamp) -> AppendKey {
        self.appends.keys_made += 1;
        let unique = [self.appends.own.key, self.appends.keys_made].map(u64::to_le_bytes);
        AppendKey::new(
            key::hash(unique.as_flattened()),
            self.view.origin,
            self.view.after.max(heard),
            self.appends.token,
        )
    }

    /// Has [`Self::take_wakers`] give `waker` when the lane has room.
    pub fn wake_on_room(&mut self, NoRoom(lane): NoRoom, waker: &Waker) {
        self.appends.budget.wait(lane, waker, &mut self.view.wakers);
    }

    /// What must be [followed](crate::machine::Follow) before an append under these conditions is submitted.
    pub fn unfollowed_causes(&self, conditions: &Conditions) -> Option<sennit_wire::Context> {
        conditions.unfollowed_causes(&self.view)
    }

    /// Whether every append that was submitted has its outcome.
    pub fn is_complete(&self) -> bool {
        self.appends.budget.is_empty()
    }

    /// All of `to` come to one shard, and can be placed.
    pub(super) fn queue_entry(
        &mut self,
        now: Time,
        sender: Sender,
        to: &[Destination],
        data: &[u8],
    ) -> Result<Pending, NoRoom> {
        let Sender { session, writer, number } = sender;
        let shard = self.view.topics.place(to[0]);
        let lane = self.view.layout.lane_of(shard);
        if let Err(refusal) =
            self.check_entry(shard, data).and_then(|()| self.check_disk(now, lane, &[shard]))
        {
            return Ok(self.refuse(sender, refusal));
        }
        self.appends.budget.check(lane, Sequence::Batches)?;
        self.appends.budget.take_for_entry(lane, data.len() + ENTRY_OVERHEAD_BYTES);
        let lane_writer = self.appends.lane_writer(writer, lane).expect("the writer is open");
        if let Some(pending) = lane_writer.join(Some(now), session, number, (shard, to), data) {
            return Ok(pending);
        }
        lane_writer.begin_batch(now, data.len(), &self.view.tuning);
        let pending = lane_writer
            .join(Some(now), session, number, (shard, to), data)
            .expect("an empty batch takes any entry");
        self.appends.mark_dirty(writer, lane);
        Ok(pending)
    }

    pub(super) fn queue_atomic(
        &mut self,
        now: Time,
        sender: Sender,
        to: &[Destination],
        key: Option<Key>,
        conditions: Option<&Conditions>,
        data: &[u8],
    ) -> Result<Pending, NoRoom> {
        let Sender { session, writer, number } = sender;
        let conditions = conditions.filter(|it| !it.is_empty());
        let topics = atomic_topics(to, conditions);
        if !self.can_place(topics.iter().copied()) {
            let held = self.hold(now, Line::Atomics(topics), self.first_lane(to));
            return held.map(|error| self.refuse(sender, error));
        }
        let mut shards = Destination::shards(to, |it| self.view.topics.place(it));
        let mut placing = self.placing_of(to);
        // When a keyed append was first sent, it may have had all of its topics and been within its limits. Only its lane can say.
        let mut refusals = shards.iter().filter_map(|shard| self.check_entry(*shard, &[]).err());
        let may_be_later = |refusal: &Refusal| key.is_some() && *refusal == Refusal::TopicDeleted;
        let (deleted, mistake) = (refusals.clone().find(may_be_later), refusals.find(|it| !may_be_later(it)));
        let excess = self.view.layout.check_atomic(&shards, &placing, data).err();
        let first_shards = || Destination::shards(to, |it| self.view.topics.place_as_of(it, Epoch(0)));
        let widest = self.view.layout.with_max_entry_bytes(LARGEST_ENTRY_BYTES);
        let may_be_repeat =
            || key.is_some() && widest.check_atomic(&first_shards(), &Placing::default(), data).is_ok();
        if let Some(refusal) = excess.filter(|_| !may_be_repeat()).or(mistake) {
            return Ok(self.refuse(sender, refusal));
        }
        if excess.is_some() && conditions.is_none() {
            (shards, placing.first_shards) = (first_shards(), Vec::new());
        }
        let stale =
            conditions.and_then(|it| it.unread_raise(&self.view.topics, &shards)).map(Refusal::StaleGuard);
        let redo = match deleted.or(excess).or(stale) {
            Some(refusal) if key.is_none() => return Ok(Pending::failed(refusal)),
            Some(refusal) => Redo::Never(refusal),
            None if number > 0 || !topics.is_empty() => {
                Redo::Atomic(Box::new((to.into(), conditions.cloned())))
            }
            None => Redo::Whole(None),
        };
        let unguarded = stale.and(conditions).map(Conditions::without_guards);
        let tagging = match unguarded.as_ref().or(conditions).map(|it| self.resolve(it, to, &shards, data)) {
            None => None,
            Some(Ok(tagging)) => Some(Box::new(tagging)),
            Some(Err(error)) => return Ok(Pending::failed(error)),
        };
        let lane = self.view.layout.coordinator(writer, key, tagging.as_deref(), &shards);
        // A keyed append may be a repeat of one that happened, which only its lane can say.
        if key.is_none()
            && let Err(refusal) = self.check_disk(now, lane, &shards)
        {
            return Ok(self.refuse(sender, refusal));
        }
        let bytes = data.len() + tagging.as_deref().map_or(0, Tagging::bytes) + ATOMIC_OVERHEAD_BYTES;
        self.appends.budget.take_for_atomic(lane, &shards, bytes)?;
        let batch = Batch {
            body: Body::Atomic { shards, key, tagging, data: Bytes::copy_from_slice(data) },
            guarded_from: conditions.map_or_else(Vec::new, |it| it.anchors(self.view.origin)),
            guarded_commits: conditions.map_or_else(Vec::new, |it| it.unseen_commits(&self.view)),
            hearsay: Vec::from_iter(session.hearsay()),
            number,
            numbering: None,
            entries: 1,
            bytes,
            deadline: now + self.view.tuning.timeout,
            sessions: vec![(session.clone(), 0)],
            completion: Arc::default(),
            redo,
            placing,
            is_synchronous: session.pace().record_append(Some(now)),
        };
        let pending = Pending::new(&batch.completion, 0);
        self.appends.lane_writer(writer, lane).expect("the writer is open").atomics.waiting.push_back(batch);
        self.appends.mark_dirty(writer, lane);
        Ok(pending)
    }

    pub(crate) fn first_lane(&self, to: &[Destination]) -> Lane {
        to.first().map_or(Lane(0), |first| self.view.layout.lane_of(first.shard))
    }

    fn placing_of(&self, to: &[Destination]) -> Placing {
        let topics = &self.view.topics;
        let raised = to.iter().filter(|it| topics.raised(it.shard).is_some());
        let first_shards =
            BTreeSet::from_iter(raised.map(|it| (topics.place(*it), topics.place_as_of(*it, Epoch(0)))));
        let keys = (!first_shards.is_empty()).then(|| {
            let keys = BTreeSet::from_iter(to.iter().filter_map(|it| it.shard.topic().zip(it.hash)));
            checksum64(&keys.to_bytes())
        });
        Placing {
            first_shards: Vec::from_iter(first_shards),
            keys,
            fence: topics.placing_fence(),
            added_lanes: self.view.layout.added_lanes(),
            ..Placing::default()
        }
    }

    fn resolve(
        &self,
        conditions: &Conditions,
        to: &[Destination],
        shards: &[Shard],
        data: &[u8],
    ) -> Result<Tagging, AppendError> {
        let conditions = conditions.with_keys_placed(&self.view);
        let resolved = conditions
            .check_raised(&self.view.topics, to, shards, data)
            .and_then(|()| conditions.check_names_are_keys(&self.view.topics, to))
            .and_then(|()| conditions.resolve(self.view.cluster.id, self.view.origin, shards));
        let tagging = resolved.map_err(|mistake| AppendError::Refused(Refused::BadConditions(mistake)))?;
        tagging.check(shards)?;
        Ok(tagging)
    }

    #[inline]
    pub(super) fn check_entry(&self, shard: Shard, data: &[u8]) -> Result<(), Refusal> {
        self.view.layout.check_entry(shard, data)?;
        if self.view.topics.is_deleted(shard) {
            return Err(Refusal::TopicDeleted);
        }
        if self.appends.grants.may_append(shard) { Ok(()) } else { Err(Refusal::Forbidden) }
    }

    fn check_disk(&mut self, now: Time, lane: Lane, shards: &[Shard]) -> Result<(), Refusal> {
        let is_paused = now < self.appends.budget.lane(lane).disk_full_until
            && !matches!(shards, [shard] if self.view.topics.is_control(*shard));
        if is_paused { Err(Refusal::DiskFull) } else { Ok(()) }
    }

    /// What a named writer has already queued came before this, and so goes ahead.
    fn refuse(&mut self, sender: Sender, refusal: impl Into<AppendError>) -> Pending {
        if sender.writer != self.appends.own {
            let stop = |writer: &mut WriterCore| writer.stopped = Some(Refusal::Interrupted);
            self.appends.writers.entry(sender.writer).and_modify(stop);
        }
        Pending::failed(refusal)
    }
}

fn destinations(shards: &[impl Into<Destination> + Copy]) -> Destinations {
    shards.iter().map(|&it| it.into()).collect()
}

#[inline]
pub(super) fn keyed_topics(to: &[Destination]) -> impl Iterator<Item = TopicId> {
    to.iter().filter_map(|it| it.hash.and(it.shard.topic()))
}
