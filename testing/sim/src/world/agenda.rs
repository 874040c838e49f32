//! Things to do at set times. Those set for the same time keep their order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use sennit_wire::Time;

pub struct Agenda<T> {
    /// A time, the order of arrival, and a place in `items`.
    queue: BinaryHeap<Reverse<(Time, u32, u32)>>,
    items: Vec<Option<T>>,
    free: Vec<u32>,
    pushed: u32,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { queue: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), pushed: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn push(&mut self, at: Time, item: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() as u32 - 1
        });
        self.items[place as usize] = Some(item);
        self.pushed += 1;
        self.queue.push(Reverse((at, self.pushed, place)));
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.queue.retain(|Reverse((.., place))| {
            let is_dropped = self.items[*place as usize].take_if(|item| !keep(item)).is_some();
            self.free.extend(is_dropped.then_some(*place));
            !is_dropped
        });
    }

    pub fn next_at(&self) -> Time {
        self.queue.peek().map_or(Time::NEVER, |Reverse((at, ..))| *at)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<T> {
        if self.next_at() > now {
            return None;
        }
        let Reverse((.., place)) = self.queue.pop()?;
        self.free.push(place);
        self.items[place as usize].take()
    }
}
