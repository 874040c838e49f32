//! All that one region tells its clients, and how that is held against the model.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;

use fastrand::Rng;
use sennit::{Entry, Offsets, ReadError, Session, Start, Topic};
use sennit_wire::Origin;

use super::model::{Definition, Model};
use super::work::{INVOICES, NAMES, ORDERS, note_of, read};

pub struct Survey {
    pub region: Origin,
    topics: BTreeMap<String, Contents>,
}

struct Contents {
    topic: Topic,
    entries: Vec<Entry>,
    offsets: Offsets,
    /// Where their numbering begins.
    base: u64,
    /// The offsets of a few entries, by their places in `entries`. One before the first offset need not have any.
    samples: BTreeMap<usize, Option<u64>>,
}

impl Survey {
    pub async fn take(session: &Session, start: Start, mut random: Rng) -> Result<Self, Box<dyn Error>> {
        let mut topics = BTreeMap::new();
        for topic in session.client().topics().await?.into_iter().filter(|it| !it.name().starts_with('_')) {
            let ((entries, _), mut samples) =
                (read(session, &topic, start.clone(), usize::MAX).await?, BTreeMap::new());
            for place in random.choice(0..entries.len()).into_iter().flat_map(|any| [0, any]) {
                let offset = match session.offset_of([&topic], entries[place].stamp).await {
                    Err(ReadError::Trimmed { .. }) => None,
                    outcome => outcome?,
                };
                samples.insert(place, offset);
            }
            let (offsets, base) = (session.offsets([&topic]).await?, session.base_offset([&topic]).await?);
            topics.insert(topic.name().into(), Contents { topic, entries, offsets, base, samples });
        }
        Ok(Self { region: session.client().origin(), topics })
    }

    fn noted(&self) -> impl Iterator<Item = &Contents> {
        NAMES.iter().filter_map(|name| self.topics.get(*name))
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.noted().flat_map(|it| &it.entries)
    }

    pub fn definition(&self, name: &str) -> Option<Definition> {
        self.topics.get(name).map(|it| Definition::of(&it.topic))
    }

    pub fn judge(&self, model: &mut Model) {
        for name in NAMES {
            let (found, expected) = (self.definition(name), model.name(name));
            assert!(
                expected.allows(&found),
                "O5: region {} has the wrong {name}: {found:?}, after {:?}",
                self.region,
                expected.versions
            );
        }
        for contents in self.noted() {
            contents.judge_entries(self.region, model);
            contents.judge_offsets(self.region, model);
        }
    }

    pub fn judge_invoices(&self) {
        let invoices =
            self.topics[INVOICES].entries.iter().map(|it| str::from_utf8(&it.data).expect("it is text"));
        let mut counts =
            BTreeMap::from_iter(self.topics[ORDERS].entries.iter().map(|it| (it.stamp.to_string(), 0)));
        for order in invoices.flat_map(|invoice| invoice.split(' ')) {
            *counts
                .get_mut(order)
                .unwrap_or_else(|| panic!("the group billed {order}, which is no order")) += 1;
        }
        counts.retain(|_, count| *count != 1);
        assert!(counts.is_empty(), "the group did not bill each order once: {counts:?}");
    }
}

impl Contents {
    fn judge_entries(&self, region: Origin, model: &Model) {
        let (name, mut found) = (self.topic.name(), BTreeSet::from_iter(self.entries.iter().map(note_of)));
        assert_eq!(found.len(), self.entries.len(), "{name} has an entry twice in region {region}");
        for (note, written) in &model.entries {
            let Some(gone) = written.topics.get(&self.topic.id()) else { continue };
            if found.remove(note) {
                assert!(
                    !gone.surely.contains(&region),
                    "O5: a trimmed entry of {name} is back in region {region}: {written:?}"
                );
            } else {
                let is_owed = written.stamp.is_some() && !gone.perhaps.contains(&region);
                assert!(!is_owed, "{name} has lost an entry in region {region}: {written:?}");
            }
        }
        assert!(found.is_empty(), "K3: {name} has another topic's entries in region {region}: {found:?}");
    }

    fn judge_offsets(&self, region: Origin, model: &mut Model) {
        let (name, id, end) = (self.topic.name(), self.topic.id(), self.offsets.end);
        let written = || model.entries.values().filter(|it| it.topics.contains_key(&id));
        let expected = written().filter(|it| it.stamp.is_some()).count() as u64..=written().count() as u64;
        assert!(
            expected.contains(&(end - self.base)),
            "{name} ends at offset {end} in region {region}, and not {expected:?} after {}",
            self.base
        );
        for (place, entry) in self.entries.iter().enumerate() {
            let counted =
                end.checked_sub((self.entries.len() - place) as u64).filter(|it| *it >= self.offsets.first);
            let (given, stamp) = (self.samples.get(&place).copied().unwrap_or(counted), entry.stamp);
            assert!(
                counted.is_none() || given == counted,
                "{stamp} of {name} has offset {given:?} in region {region}, and not {counted:?}"
            );
            if let Some(offset) = given {
                let count = offset - self.base;
                let first = *model.offsets.entry((region, id, note_of(entry))).or_insert(count);
                assert!(
                    first == count,
                    "{stamp} of {name} has moved from place {first} to {count} in region {region}"
                );
                let named = *model.named_by_offset.entry((name.into(), offset)).or_insert(stamp);
                assert!(named == stamp, "N4: offset {offset} of {name} names {named} and {stamp}");
            }
        }
    }
}
