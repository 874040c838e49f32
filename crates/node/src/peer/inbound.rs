//! The receiving end of a link: messages go to the engine, and pulses go back.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit::transport::Stream;
use sennit_protocol::{Channel, Input};
use sennit_wire::NodeId;
use sennit_wire::frame::MAX_FRAME_BYTES;
use tokio::task::{AbortHandle, spawn_local, yield_now};
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use super::parcel::Parcel;
use super::{Opening, PULSE_INTERVAL, Probe, Pulse};
use crate::clock::wall_ms;
use crate::engine::inbox::Allowance;
use crate::net::connection::{Broken, Connection};
use crate::net::invitations::Invitee;
use crate::net::outbox::send_one;
use crate::net::receiver::Receiver;
use crate::net::switchboard::Arrival;
use crate::net::worker::Worker;

/// The most that one connection may have waiting for the engine.
const WAITING_BYTES: u32 = 8 << 20;

/// How much is read from one connection before the others get a turn.
const TURN_BYTES: usize = 512 << 10;
/// A caller that will not take a pulse for this long is dropped.
const PULSE_TIMEOUT: Duration = PULSE_INTERVAL.saturating_mul(10);

/// The links that end on one network thread.
pub struct Inbound {
    worker: Rc<Worker>,
    /// For each link, the one connection that may deliver.
    newest: FxHashMap<(NodeId, Channel, u8), (Opening, AbortHandle)>,
}

impl Inbound {
    pub fn new(worker: Rc<Worker>) -> Self {
        Self { worker, newest: FxHashMap::default() }
    }

    pub fn serve(&mut self, from: NodeId, arrival: Arrival<Opening>) {
        let Arrival { mut socket, caller: opening, version, seat } = arrival;
        let (worker, channel) = (self.worker.clone(), opening.channel);
        if let Some((known, task)) = self.newest.get(&(from, channel, opening.thread))
            && known.run == opening.run
        {
            if known.serial > opening.serial {
                return;
            }
            task.abort();
        }
        if socket.move_here().is_err() {
            return;
        }
        let task = spawn_local(async move {
            let mut stream = Stream::new(socket);
            if channel == Channel::Bulk {
                stream.enlarge_windows();
            }
            let connection = Connection::new(stream);
            let Err(broken) = tokio::select! {
                biased;
                ended = listen(&worker, from, version, &connection) => ended,
                ended = worker.host.invitations.maintain(&connection, Invitee::Node(from)) => ended,
            };
            match broken {
                Broken::Malformed(_) => warn!(peer = from.0, reason = %broken, "closed a peer's connection"),
                _ => debug!(peer = from.0, ?channel, %broken, "a peer's connection ended"),
            }
            drop(seat);
        });
        self.newest.insert((from, channel, opening.thread), (opening, task.abort_handle()));
    }
}

/// All connections pulse together, on one of the server's beats, so that they share a wake-up.
fn until_next_pulse() -> Duration {
    PULSE_INTERVAL - Duration::from_millis(wall_ms() % PULSE_INTERVAL.as_millis() as u64)
}

async fn listen(
    worker: &Worker,
    from: NodeId,
    version: u32,
    connection: &Connection,
) -> Result<Infallible, Broken> {
    let (mut receiver, allowance) = (Receiver::new(MAX_FRAME_BYTES), Allowance::new(WAITING_BYTES));
    let mut received_bytes = 0;
    let mut pulse = pin!(sleep(Duration::ZERO));
    loop {
        let (mut inputs, mut held_bytes) = (Vec::new(), 0);
        let read = poll_fn(|cx| {
            receiver.poll_receive(cx, &mut *connection.socket(), TURN_BYTES, |frame| {
                if frame == Probe::BYTES {
                    return Ok(());
                }
                let (message, bytes) = Parcel::open(frame)?;
                held_bytes += bytes + size_of::<Input>();
                inputs.push(Input::Peer { from, message });
                Ok(())
            })
        });
        let (read_bytes, pulse_is_due) = tokio::select! {
            biased;
            () = &mut pulse => (0, true),
            read_bytes = read => (read_bytes?, false),
        };
        if pulse_is_due {
            pulse.set(sleep(until_next_pulse()));
            // A node that was rolled back just as the cluster moved on must not pass for a live one.
            let ours = worker.host.peer_versions();
            if !ours.contains(version) {
                return Err(Broken::Incompatible { theirs: version, ours });
            }
        }
        if !inputs.is_empty() {
            worker.host.inbox.push_from_peer(inputs, allowance.take(held_bytes).await);
            worker.ring();
        }
        received_bytes += read_bytes as u64;
        if pulse_is_due {
            timeout(PULSE_TIMEOUT, send_one(connection, &Pulse { received_bytes })).await??;
        }
        if read_bytes >= TURN_BYTES {
            yield_now().await;
        }
    }
}
