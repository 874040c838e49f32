//! The example as a user runs it, on real processes. It audits itself, and fails if the audit does.

use std::process::Command;

#[test]
#[ignore = "long; .ci/run runs it"]
fn the_books_are_equal_and_nothing_is_oversold_after_a_split() {
    let output = Command::new(env!("CARGO_BIN_EXE_marketplace")).output().unwrap();
    let (story, errors) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && story.contains("nothing is oversold"), "{story}{errors}");
}
