//! A node's config file, and the mistakes that can be made in it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use sennit_protocol::Tuning;
use sennit_storage::{Options, Placement};
use sennit_wire::{Cluster, FileSetting, NodeFile, NodeInfo, Origin, RegionSettings};
use serde::{Deserialize, Deserializer, Serialize};
use tracing::warn;

use crate::error::{NodeError, read_text};

/// The contents of `node.toml`. Relative paths are relative to that file.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's name in the cluster file.
    pub name: String,
    /// The cluster file.
    pub cluster: PathBuf,
    /// The folder for its log. Give it a filesystem of its own.
    pub data: PathBuf,
    /// Where it listens for clients and nodes. By default, its `address` in the cluster file.
    pub listen: Option<String>,
    /// Where it listens for HTTP. By default, its `http` address in the cluster file, if it has one.
    pub http_listen: Option<String>,
    /// On a node without tokens: more host names that HTTP requests may use, such as a load balancer's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub http_hosts: Vec<String>,
    /// Where it listens for Kafka's clients. By default, its `kafka` address in the cluster file. A node that sets `listen` is a broker only if it sets this too.
    pub kafka_listen: Option<String>,
    /// The threads that serve clients and replication. By default 1 to 6, by the number of cores.
    pub threads: Option<usize>,
    /// The most client connections. By default 50,000, or what the limit on open files allows.
    pub max_clients: Option<usize>,
    /// The most followers over HTTP, each of which may take 160 KiB. By default 8,192, or a quarter of the limit on open files.
    pub max_followers: Option<usize>,
    /// The [tokens file](crate::TokensFile). Without one, any client may do anything.
    pub tokens: Option<PathBuf>,
    /// Set by `sennit dev` alone: its socket, to which the console passes requests for faults.
    pub dev_socket: Option<PathBuf>,
    /// The format of its messages: `"text"`, which is the default, or `"json"`.
    pub log: Option<LogFormat>,
    /// Required if the cluster file names an authority.
    pub tls: Option<TlsConfig>,
    /// A table of `NODE = "host:port"`, for nodes that this one must reach at another address than their listed one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub storage: StorageConfig,
    /// All nodes of a region must have the same, but for `round`, `relay_above_bytes_per_s` and `unsynced_copy_bytes`. `status` checks that.
    #[serde(default, skip_serializing_if = "is_default")]
    pub tuning: Tuning,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// The node's PEM files. They must come from the cluster's authority.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// Its certificate, in PEM, from the cluster's authority.
    pub certificate: PathBuf,
    /// Its private key, in PEM.
    pub key: PathBuf,
}

/// Changes to the default [`Options`]. A size is a number of bytes, or text such as `"100GiB"`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    #[serde(deserialize_with = "size")]
    pub local_bytes: Option<u64>,
    #[serde(deserialize_with = "size")]
    pub max_bytes: Option<u64>,
    #[serde(deserialize_with = "size")]
    pub segment_bytes: Option<u64>,
    #[serde(deserialize_with = "size")]
    pub cache_bytes: Option<u64>,
    #[serde(deserialize_with = "size")]
    pub reserve_bytes: Option<u64>,
    #[serde(with = "humantime_serde")]
    pub compact_after: Option<Duration>,
}

/// A region's first settings, as `sennit init` and workloads write them down. No node reads this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegionConfig {
    /// The region keeps each entry for at least this long after it is appended or admitted there.
    #[serde(with = "humantime_serde")]
    pub retain_age: Option<Duration>,
    /// The region keeps at least this much of its newest log, counting each entry once, uncompressed, and no padding.
    #[serde(deserialize_with = "size")]
    pub retain_bytes: Option<u64>,
    /// Where it keeps history and a backup: `s3://BUCKET/PREFIX`, or a folder that all of its nodes share. `{region}` stands for its name.
    pub bucket: Option<String>,
}

impl From<RegionConfig> for RegionSettings {
    fn from(RegionConfig { retain_age, retain_bytes, bucket }: RegionConfig) -> Self {
        let mut settings = Self { retain_bytes, bucket, ..Self::default() };
        settings.set_retain_age(retain_age);
        settings
    }
}

/// A config that has been checked against its cluster file, with its paths resolved.
pub struct Settings {
    pub config: NodeConfig,
    pub cluster: Cluster,
    pub origin: Origin,
    pub info: NodeInfo,
}

impl NodeConfig {
    pub fn new(name: impl Into<String>, cluster: impl Into<PathBuf>, data: impl Into<PathBuf>) -> Self {
        Self { name: name.into(), cluster: cluster.into(), data: data.into(), ..Self::default() }
    }

    /// Panics if a path is not UTF-8.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a config with UTF-8 paths can be written as TOML")
    }

    fn check(&self, cluster: &Cluster) -> Result<(), String> {
        // The names in [dial] are not checked, since they may be of nodes that will be added later.
        self.dial.values().try_for_each(|address| check_address(address))?;
        cluster.nodes().try_for_each(|(_, node)| check_address(&node.address))?;
        cluster.nodes().filter_map(|(_, node)| node.kafka.as_deref()).try_for_each(check_address)?;
        if self.threads.is_some_and(|threads| !(1..=64).contains(&threads)) {
            return Err("threads must be from 1 to 64".into());
        }
        if self.max_clients.is_some_and(|clients| !(1..=10_000_000).contains(&clients)) {
            return Err("max_clients must be from 1 to 10000000".into());
        }
        if self.max_followers.is_some_and(|followers| !(1..=1_000_000).contains(&followers)) {
            return Err("max_followers must be from 1 to 1000000".into());
        }
        match (&cluster.authority, &self.tls) {
            (Some(_), None) => {
                return Err("the cluster uses TLS, so [tls] needs a certificate and a key".into());
            }
            (None, Some(_)) => return Err("[tls] is set, but the cluster file names no authority".into()),
            _ => {}
        }
        self.storage.check().map_err(|mistake| format!("[storage] {mistake}"))?;
        self.tuning.check().map_err(|mistake| format!("[tuning] {mistake}"))
    }
}

impl StorageConfig {
    pub(crate) fn options(&self) -> Options {
        let usual = Options::default();
        Options {
            segment_bytes: self.segment_bytes.unwrap_or(usual.segment_bytes),
            cache_bytes: self.cache_bytes.unwrap_or(usual.cache_bytes),
            // A block has 2 MiB of many shards. With room for only a few, each shard's reader would download it again.
            min_object_cache_bytes: 32 << 20,
            reserve_bytes: self.reserve_bytes.unwrap_or(usual.reserve_bytes),
            max_bytes: self.max_bytes,
            compact_after: self.compact_after.or(usual.compact_after),
            local_bytes: self.local_bytes,
            placement: Placement::ByAddress,
            ..usual
        }
    }

    fn check(&self) -> Result<(), String> {
        if self.segment_bytes.is_some_and(|bytes| !(4 << 10..=2 << 30).contains(&bytes)) {
            Err("segment_bytes must be from 4KiB to 2GiB".into())
        } else if self.compact_after.is_some_and(|after| after < Duration::from_millis(100)) {
            Err("compact_after must be 100ms or more".into())
        } else if self.local_bytes.is_some_and(|bytes| bytes < 1 << 20) {
            Err("local_bytes must be 1MiB or more".into())
        } else if self.max_bytes.is_some_and(|max_bytes| max_bytes <= self.reserve_bytes.unwrap_or(0)) {
            Err("max_bytes leaves no room above reserve_bytes".into())
        } else {
            Ok(())
        }
    }
}

impl Settings {
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let text = read_text(path)?;
        refuse_region_settings(&text).map_err(|mistake| NodeError::mistake(path, mistake))?;
        let mut config: NodeConfig =
            toml::from_str(&text).map_err(|error| NodeError::mistake(path, error))?;
        let tls = config
            .tls
            .iter_mut()
            .flat_map(|tls| [("[tls] certificate", &mut tls.certificate), ("[tls] key", &mut tls.key)]);
        let tokens = config.tokens.iter_mut().map(|named| ("tokens", named));
        let dev_socket = config.dev_socket.iter_mut().map(|named| ("dev_socket", named));
        let required = [("cluster", &mut config.cluster), ("data", &mut config.data)];
        for (key, named) in required.into_iter().chain(tokens).chain(dev_socket).chain(tls) {
            // This is what a template leaves of a variable that was not set.
            if named.as_os_str().is_empty() {
                let mistake = format!("{key} is empty; give a path, in which \".\" is this file's folder");
                return Err(NodeError::mistake(path, mistake));
            }
            *named = beside(path, named);
        }
        let mut cluster = read_cluster(&config.cluster)?;
        cluster.authority = cluster.authority.map(|authority| beside(&config.cluster, &authority));
        let Some((origin, info)) = cluster.nodes().find(|(_, node)| node.name == config.name) else {
            let names: Vec<_> = cluster.nodes().map(|(_, node)| node.name.as_str()).collect();
            let mistake = format!("the cluster has no node {:?}; it has {}", config.name, names.join(", "));
            return Err(NodeError::mistake(path, mistake));
        };
        if config.kafka_listen.is_some() && info.kafka.is_none() {
            let mistake =
                "kafka_listen is set, but the cluster file gives this node no `kafka` address to advertise";
            return Err(NodeError::mistake(path, mistake));
        }
        config.check(&cluster).map_err(|mistake| NodeError::mistake(path, mistake))?;
        Ok(Self { origin, info: info.clone(), config, cluster })
    }

    /// A node that sets `listen` is not at its listed addresses, so it cannot guess where to serve Kafka's clients. It
    /// then withdraws its Kafka address, or other brokers would send clients there.
    pub fn withdraw_unserved_kafka_address(&mut self) {
        if self.config.listen.is_none() || self.config.kafka_listen.is_some() || self.info.kafka.is_none() {
            return;
        }
        warn!("this node is no Kafka broker, since its config sets `listen` but not `kafka_listen`");
        self.info.kafka = None;
        let nodes = &mut self.cluster.regions[usize::from(self.origin.0)].nodes;
        for node in nodes.iter_mut().filter(|node| node.id == self.info.id) {
            node.kafka = None;
        }
    }
}

/// These were once in each node's file. A node must not start as if they were in force.
fn refuse_region_settings(text: &str) -> Result<(), String> {
    let config = text.parse::<toml::Table>().unwrap_or_default();
    let is_given = |key: &&str| config.get("storage").is_some_and(|storage| storage.get(key).is_some());
    match ["retain_age", "retain_bytes", "bucket"].into_iter().find(is_given) {
        Some(key) => Err(format!(
            "[storage] {key} is a setting of the whole region; remove it from this file, and use `sennit admin set --{}`",
            key.replace('_', "-")
        )),
        None => Ok(()),
    }
}

/// What nodes are compared by. A cluster file's lists of nodes are left out, since nodes learn of each other.
pub(crate) fn file_settings(cluster: &Cluster, tuning: &Tuning) -> Vec<FileSetting> {
    /// These suit a machine, and no promise rests on them.
    const OWN_TUNING: [&str; 3] = ["relay_above_bytes_per_s", "round", "unsynced_copy_bytes"];

    let shared = [
        ("max_entry_bytes", cluster.max_entry_bytes.to_string()),
        ("kafka.creates_topics", cluster.kafka.creates_topics.to_string()),
        ("kafka.partitions", cluster.kafka.partitions.to_string()),
    ]
    .map(|(name, value)| FileSetting { file: NodeFile::Cluster, name: name.into(), value });
    let tuning = toml::Table::try_from(tuning).unwrap_or_default().into_iter();
    let tuning = tuning.filter(|(key, _)| !OWN_TUNING.contains(&key.as_str())).map(|(key, value)| {
        FileSetting { file: NodeFile::Config, name: format!("tuning.{key}"), value: value.to_string() }
    });
    tuning.chain(shared).collect()
}

/// The same for its regions, which may be added to while the node runs.
pub(crate) fn regions_setting(cluster: &Cluster) -> FileSetting {
    let names: Vec<_> = cluster.regions.iter().map(|region| region.name.as_str()).collect();
    FileSetting { file: NodeFile::Cluster, name: "regions".into(), value: names.join(", ") }
}

pub fn read_cluster(path: &Path) -> Result<Cluster, NodeError> {
    Cluster::parse(&read_text(path)?).map_err(|error| NodeError::mistake(path, error))
}

pub(crate) fn check_address(address: &str) -> Result<(), String> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(format!("the address {address:?} should look like host:port")),
    }
}

fn beside(file: &Path, named: &Path) -> PathBuf {
    file.parent().unwrap_or(Path::new("")).join(named)
}

fn size<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u64>, D::Error> {
    ByteSize::deserialize(input).map(|size| Some(size.as_u64()))
}

fn is_default<T: Default + Serialize>(table: &T) -> bool {
    toml::to_string(table) == toml::to_string(&T::default())
}
