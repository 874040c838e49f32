//! State that lasts only as long as this node heads a lane in one generation.

use sennit_wire::Generation;

use super::Replica;
use crate::lane::head::Head;
use crate::lane::log::Log;

/// A part that works through a lane's head keeps its state in one of these. Nothing of one generation then reaches the
/// next (R3), just as if the head had owned it.
#[derive(Debug)]
pub(crate) struct WhileHead<T>(Option<(Generation, T)>);

impl<T> Default for WhileHead<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> WhileHead<T> {
    /// None unless the replica is the head. `begin` makes the state for each new generation.
    pub fn get<'a>(
        &'a mut self,
        replica: &'a mut Replica,
        begin: impl FnOnce(&Head) -> T,
    ) -> Option<(&'a mut T, &'a mut Head, &'a Log)> {
        let generation = replica.as_head().map(Head::generation);
        if self.0.as_ref().map(|(known, _)| *known) != generation {
            self.0 = None;
        }
        let (head, log) = replica.head()?;
        let (_, state) = self.0.get_or_insert_with(|| (head.generation(), begin(head)));
        Some((state, head, log))
    }

    /// The state for this head's generation, if it has been made.
    pub fn of(&self, head: &Head) -> Option<&T> {
        self.0.as_ref().filter(|(known, _)| *known == head.generation()).map(|(_, state)| state)
    }

    pub fn of_mut(&mut self, head: &Head) -> Option<&mut T> {
        self.0.as_mut().filter(|(known, _)| *known == head.generation()).map(|(_, state)| state)
    }
}
