//! A client's connections: dialling, and how each end learns that one is over.

use std::time::Duration;

use sennit_protocol::{ConnectionId, Input};
use sennit_wire::{NodeId, Outage, Principal, Request, Response, Stamp};

use super::client::{ClientEvent, ClientLink};
use super::{ClientId, Event, Party, World};
use crate::rng::{RngExt, ms};

const FIRST_REDIAL: Duration = ms(20);
const LONGEST_REDIAL: Duration = ms(500);
/// A client hangs up on a node that has said nothing for this long.
const SILENCE: Duration = ms(2500);

impl World {
    pub(super) fn line(&mut self, client: ClientId, node: NodeId) -> &mut ClientLink {
        self.clients[client.0].lines.entry(node).or_default()
    }

    pub(super) fn dial(&mut self, client: ClientId, node: NodeId) {
        if !self.is_alive(client) {
            return;
        }
        let (near, far) = (Party::Client(client), Party::Node(node));
        let is_cut = self.network.is_cut(near, far) || self.network.is_cut(far, near);
        self.network.last_connection += 1;
        let connection = ConnectionId(self.network.last_connection);
        let Some(process) = self.node_mut(node).process.as_mut().filter(|_| !is_cut) else {
            return self.redial(client, node);
        };
        process.connections.insert(connection, client);
        *self.line(client, node) = ClientLink { connection: Some(connection), ..ClientLink::default() };
        self.give(node, Input::Connected(connection));
        self.send_event(client, ClientEvent::Connected(node));
    }

    fn redial(&mut self, client: ClientId, node: NodeId) {
        let line = self.line(client, node);
        let wait = LONGEST_REDIAL.min(FIRST_REDIAL * (1 << line.failures.min(8)));
        (line.connection, line.failures) = (None, line.failures + 1);
        self.send_event(client, ClientEvent::Disconnected(node));
        self.schedule(wait, Event::Dial(client, node));
    }

    /// Ends the connection once the client has had time to notice that something is wrong.
    pub(super) fn schedule_reset(&mut self, client: ClientId, node: NodeId, connection: ConnectionId) {
        let wait = self.random.any_scale(SILENCE);
        self.schedule(wait, Event::Reset(client, node, connection));
    }

    /// Breaks the client's connection to the node, if it has one.
    pub fn disconnect(&mut self, client: ClientId, node: NodeId) {
        if let Some(connection) = self.line(client, node).connection {
            self.reset(client, node, connection);
        }
    }

    pub(super) fn reset(&mut self, client: ClientId, node: NodeId, connection: ConnectionId) {
        if self.line(client, node).connection != Some(connection) {
            return;
        }
        trace!("c{} loses its connection to n{node}", client.0);
        self.redial(client, node);
        if self.node_mut(node).process.as_mut().is_some_and(|it| it.connections.remove(&connection).is_some())
        {
            self.give(node, Input::Disconnected(connection));
        }
    }

    pub(super) fn is_connected(&self, node: NodeId, connection: ConnectionId) -> bool {
        self.node(node).process.as_ref().is_some_and(|process| process.connections.contains_key(&connection))
    }

    pub(super) fn receive_request(
        &mut self,
        client: ClientId,
        node: NodeId,
        from: ConnectionId,
        request: Request,
    ) {
        if self.is_connected(node, from) {
            self.checks.ends.record_request(&self.checks.commits, self.region_of(node), from, &request);
            self.give(node, Input::Request { from, principal: Principal::default(), request });
        } else {
            let wait = if self.node(node).is_silent { SILENCE } else { self.shape.local_hop };
            self.schedule(wait, Event::Reset(client, node, from));
        }
    }

    pub(super) fn receive_response(
        &mut self,
        client: ClientId,
        node: NodeId,
        on: ConnectionId,
        response: Response,
    ) {
        if self.line(client, node).connection == Some(on) {
            let (now, line) = (self.now, self.line(client, node));
            line.unfounded = match (&response, line.unfounded) {
                (Response::Routes(routes), _) if routes.outage != Some(Outage::Unfounded) => None,
                (Response::Routes(_), None) => Some((now, now)),
                (Response::Pong { clock, .. }, Some((first, _))) => {
                    (*clock == Stamp::ZERO).then_some((first, now))
                }
                (_, unchanged) => unchanged,
            };
            self.send_event(client, ClientEvent::Response(node, response));
        }
    }
}
