//! Writes small histories by hand. Each event comes a millisecond after the last.

use std::collections::BTreeMap;

use sennit_checker::*;

pub const EAST: Region = 0;
pub const CENTRAL: Region = 1;
pub const FAR: Region = 2;

pub struct Script {
    pub header: Header,
    pub events: Vec<(Time, Event)>,
    now: Time,
    places: BTreeMap<u64, (Region, Shards)>,
    readers: u64,
}

impl Script {
    pub fn new() -> Self {
        let header = Header::new(["east", "central", "far"]);
        Self { header, events: Vec::new(), now: 0, places: BTreeMap::new(), readers: 0 }
    }

    pub fn mark(&mut self, event: Event) -> &mut Self {
        self.wait_ms(1);
        self.events.push((self.now, event));
        self
    }

    pub fn wait_ms(&mut self, ms: u64) -> &mut Self {
        self.now += ms * 1_000_000;
        self
    }

    /// Begins an append from a session and a client of its own, which share its number.
    pub fn begin(&mut self, id: u64, region: Region, shards: &[u64]) -> &mut Self {
        let shards = Shards::from_slice(shards);
        self.places.insert(id, (region, shards.clone()));
        let (session, client, digest) = (id, id, id);
        self.mark(Event::AppendBegun {
            id,
            session,
            client,
            region,
            shards,
            digest,
            keyed: false,
            writer: None,
        })
    }

    /// Gives the last event to another session.
    pub fn by(&mut self, other: u64) -> &mut Self {
        match self.last() {
            Event::AppendBegun { session, .. } | Event::AppendEnded { session, .. } => *session = other,
            event => panic!("{event:?} has no session"),
        }
        self
    }

    pub fn keyed(&mut self) -> &mut Self {
        let Event::AppendBegun { keyed, .. } = self.last() else { panic!("only an append has a key") };
        *keyed = true;
        self
    }

    pub fn as_incarnation(&mut self, incarnation: u64) -> &mut Self {
        let Event::AppendBegun { writer, .. } = self.last() else { panic!("only an append has a writer") };
        *writer = Some(Writer { name: 1, incarnation });
        self
    }

    pub fn open_writer(&mut self, incarnation: u64) -> &mut Self {
        self.mark(Event::WriterOpened { region: EAST, writer: Writer { name: 1, incarnation } })
    }

    pub fn end(&mut self, id: u64, outcome: Outcome) -> &mut Self {
        self.mark(Event::AppendEnded { id, session: id, outcome })
    }

    pub fn acknowledge(&mut self, id: u64) -> &mut Self {
        self.end(id, Outcome::Acknowledged(Stamp(id.into())))
    }

    pub fn append(&mut self, id: u64, region: Region, shards: &[u64]) -> &mut Self {
        self.begin(id, region, shards).acknowledge(id)
    }

    /// Begins a reader. They are numbered from 101, and each has a session of the same number.
    pub fn reader(&mut self, region: Region, shards: &[u64], start: Start, until: Until) -> &mut Self {
        self.readers += 1;
        let (reader, shards) = (100 + self.readers, Shards::from_slice(shards));
        self.mark(Event::ReadBegun {
            reader,
            session: Some(reader),
            client: reader,
            region,
            shards,
            start,
            until,
        })
    }

    /// Delivers entries to the newest reader.
    pub fn gets(&mut self, ids: &[u64]) -> &mut Self {
        for &id in ids {
            let (reader, (origin, shards)) = (100 + self.readers, self.places[&id].clone());
            self.mark(Event::Delivered { reader, id, digest: id, origin, shards, stamp: Stamp(id.into()) });
        }
        self
    }

    pub fn stop(&mut self, ending: Ending) -> &mut Self {
        self.mark(Event::ReadEnded { reader: 100 + self.readers, ending })
    }

    /// A read from the oldest entry that reaches the end.
    pub fn replay(&mut self, region: Region, shards: &[u64], ids: &[u64]) -> &mut Self {
        self.reader(region, shards, Start::Oldest, Until::End).gets(ids).stop(Ending::ReachedEnd)
    }

    pub fn follow(&mut self, region: Region, shards: &[u64], ids: &[u64]) -> &mut Self {
        self.reader(region, shards, Start::Oldest, Until::Forever).gets(ids)
    }

    pub fn tail(&mut self, region: Region, shards: &[u64]) -> &mut Self {
        self.reader(region, shards, Start::End, Until::Forever)
    }

    /// Resumes the newest reader's bookmark.
    pub fn resume(&mut self, region: Region, shards: &[u64], deliveries: u64) -> &mut Self {
        self.reader(
            region,
            shards,
            Start::Bookmark { reader: 100 + self.readers, deliveries },
            Until::Forever,
        )
    }

    pub fn last(&mut self) -> &mut Event {
        &mut self.events.last_mut().unwrap().1
    }

    pub fn report(&self) -> Report {
        check(&self.header, &self.events)
    }

    #[track_caller]
    pub fn passes(&self) -> Report {
        let report = self.report();
        assert!(report.is_clean(), "{report}");
        report
    }

    /// Asserts that this promise is broken and no other, and returns the first story.
    #[track_caller]
    pub fn breaks(&self, promise: Promise) -> String {
        let report = self.report();
        let is_alone = report.violations.iter().all(|violation| violation.promise == promise);
        assert!(report.is_broken(promise) && is_alone, "expected only {promise:?} in\n{report}");
        println!("{}", report.violations[0]);
        report.violations[0].story.clone()
    }
}
