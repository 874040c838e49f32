//! The socket through which `sennit fault` and the console reach `sennit dev`. A node has nothing like it.
//!
//! It lies beside the cluster file. The caller sends a fault as a line of JSON, and gets one back.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, anyhow};
use sennit_lab::cluster::{Fault, LocalCluster};

pub const NAME: &str = "control.sock";
const MAX_REQUEST_BYTES: u64 = 4096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_INTERVAL: Duration = Duration::from_millis(20);

type Answer = Result<(), String>;

/// Removes the socket when dropped.
pub struct Socket(PathBuf);

impl Drop for Socket {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// Applies faults, one at a time, for as long as the cluster lasts.
pub fn serve(dir: &Path, cluster: Weak<LocalCluster>) -> io::Result<Socket> {
    let socket = Socket(dir.join(NAME));
    // The cluster holds the folder's lock, so any socket here was left by a process that was killed.
    let _ = fs::remove_file(&socket.0);
    let listener = inside(dir, || UnixListener::bind(NAME))?;
    fs::set_permissions(&socket.0, fs::Permissions::from_mode(0o600))?;
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Some(cluster) = cluster.upgrade() else { return };
            let answer: Answer = obey(&caller, &cluster).map_err(|error| error.to_string());
            let _ = serde_json::to_writer(&caller, &answer);
        }
    });
    Ok(socket)
}

fn obey(caller: &UnixStream, cluster: &LocalCluster) -> anyhow::Result<()> {
    caller.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    let mut line = String::new();
    BufReader::new(caller.take(MAX_REQUEST_BYTES)).read_line(&mut line)?;
    let fault = serde_json::from_str(&line)?;
    cluster.apply(&fault)?;
    let _ = writeln!(io::stderr(), "fault: {fault}");
    Ok(())
}

/// Returns once the fault has taken effect.
pub fn send(dir: &Path, fault: &Fault) -> anyhow::Result<()> {
    let mut dev = connect(dir)
        .map_err(|_| anyhow!("faults need `sennit dev`, and none is running in {}", dir.display()))?;
    writeln!(dev, "{}", serde_json::to_string(fault)?)?;
    let answer: Answer = serde_json::from_reader(dev).context("`sennit dev` stopped before it answered")?;
    answer.map_err(|error| anyhow!(error))
}

/// The nodes can be healthy a moment before the socket is there, but `dev` has locked the folder by then.
fn connect(dir: &Path) -> io::Result<UnixStream> {
    let began = Instant::now();
    loop {
        let is_running = fs::File::open(dir)?.try_lock_shared().is_err();
        match inside(dir, || UnixStream::connect(NAME)) {
            Err(_) if is_running && began.elapsed() < START_TIMEOUT => thread::sleep(CONNECT_INTERVAL),
            connected => return connected,
        }
    }
}

/// A socket's path may be only about 100 bytes long, so it is named from inside its folder.
fn inside<T>(dir: &Path, act: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let before = env::current_dir();
    env::set_current_dir(dir)?;
    let outcome = act();
    let _ = before.and_then(env::set_current_dir);
    outcome
}
