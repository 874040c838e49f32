//! A lane's head: it turns requests into records, and answers when those are committed.
//!
//! ```text
//! request ─▶ Pen: stamps it into the draft ─▶ Pipeline: replicates the record ─▶ Reply
//! ```
//!
//! Every answer waits for a committed record. A deposed head can commit nothing, so it says nothing.

mod clock;
mod ends;
mod intake;
mod key_clock;
mod lobby;
mod openings;
mod pen;
mod pipeline;

use std::time::Duration;

use sennit_storage::{Answer, Ticket};
use sennit_wire::{
    Epoch, Generation, Lane, Links, NodeId, Origin, Position, Principal, Refusal, Request, Response,
    SlotReport, Stamp, Time, Wire, WriterId,
};

use self::ends::Ends;
pub(crate) use self::intake::{Caller, Submission};
use self::key_clock::KeyClock;
use self::lobby::{Lobby, Need};
use self::openings::Openings;
pub(crate) use self::pen::{Pen, Reply};
use self::pipeline::Pipeline;
use crate::ConnectionId;
use crate::atomic::{Decider, Participant, Post, Proposal, Step, Steps, TagQueue, ToDecider, ToParticipant};
use crate::control::Placement;
use crate::epoch::{News, Opener, Progress, create_topic, set_retention};
use crate::host::Host;
use crate::lane::{Change, KeyClaim, Log, Sealed, Synced};
use crate::retention::{Horizons, RetentionMessage, Trimmer, Usage, trim_shards};

/// How often a head repeats its progress to the epoch lane when nothing has changed.
const REPORT_EVERY: Duration = Duration::from_millis(500);

/// How soon a head may ask again about a stamp that it cannot place.
const INQUIRE_EVERY: Duration = Duration::from_millis(2);

/// A head takes no appends while its disk is this far behind, so that overload queues at the clients
/// and not in front of the records that other heads are waiting for.
const MAX_UNSYNCED_BYTES: u64 = 12 << 20;

/// With this many proposals waiting for the end of the draft, they are taken at once.
const MAX_PROPOSALS: usize = 4096;

/// From one head to another.
#[derive(Clone, Debug, Wire)]
pub enum HeadMessage {
    /// Asks for news from a lane that has `admissions` so far.
    Inquiry { from: Lane, admissions: u64, doubted: Stamp },
    /// The lane that the stamp names never issued it.
    Denial(Stamp),
    /// The sender's clock, and any steps of atomic agreement.
    News { from: Lane, news: News, steps: Steps },
    /// The lane has a new head, which has missed whatever was sent before it opened.
    Opened(Lane),
    /// To the epoch lane.
    Progress(Lane, Box<Progress>),
    /// To the epoch lane, from another region's: what that region has copied.
    Copied(Origin, Box<Links>),
    /// To the epoch lane, if there is retention.
    Usage(Lane, Box<Usage>),
    /// From the epoch lane: what retention lets go of.
    Horizons(Box<Horizons>),
}

#[derive(Debug)]
pub(crate) struct Head {
    lane: Lane,
    pen: Pen,
    pipeline: Pipeline,
    lobby: Lobby,
    ends: Ends,
    openings: Openings,
    key_clock: KeyClock,
    decider: Decider,
    participant: Participant,
    /// Those that the draft will take as it becomes a record. See [`Self::reserve_slots`].
    proposals: Vec<(Lane, Proposal)>,
    tag_queue: TagQueue,
    post: Post,
    trimmer: Trimmer,
    /// Only the epoch lane has one.
    opener: Option<Opener>,
    /// A stamp that a reader needs the clock to pass, but that the head cannot yet place.
    floor: Option<(Stamp, Time)>,
    inquire_again: Time,
    /// What the epoch lane was last told. It is forgotten now and then, in case that was lost.
    reported: Option<Progress>,
    /// Every lane's generation, to notice when one has a new head.
    generations: Vec<Generation>,
}

impl Head {
    /// Opens a generation on top of a log that has every committed record.
    pub fn open(host: &mut Host, log: &Log, placement: &Placement, is_fork: bool) -> Self {
        tracing::info!(lane = %log.lane, generation = %placement.generation(), is_fork, "leading");
        host.totals.generations += 1;
        let (mut pen, inherited) = Pen::new(host, log, placement.generation());
        let mut pipeline = Pipeline::new(host, log.lane, placement);
        if pen.state.birth.0 == 0 {
            pen.change(host, Change::Born(host.birth()));
        }
        if is_fork {
            let index = host.store.last(log.lane).index + 1;
            pen.change(host, Change::Fork(Position { generation: placement.generation(), index }));
        }
        pen.seal(host);
        pipeline.send(host, &mut pen);
        for lane in host.layout.all_lanes().filter(|lane| *lane != log.lane) {
            host.tell_head(lane, HeadMessage::Opened(log.lane));
        }
        Self {
            lane: log.lane,
            decider: Decider::inherit(host, &mut pen, inherited.decisions),
            participant: Participant::inherit(host, inherited.slots),
            proposals: Vec::new(),
            pen,
            pipeline,
            lobby: Lobby::default(),
            ends: Ends::default(),
            openings: Openings::default(),
            key_clock: KeyClock::new(host.now),
            tag_queue: TagQueue::default(),
            post: Post::default(),
            trimmer: Trimmer::new(host, log.lane),
            opener: (log.lane == host.layout.epoch_lane()).then(|| Opener::new(host)),
            floor: None,
            inquire_again: host.now,
            reported: None,
            generations: host.map.lanes.iter().map(Placement::generation).collect(),
        }
    }

    pub fn request(&mut self, host: &mut Host, from: ConnectionId, principal: Principal, request: Request) {
        match request {
            Request::Append(append) => {
                let claim = KeyClaim::of(principal, &append).map(Box::new);
                self.submit(host, Submission { from, principal, append, claim, arrived: host.now })
            }
            Request::Fence { id, writer, .. } => self.fence(host, from, principal, id, writer),
            Request::CreateTopic { .. } | Request::SetRetention { .. } | Request::Trim { .. }
                if !self.has_room(host) =>
            {
                host.respond(from, Response::Retry { lane: self.lane })
            }
            Request::CreateTopic { id, definition } => {
                let answer =
                    create_topic(host, &mut self.pen, id, definition, self.pipeline.is_disk_full(host));
                self.answer_on_commit(from, id, answer)
            }
            Request::SetRetention { id, topic, retention } => {
                let answer = set_retention(host, &mut self.pen, id, topic, retention);
                self.answer_on_commit(from, id, answer)
            }
            Request::Trim { id, cutoffs, .. } => {
                let answer = trim_shards(host, &mut self.pen, &cutoffs).map(|()| Response::Trimmed { id });
                self.answer_on_commit(from, id, answer)
            }
            Request::Floor { stamp, .. } => self.raise_floor(host, stamp),
            Request::End { id, selection, .. } if !selection.fits(host.layout) => {
                host.respond(from, Response::Refused { id, refusal: Refusal::Malformed })
            }
            Request::End { id, selection, .. } => {
                self.ends.add(host, from, principal, id, selection, self.pipeline.next_barrier())
            }
            _ => {}
        }
    }

    fn answer_on_commit(&mut self, to: ConnectionId, id: u64, answer: Result<Response, Refusal>) {
        self.pen.reply(Reply::Client(to, answer.unwrap_or_else(|refusal| Response::Refused { id, refusal })));
    }

    fn fence(&mut self, host: &mut Host, to: ConnectionId, principal: Principal, id: u64, writer: WriterId) {
        let name = (principal, writer.key);
        if !self.pen.state.writers.has_room_for(name) {
            return host.respond(to, Response::Refused { id, refusal: Refusal::TooManyWriters });
        }
        if !self.has_room(host) {
            return host.respond(to, Response::Retry { lane: self.lane });
        }
        let newest = self.pen.state.writers.standing(name, Stamp::ZERO).incarnation;
        let incarnation = match writer.incarnation {
            0 => self.openings.incarnation((to, id, name), newest),
            given => given,
        };
        self.pen.change(host, Change::Fence { name, incarnation });
        let fence = self.pen.stamp(host, Stamp::ZERO, 1);
        let standing = Box::new(self.pen.state.writers.standing(name, fence));
        self.pen.reply(Reply::Client(to, Response::Fenced { id, standing }));
    }

    fn raise_floor(&mut self, host: &mut Host, stamp: Stamp) {
        if stamp <= self.pen.clock.newest() {
            return;
        }
        if self.pen.clock.can_follow(host.now, stamp) {
            self.pen.stamp(host, stamp, 1);
        } else {
            self.floor = Some((stamp, host.now));
            self.inquire(host, stamp);
        }
    }

    /// Asks for the clock of the lane that a stamp names, and for the epoch lane's in case that one is down.
    fn inquire(&mut self, host: &mut Host, doubted: Stamp) {
        if host.now >= self.inquire_again {
            self.inquire_again = host.now + INQUIRE_EVERY;
            let inquiry = HeadMessage::Inquiry {
                from: self.lane,
                admissions: self.pen.state.admissions.count(),
                doubted,
            };
            host.tell_head(doubted.lane(), inquiry.clone());
            host.tell_head(host.layout.epoch_lane(), inquiry);
        }
    }

    pub fn handle(&mut self, host: &mut Host, log: &Log, message: HeadMessage) {
        match message {
            HeadMessage::Inquiry { from, admissions, doubted } => {
                self.tell_news(host, log, from, admissions);
                // A deposed head would deny its successor's stamps, so a denial waits for a commit.
                if doubted.lane() == self.lane && doubted > self.pen.clock.newest() && self.has_room(host) {
                    self.pen.reply(Reply::Deny(from, doubted));
                }
            }
            HeadMessage::Denial(stamp) => self.lobby.hear_denial(stamp),
            HeadMessage::News { from, news, steps } => self.hear_news(host, from, &news, &steps),
            HeadMessage::Opened(lane) => self.hear_of_new_head(host, lane),
            HeadMessage::Progress(lane, progress) => {
                if self.opener.as_mut().is_some_and(|opener| opener.hear(host, lane, &progress)) {
                    self.tell_news(host, log, lane, progress.admissions);
                }
            }
            HeadMessage::Usage(lane, usage) => self.trimmer.handle_usage(host, lane, *usage),
            HeadMessage::Horizons(horizons) => self.trimmer.handle_horizons(host, *horizons),
            HeadMessage::Copied(region, copied) => {
                self.opener.iter_mut().for_each(|opener| opener.hear_neighbour(host, region, &copied));
            }
        }
    }

    fn tell_news(&self, host: &mut Host, log: &Log, to: Lane, their_admissions: u64) {
        if self.pipeline.is_active(host) {
            let news = News::since(host, log, their_admissions);
            host.tell_head(to, HeadMessage::News { from: self.lane, news, steps: Steps::default() });
        }
    }

    fn hear_news(&mut self, host: &mut Host, from: Lane, news: &News, steps: &Steps) {
        // A head that cannot commit must not pile up records.
        if self.pipeline.is_choked() {
            return;
        }
        if !self.pen.adopt(host, news) {
            reached!("news of an epoch skipped some admissions");
            self.inquire(host, Stamp::new(Epoch(0), 0, from, host.origin));
        }
        self.lobby.stir(Need::News);
        for step in steps.iter() {
            match step {
                // A full disk answers at once, since it makes few records.
                Step::ToParticipant(ToParticipant::Propose(proposal))
                    if !self.pipeline.is_disk_full(host) =>
                {
                    self.proposals.push((from, proposal))
                }
                step => self.take_step(host, from, step),
            }
        }
        if self.proposals.len() >= MAX_PROPOSALS {
            self.reserve_slots(host);
        }
    }

    /// A slot holds back readers until the record after the next, so slots are stamped last in their
    /// record. Then they hold back none of its entries, nor the decisions that were stamped meanwhile.
    fn reserve_slots(&mut self, host: &mut Host) {
        for (from, proposal) in std::mem::take(&mut self.proposals) {
            self.take_step(host, from, Step::ToParticipant(ToParticipant::Propose(proposal)));
        }
    }

    /// A full disk stops an atomic append for as long as it can be stopped: until it is decided.
    fn take_step(&mut self, host: &mut Host, from: Lane, step: Step) {
        let Self { pen, post, decider, participant, tag_queue, pipeline, lobby, .. } = self;
        match step {
            Step::ToParticipant(ToParticipant::Propose(Proposal { attempt, .. }))
                if pipeline.is_disk_full(host) =>
            {
                post.add(from, &Step::ToDecider(ToDecider::DiskFull { attempt }))
            }
            Step::ToParticipant(step) => participant.handle(host, pen, tag_queue, from, step),
            Step::ToDecider(step) => {
                if let ToDecider::Proposed { attempt, .. } = step
                    && pipeline.is_disk_full(host)
                {
                    decider.refuse(host, pen, post, attempt, Refusal::DiskFull);
                }
                if decider.hear_from(host.now, from) {
                    lobby.stir(Need::Lane);
                }
                decider.handle(host, pen, post, tag_queue, from, step)
            }
        }
        pen.seal_if_full(host);
        // The store counts only the records that it has been given.
        pipeline.send(host, pen);
    }

    /// Judges again, in order, the attempts that wait for tags, if a lock may have been released.
    fn retry_tag_waiters(&mut self, host: &mut Host) {
        let Self { pen, post, decider, participant, tag_queue, pipeline, .. } = self;
        for waiter in tag_queue.take_woken(host.now) {
            let attempt = waiter.attempt;
            match (&waiter.shards, pipeline.is_disk_full(host)) {
                (Some(_), true) => {
                    post.add(waiter.decider, &Step::ToDecider(ToDecider::DiskFull { attempt }))
                }
                (Some(_), false) => participant.reserve_tagged(host, pen, tag_queue, waiter),
                (None, true) => decider.refuse(host, pen, post, attempt, Refusal::DiskFull),
                (None, false) => decider.resume(host, pen, post, tag_queue, attempt),
            }
            pen.seal_if_full(host);
            pipeline.send(host, pen);
        }
    }

    pub fn catch_up(&mut self, host: &mut Host, log: &Log, node: NodeId, theirs: &Sealed, transfers: u32) {
        self.pipeline.catch_up(host, log, node, theirs, transfers);
    }

    pub fn hear_synced(&mut self, host: &mut Host, from: NodeId, synced: Synced) {
        self.pipeline.hear_synced(host, from, synced);
    }

    pub fn hear_copied(&mut self, host: &Host, from: NodeId, closed: &Links) {
        self.pipeline.hear_copied(host, from, closed);
    }

    pub fn hear_answer(&mut self, host: &mut Host, origin: Origin, ticket: Ticket, answer: Answer) {
        if origin == host.origin {
            self.trimmer.handle_answer(host, ticket, answer.clone());
        }
        if let Some(opener) = &mut self.opener {
            opener.hear_answer(host, origin, ticket, answer);
        }
    }

    /// Stops waiting for answers from heads that have been replaced.
    pub fn follow_map(&mut self, host: &Host) {
        let generations = host.map.lanes.iter().map(Placement::generation).collect();
        let before = std::mem::replace(&mut self.generations, generations);
        for ((lane, placement), known) in host.map.placements().zip(before) {
            if known != placement.generation() {
                self.hear_of_new_head(host, lane);
            }
        }
    }

    /// The map and the head's own word can come in either order, so both have steps sent again.
    fn hear_of_new_head(&mut self, host: &Host, lane: Lane) {
        self.decider.hear_of_new_head(host, lane);
        self.participant.hear_of_new_head(host, lane);
        self.lobby.stir(Need::News);
        self.lobby.stir(Need::Lane);
        self.reported = None;
    }

    pub fn advance(&mut self, host: &mut Host, log: &mut Log, copied: &Links) {
        let epoch = host.tip(self.lane).clock.epoch();
        while let Some(replies) = self.pipeline.commit_next(host, log) {
            replies.into_iter().for_each(|reply| self.reply(host, reply));
            self.lobby.stir(Need::News);
        }
        if !self.pipeline.is_choked() {
            self.retry_tag_waiters(host);
        }
        self.retry_waiting(host);
        if let Some((stamp, _)) = self.floor.take_if(|(stamp, _)| self.pen.clock.can_follow(host.now, *stamp))
        {
            self.raise_floor(host, stamp);
        }
        if self.pipeline.is_active(host) {
            self.ends.advance(host, log, self.pipeline.passed_barrier());
            self.report_progress(host, log, copied);
            self.advance_epochs(host, log, host.tip(self.lane).clock.epoch() > epoch);
        }
        self.pipeline.send(host, &mut self.pen);
        self.post.send(host, log);
    }

    fn reply(&mut self, host: &mut Host, reply: Reply) {
        match reply {
            Reply::Client(to, mut response) => {
                if let Response::Receipt { position, .. } = &mut response {
                    *position = host.tip(self.lane).position;
                }
                host.respond(to, response)
            }
            Reply::Steps(to, steps) => self.post.add_encoded(to, steps),
            Reply::Deny(lane, stamp) => host.tell_head(lane, HeadMessage::Denial(stamp)),
        }
    }

    fn report_progress(&mut self, host: &mut Host, log: &Log, copied: &Links) {
        let progress = Progress::of(host, log, self.pipeline.copied_by_all(copied));
        if self.reported.as_ref() != Some(&progress) {
            self.reported = Some(progress.clone());
            host.tell_head(host.layout.epoch_lane(), HeadMessage::Progress(self.lane, Box::new(progress)));
        }
    }

    fn advance_epochs(&mut self, host: &mut Host, log: &Log, has_new_epoch: bool) {
        let Some(opener) = &mut self.opener else { return };
        if self.pipeline.is_empty() && opener.advance(host, &mut self.pen) {
            self.pen.seal(host);
        }
        if has_new_epoch {
            for lane in (0..host.layout.lanes).map(Lane) {
                self.tell_news(host, log, lane, log.state.admissions.count().saturating_sub(2));
            }
        }
    }

    /// Makes a record of the draft unless it is to go on growing, and starts all records on their way.
    pub fn end_round(&mut self, host: &mut Host, is_draft_due: bool) {
        if is_draft_due && self.pipeline.is_ready(host) {
            self.reserve_slots(host);
        }
        if !is_draft_due && !self.pen.is_blank() {
            reached!("a draft waited for its beat");
        } else if !self.pen.is_blank() && self.pipeline.is_ready(host) {
            self.key_clock.log_if_due(host, &mut self.pen);
            self.pen.seal(host);
        }
        self.pipeline.send(host, &mut self.pen);
        self.pipeline.send_barrier(host);
        self.pipeline.send_commit(host);
    }

    fn has_room(&self, host: &Host) -> bool {
        host.store.unsynced_bytes() < MAX_UNSYNCED_BYTES
            && self.pipeline.has_room(host, self.pen.unsent_bytes())
            && !self.pipeline.awaits_disk(host)
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.pipeline.bytes()
    }

    pub fn wake_at(&self) -> Time {
        self.opener.as_ref().filter(|_| self.pipeline.is_empty()).map_or(Time::NEVER, Opener::wake_at)
    }

    pub fn tick(&mut self, host: &mut Host, log: &Log) {
        self.pipeline.tick(host);
        self.ends.tick(host);
        self.reported.take_if(|_| host.is_beat(REPORT_EVERY));
        self.lobby.stir(Need::News);
        self.floor.take_if(|(_, asked)| host.now - *asked >= lobby::PATIENCE);
        self.tag_queue.wake();
        self.tick_keys(host, log);
        if self.pipeline.is_active(host) {
            self.participant.tick(host, &self.pen, &mut self.post);
            for submission in self.decider.tick(host, &self.pen, &mut self.post) {
                self.submit(host, submission);
            }
        }
    }

    fn tick_keys(&mut self, host: &Host, log: &Log) {
        // The log may have fetched runs, or have frozen the same ones as the pen.
        let was_lacking = self.pen.state.keys.missing_runs().next().is_some();
        self.pen.state.keys.share_bodies(&log.state.keys);
        let has_room = self.pipeline.is_active(host) && !self.pipeline.is_choked();
        self.key_clock.tick(host, &mut self.pen, has_room);
        if was_lacking && self.pen.state.keys.missing_runs().next().is_none() {
            self.lobby.stir(Need::Lane);
        }
    }

    pub fn tick_retention(&mut self, host: &mut Host, log: &Log) {
        // A head that cannot commit must not pile up records.
        if self.pipeline.is_active(host) && !self.pipeline.is_choked() {
            self.trimmer.tick(host, log, &mut self.pen);
        }
    }

    /// None if the head cannot commit, and so must not pile up records.
    pub fn pen_for_upkeep(&mut self, host: &Host) -> Option<&mut Pen> {
        (self.pipeline.is_active(host) && !self.pipeline.is_choked()).then_some(&mut self.pen)
    }

    pub fn handle_retention(&mut self, host: &Host, from: NodeId, message: RetentionMessage) {
        if !self.pipeline.is_choked() {
            self.trimmer.handle(host, &mut self.pen, from, message);
        }
    }

    pub fn is_crowded(&self, host: &Host) -> bool {
        self.lobby.is_crowded(host.now)
    }

    /// The members, perhaps the head itself, that have kept the lane waiting for too long.
    pub fn laggards(&self, host: &Host) -> Vec<NodeId> {
        self.pipeline.laggards(host)
    }

    pub fn stall(&self, host: &Host) -> Option<String> {
        self.pipeline.stall(host)
    }

    pub fn slot_reports(&self, host: &Host) -> Vec<SlotReport> {
        self.participant.reports(host)
    }
}
