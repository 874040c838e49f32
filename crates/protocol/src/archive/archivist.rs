//! The head's part: it decides what is uploaded and when, commits each object, and keeps the lane's manifest.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use sennit_storage::{Archive, BucketOutcome, MAX_OBJECT_BYTES, Publication, Ticket, Upload};
use sennit_wire::{Epoch, Generation, Index, Lane, NodeId, Origin, Stream, Summary, Time, Wire};

use super::{
    ArchiveMessage, ExplicitCutoffs, Manifest, RETRY_INTERVAL, SILENCE_TIMEOUT, UploadProgress,
    UploadRequest, send,
};
use crate::head::Pen;
use crate::history::RangeMap;
use crate::host::Host;
use crate::lane::{Change, Log};
use crate::rollback::Comparison;

/// A manifest may be written this many times in each `upload_after`.
const MANIFESTS_PER_INTERVAL: u32 = 4;

/// All that waits for an upload should take no more than this fraction of a disk.
const WAITING_FRACTION: u64 = 8;

/// An object that the head cannot read is uploaded again after this long. Each attempt leaves an object behind.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);

/// How often a head looks for each stream's oldest object: usually, and while the bucket has errors to report.
const PROBE_INTERVALS: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(5)];

pub(super) struct Archivist {
    lane: Lane,
    pub generation: Generation,
    streams: BTreeMap<Origin, StreamUploads>,
    publisher: Publisher,
    probed_at: Option<Time>,
}

struct StreamUploads {
    stream: Stream,
    /// It is to be uploaded until this epoch is closed in the bucket, however little that takes.
    due_through: Epoch,
    /// Since when it has had something that a backup needs, and that is not in the bucket.
    waiting_since: Option<Time>,
    stage: Stage,
    /// When the stage is next begun or repeated.
    retry_at: Time,
    /// Whether the last node that was asked failed to upload.
    has_failed: bool,
}

enum Stage {
    Idle,
    Uploading {
        request: Box<UploadRequest>,
        node: NodeId,
        heard: Time,
    },
    /// The head makes sure that it sees the same bucket as the uploader.
    Checking {
        upload: Box<Upload>,
        ticket: Option<Ticket>,
        since: Time,
    },
    Checked(Box<Upload>),
}

#[derive(Default)]
struct Publisher {
    published: Published,
    running: Option<(Ticket, Published)>,
    /// For the objects that no manifest names yet, and for those that the running one does: since when they have waited.
    waiting_since: [Option<Time>; 2],
    next_at: Time,
}

#[derive(Default)]
struct Published {
    manifest: Bytes,
    cutoffs: ExplicitCutoffs,
    /// Each stream's trim, and how much of what that covers had been uploaded.
    trimmed: BTreeMap<Origin, (Index, Index)>,
}

impl Archivist {
    pub fn new(host: &Host, lane: Lane) -> Self {
        let uploads = |origin| {
            let stream = Stream { lane, origin };
            let due_through = uploadable_epoch(host, stream);
            (
                origin,
                StreamUploads {
                    stream,
                    due_through,
                    waiting_since: None,
                    stage: Stage::Idle,
                    retry_at: host.now,
                    has_failed: false,
                },
            )
        };
        Self {
            lane,
            generation: host.tip(lane).position.generation,
            streams: host.cluster.origins().map(uploads).collect(),
            publisher: Publisher { waiting_since: [Some(host.now), None], ..Publisher::default() },
            probed_at: None,
        }
    }

    /// A report must not wait for the next tick to show an entry that has been acknowledged.
    pub fn waiting_since(&self, host: &Host) -> Option<Time> {
        let since = |&StreamUploads { stream, waiting_since, .. }: &StreamUploads| {
            let covered = covered(host, stream, host.store.archive(stream));
            waiting_since.or(is_waiting(host, stream, &covered).then_some(host.now))
        };
        self.streams.values().map(since).chain(self.publisher.waiting_since).flatten().min()
    }

    pub fn tick(&mut self, host: &mut Host, log: &Log, pen: &mut Pen) {
        for uploads in self.streams.values_mut() {
            // Records that retention takes first are never uploaded, but a restore stops at them until a manifest says so.
            let trimmed = log.state.retention.trimmed_through(uploads.stream.origin);
            let is_overtaken = trimmed
                > host.store.archived(uploads.stream).max(self.publisher.trimmed(uploads.stream.origin));
            let overtaken = uploads.waiting_since.filter(|_| is_overtaken);
            let unpublished = &mut self.publisher.waiting_since[0];
            *unpublished =
                [uploads.commit(host, log, pen), overtaken, *unpublished].into_iter().flatten().min();
            uploads.tick(host, pen);
            if host.store.options().retain_bytes.is_some() {
                host.store.measure_archive(uploads.stream);
            }
        }
        let interval = PROBE_INTERVALS[usize::from(host.store.has_recent_bucket_error())];
        if self.probed_at.is_none_or(|last| host.now - last >= interval) {
            self.probed_at = Some(host.now);
            self.streams.values().for_each(|uploads| host.store.probe_archive(uploads.stream));
        }
        if pen.state.archives.values().map(Archive::newest).eq(log
            .state
            .archives
            .values()
            .map(Archive::newest))
        {
            self.publisher.tick(host, self.lane, log);
        }
    }

    pub fn handle_progress(&mut self, host: &Host, stream: Stream, id: u64, progress: UploadProgress) {
        let Some(uploads) = self.streams.get_mut(&stream.origin) else { return };
        let Stage::Uploading { request, heard, .. } = &mut uploads.stage else { return };
        match progress {
            _ if request.id != id => {}
            UploadProgress::Working => *heard = host.now,
            UploadProgress::Uploaded(upload) => {
                uploads.stage = Stage::Checking { upload, ticket: None, since: host.now };
                uploads.retry_at = host.now;
            }
            UploadProgress::Failed => {
                (uploads.stage, uploads.retry_at) = (Stage::Idle, host.now + RETRY_INTERVAL);
                uploads.has_failed = true;
            }
        }
    }

    pub fn handle_outcome(&mut self, host: &Host, ticket: Ticket, outcome: &BucketOutcome) {
        let has_succeeded = matches!(outcome, BucketOutcome::Succeeded);
        self.publisher.handle_outcome(ticket, has_succeeded);
        for uploads in self.streams.values_mut() {
            if let Stage::Checking { upload, ticket: awaited, .. } = &mut uploads.stage
                && awaited.take_if(|awaited| *awaited == ticket).is_some()
            {
                match has_succeeded {
                    true => uploads.stage = Stage::Checked(upload.clone()),
                    false => uploads.retry_at = host.now + RETRY_INTERVAL,
                }
            }
        }
    }
}

impl StreamUploads {
    /// Commits an object that has been checked. Returns since when its records have waited.
    fn commit(&mut self, host: &Host, log: &Log, pen: &mut Pen) -> Option<Time> {
        let Stage::Checked(upload) = &self.stage else { return None };
        let (Stream { lane, origin }, object, upload) = (self.stream, upload.object, upload.clone());
        (self.stage, self.retry_at) = (Stage::Idle, host.now);
        // O1: a former member may have records that the lane was overruled to go on without.
        let tip = host.tip(lane).position;
        if origin == host.origin
            && Comparison::of(object.end.position, &log.state.lineage, tip) != Comparison::Prefix
        {
            return None;
        }
        let follows = pen.state.archives.get(&origin).is_none_or(|archive| archive.is_followed_by(&object));
        assert!(follows, "O1: lane {lane} uploads one object of a stream at a time");
        reached!("an object was committed");
        tracing::debug!(%lane, %origin, first = object.first, last = object.last(), "archived");
        let age = Duration::from_millis(host.wall_ms.saturating_sub(object.end.wall_ms));
        pen.change(host, Change::Archive(origin, upload));

        let since = self.waiting_since.unwrap_or(host.now);
        self.waiting_since = Some(since + (host.now - since).saturating_sub(age));
        Some(since)
    }

    fn tick(&mut self, host: &mut Host, pen: &Pen) {
        let (stream, trimmed) = (self.stream, host.store.trim(self.stream).index());
        let covered = covered(host, stream, pen.state.archives.get(&stream.origin));
        let is_waiting = is_waiting(host, stream, &covered);
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(host.now));
        if host.is_beat(host.tuning.upload_after) {
            self.due_through = uploadable_epoch(host, stream);
        }
        if host.now < self.retry_at {
            return;
        }
        match &mut self.stage {
            Stage::Idle
                if is_waiting
                    && (self.due_through > covered.closed || fills_an_object(host, stream, &covered)) =>
            {
                self.begin(host, pen, &covered);
            }
            Stage::Uploading { heard, .. } if host.now - *heard >= SILENCE_TIMEOUT => {
                self.stage = Stage::Idle
            }
            Stage::Uploading { request, node, .. } => {
                send(host, *node, ArchiveMessage::Upload(request.clone()));
                self.retry_at = host.now + RETRY_INTERVAL;
            }
            Stage::Checking { upload, ticket: None, since }
                if host.now - *since >= CHECK_TIMEOUT || upload.object.last() <= trimmed =>
            {
                self.stage = Stage::Idle;
            }
            Stage::Checking { upload, ticket: ticket @ None, .. } => {
                *ticket = Some(host.store.check_upload(host.birth(), stream, upload.object));
            }
            Stage::Idle | Stage::Checking { .. } | Stage::Checked(_) => {}
        }
    }

    /// The head's own link is kept for appends, so it uploads only if no other node has the records, or one has failed.
    fn begin(&mut self, host: &mut Host, pen: &Pen, covered: &Summary) {
        let (stream, first) = (self.stream, covered.position.index + 1);
        let mut nodes = RangeMap::holders(host, stream, first);
        // O1: two nodes must see a lane's first object, or a folder that only the head has would pass for a bucket.
        let is_alone = host.map.placement(stream.lane).is_some_and(|it| it.nodes().count() == 1);
        let may_upload_here = is_alone || !pen.state.archives.is_empty();
        if (std::mem::take(&mut self.has_failed) || nodes.is_empty()) && may_upload_here {
            nodes.push(host.me.node);
        }
        let Some(node) = host.random.choice(nodes) else {
            self.retry_at = host.now + RETRY_INTERVAL;
            return;
        };
        // A trim can go as far as the record that closes an epoch, so an object that ends there can be deleted.
        let through =
            Some(uploadable_epoch(host, stream)).filter(|it| *it > covered.closed).unwrap_or(Epoch(u64::MAX));
        let archive = pen.state.archives.get(&stream.origin).cloned().unwrap_or_default();
        let request = Box::new(UploadRequest { id: host.random.u64(..), stream, archive, first, through });
        send(host, node, ArchiveMessage::Upload(request.clone()));
        (self.stage, self.retry_at) =
            (Stage::Uploading { request, node, heard: host.now }, host.now + RETRY_INTERVAL);
    }
}

/// The last record that is in the bucket or trimmed.
fn covered(host: &Host, stream: Stream, archive: Option<&Archive>) -> Summary {
    let archived = archive.map(Archive::end).unwrap_or_default();
    std::cmp::max_by_key(host.store.trim(stream).through, archived, |end| end.position.index)
}

/// Whether a backup needs any later record. One that commits an object closes no epoch, so an idle region comes to rest.
fn is_waiting(host: &Host, stream: Stream, covered: &Summary) -> bool {
    uploadable_epoch(host, stream) > covered.closed
        || (stream.origin == host.origin && host.tip(stream.lane).newest_entry > covered.closed)
}

/// The newest epoch that is whole here. O1: one that is not admitted may yet prove to be of a lost history.
fn uploadable_epoch(host: &Host, stream: Stream) -> Epoch {
    let closed = host.store.tip(stream).closed;
    if stream.origin == host.origin { closed } else { closed.min(host.tip(stream.lane).links[stream.origin]) }
}

/// Whether enough follows this record for an object, so that it need not wait for `upload_after`.
fn fills_an_object(host: &Host, stream: Stream, covered: &Summary) -> bool {
    let streams = u64::from(host.layout.lanes + 1) * host.cluster.regions.len() as u64;
    let enough = MAX_OBJECT_BYTES.min(host.store.room_bytes() / (WAITING_FRACTION * streams));
    let (waiting, mut bytes) = (covered.position.index + 1..=Index::MAX, 0);
    host.store.pieces(stream, waiting.clone()).any(|piece| {
        bytes += piece.bytes_within(*waiting.start()..=piece.last);
        bytes >= enough
    })
}

impl Publisher {
    /// A stream's trim in the newest manifest, whether or not that has been written yet.
    fn trimmed(&self, origin: Origin) -> Index {
        let newest = self.running.as_ref().map_or(&self.published, |(_, published)| published);
        newest.trimmed.get(&origin).map_or(0, |(trim, _)| *trim)
    }

    fn tick(&mut self, host: &mut Host, lane: Lane, log: &Log) {
        if self.running.is_some() || host.now < self.next_at {
            return;
        }
        self.next_at = host.now + host.tuning.upload_after / MANIFESTS_PER_INTERVAL;
        let manifest = Manifest::new(host, &log.state).to_versioned_bytes(host.version());
        if manifest == self.published.manifest {
            return;
        }
        let trim = |origin| {
            let index = log.state.retention.trimmed_through(origin);
            (origin, (index, index.min(host.store.archived(Stream { lane, origin }))))
        };
        let trimmed: BTreeMap<_, _> = host.cluster.origins().map(trim).filter(|(_, it)| it.0 > 0).collect();
        let news = trimmed.iter().filter(|(origin, it)| self.published.trimmed.get(origin) != Some(it));
        let news = news.map(|(&origin, (index, _))| (Stream { lane, origin }, *index)).collect();
        let (tip, cutoffs) = (*host.tip(lane), log.state.retention.explicit_cutoffs());
        let publication = Publication {
            lane,
            as_of: tip.position,
            id: host.random.u64(..),
            manifest: manifest.clone(),
            // O5: a trim raises `newest_entry` as an append would.
            cutoffs: (cutoffs != self.published.cutoffs)
                .then(|| (tip.newest_entry, cutoffs.to_versioned_bytes(host.version()))),
            expired: host.store.trim(host.local(lane)).through.closed,
            trimmed: news,
        };
        let ticket = host.store.publish(host.birth(), publication);
        self.running = Some((ticket, Published { manifest, cutoffs, trimmed }));
        self.waiting_since = [None, self.waiting_since[0]];
    }

    fn handle_outcome(&mut self, ticket: Ticket, has_succeeded: bool) {
        let Some((_, published)) = self.running.take_if(|(awaited, _)| *awaited == ticket) else { return };
        let [unnamed, named] = self.waiting_since;
        if has_succeeded {
            (self.published, self.waiting_since) = (published, [unnamed, None]);
        } else {
            self.waiting_since = [named.or(unnamed), None];
        }
    }
}
