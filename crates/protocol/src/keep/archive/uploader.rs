//! A holder's part: it gathers a stream's records as class 4 work, and has the store upload them.

use std::collections::{BTreeMap, BTreeSet};

use sennit_storage::{Answer, BucketOutcome, MAX_OBJECT_BYTES, Object, Query, Ticket, Want};
use sennit_wire::{Index, NodeId, Record, Seek, Stream, Time};

use super::marker::is_marker_shared;
use super::send;
use crate::context::{NodeContext, RangeMap, ReadWaiter};
use crate::flow::Background;
use crate::keep::history::doubtful_end;
use crate::lane::replica::Replica;
use crate::messages::{ArchiveMessage, UploadProgress, UploadRequest};
use crate::timeouts::UPLOAD_SILENCE_TIMEOUT;

/// This many objects may be in memory, whether they are being gathered or sent.
const MAX_OBJECTS: usize = 4;

/// One read is a few milliseconds' worth at the scheduler's rate.
const READ_QUANTA: u64 = 4;
const MIN_READ_BYTES: u64 = 64 << 10;

/// An object is sent in one burst, so it is a second's worth at most.
const OBJECT_QUANTA: u64 = 1000;

/// Small records cost far more in memory than their size.
const MAX_RECORDS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Uploader {
    uploads: BTreeMap<Stream, PendingUpload>,
    /// The objects that the store has, even if their uploads have been given up.
    sending: BTreeSet<Ticket>,
}

struct PendingUpload {
    request: UploadRequest,
    head: NodeId,
    began: Time,
    heard: Time,
    stage: UploadStage,
}

enum UploadStage {
    Queued,
    Gathering(UploadBuffer),
    Sending(Ticket),
    /// It is kept in case the head asks again.
    Ended(UploadProgress),
}

struct UploadBuffer {
    records: Vec<Record>,
    bytes: u64,
    until: Index,
    reading: Option<Ticket>,
    is_complete: bool,
}

impl Uploader {
    pub fn handle_request(
        &mut self,
        ctx: &mut NodeContext,
        replicas: &[Replica],
        head: NodeId,
        request: UploadRequest,
    ) {
        let (stream, id) = (request.stream, request.id);
        if self.uploads.get(&stream).is_none_or(|upload| upload.request.id != id) {
            let is_able = is_marker_shared(ctx)
                && RangeMap::may_change_bucket(ctx)
                && is_trusted(ctx, replicas, stream);
            let stage =
                if is_able { UploadStage::Queued } else { UploadStage::Ended(UploadProgress::Failed) };
            self.uploads
                .insert(stream, PendingUpload { request, head, began: ctx.now, heard: ctx.now, stage });
        }
        let upload = self.uploads.get_mut(&stream).expect("it was there, or has just been added");
        upload.heard = ctx.now;
        upload.send_progress(ctx);
    }

    pub fn tick(&mut self, now: Time) {
        self.uploads.retain(|_, upload| now - upload.heard < UPLOAD_SILENCE_TIMEOUT);
    }

    pub fn advance(&mut self, ctx: &mut NodeContext, replicas: &[Replica]) {
        let gathering =
            self.uploads.values().filter(|it| matches!(it.stage, UploadStage::Gathering(_))).count();
        for _ in gathering + self.sending.len()..MAX_OBJECTS + crate::timeouts::sw("XO") as usize {
            let queued = self.uploads.values_mut().filter(|it| matches!(it.stage, UploadStage::Queued));
            let Some(upload) = queued.min_by_key(|it| it.began) else { break };
            let until = ctx.store.tip(upload.request.stream).position.index.min(upload.request.last);
            upload.stage = UploadStage::Gathering(UploadBuffer {
                records: Vec::new(),
                bytes: 0,
                until,
                reading: None,
                is_complete: false,
            });
        }
        for upload in self.uploads.values_mut() {
            upload.read(ctx);
            self.sending.extend(upload.send_if_complete(ctx, replicas));
        }
    }

    pub fn handle_records(&mut self, ctx: &mut NodeContext, stream: Stream, ticket: Ticket, answer: Answer) {
        if let Some(PendingUpload { request, stage: UploadStage::Gathering(gathered), .. }) =
            self.uploads.get_mut(&stream)
            && gathered.reading.take_if(|reading| *reading == ticket).is_some()
        {
            gathered.take(ctx, request, answer);
        }
    }

    pub fn is_writing(&self, ticket: Ticket) -> bool {
        self.sending.contains(&ticket)
    }

    /// Returns the object that it has uploaded, if any.
    pub fn handle_outcome(
        &mut self,
        ctx: &mut NodeContext,
        ticket: Ticket,
        outcome: &BucketOutcome,
    ) -> Option<(Stream, Object)> {
        self.sending.remove(&ticket);
        let is_awaiting =
            |upload: &&mut PendingUpload| matches!(upload.stage, UploadStage::Sending(it) if it == ticket);
        let upload = self.uploads.values_mut().find(is_awaiting)?;
        let BucketOutcome::Uploaded(uploaded, leads) = outcome else {
            upload.end(ctx, UploadProgress::Failed);
            return None;
        };
        upload.end(ctx, UploadProgress::Uploaded(uploaded.clone(), leads.clone()));
        Some((upload.request.stream, uploaded.object))
    }
}

/// O1: a node uploads only what it would give to a reader.
fn is_trusted(ctx: &NodeContext, replicas: &[Replica], stream: Stream) -> bool {
    replicas.get(usize::from(stream.lane.0)).is_some_and(|replica| replica.is_verified(ctx))
        && doubtful_end(ctx, stream).is_none()
}

impl PendingUpload {
    /// A page from memory takes this thread's time, so a round has one at most.
    fn read(&mut self, ctx: &mut NodeContext) {
        let UploadStage::Gathering(gathered @ UploadBuffer { reading: None, is_complete: false, .. }) =
            &mut self.stage
        else {
            return;
        };
        if !ctx.flow.scheduler.may_send(ctx.now, Background::Upload) {
            return;
        }
        let (stream, from) = (self.request.stream, gathered.next(&self.request));
        let (seek, want) = (Seek { from, ..Seek::default() }, Want::Records { until: gathered.until });
        let max_bytes =
            (READ_QUANTA * ctx.flow.scheduler.quantum_bytes()).clamp(MIN_READ_BYTES, MAX_OBJECT_BYTES) as u32;
        let query = Query { stream, seek, want, max_bytes, last_epoch: None };
        let mut found = ctx.store.find(query.clone());
        if ctx.store.first_with_stand_in(stream, from..=from).is_some() {
            found = ctx.store.or_from_bucket(found, query);
        }
        match ctx.await_found(found, ReadWaiter::Uploader(stream)) {
            Ok(answer) => {
                gathered.take(ctx, &self.request, answer);
                ctx.flow.scheduler.wake_by(ctx.now);
            }
            Err(ticket) => gathered.reading = Some(ticket),
        }
    }

    fn send_if_complete(&mut self, ctx: &mut NodeContext, replicas: &[Replica]) -> Option<Ticket> {
        let UploadStage::Gathering(UploadBuffer { records, is_complete: true, .. }) = &mut self.stage else {
            return None;
        };
        let UploadRequest { stream, ref archive, first, .. } = self.request;
        if records.is_empty() || !RangeMap::may_change_bucket(ctx) || !is_trusted(ctx, replicas, stream) {
            self.end(ctx, UploadProgress::Failed);
            return None;
        }
        // O1: a request may be carried out twice, and the second upload must not touch the first's object.
        let id = ctx.random.u64(..);
        if stream.lane.0 == 1 { tracing::info!("XU gathered {:?} first={first} n={} in {:?}", stream.origin, records.len(), ctx.now - self.began); }
        let ticket = ctx.store.upload(archive.clone(), id, first, std::mem::take(records));
        self.stage = UploadStage::Sending(ticket);
        Some(ticket)
    }

    fn end(&mut self, ctx: &mut NodeContext, progress: UploadProgress) {
        if self.request.stream.lane.0 == 1 { tracing::info!("XU ended {:?} first={} in {:?}", self.request.stream.origin, self.request.first, ctx.now - self.began); }
        self.stage = UploadStage::Ended(progress);
        self.send_progress(ctx);
    }

    fn send_progress(&self, ctx: &mut NodeContext) {
        let progress =
            if let UploadStage::Ended(end) = &self.stage { end.clone() } else { UploadProgress::Working };
        send(
            ctx,
            self.head,
            ArchiveMessage::Progress { stream: self.request.stream, id: self.request.id, progress },
        );
    }
}

impl UploadBuffer {
    fn next(&self, request: &UploadRequest) -> Index {
        self.records.last().map_or(request.first, |last| last.index() + 1)
    }

    /// The object ends early at whatever is not here. The next may come from another node.
    fn take(&mut self, ctx: &mut NodeContext, request: &UploadRequest, answer: Answer) {
        let records = if let Answer::Records(records) = answer { records } else { Vec::new() };
        let max_bytes = (OBJECT_QUANTA * ctx.flow.scheduler.quantum_bytes()).min(MAX_OBJECT_BYTES);
        self.is_complete =
            records.first().is_none_or(|it| !it.header().indexes().contains(&self.next(request)));
        for record in records {
            if self.is_complete {
                break;
            }
            ctx.flow.scheduler.record_sent(Background::Upload, record.bytes().len() as u64);
            self.bytes += record.plain_bytes() as u64;
            self.is_complete = record.stream_state().closed >= request.through
                || record.index() >= self.until
                || self.bytes >= max_bytes
                || self.records.len() >= MAX_RECORDS;
            self.records.push(record);
        }
    }
}
