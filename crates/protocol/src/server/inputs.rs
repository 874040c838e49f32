//! Handing each input to the part of the server that it is for.

use sennit_storage::{Answer, BucketOutcome, Done, Ticket};
use sennit_wire::{Append, NodeId, Principal, ReadAnswer, ReadId, Refusal, Request, Response, Routes, Stamp};

use super::{Life, Server};
use crate::control::Incarnation;
use crate::history::{RangeMap, doubtful_end};
use crate::host::Asker;
use crate::lane::Replica;
use crate::message::Message;
use crate::retention::{cutoffs_of, has_uncommitted_trim};
use crate::rollback::Verification;
use crate::shipping::{Neighbours, ShippingMessage};
use crate::{ConnectionId, Input, Now, Output};

impl Server {
    pub fn handle(&mut self, now: Now, input: Input) {
        if self.life == Life::Halted {
            return;
        }
        (self.host.now, self.host.wall_ms) = (now.time, now.wall_ms);
        match input {
            Input::Peer { from, message } => {
                self.host.follow_version(message.version);
                if self.host.map.nodes.contains_key(&from) {
                    self.host.scheduler.handle_timing(now.time, from, message.timing);
                }
                message.open(self.host.birth()).into_iter().for_each(|message| self.hear(from, message))
            }
            Input::PeerUp(node) => {
                self.host.scheduler.forget(node);
                self.host.neighbours.hear_up(self.host.now, node);
            }
            Input::PeerDown(node) => {
                self.control.hear_down(node);
                self.copies.hear_down(node);
                self.history.handle_down(&mut self.host, node);
            }
            Input::Connected(client) => {
                self.clients.insert(client);
                self.send_routes(client);
                self.pong(client);
            }
            Input::Request { from, principal, request } => self.request(from, principal, request),
            Input::Disconnected(client) => {
                self.clients.remove(&client);
                self.replay.disconnect(client);
            }
            Input::Disk(done) => self.hear_disk(done),
            Input::Bucket(done) => match self.host.store.handle_bucket_done(done) {
                Some((ticket, BucketOutcome::Answer(answer))) => self.handle_answer(ticket, answer),
                Some((ticket, outcome)) => self.archiver.handle_outcome(&mut self.host, ticket, &outcome),
                None => {}
            },
            Input::Leave if self.life == Life::Serving => {
                self.life = Life::Leaving;
                self.control.hurry(now.time);
            }
            Input::Leave => {}
        }
    }

    pub(super) fn hear(&mut self, from: NodeId, message: Message) {
        let host = &mut self.host;
        match message {
            Message::Control(message) => {
                self.control.handle(host, from, message);
                self.follow_map();
            }
            // It may be a straggler from a controller that was lost in a restore, and would seal this replica for good.
            Message::Replica(_, message) if Incarnation::of(message.generation) > self.control.promised => {}
            Message::Replica(lane, message) => {
                if let Some(replica) = self.replicas.get_mut(usize::from(lane.0)) {
                    replica.handle(host, from, message);
                }
            }
            Message::Head(lane, message) => {
                if let Some((head, log)) = self.replicas.get_mut(usize::from(lane.0)).and_then(Replica::head)
                {
                    head.handle(host, log, message);
                }
            }
            Message::History(message) => self.history.handle(host, from, message),
            Message::Archive(message) => self.archiver.handle(host, &self.replicas, from, message),
            Message::Shipping(message) => self.hear_shipping(from, message),
        }
    }

    fn hear_shipping(&mut self, from: NodeId, message: ShippingMessage) {
        let host = &mut self.host;
        let region = if host.map.nodes.contains_key(&from) {
            Some(host.origin)
        } else {
            host.neighbours.region_of(from)
        };
        if let ShippingMessage::Status { subject, holds, .. } = &message
            && let Some(region) = region.filter(|region| *region != host.origin)
        {
            host.remote_copies.record(subject.stream.lane, region, *holds);
        }
        match message {
            // A source whose records may not be stored yet counts as silent, so that another is tried.
            ShippingMessage::Sent { subject, .. } | ShippingMessage::Status { subject, .. }
                if !subject.history && !region.is_some_and(|region| host.may_exchange_with(region)) => {}
            ShippingMessage::Hail(hail) => Neighbours::answer_hail(host, from, *hail),
            ShippingMessage::Answer(answer) => Neighbours::hear_answer(host, *answer),
            ShippingMessage::Pull(pull) => {
                let stream = pull.subject.stream;
                let Some(replica) = self.replicas.get_mut(usize::from(stream.lane.0)) else { return };
                if let Some((lineage, committed)) =
                    pull.committed.as_ref().filter(|_| stream.origin == host.origin)
                {
                    replica.settle(host, lineage, *committed);
                }
                if pull.region != host.origin && pull.births.is_same(&host.map.births, host.origin) {
                    host.remote_copies.record(stream.lane, pull.region, pull.holds);
                }
                self.feeds.pull(host, from, &pull, replica);
            }
            ShippingMessage::Records { subject, token, from: index, serial, births, records, pacing } => {
                self.copies.hear_traffic(host, from, serial);
                self.copies.hear_records(host, region, (subject, token, index), &births, records, pacing);
            }
            ShippingMessage::Sent { subject, token, next, bytes, serial } => {
                self.copies.hear_sent(host, (subject, token, next), bytes, serial)
            }
            ShippingMessage::Status { subject, token, status, .. } => {
                self.copies.hear_status(host, from, subject, token, *status)
            }
        }
    }

    fn request(&mut self, from: ConnectionId, principal: Principal, request: Request) {
        let host = &mut self.host;
        if matches!(request, Request::Append(_)) {
            self.batching.record_request();
        }
        match request {
            Request::Ping => self.pong(from),
            Request::Append(Append { lane, .. }) if host.now < self.verify_until && !host.is_verified() => {
                reached!("an append waited for the other regions after a cold start");
                host.respond(from, Response::Retry { lane })
            }
            Request::Append(ref append @ Append { lane, .. })
                if self.replicas.get(usize::from(lane.0)).is_some_and(|it| it.is_news_to(append)) =>
            {
                host.respond(from, Response::Retry { lane })
            }
            Request::Verify { id, stamp, anchor } => {
                Verification { from, principal, id, origin: stamp.origin(), anchor }.begin(
                    host,
                    &self.replicas,
                    stamp,
                )
            }
            Request::Append(Append { lane, .. })
            | Request::Fence { lane, .. }
            | Request::Floor { lane, .. }
            | Request::Trim { lane, .. }
            | Request::End { lane, .. } => {
                match self.replicas.get_mut(usize::from(lane.0)).and_then(Replica::head) {
                    // A region that has lost entries can promise nothing, but its readers may finish.
                    Some((head, _)) if !host.is_rolled_back() || matches!(request, Request::Floor { .. }) => {
                        head.request(host, from, principal, request)
                    }
                    _ => host.respond(from, Response::Retry { lane }),
                }
            }
            Request::Read(read) => {
                let replica = self.replicas.get(usize::from(read.stream.lane.0));
                let local = replica.filter(|_| read.stream.origin == host.origin);
                if let Some(answer) = local.and_then(|replica| replica.refuse_reader(host, read.seen)) {
                    return host.respond(from, Response::Read { id: read.id, answer });
                }
                let tip = host.store.tip(read.stream);
                if host.is_outside(read.stream.lane) && !read.seek.is_reached_by(tip) {
                    let answer = RangeMap::redirect(host, read.stream, read.seek);
                    return host.respond(from, Response::Read { id: read.id, answer });
                }
                // A replica that is not up to date answers only if it need not wait to.
                let can_answer_now = read.need == Stamp::ZERO || read.seek.from <= tip.position.index;
                let is_serving = replica.is_some_and(|replica| {
                    // Only what the lane has committed may be called trimmed.
                    (replica.serves_reads() || (can_answer_now && replica.is_verified(host)))
                        && !has_uncommitted_trim(host, replica.log(), read.stream.origin)
                        && doubtful_end(host, read.stream).is_none()
                });
                self.replay.read(host, from, principal, *read, is_serving);
            }
            Request::Cutoffs { id, stream, selection } => {
                let replica = self.replicas.get(usize::from(stream.lane.0));
                let response = if !selection.fits(host.layout) {
                    Response::Refused { id, refusal: Refusal::Malformed }
                } else if replica.is_some_and(|it| it.serves_reads() || it.is_verified(host)) {
                    Response::Cutoffs { id, cutoffs: cutoffs_of(host, stream, selection) }
                } else {
                    Response::Read { id: ReadId { cursor: id, serial: 0 }, answer: ReadAnswer::Elsewhere }
                };
                host.respond(from, response);
            }
            Request::CreateTopic { .. } | Request::SetRetention { .. } => {
                match self.replicas.last_mut().and_then(Replica::head) {
                    Some((head, _)) if !host.is_rolled_back() => head.request(host, from, principal, request),
                    _ => host.respond(from, Response::Retry { lane: host.layout.epoch_lane() }),
                }
            }
            Request::Topics { id, from: first, limit } => {
                let lane = host.layout.epoch_lane();
                let response = match self.replicas.last().filter(|replica| replica.serves_reads()) {
                    Some(it) => it.log().state.catalogue.answer(host, id, host.tip(lane).clock, first, limit),
                    None => Response::Retry { lane },
                };
                host.respond(from, response);
            }
            Request::Cancel { cursor, lane } => self.replay.cancel(from, lane, cursor),
            Request::Report { id } => {
                let report = Box::new(self.report());
                self.host.respond(from, Response::Report { id, report });
            }
            Request::Order { id, order } => {
                self.control.order(host, order);
                host.respond(from, Response::Heard { id });
            }
        }
    }

    pub(super) fn pong(&mut self, to: ConnectionId) {
        let host = &mut self.host;
        let clock = host.layout.all_lanes().map(|lane| host.tip(lane).clock).fold(Stamp::ZERO, Stamp::max);
        host.respond(to, Response::Pong { clock, birth: host.birth() });
    }

    pub(super) fn send_routes(&mut self, to: ConnectionId) {
        let routes = Box::new(Routes { outage: self.outage(), ..self.host.map.routes(&self.host.cluster) });
        self.host.respond(to, Response::Routes(routes));
    }

    fn hear_disk(&mut self, done: Done) {
        let host = &mut self.host;
        let durable = host.store.durable();
        let answered = host.store.handle_done(done).unwrap_or_else(|failure| {
            self.life = Life::Halted;
            host.outputs.push_back(Output::Halt(failure));
            None
        });
        let has_synced = host.store.durable() > durable;
        if let Some(since) = self.writing_since.take_if(|_| has_synced || !host.store.is_writing()) {
            host.scheduler.record_sync(host.now - since);
            host.commit_delays.record(host.now, host.me.node, host.now - since);
        }
        if let Some((ticket, answer)) = answered {
            self.handle_answer(ticket, answer);
        }
    }

    fn handle_answer(&mut self, ticket: Ticket, answer: Answer) {
        let host = &mut self.host;
        match host.askers.remove(&ticket) {
            Some(Asker::Reader(key)) => self.replay.hear_answer(host, key, ticket, answer),
            Some(Asker::Feed(key)) => self.feeds.hear_answer(host, key, ticket, answer),
            Some(Asker::Packer(lane)) => self.copies.hear_packed(host, lane, ticket, answer),
            Some(Asker::Uploader(stream)) => self.archiver.handle_records(host, stream, ticket, answer),
            Some(Asker::Verifier(verification)) => verification.handle_answer(host, answer),
            Some(Asker::Opener(origin)) => {
                if let Some((head, _)) = self.replicas.last_mut().and_then(Replica::head) {
                    head.hear_answer(host, origin, ticket, answer);
                }
            }
            None => {}
        }
    }
}
