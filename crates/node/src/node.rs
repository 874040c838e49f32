//! Starting and stopping a node's threads.

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use sennit_protocol::{Config, Input, Server};
use sennit_storage::{Disk, Failure, FileDisk, Identity, Store};
use sennit_wire::RunId;
use socket2::{Domain, Socket, Type};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::{oneshot, watch};
use tracing::{info, warn};

use crate::bucket::BucketThreads;
use crate::config::Settings;
use crate::engine::{Engine, disks::Disks};
use crate::host::Host;
use crate::metrics::Metrics;
use crate::net::client::MAX_PARTIAL_REQUEST_BYTES;
use crate::net::pool::Pool;
use crate::net::switchboard::{Desk, Switchboard};
use crate::net::{dispatch, door};
use crate::peer::directory::Directory;
use crate::rounds::Rounds;
use crate::security::{random, tls::Tls, tokens::Tokens};
use crate::{NodeError, clock, http, process};

/// How long a node waits for its lanes to be taken over before it stops anyway.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);

/// Time for the network threads to send what the engine said last.
const LAST_WORDS: Duration = Duration::from_millis(30);

/// Room for thousands of clients that all connect at once. The kernel may allow less.
const LISTEN_BACKLOG: i32 = 8192;

/// Makes the disk that a node uses from its opened data folder and that folder's path.
pub type WrapDisk = fn(FileDisk, &Path) -> Arc<dyn Disk>;

/// A running node. Dropping it stops it abruptly, as a crash would.
pub struct Node {
    host: Arc<Host>,
    threads: Vec<JoinHandle<()>>,
    ended: oneshot::Receiver<Result<(), Failure>>,
}

impl Node {
    /// Recovers the node's data and starts serving. Unlike [`run`](crate::run), this leaves the
    /// process's signals, limits and logging alone.
    pub fn start(config_path: &Path, insecure: bool) -> Result<Self, NodeError> {
        Self::start_with(Settings::load(config_path)?, insecure, |disk, _| Arc::new(disk))
    }

    pub(crate) fn start_with(
        settings: Settings,
        insecure: bool,
        wrap_disk: WrapDisk,
    ) -> Result<Self, NodeError> {
        let tls = Tls::load(&settings)?;
        let Settings { config, cluster, origin, info, bucket } = settings;
        let tokens = Tokens::load(config.tokens.clone())?;
        let may_be_exposed = insecure || (tls.is_some() && config.tokens.is_some());
        let address = resolve(config.listen.as_ref().unwrap_or(&info.address), may_be_exposed)?;
        let http_address = config.http_listen.as_ref().or(info.http.as_ref());
        let http_address = http_address.map(|address| resolve(address, may_be_exposed)).transpose()?;

        let path = config.data;
        let disk = FileDisk::open(&path).map_err(|cause| NodeError::Folder { path: path.clone(), cause })?;
        let disk = wrap_disk(disk, &path);
        let identity = Identity { cluster: cluster.id, node: info.id, origin, layout: cluster.layout() };
        let seed = u64::from_le_bytes(random());
        let unusable = |cause| NodeError::Data { path: path.clone(), cause: Box::new(cause) };
        let (store, recovered) =
            Store::open(&*disk, identity, config.storage.options(), seed, clock::wall_ms())
                .map_err(unusable)?;
        let rounds = Rounds::new(config.tuning.round);
        let protocol = Config { cluster: cluster.clone(), node: info.id, tuning: config.tuning };
        let (run, started) = (RunId(u64::from_le_bytes(random())), Instant::now());
        let server = Server::new(protocol, run, store, recovered, clock::now(started)).map_err(unusable)?;
        let (listener, http_listener) = (listen(address)?, http_address.map(listen).transpose()?);

        let (switchboard, desks) = Switchboard::new(config.threads.unwrap_or_else(usual_threads));
        let metrics = Metrics::default();
        let host = Arc::new(Host {
            directory: Directory::new(&cluster, config.dial),
            cluster,
            origin,
            me: info,
            run,
            version: server.version().into(),
            inbox: Default::default(),
            partial_requests: Pool::new(MAX_PARTIAL_REQUEST_BYTES, metrics.pool("partial_request_bytes")),
            invitations: Default::default(),
            rounds,
            switchboard,
            tls,
            tokens,
            dev_socket: config.dev_socket,
            metrics,
            leaving: false.into(),
            stopping: watch::Sender::new(false),
        });
        info!(node = host.me.name, %address, tls = host.tls.is_some(), run = %host.run, "starting");

        let (end, ended) = oneshot::channel();
        let mut node = Self { host, threads: Vec::new(), ended };
        let disks = Disks::default();
        for (name, jobs) in disks.crew() {
            let disk = disk.clone();
            node.spawn(name, move |host| jobs.run(&*disk, &host.inbox))?;
        }
        let bucket =
            bucket.map(|it| BucketThreads::spawn(&node.host, &it)).transpose().map_err(NodeError::System)?;
        let mut engine = Some(move |host| async move {
            end.send(Engine::new(host, server, started, disks, bucket).run().await).ok();
        });
        for Desk { name, number, is_paced, errands } in desks {
            let engine = engine.take();
            node.spawn_async(name, is_paced, move |host| async move {
                engine.map(|engine| tokio::task::spawn_local(engine(host.clone())));
                dispatch::serve(host, number, errands).await;
            })?;
        }
        let max_clients = config.max_clients.unwrap_or_else(process::room_for_clients);
        node.spawn_async("door", false, move |host| door::serve(host, listener, max_clients))?;
        if let Some(listener) = http_listener {
            node.spawn_async("http", false, move |host| http::serve(host, listener, config.http_hosts))?;
        }
        Ok(node)
    }

    /// Serves until `shutdown` completes, and then hands the node's lanes to others. It returns
    /// sooner if the disk fails.
    pub async fn serve_until(&mut self, shutdown: impl Future<Output = ()>) -> Result<(), NodeError> {
        let leave = async {
            shutdown.await;
            info!("leaving");
            self.host.leaving.store(true, Ordering::Relaxed);
            self.host.inbox.tell(Input::Leave);
            tokio::time::sleep(LEAVE_TIMEOUT).await;
        };
        tokio::select! {
            ended = &mut self.ended => ended.expect("the engine panicked").map_err(NodeError::Halted)?,
            () = leave => warn!("stopping before every lane was handed over"),
        }
        tokio::time::sleep(LAST_WORDS).await;
        Ok(())
    }

    /// Stops without waiting for the threads, one of which may be stuck on a dying disk.
    pub(crate) fn abandon(mut self) {
        self.threads.clear();
    }

    fn spawn(
        &mut self,
        name: impl Into<String>,
        work: impl FnOnce(Arc<Host>) + Send + 'static,
    ) -> Result<(), NodeError> {
        let host = self.host.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || work(host));
        self.threads.push(thread.map_err(NodeError::System)?);
        Ok(())
    }

    /// Each thread has a runtime of its own, since workers that steal spend their time waking one another.
    fn spawn_async<F: Future<Output = ()> + 'static>(
        &mut self,
        name: impl Into<String>,
        is_paced: bool,
        serve: impl FnOnce(Arc<Host>) -> F + Send + 'static,
    ) -> Result<(), NodeError> {
        self.spawn(name, move |host| {
            let (mut builder, paced) = (Builder::new_current_thread(), host.clone());
            if is_paced {
                builder.on_thread_unpark(Rounds::begin).on_thread_park(move || paced.rounds.finish());
            }
            let runtime = builder.enable_all().max_blocking_threads(4).build_local(LocalOptions::default());
            let runtime = runtime.expect("a starting node has files to spare for a runtime");
            runtime.spawn_local(serve(host.clone()));
            runtime.block_on(host.stopped());
        })
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.host.stopping.send_replace(true);
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}

fn usual_threads() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, 6)
}

fn resolve(address: &str, may_be_exposed: bool) -> Result<SocketAddr, NodeError> {
    let resolved = address
        .to_socket_addrs()
        .and_then(|mut found| found.next().ok_or(std::io::ErrorKind::AddrNotAvailable.into()))
        .map_err(|cause| NodeError::Listen { address: address.into(), cause })?;
    if may_be_exposed || resolved.ip().is_loopback() {
        Ok(resolved)
    } else {
        Err(NodeError::Exposed(resolved))
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener, NodeError> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
    };
    bind().map_err(|cause| NodeError::Listen { address: address.to_string(), cause })
}
