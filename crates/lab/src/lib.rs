//! Whole clusters on one machine, and the means to load them and to hurt them.

pub mod bench;
pub mod cluster;
pub mod faulty_disk;
pub mod links;
