//! What is decided once for a whole region, in its epoch lane: epochs, admissions, topics and settings.

mod deletions;
pub(crate) mod epoch;
pub(crate) mod head;
pub(crate) mod rollback;
pub(crate) mod settings;
