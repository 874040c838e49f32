//! Stamps place entries in their origin's order, and dependencies say what an epoch comes after.

use std::cmp::Ordering;
use std::fmt;
use std::ops;
use std::str::FromStr;

use bytes::BufMut;

use crate::{Decoder, Encoder, Epoch, Lane, MAX_ORIGINS, Malformed, Origin, Wire, put_varint, take_varint};

/// An entry's identity, the same in every region: `(epoch, tick, lane, origin)`, in that order of
/// significance. An origin's entries replay in stamp order everywhere.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Stamp {
    epoch: u64,
    /// 48 bits of tick, 12 of lane and 4 of origin.
    rest: u64,
}

impl Stamp {
    /// Below every entry.
    pub const ZERO: Stamp = Stamp { epoch: 0, rest: 0 };
    /// Above every entry.
    pub const MAX: Stamp = Stamp { epoch: u64::MAX, rest: u64::MAX };
    pub const MAX_TICK: u64 = (1 << 48) - 1;
    pub const MAX_LANE: Lane = Lane((1 << 12) - 1);

    /// Tick 0 marks the start of an epoch, and is never an application's entry.
    #[inline]
    pub fn new(epoch: Epoch, tick: u64, lane: Lane, origin: Origin) -> Self {
        debug_assert!(
            tick <= Self::MAX_TICK && lane <= Self::MAX_LANE && usize::from(origin.0) < MAX_ORIGINS
        );
        Self { epoch: epoch.0, rest: tick << 16 | u64::from(lane.0) << 4 | u64::from(origin.0) }
    }

    /// The lowest stamp in `epoch`.
    pub fn start_of(epoch: Epoch) -> Self {
        Self { epoch: epoch.0, rest: 0 }
    }

    /// The highest stamp in `epoch`.
    pub fn end_of(epoch: Epoch) -> Self {
        Self { epoch: epoch.0, rest: u64::MAX }
    }

    #[inline]
    pub fn epoch(self) -> Epoch {
        Epoch(self.epoch)
    }

    #[inline]
    pub fn tick(self) -> u64 {
        self.rest >> 16
    }

    #[inline]
    pub fn lane(self) -> Lane {
        Lane((self.rest as u16) >> 4)
    }

    #[inline]
    pub fn origin(self) -> Origin {
        Origin(self.rest as u8 & 0xf)
    }

    /// The stamp so many ticks later. A batch's entries have consecutive ticks.
    #[inline]
    pub fn plus(self, ticks: u64) -> Self {
        Self { epoch: self.epoch, rest: self.rest.wrapping_add(ticks << 16) }
    }

    /// The stamp just below this one, in the same epoch if there is one.
    pub fn just_before(self) -> Self {
        match self.rest.checked_sub(1) {
            Some(rest) => Self { rest, ..self },
            None if self.epoch == 0 => Self::ZERO,
            None => Self::end_of(Epoch(self.epoch - 1)),
        }
    }

    /// The stamp as one number, in the same order.
    #[inline]
    pub fn wide(self) -> u128 {
        u128::from(self.epoch) << 64 | u128::from(self.rest)
    }

    /// The reverse of [`Self::wide`].
    pub fn from_wide(wide: u128) -> Self {
        Self { epoch: (wide >> 64) as u64, rest: wide as u64 }
    }

    /// Whether only the ticks differ.
    #[inline]
    pub(crate) fn is_sibling(self, other: Stamp) -> bool {
        self.epoch == other.epoch && self.rest as u16 == other.rest as u16
    }

    #[inline]
    pub(crate) fn put(self, out: &mut impl BufMut) {
        put_varint(out, self.epoch);
        put_varint(out, self.rest);
    }

    #[inline]
    pub fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
        Ok(Self { epoch: take_varint(input)?, rest: take_varint(input)? })
    }
}

/// Stamps compare as one wide number, so that sorting and merging them need not branch.
impl Ord for Stamp {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.wide().cmp(&other.wide())
    }
}

impl PartialOrd for Stamp {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Wire for Stamp {
    fn encode(&self, out: &mut Encoder) {
        out.varint(self.epoch);
        out.varint(self.rest);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        input.take(Stamp::take)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}.{}", self.epoch, self.tick(), self.lane(), self.origin())
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Stamp {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parts: Option<Vec<u64>> = text.split('.').map(|part| part.parse().ok()).collect();
        match parts.as_deref() {
            Some(&[epoch, tick @ 0..=Self::MAX_TICK, lane @ 0..4096, origin @ 0..16]) => {
                Ok(Self::new(Epoch(epoch), tick, Lane(lane as u16), Origin(origin as u8)))
            }
            _ => Err(Malformed("a stamp looks like 41.1250.3.0")),
        }
    }
}

/// One value for each origin. Origins that were never mentioned have the default value.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct PerOrigin<T>([T; MAX_ORIGINS]);

/// An epoch's epoch vector: the newest epoch of each other origin that comes before it.
pub type EpochVector = PerOrigin<Epoch>;

impl<T: Copy + Default + Ord> PerOrigin<T> {
    /// The origins that have a value other than the default.
    pub fn iter(&self) -> impl Iterator<Item = (Origin, T)> + '_ {
        (0..).map(Origin).zip(self.0.iter().copied()).filter(|(_, value)| *value != T::default())
    }

    /// Raises each value to `other`'s, where that is higher.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(mine, theirs)| *mine = theirs.max(*mine));
    }

    /// The lower of the two values for each origin.
    pub fn lowest(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|origin| self.0[origin].min(other.0[origin])))
    }

    /// Whether no value of `other` is higher.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(mine, theirs)| mine >= theirs)
    }
}

impl<T> ops::Index<Origin> for PerOrigin<T> {
    type Output = T;

    fn index(&self, origin: Origin) -> &T {
        &self.0[usize::from(origin.0) % MAX_ORIGINS]
    }
}

impl<T> ops::IndexMut<Origin> for PerOrigin<T> {
    fn index_mut(&mut self, origin: Origin) -> &mut T {
        &mut self.0[usize::from(origin.0) % MAX_ORIGINS]
    }
}

impl<T: Copy + Default + Ord + fmt::Debug> fmt::Debug for PerOrigin<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(origin, value)| (origin.0, value))).finish()
    }
}

impl<T: Copy + Default + Ord + Wire> Wire for PerOrigin<T> {
    fn describe(schema: &mut crate::Schema) {
        Vec::<T>::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        let length = self.0.iter().rposition(|value| *value != T::default()).map_or(0, |last| last + 1);
        out.byte(length as u8);
        self.0[..length].iter().for_each(|value| value.encode(out));
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let mut values = Self::default();
        let length = usize::from(input.byte()?);
        for value in values.0.get_mut(..length).ok_or(Malformed("too many origins"))? {
            *value = T::decode(input)?;
        }
        Ok(values)
    }
}
