//! What a release stored is checked in here, and must still be understood.
//!
//! When one of these fails, the change would misread what users have stored: undo it, or follow
//! "Changing a message" in CONTRIBUTING.md. Only while a version is unreleased, record it again with
//!
//! ```sh
//! SENNIT_RECORD=1 cargo test -p sennit-cli --test formats
//! ```
//!
//! That leaves alone the folders of every version that CHANGELOG.md lists as released. So to make a
//! release, set the package's version, record, and then give the version its heading there.

mod disk;
mod version;
mod wire;

use std::path::{Path, PathBuf};

const ADVICE: &str = "a format has changed; see crates/cli/tests/formats/main.rs";

fn recorded(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(name)
}

fn is_recording() -> bool {
    std::env::var_os("SENNIT_RECORD").is_some()
}

/// The versions that have a heading in the changelog, from 0.3 on.
fn releases() -> impl Iterator<Item = &'static str> {
    let headings =
        include_str!("../../../../CHANGELOG.md").lines().filter_map(|line| line.strip_prefix("## "));
    let versions = headings.filter_map(|heading| heading.split(' ').next());
    versions.filter(|version| *version != "Unreleased").take_while(|version| *version != "0.2.0")
}
