//! The client's [subscriptions](sennit_wire::Subscribe), which all of its cursors share once they have caught up.
//!
//! Each stream comes from one node, as a *feed*. A cursor that joins it is a *member*. From some record on, the chunks of
//! its shards gather here, and it takes them as one page through the feed's latest record. Its reader is woken only by
//! entries, or by an update that it has asked to watch for.
//!
//! Whatever goes wrong, the members concerned are dropped, and read for themselves until they join again. See journal/301.

mod session;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use sennit_wire::{
    Admissions, FanOut, Fragments, Index, Lane, Malformed, NodeId, Page, Position, QuietLane, Request,
    Selection, Stamp, Stream, StreamUpdate, SubscriptionChange, Time, Update, chunks, saved_bytes_of,
    watermark,
};

use self::session::Session;
use super::ids::{CallId, Mailbox, rank};
use super::view::{Reach, View};

pub struct Subscriptions {
    sessions: BTreeMap<NodeId, Session>,
    last_id: u64,
    feeds: FxHashMap<Stream, Feed>,
    members: FxHashMap<CallId, Member>,
    pub admissions: Admissions,
    /// It prefers each lane's head, which is the first to know of a commit, until a node says that it is crowded.
    is_spread: bool,
    seed: u64,
    /// The readers to wake.
    pub woken: Vec<Mailbox>,
    /// How many members have been dropped because too much had gathered for them.
    pub overruns: u64,
}

struct Feed {
    node: NodeId,
    wanted: FanOut<CallId>,
    members: usize,
    /// The serial of the request that last added shards, until an update shows that the node has them.
    unconfirmed: Option<u64>,
    /// The members that wait for such a request, each with its serial.
    joining: Vec<(u64, CallId)>,
    /// Without its fragments.
    latest: StreamUpdate,
    /// How far a local stream has gone since then, with nothing for the client.
    quiet: Option<QuietLane>,
}

/// What a member's feed has for its cursor.
#[derive(Default)]
pub struct News {
    /// With who sent it. A member's first may repeat entries that its cursor has.
    pub page: Option<(NodeId, Page)>,
    /// When the first of its entries came.
    pub arrived: Time,
    /// A later watermark, with no entry before it. For a local stream it comes with its record, and otherwise with zero.
    pub quiet_through: Option<(Index, Stamp)>,
}

struct Member {
    mailbox: Mailbox,
    stream: Stream,
    selection: Selection,
    limit_bytes: usize,
    /// The record after which its chunks have gathered, and the watermark there.
    after: Option<(Index, Stamp)>,
    gathered: Fragments,
    gathered_since: Time,
    /// Its cursor has taken news, and so is at or before one of the feed's own records.
    has_taken: bool,
}

/// How a cursor stands to its feed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Dropped,
    /// The node has yet to take its shards on.
    Unconfirmed,
    /// It must read for itself as far as this watermark.
    Behind(Stamp),
    /// The feed has all that it lacks.
    Covered,
}

/// How many admissions are kept for readers that are a little behind.
const KEPT_ADMISSIONS: usize = 32;

impl Subscriptions {
    pub fn new(seed: u64) -> Self {
        Self {
            sessions: BTreeMap::new(),
            last_id: 0,
            feeds: FxHashMap::default(),
            members: FxHashMap::default(),
            admissions: Admissions::default(),
            is_spread: false,
            seed,
            woken: Vec::new(),
            overruns: 0,
        }
    }

    fn choose_node(&self, lane: Lane, view: &View) -> Option<NodeId> {
        let mut connected =
            view.replicas(lane).iter().copied().filter(|node| view.reach(*node) == Reach::Connected);
        if self.is_spread { connected.min_by_key(|node| rank(self.seed, *node)) } else { connected.next() }
    }

    /// Makes a cursor a member, unless no replica is connected. It is dropped if more than `limit_bytes` gather for it.
    pub fn join(
        &mut self,
        now: Time,
        (mailbox, call): (Mailbox, CallId),
        stream: Stream,
        selection: Selection,
        limit_bytes: usize,
        view: &View,
    ) {
        let present = self.feeds.get(&stream).map(|feed| feed.node);
        let Some(node) = present.or_else(|| self.choose_node(stream.lane, view)) else { return };
        let session = self.sessions.entry(node).or_insert_with(|| {
            self.last_id += 1;
            Session::new(now, self.last_id)
        });
        session.feeds += usize::from(present.is_none());
        let feed = self.feeds.entry(stream).or_insert_with(|| Feed {
            node,
            wanted: FanOut::default(),
            members: 0,
            unconfirmed: None,
            joining: Vec::new(),
            latest: StreamUpdate::default(),
            quiet: None,
        });
        feed.members += 1;
        let new = feed.wanted.add(call, &selection);
        if new != Selection::NONE {
            feed.unconfirmed = Some(session.change(stream, SubscriptionChange::Add(new)));
        }
        feed.joining.extend(feed.unconfirmed.map(|serial| (serial, call)));
        let (after, gathered) = (feed.unconfirmed.is_none().then(|| feed.place()), Fragments::default());
        self.members.insert(
            call,
            Member {
                mailbox,
                stream,
                selection,
                limit_bytes,
                after,
                gathered,
                gathered_since: now,
                has_taken: false,
            },
        );
    }

    pub fn leave(&mut self, call: CallId) {
        let Some(Member { stream, selection, .. }) = self.members.remove(&call) else { return };
        let feed = self.feeds.get_mut(&stream).expect("a member has a feed");
        feed.members -= 1;
        if feed.members == 0 {
            return self.end_feed(stream);
        }
        feed.joining.retain(|(_, joining)| *joining != call);
        let unwanted = feed.wanted.remove(call, &selection);
        if unwanted != Selection::NONE {
            let session = self.sessions.get_mut(&feed.node).expect("a feed has a session");
            session.change(stream, SubscriptionChange::Remove(unwanted));
        }
    }

    fn end_feed(&mut self, stream: Stream) {
        let Some(feed) = self.feeds.remove(&stream) else { return };
        if feed.members > 0 {
            let dropped = self.members.extract_if(|_, member| member.stream == stream);
            self.woken.extend(dropped.map(|(_, member)| member.mailbox));
        }
        let session = self.sessions.get_mut(&feed.node).expect("a feed has a session");
        session.feeds -= 1;
        session.change(stream, SubscriptionChange::End);
    }

    fn end_feeds(&mut self, is_over: impl Fn(&Self, Stream, &Feed) -> bool) {
        let over = self.feeds.iter().filter(|(stream, feed)| is_over(self, **stream, feed));
        for stream in Vec::from_iter(over.map(|(stream, _)| *stream)) {
            self.end_feed(stream);
        }
        // The region may come back with another history.
        self.admissions = Admissions::default();
    }

    /// The lane's replicas have changed. A node that can no longer serve a stream says so itself.
    pub fn reroute(&mut self, lane: Lane, view: &View) {
        let node = self.choose_node(lane, view);
        self.end_feeds(|_, stream, feed| stream.lane == lane && Some(feed.node) != node);
    }

    /// The node no longer has this client's subscription.
    pub fn forget(&mut self, node: NodeId) {
        self.end_feeds(|_, _, feed| feed.node == node);
        self.woken.extend(self.sessions.remove(&node).into_iter().flat_map(|session| session.waiting));
    }

    /// Replaces a subscription that has lost a message with an empty one.
    fn begin_again(&mut self, now: Time, node: NodeId, view: &mut View) {
        self.forget(node);
        self.last_id += 1;
        self.sessions.insert(node, Session::new(now, self.last_id));
        self.send(now, node, 0, view);
    }

    /// `seen` is the last record that the cursor has.
    pub fn standing(&self, call: CallId, seen: Position) -> Standing {
        let Some(member) = self.members.get(&call) else { return Standing::Dropped };
        // Records of one generation are one head's, so the cursor's and the feed's are then of one history.
        let is_same_history =
            || self.feeds[&member.stream].latest.through.position.generation == seen.generation;
        match member.after {
            _ if member.has_taken => Standing::Covered,
            None => Standing::Unconfirmed,
            Some((index, _)) if index <= seen.index && is_same_history() => Standing::Covered,
            Some((_, watermark)) => Standing::Behind(watermark),
        }
    }

    /// For a covered member, whose cursor has this record and this watermark.
    pub fn take_news(&mut self, call: CallId, seen: Position, watermark: Stamp) -> News {
        let Some(member) = self.members.get_mut(&call) else { return News::default() };
        let feed = &self.feeds[&member.stream];
        if !member.has_taken && feed.latest.through.position.generation != seen.generation {
            return News::default();
        }
        let quiet_through = match feed.quiet {
            Some(QuietLane { index, clock, .. }) => (index, clock),
            None => (0, self.sessions[&feed.node].implied_watermark(member.stream)),
        };
        let quiet_through = Some(quiet_through).filter(|(_, implied)| *implied > watermark);
        let page = member.take_page(&feed.latest, seen).map(|page| (feed.node, page));
        member.has_taken |= page.is_some() || quiet_through.is_some();
        News { page, arrived: member.gathered_since, quiet_through }
    }

    /// Has the stream's node send updates even without entries, and wakes the reader at the next. Returns until when
    /// it will, and how long it leaves between them.
    pub fn watch(
        &mut self,
        now: Time,
        mailbox: Mailbox,
        stream: Stream,
        view: &mut View,
    ) -> Option<(Time, Duration)> {
        let node = self.feeds.get(&stream)?.node;
        let session = self.sessions.get_mut(&node)?;
        if session.waiting.last() != Some(&mailbox) {
            session.waiting.push(mailbox);
        }
        let watch_ms = session.extend_watch(now);
        let terms = (session.watch_ends(), session.spacing);
        if let Some(watch_ms) = watch_ms {
            self.send(now, node, watch_ms, view);
        }
        Some(terms)
    }

    fn send(&mut self, now: Time, node: NodeId, watch_ms: u16, view: &mut View) {
        let session = self.sessions.get_mut(&node).expect("it has a session");
        view.outbox.push_back((
            node,
            Request::Subscribe(Box::new(session.request(now, watch_ms, self.members.len()))),
        ));
    }

    pub fn handle_unsubscribed(&mut self, now: Time, node: NodeId, id: u64, view: &mut View) {
        if self.sessions.get(&node).is_some_and(|session| session.id == id) {
            self.begin_again(now, node, view);
        }
    }

    pub fn handle_update(&mut self, now: Time, node: NodeId, update: Update, view: &mut View) {
        let Some(session) = self.sessions.get_mut(&node) else { return };
        if update.id != session.id || update.number <= session.updates {
            return;
        } else if update.number > session.updates + 1 {
            return self.begin_again(now, node, view);
        }
        session.record_update(now, &update);
        self.woken.append(&mut session.waiting);
        for stream in update.ended {
            if self.feeds.get(&stream).is_some_and(|feed| feed.node == node) {
                self.end_feed(stream);
            }
        }
        for (stream, selection) in update.overrun {
            let feed = self.feeds.get(&stream).filter(|feed| feed.node == node);
            for call in feed.map(|feed| feed.wanted.naming(&selection)).unwrap_or_default() {
                self.woken.extend(self.members.get(&call).map(|member| member.mailbox));
                self.overruns += 1;
                self.leave(call);
            }
        }
        for part in update.streams {
            if self.hand_out(now, node, update.applied, part, view).is_err() {
                return self.begin_again(now, node, view);
            }
        }
        for quiet in update.quiet {
            let feed = self.feeds.get_mut(&Stream { lane: quiet.lane, origin: view.origin });
            feed.into_iter().filter(|feed| feed.node == node).for_each(|feed| feed.quiet = Some(quiet));
        }
        if let Some(admissions) = update.admissions {
            view.see_origins(admissions.deps());
            self.admissions.extend(admissions);
            self.admissions.keep_last(KEPT_ADMISSIONS);
        }
        if update.is_crowded && !self.is_spread {
            self.is_spread = true;
            self.end_feeds(|this, stream, feed| this.choose_node(stream.lane, view) != Some(feed.node));
        }
    }

    fn hand_out(
        &mut self,
        now: Time,
        node: NodeId,
        applied: u64,
        mut part: StreamUpdate,
        view: &mut View,
    ) -> Result<(), Malformed> {
        // Even if nobody wants the stream now, its clock, fence and dependencies stand for those of the quiet ones.
        view.see_read(part.stream, &part.through, part.signature);
        let Some(feed) = self.feeds.get_mut(&part.stream).filter(|feed| feed.node == node) else {
            return Ok(());
        };
        let (mut overrun, arrived) = (Vec::new(), view.arrival(now));
        let mut give = |call: CallId, fragment: &Bytes, range: Range<usize>| {
            let Some(member) = self.members.get_mut(&call).filter(|member| member.after.is_some()) else {
                return;
            };
            if member.gathered.plain_bytes() > member.limit_bytes {
                return overrun.push(call);
            } else if member.gathered.plain_bytes() == 0 {
                member.gathered_since = arrived;
                if self.woken.last() != Some(&member.mailbox) {
                    self.woken.push(member.mailbox);
                }
            }
            let saved_bytes = if part.saved_bytes > 0 { saved_bytes_of(&fragment[range.clone()]) } else { 0 };
            member.gathered.add(fragment, range, saved_bytes);
        };
        for fragment in std::mem::take(&mut part.fragments) {
            // A cursor leaves out what it did not ask for.
            feed.wanted.of_all().iter().for_each(|call| give(*call, &fragment, 0..fragment.len()));
            let (mut end, mut checked) = (0, Ok(()));
            let whole = chunks(&fragment).map_while(|chunk| chunk.map_err(|fault| checked = Err(fault)).ok());
            let ranges = whole.map(|chunk| {
                end += chunk.bytes.len();
                (chunk.shard, end - chunk.bytes.len()..end)
            });
            feed.wanted.deal(ranges, |call, stretch| give(call, &fragment, stretch.range));
            checked?;
        }
        (feed.latest, feed.quiet) = (part, None);
        feed.unconfirmed = feed.unconfirmed.filter(|serial| *serial > applied);
        let place = feed.place();
        for (_, call) in feed.joining.extract_if(.., |(serial, _)| *serial <= applied) {
            if let Some(member) = self.members.get_mut(&call) {
                member.after = Some(place);
                self.woken.push(member.mailbox);
            }
        }
        self.overruns += overrun.len() as u64;
        overrun.into_iter().for_each(|call| self.leave(call));
        Ok(())
    }

    /// The node has updates, and is holding them back for a quota.
    pub fn handle_throttled(&mut self, now: Time, node: NodeId) {
        self.sessions.entry(node).and_modify(|session| session.record_heard(now));
    }

    pub fn advance(&mut self, now: Time, view: &mut View) {
        if now < self.wake_at(view) {
            return;
        }
        for node in Vec::from_iter(self.sessions.keys().copied()) {
            if now >= self.sessions[&node].fails_at(timeout(view)) {
                self.begin_again(now, node, view);
            } else if now >= self.sessions[&node].request_at() {
                self.send(now, node, 0, view);
            }
        }
    }

    pub fn wake_at(&self, view: &View) -> Time {
        let due = |session: &Session| session.request_at().min(session.fails_at(timeout(view)));
        self.sessions.values().map(due).min().unwrap_or(Time::NEVER)
    }
}

/// A reader that needs an update gives up sooner, by itself.
fn timeout(view: &View) -> Duration {
    2 * view.tuning.resend_after
}

impl Member {
    fn take_page(&mut self, latest: &StreamUpdate, seen: Position) -> Option<Page> {
        let StreamUpdate { through, open_reservations, signature, .. } = latest;
        if through.position.index <= seen.index {
            // Its reader is woken only by the first chunk to gather.
            if self.gathered.plain_bytes() > 0 {
                self.gathered = Fragments::default();
            }
            return None;
        }
        let open = open_reservations.iter().filter(|reservation| self.selection.contains(reservation.shard));
        let open_reservations = open.copied().collect();
        let (fragments, saved_bytes) = self.gathered.take();
        Some(Page {
            from: seen.index + 1,
            through: *through,
            open_reservations,
            signature: signature.filter(|_| !fragments.is_empty()),
            fragments,
            saved_bytes,
            at_end: true,
            ..Page::default()
        })
    }
}

impl Feed {
    fn place(&self) -> (Index, Stamp) {
        let StreamUpdate { through, open_reservations, .. } = &self.latest;
        (through.position.index, watermark(through.clock, open_reservations.iter().copied()))
    }
}
