//! The command line: `--help`, for every subcommand.

use std::process::Command;

use crate::terminal::SENNIT;

/// Every subcommand repeats these options, so they are shown once.
const COMMON: &str = "Reaching a cluster:";

pub fn all() -> String {
    section(&[])
}

fn section(words: &[&str]) -> String {
    let output = Command::new(SENNIT).args(words).arg("--help").env_clear().output().unwrap();
    let help = String::from_utf8(output.stdout).unwrap();
    let (mut heading, mut shown, mut subcommands) = ("", String::new(), Vec::new());
    for line in help.lines().map(str::trim_end) {
        if !line.is_empty() && !line.starts_with(' ') {
            heading = line;
        } else if heading == "Commands:" {
            subcommands.extend(line.split_whitespace().next().filter(|name| *name != "help"));
        }
        if heading != COMMON || words.is_empty() {
            shown += &format!("{line}\n");
        }
    }
    let (level, name) = ("#".repeat(words.len().max(1) + 1), [&["sennit"], words].concat().join(" "));
    let nested = subcommands.into_iter().map(|name| section(&[words, &[name]].concat()));
    format!("{level} `{name}`\n\n```text\n{}\n```\n\n{}", shown.trim(), nested.collect::<String>())
}
