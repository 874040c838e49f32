//! T9: changes of retention at the worst moments. One seed in sixteen runs this in a second world, after its usual work.
//!
//! It lengthens retentions in splits, gives a topic an age that another has, adds a region, and overrules an epoch lane.
//! The usual checks cannot follow the last two, and excuse whatever had expired under an earlier policy. So this keeps its
//! own account of the entries that each region owes its readers.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Metadata, ReadError, Retain, Until};
use sennit_protocol::messages::HeadMessage;
use sennit_wire::{AdminCommand, Index, Lane, Origin, RegionSettings, ShardSet, Stream};

use crate::check::holdings::has_record;
use crate::faults::Growth;
use crate::rng::{RngExt, ms};
use crate::{AppendId, Shape, World};

const HOUR: Duration = Duration::from_secs(3600);
/// The age of the topic `clicks`.
const TOPIC_AGE: Duration = ms(3000);
/// Long enough for all that is not kept to expire and be trimmed.
const AMPLE: Duration = ms(5000);

#[derive(Clone, Copy, Debug)]
enum Episode {
    LengthenInSplit,
    ShareAnAge,
    AddRegion,
    Overrule,
}

pub struct PolicyChanges {
    random: Rng,
    growth: Option<Growth>,
    world: World,
    /// It is kept for ever, so every region owes all of these, even one that joins later.
    ledger: (ShardSet, Vec<AppendId>),
    topics: u32,
    /// The data lanes' records whose every copy this has destroyed, by rolling back disks.
    destroyed: BTreeSet<(Lane, Index)>,
    /// How many entries were owed, and read.
    judged: u64,
}

impl PolicyChanges {
    pub fn is_in(seed: u64) -> bool {
        seed % 16 == 6
    }

    /// Returns how many entries it found kept.
    pub fn run(seed: u64, choices: &mut String) -> u64 {
        use Episode::*;
        let mut random = Rng::with_seed(seed.rotate_left(40));
        // An overruled region stops if another has its lost records, so that one is alone.
        let (sizes, listed, mut episodes): (&[u16], _, _) = match seed / 16 % 4 {
            0 => (&[9], 1, vec![ShareAnAge, Overrule]),
            1 => (&[3, 4, 3], 2, vec![AddRegion, LengthenInSplit]),
            2 => (&[3, 4], 2, vec![LengthenInSplit, LengthenInSplit, ShareAnAge]),
            _ => (&[4, 3, 3], 3, vec![LengthenInSplit, LengthenInSplit]),
        };
        if sizes.len() > 1 {
            random.shuffle(&mut episodes);
        }
        let lanes = random.u16(1..=2);
        let mut shape = Shape { trims_shards: true, ..Shape::of(sizes, lanes, 2) };
        (shape.storage.compact_after, shape.storage.segment_bytes) = (Some(ms(500)), 64 << 10);
        shape.storage.retain_age = Some(ms(random.pick(&[400, 2000])));
        shape.storage.retain_bytes = random.bool().then_some(32 << 10);
        shape.remote_hop = ms(random.pick(&[3, 25, 75]));
        choices.push_str(&format!("\nand then {episodes:?} in {listed} of {shape}"));

        let mut world = World::with_regions(listed, shape, random.u64(..));
        world.allow_unfired_faults();
        let mut this = Self {
            random,
            growth: Growth::of(seed),
            world,
            ledger: (0.into(), Vec::new()),
            topics: 0,
            destroyed: BTreeSet::new(),
            judged: 0,
        };
        this.await_health();
        this.create("clicks", Retain::For(TOPIC_AGE));
        let ledger = this.create("ledger", Retain::Forever);
        this.ledger = (ledger, this.append_everywhere(ledger));
        for episode in episodes {
            trace!("policy: {episode:?}");
            this.grow_sometimes(3);
            match episode {
                LengthenInSplit => this.lengthen_in_split(),
                ShareAnAge => this.share_an_age(),
                AddRegion => this.add_region(),
                Overrule => this.overrule(),
            }
            let (ledger, entries) = this.ledger.clone();
            this.judge(&this.world.regions(), ledger, &entries);
        }
        this.expect_expiry();
        this.world.finish();
        this.judged
    }

    fn grow_sometimes(&mut self, rarity: u32) {
        self.growth.iter_mut().for_each(|growth| growth.sometimes(&mut self.world, rarity));
    }

    /// What is appended in a split cannot go before the heal, so a change that is made meanwhile keeps all of it.
    fn lengthen_in_split(&mut self) {
        let (regions, (name, topic)) = (self.world.regions(), self.new_topic(Retain::Default));
        self.world.isolate(self.random.pick(&regions));
        let (of_topic, of_shard) = (self.append_everywhere(topic), self.append_everywhere(0.into()));
        self.fill();
        self.world.run_for(self.random.up_to(AMPLE));

        if self.random.bool() {
            let delay = self.random.up_to(AMPLE);
            self.world
                .delay_messages(delay, |it| matches!(it.to_head(), Some((_, HeadMessage::Horizons(..)))));
        }
        let (region, is_of_topic) = (self.random.pick(&regions), !self.random.one_in(3));
        if is_of_topic {
            let retain = self.random.pick(&[Retain::Forever, Retain::For(HOUR)]);
            self.set_retention(region, &name, retain);
        } else {
            self.lengthen_settings(region);
        }
        self.world.run_for(self.random.any_scale(ms(1000)));
        if self.random.bool() {
            // Its word that it has the others' entries then comes well before its log.
            self.world.drop_messages(move |it| it.shipment().is_some_and(|it| it.stream.origin == region));
        }
        self.world.mend_all();
        if self.random.one_in(3) {
            let nodes = self.world.nodes_of(self.random.pick(&regions));
            let node = self.random.pick(&nodes);
            self.world.crash(node);
            self.world.start(node);
        }
        self.world.run_for(ms(2000));
        self.world.clear_filter();
        self.await_health();
        self.world.run_for(AMPLE);

        if is_of_topic {
            self.judge(&regions, topic, &of_topic);
        } else {
            self.judge(&[region], topic, &of_topic);
            self.judge(&[region], 0.into(), &of_shard);
            self.restore_settings(region);
        }
    }

    /// A new age counts from the change.
    fn share_an_age(&mut self) {
        let (regions, (name, topic)) = (self.world.regions(), self.new_topic(Retain::Forever));
        let entries = self.append_everywhere(topic);
        self.world.run_for(AMPLE);
        let region = self.random.pick(&regions);
        let client = self.world.new_client(region);
        self.world.set_retention(client, &name, Retain::For(TOPIC_AGE));
        // The age counts from the commit. A new head of the epoch lane answers only once its predecessor's leases have run out.
        let id = topic.range().0.topic().expect("it is a topic");
        self.world.run_until("the change to be committed", |world| {
            world.checks.kept.retentions_in(region).get(&id) == Some(&Retain::For(TOPIC_AGE))
        });
        self.world.run_for(TOPIC_AGE / 2);
        self.judge(&regions, topic, &entries);
        self.world.run_for(AMPLE);
        assert_eq!(self.world.unfinished_operation(), None, "the change is not answered");
        regions
            .iter()
            .for_each(|region| assert_eq!(self.read(*region, topic), [], "a new age never took effect"));
    }

    /// The new region gets the old entries well before the records in which the others log their topics again.
    fn add_region(&mut self) {
        self.world.run_for(AMPLE);
        let (old, lane) = (self.world.regions(), self.world.cluster.layout().epoch_lane());
        let end = |origin: &Origin| {
            let head = self.world.server(self.world.replicas(*origin, lane)[0]).expect("it is running");
            head.store().tip(Stream { lane, origin: *origin }).position.index
        };
        let ends: Vec<_> = old.iter().map(end).collect();
        let new = self.world.add_region();
        let newcomers: Vec<_> = self.world.nodes_of(new).into_iter().map(crate::Party::Node).collect();
        self.world.drop_messages(move |envelope| {
            let is_late = |it: crate::Shipment| {
                let end = ends.get(usize::from(it.stream.origin.0));
                it.stream.lane == lane && it.records.iter().any(|it| end.is_some_and(|end| it.index() > *end))
            };
            newcomers.contains(&envelope.to) && envelope.shipment().is_some_and(is_late)
        });
        let mut nodes: Vec<_> = old.iter().flat_map(|region| self.world.nodes_of(*region)).collect();
        self.random.shuffle(&mut nodes);
        for node in nodes {
            self.world.crash(node);
            self.world.start(node);
            self.world.run_for(ms(1000));
        }
        self.world.run_for(self.random.up_to(AMPLE));
        self.world.clear_filter();
        self.await_health();
        self.world.run_for(AMPLE);
    }

    /// The epoch lane's members go back to disks from before a change, and every other lane keeps a member.
    fn overrule(&mut self) {
        let (region, lane) = (Origin(0), self.world.cluster.layout().epoch_lane());
        let ((name, topic), backups) = (self.new_topic(Retain::Default), self.world.back_up_region(region));
        self.grow_sometimes(1);
        let is_of_topic = self.random.bool();
        if is_of_topic {
            self.set_retention(region, &name, Retain::Forever);
        } else {
            self.lengthen_settings(region);
        }
        let entries = self.append_everywhere(topic);
        self.fill();
        if self.random.bool() {
            // A new generation, which the old disks cannot open without an operator.
            let follower = self.world.replicas(region, lane)[2];
            self.world.crash(follower);
            self.world.start(follower);
        }
        self.await_health();
        self.world.run_for(self.random.up_to(AMPLE));

        let members = self.world.replicas(region, lane);
        let is_intact = |other| self.world.replicas(region, other).iter().any(|it| !members.contains(it));
        if !self.world.layout().data_lanes().all(is_intact) {
            return self.restore_settings(region);
        }
        // A member that has just joined lacks the earlier records, so those may be on these disks alone (BUG-4650).
        let before = self.records_on_disks(region);
        self.world.roll_back(&Vec::from_iter(backups.into_iter().filter(|(node, _)| members.contains(node))));
        self.destroyed = &before - &self.records_on_disks(region);
        trace!("policy: no disk is left with {:?}", self.destroyed);
        self.world.run_for(AMPLE);
        self.world.outwait(|world| {
            world.order(region, AdminCommand::Overrule(lane));
            world.status().epoch_lanes.first().map_or(Some("no report".into()), |it| it.waiting.clone())
        });
        self.world.run_for(AMPLE);
        self.judge(&[region], topic, &entries);

        // The operator makes the change again, and ends the suspension.
        self.set_retention(region, &name, Retain::Forever);
        self.restore_settings(region);
        self.world.run_for(AMPLE);
        self.judge(&[region], topic, &entries);
    }

    /// The data lanes' records that some node of the region has.
    fn records_on_disks(&self, region: Origin) -> BTreeSet<(Lane, Index)> {
        let mut records = BTreeSet::new();
        for node in self.world.nodes_of(region) {
            let store = self.world.server(node).expect("it is running").store();
            for lane in self.world.layout().data_lanes() {
                let stream = Stream { lane, origin: region };
                let tail = (store.tip(stream).position.index + 1..=store.last(lane).index)
                    .filter(|index| has_record(&self.world, store, stream, *index));
                records.extend(store.held(stream).flatten().chain(tail).map(|index| (lane, index)));
            }
        }
        records
    }

    /// None of this may stop retention for good.
    fn expect_expiry(&mut self) {
        self.append_everywhere(0.into());
        self.world.run_for(2 * AMPLE);
        for region in self.world.regions() {
            assert_eq!(self.read(region, 0.into()), [], "retention has stopped: in region {region}");
        }
    }

    fn judge(&mut self, regions: &[Origin], set: ShardSet, owed: &[AppendId]) {
        for region in regions {
            let (read, ending) = self.try_read(*region, set);
            match ending {
                // That excuses no entry.
                Err(ReadError::Damaged { lane, first, last, .. }) => assert!(
                    first <= last && (first..=last).all(|index| self.destroyed.contains(&(lane, index))),
                    "a reader was told that records {first} to {last} of lane {lane} are lost, but only {:?} are",
                    self.destroyed
                ),
                ending => assert_eq!(ending, Ok(())),
            }
            let lost = owed.iter().find(|entry| !read.contains(entry));
            assert!(
                lost.is_none(),
                "the policy in force did not keep an entry (T9): {lost:?} in region {region}"
            );
            self.judged += owed.len() as u64;
        }
    }

    fn read(&mut self, region: Origin, set: ShardSet) -> Vec<AppendId> {
        let (entries, ending) = self.try_read(region, set);
        assert_eq!(ending, Ok(()));
        entries
    }

    /// What is left. Nothing is being appended, so retention does not overtake the reader.
    fn try_read(&mut self, region: Origin, set: ShardSet) -> (Vec<AppendId>, Result<(), ReadError>) {
        let session = self.world.new_session(region);
        let start = (self.world.all_that_is_left(region), Some(sennit_checker::Start::Oldest));
        let reader = self.world.read_sets(session, vec![set], start, Until::End);
        self.world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        let reading = self.world.reading(reader);
        (reading.delivered.clone(), reading.ending.clone().expect("it has ended"))
    }

    fn await_health(&mut self) {
        self.world.outwait(|world| {
            let status = world.status();
            let has_settings = world.regions().into_iter().all(|region| world.has_first_settings(region));
            (!status.healthy || !has_settings).then(|| status.to_string())
        });
    }

    fn new_topic(&mut self, retain: Retain) -> (String, ShardSet) {
        self.topics += 1;
        let name = format!("topic-{}", self.topics);
        let topic = self.create(&name, retain);
        (name, topic)
    }

    /// Returns once every region has it.
    fn create(&mut self, name: &str, retain: Retain) -> ShardSet {
        let region = self.random.pick(&self.world.regions());
        let client = self.world.new_client(region);
        self.world.create_topic_with(client, name, self.random.u32(1..=3), retain);
        self.world.outwait(|world| world.unfinished_operation());
        self.world.run_for(ms(1000));
        self.await_health();
        (&self.world.topics_of(client)[0]).into()
    }

    fn set_retention(&mut self, region: Origin, name: &str, retain: Retain) {
        let client = self.world.new_client(region);
        self.world.set_retention(client, name, retain);
        self.world.outwait(|world| world.unfinished_operation());
    }

    fn lengthen_settings(&mut self, region: Origin) {
        let age = self.random.bool().then_some(HOUR);
        let lengthen = |it: &mut RegionSettings| {
            it.set_retain_age(age);
            it.retain_bytes = it.retain_bytes.map(|_| 1 << 30);
        };
        self.world.change_settings(region, false, lengthen).expect("they are sound");
    }

    fn restore_settings(&mut self, region: Origin) {
        let first = self.world.shape.settings();
        let restore =
            |it: &mut RegionSettings| *it = RegionSettings { revision: it.revision, ..first.clone() };
        self.world.change_settings(region, false, restore).expect("they are sound");
    }

    fn append_everywhere(&mut self, set: ShardSet) -> Vec<AppendId> {
        let mut entries = Vec::new();
        for region in self.world.regions() {
            let session = self.world.new_session(region);
            for _ in 0..self.random.u8(1..6) {
                let entry = self.world.append_to(session, &[set], Metadata::default());
                self.world.await_append(entry).expect("a whole region takes appends");
                entries.push(entry);
            }
        }
        entries
    }

    /// Appends more than `retain_bytes` in each region.
    fn fill(&mut self) {
        for region in self.world.regions() {
            let session = self.world.new_session(region);
            for _ in 0..20 {
                let entry = self.world.append_sized(session, &[1], 4000);
                self.world.await_append(entry).expect("a whole region takes appends");
            }
        }
    }
}
