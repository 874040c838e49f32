//! The answers that come to one cursor, and which of them to believe.
//!
//! Records never change, so any page will do that begins where the last one ended, whichever replica
//! or repeat of the read it comes from. Anything else is dropped, and at worst the cursor asks again.

use std::collections::VecDeque;

use sennit_wire::{Index, NodeId, Read, ReadAnswer, Stamp, Stream, Time};

use super::page::DecodedPage;

#[derive(Default)]
pub struct ReadStream {
    pub stream: Stream,
    /// The serial of the read that was last sent.
    pub serial: u64,
    /// Serials before this one sought something else.
    first_serial: u64,
    /// Where the next page must begin.
    next: Index,
    /// The watermark at which the replica stops sending.
    until: Stamp,
    /// Whether a replica is thought to be sending pages unasked.
    pub is_open: bool,
    /// What has yet to be taken. The read's window bounds it.
    pub answers: VecDeque<Answered>,
}

pub struct Answered {
    pub node: NodeId,
    pub arrived: Time,
    pub answer: ReadAnswer,
    /// A page's entries, if they were decoded as it arrived.
    pub decoded: Option<DecodedPage>,
}

/// What came of an answer.
pub enum AnswerFate {
    Taken,
    Stale,
    /// The pages no longer fit together, and must be asked for afresh.
    Broken,
}

impl ReadStream {
    /// Notes a read, and returns whether it only renews the one before.
    pub fn ask(&mut self, read: &Read, is_waiting: bool) -> bool {
        let renews = (is_waiting || self.is_open) && read.seek.from == self.next;
        if !renews {
            self.first_serial = self.serial + 1;
        }
        (self.stream, self.next, self.is_open) = (read.stream, read.seek.from, read.window_bytes > 0);
        self.until = read.until;
        renews
    }

    /// Whether a read with this serial sought what is still sought.
    pub fn is_wanted(&self, serial: u64) -> bool {
        serial >= self.first_serial
    }

    /// `is_waiting` says whether the last read is still without an answer.
    pub fn handle_answer(&mut self, serial: u64, answered: Answered, is_waiting: bool) -> AnswerFate {
        if !self.is_wanted(serial) || !is_waiting && !self.is_open {
            return AnswerFate::Stale;
        }
        let is_current = serial == self.serial;
        match &answered.answer {
            ReadAnswer::Page(page) if page.from == self.next => {
                self.next = page.next_after(self.next);
                self.is_open &= is_current && page.watermark() < self.until;
            }
            ReadAnswer::Page(page) if is_current && page.next_after(page.from) > self.next => {
                return AnswerFate::Broken;
            }
            ReadAnswer::Page(_) => return AnswerFate::Stale,
            _ if is_waiting => self.is_open = false,
            // The pages before it get their chance to be delivered.
            _ => return if is_current { AnswerFate::Broken } else { AnswerFate::Stale },
        }
        self.answers.push_back(answered);
        AnswerFate::Taken
    }
}
