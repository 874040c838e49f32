//! Cluster URLs, and how a client learns the cluster file from the nodes that one names.
//!
//! See journal/83.

use std::fmt;
use std::net::Ipv6Addr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use sennit_transport::Resolver;
use sennit_wire::{Cluster, DEFAULT_PORT, Malformed, Origin, Rejection};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_rustls::TlsConnector;

use crate::shared::ConnectionFailure;
use crate::{ConnectError, connection};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// `sennit://HOST[:PORT][,HOST[:PORT]…][?authority=FILE][&region=NAME]`
///
/// A token is never part of a URL, since URLs end up in logs and in lists of processes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterUrl {
    /// Never empty. Any one of them can describe the cluster.
    pub(crate) seeds: Vec<Seed>,
    /// The certificate authority's PEM file. With it, the client speaks TLS and presents its token.
    pub(crate) authority: Option<PathBuf>,
    pub(crate) region: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Seed {
    /// Without the brackets of an IPv6 address.
    pub host: String,
    port: u16,
}

pub(crate) struct Discovered {
    pub cluster: Cluster,
    /// The region of the URL's first node. It is `None` only if it was not needed.
    pub home: Option<Origin>,
}

impl ClusterUrl {
    pub const PREFIX: &str = "sennit://";

    /// The addresses that it names, as `host:port`.
    pub fn addresses(&self) -> impl Iterator<Item = String> {
        self.seeds.iter().map(Seed::to_string)
    }

    /// Asks all the nodes at once, and takes the first answer that is enough.
    ///
    /// The home region never depends on which node answers: a retry must go to the region of the first
    /// attempt, or it may append twice.
    pub(crate) async fn discover(
        &self,
        token: Option<&str>,
        needs_home: bool,
        timeout: Duration,
        refused_timeout: Duration,
    ) -> Result<Discovered, ConnectError> {
        let tls = self.authority.as_deref().map(connection::trust).transpose()?;
        let (first, deadline) = (&self.seeds[0], Instant::now() + timeout.min(Duration::from_secs(1 << 30)));
        let ask = async |seed| (seed, Seed::ask(seed, tls.as_ref(), token, deadline, refused_timeout).await);
        let mut answers: FuturesUnordered<_> = self.seeds.iter().map(ask).collect();
        let (mut failures, mut was_answered) = (Vec::new(), false);
        while let Some((seed, answer)) = answers.next().await {
            match answer {
                Ok(Discovered { mut cluster, mut home }) => {
                    if seed != first {
                        home = if needs_home { first.region_in(&cluster, deadline).await } else { None };
                    }
                    if home.is_some() || !needs_home {
                        cluster.authority.clone_from(&self.authority);
                        return Ok(Discovered { cluster, home });
                    }
                    was_answered = true;
                }
                Err(failure) => failures.push((seed, failure)),
            }
        }
        Err(match was_answered {
            true => ConnectError::UnknownHome { address: first.to_string() },
            false => self.explain(&failures),
        })
    }

    fn explain(&self, failures: &[(&Seed, ConnectionFailure)]) -> ConnectError {
        let is_plain = self.authority.is_none();
        let lasting = failures.iter().find_map(|(seed, failure)| match failure {
            ConnectionFailure::Rejected(Rejection::Unauthenticated) if is_plain => {
                Some(ConnectError::TokenNeedsTls)
            }
            _ => failure.lasting_error(&seed.to_string()),
        });
        lasting.unwrap_or_else(|| {
            let reasons: Vec<_> =
                failures.iter().map(|(seed, failure)| format!("{seed}: {failure}")).collect();
            ConnectError::Unreachable { region: "the URL".into(), reasons: reasons.join("; ") }
        })
    }
}

impl Seed {
    /// Tries until the deadline, or until it is clear that trying again will not help.
    async fn ask(
        &self,
        tls: Option<&TlsConnector>,
        token: Option<&str>,
        deadline: Instant,
        refused_timeout: Duration,
    ) -> Result<Discovered, ConnectionFailure> {
        let began = Instant::now();
        let (address, mut last) = (self.to_string(), ConnectionFailure::Silent);
        let resolver = Resolver::default();
        let attempts = async {
            loop {
                match connection::ask_for_cluster(&resolver, &address, &self.host, tls, token).await {
                    Ok(description) => {
                        let cluster = Cluster::parse(&description.cluster_toml).ok();
                        let cluster = cluster.filter(|cluster| cluster.region(description.origin).is_some());
                        let cluster = cluster.ok_or(Malformed("it sent a mistaken cluster file"))?;
                        return Ok(Discovered { cluster, home: Some(description.origin) });
                    }
                    Err(failure) if failure.lasting_error(&address).is_some() => return Err(failure),
                    Err(failure) if failure.is_refusal() && began.elapsed() >= refused_timeout => {
                        return Err(failure);
                    }
                    Err(failure) => last = failure,
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        timeout_at(deadline, attempts).await.unwrap_or(Err(last))
    }

    /// The region that lists this address, as it is written or as it resolves.
    async fn region_in(&self, cluster: &Cluster, deadline: Instant) -> Option<Origin> {
        let find = |address: String| Some(cluster.nodes().find(|(_, node)| node.address == address)?.0);
        if let Some(origin) = find(self.to_string()) {
            return Some(origin);
        }
        let resolved =
            timeout_at(deadline, Resolver::default().resolve(&self.to_string())).await.ok()?.ok()?;
        let origins: Vec<Origin> = resolved.iter().filter_map(|address| find(address.to_string())).collect();
        origins.first().copied().filter(|first| origins.iter().all(|origin| origin == first))
    }

    fn parse(text: &str) -> Option<Self> {
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok().filter(|port| *port > 0)?),
            None => (text, DEFAULT_PORT),
        };
        let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        let host = match host.strip_prefix('[') {
            Some(rest) => rest.strip_suffix(']').filter(|ip| ip.parse::<Ipv6Addr>().is_ok())?,
            None => Some(host).filter(|host| !host.is_empty() && host.bytes().all(is_name))?,
        };
        Some(Self { host: host.into(), port })
    }
}

impl fmt::Display for Seed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

impl FromStr for ClusterUrl {
    type Err = ConnectError;

    /// Its errors never repeat the text, in case someone has put a token there.
    fn from_str(text: &str) -> Result<Self, ConnectError> {
        let rest =
            text.strip_prefix(Self::PREFIX).ok_or(ConnectError::BadUrl("it must begin with sennit://"))?;
        let (hosts, query) = rest.split_once('?').unwrap_or((rest, ""));
        let seeds = hosts.trim_end_matches('/').split(',').map(Seed::parse).collect::<Option<_>>();
        let seeds = seeds.ok_or(ConnectError::BadUrl("it should look like sennit://HOST:PORT,HOST:PORT"))?;
        let mut url = Self { seeds, authority: None, region: None };
        for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
            match parameter.split_once('=').filter(|(_, value)| !value.is_empty()) {
                Some(("authority", file)) if url.authority.is_none() => url.authority = Some(file.into()),
                Some(("region", name)) if url.region.is_none() => url.region = Some(name.into()),
                _ => {
                    return Err(ConnectError::BadUrl(
                        "it takes authority=FILE and region=NAME, once each; give a token apart from it",
                    ));
                }
            }
        }
        Ok(url)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_hosts_an_authority_and_a_region() {
        let url: ClusterUrl =
            "sennit://a.example,10.0.0.2:7,[::1],[::2]:9/?authority=/a/b.pem&region=far".parse().unwrap();
        let addresses: Vec<_> = url.addresses().collect();
        assert_eq!(addresses, ["a.example:7400", "10.0.0.2:7", "[::1]:7400", "[::2]:9"]);
        assert_eq!((url.authority, url.region), (Some("/a/b.pem".into()), Some("far".into())));
    }

    #[test]
    fn a_mistaken_url_is_refused_without_being_repeated() {
        let hosts = ["", "a,", ":1", "a:0", "a:65536", "::1", "[a]", "a/b", "secret@a", "me:secret@a"];
        let queries = ["a?token=secret", "a?authority=", "a?region=x&region=y", "a?authority"];
        for rest in hosts.into_iter().chain(queries) {
            let error = format!("sennit://{rest}").parse::<ClusterUrl>().expect_err(rest);
            assert!(!error.to_string().contains("secret"), "{error}");
        }
    }
}
