//! Seeks erased entries in every file and object.

use sennit_checker::marks::Marks;
use sennit_storage::Disk;

use crate::World;

impl World {
    /// Each file and object of the living regions that has the mark of any of these numbers.
    pub fn find_marks(&self, numbers: impl IntoIterator<Item = usize>) -> Vec<String> {
        let (marks, mut places) = (Marks::of(numbers), Vec::new());
        for region in self.regions() {
            for node in self.nodes_of(region) {
                let disk = self.disk(node).clone();
                for (name, length) in disk.list().expect("a copy of a disk does not fail") {
                    let mut bytes = vec![0; length as usize];
                    disk.read_at(&name, 0, &mut bytes).expect("it has just been listed");
                    places.extend(marks.are_in(&bytes).then(|| format!("n{node}'s {name}")));
                }
            }
            let objects = self.paths_of(region).into_iter();
            places.extend(objects.filter(|path| marks.are_in(&self.bucket().objects()[path])));
        }
        places
    }
}
