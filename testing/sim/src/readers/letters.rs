//! Readers of a topic that is raised, trimmed, expired, deleted and made again. Unless one is told that entries are gone, it
//! must get each of them once.

use std::collections::{BTreeMap, BTreeSet};

use sennit::{NewEntry, ReadError, Retain, Start, Topic, Until};
use sennit_wire::{Stamp, TopicId};

use super::{Program, Run};
use crate::Tally;
use crate::rng::{RngExt, ms};

const TOPIC: &str = "letters";

#[derive(Default)]
pub struct Notes {
    acknowledged: BTreeMap<TopicId, BTreeSet<Stamp>>,
    readings: Vec<Reading>,
}

/// What a reader got, with those that went on from its bookmarks, until one was told of a trim or a deletion.
struct Reading {
    topic: TopicId,
    is_from_beginning: bool,
    got: Vec<Stamp>,
}

impl Program {
    pub(super) async fn write_letters(mut self) {
        let session = self.client.session();
        while self.rest(8).await {
            let Ok(topic) = self.client.describe_topic(TOPIC).await else {
                let retain = self.random.pick(&[Retain::For(ms(4000)), Retain::Default, Retain::Forever]);
                self.client.create_topic_with(TOPIC, 1, retain).await.ok();
                continue;
            };
            let letter = NewEntry::new(topic.id().to_string()).key(self.random.u8(..).to_string());
            let stamp = session.append(&topic, letter).await;
            self.books.borrow_mut().letters.acknowledged.entry(topic.id()).or_default().extend(stamp);
            match self.random.u32(..100) {
                0 => _ = self.client.force_delete_topic(TOPIC).await,
                1 => {
                    let Ok(end) = session.read([&topic], Start::End, Until::End).await else { continue };
                    session.trim([&topic], &end.bookmark()).await.ok();
                }
                2..6 => self.raise(TOPIC).await,
                _ => {}
            }
        }
    }

    pub(super) async fn read_letters(mut self) {
        while self.rest(20).await {
            let Ok(topic) = self.client.describe_topic(TOPIC).await else { continue };
            let mut reading =
                Reading { topic: topic.id(), is_from_beginning: !self.random.one_in(3), got: Vec::new() };
            let mut start = if reading.is_from_beginning { Start::Beginning } else { Start::End };
            while !self.random.one_in(6) && self.rest(10).await {
                match self.read_on(&topic, &mut start, &mut reading.got).await {
                    Err(ReadError::Trimmed { .. } | ReadError::Deleted(_)) => break,
                    Err(error) => assert!(error.is_retryable(), "a reader failed for good: {error}"),
                    Ok(()) => {}
                }
            }
            self.books.borrow_mut().letters.readings.push(reading);
        }
    }

    async fn read_on(
        &mut self,
        topic: &Topic,
        start: &mut Start,
        got: &mut Vec<Stamp>,
    ) -> Result<(), ReadError> {
        let mut reader = self.client.session().read([topic], start.clone(), Until::Forever).await?;
        while !self.random.one_in(10) {
            let limit = self.random.usize(1..8);
            let batch = self.cancel_sometimes(reader.next_up_to(limit)).await;
            if matches!(batch, Some(None)) || self.random.one_in(4) {
                reader.resume(self.random.pick(&[Until::End, Until::Forever]));
            }
            for entry in batch.flatten().transpose()?.unwrap_or_default() {
                assert_eq!(entry.data, topic.id().to_string(), "K3: a topic has another's entries");
                got.push(entry.stamp);
            }
            *start = reader.bookmark().to_string().parse().expect("it is a bookmark");
        }
        Ok(())
    }
}

impl Run {
    pub(super) fn judge_letters(&self, tally: &mut Tally) {
        let Notes { acknowledged, readings } = &self.books.borrow().letters;
        for (reading, origin) in
            readings.iter().flat_map(|it| self.world.regions().into_iter().map(move |origin| (it, origin)))
        {
            let got = Vec::from_iter(reading.got.iter().copied().filter(|it| it.origin() == origin));
            assert!(got.is_sorted_by(|one, next| one < next), "a resumed reader went back: {got:?}");
            let (Some(first), Some(last)) = (got.first(), got.last()) else { continue };
            let first = if reading.is_from_beginning { Stamp::ZERO } else { *first };
            let mut due = acknowledged[&reading.topic].range(first..*last).filter(|it| it.origin() == origin);
            assert_eq!(due.find(|it| !got.contains(it)), None, "a resumed reader skipped an entry");
            tally.add_evidence("entries of resumed readers", got.len());
        }
    }
}
