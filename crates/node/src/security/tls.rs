//! TLS from the cluster's own authority.
//!
//! A node's certificate holds its name, which clients check, and its id, which peers check. So a
//! peer proves who it is even to a node that has never heard of it.
//!
//! See journal/63 and 68.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{ResolvesClientCert, Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SignatureScheme};
use sennit_wire::{FileSetting, NodeFile, NodeId, checksum};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::config::{Settings, TlsConfig};
use crate::error::{NodeError, read_text};

/// The first may have fallen between the copying of a certificate and of its key.
const SIGHTINGS_OF_A_MISTAKE: u32 = 2;

pub struct Tls {
    /// Asks callers for a certificate, and lets in those with none: they may only be clients.
    pub acceptor: TlsAcceptor,
    /// Does not ask, since a browser would then ask its user.
    pub gateway_acceptor: TlsAcceptor,
    pub connector: TlsConnector,
    /// The authorities that it trusts, in a form that nodes can be compared by. They are read only at its start.
    pub file_setting: FileSetting,
    own: Arc<OwnCertificate>,
}

/// What the node shows in each new handshake.
#[derive(Debug)]
struct OwnCertificate {
    source: Source,
    current: RwLock<Arc<CertifiedKey>>,
    /// With how often in a row it has been seen.
    last_mistake: Mutex<(String, u32)>,
}

#[derive(Debug)]
struct Source {
    files: TlsConfig,
    names: [ServerName<'static>; 2],
    verifier: Arc<WebPkiServerVerifier>,
}

impl Tls {
    pub fn load(settings: &Settings) -> Result<Option<Self>, NodeError> {
        let (Some(authority), Some(files)) = (&settings.cluster.authority, &settings.config.tls) else {
            return Ok(None);
        };
        let (roots, provider) = (read_roots(authority)?, Arc::new(provider()));
        let (callees, file_setting) = (verifier(authority)?, describe_roots(&roots));
        let callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let callers = callers.allow_unauthenticated().build().map_err(blame(authority))?;
        let name =
            ServerName::try_from(settings.info.name.clone()).map_err(blame(&settings.config.cluster))?;
        let source = Source {
            files: files.clone(),
            names: [name, name_of_node(settings.info.id)],
            verifier: callees.clone(),
        };
        let own = Arc::new(OwnCertificate {
            current: RwLock::new(source.read()?),
            source,
            last_mistake: Mutex::default(),
        });

        let build = || {
            let acceptor = |callers| {
                let mut config = ServerConfig::builder_with_provider(provider.clone())
                    .with_safe_default_protocol_versions()?
                    .with_client_cert_verifier(callers)
                    .with_cert_resolver(own.clone());
                config.ignore_client_order = true;
                config.send_tls13_tickets = 0;
                Ok::<_, rustls::Error>(TlsAcceptor::from(Arc::new(config)))
            };
            let mut calling = ClientConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_webpki_verifier(callees)
                .with_client_cert_resolver(own.clone());
            calling.resumption = Resumption::disabled();
            Ok::<_, rustls::Error>(Self {
                acceptor: acceptor(callers)?,
                gateway_acceptor: acceptor(WebPkiClientVerifier::no_client_auth())?,
                connector: Arc::new(calling).into(),
                file_setting,
                own: own.clone(),
            })
        };
        build().map(Some).map_err(blame(&files.key))
    }

    pub fn is_file_refused(&self) -> bool {
        self.own.last_mistake.lock().1 >= SIGHTINGS_OF_A_MISTAKE
    }

    /// Takes up a renewed certificate. Open connections go on, and files with a mistake in them change nothing.
    /// Returns false if it must look again to be sure of a mistake.
    pub fn reload(&self) -> bool {
        let mut last_mistake = self.own.last_mistake.lock();
        match self.own.source.read() {
            Ok(new) => {
                *last_mistake = Default::default();
                if new.cert != self.own.current.read().cert {
                    tracing::info!("the certificate has changed");
                    *self.own.current.write() = new;
                }
                true
            }
            Err(mistake) => {
                let mistake = mistake.to_string();
                let sightings = if last_mistake.0 == mistake { last_mistake.1.saturating_add(1) } else { 1 };
                if sightings == SIGHTINGS_OF_A_MISTAKE {
                    tracing::error!(mistake, "keeping the certificate as it was");
                }
                *last_mistake = (mistake, sightings);
                sightings >= SIGHTINGS_OF_A_MISTAKE
            }
        }
    }
}

impl Source {
    fn read(&self) -> Result<Arc<CertifiedKey>, NodeError> {
        let TlsConfig { certificate, key: key_file } = &self.files;
        let chain = read_certificates(certificate)?;
        let key = PrivateKeyDer::from_pem_slice(read_text(key_file)?.as_bytes()).map_err(blame(key_file))?;
        for name in &self.names {
            if let Err(error) =
                self.verifier.verify_server_cert(&chain[0], &chain[1..], name, &[], UnixTime::now())
            {
                let mistake = format!(
                    "others would not take this for {}'s certificate: {error}",
                    self.names[0].to_str()
                );
                return Err(NodeError::mistake(certificate, mistake));
            }
        }
        CertifiedKey::from_der(chain, key, &provider()).map(Arc::new).map_err(blame(key_file))
    }
}

impl ResolvesServerCert for OwnCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

impl ResolvesClientCert for OwnCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// How a certificate spells a node's id. No real host has a name under `.invalid`.
pub fn name_of_node(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(format!("node-{node}.sennit.invalid")).expect("this is a valid DNS name")
}

pub fn is_node(certificate: Option<&CertificateDer>, node: NodeId) -> bool {
    let parsed = certificate.and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
    parsed.is_some_and(|parsed| verify_server_name(&parsed, &name_of_node(node)).is_ok())
}

/// AES-128 comes first, as the cheapest for each byte, and the curves are as strong as that. P-384 is left
/// out, since rustls chooses it whenever it can: it is many times dearer, and at a heal every link calls at once.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only a C compiler")]
fn provider() -> CryptoProvider {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() }
}

/// Checks certificates as the nodes that trust this file will.
pub fn verifier(authority: &Path) -> Result<Arc<WebPkiServerVerifier>, NodeError> {
    let builder = WebPkiServerVerifier::builder_with_provider(read_roots(authority)?, Arc::new(provider()));
    builder.build().map_err(blame(authority))
}

/// Whether the last authority in the file vouches for this certificate of the node.
pub fn is_signed_by_last(authority: &Path, certificate: &Path, node: NodeId) -> Result<bool, NodeError> {
    let (mut roots, chain) = (RootCertStore::empty(), read_certificates(certificate)?);
    roots.add_parsable_certificates(read_certificates(authority)?.pop());
    let builder = WebPkiServerVerifier::builder_with_provider(Arc::new(roots), Arc::new(provider()));
    let verifier = builder.build().map_err(blame(authority))?;
    Ok(verifier.verify_server_cert(&chain[0], &chain[1..], &name_of_node(node), &[], UnixTime::now()).is_ok())
}

fn read_roots(authority: &Path) -> Result<Arc<RootCertStore>, NodeError> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(authority)? {
        roots.add(certificate).map_err(blame(authority))?;
    }
    Ok(Arc::new(roots))
}

fn describe_roots(roots: &RootCertStore) -> FileSetting {
    let keys = BTreeSet::from_iter(roots.roots.iter().map(|root| &*root.subject_public_key_info));
    let value = format!("{} (checksum {:08x})", keys.len(), checksum(&Vec::from_iter(keys).concat()));
    FileSetting {
        file: NodeFile::Cluster,
        name: "the authorities that it trusts until it restarts".into(),
        value,
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, NodeError> {
    let text = read_text(path)?;
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().map_err(blame(path))?;
    if certificates.is_empty() {
        Err(NodeError::mistake(path, "there is no PEM certificate here"))
    } else {
        Ok(certificates)
    }
}

fn blame<E: Display>(path: &Path) -> impl Fn(E) -> NodeError {
    move |error| NodeError::mistake(path, error)
}

#[cfg(test)]
mod tests {
    use rustls::{HandshakeKind, NamedGroup};

    use super::*;
    use crate::provision;

    #[tokio::test]
    async fn peers_shake_hands_in_one_round_trip_on_cheap_curves() {
        let folder = tempfile::tempdir().unwrap();
        provision::init(
            folder.path(),
            1,
            1,
            &[("east".into(), vec!["127.0.0.1".parse().unwrap()])],
            &Default::default(),
        )
        .unwrap();
        let settings = Settings::load(&folder.path().join("east-1/node.toml")).unwrap();
        let tls = Tls::load(&settings).unwrap().unwrap();
        let (near, far) = tokio::io::duplex(1 << 16);
        let call = tls.connector.connect(name_of_node(settings.info.id), near);
        let (caller, _callee) = tokio::try_join!(call, tls.acceptor.accept(far)).unwrap();

        let (_, handshake) = caller.get_ref();
        assert_eq!(handshake.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(handshake.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        for key in ["authority.key", "east-1/node.key"] {
            let key = rcgen::KeyPair::from_pem(&read_text(&folder.path().join(key)).unwrap()).unwrap();
            assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
        }
    }
}
