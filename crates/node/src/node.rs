//! Starting and stopping a node's threads.

use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use sennit_gateway::Pool;
use sennit_protocol::{Config, Input, Server, SigningKey};
use sennit_storage::{Disk, Failure, FileDisk, Identity, OpenError, Options, Recovered, Store};
use sennit_wire::{BootId, Region};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::{info, warn};

use crate::clock;
use crate::config::{Settings, file_settings};
use crate::dispatch::serve;
use crate::engine::bucket_threads::BucketThreads;
use crate::engine::disks::Disks;
use crate::engine::{Engine, threads};
use crate::error::NodeError;
use crate::files::folder_id;
use crate::metrics::Metrics;
use crate::net::client::{MAX_PARTIAL_REQUEST_BYTES, MAX_THROTTLED_BYTES};
use crate::net::listener::{listen, listen_address, shares_machine};
use crate::net::{acceptor, coalescing};
use crate::resources::{random, room_for_clients};
use crate::security::tls::Tls;
use crate::security::tokens::Tokens;
use crate::security::watched::WatchedFiles;
use crate::shared::Shared;
use crate::shared::cluster_file::ClusterFile;
use crate::shared::directory::NodeDirectory;
use crate::shared::io_threads::{IoThreads, ThreadSpec};
use crate::shared::processes::OwnStanding;
use crate::timeouts::{
    FINAL_FLUSH_DELAY, HTTP_DRAIN_TIMEOUT, LEAVE_TIMEOUT, REOPEN_INTERVAL, REOPEN_TIMEOUT,
};

/// Makes the disk that a node uses from its opened data folder and that folder's path.
pub type WrapDisk = fn(FileDisk, &Path) -> Arc<dyn Disk>;

/// A running node. Dropping it stops it abruptly, as a crash would.
pub struct Node {
    pub(crate) shared: Arc<Shared>,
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
        mut settings: Settings,
        insecure: bool,
        wrap_disk: WrapDisk,
    ) -> Result<Self, NodeError> {
        settings.withdraw_unserved_kafka_address();
        let watched_files = WatchedFiles::new(&settings.config);
        let tls = Tls::load(&settings)?;
        let Settings { config, cluster, origin, info } = settings;
        let tokens = Tokens::load(config.tokens.clone())?;
        let may_be_exposed = insecure || (tls.is_some() && config.tokens.is_some());
        let choose = |given: &Option<String>, listed: Option<&str>| {
            listen_address(given.as_deref(), listed, may_be_exposed, || shares_machine(&cluster, &info))
        };
        let address = choose(&config.listen, Some(&info.address))?.expect("an address is listed");
        let http_address = choose(&config.http_listen, info.http.as_deref())?;
        let kafka_address = choose(&config.kafka_listen, info.kafka.as_deref())?;

        let path = config.data;
        let identity = Identity { cluster: cluster.id, node: info.id, origin, layout: cluster.layout() };
        let unusable = |cause| NodeError::Data { path: path.clone(), cause: Box::new(cause) };
        let (disk, store, recovered) = open_store(&path, wrap_disk, identity, &config.storage.options())?;
        let interval = config.tuning.round;
        let (replicas, min_replicas) = (config.tuning.replicas, config.tuning.min_replicas);
        let file_settings = file_settings(&cluster, &config.tuning);
        let spare_signing_key = Some(SigningKey::new(u128::from_le_bytes(random())));
        let folder = folder_id(&path).map_err(|cause| unusable(OpenError::from(cause)))?;
        let protocol = Config {
            cluster: cluster.clone(),
            node: info.id,
            tuning: config.tuning,
            spare_signing_key,
            folder,
        };
        let (boot_id, (started, now)) = (BootId(u64::from_le_bytes(random())), clock::start());
        let server = Server::new(protocol, boot_id, store, recovered, now).map_err(unusable)?;
        check_region_size(&cluster.regions[usize::from(origin.0)], server.joined_nodes(), min_replicas)?;
        let (listener, http_listener) = (listen(address)?, http_address.map(listen).transpose()?);
        let kafka_listener = kafka_address.map(listen).transpose()?;

        let thread_count = config.threads.unwrap_or_else(usual_threads);
        let (io_threads, specs) = IoThreads::new(thread_count);
        let metrics = Metrics::default();
        let shared = Arc::new(Shared {
            directory: NodeDirectory::new(&cluster, config.dial),
            resolver: Default::default(),
            dial_budgets: Default::default(),
            cluster: ClusterFile::new(config.cluster, cluster),
            origin,
            me: info,
            boot_id,
            standing: OwnStanding::new(Instant::now()),
            peers: Default::default(),
            version: server.version().into(),
            inbox: Default::default(),
            read_pace: Default::default(),
            partial_requests: Pool::new(MAX_PARTIAL_REQUEST_BYTES, metrics.pool("partial_request_bytes")),
            throttled: Pool::new(MAX_THROTTLED_BYTES, metrics.pool("throttled_bytes")),
            invitations: Default::default(),
            io_threads,
            tls,
            tokens,
            watched_files,
            file_settings,
            dev_socket: config.dev_socket,
            metrics,
            leaving: watch::Sender::new(false),
            stopping: watch::Sender::new(false),
        });
        info!(node = shared.me.name, %address, tls = shared.tls.is_some(), run = %shared.boot_id, "starting");

        let (end, ended) = oneshot::channel();
        let mut node = Self { shared, threads: Vec::new(), ended };
        let disks = Disks::default();
        for (name, jobs) in disks.threads() {
            let disk = disk.clone();
            node.spawn(name, move |shared| jobs.run(&*disk, &shared.inbox))?;
        }
        let bucket = BucketThreads::spawn(&node.shared).map_err(NodeError::System)?;
        let (own_thread, loans) = mpsc::channel(1);
        if thread_count > 1 {
            node.spawn_async("engine", None, |_| threads::serve_loans(loans))?;
        } else {
            drop(loans);
        }
        let mut engine =
            Some((Engine::new(node.shared.clone(), server, started, disks, bucket), own_thread, end));
        for ThreadSpec { id, name, coalesces, commands } in specs {
            let engine = engine.take();
            node.spawn_async(name, coalesces.then_some(interval), move |shared| async move {
                if let Some((engine, own_thread, end)) = engine {
                    tokio::task::spawn_local(async {
                        if let Some(ending) = threads::run(engine, own_thread).await {
                            end.send(ending).ok();
                        }
                    });
                }
                serve(shared, id, commands).await;
            })?;
        }
        let max_clients = config.max_clients.unwrap_or_else(room_for_clients);
        node.spawn_async("acceptor", None, move |shared| acceptor::serve(shared, listener, max_clients))?;
        if let Some(listener) = http_listener {
            let (aliases, max_followers) = (config.http_hosts, config.max_followers);
            let options = sennit_http::Options { aliases, max_followers, threads: usual_threads().max(2) };
            for thread in
                sennit_http::threads(node.shared.clone(), listener, options, node.shared.leaving.subscribe())
            {
                node.spawn_async(sennit_http::THREAD_NAME, None, |_| thread.serve())?;
            }
        }
        if let Some(listener) = kafka_listener {
            let shared = node.shared.clone();
            let nodes = shared.cluster.get().region(shared.origin).map_or(1, |region| region.nodes.len());
            let kafka = shared.cluster.get().kafka;
            let options = sennit_kafka::Options {
                creates_topics: kafka.creates_topics || shared.dev_socket.is_some(),
                partitions: kafka.partitions,
                replicas: nodes.min(replicas.into()),
                min_replicas: min_replicas.into(),
            };
            for thread in sennit_kafka::threads(shared, listener, options, usual_threads().max(2)) {
                node.spawn_async(sennit_kafka::THREAD_NAME, None, |_| thread.serve())?;
            }
        }
        Ok(node)
    }

    /// Serves until `shutdown` completes, and then hands the node's lanes to others. It returns
    /// sooner if the disk fails, or if another process is running as this node.
    pub async fn serve_until(&mut self, shutdown: impl Future<Output = ()>) -> Result<(), NodeError> {
        let leave = async {
            shutdown.await;
            info!("leaving");
            self.shared.leaving.send_replace(true);
            // Requests come first, since they may need this node's lanes.
            if tokio::time::timeout(HTTP_DRAIN_TIMEOUT, self.shared.leaving.closed()).await.is_err() {
                warn!("leaving before every HTTP request was answered");
            }
            self.shared.inbox.send(Input::Leave);
            tokio::time::sleep(LEAVE_TIMEOUT).await;
        };
        tokio::select! {
            ended = &mut self.ended => ended.expect("the engine panicked").map_err(NodeError::Halted)?,
            () = self.shared.standing.found_to_be_twin() => return Err(NodeError::Twin(self.shared.me.name.clone())),
            () = leave => warn!("stopping before every lane was handed over"),
        }
        tokio::time::sleep(FINAL_FLUSH_DELAY).await;
        Ok(())
    }

    /// Stops without waiting for the threads, one of which may be stuck on a dying disk.
    pub(crate) fn abandon(mut self) {
        self.threads.clear();
    }

    fn spawn(
        &mut self,
        name: impl Into<String>,
        work: impl FnOnce(Arc<Shared>) + Send + 'static,
    ) -> Result<(), NodeError> {
        let shared = self.shared.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || work(shared));
        self.threads.push(thread.map_err(NodeError::System)?);
        Ok(())
    }

    /// Each thread has a runtime of its own, since workers that steal spend their time waking one another.
    fn spawn_async<F: Future<Output = ()> + 'static>(
        &mut self,
        name: impl Into<String>,
        coalescing_interval: Option<Duration>,
        serve: impl FnOnce(Arc<Shared>) -> F + Send + 'static,
    ) -> Result<(), NodeError> {
        self.spawn(name, move |shared| {
            let mut builder = Builder::new_current_thread();
            if let Some(interval) = coalescing_interval {
                builder.on_thread_park(move || coalescing::pause(interval));
            }
            let runtime = builder.enable_all().max_blocking_threads(4).build_local(LocalOptions::default());
            let runtime = runtime.expect("a starting node has files to spare for a runtime");
            runtime.spawn_local(serve(shared.clone()));
            runtime.block_on(shared.stopped());
        })
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.shared.stopping.send_replace(true);
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}

/// Promise 1 counts on `min_replicas` disks (C3). Once the region is founded, only the nodes that have joined count: the
/// cluster file may lack some of those, or list others that have never run.
fn check_region_size(region: &Region, joined: usize, min_replicas: u8) -> Result<(), NodeError> {
    let nodes = if joined > 0 { joined } else { region.nodes.len() };
    if nodes < min_replicas.into() {
        return Err(NodeError::TooFewNodes { region: region.name.clone(), nodes, min_replicas });
    }
    Ok(())
}

fn usual_threads() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, 6)
}

/// A read error fails the start, and may pass. A node that exited at once would soon use up its service's restarts.
fn open_store(
    path: &Path,
    wrap_disk: WrapDisk,
    identity: Identity,
    options: &Options,
) -> Result<(Arc<dyn Disk>, Store, Recovered), NodeError> {
    let began = Instant::now();
    loop {
        // Each try has handles of its own, since those that failed may go on failing.
        let disk = FileDisk::open(path).map_err(|cause| NodeError::Folder { path: path.into(), cause })?;
        let (disk, seed) = (wrap_disk(disk, path), u64::from_le_bytes(random()));
        match Store::open(&*disk, identity, options.clone(), seed, clock::wall_ms()) {
            Ok((store, recovered)) => return Ok((disk, store, recovered)),
            Err(OpenError::Io(error)) if disk.read_errors() > 0 && began.elapsed() < REOPEN_TIMEOUT => {
                warn!(%error, "cannot read the data folder, and will try again");
                thread::sleep(REOPEN_INTERVAL);
            }
            Err(cause) => return Err(NodeError::Data { path: path.into(), cause: Box::new(cause) }),
        }
    }
}
