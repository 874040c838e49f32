//! The lists of bugs, from each bug's own file in `journal/`. CONTRIBUTING.md gives the form of such a file.

use super::table;
use crate::terminal::{files_under, read};

const LOSSES: &str = "Lost data and wrong answers";
/// The tables of known issues, in their order.
const KINDS: [&str; 4] = [LOSSES, "Outages and stalls", "Slow heals", "Hostile tokens"];
/// A status that begins with one of these leaves something to fix.
const OPEN_STATUSES: [&str; 3] = ["open", "partly fixed", "fixed, but"];

struct Bug {
    id: u32,
    path: String,
    title: String,
    severity: String,
    status: Status,
    /// Empty once it is fixed.
    issues: Vec<Issue>,
}

#[derive(PartialEq)]
enum Status {
    Open,
    Fixed,
    /// Left as it is, as a limit or as another program's fault.
    Closed,
}

/// One row of a user's table.
struct Issue {
    kind: String,
    what_happens: String,
    how_to_avoid: String,
}

impl Bug {
    fn parse(path: String) -> Option<Self> {
        let id = number_after("journal/bug-", &path)?;
        let text = read(&path);
        let heading = text.lines().next().unwrap_or_default();
        let mut title =
            heading.trim_start_matches("# ").trim_start_matches(&format!("BUG-{id}: ")).to_owned();
        if let Some(initial) = title.get_mut(..1) {
            initial.make_ascii_uppercase();
        }
        let field = |name: &str| match text.split_once(name).and_then(|(_, rest)| rest.lines().next()) {
            Some(value) => value.trim_start_matches([':', '|', ' ']).replace('*', "").to_lowercase(),
            None => panic!("{path} gives no {name}"),
        };
        let severity: String = field("Severity").chars().take_while(char::is_ascii_alphabetic).collect();
        let status = match field("Status") {
            status if OPEN_STATUSES.iter().any(|words| status.starts_with(words)) => Status::Open,
            status if status.starts_with("closed") => Status::Closed,
            _ => Status::Fixed,
        };
        let is_open = status == Status::Open;
        let issues = if is_open && severity != "test" { parse_issues(&path, &text) } else { Vec::new() };
        Some(Self { id, path, title, severity, status, issues })
    }

    /// `journal` is the way to that folder from the page that has the link.
    fn link(&self, journal: &str) -> String {
        format!("[{}]({})", self.id, self.path.replace("journal/", journal))
    }
}

fn parse_issues(path: &str, text: &str) -> Vec<Issue> {
    let [kinds, whats, hows] = ["**Kind.**", "**What happens.**", "**How to avoid it.**"].map(|label| {
        let paragraphs = text.split("\n\n").filter_map(|paragraph| paragraph.strip_prefix(label));
        Vec::from_iter(paragraphs.map(|paragraph| paragraph.trim().replace('\n', " ")))
    });
    assert!(
        !kinds.is_empty() && kinds.len() == whats.len() && kinds.len() == hows.len(),
        "{path} is open, so each of its rows needs the paragraphs **Kind.**, **What happens.** and **How to avoid it.**"
    );
    let issue = |((kind, what_happens), how_to_avoid): ((String, _), _)| {
        let kind = kind.trim_end_matches('.').to_owned();
        assert!(KINDS.contains(&kind.as_str()), "{path} has the kind {kind:?}, and not one of {KINDS:?}");
        Issue { kind, what_happens, how_to_avoid }
    };
    kinds.into_iter().zip(whats).zip(hows).map(issue).collect()
}

fn number_after(prefix: &str, text: &str) -> Option<u32> {
    text.strip_prefix(prefix)?.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
}

fn all() -> Vec<Bug> {
    let mut bugs = Vec::from_iter(files_under("journal", "md").into_iter().filter_map(Bug::parse));
    bugs.sort_by_key(|bug| bug.id);
    for pair in bugs.windows(2) {
        assert!(pair[0].id != pair[1].id, "{} and {} have one number", pair[0].path, pair[1].path);
    }
    bugs
}

fn rows(kind: &str, journal: &str) -> Vec<[String; 3]> {
    let relink = |text: &str| text.replace("](", &format!("]({journal}"));
    let mut rows = Vec::new();
    for bug in all() {
        for issue in bug.issues.iter().filter(|issue| issue.kind == kind) {
            rows.push([relink(&issue.what_happens), relink(&issue.how_to_avoid), bug.link(journal)]);
        }
    }
    rows
}

fn issue_table(kind: &str, journal: &str) -> String {
    let rows = rows(kind, journal);
    if rows.is_empty() {
        return "None is known.\n\n".into();
    }
    table(["What happens, and when", "How to avoid it", "Bug"], rows)
}

/// For the README.
pub fn counts() -> String {
    let row = |kind: &str| {
        let anchor = kind.to_lowercase().replace(' ', "-");
        [format!("[{kind}](docs/KNOWN_ISSUES.md#{anchor})"), rows(kind, "").len().to_string()]
    };
    table(["Kind", "Known issues"], KINDS.map(row))
}

/// For `docs/KNOWN_ISSUES.md`.
pub fn known_issues() -> String {
    KINDS.map(|kind| format!("## {kind}\n\n{}", issue_table(kind, "../journal/"))).concat()
}

/// For `journal/bugs.md`.
pub fn index() -> String {
    let row = |bug: Bug| {
        let status = match bug.status {
            Status::Open => "**open**",
            Status::Fixed => "fixed",
            Status::Closed => "closed",
        };
        [bug.link(""), bug.severity, status.into(), bug.title]
    };
    table(["Bug", "Severity", "Status", "What was wrong"], all().into_iter().map(row))
}

/// For `journal/open.md`.
pub fn open() -> String {
    let open = all().into_iter().filter(|bug| bug.status == Status::Open);
    table(["Bug", "Severity", "Title"], open.map(|bug| [bug.link(""), bug.severity, bug.title]))
}

#[test]
fn each_expected_failure_names_an_open_bug_and_a_message() {
    let (bugs, mut faulty) = (all(), Vec::new());
    // A bug that was closed as a limit keeps the test that shows it.
    let names_an_open_bug = |line: &&str| {
        let id = number_after("#[ignore = \"open bug: BUG-", line);
        bugs.iter().any(|bug| Some(bug.id) == id && bug.status != Status::Fixed)
    };
    let names_a_message = |line: &&str| line.starts_with("#[should_panic(expected = ");
    for path in ["crates", "testing"].into_iter().flat_map(|folder| files_under(folder, "rs")) {
        let text = read(&path);
        let mut attributes = Vec::new();
        for line in text.lines().map(str::trim) {
            if line.starts_with("#[") {
                attributes.push(line);
                continue;
            }
            if line.trim_start_matches("async ").starts_with("fn open_bug_")
                && !(attributes.iter().any(names_an_open_bug) && attributes.iter().any(names_a_message))
            {
                faulty.push(format!("{path}: {line}"));
            }
            attributes.clear();
        }
    }
    assert!(faulty.is_empty(), "see docs/TESTING.md#open-bugs about {faulty:#?}");
}

#[test]
fn each_traced_seed_names_a_known_issue_that_is_no_loss() {
    let bugs = all();
    for line in read("testing/sim/traced.txt").lines().filter(|line| !line.starts_with('#')) {
        let id = line.split(' ').find_map(|word| number_after("BUG-", word));
        let mut issues = bugs.iter().filter(|bug| Some(bug.id) == id).flat_map(|bug| &bug.issues);
        assert!(issues.any(|issue| issue.kind != LOSSES), "remove this from testing/sim/traced.txt: {line}");
    }
}
