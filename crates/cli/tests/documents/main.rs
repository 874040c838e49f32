//! The snippets in the README and in `docs/`, cut out of those files and run.
//!
//! The tests that need more than Rust and bash are ignored by default. CI runs them, with
//!
//! ```sh
//! cargo test -p sennit-cli --test documents -- --ignored
//! ```
//!
//! `python/check` runs the snippets that are in Python.

mod operations;
mod readme;
mod terminal;
