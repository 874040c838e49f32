//! Metrics: what a running node gives Prometheus, and the rules in `deploy/alerts.yml` that watch them.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;

use super::table;
use crate::terminal::{Dev, Terminal, read};

pub fn all() -> String {
    let terminal = Terminal::new();
    let _dev = Dev::start(&terminal, "dev --regions east,far --nodes 1 --lanes 1 --rtt 2ms");
    terminal.run("sennit topic create orders --shards 1; sennit read --topic orders --group billing");
    let status: serde_json::Value =
        serde_json::from_str(&terminal.run("sennit status --wait 60 --json 2>/dev/null")).unwrap();
    let address = status["nodes"][0]["http"].as_str().unwrap();
    // The labels are taken from samples, and a scrape does not wait long for those of the groups.
    let has_groups = |page: &String| page.contains("sennit_group_lag_seconds{");
    let page = (0..100).map(|_| scrape(address, "none")).find(has_groups).expect("no scrape had the group");
    describe(&(page + &families_of_tokens(&terminal, address)))
}

/// Only a node that asks for tokens has these, so it is started again as one.
fn families_of_tokens(terminal: &Terminal, address: &str) -> String {
    let (folder, config) = (terminal.folder().join(".sennit"), "east-1/node.toml");
    let settings = std::fs::read_to_string(folder.join(config)).unwrap();
    std::fs::write(folder.join(config), format!("tokens = \"../tokens.toml\"\n{settings}")).unwrap();
    std::fs::write(folder.join("tokens.toml"), "tokens = []").unwrap();
    let token = terminal.run("sennit token add reader 2>/dev/null");
    terminal
        .run("sennit token quota reader --read 1MB; sennit fault kill east-1; sennit fault restart east-1");
    let has_tokens = |page: &String| page.contains("sennit_token_");
    let page =
        (0..600).map(|_| scrape(address, token.trim())).find(has_tokens).expect("no scrape had the token");
    page.split("# HELP ")
        .filter(|it| it.starts_with("sennit_token_"))
        .flat_map(|it| ["# HELP ", it])
        .collect()
}

/// Empty if nothing is listening.
fn scrape(address: &str, token: &str) -> String {
    std::thread::sleep(std::time::Duration::from_millis(100));
    let mut page = String::new();
    if let Ok(mut socket) = TcpStream::connect(address) {
        write!(socket, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
        socket.read_to_string(&mut page).unwrap();
    }
    page
}

fn describe(page: &str) -> String {
    let alerts = read("deploy/alerts.yml");
    let row = |family: &str| {
        let mut lines = family.lines();
        let (name, help) = lines.next().unwrap().split_once(' ').unwrap();
        let kind = lines.next().unwrap().rsplit(' ').next().unwrap();
        let name = if kind == "counter" { format!("{name}_total") } else { name.into() };

        let pairs = lines.filter_map(|sample| Some(sample.split_once('{')?.1.split(','))).flatten();
        let labels = pairs.filter_map(|pair| Some(pair.split_once('=')?.0));
        let labels = labels.filter(|label| !["region", "le"].contains(label));

        let is_word = |it: char| it.is_alphanumeric() || it == '_';
        let is_watching =
            |rule: &&str| rule.split(|it| !is_word(it)).any(|word| word.trim_end_matches("_bucket") == name);
        let rules =
            alerts.split("- alert: ").skip(1).filter(is_watching).filter_map(|rule| rule.lines().next());
        [
            format!("`{name}`"),
            kind.into(),
            code_list(labels),
            help.trim_end_matches('.').into(),
            code_list(rules),
        ]
    };
    table(
        ["Metric", "Type", "Labels", "Meaning", "Alert"],
        page.split("# HELP ").skip(1).map(row).collect::<BTreeSet<_>>(),
    )
}

fn code_list<'a>(names: impl Iterator<Item = &'a str>) -> String {
    Vec::from_iter(BTreeSet::from_iter(names).iter().map(|name| format!("`{name}`"))).join(", ")
}
