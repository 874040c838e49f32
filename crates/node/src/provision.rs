//! Makes the files of a secure cluster, and adds nodes to it.
//!
//! ```text
//! cluster.toml  authority.pem   for every node and client
//! tokens.toml                   for every node
//! east-1/                       for that node: node.toml, node.pem, node.key
//! authority.key  admin.token    for the operator alone
//! founding.toml                 for `sennit admin found`: the regions' first settings
//! ```

use std::error::Error;
use std::path::Path;
use std::str::FromStr;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{DnsName, UnixTime};
use sennit::{AdminCommand, Client, ClientOptions};
use sennit_wire::{
    Cluster, ClusterId, DEFAULT_PORT, Grants, KafkaSettings, NodeId, NodeInfo, Region, RegionSettings,
};

use crate::bucket::{self, Retries};
use crate::config::{NodeConfig, RegionConfig, TlsConfig, read_cluster};
use crate::error::{NodeError, read_text};
use crate::files::{Secrecy, lock_file, write_file};
use crate::resources::random;
use crate::security::tls;
use crate::security::tokens::TokensFile;

pub const CLUSTER_FILE: &str = "cluster.toml";
pub const TOKENS_FILE: &str = "tokens.toml";
pub const ADMIN_TOKEN_FILE: &str = "admin.token";
const FOUNDING_FILE: &str = "founding.toml";
const LAST_ID_FILE: &str = "last-node-id";
const CONFIG_FILE: &str = "node.toml";
pub const DATA_FOLDER: &str = "data";
const AUTHORITY_FILE: &str = "authority.pem";
pub(crate) const AUTHORITY_KEY_FILE: &str = "authority.key";

const FOUNDING_NOTE: &str =
    "# `sennit admin found` gives these settings to the first regions. After that, use `sennit admin set`.\n";

/// HTTP is served this far above a node's own port.
pub const HTTP_PORT_OFFSET: u16 = 1000;
/// Kafka's clients are served this far above it.
pub const KAFKA_PORT_OFFSET: u16 = 2000;

/// Where a node will run, written as `HOST[:PORT][@ZONE]`.
#[derive(Clone, Debug)]
pub struct Site {
    pub address: String,
    pub http: Option<String>,
    pub kafka: Option<String>,
    pub zone: String,
}

#[derive(Debug, thiserror::Error)]
#[error("a node looks like HOST, HOST:PORT or HOST:PORT@ZONE, with a port below 64536")]
pub struct BadSite;

impl FromStr for Site {
    type Err = BadSite;

    fn from_str(text: &str) -> Result<Self, BadSite> {
        let (address, zone) = text.split_once('@').unwrap_or((text, ""));
        let (host, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
            Some((host, port)) => (host, port.parse().map_err(|_| BadSite)?),
            None => (address, DEFAULT_PORT),
        };
        let http_port = port.checked_add(HTTP_PORT_OFFSET).filter(|_| !host.is_empty()).ok_or(BadSite)?;
        Ok(Self {
            address: format!("{host}:{port}"),
            http: Some(format!("{host}:{http_port}")),
            kafka: port.checked_add(KAFKA_PORT_OFFSET).map(|port| format!("{host}:{port}")),
            zone: zone.into(),
        })
    }
}

/// Makes a new cluster's authority, certificates, configs and first token in `folder`.
pub fn init(
    folder: &Path,
    shards: u32,
    lanes: u16,
    regions: &[(String, Vec<Site>)],
    settings: &RegionConfig,
) -> Result<Cluster, NodeError> {
    expect_no_cluster(folder)?;
    let mut cluster = Cluster {
        id: ClusterId(u64::from_le_bytes(random())),
        shards,
        lanes,
        stagger: Cluster::default_stagger(lanes),
        max_entry_bytes: Cluster::default_max_entry_bytes(),
        authority: None,
        kafka: Default::default(),
        regions: Vec::new(),
    };
    enlist_all(&mut cluster, regions)
        .map_err(|mistake| NodeError::mistake(&folder.join(CLUSTER_FILE), mistake))?;
    let text = toml::to_string(settings).map_err(|error| NodeError::mistake(folder, error))?;
    write_file(&folder.join(FOUNDING_FILE), &format!("{FOUNDING_NOTE}{text}"), Secrecy::Public)?;
    write_cluster(folder, &mut cluster).map(|()| cluster)
}

/// Changes the table `[kafka]` in the cluster file that [`init`] wrote.
pub fn set_kafka(folder: &Path, cluster: Cluster, kafka: KafkaSettings) -> Result<Cluster, NodeError> {
    let cluster = Cluster { kafka, ..cluster };
    write_file(&folder.join(CLUSTER_FILE), &cluster.to_toml(), Secrecy::Public).map(|()| cluster)
}

/// The settings that [`init`] wrote beside this cluster file, if it did.
pub fn founding_settings(cluster_file: &Path) -> Result<Option<RegionConfig>, NodeError> {
    let path = cluster_file.with_file_name(FOUNDING_FILE);
    let read = || toml::from_str(&read_text(&path)?).map_err(|error| NodeError::mistake(&path, error));
    exists(&path)?.then(read).transpose()
}

/// An error is not taken for absence, or a cluster's authority could be overwritten.
fn exists(path: &Path) -> Result<bool, NodeError> {
    path.try_exists().map_err(|cause| NodeError::Unreadable { path: path.into(), cause })
}

pub fn expect_no_cluster(folder: &Path) -> Result<(), NodeError> {
    if exists(&folder.join(CLUSTER_FILE))? || exists(&folder.join(AUTHORITY_KEY_FILE))? {
        return Err(NodeError::mistake(folder, "there is already a cluster here; choose another folder"));
    }
    Ok(())
}

pub fn enlist_all(cluster: &mut Cluster, regions: &[(String, Vec<Site>)]) -> Result<(), String> {
    for (region, sites) in regions {
        sites.iter().try_for_each(|site| enlist(cluster, region, site, 0).map(drop))?;
    }
    cluster.check().map_err(|mistake| mistake.0)
}

pub fn write_cluster(folder: &Path, cluster: &mut Cluster) -> Result<(), NodeError> {
    secure(folder, cluster)?;
    cluster.nodes().try_for_each(|(_, node)| write_node_files(folder, cluster, node))?;
    write_file(&folder.join(CLUSTER_FILE), &cluster.to_toml(), Secrecy::Public)
}

/// Checks the form of a bucket's URL, as a region's settings will have it. A folder is made absolute.
pub fn bucket_url(given: &str) -> Result<String, NodeError> {
    let resolved =
        bucket::open(&given.replace("{region}", "region"), Retries::Brief).and_then(|_| {
            match given.contains("://") {
                true => Ok(given.into()),
                false => std::path::absolute(given).map(|path| path.to_string_lossy().into_owned()),
            }
        });
    resolved.map_err(|cause| NodeError::Bucket { location: given.into(), cause })
}

/// Makes a cluster's authority and its first token in `folder`, and names the authority in `cluster`.
pub fn secure(folder: &Path, cluster: &mut Cluster) -> Result<(), NodeError> {
    let key = new_key()?;
    let certificate = authority(cluster.id).self_signed(&key)?;
    write_file(&folder.join(AUTHORITY_KEY_FILE), &key.serialize_pem(), Secrecy::Secret)?;
    write_file(&folder.join(AUTHORITY_FILE), &certificate.pem(), Secrecy::Public)?;
    cluster.authority = Some(AUTHORITY_FILE.into());
    TokensFile::default().write(&folder.join(TOKENS_FILE))?;
    let token = TokensFile::add(&folder.join(TOKENS_FILE), "admin", Grants::everything())?;
    write_file(&folder.join(ADMIN_TOKEN_FILE), &format!("{token}\n"), Secrecy::Secret)
}

/// Adds a node to a region that [`init`] made, or to a new region.
pub fn add_node(cluster_file: &Path, region: &str, site: &Site) -> Result<NodeInfo, NodeError> {
    let folder = cluster_file.parent().unwrap_or(Path::new(""));
    let _lock = lock_file(cluster_file)?;
    let mut cluster = read_cluster(cluster_file)?;
    let node = enlist(&mut cluster, region, site, last_issued_id(folder)?)
        .map_err(|mistake| NodeError::mistake(cluster_file, mistake))?;
    write_node_files(folder, &cluster, &node)?;
    write_file(cluster_file, &cluster.to_toml(), Secrecy::Public).map(|()| node)
}

/// A region never takes a forgotten node's id back, and the operator may have deleted that node from the cluster file.
fn last_issued_id(folder: &Path) -> Result<u16, NodeError> {
    let path = folder.join(LAST_ID_FILE);
    if exists(&path)? {
        return read_text(&path)?.trim().parse().map_err(|error| NodeError::mistake(&path, error));
    }
    // Releases up to 0.5.0 kept no such file. They counted from 1, so this is past any id of theirs.
    Ok(10_000)
}

/// Names a node, numbers it above `last_id` and all that are listed, and lists it in the cluster.
fn enlist(cluster: &mut Cluster, region: &str, site: &Site, last_id: u16) -> Result<NodeInfo, String> {
    if region.contains('.') || DnsName::try_from(region).is_err() {
        return Err(format!("the region {region:?} should be named with letters, digits and hyphens"));
    }
    let last_id = cluster.nodes().map(|(_, node)| node.id.0).fold(last_id, u16::max);
    let id = NodeId(last_id.checked_add(1).ok_or("the cluster has run out of node ids")?);
    let number = |node: &NodeInfo| node.name.strip_prefix(region)?.strip_prefix('-')?.parse::<u32>().ok();
    let name =
        format!("{region}-{}", cluster.nodes().filter_map(|(_, node)| number(node)).max().unwrap_or(0) + 1);
    let Site { address, http, kafka, zone } = site.clone();
    let node = NodeInfo { id, name, address, http, zone, kafka };
    match cluster.regions.iter_mut().find(|listed| listed.name == region) {
        Some(listed) => listed.nodes.push(node.clone()),
        None => cluster.regions.push(Region { name: region.into(), nodes: vec![node.clone()] }),
    }
    cluster.check().map(|()| node).map_err(|mistake| mistake.0)
}

/// P-256 is as strong as the AES-128 that carries the data. The library would choose P-384, which makes
/// every handshake many times dearer.
pub(crate) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

pub(crate) fn authority(cluster: ClusterId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Sennit cluster {cluster}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// Gives a node a new key and certificate, in its folder inside the one that [`secure`] was given.
pub fn write_certificate(folder: &Path, cluster: &Cluster, node: &NodeInfo) -> Result<(), NodeError> {
    let key_path = folder.join(AUTHORITY_KEY_FILE);
    let key = KeyPair::from_pem(&read_text(&key_path)?);
    let issuer =
        Issuer::new(authority(cluster.id), key.map_err(|error| NodeError::mistake(&key_path, error))?);

    // The certificate also names the node's hosts, which is what curl and Kafka's clients check.
    let addresses = [&node.address].into_iter().chain(&node.http).chain(&node.kafka);
    let hosts =
        addresses.filter_map(|address| Some(address.rsplit_once(':')?.0.trim_matches(['[', ']']).into()));
    let mut names = vec![node.name.clone(), tls::name_of_node(node.id).to_str().into_owned()];
    names.extend(hosts);
    names.dedup();
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, node.name.as_str());
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;

    let key = new_key()?;
    let certificate = params.signed_by(&key, &issuer)?;
    if let Some(authority) = &cluster.authority {
        let (authority, name) = (folder.join(authority), tls::name_of_node(node.id));
        let verified = tls::verifier(&authority)?.verify_server_cert(
            certificate.der(),
            &[],
            &name,
            &[],
            UnixTime::now(),
        );
        if let Err(error) = verified {
            let mistake = format!(
                "what this key signs would be refused by nodes that trust {} ({error}); put back the pair that \
                 `sennit init` made, or list the node by hand and have your own authority sign for it",
                authority.display()
            );
            return Err(NodeError::mistake(&key_path, mistake));
        }
    }
    let (folder, files) = (folder.join(&node.name), tls_files());
    write_file(&folder.join(files.key), &key.serialize_pem(), Secrecy::Secret)?;
    write_file(&folder.join(files.certificate), &certificate.pem(), Secrecy::Public)
}

fn write_node_files(folder: &Path, cluster: &Cluster, node: &NodeInfo) -> Result<(), NodeError> {
    write_certificate(folder, cluster, node)?;
    write_file(&folder.join(LAST_ID_FILE), &format!("{}\n", node.id), Secrecy::Public)?;
    let config = NodeConfig {
        tls: Some(tls_files()),
        tokens: Some(Path::new("..").join(TOKENS_FILE)),
        ..NodeConfig::new(&node.name, Path::new("..").join(CLUSTER_FILE), DATA_FOLDER)
    };
    write_file(&folder.join(&node.name).join(CONFIG_FILE), &config.to_toml(), Secrecy::Public)
}

/// What [`write_certificate`] calls a node's certificate and key.
pub fn tls_files() -> TlsConfig {
    TlsConfig { certificate: "node.pem".into(), key: "node.key".into() }
}

/// Founds a region whose nodes are all running, as `sennit admin found` does, and blocks until that and its settings
/// are on their disks. It is for programs that start every node of a cluster themselves, so it also moves the cluster to the
/// newest version that those nodes speak. It may be called from any thread.
pub fn found(options: ClientOptions, settings: RegionSettings) -> Result<(), Box<dyn Error + Send + Sync>> {
    let order = async {
        let client = Client::start(options)?;
        client.order(AdminCommand::Found).await?;
        let reports = client.reports().await;
        if let Some(version) = reports.iter().filter_map(|(_, it)| Some(it.as_ref()?.max_version)).min() {
            client.order(AdminCommand::Finalize(version)).await?;
        }
        Ok(client.change_settings(|it| *it = settings.clone(), false).await.map(drop)?)
    };
    let run = || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(order);
    std::thread::scope(|scope| scope.spawn(run).join().expect("the client does not panic"))
}
