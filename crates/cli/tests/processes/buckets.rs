//! Object storage: with a folder, and with a real S3 server that fails in every way.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use sennit::{Client, ClientOptions, GroupOptions, Start, Until};
use sennit_lab::cluster::{Fault, Plan};
use sennit_wire::{Lane, Origin, Stamp};

use crate::rig::s3::{S3, S3Fault, bytes_under};
use crate::rig::{Begin, CENTRAL, EAST, Rig, Running, Scratch, View, patiently, until};

const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 32 * MIB;

fn small_disks(plan: &mut Plan) {
    plan.set("storage", "segment_bytes", "1MiB");
    plan.set("storage", "cache_bytes", "4MiB");
    plan.set("storage", "max_bytes", DISK_BYTES as i64);
}

fn downloaded_bytes(view: &View) -> u64 {
    view.reports().map(|it| it.bucket.downloaded_bytes.saturating_sub(it.bucket.uploaded_bytes)).sum()
}

/// Appends so many mebibytes to shard 1, no faster than the disks are freed. None may be refused.
async fn pour(rig: &Rig, region: Origin, mebibytes: u64) -> Vec<Stamp> {
    let (mut actor, mut stamps) = (rig.actor(region), Vec::new());
    (actor.entry_bytes, actor.is_incompressible) = (16 << 10, true);
    for _ in 0..mebibytes {
        let has_room = |view: &View| view.reports().all(|it| it.disk.used_bytes < DISK_BYTES / 8 * 7);
        rig.until(region, "the disks to have room", has_room).await;
        stamps.extend(actor.append_all(&vec![vec![1]; 64]).await.into_iter().map(Result::unwrap));
    }
    stamps
}

async fn until_uploaded(rig: &Rig, region: Origin) -> View {
    rig.until(region, "the bucket to have everything", |view| view.reports().all(|it| it.bucket.lag_ms == 0))
        .await
}

async fn until_status_says(rig: &Rig, words: &str) {
    until(&format!("status to say {words:?}"), async || rig.shell.run("status").await.stdout.contains(words))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_outgrows_the_disks_and_replays_from_a_folder() {
    let folder = Scratch::new();
    let bucket = folder.shell().path("mount");
    let rig = Rig::one_region(|plan| {
        small_disks(plan);
        plan.settings.bucket = Some(bucket.to_str().unwrap().into());
    })
    .await;
    // Until the folder exists, as if it were not mounted, nothing may leave the disks.
    let mut stamps = pour(&rig, EAST, 20).await;
    until_status_says(&rig, "No such file or directory").await;
    assert_eq!(rig.actor(EAST).replay(&[1], Begin::Oldest).await.unwrap().0, stamps);

    fs::create_dir(&bucket).unwrap();
    stamps.extend(pour(&rig, EAST, 30).await);
    until("the bucket to hold more than a disk", async || bytes_under(&bucket) > DISK_BYTES).await;
    let lost = rig.view(EAST).await.replicas(Lane(1)).remove(0);
    rig.apply(Fault::Restart { node: lost, wipe: true });
    assert_eq!(rig.actor(EAST).replay(&[1], Begin::Oldest).await.unwrap().0, stamps);
    assert!(downloaded_bytes(&rig.view(EAST).await) > 8 * MIB, "the replay never went to the bucket");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_says_what_is_lost_and_can_be_run_again() {
    let folder = Scratch::new();
    let (shell, bucket) = (folder.shell(), folder.shell().path("old"));
    ["old", "new"].iter().for_each(|name| fs::create_dir(shell.path(name)).unwrap());
    let rig = Rig::one_region(|plan| {
        plan.settings.bucket = Some(bucket.to_str().unwrap().into());
        plan.set("tuning", "upload_after", "100ms");
    })
    .await;
    for _ in 0..2 {
        rig.actor(EAST).append(&[1]).await.unwrap();
        until_uploaded(&rig, EAST).await;
    }
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    let paths_in = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let objects = paths_in(paths_in(bucket).next().unwrap().join("1/0"));
    fs::write(objects.max().unwrap(), "cut short").unwrap();

    let restore = "restore --from old --bucket new --dir cluster east=127.0.0.1:1";
    shell.run(restore).await.fails(1, "of east's lane 1");
    // It stops at its last step, and leaves what a kill would.
    let (restore, data) = (format!("{restore} --accept-loss"), shell.path("cluster/east-1/data"));
    fs::create_dir_all(data.join("identity")).unwrap();
    assert!(shell.run(&restore).await.status != Some(0) && shell.path("cluster/cluster.toml").exists());
    let said = shell.run(&restore).await.succeeds();
    assert!(said.contains("east: 1 entries") && said.contains("the bucket has lost records"), "{said}");
    shell.run(&restore).await.fails(1, "there is already a cluster here");
}

/// BUG-336. The region's one disk is smaller than all that follows the lost entries, so it cannot have them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_accepted_loss_ends_no_backup() {
    let folder = Scratch::new();
    let (shell, bucket) = (folder.shell(), folder.shell().path("old"));
    ["old", "new"].iter().for_each(|name| fs::create_dir(shell.path(name)).unwrap());
    let rig = Rig::one_region(|plan| {
        small_disks(plan);
        (plan.nodes, plan.settings.bucket) = (1, Some(bucket.to_str().unwrap().into()));
    })
    .await;
    let count = pour(&rig, EAST, DISK_BYTES / MIB + 8).await.len();
    until_uploaded(&rig, EAST).await;
    let (node, paths_in) =
        (rig.nodes(EAST).remove(0), |it| fs::read_dir(it).unwrap().map(|it| it.unwrap().path()));
    rig.kill(&node);
    let objects = paths_in(paths_in(bucket).next().unwrap().join("1/0"));
    let has_entries = |path: &PathBuf| path.metadata().unwrap().len() > 16 << 10;
    fs::remove_file(objects.filter(has_entries).min().unwrap()).unwrap();
    rig.restart(&node);

    until("the loss to be named", async || {
        let ran = rig.shell.run("admin accept-loss").await;
        ran.status == Some(2) && ran.stdout.contains("of lane 1 from east")
    })
    .await;
    until("the loss to be accepted", async || {
        rig.shell.run("admin accept-loss --yes").await;
        rig.shell.run("status").await.stdout.contains("lacks only the accepted losses")
    })
    .await;
    until("a reader to be told", async || {
        rig.shell.run("read --shard 1").await.stderr.contains("are damaged")
    })
    .await;
    rig.kill(&node);
    let said = shell.run("restore --from old --bucket new --dir cluster east=127.0.0.1:1").await.succeeds();
    assert!(said.contains(&format!("east: {count} entries")) && said.contains("had accepted"), "{said}");
}

/// A region of which the folder `old` has a whole backup.
async fn backed_up_to_a_folder(folder: &Scratch) -> Rig {
    let bucket = folder.shell().path("old");
    fs::create_dir(&bucket).unwrap();
    let rig = Rig::one_region(|plan| {
        plan.settings.bucket = Some(bucket.to_str().unwrap().into());
        plan.set("tuning", "upload_after", "100ms");
    })
    .await;
    rig.until(EAST, "the settings", |view| view.reports().all(|it| it.bucket.is_set)).await;
    rig.actor(EAST).append(&[1]).await.unwrap();
    until_uploaded(&rig, EAST).await;
    rig
}

/// BUG-332.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_restore_to_one_prefix_is_refused() {
    let folder = Scratch::new();
    let (shell, rig) = (folder.shell(), backed_up_to_a_folder(&folder).await);
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    fs::create_dir(shell.path("new")).unwrap();
    let restore = |dir| format!("restore --from old --bucket new --dir {dir} east=127.0.0.1:1");
    shell.run(&restore("rehearsal")).await.succeeds();
    shell.run(&restore("real")).await.fails(1, "another prefix");
}

/// BUG-1901. An object that is written again gets a new time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_run_again_uploads_only_what_is_missing() {
    let folder = Scratch::new();
    let (shell, restore) = (folder.shell(), fail_a_restore(&folder).await);

    let within = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let objects = || {
        let paths = within(shell.path("new")).flat_map(within).flat_map(within).flat_map(within);
        let mut found =
            Vec::from_iter(paths.map(|it| (it.clone(), fs::metadata(it).unwrap().modified().unwrap())));
        found.sort();
        found
    };
    let before = objects();
    assert!(before.len() > 1);
    fs::rename(&before[0].0, before[0].0.with_extension("0123456789abcdef")).unwrap();
    assert!(shell.run(restore).await.succeeds().contains("east: 1 entries"));
    let after = objects();
    assert_eq!((&after[0].0, &after[1..]), (&before[0].0, &before[1..]));
}

/// BUG-3602. The operator must learn its point, and what it lacks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_ends_before_its_report_can_be_run_again() {
    let folder = Scratch::new();
    let (shell, restore) = (folder.shell(), fail_a_restore(&folder).await);
    let (_, closed) = std::io::pipe().unwrap();
    let mut command = shell.command(restore);
    assert!(!command.stdout(closed).stderr(std::process::Stdio::null()).status().await.unwrap().success());
    assert!(shell.run(restore).await.succeeds().contains("east: 1 entries"));
}

/// Runs a restore that fails after it has copied everything, and returns its command.
async fn fail_a_restore(folder: &Scratch) -> &'static str {
    let (shell, rig) = (folder.shell(), backed_up_to_a_folder(folder).await);
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    fs::create_dir(shell.path("new")).unwrap();
    fs::create_dir(shell.path("cluster")).unwrap();
    fs::write(shell.path("cluster/east-1"), "in the way").unwrap();
    let restore = "restore --from old --bucket new --dir cluster east=127.0.0.1:1";
    shell.run(restore).await.fails(1, "east-1");
    fs::remove_file(shell.path("cluster/east-1")).unwrap();
    restore
}

/// BUG-2142. Each would delete the other's objects as leftovers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_is_refused_while_another_runs_in_its_folder() {
    let folder = Scratch::new();
    let (shell, restore) = (folder.shell(), fail_a_restore(&folder).await);
    let other = fs::File::open(shell.path("cluster/restore-progress")).unwrap();
    other.lock().unwrap();
    shell.run(restore).await.fails(1, "another restore is running");
    other.unlock().unwrap();
    shell.run(restore).await.succeeds();
}

/// BUG-2142. The backup loses a whole stream between the runs, so all that the first made of it is beyond the cut.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_deletes_leftovers_of_a_stream_that_it_has_nothing_of() {
    let folder = Scratch::new();
    let (shell, restore) = (folder.shell(), fail_a_restore(&folder).await);
    let objects = |bucket| {
        let region = fs::read_dir(shell.path(bucket)).unwrap().next().unwrap().unwrap().path();
        Vec::from_iter(fs::read_dir(region.join("1/0")).unwrap().map(|it| it.unwrap().path()))
    };
    assert!(!objects("new").is_empty());
    objects("old").iter().for_each(|path| fs::remove_file(path).unwrap());
    shell.run(&format!("{restore} --accept-loss")).await.succeeds();
    assert_eq!(objects("new"), [] as [PathBuf; 0]);
}

/// BUG-339. The region lost every disk, and was founded again by mistake.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_does_not_choose_between_two_lives_of_a_region() {
    let folder = Scratch::new();
    let (shell, rig) = (folder.shell(), backed_up_to_a_folder(&folder).await);
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    let first = fs::read_dir(shell.path("old")).unwrap().next().unwrap().unwrap();
    let (first, second) = (first.file_name().into_string().unwrap(), "0-0000000000000001");
    let mut copy = std::process::Command::new("cp");
    copy.arg("-a").args([&first, second].map(|it| shell.path("old").join(it)));
    assert!(copy.status().unwrap().success());
    fs::create_dir(shell.path("new")).unwrap();
    let restore =
        |source| format!("restore --from old --bucket new --dir new-cluster east=127.0.0.1:1{source}");
    for (source, named) in [("", second), (" --source east", &first)] {
        shell.run(&restore(source.to_owned())).await.fails(1, named);
    }
    shell.run(&restore(format!(" --source {first}"))).await.succeeds();
}

/// BUG-332 and BUG-337.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs versitygw; .ci/run runs it"]
async fn s3_takes_one_restore_to_a_prefix_and_is_missed_once_it_is_deleted() {
    let s3 = S3::start().await;
    let rig = Rig::one_region(|plan| s3.serve(plan, "old")).await;
    rig.until(EAST, "the settings", |view| view.reports().all(|it| it.bucket.is_set)).await;
    rig.actor(EAST).append(&[1]).await.unwrap();
    until_uploaded(&rig, EAST).await;
    let restore = async |dir: &str| {
        let (old, new) = (s3.url("old"), s3.url("new"));
        let words = format!("restore --from {old} --bucket {new} --dir {dir} east=127.0.0.1:1");
        s3.command(&rig.shell, &words).stderr(std::process::Stdio::piped()).output().await.unwrap()
    };
    assert!(restore("rehearsal").await.status.success());
    assert!(String::from_utf8(restore("real").await.stderr).unwrap().contains("another prefix"));
    s3.delete_bucket();
    until_status_says(&rig, "does not bear east's identity").await;
}

/// BUG-331.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_copy_of_the_data_folders_uses_the_bucket_only_on_an_operators_word() {
    let folder = Scratch::new();
    let rig = backed_up_to_a_folder(&folder).await;
    let nodes = rig.nodes(EAST);
    nodes.iter().for_each(|node| rig.kill(node));
    for node in &nodes {
        let [data, original] = ["data", "original"].map(|it| rig.shell.path(format!(".sennit/{node}/{it}")));
        fs::rename(&data, &original).unwrap();
        assert!(
            std::process::Command::new("cp").arg("-a").args([original, data]).status().unwrap().success()
        );
    }
    nodes.iter().for_each(|node| rig.restart(node));
    until_status_says(&rig, "were copied or moved").await;
    rig.actor(EAST).append(&[1]).await.unwrap();
    rig.shell.run("admin mark-bucket --yes").await.succeeds();
    until_uploaded(&rig, EAST).await;
    rig.finish().await;
}

/// BUG-332. The copy lacks nothing, so only the file system can tell it from the original.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_the_folder_is_taken_for_the_bucket_only_on_an_operators_word() {
    let folder = Scratch::new();
    let (shell, rig) = (folder.shell(), backed_up_to_a_folder(&folder).await);
    let nodes = rig.nodes(EAST);
    nodes.iter().for_each(|node| rig.kill(node));
    fs::rename(shell.path("old"), shell.path("true")).unwrap();
    let copied =
        std::process::Command::new("cp").arg("-a").args(["true", "old"].map(|it| shell.path(it))).status();
    assert!(copied.unwrap().success());
    nodes.iter().for_each(|node| rig.restart(node));
    rig.until(EAST, "every node to notice", |view| {
        view.reports().filter(|it| it.bucket.lacks_identity).count() == nodes.len()
    })
    .await;
    rig.actor(EAST).append(&[1]).await.unwrap();
    assert_eq!(bytes_under(&shell.path("old")), bytes_under(&shell.path("true")));
    until("the bucket to be marked", async || {
        rig.shell.run("admin mark-bucket --yes").await.status == Some(0)
    })
    .await;
    until_uploaded(&rig, EAST).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs versitygw; .ci/run runs it"]
async fn s3_lets_a_split_outlast_the_disks() {
    let s3 = S3::start().await;
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        small_disks(plan);
        s3.serve(plan, "shared");
        // With this, a split refuses appends once what is not in the bucket takes a third of a disk.
        plan.settings.retain_age = Some(Duration::from_secs(3600));
    })
    .await;
    rig.split(EAST, CENTRAL);
    let pour_for_long = async |region, mebibytes| {
        let mut stamps = Vec::new();
        for _ in 0..mebibytes / 4 {
            stamps.extend(pour(&rig, region, 4).await);
            until_uploaded(&rig, region).await;
        }
        stamps
    };
    let (east, central) = tokio::join!(pour_for_long(EAST, 96), pour_for_long(CENTRAL, 48));
    let before = downloaded_bytes(&rig.view(EAST).await);
    eprintln!("XHEAL"); std::fs::write(std::env::var("XFILE").unwrap(), rig.shell.path(".sennit").to_str().unwrap()).unwrap();
    let t = std::time::Instant::now();
    rig.apply(Fault::Heal);
    let probe = rig.actor(EAST);
    probe.append(&[2]).await.unwrap();
    patiently("central to catch up", rig.actor(CENTRAL).take_over(&probe.hand_over())).await.unwrap();
    eprintln!("XCAUGHT {:?}", t.elapsed());
    assert!(
        downloaded_bytes(&rig.view(EAST).await) > before + 48 * MIB,
        "the backlog did not come from the bucket"
    );
    assert_eq!(rig.actor(CENTRAL).replay(&[1], Begin::Oldest).await.unwrap().0, [central, east].concat());
    eprintln!("XREPLAYED {:?}", t.elapsed());
    std::process::Command::new("sh").arg("-c").arg("mkdir -p $XFILE.d; cd $(cat $XFILE); for n in *-?; do cp $n/node.log $XFILE.d/$n.log; done").status().unwrap();
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs versitygw; .ci/run runs it"]
async fn s3_that_dies_hangs_errs_or_lies_stops_no_append_and_loses_nothing() {
    let mut s3 = S3::start().await;
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        s3.serve(plan, "shared");
        plan.set("storage", "cache_bytes", "1MiB");
        plan.set("storage", "local_bytes", "1MiB");
    });
    let rig = rig.await.loaded().await;
    let errors = async || rig.view(EAST).await.reports().map(|it| it.bucket.errors).sum::<u64>();
    let old = pour(&rig, EAST, 8).await;

    for fault in [Some(S3Fault::Damage), Some(S3Fault::Errors), Some(S3Fault::Hang), None] {
        let is_evicted = |view: &View| view.reports().all(|it| it.disk.used_bytes < 6 * MIB);
        rig.until(EAST, "the old entries to leave the disks", is_evicted).await;
        // A reader of the load that is still among those entries would need the bucket too.
        rig.progress().await;
        let before = errors().await;
        match fault {
            Some(fault) => s3.inflict(fault).await,
            None => s3.kill().await,
        }
        let actor = rig.actor(EAST);
        let mut replay = tokio::spawn(async move { actor.replay(&[1], Begin::Oldest).await });
        pour(&rig, EAST, 2).await;
        rig.progress().await;
        rig.flows(EAST, CENTRAL).await;
        if fault == Some(S3Fault::Hang) {
            until_status_says(&rig, "east's uploads to its bucket are").await;
        } else {
            until("the errors to be counted", async || errors().await > before).await;
            until_status_says(&rig, "bucket has failed").await;
        }
        rig.progress().await;
        assert!(
            tokio::time::timeout(Duration::ZERO, &mut replay).await.is_err(),
            "the replay needed no bucket"
        );

        match fault {
            Some(_) => s3.inflict(S3Fault::None).await,
            None => s3.restart().await,
        }
        let (stamps, _) = patiently("the replay", replay).await.unwrap().unwrap();
        assert!(old.iter().all(|stamp| stamps.contains(stamp)));
    }
    rig.kill("east-1");
    rig.progress().await;
    rig.restart("east-1");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs versitygw; .ci/run runs it"]
async fn s3_holds_what_retention_keeps_and_no_more() {
    let s3 = S3::start().await;
    let rig = Rig::one_region(|plan| {
        small_disks(plan);
        s3.serve(plan, "log");
        plan.settings.retain_bytes = Some(48 << 20);
    })
    .await;
    let stamps = pour(&rig, EAST, 128).await;
    until_uploaded(&rig, EAST).await;
    until("all that is trimmed to be deleted", async || {
        let view = rig.view(EAST).await;
        let replicas = view.reports().flat_map(|report| &report.replicas).filter(|it| it.lane == Lane(1));
        let trimmed = replicas.flat_map(|it| &it.trimmed).map(|(_, last)| *last).max_by_key(|it| it.entries);
        // An object is kept whole, and the largest is 32 MiB.
        trimmed.is_some_and(|it| {
            it.entries >= (128 - 48 - 32) * 64 && s3.oldest_object("log", Lane(1)) > it.position.index
        })
    })
    .await;
    let mut kept = Vec::new();
    until("a replay that retention does not overtake", async || {
        kept =
            rig.actor(EAST).replay(&[1], Begin::Oldest).await.map(|(stamps, _)| stamps).unwrap_or_default();
        !kept.is_empty()
    })
    .await;
    assert!(kept.len() >= 47 * 64 && stamps.ends_with(&kept), "{} entries are left", kept.len());
    rig.shell.run("read --shard 1").await.fails(1, "retention");
    rig.judge();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs versitygw; .ci/run runs it"]
async fn s3_restores_a_cluster_with_its_topics_groups_and_bookmarks() {
    let s3 = S3::start().await;
    let rig = Rig::one_region(|plan| s3.serve(plan, "old")).await;
    let (old, key) = (rig.client(EAST), rig.client(EAST).new_key());
    let (orders, session) = (old.create_topic("orders", 3).await.unwrap(), old.session());
    let mut member = session.join_group("billing", &orders, GroupOptions::default()).await.unwrap();
    session.append(&orders, "billed").await.unwrap();
    member.next().await.unwrap().unwrap();
    member.commit().await.unwrap();
    member.leave().await;
    session.append_keyed(&key, [3], "once").await.unwrap();
    rig.shell.run("read --shard 3 --bookmark mark").await.succeeds();
    session.append(3, "unread").await.unwrap();
    session.append(&orders, "unbilled").await.unwrap();
    until_uploaded(&rig, EAST).await;
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));

    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let node = format!("east=127.{}.0.1:{}", fastrand::u8(1..), port.min(60_000));
    let restore = async |prefix: &str| {
        let words = format!("restore --from {} --bucket {} --dir new {node}", s3.url("old"), s3.url(prefix));
        s3.command(&rig.shell, &words).stderr(std::process::Stdio::piped()).output().await.unwrap()
    };
    assert!(
        String::from_utf8(restore("old").await.stderr).unwrap().contains("give the new one another prefix")
    );
    let (damaged, ()) = tokio::join!(restore("new"), s3.inflict(S3Fault::Damage));
    assert!(!damaged.status.success());
    s3.inflict(S3Fault::None).await;
    let restored = restore("new").await;
    assert!(String::from_utf8_lossy(&restored.stdout).contains("through epoch"), "{restored:?}");

    let config = rig.shell.path("new/east-1/node.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + "[tuning]\nmin_replicas = 1\n").unwrap();
    let _node = Running::spawn(s3.command(&rig.shell, "node --config new/east-1/node.toml"));
    let token = fs::read_to_string(rig.shell.path("new/admin.token")).unwrap();
    let target = format!("--cluster new/cluster.toml --token {}", token.trim());
    rig.shell.run(&format!("status --wait 50 {target}")).await.succeeds();
    let resumed = rig.shell.run(&format!("read --shard 3 --bookmark mark {target}")).await.succeeds();
    assert!(resumed.ends_with("unread\n") && !resumed.contains("once"), "{resumed}");

    let options = ClientOptions::from_file(rig.shell.path("new/cluster.toml")).unwrap().token(token.trim());
    let new = Client::connect(options).await.unwrap();
    let (orders, session) = (new.topic("orders").await.unwrap(), new.session());
    let mut member = session.join_group("billing", &orders, GroupOptions::default()).await.unwrap();
    assert_eq!(patiently("the group to go on", member.next()).await.unwrap().unwrap().data, "unbilled");
    member.commit().await.unwrap();
    let retried = session.append_keyed(&key, [3], "once").await;
    assert!(retried.is_err(), "a key from before the restore was taken for new");
    session.append_keyed(&new.new_key(), [3], "new").await.unwrap();
    let mut reader = session.read([3], Start::Beginning, Until::End).await.unwrap();
    for data in ["once", "unread", "new"] {
        assert_eq!(reader.next().await.unwrap().unwrap().data, data);
    }
}
