//! The README, and the pages that a newcomer goes on to.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use crate::terminal::{SENNIT, Terminal, snippets};

mod hello {
    include!("../../../client/examples/hello.rs");

    pub const TEXT: &str = include_str!("../../../client/examples/hello.rs");

    pub fn run() {
        main().unwrap();
    }
}

/// The cluster that the README says to start. Its nodes die with it.
struct Dev(Child);

impl Dev {
    fn start(terminal: &mut Terminal) -> Self {
        let [set_up, tour, _] = snippets("README.md", "sh");
        terminal.profile = tour.lines().next().unwrap().into();
        let words = set_up.strip_prefix("cargo run --release -- ").unwrap().split('#').next().unwrap();
        let mut command = Command::new(SENNIT);
        command.args(words.split_whitespace()).current_dir(terminal.folder()).stdout(Stdio::piped());
        command.env("SENNIT_DEV_PORT", "0");
        let mut dev = Self(command.spawn().unwrap());
        let headline = BufReader::new(dev.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        assert!(headline.starts_with("Ready"), "{headline}");
        dev
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[test]
fn the_tour_and_the_rust_example_do_what_the_readme_says() {
    let mut terminal = Terminal::new();
    let _dev = Dev::start(&mut terminal);
    let [_, tour, _] = snippets("README.md", "sh");
    let printed = terminal.run(&tour);
    let entries = ["open account 17", "move 20 from 17 to 42", "sold in east", "sold in far"];
    let place = |line: &str| entries.iter().position(|entry| line.ends_with(entry));
    assert_eq!(printed.lines().filter_map(place).collect::<Vec<_>>(), [0, 1, 2, 3, 3, 2]);

    assert_eq!(snippets("README.md", "rust"), [hello::TEXT]);
    // No other test here depends on the process's folder.
    std::env::set_current_dir(terminal.folder()).unwrap();
    hello::run();
    assert!(terminal.run("sennit read --shard 9").contains("move 20 from 17 to 42"));
}

#[test]
#[ignore = "needs curl and jq"]
fn the_http_snippets_work_from_curl() {
    let mut terminal = Terminal::new();
    let _dev = Dev::start(&mut terminal);
    let [_, _, brief] = snippets("README.md", "sh");
    let printed = terminal.run(&brief.repeat(2));
    assert_eq!(printed.matches(r#""data": "move 20 from 17 to 42""#).count(), 2, "once in each read");

    // The last command follows the log for ever, so it is stopped at its first event.
    let [full] = snippets("docs/HTTP.md", "sh");
    let (finite, follow) = full.trim_end().rsplit_once('\n').unwrap();
    let printed = terminal.run(&format!("{finite}\ngrep -m1 event: <({follow}\n)"));
    for expected in [r#""data":"open account 17""#, r#""shards":[3,7]"#, "event: start"] {
        assert!(printed.contains(expected), "{expected}");
    }
}

#[test]
fn the_security_snippets_make_a_cluster_and_its_tokens() {
    let mut terminal = Terminal::new();
    terminal.profile = "PATH=$PWD/target/release:$PATH".into();
    let printed = terminal.run(&snippets::<2>("docs/SECURITY.md", "sh").concat());
    assert!(printed.contains("billing\tappend 0-99; read all"));
    assert!(!terminal.run("sennit token list --cluster prod/cluster.toml").contains("billing"));
}
