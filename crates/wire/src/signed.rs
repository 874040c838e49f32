//! Nodes' signatures on committed records, which clients carry from a cause to its effects (C10).

use crate::{Anchor, Decoder, Encoder, Generation, Lane, Malformed, Origin, Position, Wire};

/// A node's word that a local record is committed, which a client can pass on to another node and cannot forge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct SignedCommit {
    pub record: Anchor,
    pub signature: u64,
}

impl SignedCommit {
    /// The most that one takes in a request.
    pub const MAX_BYTES: usize = 33;
}

/// The furthest signed record of some lanes, in any regions. Only a node of a record's region can tell if it is true.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignedPositions(Vec<(Origin, SignedCommit)>);

/// What the positions are sorted by. No two have the same.
fn stream_of((origin, commit): &(Origin, SignedCommit)) -> (Origin, Lane) {
    (*origin, commit.record.lane)
}

impl SignedPositions {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = (Origin, SignedCommit)> {
        self.0.iter().copied()
    }

    /// Keeps `commit` if it is the furthest of its lane.
    pub fn raise(&mut self, origin: Origin, commit: SignedCommit) {
        let (stream, guess) = ((origin, commit.record.lane), usize::from(commit.record.lane.0));
        // A busy session has every lane of one region. Its list is cold, so each step of a search would miss the cache.
        let found = match self.0.get(guess) {
            Some(known) if stream_of(known) == stream => Ok(guess),
            _ => self.0.binary_search_by_key(&stream, stream_of),
        };
        match found {
            Ok(index) if commit.record.position > self.0[index].1.record.position => self.0[index].1 = commit,
            Ok(_) => {}
            Err(index) => self.0.insert(index, (origin, commit)),
        }
    }

    /// Keeps the further record of each lane, and its own if they are level.
    pub fn merge(&mut self, other: impl IntoIterator<Item = (Origin, SignedCommit)>) {
        self.0.extend(other);
        self.0.sort_by_key(|it| (stream_of(it), std::cmp::Reverse(it.1.record.position)));
        self.0.dedup_by_key(|it| stream_of(it));
    }
}

/// Contexts travel in cookies, so this is compact. A region's generations differ only in their lowest bits, and each is
/// written as its XOR with the one before.
impl Wire for SignedPositions {
    fn encode(&self, out: &mut Encoder) {
        (self.0.len() as u64).encode(out);
        let mut previous = 0;
        for (origin, SignedCommit { record: Anchor { lane, position }, signature }) in self.iter() {
            (((origin, lane), (position.generation.0 ^ previous, position.index)), signature).encode(out);
            previous = position.generation.0;
        }
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let (mut positions, mut generation) = (Vec::new(), Generation(0));
        for _ in 0..u64::decode(input)? {
            let (origin, lane) = Wire::decode(input)?;
            generation.0 ^= u64::decode(input)?;
            let (index, signature) = Wire::decode(input)?;
            let record = Anchor { lane, position: Position { generation, index } };
            positions.push((origin, SignedCommit { record, signature }));
        }
        if positions.is_sorted_by(|one, next| stream_of(one) < stream_of(next)) {
            Ok(Self(positions))
        } else {
            Err(Malformed("signed positions are out of order"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bookmark, BookmarkPart, ClusterId, Context, Shard};

    fn signed(lane: u16, index: u64) -> SignedCommit {
        let position = Position { generation: Generation((1 << 62) + u64::from(lane)), index };
        SignedCommit { record: Anchor { lane: Lane(lane), position }, signature: u64::MAX - index }
    }

    fn bookmark(shard: u64, positions: impl IntoIterator<Item = (Origin, SignedCommit)>) -> Bookmark {
        let part = BookmarkPart { shards: vec![(Shard(shard), Shard(shard))], ..BookmarkPart::default() };
        let mut bookmark = Bookmark::new(ClusterId(1), part);
        bookmark.signed.merge(positions);
        bookmark
    }

    #[test]
    fn texts_keep_the_positions_and_those_of_three_whole_regions_fit_a_cookie() {
        let all = (0..3).flat_map(|origin| (0..16).map(move |lane| (Origin(origin), signed(lane, 1 << 30))));
        let bookmark = Bookmark { is_from_oldest: true, ..bookmark(0, all) };
        let parsed: Bookmark = bookmark.to_string().parse().unwrap();
        assert_eq!((&parsed, &parsed.signed), (&bookmark, &bookmark.signed));
        let context = bookmark.context().to_string();
        assert_eq!(context.parse::<Context>().unwrap().signed, bookmark.signed);
        assert!(context.starts_with("c2.") && context.len() < 1200, "{context}");
        assert!(context.replacen("c2.", "c1.", 1).parse::<Context>().is_err());
    }

    #[test]
    fn joining_splitting_and_moving_keep_the_furthest_position_of_each_lane() {
        let east = |lane, index| (Origin(0), signed(lane, index));
        let pieces = [bookmark(0, [east(0, 5), east(1, 9)]), bookmark(1, [east(0, 7)])];
        let joined = Bookmark::join(&pieces).unwrap();
        let mut advanced = pieces[1].clone();
        advanced.advance_to(&joined);
        for made in [joined.split([1]).unwrap(), advanced, joined] {
            assert_eq!(Vec::from_iter(made.signed.iter()), [east(0, 7), east(1, 9)]);
        }
    }

    #[test]
    fn a_lane_cannot_be_listed_twice() {
        let twice = SignedPositions(vec![(Origin(0), signed(0, 1)), (Origin(0), signed(0, 2))]);
        assert!(SignedPositions::from_bytes(twice.to_bytes()).is_err());
    }
}
