//! `sennit dev` and `sennit fault`, driven as a script would drive them.

use std::net::{TcpListener, TcpStream};

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Running, Scratch, Shell, turn, until};

async fn dev(shell: &Shell, words: &str) -> Running {
    let mut dev = shell.spawn(words);
    let headline = dev.line().await.expect("dev exited");
    assert!(headline.starts_with("Ready"), "{headline}");
    dev
}

async fn status(shell: &Shell) -> Value {
    serde_json::from_str(&shell.run("status --json").await.stdout).unwrap()
}

fn is_any_listening(status: &Value) -> bool {
    let mut nodes = status["nodes"].as_array().unwrap().iter();
    nodes.any(|node| TcpStream::connect(node["address"].as_str().unwrap()).is_ok())
}

async fn until_read(shell: &Shell, region: &str, expected: usize) -> Vec<Value> {
    let words = format!("read --shard 3 --json --region {region}");
    until(&format!("{expected} entries in {region}"), async || {
        shell.run(&words).await.json().len() >= expected
    })
    .await;
    shell.run(&words).await.json().iter().map(|entry| entry["data"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_default_cluster_takes_the_whole_tour_and_resumes_after_ctrl_c() {
    let (_turn, scratch) = (turn().await, Scratch::new());
    let shell = &scratch.shell();
    let mut running = dev(shell, "dev").await;
    let healthy = shell.run("status --json").await.json().remove(0);
    assert_eq!((&healthy["healthy"], healthy["nodes"].as_array().unwrap().len()), (&true.into(), 12));
    let (node, lane) = (&healthy["nodes"][0], &healthy["lanes"][0]);
    assert_eq!([&node["name"], &node["region"], &lane["region"]], ["east-1", "east", "east"]);
    assert!(node["up"] == true && node["pid"].is_u64() && node["http"].is_string());
    assert!(lane["shards"].is_array() && lane["head"].is_string() && lane["replicas"][2].is_string());

    shell.run("append --shard 3 hello").await.succeeds();
    assert_eq!(until_read(shell, "far", 1).await, ["hello"]);
    shell.run("fault split east far").await.succeeds();
    shell.run("fault split central far --one-way").await.succeeds();
    shell.run("append --shard 3 from-east").await.succeeds();
    shell.run("append --shard 3 from-far --region far").await.succeeds();
    assert_eq!(until_read(shell, "far", 2).await, ["hello", "from-far"]);
    shell.run("fault heal").await.succeeds();
    let order = until_read(shell, "far", 3).await;
    assert_eq!(order, ["hello", "from-far", "from-east"]);

    shell.run("fault kill far-1").await.succeeds();
    let hurt = status(shell).await;
    assert!(hurt["healthy"] == false && hurt["nodes"][8]["up"] == false);
    shell.run("fault pause far-1").await.fails(1, "not running");
    shell.run("fault kill far-9").await.fails(1, "there is no node far-9");
    shell.run("fault split east west").await.fails(1, "there is no region west");
    shell.run("fault restart far-1 --wipe").await.succeeds();
    shell.run("status --wait 50").await.succeeds();
    shell.run("dev").await.fails(1, "already running");

    running.signal(Signal::INT);
    assert_eq!(running.status().await, Some(0));
    assert!(!is_any_listening(&healthy));
    shell.run("fault heal").await.fails(1, "none is running");
    shell.run("dev --shards 8").await.fails(1, "400 shards, not 8");
    let _resumed = dev(shell, "dev").await;
    assert_eq!(until_read(shell, "far", 3).await, order);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_outlives_a_killed_dev_even_if_it_was_paused() {
    let (_turn, scratch) = (turn().await, Scratch::new());
    let shell = &scratch.shell();
    let mut running = dev(shell, "dev --regions east --shards 4 --retain-bytes 1GiB --retain-age 1h").await;
    shell.run("append --shard 3 hello").await.succeeds();
    let before = status(shell).await;
    shell.run("fault pause east-2").await.succeeds();
    running.signal(Signal::KILL);
    running.status().await;
    until("every node to die", async || !is_any_listening(&before)).await;

    let _resumed = dev(shell, "dev").await;
    assert_eq!(until_read(shell, "east", 1).await, ["hello"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_node_in_a_deep_folder_works() {
    let (_turn, scratch) = (turn().await, Scratch::new());
    let (shell, dir) = (&scratch.shell(), "deep/".repeat(30));
    let _running = dev(shell, &format!("dev --dir {dir} --regions solo --nodes 1 --max-bytes 64MiB")).await;
    shell.run(&format!("append --shard 3,4 hello --cluster {dir}cluster.toml")).await.succeeds();
    shell.run(&format!("--cluster {dir}cluster.toml fault restart solo-1")).await.succeeds();
    let mut read = shell.command("read --shard 4");
    let read = read.env("SENNIT_CLUSTER", format!("{dir}cluster.toml")).output().await.unwrap();
    assert!(String::from_utf8_lossy(&read.stdout).contains("hello"), "{read:?}");
}

#[tokio::test]
async fn a_mistaken_plan_is_refused_with_the_reason() {
    let scratch = Scratch::new();
    let shell = scratch.shell();
    for (arguments, reason) in [
        ("--regions a,b,c,d,e,f,g,h,i", "1 to 8 regions"),
        ("--regions east,east", "same name"),
        ("--regions ../up", "cannot name a region"),
        ("--nodes 0", "1 to 64 nodes"),
        ("--shards 0", "shards must be"),
        ("--shards 4 --lanes 5", "no more lanes than shards"),
        ("--rtt soon", "--rtt"),
        ("--link east,west,rtt=1s", "must join two of"),
        ("--link east,far,loss=1", "should look like"),
        ("--port 65530", "first port"),
        ("--retain-bytes lots", "--retain-bytes"),
    ] {
        shell.run(&format!("dev {arguments}")).await.fails(2, reason);
    }
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    shell.run(&format!("dev --regions east --nodes 1 --port {port}")).await.fails(1, "port");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_slow_disk_a_full_disk_and_isolation_take_effect_and_heal() {
    let (_turn, scratch) = (turn().await, Scratch::new());
    let shell = &scratch.shell();
    let _running = dev(shell, "dev --regions east --nodes 3 --shards 4 --port 0").await;

    shell.run("fault slow-disk east-2 --sync-delay 100ms").await.succeeds();
    let began = std::time::Instant::now();
    shell.run("append --shard 3 slow").await.succeeds();
    assert!(began.elapsed().as_millis() >= 100, "the append waited for no slow fsync");
    shell.run("fault heal").await.succeeds();

    shell.run("fault fill-disk east-2").await.succeeds();
    until("a full disk", async || shell.run("status").await.stdout.contains("DISK FULL")).await;
    shell.run("fault heal").await.succeeds();
    shell.run("status --wait 60").await.succeeds();

    shell.run("fault isolate east-2").await.succeeds();
    shell.run("append --shard 3 without-east-2").await.succeeds();
    assert_eq!(status(shell).await["nodes"][1]["up"], false);
    shell.run("fault heal").await.succeeds();
    shell.run("status --wait 60").await.succeeds();
    assert_eq!(until_read(shell, "east", 2).await, ["slow", "without-east-2"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_region_is_founded_once_and_stops_if_it_comes_back_on_old_disks() {
    let (_turn, scratch) = (turn().await, Scratch::new());
    let shell = &scratch.shell();
    let _running = dev(shell, "dev --regions east,far --nodes 3 --lanes 2 --rtt 20ms").await;
    let nodes = ["east-1", "east-2", "east-3"];
    let with_east_down = async |script: &str| {
        for node in nodes {
            shell.run(&format!("fault kill {node}")).await.succeeds();
        }
        for node in nodes {
            let mut command = std::process::Command::new("sh");
            command.args(["-c", script]).current_dir(shell.path(".sennit").join(node));
            assert!(command.status().unwrap().success());
        }
        for node in nodes {
            shell.run(&format!("fault restart {node}")).await.succeeds();
        }
    };
    shell.run("append --shard 3 open").await.succeeds();
    until_read(shell, "far", 1).await;

    with_east_down("mv data unmounted").await;
    shell.run("append --shard 3 vanishing").await.fails(1, "data folders are empty");
    assert!(shell.run("status").await.stdout.contains("empty data folder"));
    shell.run("admin found").await.fails(1, "founded before");
    let far = ["far-1", "far-2", "far-3"];
    for node in far {
        shell.run(&format!("fault kill {node}")).await.succeeds();
    }
    shell.run("admin found --region east --timeout 2s").await.fails(1, "no node of far answers");
    for node in far {
        shell.run(&format!("fault restart {node}")).await.succeeds();
    }

    with_east_down("rm -r data && cp -r unmounted data").await;
    shell.run("append --shard 3 deposit --context seen").await.succeeds();
    shell.run("append --shard 3 spend --context seen --region far").await.succeeds();
    shell.run("read --shard 3 --context read --bookmark place").await.succeeds();
    shell.run("append --shard 4 plain --context plain").await.succeeds();
    shell.run("append --shard 4 keyed --context keyed --idempotency-key undated:once").await.succeeds();
    shell.run("append --shard 4 named --context named --writer clerk").await.succeeds();
    shell.run("fault split east far").await.succeeds();
    with_east_down("rm -r data && cp -r unmounted data").await;
    shell.run("append --shard 3 unshipped").await.succeeds();
    for file in ["read", "plain", "keyed", "named"] {
        shell.run(&format!("append --shard 3 effect --context {file}")).await.fails(1, "another history");
    }
    shell.run("read --shard 3 --bookmark place").await.fails(1, "another history");
    shell.run("fault heal").await.succeeds();
    until("east to stop", async || status(shell).await["regions"][0]["rolled_back"] == true).await;
    assert!(shell.run("status").await.stdout.contains("east has stopped"));
    // `status` says so once one node knows. A client says so once they all do.
    until("every node to stop", async || shell.run("read --shard 3").await.stderr.contains("has stopped"))
        .await;
    shell.run("append --shard 3 late").await.fails(1, "the region has stopped");

    let read = shell.run("read --shard 3 --json").await;
    read.fails(1, "the region has stopped");
    let data = |line| serde_json::from_str::<Value>(line).unwrap()["data"].clone();
    assert_eq!(read.stdout.lines().map(data).collect::<Vec<_>>(), ["open", "unshipped"]);
    assert_eq!(until_read(shell, "far", 3).await, ["open", "deposit", "spend"]);
}

/// BUG-292. The test stands where `dev` does between starting its nodes and listening for faults.
#[tokio::test]
async fn a_fault_waits_for_a_dev_that_is_still_starting() {
    let folder = Scratch::new();
    let shell = folder.shell();
    shell.run("init --dir .sennit east=127.0.0.1:1").await.succeeds();
    let dir = std::fs::File::open(shell.path(".sennit")).unwrap();
    dir.lock().unwrap();
    let mut fault = shell.spawn("fault heal");
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let listener = tokio::net::UnixListener::bind(shell.path(".sennit/control.sock")).unwrap();
    tokio::select! {
        biased;
        caller = listener.accept() => drop(caller.unwrap()),
        status = fault.status() => panic!("it gave up, with {status:?}"),
    }
}

/// BUG-1905.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edits_to_a_config_outlive_a_restart_of_dev_with_tls() {
    let (_turn, scratch, folder) = (turn().await, Scratch::new(), tempfile::tempdir().unwrap());
    let run = async || {
        let words =
            format!("dev --dir {}/c --tls --regions solo --nodes 1 --shards 4", folder.path().display());
        let mut running = dev(&scratch.shell(), &words).await;
        running.signal(Signal::INT);
        assert_eq!(running.status().await, Some(0));
    };
    run().await;
    let path = folder.path().join("c/solo-1/node.toml");
    let edit = "# mine\nmax_clients = 77\n";
    std::fs::write(&path, format!("{edit}{}", std::fs::read_to_string(&path).unwrap())).unwrap();
    run().await;
    assert!(std::fs::read_to_string(&path).unwrap().starts_with(edit));
}
