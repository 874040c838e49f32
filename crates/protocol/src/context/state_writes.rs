//! Telling a disk that is writing large states from one that is slow.
//!
//! Problem:  a checkpoint, or a new member's first write, has whole states in it, and the records behind it wait. A node
//!           that lost its lanes for that would have to get and write those states again, and so on for ever.
//! Effect:   the controller blames no node that says it is making such a write.
//! Limit:    the write has [`STATE_WRITE_TIME_PER_MIB`], so a hung disk is still found.
//! See:      journal/bug-580.

use sennit_storage::{Lsn, Store};
use sennit_wire::Time;

use crate::timeouts::{MAX_STATE_WRITE_HOLD_DOWN, STATE_WRITE_TIME_PER_MIB};

#[derive(Default)]
pub(crate) struct StateWrites {
    /// When the first that is not yet durable was queued, and where the last ends.
    pending: Option<(Time, Lsn)>,
    excused_until: Time,
}

impl StateWrites {
    /// The store has just been given so many bytes of states.
    pub fn record(&mut self, now: Time, store: &Store, bytes: u64) {
        if let mebibytes @ 1.. = (bytes >> 20) as u32 {
            self.pending = Some((self.pending.map_or(now, |(began, _)| began), store.written()));
            self.excused_until = self.excused_until.max(now) + mebibytes * STATE_WRITE_TIME_PER_MIB;
        }
    }

    pub fn handle_synced(&mut self, now: Time, durable: Lsn) {
        if let Some((began, _)) = self.pending.take_if(|(_, lsn)| *lsn <= durable)
            && self.is_excused(now)
        {
            // The complaints and the delays that it caused are still on their way to the controller.
            self.excused_until = now + (now - began).min(MAX_STATE_WRITE_HOLD_DOWN);
        }
    }

    pub fn is_excused(&self, now: Time) -> bool {
        now < self.excused_until
    }
}
