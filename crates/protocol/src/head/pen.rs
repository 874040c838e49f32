//! The head's pen: everything that is written goes through it, into the draft of the next record.

use std::collections::VecDeque;

use bytes::Bytes;
use sennit_wire::{
    Encoder, Epoch, Generation, Header, Lane, Links, Position, Record, Refusal, Response, RunsBuilder, Shard,
    Shards, Spread, Stamp, Stream, Summary, Tag, Tagging, TopicDefinition, Trailing, Wire, watermark,
};

use super::clock::Clock;
use crate::ConnectionId;
use crate::atomic::{AgreementWriter, LoggedAt, OpenAgreements, Step, StepEncoder, ToParticipant};
use crate::epoch::{Admission, News, Sources};
use crate::host::Host;
use crate::lane::{Change, Log, State, TagChange, TagIndex, TagLocks};

/// A draft this large becomes a record at once.
const FULL_DRAFT_BYTES: usize = 512 << 10;

/// About what a change or a reply weighs, so that drafts without payloads are bounded too.
const BOOKKEEPING_BYTES: usize = 64;

/// Something to do once the record that it waits with is committed.
#[derive(Debug)]
pub(crate) enum Reply {
    Client(ConnectionId, Response),
    /// Encoded steps for another lane.
    Steps(Lane, Bytes),
    /// Tell a lane that this one never issued the stamp.
    Deny(Lane, Stamp),
}

impl Reply {
    pub fn weight(&self) -> usize {
        match self {
            Self::Client(_, Response::Fenced { standing, .. }) => {
                BOOKKEEPING_BYTES + size_of_val(&standing.atomics[..])
            }
            Self::Steps(_, steps) => BOOKKEEPING_BYTES + steps.len(),
            _ => BOOKKEEPING_BYTES,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Pen {
    pub stream: Stream,
    pub generation: Generation,
    /// The lane's state as it will be once everything written is committed.
    pub state: State,
    pub agreements: AgreementWriter,
    tags: TagIndex,
    pub clock: Clock,
    /// The last record's summary, with the draft's entries and links added.
    summary: Summary,
    changes: Encoder,
    runs: RunsBuilder,
    replies: Vec<Reply>,
    /// The steps that wait for the draft to be committed.
    steps: StepEncoder,
    steps_bytes: usize,
    bookkeeping_bytes: usize,
    /// Whether the draft has entries that were stamped under the present links.
    has_entries: bool,
    /// Records that the pipeline has yet to take.
    sealed: VecDeque<(Record, Vec<Reply>)>,
}

impl Pen {
    /// Also returns what earlier heads have left open.
    pub fn new(host: &Host, log: &Log, generation: Generation) -> (Self, OpenAgreements) {
        let mut state = log.state_after_tail(host);
        let inherited = std::mem::take(&mut state.agreements).into_open();
        let summary = *host.store.tail(log.lane).next_back().map_or(host.tip(log.lane), Record::summary);
        let stream = host.local(log.lane);
        let mut clock = Clock::new(stream, summary.clock, host.now);
        // Epoch 0 means "none" wherever epochs are counted, so a region's history begins with 1.
        if clock.epoch() == Epoch(0) {
            clock.enter(host.now, Epoch(1));
        }
        let pen = Self {
            stream,
            generation,
            agreements: AgreementWriter::new(&inherited, summary.position.index + 1),
            tags: TagIndex::of(&state.tags),
            state,
            clock,
            summary,
            changes: Encoder::default(),
            runs: RunsBuilder::default(),
            replies: Vec::new(),
            steps: StepEncoder::default(),
            steps_bytes: 0,
            bookkeeping_bytes: 0,
            has_entries: false,
            sealed: VecDeque::new(),
        };
        (pen, inherited)
    }

    pub fn is_blank(&self) -> bool {
        self.bookkeeping_bytes + self.agreements.bytes() + self.steps_bytes == 0
            && self.clock.newest() == self.summary.clock
    }

    fn draft_bytes(&self) -> usize {
        self.runs.data_bytes() + self.bookkeeping_bytes + self.agreements.bytes() + self.steps_bytes
    }

    pub fn unsent_bytes(&self) -> usize {
        self.draft_bytes() + self.sealed.iter().map(|(record, _)| record.bytes().len()).sum::<usize>()
    }

    pub fn links(&self) -> &Links {
        &self.summary.links
    }

    pub fn stamp(&mut self, host: &Host, after: Stamp, count: u64) -> Stamp {
        self.clock.issue(host.now, after, count)
    }

    pub fn change(&mut self, host: &Host, change: Change) {
        if let Change::Tags(change) = &change {
            self.tags.follow(&self.state.tags, change);
            self.bookkeeping_bytes += change.bytes();
        }
        self.changes.at_version(host.version(), |out| change.encode(out));
        self.bookkeeping_bytes += BOOKKEEPING_BYTES;
        self.state.apply(change, &host.tuning);
    }

    /// Even with nothing else to write, this makes a record: its commit proves that the head leads.
    pub fn reply(&mut self, reply: Reply) {
        self.bookkeeping_bytes += reply.weight();
        self.replies.push(reply);
    }

    /// Like a reply, it makes a record.
    pub fn send_on_commit(&mut self, to: Lane, step: &Step) {
        if let Step::ToParticipant(ToParticipant::Commit { entry, .. }) = step {
            self.steps_bytes += entry.bytes();
        }
        self.steps_bytes += BOOKKEEPING_BYTES;
        self.steps.add(to, step);
    }

    /// Whether this head has committed that record. Its first record commits all that it inherited.
    pub fn has_committed(&self, host: &Host, LoggedAt(index): LoggedAt) -> bool {
        let tip = host.tip(self.stream.lane).position;
        tip.generation == self.generation && index <= tip.index
    }

    pub fn write_batch(&mut self, first: Stamp, count: u64, batch: &Bytes) {
        self.runs.add_batch(first, batch);
        self.count_entries(first, count);
    }

    /// Writes an entry to those of its shards that are in this lane, ending `slot` if it had one.
    pub fn write_atomic(&mut self, host: &Host, stamp: Stamp, shards: &Shards, slot: Stamp, data: &Bytes) {
        self.clock.lift(stamp);
        let lane_of = |shard: &Shard| host.layout.lane_of(*shard);
        for &shard in shards.iter().filter(|shard| lane_of(shard) == self.stream.lane) {
            // A reader must learn which hold an entry ends, even if the entry has only one shard.
            let spread =
                (shards.len() > 1 || slot != Stamp::ZERO).then(|| Spread { shards: shards.clone(), slot });
            self.runs.add(shard, stamp, spread, data.clone());
        }
        // One lane counts the entry: its decider, unless that is a key's lane and holds none of it.
        let counter = shards.iter().map(lane_of).find(|lane| *lane == stamp.lane());
        let is_counted = counter.or(shards.first().map(lane_of)) == Some(self.stream.lane);
        self.count_entries(stamp, is_counted.into());
    }

    /// Records that the entry with this stamp has these tags.
    pub fn write_tags(&mut self, host: &Host, stamp: Stamp, tags: Vec<Tag>) {
        if !tags.is_empty() {
            let capacity = host.tuning.remembered_tags;
            self.change(host, Change::Tags(TagChange::Write { tags, stamp, capacity }));
        }
    }

    pub fn check_guards(&self, tagging: &Tagging) -> Result<(), Refusal> {
        self.tags.check(&self.state.tags, &tagging.guards)
    }

    pub fn tag_locks(&self) -> &TagLocks {
        &self.tags.locks
    }

    /// Adds to the epoch lane's catalogue. It counts as no application's entry, but its epoch is closed and shipped.
    pub fn write_definition(&mut self, host: &Host, definition: &TopicDefinition) {
        let stamp = self.stamp(host, Stamp::ZERO, 1);
        self.runs.add(Shard::CATALOGUE, stamp, None, definition.to_bytes());
        self.count_entries(stamp, 0);
    }

    /// Has the present epoch closed and uploaded, as an entry would.
    pub fn count_as_entry(&mut self) {
        self.count_entries(self.clock.newest(), 0);
    }

    /// An entry has been stamped. Its links are this record's, even if only a later one will hold it.
    pub fn pin_links(&mut self) {
        self.has_entries = true;
    }

    fn count_entries(&mut self, stamp: Stamp, count: u64) {
        self.has_entries = true;
        self.summary.entries += count;
        self.summary.newest_entry = self.summary.newest_entry.max(stamp.epoch());
    }

    /// Takes on another lane's epoch, if it is newer. Returns false if that takes admissions which
    /// the news leaves out.
    pub fn adopt(&mut self, host: &Host, news: &News) -> bool {
        if news.clock.epoch() > self.clock.epoch() {
            let Some(missed) = news.admissions_after(self.state.admissions.count()) else { return false };
            self.enter(host, news.clock.epoch(), missed, Sources::default());
        }
        self.clock.hear(host.now, news.clock);
        true
    }

    /// Only the epoch lane has `sources`, which it logs after the links of its one admission.
    pub fn enter(&mut self, host: &Host, epoch: Epoch, admissions: &[Admission], sources: Sources) {
        // A record's links are those of all the entries stamped in it.
        if self.has_entries && !admissions.is_empty() {
            self.seal(host);
        }
        for admission in admissions {
            self.runs.add(
                Shard::ADMISSIONS,
                self.clock.start_of(admission.epoch),
                None,
                (admission.links, Trailing(sources)).to_bytes(),
            );
            self.summary.links = admission.links;
            self.change(host, Change::Admit(Box::new(*admission)));
            for succession in self.state.successions.0.unlogged(host, self.stream.lane, &admission.links) {
                reached!("a lane admitted records of an origin's next incarnation");
                self.change(host, Change::Succession(succession));
            }
        }
        self.clock.enter(host.now, epoch);
    }

    /// To be called between appends, each of which must be whole within one record.
    pub fn seal_if_full(&mut self, host: &Host) {
        if self.draft_bytes() >= FULL_DRAFT_BYTES {
            self.seal(host);
        }
    }

    pub fn seal(&mut self, host: &Host) {
        if let Some(batch) = self.agreements.take_batch() {
            Change::Agreements(batch).encode(&mut self.changes);
        }
        self.replies.extend(self.steps.drain().map(|(to, steps)| Reply::Steps(to, steps)));
        let holds = self.agreements.oldest_holds();
        let Position { generation: previous, index } = self.summary.position;
        let open = watermark(self.clock.newest(), holds.first().copied()).epoch();
        self.summary = Summary {
            position: Position { generation: self.generation, index: index + 1 },
            clock: self.clock.newest(),
            closed: Epoch(open.0 - 1),
            wall_ms: host.wall_ms,
            ..self.summary
        };
        let committed = host.tip(self.stream.lane).position.index;
        let header = Header {
            stream: self.stream,
            summary: self.summary,
            previous,
            committed,
            holds,
            ..Header::default()
        };
        let record = Record::build(header, &self.changes.take_bytes(), &mut self.runs);
        self.sealed.push_back((record, std::mem::take(&mut self.replies)));
        (self.bookkeeping_bytes, self.steps_bytes, self.has_entries) = (0, 0, false);
    }

    pub fn take_sealed(&mut self) -> Option<(Record, Vec<Reply>)> {
        self.sealed.pop_front()
    }
}
