//! One node of a local cluster: its folder, and the process that runs there.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use super::error::At;
use super::ports::is_listening;
use super::process::Process;
use super::{ClusterError, eventually};
use crate::faulty_disk::DiskFaults;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// A node as its owner sees it, without asking it anything.
#[derive(Clone, Debug)]
pub struct NodeState {
    pub name: String,
    pub region: String,
    /// None while it is down.
    pub pid: Option<u32>,
    pub paused: bool,
    /// How its last run ended, unless that is still going or was killed by a fault.
    pub exit: Option<ExitStatus>,
    pub config: PathBuf,
    pub data: PathBuf,
    pub log: PathBuf,
}

pub(super) struct Node {
    pub name: String,
    pub region: String,
    /// Where it really listens. A proxy may stand at the address that the cluster file lists.
    pub address: SocketAddr,
    pub folder: PathBuf,
    pub process: Mutex<Process>,
    pub disk_faults: Mutex<DiskFaults>,
}

impl Node {
    pub fn process(&self) -> MutexGuard<'_, Process> {
        self.process.lock().unwrap()
    }

    pub fn config(&self) -> PathBuf {
        self.folder.join("node.toml")
    }

    pub fn log(&self) -> PathBuf {
        self.folder.join("node.log")
    }

    pub fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    pub fn saved_data(&self) -> PathBuf {
        self.folder.join("saved")
    }

    pub fn disk_faults_file(&self) -> PathBuf {
        self.folder.join("disk-faults.json")
    }

    /// The faults outlast a restart. A running node sees them within [`crate::faulty_disk::REFRESH_INTERVAL`].
    pub fn change_disk_faults(&self, change: impl FnOnce(&mut DiskFaults)) -> Result<(), ClusterError> {
        let (mut faults, file) = (self.disk_faults.lock().unwrap(), self.disk_faults_file());
        change(&mut faults);
        // No fsync: the file means nothing once the cluster has stopped, and a heal must not wait for one.
        let (draft, json) =
            (file.with_extension("new"), serde_json::to_vec(&*faults).expect("it is plain data"));
        fs::write(&draft, json).and_then(|()| fs::rename(&draft, &file)).at(&file)
    }

    pub fn unmounted_data(&self) -> PathBuf {
        self.folder.join("unmounted")
    }

    pub fn state(&self) -> NodeState {
        let mut process = self.process();
        NodeState {
            name: self.name.clone(),
            region: self.region.clone(),
            pid: process.pid(),
            paused: process.paused,
            exit: process.exit,
            config: self.config(),
            data: self.data(),
            log: self.log(),
        }
    }

    pub fn wait_until_listening(&self) -> Result<(), ClusterError> {
        let is_down = || self.process().pid().is_none();
        if eventually(START_TIMEOUT, || is_down() || is_listening(self.address)) && !is_down() {
            return Ok(());
        }
        let text = fs::read_to_string(self.log()).unwrap_or_default();
        let lines: Vec<&str> = text.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(8)..].join("\n");
        Err(ClusterError::DidNotStart { node: self.name.clone(), log: self.log(), last_lines })
    }

    pub fn stop(&self) -> Result<(), ClusterError> {
        self.process().ask_to_stop();
        if eventually(STOP_TIMEOUT, || self.process().pid().is_none()) {
            return Ok(());
        }
        self.process().kill();
        Err(ClusterError::DidNotStop(self.name.clone()))
    }
}
