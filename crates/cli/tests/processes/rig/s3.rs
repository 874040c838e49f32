//! A real S3 server, versitygw, behind a proxy that can misbehave.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use sennit_lab::cluster::Plan;
use sennit_wire::{Index, Lane};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::process::{Child, Command};
use tokio::sync::watch;

use super::{BINARY, Scratch, Shell, until};

const CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "sennit"), ("AWS_SECRET_ACCESS_KEY", "not-a-secret")];
const SLOW_DOWN: &[u8] = b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum S3Fault {
    None,
    /// No answer is passed on until the fault ends.
    Hang,
    /// Every request gets a 503.
    Errors,
    /// The last byte of whatever the server sends after a header has a bit flipped.
    Damage,
}

pub struct S3 {
    server: Option<Child>,
    address: SocketAddr,
    fault: watch::Sender<S3Fault>,
    strikes: Arc<AtomicU64>,
    scratch: Scratch,
}

impl S3 {
    /// It has one bucket, `log`.
    pub async fn start() -> Self {
        let (scratch, proxy) = (Scratch::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (address, fault, strikes) =
            (proxy.local_addr().unwrap(), watch::Sender::new(S3Fault::None), Arc::default());
        let mut s3 = Self { server: None, address, fault, strikes, scratch };
        ["data/log", "metadata"].iter().for_each(|folder| fs::create_dir_all(s3.path(folder)).unwrap());
        let exports = CREDENTIALS.map(|(name, value)| format!("{name}={value}")).join(" ");
        fs::write(
            s3.path("sennit"),
            format!("#!/bin/sh\n{exports} no_proxy=127.0.0.1 exec '{BINARY}' \"$@\"\n"),
        )
        .unwrap();
        fs::set_permissions(s3.path("sennit"), fs::Permissions::from_mode(0o755)).unwrap();

        let (socket, fault, strikes) = (s3.path("socket"), s3.fault.subscribe(), s3.strikes.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = proxy.accept().await {
                tokio::spawn(relay(client, socket.clone(), fault.clone(), strikes.clone()));
            }
        });
        s3.restart().await;
        s3
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.shell().path(name)
    }

    pub async fn restart(&mut self) {
        fs::remove_file(self.path("socket")).ok();
        let mut command = Command::new("versitygw");
        command.args(["--access", CREDENTIALS[0].1, "--secret", CREDENTIALS[1].1, "--quiet", "--port"]);
        command
            .arg(self.path("socket"))
            .args(["posix", "--sidecar"])
            .arg(self.path("metadata"))
            .arg(self.path("data"));
        command.stdout(Stdio::null()).stderr(File::create(self.path("log")).unwrap()).kill_on_drop(true);
        self.server = Some(
            command.spawn().expect("versitygw should be on the path; .ci/common says how to install it"),
        );
        until("the S3 server to listen", async || UnixStream::connect(self.path("socket")).await.is_ok())
            .await;
    }

    /// From now on the server answers `NoSuchBucket`.
    pub fn delete_bucket(&self) {
        fs::rename(self.path("data/log"), self.path("deleted")).unwrap();
    }

    pub async fn kill(&mut self) {
        self.server.take().unwrap().kill().await.unwrap();
    }

    /// Returns once the fault has struck.
    pub async fn inflict(&self, fault: S3Fault) {
        eprintln!("the bucket has the fault {fault:?}");
        self.fault.send_replace(fault);
        let before = self.strikes.load(Ordering::Relaxed);
        let has_struck = async || fault == S3Fault::None || self.strikes.load(Ordering::Relaxed) > before;
        until("the bucket's fault to strike", has_struck).await;
    }

    pub fn url(&self, prefix: &str) -> String {
        format!("s3://log/{prefix}?endpoint=http://{}", self.address)
    }

    /// Has a cluster's nodes use the bucket, with its credentials.
    pub fn serve(&self, plan: &mut Plan, prefix: &str) {
        plan.binary = self.path("sennit");
        plan.settings.bucket = Some(self.url(prefix));
        plan.set("tuning", "upload_after", "300ms");
    }

    /// A command that has the credentials.
    pub fn command(&self, shell: &Shell, words: &str) -> Command {
        let mut command = shell.command(words);
        command.envs(CREDENTIALS).env("no_proxy", "127.0.0.1");
        command
    }

    /// The last record of a lane's oldest object, for a cluster of one region.
    pub fn oldest_object(&self, prefix: &str, lane: Lane) -> Index {
        let region = self.path("data/log").join(prefix).read_dir().unwrap().next().unwrap().unwrap().path();
        let names = region.join(format!("{lane}/0")).read_dir().unwrap().map(|it| it.unwrap().file_name());
        names.map(|name| name.to_str().unwrap().split_once('-').unwrap().0.parse().unwrap()).min().unwrap()
    }
}

pub fn bytes_under(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |about| about.len()),
    }
}

async fn relay(
    mut client: TcpStream,
    socket: PathBuf,
    mut fault: watch::Receiver<S3Fault>,
    strikes: Arc<AtomicU64>,
) -> io::Result<()> {
    client.set_nodelay(true)?;
    let mut server = UnixStream::connect(socket).await?;
    let ((mut from_client, mut to_client), (mut from_server, mut to_server)) =
        (client.split(), server.split());
    let answer = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = from_server.read(&mut buffer).await? {
            let (bytes, present) = (&mut buffer[..length], *fault.borrow());
            strikes.fetch_add((present != S3Fault::None).into(), Ordering::Relaxed);
            match present {
                S3Fault::Hang => drop(fault.wait_for(|fault| *fault != S3Fault::Hang).await),
                S3Fault::Errors => return to_client.write_all(SLOW_DOWN).await,
                S3Fault::Damage if !bytes.ends_with(b"\r\n") => bytes[length - 1] ^= 1,
                S3Fault::Damage | S3Fault::None => {}
            }
            to_client.write_all(bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = io::copy(&mut from_client, &mut to_server) => ended.map(drop),
        ended = answer => ended,
    }
}
