//! What the console can do only under `sennit dev`: inject faults, and append sample entries.
//!
//! A node has no code that injects a fault. It passes the request to the socket of the `dev` process that
//! started it, so where there is no such process, no setting can make a fault possible.

use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use axum::Json;
use axum::extract::FromRequestParts;
use axum::extract::rejection::JsonRejection;
use axum::http::header::{HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use sennit::Refusal;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::caller::HttpCaller;
use crate::cross_site::host_name;
use crate::problem::Problem;

const SAMPLE_TOPIC: &str = "sample-orders";

/// The faults that a page may ask for, as `dev` spells them. None of them loses data.
#[derive(Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultRequest {
    Split { from: String, to: String },
    Heal,
    Kill { node: String },
    Restart { node: String },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampleRequest {
    region: String,
    text: String,
}

/// A request from the console's own page, with an admin's token, to a node that `dev` started.
pub struct DevCaller {
    caller: HttpCaller,
    socket: PathBuf,
}

impl<State: Sync> FromRequestParts<State> for DevCaller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &State) -> Result<Self, Problem> {
        let caller = HttpCaller::from_request_parts(parts, state).await?;
        let Some(socket) = caller.state.host.dev_socket().map(Into::into) else {
            return Err(Problem::new(StatusCode::NOT_FOUND, "not_dev", "this works only under `sennit dev`"));
        };
        if !is_from_own_page(&parts.headers) {
            let message = "this works only from the console's own page, opened at localhost or 127.0.0.1";
            return Err(Problem::new(StatusCode::FORBIDDEN, "cross_site", message));
        }
        if caller.authorization().grants.admin {
            Ok(Self { caller, socket })
        } else {
            Err(Refusal::Forbidden.into())
        }
    }
}

/// Stricter than the [filter](crate::cross_site) for other requests: it must come from a page, on loopback.
fn is_from_own_page(headers: &HeaderMap) -> bool {
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let (Some(host), Some(origin)) = (header(HOST), header(ORIGIN)) else { return false };
    let is_loopback = host_name(host).is_some_and(|name| {
        name == "localhost" || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    });
    is_loopback && origin.split_once("://").is_some_and(|(_, origin)| origin == host)
}

/// Answers once the fault has taken effect.
pub async fn fault(
    dev: DevCaller,
    body: Result<Json<FaultRequest>, JsonRejection>,
) -> Result<Json<()>, Problem> {
    let Json(fault) = body.map_err(Problem::bad_request)?;
    let answer = send(&dev.socket, &fault).await;
    let answer =
        answer.map_err(|error| Problem::unavailable(format!("`sennit dev` does not answer: {error}")))?;
    answer.map(Json).map_err(Problem::bad_request)
}

async fn send(socket: &Path, fault: &FaultRequest) -> io::Result<Result<(), String>> {
    let mut stream = connect(socket).await?;
    stream.write_all((serde_json::to_string(fault)? + "\n").as_bytes()).await?;
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).await?;
    Ok(serde_json::from_slice(&answer)?)
}

/// A socket's path may be only about 100 bytes long. A longer one is named through its open folder.
async fn connect(socket: &Path) -> io::Result<UnixStream> {
    match (UnixStream::connect(socket).await, socket.parent().zip(socket.file_name())) {
        (Err(error), Some((folder, name))) if error.kind() == io::ErrorKind::InvalidInput => {
            let folder = File::open(folder)?;
            UnixStream::connect(Path::new(&format!("/proc/self/fd/{}", folder.as_raw_fd())).join(name)).await
        }
        (outcome, _) => outcome,
    }
}

/// Appends in any region, which `/v1/append` cannot.
pub async fn sample(
    dev: DevCaller,
    body: Result<Json<SampleRequest>, JsonRejection>,
) -> Result<Json<()>, Problem> {
    let Json(SampleRequest { region, text }) = body.map_err(Problem::bad_request)?;
    let clients = crate::console::clients(&dev.caller)?;
    let client = clients.iter().find(|client| client.region_name(client.origin()) == region);
    let client = client.ok_or_else(|| Problem::bad_request(format!("there is no region {region}")))?;
    // With one shard, a sample follows every other that a reader in this region has been given.
    let topic = client.create_topic(SAMPLE_TOPIC, 1).await?;
    client.session().append(topic.shard_for(""), text).await?;
    Ok(Json(()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_accepted(host: &str, origin: Option<&str>) -> bool {
        let headers = [(HOST, host)].into_iter().chain(origin.map(|origin| (ORIGIN, origin)));
        is_from_own_page(&headers.map(|(name, value)| (name, value.parse().unwrap())).collect())
    }

    #[test]
    fn only_the_consoles_own_page_on_loopback_is_obeyed() {
        for host in ["127.0.0.1:7405", "localhost:7405", "[::1]:7405"] {
            assert!(is_accepted(host, Some(&format!("http://{host}"))), "{host}");
            for origin in [None, Some("null"), Some("https://evil.example"), Some("http://localhost:3000")] {
                assert!(!is_accepted(host, origin), "{origin:?}");
            }
        }
        for host in ["evil.example:7405", "localhost.evil.example", "127.0.0.1.evil.example", "10.0.0.1"] {
            assert!(!is_accepted(host, Some(&format!("http://{host}"))), "{host}");
        }
    }
}
