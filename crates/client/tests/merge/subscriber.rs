//! A node's side of a subscription, served from the model. It goes a random way in each stream, and ends some.

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::*;

use crate::world::World;

#[derive(Default)]
pub struct Subscriber {
    id: u64,
    applied: u64,
    updates: u64,
    is_owed: bool,
    watches_until: Time,
    admissions_through: Epoch,
    feeds: BTreeMap<Stream, Feed>,
}

#[derive(Default)]
struct Feed {
    wanted: FanOut<()>,
    /// How many records have been covered, and how many of those an update has told of.
    covered: usize,
    reported: Option<usize>,
    fragments: Vec<Bytes>,
}

impl Subscriber {
    pub fn receive(
        &mut self,
        world: &World,
        here: Origin,
        now: Time,
        request: Subscribe,
    ) -> Option<Response> {
        if request.id > self.id {
            *self = Self { id: request.id, ..Self::default() };
        }
        if request.id < self.id || request.serial <= self.applied {
            return None;
        } else if request.serial > self.applied + 1 {
            return Some(Response::Unsubscribed { id: self.id });
        }
        self.applied = request.serial;
        self.is_owed |= request.watch_ms > 0 || !request.changes.is_empty();
        self.watches_until = self.watches_until.max(Time(now.0 + u64::from(request.watch_ms) * 1_000_000));
        for (stream, change) in request.changes {
            match change {
                SubscriptionChange::Add(selection) => {
                    let covered =
                        world.records(here, stream).len().saturating_sub(request.serial as usize % 3);
                    let feed = self.feeds.entry(stream).or_insert(Feed { covered, ..Feed::default() });
                    feed.wanted.add((), &selection);
                    feed.reported = None;
                }
                SubscriptionChange::Remove(selection) => {
                    self.feeds.entry(stream).and_modify(|feed| drop(feed.wanted.remove((), &selection)));
                }
                SubscriptionChange::End => drop(self.feeds.remove(&stream)),
            }
        }
        None
    }

    pub fn serve(&mut self, world: &mut World, here: Origin, now: Time, loss: u8) -> Option<Response> {
        let mut ended = Vec::new();
        for (stream, feed) in &mut self.feeds {
            let (step, is_unlucky) = (world.random.usize(..6), world.random.u16(..1000) < loss.into());
            if is_unlucky || world.site(here).trimmed.get(stream) > Some(&feed.covered) {
                ended.push(*stream);
            }
            for record in world.records(here, *stream).iter().skip(feed.covered).take(step) {
                let wanted = record.chunks().filter(|chunk| feed.wanted.wants((), chunk.shard));
                feed.fragments.extend(wanted.map(|chunk| Bytes::copy_from_slice(chunk.bytes)));
                feed.covered += 1;
            }
        }
        self.feeds.retain(|stream, _| !ended.contains(stream));
        let admissions = admissions(world, here);
        let has_grown = admissions.through > self.admissions_through
            || self.feeds.values().any(|feed| feed.reported != Some(feed.covered));
        let has_entries = self.feeds.values().any(|feed| !feed.fragments.is_empty());
        if !(self.is_owed || has_entries || !ended.is_empty() || has_grown && now < self.watches_until) {
            return None;
        }
        let mut update = Update {
            id: self.id,
            number: self.updates + 1,
            applied: self.applied,
            ended,
            sent_through: *admissions.deps(),
            admissions: Some(admissions.tail(self.admissions_through, 3)),
            ..Update::default()
        };
        let header = |stream: Stream, covered: usize| {
            world.records(here, stream)[..covered].last().map(Record::header).cloned().unwrap_or_default()
        };
        let local = self.feeds.iter().filter(|(stream, _)| stream.origin == here);
        let newest =
            local.map(|(stream, feed)| (header(*stream, feed.covered).stream_state.clock, *stream)).max();
        for (&stream, feed) in &mut self.feeds {
            let before =
                feed.reported.replace(feed.covered).map(|covered| header(stream, covered).stream_state);
            let Header { stream_state: through, mut open_reservations, .. } = header(stream, feed.covered);
            open_reservations.retain(|it| feed.wanted.wants((), it.shard));
            let is_behind = stream.origin != here && through.closed < update.sent_through[stream.origin];
            update.behind.extend(is_behind.then_some(stream));
            let is_quiet = feed.fragments.is_empty()
                && open_reservations.is_empty()
                && before.is_some_and(|it| it.position.generation == through.position.generation);
            if !is_quiet || is_behind || newest == Some((through.clock, stream)) {
                let fragments = feed.fragments.drain(..).map(Into::into).collect();
                update.streams.push(StreamUpdate {
                    stream,
                    through,
                    open_reservations,
                    fragments,
                    ..StreamUpdate::default()
                });
            } else if stream.origin == here {
                update.quiet.push(QuietLane {
                    lane: stream.lane,
                    index: through.position.index,
                    clock: through.clock,
                });
            }
        }
        (self.updates, self.is_owed, self.admissions_through) = (update.number, false, admissions.through);
        Some(Response::Update(Box::new(update)))
    }
}

/// The last few.
fn admissions(world: &World, here: Origin) -> Admissions {
    let mut list =
        Vec::from_iter(world.site(here).epochs.iter().rev().take(8).map(|(epoch, deps)| (*epoch, *deps)));
    let through = list[0].0;
    list.reverse();
    list.dedup_by_key(|(_, deps)| *deps);
    Admissions { after: list.remove(0), through, list }
}
