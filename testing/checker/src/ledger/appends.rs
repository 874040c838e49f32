//! What the ledger keeps of each append. Every mention of it must agree with the first.

use super::{Ledger, NEVER, NONE, Slot, Step};
use crate::{Outcome, Promise, Region, Report, Stamp, Time, Writer};

pub(crate) struct Entry {
    pub stamp: Stamp,
    digest: u64,
    /// The earliest attempt.
    pub begun: Time,
    /// The earliest answer of any kind.
    pub ended: Time,
    pub acknowledged: Time,
    /// The session and the client of every attempt, or [`NONE`] if the attempts differ in them.
    pub session: u32,
    pub client: u32,
    pub(super) first_slot: u32,
    pub width: u16,
    pub origin: Region,
    pub keyed: bool,
    /// It was acknowledged or delivered.
    pub stamped: bool,
    /// It is stamped, or a writer was told that it was committed.
    pub exists: bool,
    /// Some attempt was told that it is not appended.
    pub refused: bool,
}

/// The attempts of a keyed append.
#[derive(Default)]
pub(crate) struct Repeats {
    pub attempts: u32,
    answers: u32,
    /// No attempt that is still unanswered began before this.
    open_since: Time,
    /// The attempts that were told "too old".
    pub too_old: Vec<Span>,
    /// When an attempt was first told that another append has the key.
    pub reused: Option<Time>,
}

/// An attempt began at `began` or later, and had its answer at `ended`.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub began: Time,
    pub ended: Time,
}

pub(super) struct Content<'a> {
    pub origin: Region,
    pub shards: &'a [u64],
    pub digest: u64,
}

pub(super) struct Attempt {
    pub at: Time,
    pub session: u64,
    pub client: u64,
    pub keyed: bool,
    pub writer: Option<Writer>,
}

impl Ledger {
    pub(super) fn begin_append(&mut self, id: u64, content: &Content, attempt: Attempt, report: &mut Report) {
        let number = self.mention(id, content, |_| "it was sent".into(), report);
        let (session, client) = (self.session(attempt.session), self.clients.number(attempt.client));
        let entry = &mut self.entries[number as usize];
        if entry.begun == NEVER {
            (entry.session, entry.client, entry.keyed) = (session, client, attempt.keyed);
            self.sessions[session as usize].push(Step::Began(number));
            self.writers.extend(attempt.writer.map(|writer| (number, writer)));
        } else if entry.keyed && attempt.keyed {
            // Any attempt may be the one that took effect, so only what they share can be relied on.
            entry.session = if entry.session == session { session } else { NONE };
            entry.client = if entry.client == client { client } else { NONE };
        } else {
            return report
                .violate(Promise::WellFormed, || format!("Append {id} has no key, yet began twice."));
        }
        entry.begun = entry.begun.min(attempt.at);
        if entry.keyed {
            let repeats = self.repeats.entry(number).or_default();
            let is_alone = repeats.attempts == repeats.answers;
            repeats.open_since = if is_alone { attempt.at } else { repeats.open_since.min(attempt.at) };
            repeats.attempts += 1;
        }
    }

    pub(super) fn end_append(
        &mut self,
        at: Time,
        id: u64,
        session: u64,
        outcome: Outcome,
        report: &mut Report,
    ) {
        let Some(number) = self.ids.find(id).filter(|number| self.entry(*number).begun != NEVER) else {
            return report.violate(Promise::WellFormed, || format!("Append {id} ended before it began."));
        };
        let entry = &mut self.entries[number as usize];
        entry.ended = entry.ended.min(at);
        entry.refused |= outcome == Outcome::Refused;
        match (self.repeats.get_mut(&number), outcome) {
            (Some(repeats), _) => {
                repeats.answers += 1;
                match outcome {
                    Outcome::TooOld => repeats.too_old.push(Span { began: repeats.open_since, ended: at }),
                    Outcome::KeyReused => {
                        repeats.reused = Some(repeats.reused.map_or(at, |first| first.min(at)))
                    }
                    _ => {}
                }
            }
            (None, Outcome::KeyReused) => report.violate(Promise::Once, || {
                format!("Append {id} has no key, yet was told that it reused one.")
            }),
            (None, _) => {}
        }
        if let Outcome::Acknowledged(stamp) = outcome {
            entry.acknowledged = entry.acknowledged.min(at);
            self.stamp(number, stamp, |_| format!("session {session} had it acknowledged"), report);
            let session = self.session(session);
            self.sessions[session as usize].push(Step::Got(number));
        }
    }

    /// The append's number. `how` says who is mentioning it, in case they disagree with the first mention.
    pub(super) fn mention(
        &mut self,
        id: u64,
        content: &Content,
        how: impl Fn(&Self) -> String,
        report: &mut Report,
    ) -> u32 {
        let number = self.ids.number(id);
        let Some(entry) = self.entries.get(number as usize) else {
            self.add_entry(number, content);
            return number;
        };
        let shards = self.shards_of(number).map(|shard| self.shard_name(shard));
        let has_same_shards = shards.eq(content.shards.iter().copied());
        if !has_same_shards || entry.origin != content.origin {
            report.violate(if has_same_shards { Promise::Durable } else { Promise::Atomic }, || {
                let place = self.place_name(content.origin, content.shards);
                format!("There is {},\nbut {} as {place}.", self.entry_name(number), how(self))
            });
        } else if entry.digest != content.digest {
            report.violate(Promise::Durable, || {
                let (name, first, second) = (self.entry_name(number), entry.digest, content.digest);
                format!("The payload of {name} has digest {first},\nbut {} with digest {second}.", how(self))
            });
        }
        number
    }

    pub(super) fn stamp(
        &mut self,
        number: u32,
        stamp: Stamp,
        how: impl Fn(&Self) -> String,
        report: &mut Report,
    ) {
        let entry = &mut self.entries[number as usize];
        if !entry.stamped {
            (entry.stamp, entry.stamped, entry.exists) = (stamp, true, true);
        } else if entry.stamp != stamp {
            let first = entry.stamp;
            report.violate(Promise::Once, || {
                format!(
                    "The stamp of {} is {first},\nbut {} with stamp {stamp}.",
                    self.entry_name(number),
                    how(self)
                )
            });
        }
    }

    fn add_entry(&mut self, entry: u32, content: &Content) {
        let width = u16::try_from(content.shards.len()).unwrap_or(u16::MAX);
        self.entries.push(Entry {
            stamp: Stamp::default(),
            digest: content.digest,
            begun: NEVER,
            ended: NEVER,
            acknowledged: NEVER,
            session: NONE,
            client: NONE,
            first_slot: self.slots.len() as u32,
            width,
            origin: content.origin,
            keyed: false,
            stamped: false,
            exists: false,
            refused: false,
        });
        let shards = content.shards[..width.into()].iter().map(|shard| self.shards.number(*shard));
        self.slots.extend(shards.map(|shard| Slot { entry, shard }));
        self.first_deliveries.resize(self.entries.len() * self.regions(), NEVER);
    }
}
