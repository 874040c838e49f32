//! `sennit fault`: breaks a `dev` cluster, or mends it.

use std::path::Path;
use std::time::Duration;

use clap::Subcommand;
use sennit_lab::cluster::Fault as Applied;

use crate::control;
use crate::target::Target;

#[derive(Subcommand)]
pub enum Fault {
    /// Cut the link between two regions silently, as a cable would
    Split {
        a: String,
        b: String,
        /// Cut only what A sends to B. No new connection can be made either way
        #[arg(long)]
        one_way: bool,
    },
    /// Cut a node off silently from every node and client. Its HTTP port stays open
    Isolate {
        node: String,
        /// Leave its links to other regions whole
        #[arg(long)]
        own_region_only: bool,
    },
    /// Slow a node's disk
    SlowDisk {
        node: String,
        /// Add this to every fsync [default: 200ms, or nothing with --mb-per-s]
        #[arg(long, value_name = "TIME", value_parser = sennit_wire::parse_duration)]
        sync_delay: Option<Duration>,
        /// Limit what it reads and writes
        #[arg(long, value_name = "N")]
        mb_per_s: Option<f64>,
    },
    /// Leave a node's disk no room but what the node itself frees
    FillDisk { node: String },
    /// End every split and isolation, and mend every slow or full disk
    Heal,
    /// Kill a node's process. It stays down until it is restarted
    Kill { node: String },
    /// Shut a node down cleanly. It stays down until it is restarted
    Stop { node: String },
    /// Freeze a node's process, with its connections open
    Pause { node: String },
    /// Wake a paused node
    Resume { node: String },
    /// Start a node again, killing it first if it is running
    Restart {
        node: String,
        /// Empty its disk first
        #[arg(long)]
        wipe: bool,
    },
    /// Start one more node in a region
    AddNode {
        #[arg(value_name = "REGION")]
        to: String,
    },
}

impl Fault {
    pub fn run(self, target: &Target) -> anyhow::Result<()> {
        let fault = match self {
            Self::Split { a, b, one_way } => Applied::Split { from: a, to: b, one_way },
            Self::Isolate { node, own_region_only } => Applied::Isolate { node, own_region_only },
            Self::SlowDisk { node, sync_delay, mb_per_s } => Applied::slow_disk(node, sync_delay, mb_per_s),
            Self::FillDisk { node } => Applied::FillDisk { node },
            Self::Heal => Applied::Heal,
            Self::Kill { node } => Applied::Kill { node },
            Self::Stop { node } => Applied::Stop { node },
            Self::Pause { node } => Applied::Pause { node },
            Self::Resume { node } => Applied::Resume { node },
            Self::Restart { node, wipe } => Applied::Restart { node, wipe },
            Self::AddNode { to } => Applied::AddNode { region: to },
        };
        let file = target.file()?;
        let dir = file.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
        control::send(dir, &fault)?;
        eprintln!("done: {fault}");
        Ok(())
    }
}
