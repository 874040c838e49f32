//! Keeps web pages away from a node that asks for no token.
//!
//! Any site can make its visitor's browser send a request to 127.0.0.1, or into the visitor's network.
//!
//! - The browser names that site in `Origin`, which must therefore be this node. Other programs send none. A plain
//!   GET, such as an image's, has no `Origin`, but `Sec-Fetch-Site` says that another site asked for it.
//! - A site that points its own name at the node (DNS rebinding) passes that test, and can read the answers. So `Shared`
//!   must be a name that no site can own, or one that the operator has given.
//!
//! A node with tokens needs neither check, since a browser never adds a bearer token by itself.
//!
//! See journal/121.

use std::net::IpAddr;

use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, StatusCode};

use crate::problem::Problem;

/// Public DNS has no names under these.
const PRIVATE_SUFFIXES: [&str; 3] = [".localhost", ".local", ".internal"];

/// Prometheus scrapes this under whatever name its discovery gives. It has no entries.
const SCRAPED_PATH: &str = "/metrics";

const SEC_FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");

pub struct CrossSiteFilter {
    /// The node's own host names, in lower case.
    names: Vec<String>,
}

impl CrossSiteFilter {
    /// Each address is a host name, with or without a port.
    pub fn new<'a>(addresses: impl IntoIterator<Item = &'a String>) -> Self {
        Self { names: addresses.into_iter().filter_map(|address| host_name(address)).collect() }
    }

    pub fn check(&self, path: &str, headers: &HeaderMap) -> Result<(), Problem> {
        let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let (host, origin) = (header(HOST), header(ORIGIN));
        let is_this_node = |origin: &str| origin.split_once("://").map(|(_, authority)| authority) == host;
        // Any site may link to the console.
        let is_foreign = matches!(header(SEC_FETCH_SITE), Some("cross-site" | "same-site")) && path != "/";
        let message = if is_foreign || origin.is_some_and(|origin| host.is_none() || !is_this_node(origin)) {
            "this node has no tokens, so it refuses requests from other sites' pages"
        } else if host.is_some_and(|host| !self.is_trusted(host)) && path != SCRAPED_PATH {
            "this node has no tokens, so it answers only to its own names; add this one to `http_hosts` in node.toml"
        } else {
            return Ok(());
        };
        Err(Problem::new(StatusCode::FORBIDDEN, "cross_site", message))
    }

    fn is_trusted(&self, host: &str) -> bool {
        host_name(host).is_some_and(|name| {
            name.parse::<IpAddr>().is_ok()
                || !name.contains('.')
                || PRIVATE_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
                || self.names.contains(&name)
        })
    }
}

/// Without the port, or the brackets of an IPv6 address.
pub fn host_name(address: &str) -> Option<String> {
    Some(address.parse::<Authority>().ok()?.host().trim_matches(['[', ']']).to_ascii_lowercase())
}
