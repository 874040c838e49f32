//! Answers a query from the cache, or plans a read of the disk.

use std::collections::VecDeque;

use sennit_wire::{Index, Seek};

use super::Store;
use crate::catalog::StreamLog;
use crate::job::read::{Basis, Read};
use crate::query::page_through;
use crate::span::{Fault, Span};
use crate::{Answer, Found, Mark, Query, Ticket, Want};

const MAX_READS: usize = 1024;

/// Bounds the time that one query takes from the protocol's thread.
const MAX_CACHED_RECORDS: usize = 512;

/// How many extents one read may cover or leap over.
const MAX_SPANS: usize = 64;

#[derive(Debug, Default)]
pub struct Reads {
    tickets: u64,
    /// Waiting here, or out as jobs.
    count: usize,
    ready: VecDeque<Read>,
    /// Reads of records that are not on disk until this mark.
    early: VecDeque<(Mark, Read)>,
    /// How many indexes have been rebuilt.
    pub rebuilds: u64,
}

enum Plan {
    Answer(Answer),
    Read { spans: Vec<Span>, after_gap: bool },
}

impl Store {
    pub fn find(&mut self, query: Query) -> Found {
        self.reads.tickets += 1;
        if let Some(log) = self.catalog.streams.get_mut(&query.stream) {
            log.cache.read_ms = self.wall_ms;
        }
        let ticket = Ticket(self.reads.tickets);
        self.begin(ticket, query).map_or(Found::Later(ticket), Found::Now)
    }

    fn begin(&mut self, ticket: Ticket, query: Query) -> Option<Answer> {
        match self.plan(&query) {
            Plan::Answer(answer) => Some(self.complete(&query, answer)),
            Plan::Read { .. } if self.reads.count >= MAX_READS => Some(Answer::Missing),
            Plan::Read { spans, after_gap } => {
                let on_disk = spans.iter().all(|span| span.ends_before(self.writer.durable_place));
                let basis = self.basis(&query);
                let read = Read { ticket, query, spans, after_gap, basis };
                self.reads.count += 1;
                if on_disk {
                    self.reads.ready.push_back(read);
                } else {
                    self.reads.early.push_back((self.writer.written, read));
                }
                None
            }
        }
    }

    fn basis(&self, query: &Query) -> Basis {
        let trim = &self.log(query.stream).trim;
        let trimmed = if query.seek.is_reached_by(&trim.through) { trim.index() } else { 0 };
        Basis { rebuilds: self.reads.rebuilds, trimmed }
    }

    fn plan(&self, query: &Query) -> Plan {
        let log = self.log(query.stream);
        if self.is_trimmed(log, query) {
            return Plan::Answer(Answer::Trimmed);
        }
        let seek = Seek { from: query.seek.from.max(log.trim.index() + 1), ..query.seek };
        let tip = log.tip.index();
        match (&query.want, seek.is_reached_by(&log.tip.summary), &log.tip.holds) {
            (Want::Records { until }, reached, _) if !reached || *until < seek.from => {
                Plan::Answer(Answer::Records(Vec::new()))
            }
            (Want::Runs(selection), false, Some(holds)) => {
                Plan::Answer(Answer::Page(page_through(&log.tip.summary, holds, selection)))
            }
            // The job finds nothing that reaches the seek, and so reads the tip's header.
            (Want::Runs(_), false, None) => self.plan_read(log, tip, tip, false),
            _ => match log.cache.seek(&seek) {
                Ok(records) => Plan::Answer(query.answer_from(records.take(MAX_CACHED_RECORDS))),
                Err(uncached) => {
                    let Some(piece) = log.history.seek(&seek) else { return Plan::Answer(Answer::Missing) };
                    let after_gap =
                        seek.from < piece.first && log.history.piece_at(piece.first - 1).is_none();
                    self.plan_read(log, piece.first.max(seek.from), uncached.min(tip), after_gap)
                }
            },
        }
    }

    fn is_trimmed(&self, log: &StreamLog, query: &Query) -> bool {
        query.seek.is_reached_by(&log.trim.through)
            && match &query.want {
                Want::Records { .. } => true,
                Want::Runs(_) if query.stream.lane == self.identity.layout.epoch_lane() => false,
                Want::Runs(selection) => log.trim.dropped_above(selection, query.seek.after),
            }
    }

    /// Plans to read from `first` up to `last` or the next gap.
    fn plan_read(&self, log: &StreamLog, first: Index, last: Index, after_gap: bool) -> Plan {
        let mut spans: Vec<Span> = Vec::new();
        for piece in log.history.overlapping(first..=last).take(MAX_SPANS) {
            if spans.last().is_some_and(|span| span.last + 1 != piece.first) {
                break;
            }
            spans.push(self.catalog.span(piece, &(first..=last)));
        }
        if spans.is_empty() { Plan::Answer(Answer::Missing) } else { Plan::Read { spans, after_gap } }
    }

    /// Adds to a page what only the store knows.
    fn complete(&self, query: &Query, mut answer: Answer) -> Answer {
        if let Answer::Page(page) = &mut answer {
            let log = self.log(query.stream);
            page.at_end = page.through.position.index >= log.tip.index();
            if query.seek.is_reached_by(&log.trim.through) {
                page.trimmed_links = Some(log.trim.through.links);
            }
        }
        answer
    }

    pub(super) fn poll_read(&mut self) -> Option<Read> {
        if self.reads.early.front().is_some_and(|(mark, _)| *mark <= self.writer.durable) {
            return self.reads.early.pop_front().map(|(_, read)| read);
        }
        self.reads.ready.pop_front()
    }

    pub(super) fn handle_read(
        &mut self,
        ticket: Ticket,
        query: Query,
        basis: Basis,
        result: Result<Answer, Fault>,
    ) -> Option<Answer> {
        self.reads.count -= 1;
        let tip = self.log(query.stream).tip.index();
        match result {
            // What a read found says nothing if its records were trimmed or moved while it was out.
            _ if basis != self.basis(&query) => self.begin(ticket, query),
            // It went only for the holds of a tip that has since moved on.
            Ok(Answer::Page(page)) if page.through.position.index < query.seek.from.min(tip) => {
                self.begin(ticket, query)
            }
            Ok(answer) => Some(self.complete(&query, answer)),
            Err(fault) => {
                self.handle_fault(fault);
                Some(Answer::Missing)
            }
        }
    }

    /// Turns a damaged record into a gap, or has a damaged index rebuilt.
    pub(super) fn handle_fault(&mut self, fault: Fault) {
        match fault {
            Fault::Record(stream, index, extent) => {
                let history = &mut self.catalog.stream(stream).history;
                if history.piece_at(index).is_some_and(|piece| piece.extent == extent) {
                    history.carve(index..=index);
                    self.totals.damage_found += 1;
                }
            }
            Fault::Table(extent) => {
                if let Some(segment) = self.catalog.segments.get_mut(&extent.segment) {
                    self.totals.damage_found += u64::from(!segment.index_is_damaged);
                    segment.index_is_damaged = true;
                    self.upkeep.due = true;
                }
            }
            Fault::Passing => {}
        }
    }
}
