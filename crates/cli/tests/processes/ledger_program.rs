//! Finds the program of `examples/ledger`. It is another package's, so `cargo test --test NAME` does not rebuild it.

use std::path::{Path, PathBuf};

/// Refuses a program that is older than the wire format, which changes between releases under one version number.
/// Such a program may half work (BUG-1844).
pub fn program() -> PathBuf {
    let path = Path::new(env!("CARGO_BIN_EXE_sennit")).with_file_name("ledger");
    let remedy = "run `cargo test --workspace --no-run`";
    let modified = |path: &Path| path.metadata().and_then(|it| it.modified());
    let built = modified(&path).unwrap_or_else(|_| panic!("the example is not built; {remedy}"));
    for file in Path::new(env!("CARGO_MANIFEST_DIR")).join("../wire/src").read_dir().unwrap() {
        let source = file.unwrap().path();
        if source.extension().is_some_and(|it| it == "rs") {
            assert!(modified(&source).unwrap() <= built, "the example is older than {source:?}; {remedy}");
        }
    }
    path
}
