//! A region for scripts: events happen in the order that they were caused, every promise is checked
//! after each, and what matters goes into a transcript.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;
use std::time::Duration;

use sennit_wire::{Append, Cluster, Decoder, Lane, NodeId, Receipt, Request, Response, Stamp, Wire};

use super::process::{Effect, Event, Process, announcement, cluster, member, place};
use super::truth::Truth;
use crate::messages::{AtomicMessage, HeadMessage, Message};
use crate::state::{Change, ClusterMap};
use crate::timeouts::TICK;

pub struct Region {
    pub nodes: Vec<Process>,
    pub map: ClusterMap,
    pub truth: Truth,
    pub responses: Vec<Response>,
    /// Nothing happens to these nodes. What is sent to them waits.
    pub paused: BTreeSet<u16>,
    cluster: Cluster,
    restarts: Vec<u8>,
    queue: VecDeque<(u16, Event)>,
    /// Every message and request so far.
    past: Vec<(u16, Event)>,
    transcript: Vec<String>,
}

/// The name of an enum's variant.
fn name(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

fn names(change: &Change) -> Vec<String> {
    match change {
        Change::Agreements(batch) => {
            batch.changes().map(|it| name(&it.unwrap()).replace("InPlace", "")).collect()
        }
        Change::Follows(_)
        | Change::FollowsFurther(..)
        | Change::OutlineSum(..)
        | Change::Summary(_)
        | Change::Shared(_) => Vec::new(),
        change => vec![name(change)],
    }
}

impl Region {
    /// Each lane is on its list of nodes, the head first. There is one spare node.
    pub fn new(lanes: &[&[u16]]) -> Self {
        let count = lanes.concat().into_iter().max().unwrap() + 2;
        let cluster = cluster(count, lanes.len() as u16);
        let start = |node| Process::start(&cluster, member(node, 0), Default::default()).0;
        let mut region = Self {
            nodes: (0..count).map(start).collect(),
            map: ClusterMap::default(),
            truth: Truth::default(),
            responses: Vec::new(),
            paused: BTreeSet::new(),
            cluster,
            restarts: vec![0; count.into()],
            queue: VecDeque::new(),
            past: Vec::new(),
            transcript: Vec::new(),
        };
        (0..).zip(lanes).for_each(|(lane, nodes)| region.place(lane, nodes));
        region.run();
        region
    }

    pub fn place(&mut self, lane: u16, nodes: &[u16]) {
        if let Some(placement) = self.map.lanes.get_mut(usize::from(lane)) {
            placement.confirm(self.truth.active(Lane(lane)));
        }
        let members = nodes.iter().map(|node| member(*node, self.restarts[usize::from(*node)]));
        place(&mut self.map, Lane(lane), members.collect());
        self.queue.extend((0..self.nodes.len() as u16).map(|node| (node, announcement(&self.map))));
    }

    pub fn members(&self, lane: u16) -> Vec<u16> {
        self.map.lanes[usize::from(lane)].nodes().map(|node| node.0).collect()
    }

    /// The node loses all that it had not synced.
    pub fn restart(&mut self, node: u16) {
        let place = usize::from(node);
        self.restarts[place] += 1;
        let me = member(node, self.restarts[place]);
        self.nodes[place] = Process::start(&self.cluster, me, self.nodes[place].disk.clone()).0;
    }

    pub fn send(&mut self, lane: u16, request: Request) {
        self.queue.push_back((self.members(lane)[0], Event::Request(request)));
    }

    pub fn submit(&mut self, append: &Append) {
        self.truth.expect(append);
        self.send(append.lane.0, Request::Append(append.clone()));
    }

    /// Sends a request, and returns the last answer that comes without any time passing.
    pub fn ask(&mut self, lane: u16, request: Request) -> Option<Response> {
        self.responses.clear();
        self.send(lane, request);
        self.run();
        self.responses.pop()
    }

    /// Retries the append until it has a receipt.
    pub fn append(&mut self, append: &Append) -> Receipt {
        self.responses.clear();
        self.submit(append);
        self.run();
        for attempt in 1..200 {
            let receipt = |response: &Response| match response {
                Response::Receipt { id, receipt, .. } if *id == append.id => Some(*receipt),
                _ => None,
            };
            if let Some(receipt) = self.responses.iter().find_map(receipt) {
                return receipt;
            }
            if attempt % 60 == 0 {
                self.submit(append);
            }
            self.wait(TICK);
        }
        panic!("{:?} was never answered:\n{}", append.id, self.transcript());
    }

    pub fn stamp(&mut self, append: &Append) -> Stamp {
        match self.append(append) {
            Receipt::Stamped(stamp) => stamp,
            other => panic!("{:?} got {other:?}", append.id),
        }
    }

    pub fn clock(&self, lane: u16) -> Stamp {
        self.truth.log(Lane(lane)).last().unwrap().stream_state().clock
    }

    /// Runs until the transcript gains a line. Returns false if nothing was left to happen.
    pub fn step(&mut self) -> bool {
        let lines = self.transcript.len();
        while self.transcript.len() == lines {
            let ready = self.queue.iter().position(|(node, _)| !self.paused.contains(node));
            let Some((node, event)) = ready.and_then(|place| self.queue.remove(place)) else { return false };
            self.happen(node, event);
        }
        true
    }

    /// Takes so many steps, and returns whether there were that many to take.
    pub fn steps(&mut self, count: usize) -> bool {
        (0..count).all(|_| self.step())
    }

    pub fn run(&mut self) {
        while self.step() {}
    }

    pub fn wait(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(TICK).round() as u32 {
            self.tick();
            self.run();
        }
    }

    /// Has a tick's worth of time pass, once all that is queued has happened.
    pub fn tick(&mut self) {
        let running = (0..self.nodes.len() as u16).filter(|node| !self.paused.contains(node));
        self.queue.extend(running.map(|node| (node, Event::Wait(TICK))));
    }

    /// Delivers every message and request again, the newest first.
    pub fn repeat_the_past(&mut self) {
        self.queue.extend(std::mem::take(&mut self.past).into_iter().rev());
        self.run();
    }

    /// What has happened since the last call.
    pub fn transcript(&mut self) -> String {
        std::mem::take(&mut self.transcript).join("\n")
    }

    pub fn happen(&mut self, node: u16, event: Event) {
        if matches!(event, Event::Peer(..) | Event::Request(_)) {
            self.past.push((node, event.clone()));
        }
        for effect in self.nodes[usize::from(node)].step(event) {
            self.describe(&effect);
            if let Err(broken) = self.truth.observe(&effect) {
                panic!("{broken}:\n{}", self.transcript());
            }
            match effect {
                Effect::Send(_, Message::Control(_)) | Effect::Commit(_) => {}
                Effect::Send(to, message) => self.queue.push_back((to.0, Event::Peer(NodeId(node), message))),
                Effect::Respond(response) => self.responses.push(response),
            }
        }
        let will_sync = self.queue.iter().any(|(to, event)| *to == node && matches!(event, Event::Sync));
        if self.nodes[usize::from(node)].has_jobs() && !will_sync {
            self.queue.push_back((node, Event::Sync));
        }
    }

    fn describe(&mut self, effect: &Effect) {
        match effect {
            Effect::Commit(commit) => {
                let known = self.truth.log(commit.lane).len() as u64;
                for record in commit.records.iter().filter(|record| record.index() > known) {
                    let mut input = Decoder::new(record.changes());
                    let changes = std::iter::from_fn(|| Change::decode(&mut input).ok());
                    let mut parts: Vec<_> = changes.flat_map(|change| names(&change)).collect();
                    parts.extend(record.chunks().map(|run| format!("an entry on shard {}", run.shard)));
                    if record.header().previous != record.position().generation {
                        parts.push("a new generation".into());
                    }
                    let parts = if parts.is_empty() { "nothing".into() } else { parts.join(", ") };
                    self.transcript.push(format!("lane {} commits {parts}", commit.lane));
                }
            }
            Effect::Send(_, Message::Head(to, HeadMessage::ClockUpdate { from, steps, .. })) => {
                for step in steps.iter() {
                    let step = match &step {
                        AtomicMessage::ToParticipant(step) => name(step),
                        AtomicMessage::ToCoordinator(step) => name(step),
                    };
                    self.transcript.push(format!("lane {from} tells lane {to} {step}"));
                }
            }
            Effect::Respond(Response::Receipt { receipt, .. }) => {
                self.transcript.push(format!("the client hears {}", name(receipt)))
            }
            Effect::Respond(Response::End { .. }) => self.transcript.push("the client hears the end".into()),
            Effect::Send(..) | Effect::Respond(_) => {}
        }
    }
}
