//! Which cluster and region a client command talks to.

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, bail};
use clap::Args;
use sennit::{Client, ClientOptions, ClusterUrl, ConnectError};
use sennit_wire::{Cluster, Origin};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::exit::Exit;

pub const DEV_CLUSTER_FILE: &str = ".sennit/cluster.toml";

#[derive(Args, Default)]
#[command(next_help_heading = "Reaching a cluster")]
pub struct Target {
    /// A cluster file, or sennit://HOST:PORT,…?authority=FILE [default: $SENNIT_CLUSTER, else .sennit/cluster.toml]
    #[arg(long, global = true, value_name = "FILE|URL")]
    pub cluster: Option<PathBuf>,
    /// The region to talk to [default: that of the URL's first node, the file's only one, or the first of `sennit dev`]
    #[arg(long, global = true, value_name = "NAME")]
    pub region: Option<String>,
    /// The client token, if the cluster wants one
    #[arg(long, global = true, env = "SENNIT_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// How long an append or any other request may take [default: 30s]
    #[arg(long, global = true, value_name = "TIME", value_parser = sennit_wire::parse_duration)]
    pub timeout: Option<Duration>,
    /// What the URL's nodes have answered.
    #[arg(skip)]
    pub discovered: OnceLock<ClientOptions>,
}

impl Target {
    /// The cluster file's path, or the URL.
    fn location(&self) -> PathBuf {
        let from_environment =
            || env::var_os("SENNIT_CLUSTER").filter(|path| !path.is_empty()).map(Into::into);
        self.cluster.clone().or_else(from_environment).unwrap_or_else(|| DEV_CLUSTER_FILE.into())
    }

    fn url(&self) -> anyhow::Result<Option<ClusterUrl>> {
        let location = self.location();
        location.to_str().filter(|text| text.contains("://")).map(str::parse).transpose().map_err(Exit::usage)
    }

    /// The cluster file, for the commands that work on the folder around it. A URL will do only if it
    /// names a node of the `dev` cluster in this folder.
    pub fn file(&self) -> anyhow::Result<PathBuf> {
        let Some(url) = self.url()? else { return Ok(self.location()) };
        let named: Vec<String> = url
            .addresses()
            .flat_map(|address| address.to_socket_addrs().into_iter().flatten())
            .map(|address| address.to_string())
            .collect();
        match read_cluster(Path::new(DEV_CLUSTER_FILE)) {
            Ok(dev) if dev.nodes().any(|(_, node)| named.contains(&node.address)) => {
                Ok(DEV_CLUSTER_FILE.into())
            }
            _ => Err(Exit::usage(
                "this works on the cluster's folder, so it needs --cluster DIR/cluster.toml and not a URL",
            )),
        }
    }

    pub fn cluster(&self) -> anyhow::Result<Cluster> {
        if self.url()?.is_none() {
            return read_cluster(&self.location());
        }
        Ok(self.discovered()?.cluster().expect("the cluster has been discovered").clone())
    }

    /// Whether the cluster may yet appear: its file is missing, or no node of its URL answers.
    pub fn is_absent(&self) -> bool {
        match self.url() {
            Ok(None) => !self.location().exists(),
            _ => self.discovered().is_err_and(|error| {
                matches!(
                    error.downcast_ref(),
                    Some(ConnectError::Unreachable { .. } | ConnectError::UnknownHome { .. })
                )
            }),
        }
    }

    /// The region that was asked for, or else the [default](ClientOptions::region), if there is one.
    pub fn origin(&self, cluster: &Cluster) -> anyhow::Result<Origin> {
        match &self.region {
            Some(name) => origin_named(cluster, name),
            None => self.discovered()?.origin().map_err(|error| match error {
                ConnectError::NoRegion { .. } => Exit::usage(format!("{error}; add --region NAME")),
                _ => Exit::usage(error),
            }),
        }
    }

    /// The same, for a command that acts on the whole cluster. Any region will do, so none need be named.
    pub fn any_origin(&self) -> anyhow::Result<Origin> {
        let cluster = self.cluster()?;
        match self.discovered()?.origin() {
            Err(ConnectError::NoRegion { .. }) => Ok(Origin(0)),
            _ => self.origin(&cluster),
        }
    }

    pub fn options(&self, origin: Origin) -> anyhow::Result<ClientOptions> {
        let options = self.discovered()?;
        let region = options.cluster().and_then(|cluster| cluster.region(origin));
        let name = region.context("the cluster file has changed")?.name.clone();
        Ok(options.region(name))
    }

    /// Reads the file, or blocks while it asks the URL's nodes. They are asked only once.
    fn discovered(&self) -> anyhow::Result<ClientOptions> {
        if let Some(options) = self.discovered.get() {
            return Ok(options.clone());
        }
        let mut options = ClientOptions::from_file_or_url(self.location())?;
        if let Some(token) = &self.token {
            options = options.token(token);
        }
        if let Some(timeout) = self.timeout {
            options = options.timeout(timeout).connect_timeout(timeout);
        }
        if let Some(region) = &self.region {
            options = options.region(region);
        }
        if options.cluster().is_none() {
            options = block_in_place(|| Handle::current().block_on(options.discover()))?;
            self.discovered.get_or_init(|| options.clone());
        }
        Ok(options)
    }

    pub async fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::connect(self.options(self.origin(&self.cluster()?)?)?).await?)
    }

    /// One client for each region, whether or not it answers.
    pub fn start_all(&self) -> anyhow::Result<Vec<Client>> {
        self.cluster()?.origins().map(|origin| Ok(Client::start(self.options(origin)?)?)).collect()
    }
}

pub fn read_cluster(path: &Path) -> anyhow::Result<Cluster> {
    let file = path.display();
    match sennit::text::read(path) {
        Ok(text) => Cluster::parse(&text).with_context(|| format!("{file} is not a good cluster file")),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            bail!(
                "there is no cluster file at {file}; run `sennit dev`, or name a file or URL with --cluster"
            )
        }
        Err(error) => bail!("cannot read {file}: {error}"),
    }
}

pub fn origin_named(cluster: &Cluster, name: &str) -> anyhow::Result<Origin> {
    cluster.origin_named(name).ok_or_else(|| {
        let known: Vec<&str> = cluster.regions.iter().map(|region| region.name.as_str()).collect();
        Exit::usage(format!("there is no region {name}; the regions are {}", known.join(", ")))
    })
}
