//! Seeks erased entries in every file and object.

use std::collections::BTreeSet;

use sennit_checker::marks::Marks;
use sennit_storage::{Disk, MemoryDisk};

use crate::World;

/// Each keeps a random part of what was not synced.
const POWER_CUTS: u64 = 3;

impl World {
    /// Each file and object of the living regions that has the mark of any of these numbers. That includes a spare file, and
    /// what a power cut might bring back.
    pub fn find_marks(&self, numbers: impl IntoIterator<Item = usize>) -> Vec<String> {
        let (marks, mut places) = (Marks::of(numbers), Vec::new());
        for region in self.regions() {
            for node in self.nodes_of(region) {
                let found = files_of(self.disk(node)).into_iter().filter(|(_, bytes)| marks.are_in(bytes));
                places.extend(found.map(|(name, _)| format!("n{node}'s {name}")));
            }
            let objects = self.paths_of(region).into_iter();
            places.extend(objects.filter(|path| marks.are_in(&self.bucket().objects()[path])));
        }
        places
    }
}

fn files_of(disk: &MemoryDisk) -> BTreeSet<(String, Vec<u8>)> {
    let mut files = BTreeSet::new();
    for power_cut in (0..POWER_CUTS).map(Some).chain([None]) {
        let copy = disk.clone();
        copy.revive();
        copy.set_capacity(u64::MAX / 2);
        power_cut.inspect(|seed| copy.power_loss(*seed));
        // No listing has the spare until it is used.
        copy.create_or_reuse("spare file").expect("a copy of a disk does not fail");
        for (name, length) in copy.list().expect("a copy of a disk does not fail") {
            let mut bytes = vec![0; length as usize];
            copy.read_at(&name, 0, &mut bytes).expect("it has just been listed");
            files.insert((name, bytes));
        }
    }
    files
}
