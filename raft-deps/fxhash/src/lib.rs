//! Stands in for `fxhash`, which is unmaintained. See `raft-deps/README.md`.

pub use rustc_hash::FxHasher;
