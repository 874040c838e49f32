//! Hostile bytes for every decoder of what comes from a network or a disk.
//!
//! A small cluster is run to get true [`Samples`]. Each [`Target`] mutates them, repairs their
//! checksums, and hands them to the real code. A case is one target and one seed, and always does
//! the same, but for those on a real node's ports. It fails if it panics, or allocates out of
//! proportion to its input.

mod cluster;
mod decoders;
mod disks;
mod live;
mod mutate;
mod ports;
mod records;
mod samples;

use fastrand::Rng;

pub use self::samples::Samples;

pub struct Target {
    pub name: &'static str,
    /// Its share of the inputs, in thousandths. The slow ones get fewer.
    pub share: u64,
    run: fn(&Samples, &mut Rng, &mut Tally),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub inputs: u64,
    /// How many were well enough formed to reach the code behind the decoder.
    pub accepted: u64,
    /// The most memory that any one input, or one run of a cluster, had allocated at a time.
    pub peak_bytes: u64,
}

pub fn targets() -> impl Iterator<Item = &'static Target> {
    decoders::TARGETS
        .iter()
        .chain(disks::TARGETS)
        .chain(live::TARGETS)
        .chain(records::TARGETS)
        .chain(ports::TARGETS)
}

impl Target {
    pub fn run(&self, samples: &Samples, seed: u64) -> Tally {
        let mut tally = Tally::default();
        (self.run)(samples, &mut Rng::with_seed(seed), &mut tally);
        tally
    }
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        self.inputs += other.inputs;
        self.accepted += other.accepted;
        self.peak_bytes = self.peak_bytes.max(other.peak_bytes);
    }

    fn count(&mut self, accepted: bool) {
        self.add(Self { inputs: 1, accepted: accepted.into(), peak_bytes: 0 });
    }

    fn measure(&mut self, limit_bytes: usize, work: impl FnOnce(&mut Self)) {
        let peak_bytes = allocation_counter::measure(|| work(self)).bytes_max;
        assert!(
            peak_bytes <= limit_bytes as u64,
            "it allocated {peak_bytes} bytes, and may have {limit_bytes}"
        );
        self.peak_bytes = self.peak_bytes.max(peak_bytes);
    }
}
