//! Hostile messages in a running cluster. They are mutants of the traffic of the moment, so their
//! ids, stamps and indexes are close enough to be believed.

use fastrand::Rng;
use sennit_protocol::{ConnectionId, Input};
use sennit_wire::{NodeId, Principal, Request, Response, Wire};

use crate::cluster::{Rig, Tap};
use crate::{Samples, Tally, Target, mutate};

/// For three servers, their disks and two clients.
const LIMIT_BYTES: usize = 64 << 20;

pub const TARGETS: &[Target] = &[
    Target { name: "server", share: 50, run: attack_servers },
    Target { name: "client", share: 1, run: attack_clients },
];

#[derive(Default)]
struct Eavesdropper(Vec<(NodeId, Request)>);

impl Tap for Eavesdropper {
    fn request(&mut self, to: NodeId, request: &Request) {
        self.0.push((to, request.clone()));
    }
}

/// Honest clients must still be served afterwards. Only then are an administrator's orders let through.
fn attack_servers(samples: &Samples, random: &mut Rng, tally: &mut Tally) {
    tally.measure(LIMIT_BYTES, |tally| {
        let (mut heard, mut hostile) = (Eavesdropper::default(), 0);
        let mut rig = Rig::start(random.u64(..), &mut heard);
        for round in 0..200 {
            if round == 150 {
                rig.await_acknowledgements(&mut heard);
            }
            for _ in 0..200 {
                let (to, recent) = &heard.0[heard.0.len() - 1 - random.usize(..heard.0.len().min(30))];
                let (recent, sample) = (recent.to_bytes(), samples.pick("request", random));
                let parent = if random.u8(..8) == 0 { sample } else { &recent };
                let request = Request::from_bytes(mutate::raw(parent, sample, random).into());
                tally.count(request.is_ok());
                if let Some(request) =
                    request.ok().filter(|it| round >= 150 || !matches!(it, Request::Admin { .. }))
                {
                    hostile += 1;
                    let (from, principal) = (ConnectionId(1 + hostile % 8), Principal(1 + hostile % 2));
                    rig.nodes[usize::from(to.0)]
                        .0
                        .handle(rig.now, Input::Request { from, principal, request });
                }
            }
            rig.round(&mut heard);
        }
    });
}

struct Liar<'a> {
    random: &'a mut Rng,
    tally: &'a mut Tally,
}

impl Tap for Liar<'_> {
    fn response(&mut self, response: Response) -> Option<Response> {
        if self.random.u8(..4) > 0 {
            return Some(response);
        }
        let bytes = response.to_bytes();
        (0..4).find_map(|_| {
            let forged = Response::from_bytes(mutate::sealed(&bytes, &bytes, self.random).into());
            self.tally.count(forged.is_ok());
            forged.ok()
        })
    }
}

/// A client that has been lied to soon makes no more progress, so each is replaced after a while.
fn attack_clients(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    tally.measure(LIMIT_BYTES, |tally| {
        let mut rig = Rig::start(random.u64(..), &mut ());
        for _ in 0..12 {
            (0..20).for_each(|_| rig.round(&mut Liar { random, tally }));
            rig.replace_users(random.u64(..));
            (0..10).for_each(|_| rig.round(&mut ()));
        }
    });
}
