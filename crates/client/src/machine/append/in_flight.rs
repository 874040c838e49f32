//! One sequence of one writer to one lane: serials, retries and deadlines.
//!
//! ```text
//!  first                        first + sent.len()
//!    │ sent: ▣ ▢ ▣ ▣ ▢ ▣          │ waiting: ▣ ▣ ▣          ▢ answered out of order
//! ```
//!
//! An append gets its serial and its `after` when it is first sent. One that never was has used no
//! serial, and can be failed for certain.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sennit_wire::{
    Anchor, Append, AppendId, Body, Epoch, Lane, NodeId, Numbering, Placing, Request, RunOffset, Sequence,
    SignedCommit, Stamp, Time, WRITER_WINDOW, WriterId,
};

use super::congestion_window::CongestionWindow;
use super::key::UNDATED;
use super::pending::Completion;
use super::redo::Redo;
use super::withdrawal::{Attendance, attendance};
use crate::machine::cadence::Hold;
use crate::machine::session::Hearsay;
use crate::machine::view::{SHORT_WAIT, View};
use crate::machine::{SessionState, Tuning};

/// The most appends in flight, however small they are.
const MAX_IN_FLIGHT: usize = 1024;

/// Under load, an atomic append is in flight about this many times as long as a batch. See journal/490.
const ATOMIC_ROUND_TRIPS: usize = 4;

/// Slow answers put a resend off by no more than this. The congestion that slowed them may be long over.
const MAX_LATENCY_WAIT: Duration = Duration::from_secs(2);

/// A node that lags by this much is not helped enough by larger batches, and windows are cut. A shorter lag may come from a
/// busy host, and to cut them then would slow atomic appends for nothing.
const OVERLOADED_LAG: Duration = Duration::from_millis(30);

/// An atomic append waits out the lag at each of its steps. So their windows are first scaled to what would queue this long.
const BEARABLE_LAG: Duration = Duration::from_millis(50);

/// A batch or an atomic append, whole and ready to go.
pub struct Batch {
    pub body: Body,
    /// Where its guards' bookmark is. It is sent only while the region is known to have that history.
    pub guarded_from: Vec<(Stamp, Anchor)>,
    /// That bookmark's signed positions in this region.
    pub guarded_commits: Vec<SignedCommit>,
    /// What its sessions had when they submitted their entries.
    pub hearsay: Vec<Hearsay>,
    pub number: u64,
    pub numbering: Option<Box<Numbering>>,
    pub entries: u32,
    /// The room that it takes.
    pub bytes: usize,
    pub deadline: Time,
    /// The sessions that submitted its entries. Each comes with the index of the last of its consecutive entries.
    pub sessions: Vec<(SessionState, u32)>,
    pub completion: Arc<Completion>,
    pub redo: Redo,
    /// An atomic append's fence is set when it is queued, and a batch's when it is first sent.
    pub placing: Placing,
    /// All of its entries are from [synchronous callers](super::pace).
    pub is_synchronous: bool,
}

impl Batch {
    /// Otherwise it must be [withdrawn](super::withdrawal).
    fn is_awaited(&self, now: Time, view: &View) -> bool {
        self.sessions.iter().all(|(it, _)| attendance(now, it, self.deadline, view) == Attendance::Waiting)
    }

    /// Whether its guards count from a place in the region's history. None until the region has said.
    fn is_anchored(&self, view: &mut View) -> Option<bool> {
        self.guarded_from
            .iter()
            .try_fold(true, |all, (place, anchor)| Some(all && view.has_history_of(*place, *anchor)?))
    }
}

struct SentBatch {
    batch: Batch,
    after: Stamp,
    /// When it was sent, unless it has been sent again.
    once_at: Option<Time>,
}

/// How the head is taking what has been sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reception {
    Open,
    /// It may have dropped some, so no answer puts the resend off.
    TurnedAway,
    /// Only the oldest has been sent again, since a head that is overloaded would drop the rest once more. They follow
    /// the next answer, or a wait in which the head has turned nothing away.
    Probed,
}

pub struct InFlight {
    writer: WriterId,
    lane: Lane,
    sequence: Sequence,
    first: u64,
    /// The front is always unanswered.
    sent: VecDeque<Option<SentBatch>>,
    in_flight: usize,
    in_flight_bytes: usize,
    congestion_window: CongestionWindow,
    /// So much of the cost in flight does not count against the congestion window.
    exempt_cost: usize,
    pub waiting: VecDeque<Batch>,
    /// The serial of a named writer's failed batch. It is never confirmed, or the lane would take later batches past
    /// the gap.
    stuck_at: Option<u64>,
    resend_at: Time,
    /// How long recent answers took. Repeating sooner would only add to an overload.
    latency: Duration,
    /// Resends since the front last moved.
    resends: u32,
    reception: Reception,
    /// Renewed whenever the head says that it is crowded.
    pub hold: Hold,
    /// As in [`Placing`], for all that it sends until it has been emptied and replayed.
    pub follows_refused: bool,
    /// The fence that its batches name. None of them was placed as of an earlier one.
    pub fence: Epoch,
    /// The same for the layout that chose their lane, as in [`Placing`].
    pub added_lanes: u16,
    /// Those that the lane has refused, and that will be placed again, by their serials.
    pub refused: BTreeMap<u64, Batch>,
}

impl InFlight {
    pub fn new(writer: WriterId, lane: Lane, sequence: Sequence, view: &View) -> Self {
        Self {
            writer,
            lane,
            sequence,
            first: 0,
            sent: VecDeque::new(),
            in_flight: 0,
            in_flight_bytes: 0,
            congestion_window: CongestionWindow::default(),
            exempt_cost: 0,
            waiting: VecDeque::new(),
            stuck_at: None,
            resend_at: Time::NEVER,
            latency: Duration::ZERO,
            resends: 0,
            reception: Reception::Open,
            hold: Hold::default(),
            follows_refused: false,
            fence: view.topics.news.fence,
            added_lanes: view.layout.added_lanes(),
            refused: BTreeMap::new(),
        }
    }

    pub fn writer(&self) -> WriterId {
        self.writer
    }

    /// For atomic appends, if a few old ones keep the window shut. It goes on under another id, and returns those to be
    /// finished under this one (BUG-3307). A named writer has only one id.
    pub fn leave_stragglers(&mut self, view: &mut View) -> Option<Self> {
        if (self.sent.len() as u64) < WRITER_WINDOW || self.waiting.is_empty() || self.writer.incarnation != 0
        {
            return None;
        }
        let mut next = Self::new(self.writer.alias(view.random.u64(..)), self.lane, self.sequence, view);
        (next.waiting, next.latency) = (std::mem::take(&mut self.waiting), self.latency);
        Some(std::mem::replace(self, next))
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn batch_limit_bytes(&self) -> usize {
        self.congestion_window.batch_limit_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && self.waiting.is_empty()
    }

    /// Whether it sends nothing new until its batches have been [placed again](super::placing).
    pub fn is_paused(&self, view: &View) -> bool {
        self.sequence == Sequence::Batches
            && (self.follows_refused
                || Some(self.fence) < view.topics.placing_fence()
                || self.added_lanes != view.layout.added_lanes())
    }

    /// Whether a batch added now would go at once, given a head to send it to.
    pub fn is_clear(&self) -> bool {
        self.waiting.is_empty() && self.has_serial()
    }

    fn has_serial(&self) -> bool {
        // After a dropped batch, new ones would only fall into the gap.
        (self.reception == Reception::Open || self.sequence == Sequence::Atomics)
            && (self.sent.len() as u64) < WRITER_WINDOW
            && self.in_flight < MAX_IN_FLIGHT
            && self.congestion_window.has_room(self.cost_in_flight(), self.in_flight_bytes)
    }

    fn cost_in_flight(&self) -> usize {
        self.sequence.cost(self.in_flight, self.in_flight_bytes).saturating_sub(self.exempt_cost)
    }

    /// Lets atomic appends take as much of a crowded lane's work as the writer's batches get. Two independent windows
    /// would share it in inverse proportion to their round trips, and atomic appends would queue here for seconds.
    pub fn keep_pace_with(&mut self, batches: &Self) {
        self.exempt_cost = ATOMIC_ROUND_TRIPS * batches.in_flight_bytes;
    }

    /// Sends again what is due, and then sends what is waiting.
    pub fn transmit(&mut self, now: Time, head: Option<NodeId>, view: &mut View) {
        let Some(head) = head else {
            // New routes or a new connection will ask for a resend.
            self.resend_at = Time::NEVER;
            return;
        };
        if now >= self.resend_at {
            self.retransmit(now, head, view);
        }
        while self.has_serial()
            && !self.is_paused(view)
            && let Some(mut batch) = self.waiting.pop_front_if(|next| next.is_anchored(view) == Some(true))
        {
            let mut after = view.after;
            if let Body::Atomic { key: Some(key), .. } | Body::Keyed(key, _) | Body::Claim(key, _) =
                &mut batch.body
            {
                if key.since == UNDATED {
                    key.since = view.after;
                }
                // Every attempt is stamped above the key's date, even from a client that is behind it.
                after = after.max(key.since);
            }
            if self.sent.is_empty() {
                self.resend_at = now + self.resend_delay(0, view);
            }
            if self.sequence == Sequence::Batches {
                batch.placing.fence = view.topics.placing_fence().and(Some(self.fence));
                batch.placing.added_lanes = self.added_lanes;
            }
            batch.placing.is_only_for_repeat = matches!(batch.redo, Redo::Never(_));
            self.in_flight_bytes += batch.bytes;
            self.sent.push_back(Some(SentBatch { batch, after, once_at: Some(now) }));
            self.in_flight += 1;
            self.send(now, self.sent.len() - 1, head, view);
        }
    }

    fn retransmit(&mut self, now: Time, head: NodeId, view: &mut View) {
        let is_probe = self.reception == Reception::TurnedAway && self.in_flight > 1;
        let count = if is_probe { 1 } else { self.sent.len() };
        view.signed_commits.resend(head);
        (0..count).for_each(|place| self.send(now, place, head, view));
        self.sent.range_mut(..count).flatten().for_each(|sent| sent.once_at = None);
        self.resends += 1;
        self.reception = if is_probe { Reception::Probed } else { Reception::Open };
        self.resend_at = now
            + match self.sequence {
                // The oldest may be waiting for a dead lane, and must not hold up those that touch others.
                Sequence::Atomics if is_probe => (2 * self.retry_delay(view)).min(MAX_LATENCY_WAIT),
                _ => self.resend_delay(self.resends.min(3), view),
            };
    }

    /// How long to wait after a `Retry`.
    fn retry_delay(&self, view: &mut View) -> Duration {
        view.backoff(SHORT_WAIT, self.resends.min(5)).max(self.latency)
    }

    /// How long to wait for an answer before sending again.
    fn resend_delay(&self, doublings: u32, view: &mut View) -> Duration {
        let for_latency = (3 * self.latency).min(MAX_LATENCY_WAIT / (1 << doublings));
        view.backoff(view.tuning.resend_after.max(for_latency), doublings)
    }

    fn send(&mut self, now: Time, place: usize, head: NodeId, view: &mut View) {
        let Some(SentBatch { batch, after, .. }) = &mut self.sent[place] else { return };
        if !batch.is_awaited(now, view) {
            match self.sequence {
                Sequence::Batches => self.follows_refused = true,
                Sequence::Atomics => batch.placing.is_only_for_repeat = true,
            }
        }
        if batch.is_anchored(view) != Some(true) {
            return;
        }
        let mut seen = view.signed_commits.take_unsent(head);
        seen.extend(batch.hearsay.iter().flat_map(Hearsay::commits));
        seen.extend(&batch.guarded_commits);
        let append = Append {
            lane: self.lane,
            id: AppendId { writer: self.writer, sequence: self.sequence, serial: self.first + place as u64 },
            confirmed: self.stuck_at.map_or(self.first, |stuck| stuck.min(self.first)),
            after: *after,
            number: batch.number,
            controller_epoch: view.routes.version.0,
            numbering: batch.numbering.clone(),
            body: batch.body.clone(),
            seen,
            placing: Placing { follows_refused: self.follows_refused, ..batch.placing.clone() },
            is_synchronous: batch.is_synchronous,
        };
        view.outbox.push_back((head, Request::Append(append)));
    }

    fn unanswered(&self, serial: u64) -> Option<&SentBatch> {
        self.sent.get(usize::try_from(serial.checked_sub(self.first)?).ok()?)?.as_ref()
    }

    pub fn handle_run_offset(&self, serial: u64, offset: RunOffset, view: &View) {
        if let Some(sent) = self.unanswered(serial)
            && let Body::Run(run, _) = &sent.batch.body
        {
            sent.batch.completion.run_offset.get_or_init(|| Box::new((offset, view.first_offset(run.shard))));
        }
    }

    pub fn sent_at(&self, serial: u64) -> Option<Time> {
        self.unanswered(serial)?.once_at
    }

    /// Stops sending `serial`, and returns its batch unless it was complete before.
    pub fn complete(&mut self, now: Time, serial: u64, succeeded: bool, view: &mut View) -> Option<Batch> {
        let place = usize::try_from(serial.checked_sub(self.first)?).ok()?;
        let SentBatch { batch, once_at, .. } = self.sent.get_mut(place)?.take()?;
        if let Some(sent_at) = once_at.filter(|_| succeeded) {
            self.latency = (now - sent_at).max(self.latency * 7 / 8);
            self.congestion_window.handle_acknowledged(
                now,
                serial,
                self.sequence.cost(1, batch.bytes),
                batch.bytes,
            );
        }
        self.in_flight -= 1;
        self.in_flight_bytes -= batch.bytes;
        if !succeeded && self.writer.incarnation != 0 && self.sequence == Sequence::Batches {
            self.stuck_at = Some(self.stuck_at.map_or(serial, |stuck| stuck.min(serial)));
        }
        while let Some(None) = self.sent.front() {
            self.sent.pop_front();
            self.first += 1;
        }
        if self.sent.is_empty() {
            (self.resend_at, self.resends, self.reception) = (Time::NEVER, 0, Reception::Open);
        } else if self.reception == Reception::Probed {
            (self.resend_at, self.resends) = (now, 0);
        } else if place == 0 && succeeded {
            // Only the front counts as progress: later answers must not hide that its own was lost.
            self.resends = 0;
            if self.reception == Reception::Open && self.resend_at > now {
                self.resend_at = now + self.resend_delay(0, view);
            }
        }
        Some(batch)
    }

    /// Stops sending all that comes after `serial`, and returns those batches.
    pub fn abandon_after(&mut self, now: Time, serial: u64, view: &mut View) -> Vec<Batch> {
        let later = serial + 1..self.next_serial();
        later.filter_map(|serial| self.complete(now, serial, false, view)).collect()
    }

    /// The next batch to be sent, if its guards' bookmark is from a history that the region has lost.
    pub fn pop_unanchored(&mut self, view: &mut View) -> Option<Batch> {
        self.waiting.pop_front_if(|next| view.has_pong && next.is_anchored(view) == Some(false))
    }

    /// The oldest batch if its time is up, and whether it was ever sent.
    pub fn pop_expired(&mut self, now: Time, view: &mut View) -> Option<(Batch, bool)> {
        if let Some(oldest) = self.refused.first_entry().filter(|it| it.get().deadline <= now) {
            Some((oldest.remove(), false))
        } else if now < self.deadline() {
            None
        } else if self.sent.is_empty() {
            Some((self.waiting.pop_front()?, false))
        } else {
            Some((self.complete(now, self.first, false, view)?, true))
        }
    }

    /// Deadlines rise along the window, so the first is the earliest.
    fn deadline(&self) -> Time {
        let sent = self.sent.front().and_then(Option::as_ref).map(|sent| &sent.batch);
        sent.or(self.waiting.front()).map_or(Time::NEVER, |batch| batch.deadline)
    }

    /// Has everything unanswered sent again, because the lane has a new head or the connection to it is new.
    pub fn resend(&mut self, now: Time) {
        self.latency = Duration::ZERO;
        if !self.sent.is_empty() {
            (self.resend_at, self.resends, self.reception) = (now, 0, Reception::Open);
        }
    }

    /// Pauses sending, because the head answered `Retry`.
    pub fn back_off(&mut self, now: Time, view: &mut View) {
        if !self.sent.is_empty() {
            self.resend_at = self.resend_at.min(now + self.retry_delay(view));
            self.reception = Reception::TurnedAway;
        }
    }

    pub fn handle_crowded(&mut self, now: Time, serial: u64) {
        self.hold.renew(now);
        self.congestion_window.handle_crowded(serial, self.next_serial(), self.cost_in_flight());
    }

    pub fn handle_lag(&mut self, serial: u64, lag: Duration) {
        // An append that was sent twice gives no round trip, and in an overload they all may be.
        self.latency = self.latency.max(lag);
        if lag < OVERLOADED_LAG || self.unanswered(serial).is_none() {
            return;
        }
        let (next_serial, cost) = (self.next_serial(), self.cost_in_flight());
        match self.sequence {
            // A smaller window means smaller batches, so it falls more slowly.
            Sequence::Batches => self.congestion_window.handle_crowded(serial, next_serial, cost),
            Sequence::Atomics => {
                let bearable = (cost as f64 * BEARABLE_LAG.div_duration_f64(lag)) as usize;
                self.congestion_window.handle_overloaded(serial, next_serial, bearable)
            }
        }
    }

    /// The head is holding back all from `serial` on, so their time begins again. That of earlier ones runs on.
    pub fn handle_throttled(&mut self, now: Time, serial: u64, tuning: &Tuning) {
        let place = usize::try_from(serial.saturating_sub(self.first)).unwrap_or(usize::MAX);
        let sent = self.sent.iter_mut().skip(place).flatten().map(|it| &mut it.batch);
        for batch in sent.chain(&mut self.waiting).chain(self.refused.values_mut()) {
            batch.deadline = now + tuning.timeout;
        }
        if place == 0 && self.resend_at > now && self.reception != Reception::TurnedAway {
            self.resend_at = self.resend_at.max(now + tuning.resend_after);
        }
    }

    fn next_serial(&self) -> u64 {
        self.first + self.sent.len() as u64
    }

    pub fn wake_at(&self) -> Time {
        let refused_at = self.refused.values().next().map_or(Time::NEVER, |batch| batch.deadline);
        self.resend_at.min(self.deadline()).min(refused_at)
    }
}
