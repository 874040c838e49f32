//! Which cluster and region a client command talks to.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, bail};
use clap::Args;
use sennit::{Client, ClientOptions};
use sennit_wire::{Cluster, Origin};

use crate::exit::Exit;

pub const DEV_CLUSTER_FILE: &str = ".sennit/cluster.toml";

#[derive(Args, Default)]
#[command(next_help_heading = "Reaching a cluster")]
pub struct Target {
    /// The cluster file [default: $SENNIT_CLUSTER, else .sennit/cluster.toml]
    #[arg(long, global = true, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// The region to talk to [default: the first]
    #[arg(long, global = true, value_name = "NAME")]
    pub region: Option<String>,
    /// The client token, if the cluster wants one
    #[arg(long, global = true, env = "SENNIT_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// How long an append or any other request may take [default: 30s]
    #[arg(long, global = true, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub timeout: Option<Duration>,
}

impl Target {
    pub fn file(&self) -> PathBuf {
        let from_environment =
            || env::var_os("SENNIT_CLUSTER").filter(|path| !path.is_empty()).map(Into::into);
        self.cluster.clone().or_else(from_environment).unwrap_or_else(|| DEV_CLUSTER_FILE.into())
    }

    pub fn cluster(&self) -> anyhow::Result<Cluster> {
        let path = self.file();
        let file = path.display();
        match std::fs::read_to_string(&path) {
            Ok(text) => Cluster::parse(&text).with_context(|| format!("{file} is not a good cluster file")),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                bail!("there is no cluster file at {file}; run `sennit dev`, or name one with --cluster")
            }
            Err(error) => bail!("cannot read {file}: {error}"),
        }
    }

    /// The region that was asked for, or else the first.
    pub fn origin(&self, cluster: &Cluster) -> anyhow::Result<Origin> {
        self.region.as_ref().map_or(Ok(Origin(0)), |name| origin_named(cluster, name))
    }

    pub fn options(&self, origin: Origin) -> anyhow::Result<ClientOptions> {
        let mut options = ClientOptions::from_file(self.file())?;
        let name = options.cluster().region(origin).context("the cluster file has changed")?.name.clone();
        if let Some(token) = &self.token {
            options = options.token(token);
        }
        if let Some(timeout) = self.timeout {
            options = options.timeout(timeout).connect_timeout(timeout);
        }
        Ok(options.region(name))
    }

    pub async fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::connect(self.options(self.origin(&self.cluster()?)?)?).await?)
    }

    /// One client for each region, whether or not it answers.
    pub fn start_all(&self) -> anyhow::Result<Vec<Client>> {
        self.cluster()?.origins().map(|origin| Ok(Client::start(self.options(origin)?)?)).collect()
    }
}

pub fn origin_named(cluster: &Cluster, name: &str) -> anyhow::Result<Origin> {
    cluster.origin_named(name).ok_or_else(|| {
        let known: Vec<&str> = cluster.regions.iter().map(|region| region.name.as_str()).collect();
        Exit::usage(format!("there is no region {name}; the regions are {}", known.join(", ")))
    })
}
