//! The index of one name's snapshots, which is shard 0 of its topic.
//!
//! Each record holds the whole index as its writer knew it, and the place that the writer had read to. So a lookup
//! reads the last record and what that writer had not seen, however many came before.
//!
//! A token that may save can append anything here. The index keeps at most one manifest and one floor for each region that exists,
//! and [`Framed`] bounds each of those.

use std::collections::BTreeMap;
use std::time::SystemTime;

use bytes::Bytes;
use ring::digest::SHA256_OUTPUT_LEN;
use sennit_wire::{
    Bookmark, Decoder, Encoder, MAX_ORIGINS, Malformed, Origin, Shard, SignedPositions, Stamp, Wire,
};

use crate::machine::Framed;
use crate::machine::Passing;
use crate::{AppendError, Conditions, Entry, ReadError, Session, Start, Until};

/// How far back a replica looks for a trim to finish.
const RECENT_RECORDS: u64 = 64;

/// A snapshot's bookmark keeps its signed positions, so that it has the text that it was saved with, unless they are
/// more than this. The record of the index names them all as its causes anyway (C10).
const MAX_SIGNED_POSITIONS: usize = 256;

/// What is known of a snapshot once all of its chunks are durable.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Manifest {
    /// Its first chunk's. Those of one region rise.
    pub stamp: Stamp,
    /// Each chunk begins with this, since the chunks of a region's writers are interleaved.
    pub writer: u64,
    pub bytes: u64,
    pub sha256: Bytes,
    pub time_ms: u64,
    pub bookmark: Framed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct IndexRecord {
    as_of: Framed,
    manifests: Vec<Manifest>,
    floors: Vec<(Origin, Framed)>,
}

impl Wire for IndexRecord {
    fn encode(&self, out: &mut Encoder) {
        self.as_of.encode(out);
        self.manifests.encode(out);
        self.floors.encode(out);
        if self.manifests.iter().all(|it| it.bookmark.0.signed.is_empty()) {
            return;
        }
        for Manifest { bookmark: Framed(Bookmark { signed, .. }), .. } in &self.manifests {
            match signed.iter().count() {
                ..=MAX_SIGNED_POSITIONS => signed.encode(out),
                _ => SignedPositions::default().encode(out),
            }
        }
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let as_of = Framed::decode(input)?;
        let mut manifests: Vec<Manifest> = input.list_of_at_most(MAX_ORIGINS)?;
        let floors = input.list_of_at_most(MAX_ORIGINS)?;
        // A record with no signed positions ends here, as all did before 0.5.
        if input.remaining() > 0 {
            for manifest in &mut manifests {
                manifest.bookmark.0.signed = SignedPositions::decode(input)?;
            }
        }
        Ok(Self { as_of, manifests, floors })
    }
}

#[derive(Clone)]
pub struct SnapshotIndex {
    shard: Shard,
    as_of: Bookmark,
    /// The last snapshot that each region saved.
    pub manifests: BTreeMap<Origin, Manifest>,
    /// The place that each region may have trimmed to.
    pub floors: BTreeMap<Origin, Bookmark>,
    /// The record that first had each of those.
    floor_records: BTreeMap<Origin, Stamp>,
    /// How far this region has trimmed behind each floor. It is looked up only if [one is uncovered](Self::has_uncovered_floor).
    pub trimmed: Vec<Bookmark>,
}

impl SnapshotIndex {
    /// Has all that was acknowledged in the region before this began, and is not lost.
    pub async fn load(session: &Session, shard: Shard) -> Result<Self, ReadError> {
        match Self::load_from_last(session, shard).await {
            Err(ReadError::Damaged { .. }) => {
                let (entries, reader) = session.salvage(shard, None, Passing::AnyLoss).await?;
                let mut index = Self::new(shard, reader.bookmark());
                entries.into_iter().for_each(|entry| index.apply(session, entry));
                Ok(index)
            }
            outcome => outcome,
        }
    }

    fn apply(&mut self, session: &Session, entry: Entry) {
        let origins = session.client().shared().state.lock().machine.origins();
        if let Ok(record) = IndexRecord::from_bytes(entry.data) {
            self.merge(record, entry.stamp, origins);
        }
    }

    async fn load_from_last(session: &Session, shard: Shard) -> Result<Self, ReadError> {
        let mut reader = session.read([shard], Start::Last(1), Until::End).await?;
        let last = reader.next().await.transpose()?.map(|entry| IndexRecord::from_bytes(entry.data));
        let start =
            last.and_then(Result::ok).map_or(Start::Beginning, |record| Start::Bookmark(record.as_of.0));
        reader = session.read([shard], start, Until::End).await?;
        let mut index = Self::new(shard, reader.bookmark());
        while let Some(entry) = reader.next().await.transpose()? {
            index.apply(session, entry);
        }
        Ok(Self { as_of: reader.bookmark(), ..index })
    }

    /// Of the last few records, the first that raised this region's floor and is no older than the client's timeout.
    /// Returns it, its time, and the floor before it.
    pub async fn recent_raise(
        &self,
        session: &Session,
    ) -> Result<Option<(Stamp, SystemTime, Bookmark)>, ReadError> {
        let (here, shared) = (session.client().origin(), session.client().shared());
        let (now, timeout) = (shared.wall_clock(), shared.state.lock().machine.timeout());
        let mut reader = session.read([self.shard], Start::Last(RECENT_RECORDS), Until::End).await?;
        let mut index = Self::new(self.shard, reader.bookmark());
        while let Some(entry) = reader.next().await.transpose()? {
            let (earlier, origins) =
                (index.floors.get(&here).cloned(), shared.state.lock().machine.origins());
            let time = entry.time();
            let age = now.duration_since(time).unwrap_or_else(|ahead| ahead.duration());
            IndexRecord::from_bytes(entry.data)
                .into_iter()
                .for_each(|record| index.merge(record, entry.stamp, origins));
            if let Some(earlier) = earlier.filter(|earlier| *earlier != index.floors[&here])
                && entry.stamp.origin() == here
                && age <= timeout
            {
                return Ok(Some((entry.stamp, time, earlier)));
            }
        }
        Ok(None)
    }

    fn new(shard: Shard, as_of: Bookmark) -> Self {
        Self {
            shard,
            as_of,
            manifests: BTreeMap::new(),
            floors: BTreeMap::new(),
            floor_records: BTreeMap::new(),
            trimmed: Vec::new(),
        }
    }

    /// By S1 and S2, each region's manifests and floors only rise, so the order of records does not matter.
    /// But a region may replace a forged floor of its own that it has read.
    fn merge(&mut self, record: IndexRecord, stamp: Stamp, origins: u8) {
        let is_sound = |it: &Manifest| it.stamp.origin().0 < origins && it.sha256.len() == SHA256_OUTPUT_LEN;
        for manifest in record.manifests.into_iter().filter(is_sound) {
            if self.manifests.get(&manifest.stamp.origin()).is_none_or(|known| known.stamp < manifest.stamp) {
                self.manifests.insert(manifest.stamp.origin(), manifest);
            }
        }
        for (origin, Framed(floor)) in record.floors.into_iter().filter(|(origin, _)| origin.0 < origins) {
            let is_read = |known: &Stamp| record.as_of.0.place_on(self.shard, known.origin()) >= Some(*known);
            let replaces = origin == stamp.origin() && self.floor_records.get(&origin).is_some_and(is_read);
            if self
                .floors
                .get(&origin)
                .is_none_or(|known| floor != *known && (replaces || floor.covers(known)))
            {
                self.floor_records.insert(origin, stamp);
                self.floors.insert(origin, floor);
            }
        }
    }

    /// Of those that cover the region's floor, one that no other goes beyond: its own, or else the last begun.
    ///
    /// But a restored region has the trims of the one whose bucket was read, and not its own. A region that joins has
    /// those of its source. So first of all it is one that covers what is trimmed in fact (S4).
    pub fn newest(&self, here: Origin) -> Option<&Manifest> {
        let all = || self.manifests.values();
        let is_surpassed =
            |it: &Bookmark| all().any(|other| other.bookmark.0.covers(it) && !it.covers(&other.bookmark.0));
        let covers_trims = |it: &Manifest| self.trimmed.iter().all(|place| it.bookmark.0.covers(place));
        all()
            .filter(|it| self.covers_floor(here, it) || (!self.trimmed.is_empty() && covers_trims(it)))
            .filter(|it| !is_surpassed(&it.bookmark.0))
            .max_by_key(|it| {
                (covers_trims(it), self.covers_floor(here, it), it.stamp.origin() == here, it.stamp)
            })
    }

    pub fn covers_floor(&self, here: Origin, manifest: &Manifest) -> bool {
        self.floors.get(&here).is_none_or(|floor| manifest.bookmark.0.covers(floor))
    }

    /// By S2, only a forged floor is covered by no snapshot.
    pub fn is_forged(&self, floor: &Bookmark) -> bool {
        !self.manifests.values().any(|it| it.bookmark.0.covers(floor))
    }

    /// Whether some region may have trimmed what the newest lacks, as after a split. That is seldom so.
    /// If no snapshot covers the region's own floor, that was forged (BUG-1083).
    pub fn has_uncovered_floor(&self, here: Origin) -> bool {
        let Some(newest) = self.newest(here) else { return !self.manifests.is_empty() };
        self.floors.values().any(|floor| !newest.bookmark.0.covers(floor))
    }

    /// Appends the index, unless this region has appended one with this tag since it was loaded.
    pub async fn append(&self, session: &Session, tag: &str) -> Result<Stamp, AppendError> {
        let conditions = Conditions::new().tag(tag).unless_changed(&self.as_of);
        session.append_if([self.shard], self.record().to_bytes(), &conditions).await
    }

    fn record(&self) -> IndexRecord {
        IndexRecord {
            as_of: Framed(self.as_of.clone()),
            manifests: self.manifests.values().cloned().collect(),
            floors: self.floors.iter().map(|(origin, floor)| (*origin, Framed(floor.clone()))).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{BookmarkPart, ClusterId, Epoch, Lane};

    use super::*;

    const EAST: Origin = Origin(0);
    const WEST: Origin = Origin(1);
    const FAR: Origin = Origin(2);

    fn stamp(origin: Origin, epoch: u64) -> Stamp {
        Stamp::new(Epoch(epoch), 1, Lane(0), origin)
    }

    fn place(east: u64, west: u64) -> Bookmark {
        let mut part = BookmarkPart { shards: vec![(Shard(3), Shard(3))], ..BookmarkPart::default() };
        (part.delivered[EAST], part.delivered[WEST]) = (stamp(EAST, east), stamp(WEST, west));
        Bookmark::new(ClusterId(1), part)
    }

    fn index(east: Bookmark, west: Bookmark) -> SnapshotIndex {
        let mut index = SnapshotIndex::new(Shard(0), place(1, 1));
        for (origin, bookmark) in [(EAST, Framed(east)), (WEST, Framed(west))] {
            let (stamp, sha256) = (stamp(origin, 20), Bytes::from_static(b"sum"));
            index
                .manifests
                .insert(origin, Manifest { stamp, writer: 7, bytes: 5, sha256, time_ms: 9, bookmark });
        }
        index
    }

    #[test]
    fn the_newest_covers_the_floor_and_is_surpassed_by_no_other() {
        let chosen =
            |index: &SnapshotIndex| [EAST, WEST, FAR].map(|here| index.newest(here).unwrap().stamp.origin());
        assert_eq!(chosen(&index(place(9, 5), place(5, 5))), [EAST; 3]);
        let mut concurrent = index(place(9, 5), place(5, 9));
        assert_eq!(chosen(&concurrent), [EAST, WEST, WEST]);
        concurrent.floors.extend([(WEST, place(7, 5)), (FAR, place(9, 5))]);
        assert_eq!(chosen(&concurrent), [EAST; 3]);
    }

    #[test]
    fn the_encoding_never_changes() {
        let mut index = index(place(2, 1), place(1, 2));
        index.manifests.remove(&WEST);
        index.floors.insert(FAR, place(1, 1));
        let bytes = index.record().to_bytes();
        assert_eq!(IndexRecord::from_bytes(bytes.clone()), Ok(index.record()));
        assert_eq!(
            format!("{bytes:x}"),
            "0e0101030302018080040181800400011480800407050373756d090e010103030202808004018180040001020e0101030302018080040181800400"
        );
    }
}
