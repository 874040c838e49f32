//! The examples in `--help`, and shell completions.

use std::io::{self, Write};

use clap::Command;
use clap_complete::Shell;

/// By subcommand. The empty name is the program itself. A test parses every line.
const EXAMPLES: &[(&str, &[&str])] = &[
    (
        "",
        &[
            "sennit dev",
            "sennit append --shard 3 hello",
            "sennit read --shard 3 --region far",
            "sennit status --cluster sennit://127.0.0.1:7400",
        ],
    ),
    (
        "dev",
        &[
            "sennit dev",
            "sennit dev --regions east --nodes 3 --tls",
            "sennit dev --dir /tmp/slow --rtt 400ms",
        ],
    ),
    ("init", &["sennit init --dir prod east=10.0.1.1,10.0.1.2,10.0.1.3 far=10.0.2.1,10.0.2.2,10.0.2.3"]),
    (
        "restore",
        &[
            "sennit restore --from s3://acme-east/prod --bucket s3://acme-{region}/again east=10.0.1.1,10.0.1.2,10.0.1.3",
        ],
    ),
    ("add-node", &["sennit add-node east 10.0.1.4@rack-b --cluster prod/cluster.toml"]),
    ("certificate", &["sennit certificate renew east-1 east-2"]),
    ("token", &["sennit token add billing --append 0-99,invoices --read all", "sennit token revoke billing"]),
    ("node", &["sennit node --config prod/east-1/node.toml"]),
    (
        "append",
        &[
            "sennit append --shard 3 hello",
            "sennit append --shard 3,7 transfer-17 --context ann.context",
            "sennit append --topic orders --key account-17 --header trace=4bf92f35 refund",
            "sennit append --shard 3 --writer importer --json < lines.txt",
            "sennit append --shard 3 withdraw-20 --tag account-17 --unless-changed teller.bookmark",
        ],
    ),
    ("new-key", &["sennit new-key --region far"]),
    (
        "read",
        &[
            "sennit read --shard 3,7",
            "sennit read --topic orders --last 10",
            "sennit read --topic orders --group billing --follow",
            "sennit read --topic orders,ledger --from 2027-01-31T09:30:00Z",
            "sennit read --shard 0-399 --follow --bookmark indexer.bookmark --json",
            "sennit read --shard 3 --region far --context ann.context",
        ],
    ),
    (
        "trim",
        &[
            "sennit trim --shard 0-399 --before snapshot.bookmark",
            "sennit trim --topic ledger --before snapshot.bookmark --region far",
        ],
    ),
    (
        "erase",
        &[
            "sennit erase --topic customer-1042",
            "sennit erase --topic customer-1042 --yes --wait 3600",
            "sennit erase --shard people/7 --before people.bookmark --yes",
        ],
    ),
    (
        "topic",
        &[
            "sennit topic create orders --shards 8",
            "sennit topic create ledger --shards 4 --retain forever",
            "sennit topic set-retention orders 30d",
            "sennit topic describe orders --key account-17",
        ],
    ),
    (
        "group",
        &["sennit group list", "sennit group describe billing --region far", "sennit group delete billing"],
    ),
    (
        "snapshot",
        &[
            "sennit snapshot save balances --bookmark teller.bookmark < balances.json",
            "sennit snapshot load balances --bookmark teller.bookmark > balances.json",
            "sennit snapshot trim balances --topic ledger --region far",
        ],
    ),
    (
        "bookmark",
        &[
            "sennit bookmark split all.bookmark --shard orders/0-3 > first.bookmark",
            "sennit bookmark join first.bookmark second.bookmark > all.bookmark",
        ],
    ),
    ("tail", &["sennit tail --shard 3 --cluster sennit://127.0.0.1:7420"]),
    (
        "status",
        &[
            "sennit status --wait 60",
            "sennit status --cluster 'sennit://10.0.1.1,10.0.1.2?authority=authority.pem'",
        ],
    ),
    ("fault", &["sennit fault split east far", "sennit fault heal", "sennit fault restart east-1 --wipe"]),
    (
        "admin",
        &[
            "sennit admin drain east-2",
            "sennit admin set --retain-age 7d",
            "sennit admin grow --lanes 12 --yes",
            "sennit admin finalize --yes",
        ],
    ),
    ("bench", &["sennit bench testing/workloads/light.toml --report report.html"]),
    ("check", &["sennit check history.jsonl"]),
    (
        "completions",
        &[
            "sennit completions bash > ~/.local/share/bash-completion/completions/sennit",
            "sennit completions zsh > ~/.zfunc/_sennit",
            "sennit completions fish > ~/.config/fish/completions/sennit.fish",
        ],
    ),
];

pub fn with_examples(program: Command) -> Command {
    let program = add_examples(program, "");
    program.mut_subcommands(|command| {
        let name = command.get_name().to_owned();
        add_examples(command, &name)
    })
}

fn add_examples(command: Command, name: &str) -> Command {
    let Some((_, examples)) = EXAMPLES.iter().find(|(listed, _)| *listed == name) else { return command };
    let notes = command.get_after_help().map(|notes| format!("\n\n{notes}")).unwrap_or_default();
    command.after_help(format!("Examples:\n  {}{notes}", examples.join("\n  ")))
}

pub fn print_completions(shell: Shell, mut program: Command) -> anyhow::Result<()> {
    // The generator panics if it cannot write, so it is not given stdout.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut program, "sennit", &mut script);
    Ok(io::stdout().write_all(&script)?)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;
    use crate::Arguments;

    #[test]
    fn every_example_parses_and_is_shown_with_its_command() {
        let mut program = with_examples(Arguments::command());
        for (name, example) in
            EXAMPLES.iter().flat_map(|(name, lines)| lines.iter().map(move |line| (name, line)))
        {
            let words = example.split(['<', '>']).next().unwrap().split_whitespace();
            program.clone().try_get_matches_from(words).unwrap_or_else(|error| panic!("{example}: {error}"));
            let command =
                if name.is_empty() { &mut program } else { program.find_subcommand_mut(name).unwrap() };
            assert!(command.render_help().to_string().contains(example), "{example}");
        }
    }
}
