//! Calls: requests other than appends, routed and repeated until they are answered.
//!
//! Each call belongs to a mailbox, which stands for one operation or reader. An answer stays with its
//! call until the owner comes for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit_wire::{
    Anchor, Lane, Layout, NodeId, Outage, ReadAnswer, ReadId, Refusal, Request, Response, Selection, Stamp,
    Time,
};

use super::TRIM_LEASE;
use super::ids::rank;
pub use super::ids::{CallId, Mailbox};
use super::read_stream::{AnswerFate, Answered, ReadStream};
use super::shared_ends::{Flight, SharedEnds};
use super::subscriptions::Subscriptions;
use super::view::{Reach, SHORT_WAIT, View};

/// A replica answers a waiting read within about two seconds, with nothing if need be.
const WAITING_READ_TIMEOUT: Duration = Duration::from_secs(3);

/// A link may take a while to carry a page of this size.
const LARGE_PAGE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Head(Lane),
    Replica(Lane),
    Node(NodeId),
}

#[derive(Default)]
struct Owner {
    calls: BTreeSet<CallId>,
    alarm: Option<Time>,
    waker: Option<Waker>,
    has_mail: bool,
    /// When one of its reads last came nearer to the front of a queue.
    came_nearer: Time,
    /// When a node last said that a quota was holding back one of its pages.
    throttled: Time,
    /// When a question about cutoffs was last answered.
    cutoffs_came: Time,
}

impl Owner {
    fn wake(&mut self) -> Option<Waker> {
        self.has_mail = true;
        self.waker.take()
    }
}

struct Call {
    id: CallId,
    mailbox: Mailbox,
    target: Target,
    /// Absent once it is answered.
    request: Option<Request>,
    answer: Option<Response>,
    sent_to: Option<NodeId>,
    sent_at: Time,
    sends: u32,
    due: Time,
    /// That of its entry in [`Timers`].
    timer: Time,
    /// For a read whose next page is [delayed](ReadAnswer::Delayed): it is not repeated before this, however often it is renewed.
    patient_until: Time,
    /// The node that it was last sent to has turned it away, so no page for it is on its way.
    is_turned_away: bool,
    /// For a read: which replica to try, counted from the one that it prefers.
    turn: usize,
    /// It prefers the gateway, which is the first to have what is new, until a replica says that it is crowded.
    is_spread: bool,
    /// For a read of history: the nodes that were named as holding it, and have yet to fail. They come first.
    holders: Vec<NodeId>,
    read_stream: ReadStream,
    /// For an end: the lane whose undecided append it waits for.
    held_by: Option<Lane>,
    /// For cutoffs: until this time it is asked again, for as long as its answer is not taken.
    fresh_until: Time,
}

/// A large page that a node has lately sent, for the oldest read that it has.
#[derive(Clone, Copy)]
struct Delivery {
    asked: Time,
    arrived: Time,
}

pub struct Calls {
    owners: FxHashMap<Mailbox, Owner>,
    calls: BTreeMap<CallId, Box<Call>>,
    alarms: BTreeSet<(Time, Mailbox)>,
    deliveries: BTreeMap<NodeId, Delivery>,
    ends: SharedEnds,
    pub subscriptions: Subscriptions,
    timers: Timers,
    last_id: u64,
}

/// Each call has an entry that is no later than it is due. The entry of one that is answered stays until it is the first.
#[derive(Default)]
struct Timers(BinaryHeap<Reverse<(Time, CallId)>>);

impl Timers {
    fn set(&mut self, call: &mut Call) {
        if call.due < call.timer {
            call.timer = call.due;
            self.0.push(Reverse((call.due, call.id)));
        }
    }

    fn next(&self) -> Time {
        self.0.peek().map_or(Time::NEVER, |Reverse((time, _))| *time)
    }

    /// The calls that are due, oldest first.
    fn take_due(&mut self, now: Time, calls: &mut BTreeMap<CallId, Box<Call>>) -> Vec<CallId> {
        let mut due = Vec::new();
        while let Some(&Reverse((time, id))) = self.0.peek() {
            let call = calls.get_mut(&id).filter(|call| call.timer == time);
            if time > now && call.as_ref().is_some_and(|call| call.due == time) {
                break;
            }
            self.0.pop();
            let Some(call) = call else { continue };
            call.timer = Time::NEVER;
            if call.due <= now { due.push(id) } else { self.set(call) }
        }
        due.sort_unstable();
        due
    }
}

impl Call {
    fn send(&mut self, now: Time, view: &mut View) {
        self.send_renewing(now, view, None);
    }

    /// A read that goes to `holder` renews the one that is there. Otherwise it is a new one.
    fn send_renewing(&mut self, now: Time, view: &mut View, holder: Option<NodeId>) {
        let Some(request) = &mut self.request else { return self.read_stream.is_open = false };
        let connected = |node: &NodeId| view.reach(*node) == Reach::Connected;
        self.sent_to = match self.target {
            Target::Head(lane) => view.head(lane),
            Target::Node(node) => Some(node).filter(connected),
            Target::Replica(lane) => {
                let replicas = view.replicas(lane);
                let origin = if let Request::Read(read) = request { read.stream.origin } else { view.origin };
                let first = self.turn
                    + match self.is_spread {
                        true => self.mailbox.choose(replicas),
                        false => Layout::gateway(view.origin, origin, replicas.len()),
                    };
                let replicas = (0..replicas.len()).map(|step| replicas[(first + step) % replicas.len()]);
                self.holders.iter().copied().chain(replicas).find(connected)
            }
        };
        let Some(node) = self.sent_to else {
            // New routes or a new connection will bring it back here.
            self.due = if view.is_shut_out() { now } else { Time::NEVER };
            return;
        };
        self.due = now + view.backoff(view.tuning.resend_after, self.sends.min(3));
        (self.sent_at, self.sends, self.is_turned_away) = (now, self.sends + 1, false);
        if let Request::Read(read) = request {
            self.read_stream.serial += u64::from(holder != Some(node));
            read.id.serial = self.read_stream.serial;
            if read.need == Stamp::MAX {
                self.due = now + WAITING_READ_TIMEOUT;
            } else if holder == Some(node) {
                self.due = self.due.max(self.patient_until);
            }
        }
        view.outbox.push_back((node, request.clone()));
    }
}

impl Calls {
    pub fn new(view: &mut View) -> Self {
        let last_id = view.random.u32(..).into();
        Self {
            owners: FxHashMap::default(),
            calls: BTreeMap::new(),
            alarms: BTreeSet::new(),
            deliveries: BTreeMap::new(),
            ends: SharedEnds::default(),
            timers: Timers::default(),
            last_id,
            subscriptions: Subscriptions::new(last_id),
        }
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn open(&mut self) -> Mailbox {
        let mailbox = Mailbox(self.new_id());
        self.owners.insert(mailbox, Owner::default());
        mailbox
    }

    /// It does nothing if the mailbox is open.
    pub fn reopen(&mut self, mailbox: Mailbox) {
        self.owners.entry(mailbox).or_default();
    }

    pub fn close(&mut self, mailbox: Mailbox, view: &mut View) {
        self.cancel_all(mailbox, view);
        self.clear_alarm(mailbox);
        self.owners.remove(&mailbox);
    }

    pub fn clear_alarm(&mut self, mailbox: Mailbox) {
        if let Some(alarm) = self.owners.get_mut(&mailbox).and_then(|owner| owner.alarm.take()) {
            self.alarms.remove(&(alarm, mailbox));
        }
    }

    pub fn cancel_all(&mut self, mailbox: Mailbox, view: &mut View) {
        let Some(owner) = self.owners.get_mut(&mailbox) else { return };
        for id in std::mem::take(&mut owner.calls) {
            self.subscriptions.leave(id);
            self.stop_reading(id, view);
            self.calls.remove(&id);
        }
    }

    /// Cancels a cursor's read. It may ask for another.
    pub fn stop_reading(&mut self, id: CallId, view: &mut View) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        if let (Target::Replica(lane), Some(node)) = (call.target, call.sent_to)
            && (call.request.is_some() || call.read_stream.is_open)
        {
            view.outbox.push_back((node, Request::Cancel { cursor: id.0, lane }));
        }
        (call.request, call.read_stream.is_open, call.due) = (None, false, Time::NEVER);
    }

    /// Wakes the readers for which the subscriptions have news.
    pub fn wake_members(&mut self, view: &mut View) {
        for mailbox in std::mem::take(&mut self.subscriptions.woken) {
            self.wake(mailbox, view);
        }
    }

    /// Adds a call that has yet to ask for anything.
    pub fn add(&mut self, mailbox: Mailbox, target: Target) -> CallId {
        let id = CallId(self.new_id());
        self.owners.get_mut(&mailbox).expect("the mailbox is open").calls.insert(id);
        let (request, answer, sent_to, due) = (None, None, None, Time::NEVER);
        let call = Call {
            id,
            timer: Time::NEVER,
            mailbox,
            target,
            request,
            answer,
            sent_to,
            sent_at: Time::default(),
            sends: 0,
            due,
            patient_until: Time::default(),
            is_turned_away: false,
            turn: 0,
            is_spread: false,
            holders: Vec::new(),
            read_stream: ReadStream::default(),
            held_by: None,
            fresh_until: Time::default(),
        };
        self.calls.insert(id, Box::new(call));
        id
    }

    /// Sends the request that `build` makes from the call's id.
    pub fn ask(&mut self, now: Time, id: CallId, view: &mut View, build: impl FnOnce(ReadId) -> Request) {
        let call = self.calls.get_mut(&id).expect("the call has not been cancelled");
        let request = build(ReadId { cursor: id.0, serial: 0 });
        let renews =
            matches!(&request, Request::Read(read) if call.read_stream.ask(read, call.request.is_some()));
        (call.request, call.sends) = (Some(request), 0);
        call.send_renewing(now, view, call.sent_to.filter(|_| renews));
        self.timers.set(call);
    }

    /// Asks for the end of no shards, which is the lane's clock, in a request that others [may share](SharedEnds).
    pub fn ask_clock(&mut self, now: Time, mailbox: Mailbox, lane: Lane, view: &mut View) -> CallId {
        let id = self.add(mailbox, Target::Head(lane));
        let call = self.calls.get_mut(&id).expect("it was just added");
        call.request = Some(Request::End { id: id.0, lane, selection: Selection::Only(Vec::new()) });
        match self.ends.wait(now, lane, id) {
            Some(until) => {
                call.due = until;
                self.timers.set(call);
            }
            None => self.send_one_of(now, lane, vec![id], view),
        }
        id
    }

    /// The one must never have been sent, or the answer to that request might be older than the others' questions.
    fn send_one_of(&mut self, now: Time, lane: Lane, mut waiting: Vec<CallId>, view: &mut View) {
        waiting.retain(|id| self.calls.get(id).is_some_and(|call| call.sends == 0 && call.request.is_some()));
        let Some(id) = waiting.pop() else { return };
        let call = self.calls.get_mut(&id).expect("it was just found");
        call.send(now, view);
        self.timers.set(call);
        if call.sent_to.is_some() {
            self.ends.begin(lane, id, waiting, call.due);
        }
    }

    /// The call's answer, if it has come. That ends the call.
    pub fn take(&mut self, id: CallId) -> Option<Response> {
        let answer = self.calls.get_mut(&id)?.answer.take()?;
        self.forget(id);
        Some(answer)
    }

    /// Ends one cursor, and leaves its owner's others.
    pub fn cancel(&mut self, id: CallId, view: &mut View) {
        self.subscriptions.leave(id);
        self.stop_reading(id, view);
        self.forget(id);
    }

    /// Ends a call that is not a read. A later answer is ignored.
    pub fn forget(&mut self, id: CallId) {
        if let Some(owner) = self.calls.remove(&id).and_then(|call| self.owners.get_mut(&call.mailbox)) {
            owner.calls.remove(&id);
        }
    }

    /// A read's next answer, and who gave it.
    pub fn take_read(&mut self, id: CallId) -> Option<Answered> {
        self.calls.get_mut(&id)?.read_stream.answers.pop_front()
    }

    /// Whether the call has neither ended nor been cancelled.
    pub fn has(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// How many calls and cursors the client has.
    pub fn count(&self) -> usize {
        self.calls.len()
    }

    /// Whether more pages may come without being asked for.
    pub fn is_flowing(&self, id: CallId) -> bool {
        self.calls.get(&id).is_some_and(|call| call.read_stream.is_open)
    }

    /// Why one of the mailbox's calls cannot be sent, if the nodes that could answer turn the client away.
    pub fn bar(&self, mailbox: Mailbox, view: &View) -> Option<Outage> {
        let calls = self.owners.get(&mailbox).into_iter().flat_map(|owner| &owner.calls);
        let mut unsent =
            calls.map(|id| &self.calls[id]).filter(|it| it.request.is_some() && it.sent_to.is_none());
        unsent.find_map(|call| match call.target {
            Target::Head(lane) | Target::Replica(lane) => view.bar(lane),
            Target::Node(_) => None,
        })
    }

    pub fn record_hold(&mut self, id: u64, coordinator: Lane) {
        self.calls.entry(CallId(id)).and_modify(|call| call.held_by = Some(coordinator));
    }

    /// The other lane that keeps the call's own head from answering, if that head can still be reached.
    pub fn held_by(&self, id: CallId) -> Option<Lane> {
        self.calls.get(&id).filter(|call| call.sent_to.is_some())?.held_by
    }

    pub fn was_repeated(&self, id: CallId) -> bool {
        self.calls.get(&id).is_some_and(|call| call.sends > 1)
    }

    /// Like [`Self::answer`], for a response that several calls may be waiting for.
    pub fn answer_all(&mut self, now: Time, id: u64, response: Response, view: &mut View) {
        if let Some((lane, Flight { earlier, later, .. })) = self.ends.finish(CallId(id)) {
            earlier.into_iter().for_each(|call| self.answer(call.0, response.clone(), view));
            self.send_one_of(now, lane, later, view);
        }
        self.answer(id, response, view);
    }

    pub fn answer(&mut self, id: u64, response: Response, view: &mut View) {
        let Some(call) = self.calls.get_mut(&CallId(id)) else { return };
        match (&call.request, &response) {
            (Some(Request::End { lane, .. }), Response::End { stream_state, copies, signature, .. }) => {
                view.signed_commits.see(Anchor { lane: *lane, position: stream_state.position }, *signature);
                view.see_stream_state(*lane, stream_state);
                for &(origin, position) in copies {
                    view.history.see_remote(
                        origin,
                        stream_state.deps[origin],
                        Anchor { lane: *lane, position },
                    );
                }
            }
            (Some(Request::Fence { .. }), Response::Fenced { writer_state, .. }) => {
                view.see(writer_state.fence)
            }
            (Some(Request::ClaimName { .. }), Response::NameClaimed { clock, .. }) => view.see(*clock),
            // So an entry comes after its topic's definition, in every region.
            (
                Some(
                    Request::Topics { .. }
                    | Request::CreateTopic { .. }
                    | Request::ChangeTopic { .. }
                    | Request::ResizeTopic { .. }
                    | Request::LoosenKeys { .. }
                    | Request::DeleteTopic { .. },
                ),
                Response::Topics { clock, .. },
            ) => view.see(*clock),
            (Some(Request::Report { .. }), Response::Report { .. })
            | (Some(Request::Verify { .. }), Response::Verified { .. })
            | (Some(Request::SetSettings { .. } | Request::MarkBucket { .. }), Response::Settings { .. })
            | (
                Some(Request::Trim { .. } | Request::Erase { .. } | Request::MarkCatalogue { .. }),
                Response::Trimmed { .. },
            )
            | (Some(Request::FindErasure { .. }), Response::ErasureFound { .. })
            | (Some(Request::Clocks { .. }), Response::Clocks { .. })
            | (Some(Request::Cutoffs { .. }), Response::Cutoffs { .. })
            | (Some(Request::Count { .. }), Response::Counts { .. })
            | (Some(Request::Admin { .. }), Response::AdminAck { .. }) => {}
            (Some(request), Response::Refused { .. }) if !matches!(request, Request::Read(_)) => {}
            _ => return,
        }
        (call.request, call.answer, call.due) = (None, Some(response), Time::NEVER);
        let mailbox = call.mailbox;
        self.wake(mailbox, view);
    }

    pub fn answer_read(&mut self, now: Time, id: ReadId, answered: Answered, view: &mut View) {
        let from = answered.node;
        let Some(call) = self.calls.get_mut(&CallId(id.cursor)) else { return };
        if matches!(&answered.answer, ReadAnswer::Page(page) if page.bytes() > LARGE_PAGE_BYTES) {
            // The page of a read that has since been repeated is old. Taken for new, it would have all others repeated too.
            let asked = if id.serial == call.read_stream.serial { call.sent_at } else { Time::default() };
            let delivery = Delivery { asked, arrived: now };
            let last = self.deliveries.entry(from).or_insert(delivery);
            if delivery.asked <= last.asked || now - last.arrived >= view.tuning.resend_after / 2 {
                *last = delivery;
            }
        }
        match call.read_stream.handle_answer(id.serial, answered, call.request.is_some()) {
            AnswerFate::Stale => return,
            AnswerFate::Broken => {
                call.send(now, view);
                self.timers.set(call);
            }
            AnswerFate::Taken => (call.request, call.due, call.patient_until) = (None, Time::NEVER, now),
        }
        if let Some(Answered { answer: ReadAnswer::Page(page), .. }) = call.read_stream.answers.back() {
            view.see_read(call.read_stream.stream, &page.through, page.signature);
            // Any replica is good for history, but at the end it goes back to the one that it prefers.
            if page.at_end && (call.turn > 0 || !call.holders.is_empty()) {
                (call.turn, call.holders, call.read_stream.is_open) = (0, Vec::new(), false);
            }
            if page.is_crowded
                && !std::mem::replace(&mut call.is_spread, true)
                && let Target::Replica(lane) = call.target
            {
                call.turn = 0;
                if view.replicas(lane).get(call.mailbox.choose(view.replicas(lane))) != Some(&from) {
                    call.read_stream.is_open = false;
                    view.outbox.push_back((from, Request::Cancel { cursor: id.cursor, lane }));
                }
            }
        }
        let mailbox = call.mailbox;
        self.wake(mailbox, view);
    }

    /// A node has taken a read on, and says that its next page will be late.
    pub fn wait_longer(&mut self, now: Time, id: ReadId) {
        let call = self.calls.get_mut(&CallId(id.cursor));
        if let Some(call) = call.filter(|call| call.read_stream.is_wanted(id.serial)) {
            call.patient_until = now + WAITING_READ_TIMEOUT;
            call.due = call.due.max(call.patient_until);
        }
    }

    /// A read that has since been sent to another node gives up its place at this one, or both would send its pages.
    pub fn record_nearer(&mut self, now: Time, from: NodeId, id: ReadId, view: &mut View) {
        let Some(call) = self.calls.get(&CallId(id.cursor)) else { return };
        if call.read_stream.serial == id.serial {
            self.owners.entry(call.mailbox).and_modify(|owner| owner.came_nearer = now);
            self.wait_longer(now, id);
        } else if call.sent_to != Some(from) {
            view.outbox
                .push_back((from, Request::Cancel { cursor: id.cursor, lane: call.read_stream.stream.lane }));
        }
    }

    pub fn came_nearer(&self, mailbox: Mailbox) -> Time {
        self.owners.get(&mailbox).map_or(Time::default(), |owner| owner.came_nearer.max(owner.throttled))
    }

    pub fn keep_fresh(&mut self, id: CallId, until: Time) {
        self.calls.entry(id).and_modify(|call| call.fresh_until = until);
    }

    pub fn answer_cutoffs(&mut self, now: Time, id: u64, response: Response, view: &mut View) {
        let Some(call) = self.calls.get(&CallId(id)).filter(|call| call.request.is_some()) else { return };
        self.owners.entry(call.mailbox).and_modify(|owner| owner.cutoffs_came = now);
        let repeat = (now < call.fresh_until).then(|| call.request.clone());
        self.answer(id, response, view);
        if let Some((request, call)) = repeat.zip(self.calls.get_mut(&CallId(id))) {
            (call.request, call.sends, call.due) = (request, 0, now + TRIM_LEASE / 2);
            self.timers.set(call);
        }
    }

    pub fn cutoffs_came(&self, mailbox: Mailbox) -> Time {
        self.owners.get(&mailbox).map_or(Time::default(), |owner| owner.cutoffs_came)
    }

    pub fn last_throttled(&self, mailbox: Mailbox) -> Time {
        self.owners.get(&mailbox).map_or(Time::default(), |owner| owner.throttled)
    }

    /// A node has pages for the cursor, and is holding them back for a quota.
    pub fn handle_throttled(&mut self, now: Time, cursor: u64, tuning: &super::Tuning) {
        let Some(call) = self.calls.get_mut(&CallId(cursor)) else { return };
        self.owners.entry(call.mailbox).and_modify(|owner| owner.throttled = now);
        call.patient_until = call.patient_until.max(now + tuning.resend_after);
        call.due = call.due.max(call.patient_until);
    }

    /// A replica's disk has a queue. A reader's cursors then share out the replicas among them, and each waits at its own.
    pub fn spread_or_wait(&mut self, now: Time, id: ReadId, view: &mut View) {
        let call = self.calls.get(&CallId(id.cursor)).filter(|call| call.read_stream.serial == id.serial);
        if let Some(call) = call.filter(|call| {
            call.request.is_some() && call.turn == 0 && !call.is_spread && call.holders.is_empty()
        }) && let (Target::Replica(lane), Some(node)) = (call.target, call.sent_to)
            && let turn @ 1.. = self.quietest_turn(CallId(id.cursor), view.replicas(lane), node)
            && let Some(call) = self.calls.get_mut(&CallId(id.cursor))
        {
            view.outbox.push_back((node, Request::Cancel { cursor: id.cursor, lane }));
            call.turn = turn;
            call.send(now, view);
            self.timers.set(call);
        } else {
            self.wait_longer(now, id);
        }
    }

    /// How many places after `present` is the replica with the fewest of the same reader's other cursors. Ties go by a
    /// hash of the cursor, so that readers of one lane spread too.
    fn quietest_turn(&self, id: CallId, replicas: &[NodeId], present: NodeId) -> usize {
        let siblings = self.owners.get(&self.calls[&id].mailbox).into_iter().flat_map(|owner| &owner.calls);
        let others = siblings.filter(|it| **it != id).map(|it| &self.calls[it]);
        let reads = others.filter(|it| it.read_stream.serial > 0);
        let nodes: Vec<_> = reads.filter_map(|it| it.sent_to).collect();
        let start = replicas.iter().position(|node| *node == present).unwrap_or(0);
        let cursors = |turn: &usize| {
            nodes.iter().filter(|it| **it == replicas[(start + turn) % replicas.len()]).count()
        };
        (0..replicas.len())
            .min_by_key(|turn| (cursors(turn), rank(id.0, replicas[(start + turn) % replicas.len()])))
            .unwrap_or(0)
    }

    /// The node has turned a read away, and may have named the nodes that hold its records.
    pub fn look_elsewhere(&mut self, now: Time, id: ReadId, holders: Option<Vec<NodeId>>, view: &mut View) {
        let call = self.calls.get_mut(&CallId(id.cursor)).filter(|call| call.read_stream.serial == id.serial);
        let Some(call) = call else { return };
        let Target::Replica(lane) = call.target else { return };
        call.holders = holders.unwrap_or(std::mem::take(&mut call.holders));
        call.holders.retain(|node| Some(*node) != call.sent_to);
        if call.request.is_none() {
            call.turn += usize::from(std::mem::take(&mut call.read_stream.is_open));
            let mailbox = call.mailbox;
            return self.wake(mailbox, view);
        }
        call.is_turned_away = true;
        let rounds = call.sends / view.replicas(lane).len().max(1) as u32;
        call.due = if rounds == 0 { now } else { now + view.backoff(SHORT_WAIT, rounds.min(5)) };
        self.timers.set(call);
    }

    /// The lane's head has said "not now".
    pub fn back_off(&mut self, now: Time, lane: Lane, view: &mut View) {
        for call in self.calls.values_mut().filter(|call| call.target == Target::Head(lane)) {
            if call.request.is_some() {
                call.due = call.due.min(now + view.backoff(SHORT_WAIT, call.sends.min(5)));
                self.timers.set(call);
            }
        }
    }

    pub fn reroute(&mut self, now: Time, lane: Lane, view: &mut View) {
        // A read keeps its place in the queue of a node that is still a replica.
        let replicas = view.replicas(lane).to_vec();
        let is_queued =
            |call: &Call| now < call.patient_until && call.sent_to.is_some_and(|it| replicas.contains(&it));
        self.resend(now, view, |call| {
            [Target::Head(lane), Target::Replica(lane)].contains(&call.target) && !is_queued(call)
        });
        self.subscriptions.reroute(lane, view);
        self.wake_members(view);
    }

    /// The connection to `node` has opened or closed.
    pub fn reconsider(&mut self, now: Time, node: NodeId, view: &mut View) {
        self.resend(now, view, |call| call.sent_to.is_none_or(|sent_to| sent_to == node));
        self.subscriptions.forget(node);
        self.wake_all(view);
    }

    fn resend(&mut self, now: Time, view: &mut View, affected: impl Fn(&Call) -> bool) {
        for call in self.calls.values_mut().filter(|call| affected(call)) {
            call.turn = 0;
            call.send(now, view);
            self.timers.set(call);
        }
    }

    pub fn advance(&mut self, now: Time, view: &mut View) {
        self.subscriptions.advance(now, view);
        self.wake_members(view);
        while let Some(&(_, mailbox)) = self.alarms.first().filter(|(alarm, _)| *alarm <= now) {
            self.alarms.pop_first();
            self.owners.entry(mailbox).and_modify(|owner| owner.alarm = None);
            self.wake(mailbox, view);
        }
        if now >= self.timers.next() {
            if view.is_shut_out() {
                self.forbid_all(now, view);
            }
            for id in self.timers.take_due(now, &mut self.calls) {
                let call = self.calls.get_mut(&id).expect("it was just found");
                // As TCP restarts its timer: this read's page is queued behind those of earlier ones, which are still coming.
                // A delayed page may also have been overtaken by smaller ones that were asked for soon after it.
                let delivery = call.sent_to.and_then(|node| self.deliveries.get(&node));
                if let (Some(Request::Read(_)), Some(last)) = (&call.request, delivery)
                    && !call.is_turned_away
                    && last.asked <= call.sent_at.max(call.patient_until)
                    && now < last.arrived + view.tuning.resend_after
                {
                    call.due = last.arrived + view.tuning.resend_after;
                    self.timers.set(call);
                    continue;
                }
                // An answer that is being kept fresh lasts only while its repeats are answered.
                call.answer.take_if(|_| call.sends > 0 && call.request.is_some());
                call.turn += 1;
                call.holders.retain(|node| Some(*node) != call.sent_to);
                call.send(now, view);
                self.timers.set(call);
            }
        }
    }

    fn forbid_all(&mut self, now: Time, view: &mut View) {
        for (CallId(id), call) in &mut self.calls {
            call.due = Time::NEVER;
            match call.request.take() {
                Some(Request::Read(_)) => {
                    let answer = ReadAnswer::Forbidden;
                    call.read_stream.answers.push_back(Answered {
                        node: NodeId(0),
                        arrived: now,
                        answer,
                        decoded: None,
                    });
                }
                Some(_) => call.answer = Some(Response::Refused { id: *id, refusal: Refusal::Forbidden }),
                None => {}
            }
        }
        self.wake_all(view);
    }

    pub fn wake_at(&self, view: &View) -> Time {
        let alarm = self.alarms.first().map_or(Time::NEVER, |(alarm, _)| *alarm);
        alarm.min(self.timers.next()).min(self.subscriptions.wake_at(view))
    }

    /// Wakes the mailbox's owner no later than `time`.
    pub fn set_alarm(&mut self, mailbox: Mailbox, time: Time) {
        let Some(owner) = self.owners.get_mut(&mailbox) else { return };
        if time < owner.alarm.unwrap_or(Time::NEVER) {
            if let Some(old) = owner.alarm.replace(time) {
                self.alarms.remove(&(old, mailbox));
            }
            self.alarms.insert((time, mailbox));
        }
    }

    pub fn set_waker(&mut self, mailbox: Mailbox, waker: &Waker) {
        self.owners.entry(mailbox).and_modify(|owner| owner.waker = Some(waker.clone()));
    }

    /// Whether the mailbox's owner has been woken since it last asked, or would have been if it had a waker.
    pub fn take_mail(&mut self, mailbox: Mailbox) -> bool {
        self.owners.get_mut(&mailbox).is_none_or(|owner| std::mem::take(&mut owner.has_mail))
    }

    fn wake(&mut self, mailbox: Mailbox, view: &mut View) {
        view.wakers.extend(self.owners.get_mut(&mailbox).and_then(Owner::wake));
    }

    pub fn wake_all(&mut self, view: &mut View) {
        view.wakers.extend(self.owners.values_mut().filter_map(Owner::wake));
    }
}
