//! Everything that can be done to a running cluster, as data.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::error::At;
use super::{ClusterError, LocalCluster, disk};
use crate::faulty_disk::{self, DiskFaults};
use crate::links::Isolation;

/// In TOML: `{ fault = "kill", node = "east-1" }`. Nodes and regions go by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    /// Ends the process at once. It stays down until it is restarted.
    Kill {
        node: String,
    },
    /// Asks the process to shut down cleanly, and waits until it has.
    Stop {
        node: String,
    },
    /// Freezes the process, with its connections open.
    Pause {
        node: String,
    },
    Resume {
        node: String,
    },
    /// Kills the process if it is running, and waits until a new one is listening.
    Restart {
        node: String,
        #[serde(default)]
        wipe: bool,
    },
    /// Kills the process, and empties its disk.
    Wipe {
        node: String,
    },
    /// Copies the disk as it is at one instant. The process is frozen meanwhile.
    SaveDisk {
        node: String,
    },
    /// Kills the process, and puts back the saved copy of its disk.
    RestoreDisk {
        node: String,
    },
    /// Kills the process, and sets its disk aside. The node is left with an empty folder.
    Unmount {
        node: String,
    },
    /// Kills the process, and puts back the disk that was set aside.
    Mount {
        node: String,
    },
    /// Inverts bytes at random places on the disk, whether or not the process is running.
    Corrupt {
        node: String,
        bytes: u32,
        #[serde(default)]
        seed: u64,
    },
    /// Kills the process, and cuts off the last bytes that it wrote.
    Tear {
        node: String,
        bytes: u64,
    },
    /// Silently cuts the link between two regions, or only what `from` sends to `to`.
    Split {
        from: String,
        to: String,
        #[serde(default)]
        one_way: bool,
    },
    /// Silently cuts a node off from every node and client, or only from those of its own region.
    /// Its HTTP port stays open.
    Isolate {
        node: String,
        #[serde(default)]
        own_region_only: bool,
    },
    /// Adds a delay to each of a node's fsyncs, and may limit what its disk reads and writes.
    SlowDisk {
        node: String,
        #[serde(with = "humantime_serde")]
        sync_delay: Duration,
        mb_per_s: Option<f64>,
    },
    /// Leaves a node's disk no room but what the node itself frees.
    FillDisk {
        node: String,
    },
    /// Ends one node's isolation, and the faults of its disk.
    HealNode {
        node: String,
    },
    /// Mends every link between regions.
    HealLinks,
    /// Heals the links, and every node.
    Heal,
    /// Lists one more node in the cluster file, and starts it.
    AddNode {
        region: String,
    },
    /// Lists one more region at the end of the cluster file, and starts it. The other nodes learn of
    /// it as they are restarted, or from `sennit admin found`.
    AddRegion {
        region: String,
    },
}

impl Fault {
    /// A slow disk. If neither limit is given, each fsync takes 200 ms longer.
    pub fn slow_disk(node: String, sync_delay: Option<Duration>, mb_per_s: Option<f64>) -> Self {
        let usual = Duration::from_millis(if mb_per_s.is_none() { 200 } else { 0 });
        Self::SlowDisk { node, sync_delay: sync_delay.unwrap_or(usual), mb_per_s }
    }
}

impl LocalCluster {
    /// Returns once the fault has taken effect. Faults on different nodes may be applied at once.
    pub fn apply(&self, fault: &Fault) -> Result<(), ClusterError> {
        match fault {
            Fault::Kill { node } => self.node(node)?.process().kill(),
            Fault::Stop { node } => self.node(node)?.stop()?,
            Fault::Pause { node } | Fault::Resume { node } => {
                if !self.node(node)?.process().set_paused(matches!(fault, Fault::Pause { .. })) {
                    return Err(ClusterError::NotRunning(node.clone()));
                }
            }
            Fault::Restart { node, wipe } => {
                if *wipe {
                    self.apply(&Fault::Wipe { node: node.clone() })?;
                }
                self.launch(&[self.node(node)?])?;
            }
            Fault::Wipe { node } => {
                let node = self.node(node)?;
                node.process().kill();
                disk::wipe(&node.data()).at(&node.data())?;
            }
            Fault::SaveDisk { node } => {
                let node = self.node(node)?;
                let mut process = node.process();
                let was_paused = process.paused;
                process.set_paused(true);
                let copied = disk::copy(&node.data(), &node.saved_data());
                process.set_paused(was_paused);
                copied.at(&node.data())?;
            }
            Fault::RestoreDisk { node: name } => {
                let node = self.node(name)?;
                if !node.saved_data().exists() {
                    return Err(ClusterError::NothingSaved(name.clone()));
                }
                node.process().kill();
                disk::copy(&node.saved_data(), &node.data()).at(&node.data())?;
            }
            Fault::Unmount { node } => {
                let node = self.node(node)?;
                node.process().kill();
                disk::replace(&node.data(), &node.unmounted_data()).at(&node.data())?;
            }
            Fault::Mount { node: name } => {
                let node = self.node(name)?;
                if !node.unmounted_data().exists() {
                    return Err(ClusterError::NothingSaved(name.clone()));
                }
                node.process().kill();
                disk::replace(&node.unmounted_data(), &node.data()).at(&node.data())?;
            }
            Fault::Corrupt { node, bytes, seed } => {
                let data = self.node(node)?.data();
                if !disk::corrupt(&data, *bytes, *seed).at(&data)? {
                    return Err(ClusterError::NothingWritten(node.clone()));
                }
            }
            Fault::Tear { node: name, bytes } => {
                let node = self.node(name)?;
                node.process().kill();
                if !disk::tear(&node.data(), *bytes).at(&node.data())? {
                    return Err(ClusterError::NothingWritten(name.clone()));
                }
            }
            Fault::Split { from, to, one_way } => {
                if self.origin(from)? == self.origin(to)? {
                    return Err(ClusterError::SameRegion);
                }
                self.network.cut(from, to);
                if !one_way {
                    self.network.cut(to, from);
                }
            }
            Fault::Isolate { node, own_region_only } => {
                if !self.plan.proxies_all() {
                    return Err(ClusterError::NotProxied);
                }
                let isolation = if *own_region_only { Isolation::OwnRegion } else { Isolation::Everything };
                self.network.isolate(&self.node(node)?.name, Some(isolation));
            }
            Fault::SlowDisk { node, sync_delay, mb_per_s } => {
                if !mb_per_s.is_none_or(|mb| mb >= 0.01) {
                    return Err(ClusterError::BadDiskRate);
                }
                let (sync_delay, mb_per_s) = (*sync_delay, mb_per_s.or(self.plan.disk_mb_per_s));
                self.harm_disk(node, |faults| *faults = DiskFaults { sync_delay, mb_per_s, ..*faults })?;
            }
            Fault::FillDisk { node } => {
                let used_bytes = faulty_disk::used_bytes(&self.node(node)?.data());
                self.harm_disk(node, |faults| faults.max_bytes = Some(used_bytes))?;
            }
            Fault::HealNode { node } => {
                self.network.isolate(node, None);
                self.node(node)?.change_disk_faults(|faults| *faults = self.healthy_disk())?;
            }
            Fault::HealLinks => self.network.mend_links(),
            Fault::Heal => {
                self.network.mend_links();
                for node in self.all_nodes() {
                    self.apply(&Fault::HealNode { node: node.name.clone() })?;
                }
            }
            Fault::AddNode { region } => drop(self.add_node(region)?),
            Fault::AddRegion { region } => self.add_region(region)?,
        }
        Ok(())
    }

    fn harm_disk(&self, node: &str, change: impl FnOnce(&mut DiskFaults)) -> Result<(), ClusterError> {
        self.node(node)?.change_disk_faults(change)?;
        std::thread::sleep(faulty_disk::REFRESH_INTERVAL);
        Ok(())
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kill { node } => write!(f, "kill {node}"),
            Self::Stop { node } => write!(f, "stop {node}"),
            Self::Pause { node } => write!(f, "pause {node}"),
            Self::Resume { node } => write!(f, "resume {node}"),
            Self::Restart { node, wipe: false } => write!(f, "restart {node}"),
            Self::Restart { node, wipe: true } => write!(f, "restart {node} with an empty disk"),
            Self::Wipe { node } => write!(f, "wipe {node}"),
            Self::SaveDisk { node } => write!(f, "save {node}'s disk"),
            Self::RestoreDisk { node } => write!(f, "restore {node}'s old disk"),
            Self::Unmount { node } => write!(f, "unmount {node}'s disk"),
            Self::Mount { node } => write!(f, "mount {node}'s disk"),
            Self::Corrupt { node, bytes, .. } => write!(f, "corrupt {bytes} bytes of {node}'s disk"),
            Self::Tear { node, bytes } => write!(f, "tear {bytes} bytes from {node}'s log"),
            Self::Split { from, to, one_way: false } => write!(f, "split {from} from {to}"),
            Self::Split { from, to, one_way: true } => write!(f, "cut what {from} sends to {to}"),
            Self::Isolate { node, own_region_only: false } => write!(f, "isolate {node}"),
            Self::Isolate { node, own_region_only: true } => write!(f, "isolate {node} from its own region"),
            Self::SlowDisk { node, sync_delay, mb_per_s } => {
                write!(f, "slow {node}'s disk by {sync_delay:?} a sync")?;
                mb_per_s.map_or(Ok(()), |mb| write!(f, ", and to {mb} MB/s"))
            }
            Self::FillDisk { node } => write!(f, "fill {node}'s disk"),
            Self::HealNode { node } => write!(f, "heal {node}'s links and disk"),
            Self::HealLinks => write!(f, "heal every link between regions"),
            Self::Heal => write!(f, "heal every link and disk"),
            Self::AddNode { region } => write!(f, "add a node to {region}"),
            Self::AddRegion { region } => write!(f, "add the region {region}"),
        }
    }
}
