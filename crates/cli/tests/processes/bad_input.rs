//! Mistakes and hostility get a clear error, while the nodes go on serving and nothing is lost.

use std::fs;

use bytes::BytesMut;
use sennit_wire::frame::{self, Framer, Front};
use sennit_wire::{
    BootId, CLIENT_VERSION, Caller, Cluster, ClusterId, Context, Epoch, Greeting, Hello, Lane, NodeId,
    Rejection, Stamp, VersionRange, Wire,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{EAST, Rig, Scratch, patiently};

fn framed(message: &impl Wire) -> Vec<u8> {
    let mut framer = Framer::default();
    framer.push(message);
    framer.drain().flatten().collect()
}

/// Sends bytes to the first node, which must hang up. Returns its greeting, if it sent one.
async fn greeting_after(cluster: &Cluster, bytes: &[u8]) -> Option<Greeting> {
    let mut stream = TcpStream::connect(&cluster.regions[0].nodes[0].address).await.unwrap();
    let (mut answer, _) = (BytesMut::new(), stream.write_all(bytes).await);
    patiently("the node to hang up", async { while let Ok(1..) = stream.read_buf(&mut answer).await {} })
        .await;
    let Ok(Front::Message(first)) = frame::take(&mut answer, 1 << 20) else { return None };
    Some(Greeting::from_bytes(first).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_and_malformed_frames_are_turned_away() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    let cluster = rig.cluster.cluster();
    let hello = || Hello {
        versions: VersionRange::CLIENT,
        cluster: cluster.id,
        layout: cluster.layout(),
        callee: NodeId(1),
        caller: Caller::Client { token: None },
    };
    let layout = Cluster { shards: 7, ..cluster.clone() }.layout();
    for (bytes, rejection) in [
        (
            framed(&Hello { versions: VersionRange { max: 999, min: 998 }, ..hello() }),
            Rejection::Version(CLIENT_VERSION),
        ),
        (framed(&Hello { cluster: ClusterId(1), ..hello() }), Rejection::OtherCluster),
        (
            framed(&Hello { cluster: ClusterId(1), caller: Caller::Node(NodeId(2), BootId(1)), ..hello() }),
            Rejection::OtherCluster,
        ),
        (framed(&Hello { layout, ..hello() }), Rejection::OtherLayout),
        (framed(&Hello { callee: NodeId(2), ..hello() }), Rejection::OtherNode(NodeId(1))),
        (framed(&CLIENT_VERSION), Rejection::Malformed),
        (b"GET / HTTP/1.1\r\n\r\n".into(), Rejection::Malformed),
    ] {
        assert_eq!(greeting_after(&cluster, &bytes).await, Some(Greeting::Rejected(rejection)));
    }
    let mut damaged = framed(&7_u64);
    damaged[5] ^= 1;
    for nonsense in [damaged, framed(&u64::MAX), vec![0xff; 64]] {
        greeting_after(&cluster, &[framed(&hello()), nonsense].concat()).await;
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_appends_are_refused_for_certain_and_disturb_no_other() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    let mut actor = rig.actor(EAST);
    for shards in [vec![24], vec![1, 24], vec![], vec![1, 1], (0..17).collect()] {
        assert!(actor.append(&shards).await.unwrap_err().is_definite());
    }
    actor.append(&Vec::from_iter(0..16)).await.unwrap();
    actor.entry_bytes = 1 << 20;
    assert!(actor.append_all(&[vec![1], vec![1, 2, 3]]).await.iter().all(Result::is_ok));
    actor.entry_bytes += 1;
    assert!(actor.append(&[1]).await.unwrap_err().is_definite());

    let shell = &rig.shell;
    shell.feed("append --shard 1", &vec![b'x'; 3 << 20]).await.fails(1, "over the limit");
    shell.run("append --shard 24 x").await.fails(1, "no shard 24");
    shell.run("read --shard 20-24").await.fails(1, "no shard 24");
    shell.run("append --shard 0-16 x").await.fails(2, "16 shards");
    shell.run("append --shard 1,1 x").await.fails(2, "twice");
    shell.run("append --shard  x").await.fails(2, "list of shards");
    shell.run("append --shard 1 --idempotency-key undated:k").await.fails(2, "DATA");
    shell.run("append --shard 1 paid --idempotency-key k1-0123").await.fails(2, "damaged");
    shell.run("append --shard 1 paid --idempotency-key order-17").await.fails(2, "sennit new-key");
    shell.run("append --shard 1 paid --idempotency-key=").await.fails(2, "empty");
    shell.run("append --shard 1 x --region west").await.fails(2, "no region west");
    shell.run("append --shard 1 x --context nowhere/seen").await.fails(1, "cannot write");
    shell.run("admin drain east-9").await.fails(2, "no node east-9");
    shell.run("admin overrule 99 --yes").await.fails(2, "no lane 99");
    shell.run("admin retire east --yes").await.fails(2, "only region");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_contexts_and_bookmarks_are_refused_and_move_no_clock() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    let (shell, now) = (&rig.shell, rig.probe(EAST, &[0]).await);
    let context = |cluster, stamp: Stamp| {
        let mut context = Context {
            signed: Default::default(),
            cluster,
            seen: Default::default(),
            anchors: Default::default(),
        };
        context.seen[stamp.origin()] = stamp;
        context.to_string()
    };
    let (id, far_future) = (rig.cluster.cluster().id, Epoch(1 << 40));
    for text in [
        context(id, now).replace("c1.", "c1.A"),
        context(ClusterId(1), now),
        context(id, Stamp::new(far_future, 1, Lane(0), EAST)),
        context(id, Stamp::new(far_future, 1, Lane(4000), EAST)),
        context(id, Stamp::new(Epoch(1), 1, Lane(0), sennit_wire::Origin(9))),
    ] {
        fs::write(shell.path("seen"), &text).unwrap();
        shell.run("append --shard 1 x --context seen --timeout 2s").await.fails(1, "context");
        assert_eq!(fs::read_to_string(shell.path("seen")).unwrap(), text);
    }
    assert!(rig.probe(EAST, &[0, 1]).await.epoch() < far_future);

    shell.run("read --shard 1 --bookmark mark").await.succeeds();
    shell.run("read --shard 1,2 --bookmark mark").await.fails(1, "shards");
    shell.run("read --shard 1 --bookmark seen").await.fails(1, "not a bookmark");
    shell.run("read --shard 1 --context mark").await.fails(1, "not a context");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_refuses_a_mistaken_config_and_a_folder_that_is_not_its_own() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    let shell = &rig.shell;
    rig.kill("east-1");
    rig.kill("east-2");
    let other = Cluster { id: ClusterId(1), ..rig.cluster.cluster() };
    fs::write(shell.path("other.toml"), other.to_toml()).unwrap();
    let (ours, folder) = (".sennit/cluster.toml", ".sennit/east-1/data");
    for (name, cluster, data, more, reason) in [
        ("east-1", "other.toml", folder, "", "another cluster"),
        ("east-2", ours, folder, "", "another node"),
        ("east-1", ours, ".sennit/east-3/data", "", "data folder"),
        ("east-9", ours, folder, "", "no node \"east-9\""),
        ("east-1", "missing.toml", folder, "", "missing.toml"),
        ("east-1", ours, folder, "colour = 1", "unknown field `colour`"),
        ("east-1", ours, folder, "[tuning]\nmin_replicas = 9", "min_replicas"),
        ("east-1", ours, folder, "[storage]\nretain_age = 'long'", "`sennit admin set --retain-age`"),
    ] {
        let config = format!("name = '{name}'\ncluster = '{cluster}'\ndata = '{data}'\n{more}");
        fs::write(shell.path("node.toml"), config).unwrap();
        shell.run("node --config node.toml").await.fails(1, reason);
    }
    shell.run("append --shard 1 x --cluster other.toml --timeout 2s").await.fails(1, "another cluster");
    rig.restart("east-1");
    rig.restart("east-2");
    rig.finish().await;
}

#[tokio::test]
async fn without_a_cluster_file_a_command_says_how_to_get_one() {
    let scratch = Scratch::new();
    let shell = scratch.shell();
    shell.run("status").await.fails(1, "sennit dev");
    fs::write(shell.path("broken.toml"), "shards = 'many'").unwrap();
    shell.run("read --shard 1 --cluster broken.toml").await.fails(1, "not a good cluster file");
    shell.run("read").await.fails(2, "--shard");
    shell.run("node --config missing.toml").await.fails(1, "missing.toml");
}
