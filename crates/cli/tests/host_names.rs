//! A cluster whose file has host names, under a resolver that is slow. A small library stands in for the system's.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

/// Far's names never resolve, and east's take longer than a dial may.
const RESOLVER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || !strstr(name, ".test")) return real(name, service, hints, found);
    while (strstr(name, "far")) pause();
    usleep(2500000);
    return real("127.0.0.1", service, hints, found);
}
"#;

struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn sennit(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sennit"));
    let token = fs::read_to_string(folder.join("cluster/admin.token")).unwrap_or_default();
    command.args(words.split(' ')).current_dir(folder).env("LD_PRELOAD", folder.join("resolver.so"));
    command.env("SENNIT_CLUSTER", "cluster/cluster.toml").env("SENNIT_TOKEN", token.trim());
    command
}

/// Other local clusters leave a TCP port alone while its UDP twin is held.
fn lease_port() -> (u16, UdpSocket) {
    let lease = |port| {
        let lease = UdpSocket::bind(("127.0.0.1", port)).ok()?;
        TcpListener::bind(("127.0.0.1", port)).is_ok().then_some((port, lease))
    };
    std::iter::repeat_with(|| fastrand::u16(10_000..32_000)).find_map(lease).unwrap()
}

/// BUG-362. Each dial, of a node or a client, looked its name up afresh.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_region_serves_though_its_names_resolve_slowly_and_anothers_never() {
    let (scratch, ports) = (TempDir::new().unwrap(), [lease_port(), lease_port()]);
    let folder = scratch.path();
    fs::write(folder.join("resolver.c"), RESOLVER).unwrap();
    let arguments = ["-shared", "-fPIC", "resolver.c", "-o", "resolver.so", "-ldl"];
    assert!(Command::new("cc").args(arguments).current_dir(folder).status().unwrap().success());
    let east = format!("east=east-1.test:{},east-2.test:{}", ports[0].0, ports[1].0);
    let init = format!("init --dir cluster --shards 4 {east} far=far-1.test,far-2.test");
    let output = sennit(folder, &init).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let mut nodes = Vec::new();
    for (name, (port, _)) in ["east-1", "east-2"].into_iter().zip(&ports) {
        let path = format!("cluster/{name}/node.toml");
        let config = fs::read_to_string(folder.join(&path)).unwrap();
        let config = format!("listen = '127.0.0.1:{port}'\nhttp_listen = '127.0.0.1:0'\n{config}");
        fs::write(folder.join(&path), config).unwrap();
        let node = sennit(folder, &format!("node --config {path}")).stderr(Stdio::null()).spawn();
        nodes.push(Node(node.unwrap()));
    }
    let began = Instant::now();
    for words in ["admin found --region east --yes", "append --region east --shard 1 hello"] {
        while let Some(output) = sennit(folder, words).output().ok().filter(|it| !it.status.success()) {
            assert!(began.elapsed() < Duration::from_secs(120), "{words}: {output:?}");
        }
    }
}
