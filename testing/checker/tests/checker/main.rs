//! The checker must catch every kind of violation, and stay silent on all that the promises allow.

mod allowed;
mod files;
mod generated;
mod guards;
mod kept;
mod model;
mod script;
mod timed;
mod topics;
mod violations;
