//! The guides, and the page on snapshots.

use crate::terminal::{Dev, Terminal, snippets};

#[test]
fn the_snapshot_and_handover_snippets_do_what_their_pages_say() {
    let terminal = Terminal::new();
    let _dev = Dev::start(&terminal, "dev --nodes 3 --lanes 4");
    let [snapshots] = snippets("docs/SNAPSHOTS.md", "sh");
    let printed = terminal.run(&snapshots);
    let (_, after) = printed.rsplit_once("the balance is 100\n").unwrap();
    assert!(after.lines().count() == 1 && after.trim_end().ends_with("20"), "{after}");
    assert!(!terminal.attempt("sennit read --shard 3").1, "the first entry was not trimmed");

    let [handover] = snippets("docs/guides/cross-region-rule.md", "sh");
    assert!(terminal.run(&handover).contains(r#"{"owner": "far"}"#));
}

#[test]
fn the_ledger_guide_shows_the_example() {
    assert_eq!(
        snippets("docs/guides/ledger.md", "rust"),
        [include_str!("../../../../examples/ledger/src/main.rs")]
    );
}

#[test]
#[ignore = "long, and needs --workspace to build the example; .ci/run runs it"]
fn the_ledger_does_what_its_guide_says() {
    let terminal = Terminal::new();
    let _dev = Dev::start(&terminal, "dev --nodes 3 --lanes 4");
    let program = crate::ledger_program::program();
    terminal
        .add_program("target/release/ledger", &format!("#!/bin/sh\nexec '{}' \"$@\"\n", program.display()));
    let [tour] = snippets("docs/guides/ledger.md", "sh");
    let printed = terminal.run(&tour);
    let counts =
        [": paid", ": declined", ": ask the account's own region"].map(|it| printed.matches(it).count());
    assert_eq!(counts, [4, 2, 1]);
    assert!(
        printed.ends_with("{\"east/ann\": 30, \"east/bank\": -100, \"far/bank\": -30, \"far/bob\": 100}\n")
    );
}
