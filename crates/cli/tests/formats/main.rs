//! What a release wrote to disks and sockets is checked in here, and must still be understood.
//!
//! When one of these fails, the change has broken running clusters: undo it, or raise the format's
//! version and go on reading the old one. Only while a version is unreleased, record it again with
//!
//! ```sh
//! SENNIT_RECORD=1 cargo test -p sennit-cli --test formats
//! ```
//!
//! That leaves the folders of earlier releases alone. `disk-0.1.0` was recorded by the tag `v0.1.0`.

mod disk;
mod wire;

use std::path::{Path, PathBuf};

const ADVICE: &str = "a format has changed; see crates/cli/tests/formats/main.rs";

fn recorded(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(name)
}

fn is_recording() -> bool {
    std::env::var_os("SENNIT_RECORD").is_some()
}
