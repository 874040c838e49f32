//! A client's process: the real client machine, driven as the real driver does it.
//!
//! An operation or a reader is polled only when the machine has woken it, so a lost wake-up hangs here
//! as it would in production.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};
use std::time::Duration;

use sennit::machine::{self};
use sennit_checker::Event as Mark;
use sennit_protocol::ConnectionId;
use sennit_wire::{NodeId, Origin, Response, Time};

use super::operations::{Attempt, Operation};
use super::{AppendId, Event, Message, Party, SessionId, World};
use crate::rng::RngExt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub usize);

pub(super) struct SimClient {
    pub region: Origin,
    pub machine: machine::ClientCore,
    pub lines: BTreeMap<NodeId, ClientLink>,
    pub appends: Vec<(AppendId, SessionId, Attempt)>,
    pub operations: Vec<(Arc<WakeFlag>, Operation)>,
    programs: Vec<(Arc<WakeFlag>, Program)>,
    /// The other clients of its process, whose programs its own may wake.
    pub siblings: Vec<ClientId>,
    inbox: Vec<ClientEvent>,
    life: Life,
}

/// An application, which is polled whenever its waker has been woken.
type Program = Box<dyn FnMut(&mut machine::ClientCore, Time, &Waker)>;

/// One client's way to one node.
#[derive(Default)]
pub(super) struct ClientLink {
    pub connection: Option<ConnectionId>,
    /// The latest arrival at the node, and at the client.
    pub arrivals: [Time; 2],
    pub failures: u32,
    /// If all that the node has sent says that its region is unfounded: when it first and last said so.
    pub unfounded: Option<(Time, Time)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Awake,
    Paused,
    Dead,
}

pub(super) enum ClientEvent {
    Connected(NodeId),
    Disconnected(NodeId),
    Response(NodeId, Response),
}

pub(super) struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl World {
    pub fn new_client(&mut self, region: Origin) -> ClientId {
        // The first cluster file, however stale, unless every node in it is gone.
        let is_replaced = self.nodes_of(region) == [self.spare_of(region)];
        let machine = machine::ClientCore::new(
            Arc::new(if is_replaced { self.cluster_file(region) } else { self.listed_cluster() }),
            region,
            self.shape.client.clone(),
            self.random.u64(..),
        );
        let (lines, appends, operations, programs, inbox) = Default::default();
        self.clients.push(SimClient {
            region,
            machine,
            lines,
            appends,
            operations,
            programs,
            inbox,
            siblings: Vec::new(),
            life: Life::Awake,
        });
        self.alarms.push(self.now);
        ClientId(self.clients.len() - 1)
    }

    /// The region's living clients.
    pub fn clients_of(&self, region: Origin) -> Vec<ClientId> {
        let all = (0..self.clients.len()).map(ClientId);
        all.filter(|client| self.clients[client.0].region == region && self.is_alive(*client)).collect()
    }

    /// False if every node that the client has ever been told of is gone for good.
    pub(crate) fn knows_a_node(&self, client: ClientId) -> bool {
        let SimClient { region, lines, .. } = &self.clients[client.0];
        self.nodes_of(*region).iter().any(|node| lines.contains_key(node) || *node != self.spare_of(*region))
    }

    pub fn is_alive(&self, client: ClientId) -> bool {
        self.clients[client.0].life != Life::Dead
    }

    pub fn is_awake(&self, client: ClientId) -> bool {
        self.clients[client.0].life == Life::Awake
    }

    /// Kills the client, which closes its connections.
    pub fn kill_client(&mut self, client: ClientId) {
        self.freeze_client(client);
        self.nodes_of(self.clients[client.0].region)
            .into_iter()
            .for_each(|node| self.disconnect(client, node));
    }

    /// Stops the client for good, with its connections open.
    pub fn freeze_client(&mut self, client: ClientId) {
        self.change_life(client, Life::Dead, Mark::ClientDied { client: client.0 as u64 });
    }

    pub fn pause_client(&mut self, client: ClientId) {
        self.change_life(client, Life::Paused, Mark::ClientPaused { client: client.0 as u64 });
    }

    pub fn resume_client(&mut self, client: ClientId) {
        self.change_life(client, Life::Awake, Mark::ClientResumed { client: client.0 as u64 });
    }

    fn change_life(&mut self, id: ClientId, life: Life, mark: Mark) {
        if self.is_alive(id) && std::mem::replace(&mut self.clients[id.0].life, life) != life {
            self.alarms[self.nodes.len() + id.0] = if life == Life::Awake { self.now } else { Time::NEVER };
            self.record(mark);
        }
    }

    pub(super) fn send_event(&mut self, client: ClientId, news: ClientEvent) {
        if self.is_alive(client) {
            self.clients[client.0].inbox.push(news);
            self.wake_client(client);
        }
    }

    pub(super) fn wake_client(&mut self, client: ClientId) {
        if self.is_awake(client) {
            let alarm = &mut self.alarms[self.nodes.len() + client.0];
            *alarm = (self.now + self.random.up_to(self.shape.reaction)).min(*alarm);
        }
    }

    pub(super) fn add_operation(&mut self, client: ClientId, operation: Operation) {
        self.clients[client.0].operations.push((Arc::new(WakeFlag(AtomicBool::new(true))), operation));
        self.wake_client(client);
    }

    /// Runs an application in the client's process, and returns its waker. Its appends and reads are not in the
    /// history, so this ends the world's own checks, and the script must judge the outcome.
    pub fn run_program(
        &mut self,
        client: ClientId,
        program: impl FnMut(&mut machine::ClientCore, Time, &Waker) + 'static,
    ) -> Waker {
        let bell = Arc::new(WakeFlag(AtomicBool::new(true)));
        self.clients[client.0].programs.push((bell.clone(), Box::new(program)));
        self.is_checked = false;
        self.wake_client(client);
        bell.into()
    }

    /// Has a program polled, as a timer of its own would.
    pub fn wake_program(&mut self, client: ClientId, waker: &Waker) {
        waker.wake_by_ref();
        self.wake_client(client);
    }

    fn poll_programs(&mut self, id: ClientId) {
        let SimClient { machine, programs, .. } = &mut self.clients[id.0];
        for (bell, program) in programs {
            while bell.0.swap(false, Ordering::Relaxed) {
                program(machine, self.now, &bell.clone().into());
                machine.take_wakers().into_iter().for_each(Waker::wake);
            }
        }
        for sibling in self.clients[id.0].siblings.clone() {
            if self.clients[sibling.0].programs.iter().any(|(bell, _)| bell.0.load(Ordering::Relaxed)) {
                self.wake_client(sibling);
            }
        }
    }

    pub(super) fn run_client(&mut self, id: ClientId) {
        let (now, SimClient { machine, inbox, .. }) = (self.now, &mut self.clients[id.0]);
        for news in inbox.drain(..) {
            match news {
                ClientEvent::Connected(node) => machine.handle_connected(now, node),
                ClientEvent::Disconnected(node) => machine.handle_disconnected(now, node),
                ClientEvent::Response(node, response) => machine.handle_response(now, node, response),
            }
        }
        machine.advance(now);
        self.poll_appends(id);
        self.poll_operations(id);
        self.poll_programs(id);

        while let Some(node) = self.clients[id.0].machine.poll_new_node() {
            let hop = self.hop(Party::Client(id), Party::Node(node.id));
            self.schedule(hop, Event::Dial(id, node.id));
        }
        while let Some((node, request)) = self.clients[id.0].machine.poll_request() {
            if let Some(connection) = self.line(id, node).connection {
                self.transmit(Party::Client(id), Party::Node(node), Message::Request(connection, request));
            }
        }
        let lags =
            self.clients[id.0].operations.iter().filter_map(|(_, operation)| self.end_of_lag(operation));
        let soonest = now + Duration::from_micros(1);
        self.alarms[self.nodes.len() + id.0] =
            lags.fold(self.clients[id.0].machine.wake_at(), Time::min).max(soonest);
    }

    /// When a reader that lags will next be polled.
    fn end_of_lag(&self, operation: &Operation) -> Option<Time> {
        let Operation::Read(reader, _) = operation else { return None };
        Some(self.reading(*reader).lags_until).filter(|until| *until > self.now)
    }

    fn poll_operations(&mut self, id: ClientId) {
        self.clients[id.0].machine.take_wakers().into_iter().for_each(Waker::wake);
        for (bell, operation) in std::mem::take(&mut self.clients[id.0].operations) {
            if self.end_of_lag(&operation).is_some() || !bell.0.swap(false, Ordering::Relaxed) {
                self.clients[id.0].operations.push((bell, operation));
            } else if let Some(operation) = self.poll_operation(id, operation) {
                let client = &mut self.clients[id.0];
                client.machine.wake_on_mail(operation.mailbox(), &Waker::from(bell.clone()));
                client.operations.push((bell, operation));
            }
        }
    }
}
