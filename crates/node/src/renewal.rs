//! Renews the certificates and the authority that [`crate::provision`] made.
//!
//! The authority's file may have several certificates, all of which are trusted. The last is the one that signs.

use std::path::{Path, PathBuf};

use sennit_wire::Cluster;

use crate::config::read_cluster;
use crate::error::{NodeError, read_text};
use crate::files::{Secrecy, lock_file, write_file};
use crate::provision::{AUTHORITY_KEY_FILE, authority, new_key, tls_files, write_certificate};
use crate::security::tls;

const PEM_BEGINNING: &str = "-----BEGIN CERTIFICATE-----";

/// Renews those of these nodes, or of all if there are none. Returns their names.
pub fn renew_certificates(cluster_file: &Path, names: &[String]) -> Result<Vec<String>, NodeError> {
    let _lock = lock_file(cluster_file)?;
    let (cluster, folder, _) = read_secure(cluster_file)?;
    if let Some(name) = names.iter().find(|name| cluster.nodes().all(|(_, node)| node.name != **name)) {
        return Err(NodeError::mistake(cluster_file, format!("there is no node named {name:?}")));
    }
    let chosen = cluster.nodes().filter(|(_, node)| names.is_empty() || names.contains(&node.name));
    chosen.map(|(_, node)| write_certificate(folder, &cluster, node).map(|()| node.name.clone())).collect()
}

pub fn add_authority(cluster_file: &Path) -> Result<(), NodeError> {
    let _lock = lock_file(cluster_file)?;
    let ((cluster, folder, path), key) = (read_secure(cluster_file)?, new_key()?);
    let (old, new) = (read_text(&path)?, authority(cluster.id).self_signed(&key)?.pem());
    // If it is interrupted, the old key still signs certificates that are trusted.
    write_file(&path, &format!("{}\n{new}", old.trim_end()), Secrecy::Public)?;
    write_file(&folder.join(AUTHORITY_KEY_FILE), &key.serialize_pem(), Secrecy::Secret)
}

pub fn drop_old_authorities(cluster_file: &Path) -> Result<(), NodeError> {
    let _lock = lock_file(cluster_file)?;
    let (cluster, folder, path) = read_secure(cluster_file)?;
    let all = read_text(&path)?;
    let newest = &all[all.rfind(PEM_BEGINNING).unwrap_or(0)..];
    for (_, node) in cluster.nodes() {
        let certificate = folder.join(&node.name).join(tls_files().certificate);
        if !tls::is_signed_by_last(&path, &certificate, node.id)? {
            let mistake = "the newest authority did not sign this; run `sennit certificate renew` first";
            return Err(NodeError::mistake(&certificate, mistake));
        }
    }
    write_file(&path, newest, Secrecy::Public)
}

/// The cluster, its folder, and its authority's file.
fn read_secure(cluster_file: &Path) -> Result<(Cluster, &Path, PathBuf), NodeError> {
    let (cluster, folder) = (read_cluster(cluster_file)?, cluster_file.parent().unwrap_or(Path::new("")));
    let authority = cluster.authority.as_ref().map(|name| folder.join(name));
    let authority =
        authority.ok_or_else(|| NodeError::mistake(cluster_file, "this cluster does not use TLS"))?;
    Ok((cluster, folder, authority))
}
