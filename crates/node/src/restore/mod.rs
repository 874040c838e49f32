//! Makes the files of a new cluster from a backup. [`sennit_protocol::restore`] says what is restored.

mod resume;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::{fs, io, thread};

use parking_lot::Mutex;
use sennit_protocol::restore::{Backup, Restore, RestoredStream, Rewound};
use sennit_storage::{Bucket, FileDisk, Identity, Lost, RegionFolder, read_manifest};
use sennit_wire::{Cluster, Epoch, Lane, Layout, Origin, Region, RegionSettings, Shard, Stream};

use self::resume::{Target, VerifiedObjects};
use crate::error::NodeError;
use crate::files::{Secrecy, create_folder, sync_folder_of, write_file};
use crate::provision::{self, DATA_FOLDER, Site};
use crate::resources::random;
use crate::timeouts::RESTORE_PROGRESS_INTERVAL;
use crate::{bucket, clock};

/// How many streams are copied at once. Each holds an object in memory.
const THREADS: usize = 8;

/// A stream whose copy fails is begun again, so that a passing error does not cost all the others.
const ATTEMPTS: u32 = 3;

/// This file is in the new cluster's folder while a restore writes there, and lets the next one write over it.
const UNFINISHED_FILE: &str = "restore-is-unfinished";

/// This one has the restore's random id until it is done, so that it may take the same buckets again, and no other may.
const ID_FILE: &str = "restore-id";

/// This one says which objects it has uploaded and verified.
const VERIFIED_FILE: &str = "restore-progress";

/// An error names this many losses.
const LISTED_LOSSES: usize = 20;

pub struct RestoreOptions<'a> {
    /// The old cluster's bucket, which is only read.
    pub from: &'a str,
    /// Whose uploads to use, as a region's name or its folder's. By default, those with the newest record.
    pub source: Option<&'a str>,
    /// The new cluster's bucket, in which `{region}` stands for each region's name.
    pub bucket: &'a str,
    pub folder: &'a Path,
    /// Each region that was not retired, with its new nodes.
    pub regions: &'a [(String, Vec<Site>)],
    /// Whether to go on if the bucket has lost objects, to the last consistent point before them, or if a shard is
    /// [overtaken](Restored::overtaken).
    pub accepts_loss: bool,
}

pub struct Restored {
    pub cluster: Cluster,
    /// The region whose uploads were used.
    pub source: String,
    /// What that region begins with. The others have no retention.
    pub settings: RegionSettings,
    /// One for each region.
    pub point: Vec<RegionPoint>,
    /// The shards that lack entries from before that point, because a later trim or retention took them for good.
    pub overtaken: BTreeSet<Shard>,
    /// What the old cluster had done after that point, besides appends.
    pub rewound: Rewound,
    /// What the bucket had lost. It is empty unless that was accepted, for this restore or in the old cluster.
    pub losses: Vec<String>,
}

/// How much of what one region appended has been restored.
pub struct RegionPoint {
    pub region: String,
    /// Every entry of this epoch or an earlier one, and no other.
    pub epoch: Epoch,
    /// With any that retention had dropped.
    pub entries: u64,
    /// The time of the newest that is left, or zero.
    pub newest_entry_ms: u64,
}

/// `progress` is told how many records have been copied, and how many there are. `report` is called while the restore
/// can still be run again, so that no crash keeps its point and its losses from the operator.
pub fn restore(
    options: &RestoreOptions,
    progress: impl FnMut(u64, u64),
    report: impl FnOnce(&Restored) -> io::Result<()>,
) -> Result<Restored, NodeError> {
    let RestoreOptions { from, source, bucket, folder, regions, accepts_loss } = *options;
    let old = open(from)?;
    let mut backup = Backup::read_all(&*old).and_then(|all| choose(all, source)).map_err(about(from))?;
    let mut cluster = new_cluster(&backup, regions).map_err(|mistake| NodeError::mistake(folder, mistake))?;
    let unfinished = folder.join(UNFINISHED_FILE);
    let expect_unfinished =
        || if unfinished.exists() { Ok(()) } else { provision::expect_no_cluster(folder) };
    expect_unfinished()?;
    let losses =
        if accepts_loss { leave_out_losses(&mut backup, &*old).map_err(about(from))? } else { Vec::new() };
    let explain = |error| explain_loss(error, backup.clone(), &*old);
    let earlier_id = fs::read_to_string(folder.join(ID_FILE)).ok().and_then(|text| text.trim().parse().ok());
    let id = earlier_id.unwrap_or_else(|| u64::from_le_bytes(random()));
    let plan = backup.clone().plan(&*old, id, clock::wall_ms());
    let plan = plan.map_err(explain).map_err(about(from))?;

    let bucket = provision::bucket_url(bucket)?;
    let path = folder.join(VERIFIED_FILE);
    let verified = create_folder(folder).and_then(|()| VerifiedObjects::open(&path));
    let verified = verified.map_err(|cause| NodeError::Unwritable { path, cause })?;
    // Another run may have finished while this one read the backup.
    expect_unfinished()?;
    write_file(&folder.join(ID_FILE), &format!("{id}\n"), Secrecy::Public)?;
    let (settings, mut targets) = (plan.settings(&bucket), Vec::new());
    for (origin, region) in cluster.origins().zip(&cluster.regions).filter(|(_, it)| !it.nodes.is_empty()) {
        let location = settings.bucket_in(&region.name).expect("a restored region has a bucket");
        let new = open(&location)?;
        expect_unused(&*new, &plan, origin)
            .and_then(|()| plan.claim(origin, &*new, id))
            .map_err(about(&location))?;
        targets.push((origin, Target::new(location, new, &verified)));
    }
    let streams = copy(&plan, &*old, &targets, progress).map_err(explain).map_err(NodeError::Restore)?;
    for (origin, target) in &targets {
        let folders = streams.keys().map(|stream| plan.folder_of(*origin).of_stream(*stream));
        target.delete_leftovers(folders).map_err(NodeError::Restore)?;
    }

    let is_repeated = unfinished.exists();
    write_file(&unfinished, "Run `sennit restore` again. Do not start these nodes.\n", Secrecy::Public)?;
    provision::write_cluster(folder, &mut cluster)?;
    for (origin, _) in targets {
        let node = &cluster.regions[usize::from(origin.0)].nodes[0];
        let path = folder.join(&node.name).join(DATA_FOLDER);
        let identity = Identity { cluster: cluster.id, node: node.id, origin, layout: cluster.layout() };
        if is_repeated && path.exists() {
            fs::remove_dir_all(&path).map_err(|cause| NodeError::Unwritable { path: path.clone(), cause })?;
        }
        let seeded = FileDisk::open(&path).and_then(|disk| plan.seed(&disk, identity, &streams, &settings));
        seeded.map_err(|cause| NodeError::Unwritable { path, cause })?;
    }
    let point = |(origin, region): (Origin, &Region)| {
        let own =
            || streams.iter().filter(|(stream, _)| stream.origin == origin).map(|(_, restored)| restored);
        RegionPoint {
            region: region.name.clone(),
            epoch: plan.cut()[origin],
            entries: own().map(RestoredStream::entries).sum(),
            newest_entry_ms: own().map(|it| it.newest_entry_ms).max().unwrap_or(0),
        }
    };
    let point = cluster.origins().zip(&cluster.regions).map(point).collect();
    let overtaken = streams.values().flat_map(|it| it.overtaken.keys().copied()).collect();
    let accepted = streams.iter().flat_map(|(&stream, it)| {
        let cause = "the old cluster had accepted that; readers are told \"damaged\" there";
        it.accepted_losses().map(move |records| Lost {
            stream,
            records,
            cause: cause.into(),
            has_stand_in: false,
        })
    });
    let losses = Vec::from_iter(losses.into_iter().chain(accepted));
    let (rewound, losses) = (plan.rewound().clone(), describe(&losses, plan.backup()));
    let restored = Restored {
        rewound,
        losses,
        source: region_of(plan.backup()).into(),
        settings,
        point,
        overtaken,
        cluster,
    };
    let unreported = |cause| format!("the restore cannot print its report ({cause}), so run it again");
    report(&restored).map_err(|cause| NodeError::mistake(folder, unreported(cause)))?;
    // Were a power cut to bring it back, running this again would wipe nodes that had since taken appends.
    let finished = fs::remove_file(&unfinished).and_then(|()| sync_folder_of(&unfinished));
    finished.map_err(|cause| NodeError::Unwritable { path: unfinished, cause })?;
    fs::remove_file(folder.join(ID_FILE)).ok();
    fs::remove_file(folder.join(VERIFIED_FILE)).ok();
    Ok(restored)
}

/// Reads the whole backup, and ends each stream before its first loss. Returns all the losses.
fn leave_out_losses(backup: &mut Backup, bucket: &dyn Bucket) -> io::Result<Vec<Lost>> {
    let (waiting, whole) = (Mutex::new(Vec::from_iter(backup.streams())), &*backup);
    let next = || waiting.lock().pop();
    let work =
        || std::iter::from_fn(next).map(|stream| whole.find_losses(bucket, stream)).collect::<Vec<_>>();
    let found = thread::scope(|scope| {
        let threads = [(); THREADS].map(|()| scope.spawn(work));
        threads
            .into_iter()
            .flat_map(|it| it.join().expect("it does not panic"))
            .collect::<io::Result<Vec<_>>>()
    });
    let mut losses = found?.concat();
    losses.sort_by_key(|lost| (lost.stream, *lost.records.start()));
    backup.end_before(bucket, &losses).map(|()| losses)
}

/// If the error is from a lost object, says all that is lost, and how far a restore can go without it.
fn explain_loss(error: io::Error, mut backup: Backup, bucket: &dyn Bucket) -> io::Error {
    let losses = Lost::in_error(&error).and_then(|_| leave_out_losses(&mut backup, bucket).ok());
    let Some(losses) = losses.filter(|losses| !losses.is_empty()) else { return error };
    let (lost, regions) = (describe(&losses, &backup).join("\n  "), backup.regions().to_vec());
    let way_on = match backup.plan(bucket, 0, 0) {
        Ok(plan) => {
            let epochs = (0..)
                .map(Origin)
                .zip(regions)
                .map(|(it, name)| format!("epoch {} of {name}", plan.cut()[it]));
            format!(
                "add --accept-loss to restore only the last consistent point before that ({})",
                Vec::from_iter(epochs).join(", ")
            )
        }
        Err(error) => format!("give up this one: {error}"),
    };
    io::Error::other(format!(
        "the bucket has lost\n  {lost}\nRestore from another region's bucket, or {way_on}"
    ))
}

fn describe(losses: &[Lost], backup: &Backup) -> Vec<String> {
    let line = |Lost { stream, records, cause, .. }: &Lost| {
        let region = &backup.regions()[usize::from(stream.origin.0)];
        format!(
            "records {} to {} of {region}'s lane {} ({cause})",
            records.start(),
            records.end(),
            stream.lane
        )
    };
    let more = losses.len().checked_sub(LISTED_LOSSES).filter(|more| *more > 0);
    losses
        .iter()
        .take(LISTED_LOSSES)
        .map(line)
        .chain(more.map(|more| format!("and {more} more ranges")))
        .collect()
}

fn open(location: &str) -> Result<Arc<dyn Bucket>, NodeError> {
    bucket::open(location, bucket::Retries::Patient).map_err(about(location))
}

fn about(location: &str) -> impl FnOnce(io::Error) -> NodeError {
    move |cause| NodeError::Bucket { location: location.into(), cause }
}

fn region_of(backup: &Backup) -> &str {
    &backup.regions()[usize::from(backup.folder().region.0)]
}

fn choose(all: Vec<Result<Backup, (RegionFolder, Lane)>>, source: Option<&str>) -> io::Result<Backup> {
    let incomplete = all.iter().filter_map(|it| it.as_ref().err());
    let lacking: String =
        incomplete.map(|(it, lane)| format!("; {} has no manifest of lane {lane}", it.name())).collect();
    let folder_of =
        |it: &Result<Backup, (RegionFolder, Lane)>| it.as_ref().map_or_else(|it| it.0, Backup::folder);
    let folders = Vec::from_iter(all.iter().map(folder_of));
    let mut backups: Vec<_> = all.into_iter().flatten().collect();
    let describe = |it: &Backup| {
        let (folder, region, entries) = (it.folder().name(), region_of(it), it.own_entries());
        format!("{folder} ({region} of cluster {}, where {entries} entries were appended)", it.cluster())
    };
    let found = backups.iter().map(describe).collect::<Vec<_>>().join(", ");
    backups.retain(|it| source.is_none_or(|source| source == region_of(it) || source == it.folder().name()));
    if backups.iter().any(|it| it.cluster() != backups[0].cluster()) {
        return Err(io::Error::other(format!(
            "it has several clusters, so name a folder with --source: {found}"
        )));
    }
    // The newer life of a region may be the empty one, if the region was founded again by mistake.
    let has_other_life = |it: &Backup| {
        let own = it.folder();
        source != Some(&own.name()) && folders.iter().any(|other| other.region == own.region && *other != own)
    };
    if backups.iter().any(has_other_life) {
        return Err(io::Error::other(format!(
            "a region was founded more than once, so name a folder with --source: {found}{lacking}"
        )));
    }
    backups.into_iter().max_by_key(Backup::newest_ms).ok_or_else(|| match source {
        Some(source) if !found.is_empty() => {
            io::Error::other(format!("it has no backup of {source}, only {found}{lacking}"))
        }
        _ => io::Error::other(format!("it has no backup{lacking}")),
    })
}

/// It keeps the old cluster's id and the places of its regions, which bookmarks and stamps name.
fn new_cluster(backup: &Backup, regions: &[(String, Vec<Site>)]) -> Result<Cluster, String> {
    let origins = (0..).map(Origin).zip(backup.regions());
    let living: Vec<_> =
        origins.filter(|(origin, _)| !backup.is_retired(*origin)).map(|(_, name)| name.as_str()).collect();
    let is_given = |name: &&str| regions.iter().any(|(given, _)| given == name);
    if !living.iter().all(is_given) || regions.iter().any(|(name, _)| !living.contains(&name.as_str())) {
        return Err(format!(
            "give nodes for each of the backup's regions, and for no other: {}",
            living.join(", ")
        ));
    }
    let layout @ Layout { shards, max_entry_bytes, stagger, .. } = backup.layout();
    let empty =
        backup.regions().iter().map(|name| Region { name: name.clone(), nodes: Vec::new() }).collect();
    let mut cluster = Cluster {
        id: backup.cluster(),
        shards,
        lanes: layout.founding_lanes(),
        max_entry_bytes,
        kafka: Default::default(),
        stagger,
        authority: None,
        regions: empty,
    };
    provision::enlist_all(&mut cluster, regions).map(|()| cluster)
}

/// A restored region has the folder of the one that it replaces, and its retention would delete that one's objects.
fn expect_unused(bucket: &dyn Bucket, plan: &Restore, region: Origin) -> io::Result<()> {
    for lane in plan.backup().layout().all_lanes() {
        if read_manifest(bucket, plan.folder_of(region), lane)?.is_some() {
            return Err(io::Error::other(
                "it has a backup of this cluster already; give the new one another prefix",
            ));
        }
    }
    Ok(())
}

fn copy(
    plan: &Restore,
    source: &dyn Bucket,
    targets: &[(Origin, Target)],
    mut progress: impl FnMut(u64, u64),
) -> io::Result<BTreeMap<Stream, RestoredStream>> {
    let targets: Vec<_> = targets.iter().map(|(origin, bucket)| (*origin, bucket as &dyn Bucket)).collect();
    let (waiting, copied) = (Mutex::new(Vec::from_iter(plan.backup().streams())), AtomicU64::new(0));
    let attempt = |stream| {
        let own = AtomicU64::new(0);
        let count =
            |records| [&own, &copied].iter().for_each(|it| _ = it.fetch_add(records, Ordering::Relaxed));
        plan.copy(stream, source, &targets, count).inspect_err(|_| {
            copied.fetch_sub(own.load(Ordering::Relaxed), Ordering::Relaxed);
        })
    };
    thread::scope(|scope| {
        let (sender, results) = mpsc::channel();
        for sender in vec![sender; THREADS] {
            let (next, attempt) = (|| waiting.lock().pop(), &attempt);
            scope.spawn(move || {
                while let Some(stream) = next() {
                    let result =
                        (1..ATTEMPTS).fold(attempt(stream), |result, _| result.or_else(|_| attempt(stream)));
                    if sender.send((stream, result)).is_err() {
                        return;
                    }
                }
            });
        }
        let mut streams = BTreeMap::new();
        loop {
            match results.recv_timeout(RESTORE_PROGRESS_INTERVAL) {
                Ok((stream, result)) => drop(streams.insert(stream, result?)),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(streams),
            }
            progress(copied.load(Ordering::Relaxed), plan.record_count());
        }
    })
}
