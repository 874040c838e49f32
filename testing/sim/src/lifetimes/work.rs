//! What the applications do. Each task tells the model what it asked for, and what it was told.

use std::cell::RefCell;
use std::rc::Rc;

use fastrand::Rng;
use sennit::{
    Bookmark, Entry, GroupError, NewEntry, ReadError, Retain, Session, Start, Topic, TopicError, Undecided,
    Until,
};
use sennit_checker::marks::mark;
use sennit_wire::{Origin, Stamp, Time};

use super::model::{Definition, Markers, Model, Note, Trim};
use crate::restores::write_invoices;
use crate::rng::{RngExt, ms};

/// The group and the named writers use the first, which is never trimmed, shortened or deleted.
pub const NAMES: [&str; 5] = [ORDERS, "clicks", "drafts", "jobs", "ledger"];
pub const ORDERS: &str = "orders";
pub const INVOICES: &str = "invoices";

pub struct Task {
    pub session: Session,
    pub random: Rng,
    pub model: Rc<RefCell<Model>>,
    pub began: Time,
}

impl Task {
    pub async fn run(mut self) {
        let name = self.random.pick(&NAMES);
        match self.random.u32(..20) {
            0 => self.change_topic(name).await,
            1 if name != ORDERS => self.trim(name).await,
            2 => self.write_by_name().await,
            3..6 => {
                let names = self.random.choose_multiple(NAMES, 2);
                self.append(&names).await
            }
            _ => self.append(&[name]).await,
        };
    }

    fn region(&self) -> Origin {
        self.session.client().origin()
    }

    pub async fn mark(&mut self) -> Option<Stamp> {
        self.session.append(self.random.u32(..self.session.client().cluster().shards), "marker").await.ok()
    }

    async fn look_up(&self, name: &'static str) -> Option<Topic> {
        let known = self.model.borrow_mut().name(name).known.get(&self.region()).copied().unwrap_or(0);
        let topic = match self.session.client().describe_topic(name).await {
            Ok(topic) => Some(topic),
            Err(TopicError::Unknown(_) | TopicError::BeingDeleted(_)) => None,
            Err(_) => return None,
        };
        let (found, model) = (topic.as_ref().map(Definition::of), self.model.borrow());
        let allowed = Vec::from_iter(model.names[name].versions.all().skip(known));
        assert!(
            Definition::is_among(&found, &allowed),
            "K5: region {} gave a stale answer for {name}: {found:?}, and none of {allowed:?}",
            self.region()
        );
        topic
    }

    async fn append(&mut self, names: &[&'static str]) -> Option<()> {
        let mut topics = Vec::new();
        for name in names {
            topics.push(self.look_up(name).await?);
        }
        let note = self.model.borrow_mut().add_entry(self.began, &topics);
        let entry = NewEntry::new(note.to_string()).key(self.random.u8(..16).to_string());
        // Half are large enough to be compressed.
        let entry = if note.is_multiple_of(2) { entry.header("padding", " ".repeat(500)) } else { entry };
        let entry = if self.model.borrow().erases { entry.header("mark", mark(note)) } else { entry };
        let outcome = match &topics[..] {
            [topic] => self.session.append(topic, entry).await,
            topics => self.session.append_atomic(topics, entry).await,
        };
        match outcome {
            Ok(stamp) => self.model.borrow_mut().learn_stamp(note, stamp),
            Err(error) if error.is_definite() => drop(self.model.borrow_mut().entries.remove(&note)),
            Err(_) => {}
        }
        Some(())
    }

    async fn write_by_name(&mut self) -> Option<()> {
        let (name, orders) =
            (format!("{}-{}", self.region(), self.random.u8(..3)), [self.look_up(ORDERS).await?]);
        let set_busy = |is_busy| {
            std::mem::replace(
                &mut self.model.borrow_mut().writers.entry(name.clone()).or_default().is_busy,
                is_busy,
            )
        };
        if set_busy(true) {
            return None;
        }
        let writer = self.session.client().writer(&name).await.ok()?;
        for _ in 0..self.random.u8(1..4) {
            let note = self.model.borrow_mut().add_entry(self.began, &orders);
            self.model.borrow_mut().writers.get_mut(&name)?.notes.push(note);
            let number = self.model.borrow().writers[&name].notes.len() as u64;
            if writer.was_committed(number, [orders[0].key(&name)]) == Err(Undecided::OtherRegion) {
                self.model.borrow_mut().writers.get_mut(&name)?.unowned.insert(note);
            }
            let stamp = writer
                .append(number, &orders, NewEntry::new(note.to_string()).key(name.clone()))
                .await
                .ok()?;
            self.model.borrow_mut().learn_stamp(note, stamp);
        }
        set_busy(false);
        Some(())
    }

    async fn trim(&mut self, name: &'static str) -> Option<()> {
        let topic = self.look_up(name).await?;
        let (entries, bookmark) =
            read(&self.session, &topic, Start::Remains, self.random.usize(1..30)).await.ok()?;
        entries.iter().for_each(|entry| self.model.borrow_mut().learn_stamp(note_of(entry), entry.stamp));
        // Another region's bookmark can keep an entry that comes before trimmed ones here, which puts a hold on those.
        let own = (Vec::from_iter(entries.iter().map(note_of)), bookmark);
        let other = self.model.borrow_mut().bookmarks.insert(topic.id(), own.clone());
        let (notes, bookmark) = other.filter(|_| self.random.bool()).unwrap_or(own);
        self.session.follow(&bookmark.context()).await.ok()?;

        let markers = Markers { before: self.mark().await?, after: None };
        let index = self.model.borrow().trims.len();
        let mut place = bookmark.lowest_place();
        bookmark.parts().iter().for_each(|part| place.merge(&part.place()));
        trace!("{name} is trimmed to {place:?}, after {}", markers.before);
        let is_erasure = self.draws_erasure();
        self.model.borrow_mut().trims.push(Trim { markers, topic: topic.id(), notes, place, is_erasure });
        match is_erasure {
            true => self.session.erase([&topic], &bookmark).await.ok()?,
            false => self.session.trim([&topic], &bookmark).await.ok()?,
        }
        let after = self.mark().await;
        self.model.borrow_mut().trims[index].markers.after = after;
        Some(())
    }

    fn draws_erasure(&mut self) -> bool {
        self.model.borrow().erases && self.random.bool()
    }

    /// Each erasure has the bucket purged of all the earlier ones too.
    pub async fn erase_a_scrap(&mut self) {
        self.session.append(0, "scrap").await.expect("the cluster is healthy");
        let end =
            self.session.read([0], Start::End, Until::End).await.expect("the cluster is healthy").bookmark();
        self.session.erase([0], &end).await.expect("the cluster is healthy");
    }

    pub async fn change_topic(&mut self, name: &'static str) -> Option<()> {
        if std::mem::replace(&mut self.model.borrow_mut().name(name).is_busy, true) {
            return None;
        }
        let context = self.model.borrow().names[name].context.clone();
        if let Some(context) = context {
            self.session.follow(&context).await.ok()?;
        }
        let old = self.model.borrow().names[name].versions.newest().clone();
        let (new, before) = (self.draw_change(name, old.clone()), self.mark().await?);
        trace!("{name} becomes {new:?}, after {before}");
        self.model
            .borrow_mut()
            .name(name)
            .versions
            .changes
            .push((Markers { before, after: None }, new.clone()));
        let erased = old.as_ref().and_then(|it| it.id).filter(|_| new.is_none() && self.draws_erasure());
        self.model.borrow_mut().name(name).may_be_erased.extend(erased);
        let client = self.session.client();
        let outcome = match (old, new) {
            _ if erased.is_some() => client.erase_topic(name).await.map(|()| None),
            (_, None) => client.force_delete_topic(name).await.map(|()| None),
            (None, Some(new)) => client.create_topic_with(name, new.shards, new.retain).await.map(Some),
            (Some(old), Some(new)) if old.shards != new.shards => {
                client.resize_topic(name, new.shards).await.map(Some)
            }
            (Some(old), Some(new)) if old.label != new.label => {
                client.alter_configs(name, [("label".into(), new.label)].into()).await.map(Some)
            }
            (_, Some(new)) => match client.set_retention(name, new.retain).await {
                // It has taken effect in this region.
                Err(TopicError::RetentionUnheard(_)) => Ok(None),
                outcome => outcome.map(Some),
            },
        };
        match outcome {
            Err(TopicError::BeingDeleted(_)) => {
                drop(self.model.borrow_mut().name(name).versions.changes.pop())
            }
            Err(_) => return None,
            Ok(topic) => {
                if let Some(new) = &mut self.model.borrow_mut().name(name).versions.changes.last_mut()?.1 {
                    new.id = new.id.or(topic.map(|it| it.id()));
                }
                let after = self.mark().await?;
                let mut model = self.model.borrow_mut();
                model.erased_topics.extend(erased.map(|topic| (topic, after)));
                let name = model.name(name);
                name.versions.changes.last_mut()?.0.after = Some(after);
                name.known.insert(self.region(), name.versions.replaced());
                name.context = Some(self.session.context());
            }
        }
        self.model.borrow_mut().name(name).is_busy = false;
        Some(())
    }

    fn draw_change(&mut self, name: &str, old: Option<Definition>) -> Option<Definition> {
        let retentions = [
            Retain::Forever,
            Retain::Forever,
            Retain::Default,
            Retain::For(ms(1000)),
            Retain::For(ms(20_000)),
        ];
        let retain = if name == ORDERS { Retain::Forever } else { self.random.pick(&retentions) };
        let Some(old) = old else {
            return Some(Definition { id: None, shards: self.random.u32(1..4), retain, label: None });
        };
        match self.random.u32(..6) {
            0 if name != ORDERS => None,
            1 if old.shards < 12 => Some(Definition { shards: 2 * old.shards, ..old }),
            2 => Some(Definition { label: Some(self.random.u32(..).to_string()), ..old }),
            _ => Some(Definition { retain, ..old }),
        }
    }
}

/// A member of the group, which writes an invoice for each batch of orders.
pub async fn bill(session: &Session, until: Until) -> Result<(), GroupError> {
    let client = session.client();
    write_invoices(session, &client.topic(INVOICES).await?, &client.topic(ORDERS).await?, until).await
}

/// The first entries from the start, and the place after them.
pub async fn read(
    session: &Session,
    topic: &Topic,
    start: Start,
    most: usize,
) -> Result<(Vec<Entry>, Bookmark), ReadError> {
    let (mut reader, mut entries) = (session.read([topic], start, Until::End).await?, Vec::new());
    while entries.len() < most
        && let Some(entry) = reader.next().await
    {
        entries.push(entry?);
    }
    Ok((entries, reader.bookmark()))
}

pub fn note_of(entry: &Entry) -> Note {
    String::from_utf8_lossy(&entry.data).parse().expect("an entry holds its note")
}
