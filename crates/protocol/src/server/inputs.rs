//! Handing each input to the part of the server that it is for.

use std::time::Duration;

use sennit_storage::{Answer, BucketOutcome, Done, Ticket};
use sennit_wire::{
    AdminCommand, Append, Lane, NodeId, Principal, ReadAnswer, ReadId, Refusal, RegionUuid, Request,
    Response, Routes, Stamp, Stream, Time,
};

use super::{Lifecycle, Server, epoch_lane, epoch_lane_mut, led_epoch_lane};
use crate::context::{RangeMap, ReadWaiter, RemoteRegions, Verification};
use crate::keep::erasure::Eraser;
use crate::keep::history::doubtful_end;
use crate::keep::retention::{Retention, cutoffs_of, expired_of, missed_of};
use crate::lane::clocks::lane_clocks;
use crate::lane::log::has_uncommitted_trim;
use crate::lane::replica::Replica;
use crate::messages::{
    ArchiveMessage, Channel, ConnectionId, ControlMessage, HeadMessage, Input, LinkEvent, Message, Now,
    Output,
};
use crate::serve::totals::Counter;
use crate::ship::ShippingInputs;
use crate::state::ControllerEpoch;

impl Server {
    pub fn handle(&mut self, now: Now, input: Input) {
        if self.lifecycle == Lifecycle::Halted {
            return;
        }
        self.ctx.set_clocks(now);
        self.record_input(&input);
        match input {
            Input::Peer { from, message } => {
                self.ctx.follow_version(message.version);
                if self.ctx.map.nodes.contains_key(&from) {
                    self.ctx.flow.scheduler.handle_timing(now.time, from, message.timing);
                }
                self.ctx.flow.links.handle_message(now.time, from, &message);
                if message.channel() == Channel::Control {
                    self.ctx.flow.detours.record_heard(now.time, from);
                }
                if let Some(message) = message.open(self.ctx.region_uuid()) {
                    self.receive(from, message);
                }
            }
            Input::Link(node, event) => self.handle_link(node, event),
            Input::Connected(client) => {
                self.clients.insert(client);
                self.ctx.flow.links.handle_connected(now.time, client);
                self.send_routes(client);
                self.send_pong(client);
                self.region.notice.send(&mut self.ctx, client);
            }
            Input::Request { from, principal, request } => {
                self.ctx.flow.links.handle_request(now.time, from, &request);
                self.handle_request(from, principal, request);
            }
            Input::RequestPart(from) => self.ctx.flow.links.handle_request_part(now.time, from),
            Input::Disconnected(client) => {
                self.ctx.flow.links.handle_disconnected(client);
                self.clients.remove(&client);
                self.reads.disconnect(client);
                self.subscriptions.disconnect(client);
            }
            Input::Disk(done) => self.handle_disk(done),
            Input::Bucket(done) => match self.ctx.store.handle_bucket_done(done) {
                Some((ticket, BucketOutcome::Answer(answer))) => self.handle_answer(ticket, answer),
                Some((ticket, outcome)) => self.archiver.handle_outcome(&mut self.ctx, ticket, outcome),
                None => {}
            },
            Input::AddRegion(region) => self.add_region(*region),
            Input::Leave if self.lifecycle == Lifecycle::Serving => {
                self.lifecycle = Lifecycle::Leaving;
                self.controller.send_heartbeat_by(now.time);
            }
            Input::Leave => {}
        }
        self.follow_splits();
    }

    /// To be called before a round's requests are handled, with how long the oldest has waited for that.
    pub fn record_request_wait(&mut self, now: Time, waited: Duration) {
        self.ctx.flow.scheduler.input_lag.record(now, waited, self.ctx.setup.tuning.round);
    }

    /// For a message of another node's, whichever way it has come.
    fn receive(&mut self, from: NodeId, message: Message) {
        if self.controller.is_founding_superseded(&self.ctx, &message) {
            self.forget_founding();
        }
        if self.controller.accepts(&mut self.ctx, from, &message) {
            self.handle_message(from, message);
        }
    }

    fn handle_link(&mut self, node: NodeId, event: LinkEvent) {
        let ctx = &mut self.ctx;
        match event {
            LinkEvent::Opened => {
                ctx.flow.scheduler.forget(node);
                ctx.known.regions.handle_up(ctx.now, node);
                self.mirrors.handle_up(node);
            }
            LinkEvent::Reset(Channel::Control | Channel::Data) => ctx.flow.links.handle_reset(node),
            LinkEvent::Reset(Channel::Bulk) | LinkEvent::Progress { channel: Channel::Control, .. } => {}
            LinkEvent::Progress { channel: Channel::Data, arrived_bytes } => {
                let is_slow = ctx.flow.links.handle_data_part(ctx.now, node, arrived_bytes);
                if is_slow {
                    ctx.send(node, Message::Control(ControlMessage::Receiving));
                }
            }
            LinkEvent::Progress { channel: Channel::Bulk, .. } => {
                ctx.flow.links.handle_bulk_part(ctx.now, node);
                ctx.known.regions.paths.handle_bulk(ctx.now, node);
            }
            LinkEvent::Blocked => ctx.report_blockage(node),
            // A firewall refuses connections as a dead process does.
            LinkEvent::Closed if ctx.flow.detours.is_behind_cut(ctx.now, node) => {}
            LinkEvent::Closed => {
                self.controller.handle_down(node);
                ctx.known.regions.paths.handle_down(node);
                self.mirrors.handle_down(node);
                self.history.handle_down(ctx, node);
            }
        }
    }

    pub(super) fn handle_message(&mut self, from: NodeId, message: Message) {
        if let Message::Replica(lane, _) | Message::Head(lane, _) = message {
            self.agenda.add(lane);
        }
        let ctx = &mut self.ctx;
        match message {
            Message::Control(message) => {
                let had_met_controller = self.controller.has_met_controller;
                self.controller.handle(ctx, from, message);
                if self.controller.has_met_controller != had_met_controller {
                    self.clients.clone().into_iter().for_each(|client| self.send_pong(client));
                }
                self.follow_map();
            }
            // It may be a straggler from a controller that was lost in a restore, and would seal this replica for good.
            Message::Replica(_, message)
                if ControllerEpoch::of(message.generation) > self.controller.promised => {}
            Message::Replica(lane, message) => {
                if let Some(replica) = self.replicas.get_mut(usize::from(lane.0))
                    && let Some(message) = replica.handle(ctx, from, message)
                {
                    self.retention.handle(ctx, replica, from, message);
                }
            }
            Message::Head(lane, message) => self.handle_head_message(lane, message),
            Message::Lanes(parts) => {
                parts.into_iter().for_each(|part| self.handle_message(from, part.into()))
            }
            Message::Detour(detour) => {
                if let Some((from, message)) = ctx.handle_detour(from, detour) {
                    self.receive(from, message);
                }
            }
            Message::History(message) => self.history.handle(ctx, from, message),
            Message::Archive(ArchiveMessage::Purge(purge)) => Eraser::handle_purge(ctx, *purge),
            Message::Archive(message) => {
                if let ArchiveMessage::Backup { id, point, .. } = &message {
                    self.eraser.handle_backup(ctx, epoch_lane(ctx, &self.replicas), *id, (**point).clone());
                }
                self.archiver.handle(ctx, &self.replicas, from, message)
            }
            Message::Settings(message) => {
                self.settings.handle(ctx, led_epoch_lane(ctx, &self.replicas), from, message)
            }
            Message::Shipping(message) => self.shipping().handle(from, message),
            Message::ShippingBatch(batch) => self.shipping().handle_batch(from, batch),
        }
    }

    fn handle_head_message(&mut self, lane: Lane, message: HeadMessage) {
        let ctx = &mut self.ctx;
        let Some(replica) = self.replicas.get_mut(usize::from(lane.0)) else { return };
        if lane == ctx.setup.layout.epoch_lane() {
            self.region.handle(ctx, replica, &message);
        }
        match message {
            HeadMessage::TotalsQuery { region, origin, from } => {
                if let Some(page) = Counter::page(ctx, replica, Stream { lane, origin }, from) {
                    ctx.send_to_remote_head(region, lane, page);
                }
            }
            HeadMessage::Totals(page) => self.counter.handle_page(ctx, lane, *page),
            HeadMessage::Usage(from, usage) => self.retention.handle_usage(ctx, replica, from, *usage),
            HeadMessage::Hide(request) => Eraser::handle_hide(ctx, replica, &request),
            HeadMessage::Hidden { lane, id, epoch } => self.eraser.handle_hidden(replica, lane, id, epoch),
            HeadMessage::Horizons(horizons) => self.retention.handle_horizons(ctx, replica, *horizons),
            message => {
                if let Some((head, log)) = replica.head() {
                    head.handle(ctx, log, message);
                }
            }
        }
    }

    fn shipping(&mut self) -> ShippingInputs<'_> {
        let Self { ctx, replicas, mirrors, senders, handovers, .. } = self;
        ShippingInputs { ctx, replicas, mirrors, senders, handovers }
    }

    fn handle_request(&mut self, from: ConnectionId, principal: Principal, mut request: Request) {
        let ctx = &mut self.ctx;
        // It counts even if the request is turned away, since those that are right behind it do not repeat it.
        if let Request::Append(Append { seen, .. }) | Request::Trim { seen, .. } = &mut request {
            ctx.hear_from_client(std::mem::take(seen));
        }
        if matches!(&request, Request::Append(append) if !append.is_synchronous) {
            ctx.flow.interval.record_request(ctx.now, from);
        }
        if matches!(request, Request::Append(_)) {
            self.reads.record_append(ctx.now, principal);
        }
        if let Request::Append(append) = &request
            && let Some(warning) = ctx.flow.scheduler.input_lag.warning_for(append)
        {
            ctx.respond(from, warning);
        }
        if let Some(number) = ctx.flow.links.challenge(from)
            && !matches!(request, Request::Echo(_))
        {
            ctx.respond(from, Response::Challenge(number));
            if let Some(lane) = lane_changed_by(&request, ctx.setup.layout.epoch_lane()) {
                return ctx.respond(from, Response::Retry { lane });
            }
        }
        match request {
            Request::Ping { .. } => self.send_pong(from),
            Request::Echo(_) => {}
            Request::Report { id, checked_within_ms } => {
                self.archiver.check_bucket(ctx, checked_within_ms);
                let report = Box::new(self.checked_report(checked_within_ms));
                self.ctx.respond(from, Response::Report { id, report });
            }
            // Its routes say why, and the client asks another node.
            _ if self.controller.divergence.is_stopped() => {}
            Request::Append(Append { lane, .. }) if RemoteRegions::is_home_closed(ctx) => {
                ctx.respond(from, Response::Retry { lane })
            }
            Request::CreateTopic { .. }
            | Request::ChangeTopic { .. }
            | Request::DeleteTopic { .. }
            | Request::ResizeTopic { .. }
            | Request::LoosenKeys { .. }
            | Request::Erase { .. }
            | Request::MarkCatalogue { .. }
                if RemoteRegions::is_home_closed(ctx) =>
            {
                ctx.respond(from, Response::Retry { lane: ctx.setup.layout.epoch_lane() })
            }
            Request::Append(Append { lane, .. }) if ctx.now < self.verify_until && !ctx.is_verified() => {
                reached!("an append waited for the other regions after a cold start");
                ctx.respond(from, Response::Retry { lane })
            }
            Request::Append(ref append @ Append { lane, .. })
                if self
                    .replicas
                    .get(usize::from(lane.0))
                    .is_some_and(|it| it.needs_history_check(ctx, append)) =>
            {
                ctx.respond(from, Response::Retry { lane })
            }
            Request::Verify { id, stamp, anchor, place } => {
                Verification { from, principal, id, origin: stamp.origin(), anchor }.begin(
                    ctx,
                    &mut self.lookups,
                    &self.replicas,
                    stamp,
                    place,
                )
            }
            Request::Append(Append { lane, .. })
            | Request::Fence { lane, .. }
            | Request::AdvanceClock { lane, .. }
            | Request::End { lane, .. } => {
                self.agenda.add(lane);
                match self.replicas.get_mut(usize::from(lane.0)).and_then(Replica::head) {
                    // A region that has lost entries can promise nothing, but its readers may finish.
                    Some((head, _))
                        if !ctx.is_rolled_back() || matches!(request, Request::AdvanceClock { .. }) =>
                    {
                        head.handle_request(ctx, from, principal, request)
                    }
                    _ => ctx.respond(from, Response::Retry { lane }),
                }
            }
            Request::Trim { id, lane, cutoffs, .. } => {
                match self.replicas.get_mut(usize::from(lane.0)).and_then(Replica::head) {
                    Some((head, _)) if !ctx.is_rolled_back() => {
                        Retention::handle_trim(ctx, head, from, id, &cutoffs)
                    }
                    _ => ctx.respond(from, Response::Retry { lane }),
                }
            }
            Request::Read(read) => {
                let replica = self.replicas.get(usize::from(read.stream.lane.0));
                let local = replica.filter(|_| read.stream.origin == ctx.setup.origin);
                if let Some(answer) = local.and_then(|replica| replica.refuse_reader(ctx, read.seen)) {
                    return ctx.respond(from, Response::Read { id: read.id, answer });
                }
                let tip = ctx.store.tip(read.stream);
                if ctx.is_outside(read.stream.lane) && !read.seek.is_reached_by(tip) {
                    let answer = RangeMap::redirect(ctx, read.stream, read.seek);
                    return ctx.respond(from, Response::Read { id: read.id, answer });
                }
                // A replica that is not up to date answers only if it need not wait to.
                let can_answer_now = read.need == Stamp::ZERO || read.seek.from <= tip.position.index;
                let is_serving = replica.is_some_and(|replica| {
                    // Only what the lane has committed may be called trimmed.
                    (replica.serves_reads() || can_answer_now)
                        && self.known_trims.may_serve(ctx, replica)
                        && !has_uncommitted_trim(&ctx.store, replica.log(), read.stream.origin)
                        && doubtful_end(ctx, read.stream).is_none()
                });
                self.reads.read(ctx, from, principal, *read, is_serving);
            }
            Request::Clocks { id } => ctx.respond(
                from,
                Response::Clocks { id, lanes: lane_clocks(ctx, &self.replicas), fence: ctx.known.fence },
            ),
            Request::Subscribe(request) => {
                self.subscriptions.subscribe(ctx, &self.replicas, from, principal, *request)
            }
            Request::OpenEpoch { after } => {
                let lane = epoch_lane_mut(ctx, &mut self.replicas);
                self.region.open_epoch(ctx, lane, after)
            }
            Request::Count { id, stream, shards, at } => {
                let response = self.counter.count(ctx, &mut self.replicas, id, stream, &shards, at);
                ctx.respond(from, response);
            }
            Request::Cutoffs { id, stream, selection, only_trims } => {
                let replica = self.replicas.get(usize::from(stream.lane.0));
                let response = if !selection.fits(ctx.setup.layout) {
                    Response::Refused { id, refusal: Refusal::Malformed }
                } else if replica.is_some_and(|it| self.known_trims.may_serve(ctx, it)) {
                    let expired = replica.map(|it| expired_of(ctx, it.log(), &selection)).unwrap_or_default();
                    Response::Cutoffs {
                        id,
                        missed: replica
                            .map(|it| missed_of(&it.log().state, stream, &selection))
                            .unwrap_or_default(),
                        cutoffs: cutoffs_of(ctx, stream, selection, only_trims),
                        expired: expired.into(),
                        last_dropped: match ctx.setup.cluster.region(stream.origin) {
                            Some(_) => ctx.store.trim(stream).through.into(),
                            None => Box::default(),
                        },
                    }
                } else {
                    Response::Read { id: ReadId { cursor: id, serial: 0 }, answer: ReadAnswer::Elsewhere }
                };
                ctx.respond(from, response);
            }
            Request::CreateTopic { .. }
            | Request::ClaimName { .. }
            | Request::ChangeTopic { .. }
            | Request::DeleteTopic { .. }
            | Request::ResizeTopic { .. }
            | Request::LoosenKeys { .. }
            | Request::SetSettings { .. }
            | Request::MarkBucket { .. } => {
                let lane = epoch_lane_mut(ctx, &mut self.replicas);
                self.region.handle_request(ctx, lane, from, principal, request)
            }
            Request::Erase { id, erasure } => {
                let lane = epoch_lane_mut(ctx, &mut self.replicas);
                self.eraser.handle_order(ctx, lane, from, id, *erasure)
            }
            Request::FindErasure { id, erasure } => {
                Eraser::handle_query(ctx, epoch_lane(ctx, &self.replicas), from, id, *erasure)
            }
            Request::MarkCatalogue { id } => {
                Eraser::handle_mark(ctx, epoch_lane_mut(ctx, &mut self.replicas), from, id)
            }
            Request::Topics { id, from: first, limit } => {
                let lane = ctx.setup.layout.epoch_lane();
                let is_stopped = self.controller.divergence.is_stopped() || ctx.is_rolled_back();
                let can_answer = |it: &&Replica| {
                    (it.serves_reads() || is_stopped)
                        && self.known_trims.may_serve(ctx, it)
                        && !it.log().state.catalogue.is_incomplete(ctx)
                };
                let response = match Some(epoch_lane(ctx, &self.replicas)).filter(can_answer) {
                    Some(it) => it.log().state.catalogue.answer(
                        ctx,
                        id,
                        (ctx.tip(lane).clock, ctx.tip(lane).fence),
                        first,
                        limit,
                    ),
                    None => Response::Retry { lane },
                };
                ctx.respond(from, response);
            }
            Request::Cancel { cursor, lane } => self.reads.cancel(from, lane, cursor),
            Request::Admin { id, command } => {
                match command {
                    AdminCommand::AcceptLoss(loss) => {
                        self.accepted_damage.accept(ctx, &mut self.replicas, loss);
                        self.archiver.accept_loss(loss)
                    }
                    AdminCommand::ReadRegions => ctx.outputs.push_back(Output::ReadRegions),
                    _ => self.controller.handle_command(ctx, command),
                }
                ctx.respond(from, Response::AdminAck { id });
            }
        }
    }

    /// A client appends after every clock that it is shown, so a clock of a lost history would have its appends refused.
    pub(super) fn send_pong(&mut self, to: ConnectionId) {
        let ctx = &self.ctx;
        let is_in_history = self.controller.has_met_controller && !self.controller.divergence.is_stopped();
        let verified = self.replicas.iter().filter(|replica| is_in_history && replica.is_verified(ctx));
        let clock = verified.map(|replica| ctx.tip(replica.log().lane).clock).fold(Stamp::ZERO, Stamp::max);
        // A disk with no history may be from a founding that came to nothing, and the region has another UUID since.
        let is_known = self.controller.has_met_controller || ctx.map.has_history();
        let region_uuid = if is_known { ctx.region_uuid() } else { RegionUuid::default() };
        let is_current = is_in_history
            && self.controller.leader(ctx).is_some()
            && self.replicas.iter().any(|it| it.is_active(ctx));
        self.ctx.respond(to, Response::Pong { clock, region_uuid, is_current });
    }

    pub(super) fn send_routes(&mut self, to: ConnectionId) {
        let lanes = self.ctx.map.placements().filter(|(lane, _)| self.ctx.setup.layout.is_data_lane(*lane));
        let overrules =
            Vec::from_iter(lanes.map(|(lane, it)| (lane, it.last_overruled)).filter(|(_, it)| it.0 > 0));
        if !overrules.is_empty() {
            self.ctx.respond(to, Response::Overrules(overrules));
        }
        let routes = Box::new(self.routes());
        self.ctx.respond(to, Response::Routes(routes));
    }

    /// A node that has stopped routes nothing, since its map may have the higher number.
    pub(super) fn routes(&self) -> Routes {
        let mut routes = Routes { outage: self.outage(), ..self.ctx.routes() };
        if self.controller.divergence.is_stopped() {
            routes.lanes.clear();
        }
        routes
    }

    /// A finished write only raises the store's durable LSN. Heads, followers and mirrors see that as they advance.
    fn handle_disk(&mut self, done: Done) {
        let ctx = &mut self.ctx;
        let (durable, write) = (ctx.store.durable(), done.logged_bytes().zip(done.took));
        let answered = ctx.store.handle_done(done).unwrap_or_else(|failure| {
            self.lifecycle = Lifecycle::Halted;
            ctx.outputs.push_back(Output::Halt(failure));
            None
        });
        let has_synced = ctx.store.durable() > durable;
        if has_synced {
            self.agenda.handle_sync();
        }
        if let Some(elapsed) = ctx.health.handle_disk_job(ctx.now, &ctx.store, has_synced) {
            let (bytes, disk_time) = write.unwrap_or((0, elapsed));
            ctx.flow.scheduler.record_sync(crate::flow::SyncedWrite { bytes, disk_time, elapsed });
        }
        if let Some((ticket, answer)) = answered {
            self.handle_answer(ticket, answer);
        }
    }

    fn handle_answer(&mut self, ticket: Ticket, answer: Answer) {
        let ctx = &mut self.ctx;
        match ctx.stream_users.waiters.remove(&ticket) {
            Some(ReadWaiter::Reader(key)) => self.reads.handle_answer(ctx, key, ticket, answer),
            Some(ReadWaiter::Sender(key)) if self.handovers.senders.awaits(key, ticket) => {
                self.handovers.senders.handle_answer(ctx, key, ticket, answer)
            }
            Some(ReadWaiter::Sender(key)) => self.senders.handle_answer(ctx, key, ticket, answer),
            Some(ReadWaiter::Bundler(lane)) => self.mirrors.handle_bundled(ctx, lane, ticket, answer),
            Some(ReadWaiter::Refill(lane)) => self.mirrors.handle_refill_answer(ctx, lane, ticket, answer),
            Some(ReadWaiter::Tallier(stream)) => self.counter.handle_answer(ctx, stream, ticket, answer),
            Some(ReadWaiter::AcceptedDamage(lane)) => {
                self.accepted_damage.handle_answer(ctx, &self.replicas[usize::from(lane.0)], answer)
            }
            Some(ReadWaiter::Uploader(stream)) => self.archiver.handle_records(ctx, stream, ticket, answer),
            Some(ReadWaiter::Verifier(verification)) => {
                verification.handle_answer(ctx, &mut self.lookups, answer)
            }
            Some(ReadWaiter::EpochAdvancer(origin)) => {
                let lane = epoch_lane_mut(ctx, &mut self.replicas);
                if origin == ctx.setup.origin {
                    self.retention.handle_answer(ctx, lane, ticket, answer.clone());
                }
                self.region.handle_answer(ctx, lane, origin, ticket, answer);
            }
            None => {}
        }
    }
}

/// None if the request changes nothing that an application could see. The region's own affairs count as the epoch lane's.
fn lane_changed_by(request: &Request, epoch_lane: Lane) -> Option<Lane> {
    match request {
        Request::Append(Append { lane, .. }) | Request::Fence { lane, .. } | Request::Trim { lane, .. } => {
            Some(*lane)
        }
        Request::Ping { .. }
        | Request::Read(_)
        | Request::Subscribe(_)
        | Request::Cancel { .. }
        | Request::AdvanceClock { .. }
        | Request::OpenEpoch { .. }
        | Request::End { .. }
        | Request::Report { .. }
        | Request::Verify { .. }
        | Request::Topics { .. }
        | Request::Cutoffs { .. }
        | Request::FindErasure { .. }
        | Request::Count { .. }
        | Request::Clocks { .. } => None,
        _ => Some(epoch_lane),
    }
}
