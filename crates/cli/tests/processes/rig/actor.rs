//! A session that writes down everything that it does.

use sennit::{AppendError, Client, ContextError, Entry, Pending, ReadError, Reader, Session, Start, Until};
use sennit_checker::{self as history, Ending, Event, Outcome};
use sennit_wire::{Bookmark, Context, Origin, Shard, Stamp};

use super::patiently;
use super::recorder::{Recorder, digest, id_in, opaque, payload};

pub struct Actor {
    pub session: Session,
    pub entry_bytes: usize,
    /// Whether its entries end in noise, and not text, so that they take their whole size on a disk.
    pub is_incompressible: bool,
    recorder: Recorder,
    number: u64,
    client: u64,
    region: Origin,
}

/// An append that has been submitted.
pub struct Sent {
    pub id: u64,
    pending: Pending,
}

/// A reader's place, and what the history calls it.
#[derive(Clone)]
pub struct Place(pub Bookmark, history::Start);

pub enum Begin {
    Oldest,
    End,
    At(Box<Place>),
}

/// A context, and what the history calls it.
pub struct Handover(pub Context, u64);

impl Actor {
    pub fn new(recorder: &Recorder, client: &Client, client_number: u64, region: Origin) -> Self {
        let (session, recorder, number) = (client.session(), recorder.clone(), recorder.number());
        Self {
            session,
            entry_bytes: 200,
            is_incompressible: false,
            recorder,
            number,
            client: client_number,
            region,
        }
    }

    pub async fn submit(&self, shards: &[u32]) -> Sent {
        let id = self.recorder.number();
        let mut data = payload(id, self.entry_bytes).into_bytes();
        if self.is_incompressible {
            fastrand::Rng::with_seed(id).fill(&mut data[format!("{id} ").len()..]);
        }
        self.recorder.record(Event::AppendBegun {
            id,
            session: self.number,
            client: self.client,
            region: self.region.0,
            shards: shards.iter().map(|shard| u64::from(*shard)).collect(),
            digest: digest(&data),
            keyed: false,
            writer: None,
        });
        let pending = match shards {
            [shard] => self.session.submit(*shard, data).await,
            _ => self.session.submit_atomic(&typed(shards), data).await,
        };
        Sent { id, pending }
    }

    pub async fn settle(&self, Sent { id, pending }: Sent) -> Result<Stamp, AppendError> {
        let result = pending.await;
        let outcome = match &result {
            Ok(stamp) => Outcome::Acknowledged(opaque(*stamp)),
            Err(error) if error.is_definite() => Outcome::Refused,
            Err(_) => Outcome::Unknown,
        };
        self.recorder.record(Event::AppendEnded { id, session: self.number, outcome });
        result
    }

    pub async fn append(&self, shards: &[u32]) -> Result<Stamp, AppendError> {
        self.settle(self.submit(shards).await).await
    }

    /// Pipelines one append to each of these lists of shards.
    pub async fn append_all(&self, lists: &[Vec<u32>]) -> Vec<Result<Stamp, AppendError>> {
        let (mut sent, mut results) = (Vec::new(), Vec::new());
        for shards in lists {
            sent.push(self.submit(shards).await);
        }
        for sent in sent {
            results.push(self.settle(sent).await);
        }
        results
    }

    pub async fn read(&self, shards: &[u32], begin: Begin, until: Until) -> Result<Reading, ReadError> {
        let (recorder, number) = (self.recorder.clone(), self.recorder.number());
        let (start, recorded_start) = match begin {
            Begin::Oldest => (Start::Oldest, history::Start::Oldest),
            Begin::End => (Start::End, history::Start::End),
            Begin::At(place) => (Start::Bookmark(place.0), place.1),
        };
        recorder.record(Event::ReadBegun {
            reader: number,
            session: Some(self.number),
            client: self.client,
            region: self.region.0,
            shards: shards.iter().map(|shard| u64::from(*shard)).collect(),
            start: recorded_start,
            until: if matches!(until, Until::End) { history::Until::End } else { history::Until::Forever },
        });
        let opened = self.session.read(typed(shards), start, until).await;
        let reader = opened.inspect_err(|error| recorder.record(failure(number, error)))?;
        recorder.record(Event::ReadOpened { reader: number });
        Ok(Reading { reader, recorder, number, deliveries: 0, ended: false })
    }

    /// Reads to the end, and returns the stamps and the place reached.
    pub async fn replay(&self, shards: &[u32], begin: Begin) -> Result<(Vec<Stamp>, Begin), ReadError> {
        let mut reading = self.read(shards, begin, Until::End).await?;
        let mut stamps = Vec::new();
        while let Some(entry) = reading.next().await? {
            stamps.push(entry.stamp);
        }
        Ok((stamps, reading.place()))
    }

    pub fn hand_over(&self) -> Handover {
        let context = self.recorder.number();
        self.recorder.record(Event::ContextExported { session: self.number, context });
        Handover(self.session.context(), context)
    }

    pub async fn take_over(&self, Handover(context, number): &Handover) -> Result<(), ContextError> {
        self.session.follow(context).await?;
        self.recorder.record(Event::ContextImported { session: self.number, context: *number });
        Ok(())
    }
}

pub struct Reading {
    reader: Reader,
    recorder: Recorder,
    number: u64,
    deliveries: u64,
    ended: bool,
}

impl Reading {
    pub async fn next(&mut self) -> Result<Option<Entry>, ReadError> {
        let next = self.reader.next().await.transpose();
        self.ended = !matches!(next, Ok(Some(_)));
        self.recorder.record(match &next {
            Ok(Some(entry)) => Event::Delivered {
                reader: self.number,
                id: id_in(&entry.data),
                digest: digest(&entry.data),
                origin: entry.origin().0,
                shards: entry.shards().iter().map(|shard| shard.0).collect(),
                stamp: opaque(entry.stamp),
            },
            Ok(None) => Event::ReadEnded { reader: self.number, ending: Ending::ReachedEnd },
            Err(error) => failure(self.number, error),
        });
        self.deliveries += u64::from(!self.ended);
        next
    }

    /// Reads on until each of these appends has been delivered.
    pub async fn until_given(&mut self, ids: &[u64]) {
        let mut awaited = ids.to_vec();
        while !awaited.is_empty() {
            let entry = patiently("an entry", self.next()).await.unwrap().expect("the read ended too soon");
            awaited.retain(|id| *id != id_in(&entry.data));
        }
    }

    pub fn place(&self) -> Begin {
        let start = history::Start::Bookmark { reader: self.number, deliveries: self.deliveries };
        Begin::At(Box::new(Place(self.reader.bookmark(), start)))
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        if !self.ended {
            self.recorder.record(Event::ReadEnded { reader: self.number, ending: Ending::Abandoned });
        }
    }
}

fn failure(reader: u64, error: &ReadError) -> Event {
    let trimmed = matches!(error, ReadError::Trimmed { .. });
    Event::ReadEnded { reader, ending: if trimmed { Ending::Trimmed } else { Ending::Failed } }
}

fn typed(shards: &[u32]) -> Vec<Shard> {
    shards.iter().copied().map(Shard::from).collect()
}
