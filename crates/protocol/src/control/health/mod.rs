//! Which nodes can be given work. It is judged from heartbeats alone, and is all that placement knows of a node.

pub(crate) mod ejection;
pub(crate) mod failure_detector;
pub(crate) mod probes;
pub(crate) mod standstills;
pub(crate) mod view;
