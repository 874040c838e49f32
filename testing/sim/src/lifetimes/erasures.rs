//! In every third seed, some trims and deletions are erasures. Each must finish, and leave no mark of its entries anywhere.

use super::Lifetime;

impl Lifetime<'_> {
    pub(super) fn judge_erasures(&mut self) {
        self.model.borrow_mut().apply_trims();
        self.await_erasures();
        // By the manual, whoever puts objects back repeats the erasures in that region.
        if std::mem::take(&mut self.has_put_back_objects) && self.world.status().erasure.is_some() {
            for region in self.world.regions() {
                self.call(region, async |mut task| task.erase_a_scrap().await);
            }
            self.await_erasures();
        }
        let erased = self.model.borrow().erased_notes();
        let places = self.world.find_marks(erased.iter().copied());
        assert!(places.is_empty(), "Z1: an erasure has finished, and its entries are still in {places:?}");
        self.tally.add_evidence("erased entries that were sought", erased.len());
    }

    fn await_erasures(&mut self) {
        self.world.outwait(|world| {
            world.status().erasure.filter(|it| !it.waits.is_empty()).map(|it| it.to_string())
        });
    }
}
