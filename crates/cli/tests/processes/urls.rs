//! Reaching a cluster by URL, and the ports that make one easy to remember.

use std::net::{TcpListener, UdpSocket};

use serde_json::Value;

use crate::rig::{Running, Scratch, Shell, turn, until};

async fn ready(mut dev: Running) -> Running {
    let headline = dev.line().await.expect("dev exited");
    assert!(headline.starts_with("Ready"), "{headline}");
    dev
}

fn address_of(shell: &Shell, name: &str) -> String {
    let text = std::fs::read_to_string(shell.path(".sennit/cluster.toml")).unwrap();
    let cluster = sennit::Cluster::parse(&text).unwrap();
    cluster.nodes().find(|(_, node)| node.name == name).unwrap().1.address.clone()
}

/// Appends through the URL, and returns the region that the entry was appended in.
async fn region_of(shell: &Shell, url: &str) -> Value {
    let stamp = shell.run(&format!("append --shard 1 hello --json --cluster {url}")).await.json().remove(0);
    let entries = shell.run(&format!("read --shard 1 --json --cluster {url}")).await.json();
    entries.iter().find(|entry| entry["stamp"] == stamp["stamp"]).unwrap()["origin"].clone()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_url_means_the_region_of_its_first_node_whichever_answers() {
    let (_turn, scratch, elsewhere) = (turn().await, Scratch::new(), Scratch::new());
    let (home, shell) = (&scratch.shell(), &elsewhere.shell());
    let _dev = ready(home.spawn("dev --regions east,far --nodes 3 --shards 4 --rtt 10ms")).await;
    let (east, far) = (address_of(home, "east-1"), address_of(home, "far-1"));
    let url = format!("sennit://{far},{east}");
    assert_eq!(region_of(shell, &url).await, "far");
    assert_eq!(region_of(shell, &format!("{url} --region east")).await, "east");
    assert_eq!(region_of(shell, &format!("{url}?region=east")).await, "east");
    shell.run(&format!("read --shard 1 --cluster {url}?region=west")).await.fails(2, "no region called west");
    let status = shell.command("status --json").env("SENNIT_CLUSTER", &url).output().await.unwrap();
    let status: Value = serde_json::from_slice(&status.stdout).unwrap();
    assert_eq!(status["nodes"].as_array().unwrap().len(), 6);

    shell.run(&format!("fault kill far-1 --cluster {url}")).await.fails(2, "not a URL");
    home.run(&format!("fault kill far-1 --cluster {url}")).await.succeeds();
    assert_eq!(region_of(shell, &url).await, "far");
    assert_eq!(region_of(shell, &url.replace("127.0.0.1", "localhost")).await, "far");
    let unlisted = format!("read --shard 1 --timeout 2s --cluster sennit://127.0.0.1:1,{east}");
    shell.run(&unlisted).await.fails(1, "its region is unknown; name a region");
    shell.run(&format!("status --timeout 1s --cluster sennit://{far}")).await.fails(1, "no node of the URL");
    shell.run("status --cluster http://localhost").await.fails(2, "must begin with sennit://");

    let waited = shell.run(&format!("status --wait 3 --cluster {url}")).await;
    waited.fails(1, " s  waiting: far-1 is down");

    // East-1 read its cluster file before this node was in it.
    home.run("fault add-node east").await.succeeds();
    let enlist = format!("admin enlist east-4 --cluster sennit://{east}");
    until("the URL to lead to the new node", async || shell.run(&enlist).await.status == Some(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_secure_cluster_needs_its_authority_and_a_token() {
    let (_turn, scratch) = (turn().await, Scratch::new());
    let shell = &scratch.shell();
    let _dev = ready(shell.spawn("dev --regions east --nodes 1 --shards 4 --tls")).await;
    shell.run("init --dir other east=127.0.0.1").await.succeeds();
    let token = std::fs::read_to_string(shell.path(".sennit/admin.token")).unwrap();
    let (token, plain) = (token.trim(), format!("sennit://{}", address_of(shell, "east-1")));
    let url = format!("{plain}?authority=.sennit/authority.pem");
    assert_eq!(region_of(shell, &format!("{url} --token {token}")).await, "east");

    shell.run(&format!("status --cluster {url}")).await.fails(1, "token or certificate is missing");
    for (url, reason) in [
        (plain.clone(), "speaks only TLS; add ?authority=FILE"),
        (format!("{plain}?authority=other/authority.pem"), "TLS with"),
        (url.replace("127.0.0.1", "localhost"), "TLS with"),
    ] {
        shell.run(&format!("status --token {token} --cluster {url}")).await.fails(1, reason);
    }
}

/// No other test asks for these ports, but a person's own `dev` may hold them, and so may another
/// run of this test. So the first cluster is judged only if they were free before and after.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dev_takes_the_usual_ports_if_they_are_free_and_others_if_not() {
    let (_turn, first, second) = (turn().await, Scratch::new(), Scratch::new());
    let start = |shell: &Shell| {
        let mut command = shell.command("dev --regions east,far --nodes 1 --shards 4 --rtt 10ms");
        command.env_remove("SENNIT_DEV_PORT");
        ready(Running::spawn(command))
    };
    let is_free = || UdpSocket::bind("127.0.0.1:7400").is_ok() && TcpListener::bind("127.0.0.1:7400").is_ok();
    let was_free = is_free();
    let _first = start(&first.shell()).await;
    let addresses = ["east-1", "far-1"].map(|node| address_of(&first.shell(), node));
    if addresses[0] != "127.0.0.1:7400" {
        return assert!(!was_free || !is_free(), "the usual ports were free, but dev took {addresses:?}");
    }
    assert_eq!(addresses[1], "127.0.0.1:7410");
    let status = first.shell().run("status --json --cluster sennit://localhost").await.json().remove(0);
    assert_eq!(status["nodes"][0]["http"], "127.0.0.1:8400");
    let _second = start(&second.shell()).await;
    assert!(!address_of(&second.shell(), "far-1").starts_with("127.0.0.1:74"));
}
