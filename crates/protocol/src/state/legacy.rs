//! What older releases stored, and how it becomes today's types. No other file of this crate names a version, but in the
//! `since` mark of a stored field.
//!
//! | Format | Release | What differs |
//! |---|---|---|
//! | 4 | 0.3, and 0.4 until it was finalized | Tables are plain lists. A suspension of retention is an age of 0. |
//! | 5 | 0.4 | Only fields are missing, which read as their defaults. |
//!
//! The tests in `testing/stored` open what those programs really wrote.

use sennit_wire::{
    Append, Decoder, Encoder, Malformed, Principal, Schema, TopicDefinition, TopicId, Trailing, Wire,
};

use super::{Catalogue, CatalogueEntry, KeyClaim};

/// The format that first has pages.
pub(super) const PAGED_SINCE: u32 = 5;

/// A page has no label, so its rows are always of this format.
pub(super) const ROW_FORMAT: u32 = PAGED_SINCE;

/// Whether the entries of a checkpoint's decisions say which keys they named.
pub(super) fn records_keys(format: u32) -> bool {
    format >= 8
}

/// Whether a map keeps [`brokers`](super::ClusterMap::brokers).
pub(crate) fn has_brokers(format: u32) -> bool {
    format >= 9
}

/// Whether a map keeps [`has_topics_apart`](super::ClusterMap::has_topics_apart).
pub(crate) fn can_number_old_topics_apart(format: u32) -> bool {
    format >= 9
}

/// A row's last field, which format `SINCE` added. A closed row has no label, but ends early if it lacks the field.
/// Its table must be newer than [`ROW_FORMAT`], so that only closed rows are of that format.
#[derive(Clone, Debug, Default)]
pub(super) struct AddedToRow<T, const SINCE: u32>(pub T);

impl<T: Wire + Default + PartialEq, const SINCE: u32> Wire for AddedToRow<T, SINCE> {
    fn describe(schema: &mut Schema) {
        schema.field_since(SINCE, T::describe);
    }

    fn encode(&self, out: &mut Encoder) {
        if out.version() == ROW_FORMAT || out.version() >= SINCE {
            self.0.encode(out);
        }
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        match input.version() {
            ROW_FORMAT => Wire::decode(input).map(|Trailing(field)| Self(field)),
            version if version >= SINCE => T::decode(input).map(Self),
            _ => Ok(Self::default()),
        }
    }
}

/// Format 4 records a suspension as samples under this key of [`super::RetentionState::topic_ages`]. No topic has that age.
pub(crate) const SUSPENSION_AGE_MS: u64 = 0;

/// A collection that is encoded as pages, and that format 4 has as a plain list.
pub(super) trait Paged: Sized {
    type List: Wire;

    fn encode_pages(&self, out: &mut Encoder);

    fn decode_pages(input: &mut Decoder) -> Result<Self, Malformed>;

    fn from_list(list: Self::List) -> Result<Self, Malformed>;

    /// Tests make old data with this. They also compare by it, since equal collections may be paged differently.
    #[cfg(test)]
    fn to_list(&self) -> Self::List;
}

pub(super) fn encode_paged(value: &impl Paged, out: &mut Encoder) {
    #[cfg(test)]
    if out.version() < PAGED_SINCE {
        return value.to_list().encode(out);
    }
    out.require_version(PAGED_SINCE, "a paged collection");
    value.encode_pages(out);
}

pub(super) fn decode_paged<T: Paged>(input: &mut Decoder) -> Result<T, Malformed> {
    if input.version() < PAGED_SINCE {
        return T::from_list(Wire::decode(input)?);
    }
    T::decode_pages(input)
}

/// The topics with rival counts of shards that must be logged again, each with the definition to log.
///
/// Release 0.3 moved a region's keys when its count was raised, and told no other region where they had been. Its replicas
/// also dropped the count by which each region places keys.
pub(crate) fn unlogged_counts(catalogue: &Catalogue) -> Vec<(TopicId, TopicDefinition)> {
    let amended = |(id, topic): (&TopicId, &CatalogueEntry)| {
        let definition = topic.definition.clone().with_keys_placed_by(topic.first_shards);
        (definition.key_stride != 0 && !topic.has_logged_moduli).then_some((*id, definition))
    };
    catalogue.topics.iter().filter_map(amended).collect()
}

/// The claims that release 0.7 may have stored for an append: after a raise of one of its topics, and before any. They left
/// out its keys, so neither can match a claim that is stored now.
pub(super) fn older_claims(principal: Principal, append: &Append) -> impl Iterator<Item = KeyClaim> {
    let claim = KeyClaim::without_keys(principal, append);
    let raised = claim.zip(append.placing.keys).map(|(claim, keys)| claim.with(&keys.to_le_bytes()));
    raised.into_iter().chain(claim)
}
