//! The pages in `docs/reference`, the lists of bugs and the README's chart, which must match what they describe.
//!
//! A page is ordinary Markdown. What lies between `<!-- generated: KIND -->` and `<!-- end -->` is written here.

mod bugs;
mod chart;
mod commands;
mod errors;
mod limits;
mod metrics;
mod settings;
mod source;

use std::fs;

use crate::terminal::{in_repository, read};

const REGENERATE: &str = "SENNIT_RECORD=1 cargo test -p sennit-cli --test documents generated";

#[test]
fn the_reference_pages_are_up_to_date() {
    let pages =
        ["cli", "errors", "limits", "metrics", "settings"].map(|name| format!("docs/reference/{name}.md"));
    let stale: Vec<_> = pages.iter().filter(|page| is_stale(page, &regenerate(&read(page)))).collect();
    assert!(stale.is_empty(), "{stale:?} no longer match the code. Run:\n{REGENERATE}");
    for page in pages {
        assert!(
            !read(&page).contains(MISSING),
            "{page} says {MISSING}: add a doc comment, or fill in that cell"
        );
    }
}

#[test]
fn the_lists_of_bugs_are_up_to_date() {
    let pages = ["README.md", "docs/KNOWN_ISSUES.md", "journal/bugs.md", "journal/open.md"];
    let stale: Vec<_> = pages.iter().filter(|page| is_stale(page, &regenerate(&read(page)))).collect();
    assert!(stale.is_empty(), "{stale:?} no longer match the bugs' files. Run:\n{REGENERATE}");
}

#[test]
fn the_chart_is_up_to_date() {
    let svg = chart::draw(&read("docs/kafka.toml")).unwrap();
    assert!(
        !is_stale("docs/kafka.svg", &svg),
        "docs/kafka.svg no longer matches its data. Run:\n{REGENERATE}"
    );
}

/// Stands for a description that someone has yet to write.
const MISSING: &str = "UNDOCUMENTED";

/// With `SENNIT_RECORD`, it writes the file first.
fn is_stale(path: &str, expected: &str) -> bool {
    if std::env::var_os("SENNIT_RECORD").is_some() {
        fs::write(in_repository(path), expected).unwrap();
    }
    read(path) != expected
}

fn regenerate(page: &str) -> String {
    let mut parts = page.split("<!-- generated: ");
    let mut text = parts.next().unwrap().to_owned();
    for part in parts {
        let (kind, rest) = part.split_once(" -->\n").unwrap();
        let (old, after) = rest.split_once("<!-- end -->").unwrap();
        let new = match kind {
            "commands" => commands::all(),
            "rust errors" => errors::rust(),
            "python errors" => errors::python(),
            "http errors" => errors::http(old),
            "limits" => limits::refresh(old),
            "metrics" => metrics::all(),
            "node settings" => settings::node(),
            "region settings" => settings::region(),
            "cluster settings" => settings::cluster(),
            "client settings" => settings::client(),
            "counts of known issues" => bugs::counts(),
            "known issues" => bugs::known_issues(),
            "index of bugs" => bugs::index(),
            "open bugs" => bugs::open(),
            _ => panic!("nothing generates {kind:?}"),
        };
        text += &format!("<!-- generated: {kind} -->\n\n{}\n\n<!-- end -->{after}", new.trim());
    }
    text
}

fn table<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let rows = rows
        .into_iter()
        .map(|cells| format!("| {} |\n", cells.map(|cell| cell.replace('|', "\\|")).join(" | ")));
    format!("| {} |\n|{}\n{}\n", heading.join(" | "), "---|".repeat(COLUMNS), rows.collect::<String>())
}

/// The cells of each row of a table, below its heading.
fn rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
    table.trim().lines().skip(2).map(|row| row.trim_matches('|').split('|').map(str::trim).collect())
}
