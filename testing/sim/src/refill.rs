//! O6 and O14: buckets that lose objects for good. One seed in sixteen runs this in a second world, after its usual work.
//!
//! The other regions have retention, trim a shard, and lose objects of their own. An operator accepts whatever `status`
//! calls unrepairable, while heads crash. The usual checks allow no loss, so this keeps its own account.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::ops::RangeInclusive;

use fastrand::Rng;
use sennit::{ReadError, Start, Until};
use sennit_wire::{Index, Lane, Origin, Stamp, Stream};

use crate::check::archives;
use crate::rng::{RngExt, ms};
use crate::{AppendId, ObjectHarm, Reading, Shape, World};

/// It has no retention and trims nothing.
const EAST: Origin = Origin(0);

pub struct Refill {
    random: Rng,
    world: World,
    appends: BTreeMap<u32, BTreeSet<AppendId>>,
    /// Whether another region has trimmed shard 0.
    has_trim: bool,
}

impl Refill {
    pub fn is_in(seed: u64) -> bool {
        seed % 16 == 11
    }

    /// Returns how many ranges of records were accepted to be lost.
    pub fn run(seed: u64, choices: &mut String) -> u64 {
        let mut random = Rng::with_seed(seed.rotate_left(24));
        let sizes: &[u16] = [&[3, 3][..], &[4], &[4, 3], &[3, 1, 3]][seed as usize / 16 % 4];
        let mut shape = Shape { trims_shards: true, ..Shape::of(sizes, random.u16(1..=2), 4) };
        (shape.entry_bytes, shape.text_shard_in) = (900, Some(2));
        (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(0));
        (shape.tuning.upload_after, shape.remote_hop) = (ms(100), ms(random.pick(&[3, 25])));
        choices.push_str(&format!("\nand then losses in the buckets of {shape}"));
        let mut world = World::new(shape, random.u64(..));
        world.allow_unfired_faults();
        world.await_health();
        let mut this = Self { random, world, appends: BTreeMap::new(), has_trim: false };

        for _ in 0..2 {
            this.append(&this.world.regions(), 40);
            this.trim_elsewhere();
        }
        this.append(&this.world.regions(), 40);
        this.settle(false);
        this.world.allow_losses();
        this.lose_objects();
        this.settle(true);
        let accepted = this.judge_accepted();

        let (_, start) = this.append(&[EAST], 1)[0];
        let later = this.append(&[EAST], 60);
        this.settle(true);
        this.judge_eviction(&later);
        this.judge_reads(start, &later);
        let losses =
            this.world.restore_cluster(&this.world.bucket().clone(), EAST).expect("it restores").losses;
        assert!(losses.is_empty(), "O14: a restore stopped at {losses:?}");
        this.world.outwait(|world| world.status().problems.first().cloned());
        this.judge_reads(start, &later);
        accepted
    }

    fn append(&mut self, regions: &[Origin], count: usize) -> Vec<(AppendId, Stamp)> {
        let sessions = Vec::from_iter(regions.iter().map(|region| self.world.new_session(*region)));
        let append = |_| {
            let shard = self.random.u32(..4);
            let id = self.world.append(self.random.pick(&sessions), &[shard]);
            let stamp = self.world.await_append(id).expect("nothing is down");
            self.appends.entry(shard).or_default().insert(id);
            self.world.run_for(ms(20));
            (id, stamp)
        };
        (0..count).map(append).collect()
    }

    fn trim_elsewhere(&mut self) {
        for region in self.world.regions().into_iter().skip(1) {
            match self.random.u8(..4) {
                0 => {
                    self.world.change_settings(region, false, |it| it.set_retain_age(Some(ms(400)))).unwrap();
                    self.world.run_for(ms(2000));
                    self.world.change_settings(region, false, |it| it.set_retain_age(None)).unwrap();
                }
                1 => {
                    let end = self.read(region, &[0], Start::End).bookmark.clone().expect("it has opened");
                    let session = self.world.new_session(region);
                    self.world.trim(session, vec![0.into()], end);
                    self.world.outwait(|world| world.unfinished_operation());
                    self.has_trim = true;
                }
                _ => {}
            }
        }
    }

    fn lose_objects(&mut self) {
        for region in self.world.regions() {
            let objects = self.world.checks.archives.objects_of(region).map(|(path, ..)| path.clone());
            let (objects, one_in) = (Vec::from_iter(objects), self.random.pick(&[1, 2, 8]));
            if region != EAST && self.random.bool() {
                continue;
            } else if one_in == 1 {
                self.world.empty_bucket(region);
                self.world.mark_bucket(region);
                continue;
            }
            for path in objects {
                if self.random.one_in(one_in) && self.world.bucket().objects().contains_key(&path) {
                    self.world.harm_object(&path, self.random.pick(&ObjectHarm::ALL));
                }
            }
        }
    }

    /// Waits until the buckets lack only what is accepted.
    fn settle(&mut self, has_losses: bool) {
        let (random, mut crashes) = (&mut self.random, if has_losses { 2 } else { 0 });
        let deadline = self.world.now() + ms(600_000);
        loop {
            let (regions, world) = (self.world.regions(), &mut self.world);
            world.run_for(ms(500));
            if has_losses {
                regions.iter().for_each(|region| drop(world.accept_losses(*region)));
            }
            if crashes > 0 && random.one_in(8) {
                crashes -= 1;
                let head = world.replicas(random.pick(&regions), Lane(0))[0];
                world.crash(head);
                world.start(head);
            }
            let problem = world.status().problems.first().cloned().or_else(|| archives::obstacle(world));
            let unrepaired = || regions.iter().find_map(|region| archives::unrepaired(world, *region));
            let Some(obstacle) = problem.or_else(unrepaired) else { return };
            assert!(world.now() < deadline, "no progress: {obstacle}");
        }
    }

    fn streams(&self) -> Vec<Stream> {
        let (lanes, regions) = (self.world.layout().all_lanes(), self.world.regions());
        lanes.flat_map(|lane| regions.iter().map(move |&origin| Stream { lane, origin })).collect()
    }

    fn store(&self, region: Origin, stream: Stream) -> &sennit_storage::Store {
        self.world.server(self.world.replicas(region, stream.lane)[0]).expect("it is up").store()
    }

    /// The ranges whose loss is accepted, each with its region and stream.
    fn accepted(&self) -> Vec<(Origin, Stream, RangeInclusive<Index>)> {
        let mut accepted = Vec::new();
        for (region, stream) in self.world.regions().into_iter().flat_map(|it| repeat(it).zip(self.streams()))
        {
            accepted
                .extend(self.store(region, stream).accepted_losses(stream).map(|it| (region, stream, it)));
        }
        accepted
    }

    /// Whether some region has any of these records.
    fn is_in_any_region(&self, stream: Stream, records: &RangeInclusive<Index>) -> bool {
        self.world.regions().into_iter().map(|region| self.store(region, stream)).any(|store| {
            let mut untrimmed = records.clone().filter(|index| *index > store.trim(stream).index());
            untrimmed.any(|index| store.accepted_losses(stream).all(|it| !it.contains(&index)))
        })
    }

    /// Once no bucket shows a lag, nothing is accepted that another region has.
    fn judge_accepted(&mut self) -> u64 {
        for loss in self.accepted() {
            assert!(
                !self.is_in_any_region(loss.1, &loss.2),
                "O14: a loss is accepted that another region can repair: {loss:?}"
            );
        }
        self.accepted().len() as u64
    }

    fn judge_eviction(&mut self, later: &[(AppendId, Stamp)]) {
        let stream = Stream { lane: later[0].1.lane(), origin: EAST };
        let index = self.store(EAST, stream).archived(stream);
        self.append(&[EAST], 200);
        self.settle(true);
        self.world.outwait(|world| {
            let holds =
                |node: &_| world.server(*node).is_some_and(|it| it.store().holds(stream, index..=index));
            world
                .replicas(EAST, stream.lane)
                .into_iter()
                .find(holds)
                .map(|node| format!("eviction has stopped: on n{node}"))
        });
    }

    /// A reader gets every entry, or is told why not. All that was appended after the loss can be read.
    fn judge_reads(&mut self, start: Stamp, later: &[(AppendId, Stamp)]) {
        let is_accepted =
            |stream: &Stream| self.store(EAST, *stream).accepted_losses(*stream).next().is_some();
        let has_accepted = self.streams().iter().any(is_accepted);
        for (shard, appends) in self.appends.clone() {
            let may_be_trimmed = self.has_trim && shard == 0;
            let Reading { ending, delivered, .. } = self.read(EAST, &[shard], Start::Beginning);
            match ending.as_ref().expect("it has ended") {
                Ok(()) => assert!(
                    BTreeSet::from_iter(delivered.clone()) == appends,
                    "O14: shard {shard} has a silent gap"
                ),
                Err(ReadError::Damaged { .. }) if has_accepted => {}
                Err(ReadError::Trimmed { .. }) if may_be_trimmed => {}
                Err(error) => panic!("O6: a shard cannot be read after a repair: {shard}: {error}"),
            }
        }
        let Reading { ending, delivered, .. } = self.read(EAST, &[0, 1, 2, 3], Start::Stamp(start));
        assert!(
            later.iter().all(|(id, _)| delivered.contains(id)),
            "O14: a loss hides later entries: {ending:?}"
        );
    }

    fn read(&mut self, region: Origin, shards: &[u32], start: Start) -> &Reading {
        let session = self.world.new_session(region);
        let sets = shards.iter().map(|shard| (*shard).into()).collect();
        let reader = self.world.read_sets(session, sets, (start, None), Until::End);
        self.world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        self.world.reading(reader)
    }
}
