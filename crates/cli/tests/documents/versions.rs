//! The protocol does the same at every version. Only its `legacy` module knows what differs between them.

use std::fs;
use std::path::Path;

#[test]
fn only_the_protocols_legacy_module_names_a_version() {
    let mut found = Vec::new();
    search(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../protocol/src"), &mut found);
    assert!(found.is_empty(), "see \"Changing a message\" in CONTRIBUTING.md:\n{}", found.join("\n"));
}

#[test]
fn a_gate_and_a_comment_name_a_version_and_a_counter_does_not() {
    for line in [
        "if ctx.peer_version() >= 7 {",
        "if version < 12 {",
        "input.version() < PAGED_SINCE",
        "// Release 0.3 did",
    ] {
        assert!(names_a_version(line), "{line}");
    }
    for line in [
        "if cutoffs.version == 0 {",
        "known.version > version",
        "state.to_versioned_bytes(ctx.store.version())",
    ] {
        assert!(!names_a_version(line), "{line}");
    }
}

fn search(folder: &Path, found: &mut Vec<String>) {
    for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
        if path.is_dir() {
            search(&path, found);
        } else if !path.ends_with("state/legacy.rs") {
            let text = fs::read_to_string(&path).unwrap();
            let lines = text.lines().filter(|line| names_a_version(line));
            found.extend(lines.map(|line| format!("{}: {}", path.display(), line.trim())));
        }
    }
}

/// Whether a word such as "version" is followed by a release's number, a number from 4 on, or a constant like `PAGED_SINCE`.
fn names_a_version(line: &str) -> bool {
    let line = line.to_lowercase();
    let words = line.split(|it: char| !it.is_alphanumeric() && !"_.".contains(it));
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    words.windows(2).any(|pair| {
        let next = pair[1].trim_end_matches('.');
        ["version", "format", "release"].iter().any(|noun| pair[0].ends_with(noun))
            && (next.starts_with("0.")
                || next.ends_with("_since")
                || next.parse().is_ok_and(|it: u32| it >= 4))
    })
}
