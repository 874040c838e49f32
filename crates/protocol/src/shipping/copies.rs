//! All that a node copies: each lane's remote streams, and its gaps. They share one disk with the
//! local appends, so this decides whose records are stored next.

use std::collections::{BTreeMap, VecDeque};

use sennit_storage::{Answer, Mark, Space, Ticket};
use sennit_wire::{CopyReport, Index, Lane, Links, NodeId, Origin, Record, Stream};

use super::backfill::Backfill;
use super::copy::Copy;
use super::feeds::size;
use super::packer::Packer;
use super::puller::{Fault, Puller};
use super::{Neighbours, Pacing, Status, Subject};
use crate::control::Births;
use crate::history::{RangeMap, Repair};
use crate::host::Host;
use crate::lane::{Log, Replica};

/// Each write is padded to a whole block, so a disk that is short of space copies in bulk.
const THRIFTY_COPY_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct Copies {
    /// The lanes that this node is a member of.
    lanes: BTreeMap<Lane, LaneCopies>,
    /// The lanes that it has history to copy of.
    backfills: BTreeMap<Lane, Backfill>,
    /// What has been stored and is not yet on disk. Local appends queue behind it, so it is capped.
    unsynced: VecDeque<(Mark, u64)>,
    unsynced_bytes: u64,
}

struct LaneCopies {
    copies: BTreeMap<Origin, Copy>,
    packer: Packer,
    /// The newest epoch of each origin that is wholly on disk.
    closed: Links,
}

impl Copies {
    pub fn follow_map(&mut self, host: &mut Host) {
        for lane in host.layout.all_lanes() {
            if host.map.placement(lane).is_some_and(|placement| placement.includes(host.me)) {
                self.lanes.entry(lane).or_insert_with(|| LaneCopies::new(host, lane));
            } else {
                self.lanes.remove(&lane);
            }
        }
    }

    pub fn closed(&self, lane: Lane) -> Option<&Links> {
        self.lanes.get(&lane).map(|copies| &copies.closed)
    }

    pub fn is_whole(host: &Host, log: &Log) -> bool {
        let mut streams = host.remote_origins().map(|origin| Stream { lane: log.lane, origin });
        streams.all(|stream| host.store.tip(stream).closed >= RangeMap::admitted(host, stream))
            && log.has_all_keys()
    }

    fn puller(&mut self, Subject { stream, history }: Subject) -> Option<&mut Puller> {
        match history {
            true => self.backfills.get_mut(&stream.lane)?.puller.as_mut(),
            false => self.lanes.get_mut(&stream.lane)?.copies.get_mut(&stream.origin)?.puller.as_mut(),
        }
    }

    pub fn hear_records(
        &mut self,
        host: &mut Host,
        region: Option<Origin>,
        batch: (Subject, u64, Index),
        births: &Births,
        records: Vec<Record>,
        pacing: Pacing,
    ) {
        let (subject, token, index) = batch;
        // Records name other origins' epochs, so they mean something only if the origins are the same.
        let origins = records.last().map(|last| last.summary().links).unwrap_or_default();
        let is_pinned = |origin| host.map.births.is_same(births, origin);
        if is_pinned(subject.stream.origin)
            && origins.iter().all(|(origin, _)| is_pinned(origin))
            && records.iter().all(|record| record.header().stream == subject.stream)
            && let Some(puller) = self.puller(subject)
            // Those of an earlier source cannot be held back, since the puller knows only its present one.
            && region.is_some_and(|region| region == puller.source.0 || host.may_exchange_with(region))
        {
            puller.handle_pacing(host, pacing, size(&records));
            puller.hear_records(host, token, index, records);
        }
    }

    pub fn hear_sent(&mut self, host: &Host, end: (Subject, u64, Index), bytes: u64, serial: u64) {
        let (subject, token, next) = end;
        if let Some(puller) = self.puller(subject) {
            puller.hear_sent(host.now, token, next, bytes, serial);
        }
    }

    pub fn hear_status(
        &mut self,
        host: &mut Host,
        from: NodeId,
        subject: Subject,
        token: u64,
        status: Status,
    ) {
        let stream = subject.stream;
        let copy = self.lanes.get_mut(&stream.lane).and_then(|lane| lane.copies.get_mut(&stream.origin));
        if let Some(copy) = copy.filter(|_| !subject.history) {
            copy.scout.hear(host, stream, (from, token), &status);
        }
        if let Some(puller) = self.puller(subject).filter(|puller| puller.source.1 == from) {
            puller.hear_status(host, token, status);
        }
    }

    pub fn hear_packed(&mut self, host: &mut Host, lane: Lane, ticket: Ticket, answer: Answer) {
        if let Some(lane) = self.lanes.get_mut(&lane) {
            lane.packer.hear_answer(host, ticket, answer);
        }
    }

    /// Stops waiting for a node whose process is known to be gone.
    pub fn hear_down(&mut self, node: NodeId) {
        self.pullers_of(node).for_each(|puller| _ = puller.fault.get_or_insert(Fault::Missing));
    }

    pub fn hear_traffic(&mut self, host: &Host, from: NodeId, serial: u64) {
        self.pullers_of(from).for_each(|puller| puller.loss.hear_traffic(host.now, serial));
    }

    fn pullers_of(&mut self, node: NodeId) -> impl Iterator<Item = &mut Puller> {
        self.pullers().filter(move |puller| puller.source.1 == node)
    }

    fn pullers(&mut self) -> impl Iterator<Item = &mut Puller> {
        let copies =
            self.lanes.values_mut().flat_map(|lane| lane.copies.values_mut()).map(|copy| &mut copy.puller);
        copies.chain(self.backfills.values_mut().map(|backfill| &mut backfill.puller)).flatten()
    }

    /// Stores what has arrived as far as the disk can take it: the oldest epochs first, so that the
    /// region's view advances during a catch-up, and history last, but for what this node has requested.
    pub fn advance(&mut self, host: &mut Host, replicas: &[Replica]) {
        self.note_synced(host);
        let cap = match host.store.space() {
            Space::Exhausted => 0,
            _ if host.is_disk_full() => host.tuning.unsynced_copy_bytes.max(THRIFTY_COPY_BYTES),
            _ => host.tuning.unsynced_copy_bytes + self.fair_share_bytes(host),
        };
        let before = self.unsynced_bytes;
        for (lane, backfill) in &mut self.backfills {
            if self.unsynced_bytes < cap && backfill.has_requested_records() {
                self.unsynced_bytes += backfill.store_next(host, replicas[usize::from(lane.0)].log());
            }
        }
        while self.unsynced_bytes < cap
            && let Some((stream, copy)) = oldest_ready(&mut self.lanes, host)
        {
            self.unsynced_bytes += copy.store_next(host, stream);
        }
        for (lane, backfill) in &mut self.backfills {
            if self.unsynced_bytes <= cap / 4
                && cap > 0
                && backfill.puller.as_ref().is_some_and(Puller::is_ready)
            {
                self.unsynced_bytes += backfill.store_next(host, replicas[usize::from(lane.0)].log());
            }
        }
        if self.unsynced_bytes > before {
            self.unsynced.push_back((host.store.written(), self.unsynced_bytes - before));
        }
    }

    /// When local records queue for the disk, each other region's may too. An overloaded disk then holds
    /// appends back, where otherwise remote entries would fall ever further behind.
    fn fair_share_bytes(&self, host: &Host) -> u64 {
        let local_bytes = host.store.unsynced_bytes().saturating_sub(self.unsynced_bytes);
        local_bytes * host.remote_origins().count() as u64
    }

    fn note_synced(&mut self, host: &Host) {
        let durable = host.store.durable();
        while let Some((_, bytes)) = self.unsynced.pop_front_if(|(mark, _)| *mark <= durable) {
            self.unsynced_bytes -= bytes;
        }
        for LaneCopies { copies, closed, .. } in self.lanes.values_mut() {
            for (origin, copy) in copies {
                while let Some((_, epoch)) = copy.unsynced.pop_front_if(|(mark, _)| *mark <= durable) {
                    closed[*origin] = epoch;
                }
            }
        }
    }

    pub fn tick(&mut self, host: &mut Host, replicas: &[Replica], repairs: &[Repair]) {
        let map = host.map.clone();
        host.scheduler.inbound_backlog_bytes =
            self.pullers().map(|it| it.backlog_bytes).fold(0, u64::saturating_add);
        let is_split = Neighbours::is_split(host);

        for (&lane, LaneCopies { copies, packer, .. }) in &mut self.lanes {
            packer.tick(host, is_split);
            let replica = &replicas[usize::from(lane.0)];
            // Before it has caught up, a replica does not know what its region has admitted.
            if let Some(placement) = map.placement(lane).filter(|_| replica.serves_reads()) {
                copies
                    .iter_mut()
                    .for_each(|(&origin, copy)| copy.tick(host, Stream { lane, origin }, placement));
            }
        }
        for (lane, _) in
            self.backfills.extract_if(.., |lane, _| repairs.iter().all(|it| it.stream.lane != *lane))
        {
            host.damaged.remove(&lane);
        }
        repairs.iter().for_each(|repair| _ = self.backfills.entry(repair.stream.lane).or_default());
        for (lane, backfill) in &mut self.backfills {
            let repairs: Vec<_> = repairs.iter().filter(|it| it.stream.lane == *lane).copied().collect();
            backfill.tick(host, &replicas[usize::from(lane.0)], &repairs);
        }
    }

    pub fn reports(&self, host: &Host, lane: Lane) -> Vec<CopyReport> {
        let report = |(&origin, copy): (&Origin, &Copy)| {
            let puller = copy.puller.as_ref().filter(|puller| puller.is_answered());
            CopyReport {
                origin,
                tip: *host.store.tip(Stream { lane, origin }),
                offered: puller.and_then(|puller| puller.offered).unwrap_or_default(),
                source: puller.map(|puller| puller.source.0),
            }
        };
        self.lanes.get(&lane).map_or_else(Vec::new, |lane| lane.copies.iter().map(report).collect())
    }
}

fn oldest_ready<'a>(
    lanes: &'a mut BTreeMap<Lane, LaneCopies>,
    host: &Host,
) -> Option<(Stream, &'a mut Copy)> {
    let copies = lanes.iter_mut().flat_map(|(&lane, it)| {
        it.copies.iter_mut().map(move |(&origin, copy)| (Stream { lane, origin }, copy))
    });
    let ready = copies
        .filter(|(_, copy)| copy.puller.as_ref().is_some_and(|it| it.is_ready() && it.is_trusted(host)));
    // A stream that is level with what is admitted comes before any that is ahead of it.
    ready.min_by_key(|(stream, _)| {
        host.store.tip(*stream).closed.0.saturating_sub(host.tip(stream.lane).links[stream.origin].0)
    })
}

impl LaneCopies {
    fn new(host: &mut Host, lane: Lane) -> Self {
        let copy = |origin| (origin, Copy::new(host, Stream { lane, origin }));
        Self {
            copies: host.remote_origins().map(copy).collect(),
            packer: Packer::new(host, lane),
            closed: Links::default(),
        }
    }
}
