//! A cluster for the show: three regions of three processes, 150 ms apart, in a temporary folder.
//!
//! An application has no such file. It connects to a cluster that is already there.

use std::{env, process};

use sennit::{Client, ClientOptions};
use sennit_lab::cluster::{Fault, LocalCluster, Plan};
use tempfile::TempDir;

use crate::clerk::SELLERS;

/// The cluster's nodes are copies of this program, so that it needs no other.
pub fn become_a_node_if_asked() -> anyhow::Result<()> {
    let arguments: Vec<_> = env::args_os().skip(1).collect();
    match &arguments[..] {
        [] => Ok(()),
        [command, _, config] if command == "node" => {
            sennit_node::run(config.as_ref(), false)?;
            process::exit(0)
        }
        _ => anyhow::bail!("this example takes no arguments"),
    }
}

pub struct Stage {
    cluster: LocalCluster,
    _folder: TempDir,
}

impl Stage {
    pub fn start() -> anyhow::Result<Self> {
        let folder = TempDir::with_prefix("sennit-marketplace-")?;
        let mut plan = Plan { nodes: 3, shards: SELLERS, ..Plan::new(env::current_exe()?, folder.path()) };
        plan.set("storage", "max_bytes", "1GiB");
        Ok(Self { cluster: LocalCluster::start(plan)?, _folder: folder })
    }

    /// One client for each region.
    pub async fn connect(&self) -> anyhow::Result<Vec<Client>> {
        let (options, mut clients) = (ClientOptions::from_file(self.cluster.cluster_file())?, Vec::new());
        for region in &self.cluster.plan().regions {
            clients.push(Client::connect(options.clone().region(region)).await?);
        }
        Ok(clients)
    }

    pub fn cut_off(&self, region: &str) -> anyhow::Result<()> {
        for other in self.cluster.plan().regions.iter().filter(|other| *other != region) {
            self.cluster.apply(&Fault::Split { from: region.into(), to: other.clone(), one_way: false })?;
        }
        Ok(())
    }

    pub fn heal(&self) -> anyhow::Result<()> {
        Ok(self.cluster.apply(&Fault::Heal)?)
    }
}
