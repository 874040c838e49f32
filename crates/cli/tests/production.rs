//! A cluster made by `sennit init`, run as production runs it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, ExitStatus, Output};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use sennit::{Client, ClientOptions};
use tempfile::TempDir;

const SENNIT: &str = env!("CARGO_BIN_EXE_sennit");

/// The files of a cluster of one node, and that node's process once it is started.
struct Site {
    folder: TempDir,
    address: String,
    admin: String,
    node: Option<Child>,
    /// Other local clusters leave a TCP port alone while its UDP twin is held.
    _lease: UdpSocket,
}

impl Site {
    fn new() -> Self {
        let (address, lease) = lease_address();
        let folder = TempDir::new().unwrap();
        let mut site = Self { folder, address, admin: String::new(), node: None, _lease: lease };
        site.succeed("", &format!("init --dir . --shards 8 east={}", site.address));
        site.admin = site.read("admin.token").trim().into();
        site.run_alone("east-1");
        site
    }

    fn run_alone(&self, node: &str) {
        let extra = "log = 'json'\nhttp_listen = '127.0.0.1:0'\nkafka_listen = '127.0.0.1:0'\n\
             tuning = { replicas = 1, min_replicas = 1 }\n";
        let file = format!("{node}/node.toml");
        self.write(&file, &(extra.to_owned() + &self.read(&file)));
    }

    /// Starts the node after a shell command, which may lower its limits.
    fn start(&mut self, limits: &str) {
        self.spawn(limits, File::create(self.folder.path().join("log")).unwrap().into());
        self.found();
    }

    fn spawn(&mut self, limits: &str, log: OwnedFd) {
        let script = format!("{limits}; exec \"$0\" node --config east-1/node.toml");
        let mut shell = Command::new("sh");
        self.node =
            Some(shell.args(["-c", &script, SENNIT]).current_dir(&self.folder).stderr(log).spawn().unwrap());
    }

    fn configure(&self, line: &str) {
        let config = format!("{line}\n{}", self.read("east-1/node.toml"));
        fs::write(self.folder.path().join("east-1/node.toml"), config).unwrap();
    }

    fn options(&self) -> ClientOptions {
        ClientOptions::from_file(self.folder.path().join("cluster.toml")).unwrap().token(&self.admin)
    }

    fn found(&self) {
        self.succeed(&self.admin, "admin found --region east");
        eventually(|| self.run(&self.admin, "status").status.success().then_some(()));
    }

    fn run(&self, token: &str, words: &str) -> Output {
        let mut command = Command::new(SENNIT);
        command.args(words.split(' ')).current_dir(&self.folder);
        command.env("SENNIT_CLUSTER", "cluster.toml").env("SENNIT_TOKEN", token).output().unwrap()
    }

    fn succeed(&self, token: &str, words: &str) -> String {
        let output = self.run(token, words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    fn exit_status(&mut self) -> Option<ExitStatus> {
        self.node.as_mut()?.try_wait().unwrap()
    }

    fn await_problem(&self, words: &str, problem: &str) {
        eventually(|| {
            let output = self.run(&self.admin, words);
            (!output.status.success() && String::from_utf8_lossy(&output.stdout).contains(problem))
                .then_some(())
        })
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if let Some(node) = &mut self.node {
            node.kill().ok();
            node.wait().ok();
        }
    }
}

fn lease_address() -> (String, UdpSocket) {
    let free = |address: String| {
        let lease = UdpSocket::bind(&address).ok()?;
        TcpListener::bind(&address).is_ok().then_some((address, lease))
    };
    eventually(|| free(format!("127.0.0.1:{}", fastrand::u16(10_000..32_000))))
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "this should have happened by now");
        sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_token_works_on_its_shards_until_it_is_revoked() {
    let mut site = Site::new();
    let clerk = site.succeed("", "token add clerk --append 0-3 --read all");
    assert!(site.succeed("", "token list").ends_with("clerk\tappend 0-3; read all"));
    site.start(":");
    site.succeed(&clerk, "append --shard 3 granted");
    assert!(site.succeed(&clerk, "read --shard 3").contains("granted"));
    for (token, words) in
        [(&*clerk, "append --shard 4 x"), (&clerk, "admin drain east-1"), ("", "read --shard 3")]
    {
        assert_eq!(site.run(token, words).status.code(), Some(1), "{words}");
    }
    site.succeed("", "token revoke clerk");
    eventually(|| (!site.run(&clerk, "read --shard 3").status.success()).then_some(()));
}

#[test]
fn mistaken_commands_change_no_file_and_secrets_stay_private() {
    let site = Site::new();
    let before = (site.read("cluster.toml"), site.read("tokens.toml"), site.read("authority.key"));
    for words in [
        "init --dir . east=10.0.0.1",
        "init --dir other east",
        "token add admin",
        "token add wide --read 0-8",
        "token add backwards --read 5-1",
        "token revoke nobody",
        &format!("add-node east {}", site.address),
    ] {
        assert!(!site.run("", words).status.success(), "{words}");
    }
    assert_eq!((site.read("cluster.toml"), site.read("tokens.toml"), site.read("authority.key")), before);

    assert_eq!(site.succeed("", "add-node far 10.0.0.1@rack-b"), "far-1/node.toml");
    for secret in ["authority.key", "admin.token", "east-1/node.key", "far-1/node.key"] {
        assert_eq!(fs::metadata(site.folder.path().join(secret)).unwrap().permissions().mode() & 0o077, 0);
    }
}

/// BUG-3144.
#[test]
fn a_node_that_is_deleted_from_the_cluster_file_does_not_free_its_id() {
    let site = Site::new();
    let before = site.read("cluster.toml");
    let add = |region: &str, id: u16| {
        site.succeed("", &format!("add-node {region} 127.0.0.2"));
        assert!(site.read("cluster.toml").contains(&format!("id = {id}\n")));
        site.write("cluster.toml", &before);
    };
    add("east", 2);
    fs::remove_dir_all(site.folder.path().join("east-2")).unwrap();
    add("east", 3);
    // As in a folder from 0.5.0.
    fs::remove_file(site.folder.path().join("last-node-id")).unwrap();
    fs::remove_dir_all(site.folder.path().join("east-2")).unwrap();
    add("east", 10_001);
    add("far", 10_002);
}

/// BUG-3601.
#[test]
fn a_cluster_file_that_swaps_two_other_regions_is_refused() {
    let mut site = Site::new();
    site.start(":");
    site.node.as_mut().unwrap().kill().unwrap();
    eventually(|| site.exit_status());
    let leases = [lease_address(), lease_address()];
    for (region, (address, _)) in ["central", "far"].iter().zip(&leases) {
        site.succeed("", &format!("add-node {region} {address}"));
    }
    site.write("east-1/cluster.toml", &site.read("cluster.toml"));
    site.spawn(":", File::create(site.folder.path().join("log")).unwrap().into());
    eventually(|| site.run(&site.admin, "append --region east --shard 0 x").status.success().then_some(()));
    let output = site.run(&site.admin, "append --shard 0 x");
    assert_eq!(output.status.code(), Some(2), "BUG-4105: {output:?}");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("east, central, far; add --region"),
        "{output:?}"
    );

    let mut cluster = sennit_wire::Cluster::parse(&site.read("cluster.toml")).unwrap();
    cluster.regions.swap(1, 2);
    site.write("swapped.toml", &cluster.to_toml());
    let output = site.run(&site.admin, "read --region east --shard 0 --cluster swapped.toml");
    assert!(String::from_utf8_lossy(&output.stderr).contains("the order of regions"), "{output:?}");
    assert!(
        !site
            .run(&site.admin, "admin retire far --accept-loss --yes --cluster swapped.toml")
            .status
            .success()
    );
    let status = site.run(&site.admin, "status");
    assert!(!String::from_utf8_lossy(&status.stdout).contains("retired"), "{status:?}");

    let far = cluster.regions.remove(1);
    site.write("older.toml", &cluster.to_toml());
    site.succeed(&site.admin, "read --region east --shard 0 --cluster older.toml");

    cluster.regions[1].name = "north".into();
    cluster.regions.push(far);
    site.write("forked.toml", &cluster.to_toml());
    let output = site.run(&site.admin, "admin retire north --accept-loss --yes --cluster forked.toml");
    assert!(String::from_utf8_lossy(&output.stderr).contains("some node's has central"), "{output:?}");
}

/// BUG-3603. `dev` keeps that file until it has given the region its settings.
#[test]
fn status_is_unhealthy_while_dev_is_founding_a_region() {
    let mut site = Site::new();
    site.start(":");
    site.write("east.unfounded", "");
    assert!(!site.run(&site.admin, "status").status.success());
    site.await_problem("status", "has yet to give east its settings");
}

/// BUG-3143.
#[test]
fn status_is_unhealthy_while_a_node_refuses_a_new_file() {
    let mut site = Site::new();
    site.start(":");
    for (file, name) in [("tokens.toml", "tokens.toml"), ("east-1/node.pem", "certificate")] {
        let sound = site.read(file);
        site.write(file, "mistake");
        site.await_problem("status", &format!("east-1 has refused its new {name}"));
        site.write(file, &sound);
        site.succeed(&site.admin, "status --wait 60");
    }
}

/// Ends a process even if its test fails.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// BUG-2605 and BUG-3142.
#[test]
fn a_region_is_founded_only_once_all_know_of_it_and_status_then_needs_the_new_file() {
    let (mut site, (address, _lease)) = (Site::new(), lease_address());
    site.start(":");
    site.succeed(&site.admin, "topic create orders --shards 2");
    site.write("before.toml", &site.read("cluster.toml"));
    let config = site.succeed("", &format!("add-node south {address}"));
    site.run_alone("south-1");
    let mut south = Command::new(SENNIT);
    south.args(["node", "--config", &config]).current_dir(&site.folder).stderr(std::process::Stdio::null());
    let _south = Running(south.spawn().unwrap());
    eventually(|| std::net::TcpStream::connect(address.to_string()).ok());
    site.write("after.toml", &site.read("cluster.toml"));
    site.write("cluster.toml", &site.read("before.toml"));
    let refusal = site.run(&site.admin, "admin found --region south --cluster after.toml").stderr;
    let refusal = String::from_utf8(refusal).unwrap();
    assert!(refusal.contains("give east-1 the new cluster file"), "{refusal}");

    site.write("cluster.toml", &site.read("after.toml"));
    site.succeed(&site.admin, "status --cluster before.toml --wait 60");
    site.succeed(&site.admin, "admin found --region south");
    site.succeed(&site.admin, "append --region south --topic orders hello");
    site.succeed(&site.admin, "status --wait 60");
    site.await_problem("status --cluster before.toml", "a region that this cluster file lacks");
}

/// BUG-1905.
#[test]
fn sighup_does_not_end_a_node() {
    let mut site = Site::new();
    site.start(":");
    // A fatal signal decides the exit status as it is sent, so the second cannot hide the first.
    for signal in [Signal::HUP, Signal::TERM] {
        kill_process(Pid::from_child(site.node.as_ref().unwrap()), signal).unwrap();
    }
    assert!(eventually(|| site.exit_status()).success());
}

#[test]
fn sigterm_ends_a_node_cleanly_and_its_log_is_json() {
    let mut site = Site::new();
    site.start(":");
    kill_process(Pid::from_child(site.node.as_ref().unwrap()), Signal::TERM).unwrap();
    assert!(eventually(|| site.exit_status()).success());
    let lines: Vec<serde_json::Value> = site.read("log").lines().map(|line| line.parse().unwrap()).collect();
    assert!(lines.iter().any(|line| line["message"] == "stopped"));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_failed_write_stops_the_node_with_a_reason() {
    let mut site = Site::new();
    site.start("trap '' XFSZ; ulimit -f 40000");
    fs::write(site.folder.path().join("lines"), (random_text(500_000) + "\n").repeat(100)).unwrap();
    let mut append = Command::new(SENNIT);
    append.args([
        "append",
        "--shard",
        "0",
        "--cluster",
        "cluster.toml",
        "--timeout",
        "3s",
        "--token",
        &site.admin,
    ]);
    eventually(|| {
        let lines = File::open(site.folder.path().join("lines")).unwrap();
        append.current_dir(&site.folder).stdin(lines).output().unwrap();
        site.exit_status()
    });
    assert_eq!(site.exit_status().unwrap().code(), Some(1));
    assert!(site.read("log").contains("the disk can no longer be trusted"));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn strangers_that_outnumber_the_nodes_files_do_not_stop_it() {
    let mut site = Site::new();
    site.start("ulimit -n 160");
    let _strangers: Vec<_> = (0..170).map(|_| TcpStream::connect(&site.address).unwrap()).collect();
    eventually(|| site.run(&site.admin, "append --shard 0 served").status.success().then_some(()));
    assert!(!site.read("log").contains("cannot accept"));
}

/// The two ends of a log collector's socket, as journald has, with no room left in it.
fn stalled_collector() -> (UnixStream, OwnedFd) {
    let (collector, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    (collector, log.into())
}

/// BUG-1613.
#[test]
fn a_node_whose_log_nobody_reads_serves_and_stops_and_can_fail() {
    let (mut site, (_collector, log)) = (Site::new(), stalled_collector());
    site.spawn(":", log.try_clone().unwrap());
    site.found();
    site.succeed(&site.admin, "append --shard 0 served");
    kill_process(Pid::from_child(site.node.as_ref().unwrap()), Signal::TERM).unwrap();
    assert!(eventually(|| site.exit_status()).success());

    let _taken = TcpListener::bind(&site.address).unwrap();
    site.spawn(":", log);
    assert_eq!(eventually(|| site.exit_status()).code(), Some(1));
}

/// BUG-1613.
#[test]
fn a_collector_that_resumes_gets_the_lines_that_waited() {
    let (mut site, (collector, log)) = (Site::new(), stalled_collector());
    site.spawn(":", log);
    site.found();
    collector.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert!(BufReader::new(collector).lines().any(|line| line.unwrap().contains("leading the controller")));
}

/// LZ4 cannot shrink it, so it takes this much of the log.
fn random_text(bytes: usize) -> String {
    (0..bytes).map(|_| fastrand::alphanumeric()).collect()
}

/// Enough to need many new files, if a segment has 64 KiB.
async fn fill_segments(client: &Client) {
    for _ in 0..20 {
        client.session().append(0, random_text(40_000)).await.unwrap();
    }
}

/// BUG-1616.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_outnumber_the_nodes_files_leave_some_for_its_disk() {
    let mut site = Site::new();
    site.configure("max_clients = 1000\nstorage = { segment_bytes = '64KiB' }");
    site.start("ulimit -n 160");
    let first = Client::connect(site.options()).await.unwrap();
    let (mut crowd, options) = (Vec::new(), site.options().connect_timeout(Duration::from_secs(2)));
    let refusal = loop {
        match Client::connect(options.clone()).await {
            Ok(client) => crowd.push(client),
            Err(error) => break error,
        }
    };
    fill_segments(&first).await;
    assert!(refusal.is_retryable() && refusal.to_string().contains("too many connections"), "{refusal}");
    assert!(site.read("log").contains("file descriptors"));
}

/// BUG-1616. The node keeps a client for each token that has called over HTTP.
#[test]
#[ignore = "long; .ci/run runs it"]
fn tokens_that_outnumber_the_nodes_files_are_all_served_in_turn() {
    let (mut site, (http, _lease)) = (Site::new(), lease_address());
    let without_tls = |name: &str| {
        let mut file: toml::Table = site.read(name).parse().unwrap();
        file.retain(|key, _| !["authority", "tls", "http_listen"].contains(&key));
        fs::write(site.folder.path().join(name), file.to_string()).unwrap();
    };
    ["cluster.toml", "east-1/node.toml"].into_iter().for_each(without_tls);
    site.configure(&format!("http_listen = '{http}'\nthreads = 1"));
    let tokens =
        Vec::from_iter((0..90).map(|it| site.succeed("", &format!("token add shop-{it} --append all"))));
    site.start("ulimit -n 160");
    for token in tokens {
        eventually(|| {
            let mut caller = TcpStream::connect(&http).unwrap();
            let fields = format!("Host: {http}\r\nAuthorization: Bearer {token}\r\nContent-Length: 0");
            write!(caller, "POST /v1/append?shards=0 HTTP/1.1\r\n{fields}\r\n\r\n").unwrap();
            BufReader::new(caller).lines().next()?.ok().filter(|status| status.contains("200"))
        });
    }
}

/// BUG-1616.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_can_open_no_file_for_a_while_waits_and_does_not_blame_its_disk() {
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    let mut site = Site::new();
    site.configure("storage = { segment_bytes = '64KiB', cache_bytes = 0 }");
    site.start(":");
    let client = Client::connect(site.options()).await.unwrap();
    fill_segments(&client).await;

    let node = Some(Pid::from_child(site.node.as_ref().unwrap()));
    let none = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(node, Resource::Nofile, none).unwrap();
    let relieve = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        prlimit(node, Resource::Nofile, usual).unwrap();
    };
    let read_oldest = async {
        let reader = client.session().read([0], sennit::Start::Beginning, sennit::Until::Forever).await;
        assert_eq!(reader.unwrap().next().await.unwrap().unwrap().data.len(), 40_000);
    };
    tokio::join!(fill_segments(&client), read_oldest, relieve);
    let status = site.succeed(&site.admin, "status --wait 60 --json");
    assert!(status.contains(r#""disk_read_errors":0"#), "{status}");
    assert!(site.read("log").contains("file descriptors"));
}

#[test]
fn a_renewed_token_keeps_its_grants_and_its_keys() {
    let mut site = Site::new();
    let first = site.succeed("", "token add clerk --append 0-3,orders --read all");
    let stranger = site.succeed("", "token add other --append 0-3");
    site.start(":");
    let append = &format!("append --shard 3 --idempotency-key {} once", site.succeed(&first, "new-key"));
    let stamp = site.succeed(&first, append);
    let renew = |name: &str, token: &str| {
        let path = site.folder.path().join("present.token");
        fs::write(&path, format!("{token}\r\n")).unwrap();
        let mut command = Command::new(SENNIT);
        command.args(["token", "renew", name, "--cluster", "cluster.toml"]).current_dir(&site.folder);
        let output = command.stdin(File::open(path).unwrap()).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    assert_eq!([renew("clerk", &stranger), renew("nobody", &first)], [None, None]);
    let second = renew("clerk", &first).unwrap();
    let third = renew("clerk", &second).unwrap();
    eventually(|| site.run(&third, "read --shard 3").status.success().then_some(()));
    for token in [&first, &second, &third] {
        assert_eq!(site.succeed(token, append), stamp);
        assert_eq!(site.run(token, "append --shard 4 x").status.code(), Some(1));
    }
    assert!(site.succeed("", "token list").contains("old secrets that still work: 2"));

    site.succeed("", "token revoke clerk --old");
    eventually(|| (!site.run(&first, "read --shard 3").status.success()).then_some(()));
    assert_eq!(site.run(&second, "read --shard 3").status.code(), Some(1));
    assert_eq!(site.succeed(&third, append), stamp);
    site.succeed(&third, "topic create orders --shards 1");
    assert!(String::from_utf8(site.run(&stranger, append).stderr).unwrap().contains("another token"));
    assert_eq!(renew("clerk", &first), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_takes_up_a_renewed_certificate_and_keeps_its_clients() {
    let mut site = Site::new();
    let (old_authority, old_key) = (site.read("authority.pem"), site.read("east-1/node.key"));
    site.succeed("", "certificate new-authority");
    assert_eq!(site.run("", "certificate drop-old-authority").status.code(), Some(1));
    assert_eq!(site.run("", "certificate renew west-1").status.code(), Some(1));
    site.start(":");

    // This client trusts only the old authority, so it could not connect again.
    let (authority, both) = (site.folder.path().join("authority.pem"), site.read("authority.pem"));
    fs::write(&authority, &old_authority).unwrap();
    let client = Client::start(site.options()).unwrap();
    assert!(client.reports().await[0].1.is_some());
    fs::write(&authority, both).unwrap();

    assert_eq!(site.succeed("", "certificate renew"), "east-1");
    site.succeed("", "certificate drop-old-authority");
    assert!(!site.read("authority.pem").contains(old_authority.trim()));
    eventually(|| site.run(&site.admin, "status").status.success().then_some(()));
    assert!(client.reports().await[0].1.is_some());

    fs::write(site.folder.path().join("east-1/node.key"), old_key).unwrap();
    eventually(|| site.read("log").contains("keeping the certificate as it was").then_some(()));
    site.succeed(&site.admin, "append --shard 0 renewed");
}
