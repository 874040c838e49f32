//! What the epoch lane knows of erasures, and how far each has got. [`crate::keep::erasure`] carries them out.

use std::collections::BTreeSet;

use bytes::Bytes;
use sennit_storage::Purge;
use sennit_wire::{Erasure, PerOrigin, Wire, checksum64};

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Erasures {
    /// What is ordered, but whose bytes may not go yet.
    pub waiting: Erasure,
    /// All the rest, which every node is given.
    pub purge: Purge,
    /// The part of that which some disk or the bucket may still have.
    pub unfinished: Erasure,
    /// It rises with each change of the above.
    pub revision: u64,
    /// As in [`sennit_wire::ErasureReport`].
    pub digest: u64,
    /// How many regions the cluster had when this one last logged all that is ordered.
    pub logged_for: u8,
    /// Where the region has uploaded, or was restored from, and does not any more.
    pub former_buckets: BTreeSet<String>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum ErasureChange {
    #[wire(tag = 0)]
    Ordered(Erasure),
    /// This part of what was waiting may go.
    #[wire(tag = 1)]
    Purge(Purge),
    #[wire(tag = 2)]
    Finished,
    #[wire(tag = 3)]
    LoggedFor(u8),
}

impl Erasures {
    pub fn apply(&mut self, change: ErasureChange) {
        self.revision += 1;
        match change {
            ErasureChange::Ordered(erasure) => {
                self.waiting.merge(&erasure);
                let mut ordered = self.ordered();
                // A region that joins later fills in a topic's place, and the others may pass over that.
                ordered.topics.values_mut().for_each(|place| *place = PerOrigin::default());
                self.digest = checksum64(&ordered.to_bytes()).max(1);
            }
            ErasureChange::Purge(Purge { version, regions, erasure }) => {
                self.waiting.subtract(&erasure);
                self.waiting.topics.retain(|topic, _| !erasure.topics.contains_key(topic));
                self.unfinished.merge(&erasure);
                self.purge.erasure.merge(&erasure);
                (self.purge.version, self.purge.regions) = (version, regions);
            }
            ErasureChange::Finished => self.unfinished = Erasure::default(),
            ErasureChange::LoggedFor(regions) => self.logged_for = regions,
        }
    }

    pub fn ordered(&self) -> Erasure {
        let mut ordered = self.purge.erasure.clone();
        ordered.merge(&self.waiting);
        ordered
    }

    /// The part of an order that is not being purged. A topic that is has had all its entries, since no later region takes any (K5).
    pub fn unpurged(&self, mut order: Erasure) -> Erasure {
        order.subtract(&self.purge.erasure);
        order.topics.retain(|topic, _| !self.purge.erasure.topics.contains_key(topic));
        order
    }

    pub fn follow_bucket(&mut self, before: Option<&String>, after: Option<&String>) {
        self.former_buckets.extend(before.cloned());
        self.former_buckets.retain(|it| Some(it) != after);
    }
}

/// The entry of the catalogue by which a region tells the others of an erasure.
#[derive(Debug)]
pub(crate) struct ErasureEntry(pub Erasure);

impl ErasureEntry {
    /// It extends that of a [split's entry](super::SplitEntry), so it is looked for first. No split begins with the last byte.
    const PREFIX: &[u8] = b"\0\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

    /// None for any other entry.
    pub fn parse(entry: &[u8]) -> Option<Self> {
        let erasure = entry.strip_prefix(Self::PREFIX)?;
        Some(Self(Wire::from_bytes(erasure.to_vec().into()).expect("only valid erasures are logged")))
    }

    pub fn of(part: &Erasure) -> Bytes {
        [Self::PREFIX, &part.to_bytes()].concat().into()
    }

    pub fn all_of(erasure: &Erasure) -> impl Iterator<Item = Bytes> + use<> {
        erasure.parts().into_iter().map(|part| Self::of(&part))
    }
}

/// A lane has looked through a bucket, and left nothing there of a [`Purge`].
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub(crate) struct PurgedBucket {
    pub version: u64,
    /// The checksums of the bucket's location and of its marker. A copy of it may have older objects.
    pub location: u32,
    pub marker: u32,
    /// It had to leave the objects before an accepted loss.
    pub has_left_some: bool,
    pub is_versioned: bool,
}
