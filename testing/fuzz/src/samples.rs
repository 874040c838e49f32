//! True bytes of every kind, taken from a running cluster.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use sennit_node::{Compressor, NodeConfig};
use sennit_protocol::PeerMessage;
use sennit_storage::MemoryDisk;
use sennit_wire::frame::Framer;
use sennit_wire::{
    AdminCommand, Append, Body, Bookmark, BookmarkPart, BootId, Caller, Grants, Greeting, Hello, NewTopic,
    NodeId, Rejection, Request, Response, Retain, Token, TopicId, VersionRange, Wire,
};

use crate::cluster::{self, Rig, Tap};

const HISTORY: &str = include_str!("history.jsonl");

/// For each kind, a few samples of each shape, so that rare messages count as much as common ones.
#[derive(Default)]
pub struct Samples {
    kinds: BTreeMap<&'static str, Vec<Bytes>>,
    shapes: BTreeMap<(&'static str, String), usize>,
    pub(crate) disk: MemoryDisk,
}

impl Samples {
    pub fn gather() -> Self {
        let mut samples = Self::default();
        let mut rig = Rig::start(0, &mut samples);
        for _ in 0..150 {
            rig.round(&mut samples);
            for reader in rig.users.iter().flat_map(|user| &user.readers) {
                let bookmark = reader.bookmark();
                samples.value("bookmark", &bookmark);
                let unread = BookmarkPart::default().on(vec![TopicId(5).shard_range()]);
                samples.value(
                    "bookmark",
                    &Bookmark::join([&Bookmark::new(bookmark.cluster, unread), &bookmark])
                        .expect("they share no shard"),
                );
            }
        }
        samples.disk = rig.nodes[0].1.clone();
        let (_, recovered) = cluster::open(0, &samples.disk.clone()).expect("the disk is whole");
        samples.kinds.insert("map", recovered.hard_state.into_iter().collect());
        for lane in recovered.lanes.values() {
            lane.state.iter().for_each(|state| samples.add("state", state.clone()));
            for record in &lane.records {
                samples.add("record", record.bytes().clone());
                samples.add("changes", record.changes());
                samples.add("runs", record.bytes().slice(record.chunks_at()..));
            }
        }
        samples.add_greetings_and_texts(&mut rig);
        samples
    }

    fn add_greetings_and_texts(&mut self, rig: &mut Rig) {
        let (cluster, user) = (cluster::file(), &mut rig.users[0]);
        let token = Token { grants: Grants::everything(), secret: Bytes::from_static(&[7; 16]) };
        for caller in [Caller::Node(NodeId(1), BootId(1)), Caller::Client { token: Some(token.to_string()) }]
        {
            let (versions, layout) = (VersionRange::CLIENT, cluster.layout());
            self.value(
                "greeting",
                &Hello { versions, cluster: cluster.id, layout, callee: NodeId(0), caller },
            );
        }
        self.value("greeting", &Greeting::Rejected(Rejection::Version(2)));
        self.value("greeting", &Hello::discovery(Some(token.to_string())));
        self.add("greeting", vec![1, 9, 9]);
        self.value("request", &Request::Admin { id: 1, command: AdminCommand::Drain(NodeId(1)) });
        let topic = NewTopic::new("orders", 8);
        self.value("request", &Request::CreateTopic { id: 1, topic });
        self.value("request", &Request::Topics { id: 1, from: TopicId(5), limit: 9 });
        let topic = TopicId::of("orders").unwrap();
        let change = sennit_wire::TopicChange {
            retain: Some(Retain::Forever),
            configs: [("name".into(), Some("value".into()))].into(),
        };
        self.value("request", &Request::ChangeTopic { id: 1, topic, digest: Some(2), change });
        let (lane, shards) = (sennit_wire::Lane(0), vec![sennit_wire::Shard(0)]);
        let cutoffs =
            vec![sennit_wire::SharedCutoff { shards, place: user.session.context().seen, is_held: false }];
        self.value("request", &Request::Trim { id: 1, lane, cutoffs, seen: Vec::new() });
        let shards = [(sennit_wire::Shard(0), user.session.context().seen)].into();
        let erasure = sennit_wire::Erasure { topics: [(TopicId(1), Default::default())].into(), shards };
        self.value("request", &Request::Erase { id: 1, erasure: Box::new(erasure) });
        self.value(
            "request",
            &Request::Cutoffs {
                id: 1,
                stream: sennit_wire::Stream { lane, origin: sennit_wire::Origin(0) },
                selection: sennit_wire::Selection::All,
                only_trims: false,
            },
        );
        self.value("context", &user.session.context());
        self.value("token", &token);
        for text in [
            token.to_string(),
            user.client.after().to_string(),
            user.client.new_key().to_string(),
            "3,7,10-19".into(),
            "orders,ledger/0-3,_group.billing".into(),
        ] {
            self.add("word", text);
        }
        for text in [
            "30d",
            "1s 1000ms",
            "9s 1000ms ago",
            "1.5y 2us ago",
            "2027-01-31T09:30:00.120+02:30",
            "9999-12-31 23:59:60",
        ] {
            self.add("time", text);
        }
        self.add("file", cluster.to_toml());
        self.add("file", NodeConfig::new("east-1", "cluster.toml", "data").to_toml());
        self.add("file", "name = 'a'\ncluster = 'b'\ndata = 'c'\n[storage]\ncompact_after = '7s'\nmax_bytes = '100GiB'\n[tuning]\nepoch = '10ms'\n");
        self.add("history", HISTORY);
        sennit_kafka::fuzzing::sample_requests().into_iter().for_each(|it| self.add("kafka_request", it));
        sennit_kafka::fuzzing::sample_batches().into_iter().for_each(|it| self.add("kafka_batch", it));
        let (mut framer, messages) = (Framer::default(), self.kinds["peer"].clone());
        for message in messages.into_iter().filter_map(|bytes| PeerMessage::from_bytes(bytes).ok()) {
            self.add("parcel", Compressor::default().compress(vec![message.clone(); 20]).to_bytes());
            (0..2).for_each(|_| _ = framer.push(&message));
            self.add("frame", framer.drain().collect::<Vec<_>>().concat());
        }
    }

    fn add(&mut self, kind: &'static str, bytes: impl Into<Bytes>) {
        self.kinds.entry(kind).or_default().push(bytes.into());
    }

    /// A value's shape is the first few names in its description.
    fn value(&mut self, kind: &'static str, value: &(impl Wire + std::fmt::Debug)) {
        let shape = format!("{value:?}").chars().filter(char::is_ascii_uppercase).take(12).collect();
        let count = self.shapes.entry((kind, shape)).or_default();
        *count += 1;
        if count.is_power_of_two() {
            self.add(kind, value.to_bytes());
        }
    }

    pub(crate) fn pick(&self, kind: &str, random: &mut Rng) -> &Bytes {
        random.choice(&self.kinds[kind]).expect("there are samples of every kind")
    }
}

impl Tap for Samples {
    fn peer(&mut self, message: &PeerMessage) {
        self.value("peer", message);
    }

    fn request(&mut self, _: NodeId, request: &Request) {
        self.value("request", request);
        if let Request::Append(Append { body: Body::Batch(batch), .. }) = request {
            self.add("batch", batch.repeat(3));
        }
    }

    fn response(&mut self, response: Response) -> Option<Response> {
        self.value("response", &response);
        Some(response)
    }
}
