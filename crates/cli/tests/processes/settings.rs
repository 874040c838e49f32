//! `sennit admin set`, and the settings that `sennit admin found` gives a new region.

use sennit::Report;

use crate::rig::{CENTRAL, EAST, Rig};

#[tokio::test]
async fn settings_are_changed_by_a_command_and_shown_by_status() {
    let rig = Rig::one_region(|plan| plan.settings.retain_bytes = Some(1 << 30)).await;
    let shell = &rig.shell;
    shell.run("admin set").await.fails(2, "name a setting");
    shell.run("admin set --retain-age 0s").await.fails(2, "say `none`");
    shell.run("admin found --retain-age 1h").await.fails(1, "use `sennit admin set`");
    shell.run("admin set --retain-age 7d").await.succeeds();
    let status = shell.run("status --wait 30").await.succeeds();
    assert!(status.contains("settings: retain-age 7days, retain-bytes 1GiB, bucket none"), "{status}");

    std::fs::create_dir(shell.path("east-bucket")).unwrap();
    shell.run("admin set --retain-bytes none --bucket {region}-bucket").await.succeeds();
    shell.run("append --shard 0 kept").await.succeeds();
    rig.until(EAST, "an upload", |view| view.reports().any(|it| it.bucket.uploaded_bytes > 0)).await;
    assert!(shell.path("east-bucket").read_dir().unwrap().next().is_some());
    let settings = &shell.run("status --wait 30 --json").await.json()[0]["regions"][0]["settings"];
    assert!(
        settings["retain_bytes"].is_null() && settings["bucket"].as_str().unwrap().ends_with("/east-bucket")
    );
}

#[tokio::test]
async fn a_new_bucket_is_filled_at_once_and_an_emptied_one_on_an_order() {
    let rig = Rig::one_region(|plan| plan.set("tuning", "upload_after", "100ms")).await;
    let shell = &rig.shell;
    let has_manifests = |name: &str| {
        let mut regions = shell.path(name).read_dir().unwrap();
        regions.any(|region| region.unwrap().path().join("0/manifests").exists())
    };
    shell.run("append --shard 0 kept").await.succeeds();
    for name in ["first", "second"] {
        std::fs::create_dir(shell.path(name)).unwrap();
        shell.run(&format!("admin set --bucket {name}")).await.succeeds();
        let is_filled = |report: &Report| report.bucket.lag_ms == 0 && has_manifests(name);
        rig.until(EAST, "the uploads", |view| view.reports().all(is_filled)).await;
        shell.run("status --wait 30").await.succeeds();
    }

    std::fs::rename(shell.path("second"), shell.path("gone")).unwrap();
    std::fs::create_dir_all(shell.path("second")).unwrap();
    shell.run("append --shard 0 noticed").await.succeeds();
    rig.until(EAST, "every node to notice", |view| view.reports().all(|it| it.bucket.lacks_identity)).await;
    shell.run("admin mark-bucket").await.fails(2, "--yes");
    shell.run("admin mark-bucket --yes").await.succeeds();
    shell.run("status --wait 30").await.succeeds();
    rig.until(EAST, "the manifests", |_| has_manifests("second")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_that_cannot_be_carried_out_as_it_reads_is_refused() {
    let mut rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        plan.nodes = 1;
    })
    .await;
    let mut before = rig.cluster.cluster().clone();
    before.regions.truncate(1);
    std::fs::write(rig.shell.path("before.toml"), before.to_toml()).unwrap();
    // With this file the operator cannot reach central, though east can.
    let mut astray = rig.cluster.cluster().clone();
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    astray.regions[1].nodes[0].address = mute.local_addr().unwrap().to_string();
    std::fs::write(rig.shell.path("astray.toml"), astray.to_toml()).unwrap();
    let mut answers = Vec::new();
    for (words, refusal) in [
        ("admin set --retain-age 7d --cluster before.toml", "a region that this cluster file lacks"),
        ("admin mark-bucket --yes", "--region"),
        ("admin overrule 0 --yes", "--region"),
        ("admin retire central --yes --timeout 3s --cluster astray.toml", "--accept-loss"),
        ("admin retire central --yes --accept-loss --timeout 3s --cluster astray.toml", "central is running"),
    ] {
        let ran = rig.shell.run(words).await;
        answers.push((words, ran.status != Some(0) && ran.stderr.contains(refusal)));
    }
    assert!(answers.iter().all(|(_, is_refused)| *is_refused), "{answers:?}");
    rig.shell.run("admin set --retain-age 7d --cluster before.toml --region east").await.succeeds();
    rig.destroy(CENTRAL);
    rig.shell.run("admin retire central --yes").await.fails(1, "--accept-loss");
    rig.shell.run("admin retire central --yes --accept-loss").await.succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_region_is_not_founded_without_its_settings() {
    let mut rig = Rig::one_region(|plan| plan.nodes = 1).await;
    rig.destroy(EAST);
    rig.restart("east-1");
    std::fs::copy(rig.shell.path(".sennit/cluster.toml"), rig.shell.path("copy.toml")).unwrap();
    rig.shell.run("admin found --cluster copy.toml").await.fails(1, "founding.toml");
    rig.shell.run("admin found --cluster copy.toml --bucket none").await.succeeds();
}

/// BUG-1824.
#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_bucket_that_no_node_can_reach_is_not_said_to_be_marked() {
    let folder = crate::rig::Scratch::new();
    let missing = folder.shell().path("missing");
    let rig = Rig::one_region(|plan| plan.settings.bucket = Some(missing.to_str().unwrap().into())).await;
    rig.until(EAST, "every node to fail", |view| view.reports().all(|it| it.bucket.error.is_some())).await;
    rig.shell.run("admin mark-bucket --yes").await.fails(1, "no node can use the bucket");
}
