//! The snippets in the README and in `docs/`, cut out of those files and run. Also their links, and the pages
//! that are generated from the code.
//!
//! The tests that need more than Rust and bash are ignored by default. CI runs them, with
//!
//! ```sh
//! cargo test -p sennit-cli --test documents -- --ignored
//! ```
//!
//! `python/check` runs the snippets that are in Python.

mod generated;
mod guides;
mod layers;
#[path = "../processes/ledger_program.rs"]
mod ledger_program;
mod links;
mod openapi;
mod operations;
mod pages;
mod protocol;
mod terminal;
mod versions;
