//! Every recipe in `docs/OPERATIONS.md` and `docs/BUCKET.md`, on a cluster that suffers what each is for.
//!
//! A recipe runs as it is written, but that its addresses become loopback's and its sizes and waits are
//! made smaller. [`ssh`](./ssh) stands in for the machines and for their systemd.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::os::unix::fs::symlink;

use crate::terminal::{Terminal, in_repository, snippets};

/// An operator, who appends an entry after each recipe and reads them all back at the end.
struct Operator {
    terminal: Terminal,
    network: String,
    _lease: UdpSocket,
    recipes_done: usize,
}

/// The recipes' nodes use the usual ports, so each test needs loopback addresses of its own. Whoever holds a network's
/// UDP socket has that network.
fn lease_network() -> (String, UdpSocket) {
    let lease =
        |number| Some((format!("127.{number}."), UdpSocket::bind(format!("127.{number}.0.1:7400")).ok()?));
    let first = fastrand::u8(1..);
    (first..=u8::MAX).chain(1..first).find_map(lease).expect("some network is free")
}

#[test]
fn tests_that_run_at_once_never_share_a_network() {
    let leases = Vec::from_iter((0..100).map(|_| lease_network()));
    assert_eq!(BTreeSet::from_iter(leases.iter().map(|(network, _)| network)).len(), leases.len());
}

impl Operator {
    fn new() -> Self {
        let terminal = Terminal::new();
        terminal.add_program("target/release/ssh", include_str!("ssh"));
        symlink(in_repository("deploy"), terminal.folder().join("deploy")).unwrap();
        let (network, _lease) = lease_network();
        Self { terminal, network, _lease, recipes_done: 0 }
    }

    #[track_caller]
    fn follow(&mut self, recipe: &str) {
        let scaled = [("10.0.", &*self.network), ("500GiB", "4MiB"), ("3600", "120"), ("600", "120")];
        let recipe = scaled.iter().fold(recipe.to_owned(), |recipe, (from, to)| recipe.replace(from, to));
        // A loop that gives up is a failure here.
        self.terminal.run(&recipe.replace("|| break", "|| exit"));
        self.terminal.profile.extend(recipe.split_inclusive('\n').filter(|line| line.starts_with("export ")));
        self.recipes_done += 1;
        self.terminal.run(&format!(
            "sennit append --region east --shard 1 'recipe {}' --context seen",
            self.recipes_done
        ));
    }

    fn suffer(&self, mishap: &str, nodes: &str) {
        self.terminal.run(&format!("for node in {nodes}; do ssh root@$node {mishap}; done"));
    }

    fn assert_status_says(&self, words: &str) {
        let look = format!("(sennit status || true) | grep '{words}' && exit");
        self.terminal
            .run(&format!("while ((SECONDS < 60)); do {look}; sleep 0.1; done; sennit status; exit 1"));
    }

    fn assert_nothing_is_lost(&self, region: &str) {
        let printed = self.terminal.run(&format!("sennit read --shard 1 --region {region} --context seen"));
        let numbers = printed.lines().filter_map(|line| line.split_once("recipe ")?.1.parse::<usize>().ok());
        assert!(numbers.eq(1..=self.recipes_done));
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        self.terminal.attempt("for node in $(ls machines); do ssh root@$node crash || true; done");
    }
}

#[test]
#[ignore = "needs Linux, and runs up to 13 nodes for a minute"]
fn every_recipe_works_as_it_is_written() {
    let [
        exclude,
        forget,
        overrule,
        free,
        retire,
        recreate,
        introduce,
        abandon,
        deploy,
        add,
        grow,
        drain,
        replace,
        relocate,
        restart,
        renew,
        finalize,
    ] = snippets("docs/OPERATIONS.md", "sh");
    let mut operator = Operator::new();
    operator
        .terminal
        .run("for disk in machines/central-{1..4}/disk; do install -D <(echo 48MiB) $disk; done");
    for recipe in [deploy, add, grow, drain, restart, renew, finalize] {
        operator.follow(&recipe);
    }

    operator.suffer("destroy", "east-2");
    operator.follow(&replace);
    operator.suffer("destroy", "east-3");
    operator.follow(&relocate);

    // Random, or compaction would make room again.
    let lines = r"head -c 3000000 /dev/urandom | LC_ALL=C tr -d '\n' | LC_ALL=C fold -b -w 30000";
    let fill = format!("{lines} | sennit append --region central --shard 2 >/dev/null");
    // A disk that has only just filled gets a little back, from its padding.
    let is_full = "(sennit status || true) | grep 'DISK FULL'";
    assert!(
        operator.terminal.run(&format!("while {fill} || ! {is_full}; do :; done")).contains("disk is full")
    );
    operator.follow(&free);
    operator.terminal.run("sennit append --region central --shard 2 'there is room again'");

    operator.suffer("crash", "far-{1..3}");
    operator.suffer("destroy", "far-4");
    operator.follow(&exclude);
    operator.assert_nothing_is_lost("far");
    operator.follow(&forget);

    // This lane is not waiting. `processes/operations.rs` overrules one that is.
    operator.follow(&overrule);

    operator.suffer("destroy", "far-{1..3}");
    operator.follow(&retire);
    operator.terminal.run("sennit admin set --retain-bytes 1TiB");
    for recipe in [recreate, introduce] {
        operator.follow(&recipe);
    }
    operator.terminal.run("[ $(sennit status | tee /dev/stderr | grep -c 'retain-bytes 1TiB') = 3 ]");
    operator.assert_nothing_is_lost("east");
    operator.assert_nothing_is_lost("south");

    operator.terminal.run("sennit topic create orders --shards 1 --region south");
    operator.terminal.run("sennit append --region south --topic orders 'an order'");
    operator.suffer("back_up", "south-{1..4}");
    operator.suffer("systemctl start sennit", "south-{1..4}");
    operator.terminal.run("sennit append --region south --shard 3 deposit --context deposit");
    operator.terminal.run("sennit append --region east --shard 3 spend --context deposit");
    operator.suffer("restore", "south-{1..4}");
    operator.suffer("systemctl start sennit", "south-{1..4}");
    operator.assert_status_says("south has stopped");
    let (function, _) = abandon.split_once("comm ").unwrap();
    operator.terminal.run(&format!("{function}(own_entries south || true) | grep 'an order'"));
    operator.follow(&abandon);
    operator.assert_nothing_is_lost("east");
}

/// Folders stand in for the buckets. `processes/buckets.rs` restores from a real S3 server.
#[test]
#[ignore = "needs Linux, and runs six nodes twice"]
fn a_cluster_that_is_lost_is_restored_from_one_regions_bucket() {
    let [deploy, restore] = snippets("docs/BUCKET.md", "sh");
    let mut operator = Operator::new();
    operator.terminal.run("mkdir -p acme-{east,far}/{prod,restored}");
    let [deploy, restore] = [deploy, restore].map(|recipe| recipe.replace("s3://", "$PWD/"));
    operator.follow(&deploy);
    operator.terminal.run("sennit append --region far --shard 2,3 effect --context seen");
    let look = "sennit read --shard 1-3 --region east --context seen";
    let before = operator.terminal.run(look);
    let is_uploaded = "[ $(sennit status | grep -c 'bucket: has everything') = 2 ]";
    operator.terminal.run(&format!("until {is_uploaded}; do ((SECONDS < 60)); sleep 0.2; done"));

    operator.suffer("destroy", "{east,far}-{1..3}");
    operator.terminal.run("rm -r prod acme-far/prod seen");
    operator.terminal.profile = operator.terminal.profile.lines().take(1).collect::<String>() + "\n";
    operator.follow(&restore);
    assert!(before.contains("effect") && operator.terminal.run(look).starts_with(&before));
    operator.assert_nothing_is_lost("far");
}
