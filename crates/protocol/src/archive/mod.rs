//! Object storage: each region keeps a copy of all of its streams in a bucket, and its disks become a cache.
//!
//! ```text
//! head ──Upload──▶ a holder: reads the records, stores an object, reads it back
//! head ◀─Uploaded─ holder
//! head reads the object's directory, and commits the object ──▶ every node may evict those records
//! head writes the lane's manifest, and deletes what is trimmed
//! ```
//!
//! Like a trim, the archive is part of a lane's replicated state. No append waits for any of this.
//! The reasons, and the invariants O1 to O5, are in journal/111 and 113.

mod archivist;
pub mod restore;
mod uploader;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_storage::{Answer, Archive, BucketOutcome, Ticket, Upload};
use sennit_wire::{BucketReport, ClusterId, Epoch, Index, Lane, Layout, NodeId, Origin, Stamp, Stream, Wire};

use self::archivist::Archivist;
use self::uploader::Uploader;
use crate::control::Births;
use crate::epoch::Catalogue;
use crate::history::admitted_clock;
use crate::host::Host;
use crate::lane::{Replica, State};
use crate::message::Message;
use crate::retention::{ExplicitCutoffs, RetentionState};
use crate::shipping::Neighbours;

/// A head repeats its request this often while an upload is under way, and waits this long after a failure.
const RETRY_INTERVAL: Duration = Duration::from_millis(300);

/// Either side gives up an upload once the other has been silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

const EVICT_INTERVAL: Duration = Duration::from_millis(40);

/// The backup is behind once its lag is this much more than twice `upload_after`.
const TOLERATED_LAG: Duration = Duration::from_secs(10);

/// The part of a lane's replicated state that says what is in the bucket.
pub(crate) type Archives = BTreeMap<Origin, Archive>;

#[derive(Clone, Debug, Wire)]
pub enum ArchiveMessage {
    Upload(Box<UploadRequest>),
    Progress { stream: Stream, id: u64, progress: UploadProgress },
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct UploadRequest {
    /// Random, and repeated for as long as the head waits.
    id: u64,
    stream: Stream,
    /// What the object is to follow.
    archive: Archive,
    first: Index,
    /// The object ends at the latest with the first record that closes this epoch.
    through: Epoch,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum UploadProgress {
    Working,
    Uploaded(Box<Upload>),
    Failed,
}

/// All that a restore needs to know of one lane, besides its objects.
#[derive(Clone, Debug, Wire)]
pub(crate) struct Manifest {
    cluster: ClusterId,
    layout: Layout,
    regions: Vec<String>,
    births: Births,
    retired: BTreeSet<Origin>,
    archives: Archives,
    retention: RetentionState,
    catalogue: Catalogue,
}

impl Manifest {
    fn new(host: &Host, state: &State) -> Self {
        Self {
            cluster: host.cluster.id,
            layout: host.layout,
            regions: host.cluster.regions.iter().map(|region| region.name.clone()).collect(),
            births: host.map.births,
            retired: host.map.retired.clone(),
            archives: state.archives.0.clone(),
            retention: state.retention.for_manifest(),
            catalogue: state.catalogue.0.clone(),
        }
    }
}

/// One node's part in object storage.
#[derive(Default)]
pub(crate) struct Archiver {
    /// One for each lane that this node leads.
    archivists: BTreeMap<Lane, Archivist>,
    uploader: Uploader,
}

impl Archiver {
    pub fn handle(&mut self, host: &mut Host, replicas: &[Replica], from: NodeId, message: ArchiveMessage) {
        match message {
            ArchiveMessage::Upload(request) => self.uploader.handle_request(host, replicas, from, *request),
            ArchiveMessage::Progress { stream, id, progress } => {
                if let Some(archivist) = self.archivists.get_mut(&stream.lane) {
                    archivist.handle_progress(host, stream, id, progress);
                }
            }
        }
    }

    pub fn handle_records(&mut self, host: &mut Host, stream: Stream, ticket: Ticket, answer: Answer) {
        self.uploader.handle_records(host, stream, ticket, answer);
    }

    pub fn handle_outcome(&mut self, host: &mut Host, ticket: Ticket, outcome: &BucketOutcome) {
        self.uploader.handle_outcome(host, ticket, outcome);
        self.archivists.values_mut().for_each(|archivist| archivist.handle_outcome(host, ticket, outcome));
    }

    pub fn advance(&mut self, host: &mut Host, replicas: &[Replica]) {
        self.uploader.advance(host, replicas);
    }

    pub fn tick(&mut self, host: &mut Host, replicas: &mut [Replica]) {
        if !host.store.options().has_bucket {
            return;
        }
        self.uploader.tick(host);
        for (lane, replica) in (0..).map(Lane).zip(replicas.iter_mut()) {
            let is_active = replica.is_active(host);
            let Some((head, log)) = replica.head().filter(|_| is_active && !host.is_rolled_back()) else {
                self.archivists.remove(&lane);
                continue;
            };
            let generation = host.tip(lane).position.generation;
            let known = self.archivists.remove(&lane).filter(|it| it.generation == generation);
            let archivist =
                self.archivists.entry(lane).or_insert(known.unwrap_or_else(|| Archivist::new(host, lane)));
            if let Some(pen) = head.pen_for_upkeep(host) {
                archivist.tick(host, log, pen);
            }
        }
        if host.is_beat(EVICT_INTERVAL) {
            evict(host, replicas);
        }
    }

    pub fn report(&self, host: &Host) -> BucketReport {
        let oldest = self.archivists.values().filter_map(|it| it.waiting_since(host)).min();
        let lag = oldest.map(|since| host.now - since);
        BucketReport {
            lag_ms: lag.map_or(0, |lag| lag.as_millis().max(1) as u64),
            is_behind: lag.is_some_and(|lag| lag > 2 * host.tuning.upload_after + TOLERATED_LAG),
            ..host.store.bucket_report()
        }
    }
}

/// Tells the store what a lane has committed to having in the bucket.
pub(crate) fn apply_archives(host: &mut Host, lane: Lane, archives: &Archives) {
    for origin in host.cluster.origins() {
        let (stream, none) = (Stream { lane, origin }, Archive::default());
        let archive = archives.get(&origin).unwrap_or(&none);
        if host.store.archive(stream).and_then(Archive::newest) != archive.newest() {
            host.store.set_archive(host.birth(), stream, archive);
        }
    }
}

/// H3 holds as it does for any release: what this region has yet to admit stays. What another has yet to admit goes
/// only once the disk is half full without it, so that a heal seldom needs the bucket.
fn evict(host: &mut Host, replicas: &[Replica]) {
    let (cache_bytes, half_bytes) = (host.store.cache_limit_bytes(), host.store.room_bytes() / 2);
    if host.store.used_bytes() <= cache_bytes {
        return;
    }
    let verified = replicas.iter().filter(|replica| replica.is_verified(host)).map(|it| it.log().lane);
    let streams = verified.flat_map(|lane| host.cluster.origins().map(move |origin| Stream { lane, origin }));
    let unneeded = streams.filter(|stream| !host.ranges.is_needed(*stream));
    let admitted: BTreeMap<_, _> = unneeded.map(|stream| (stream, admitted_clock(host, stream))).collect();
    let everywhere = Neighbours::shipped(host);
    let shipped = admitted.iter().map(|(it, clock)| (*it, Stamp::end_of(everywhere[it.origin]).min(*clock)));
    host.ranges.is_stale |= host.store.evict_archived(cache_bytes, &shipped.collect())
        || host.store.evict_archived(half_bytes, &admitted);
}

fn send(host: &mut Host, to: NodeId, message: ArchiveMessage) {
    host.send(to, Message::Archive(message));
}
