// A ledger that never overdraws. Each line of stdin is a transfer, such as `t1 east/bank far/ann 100`.
use sennit::{Client, ClientOptions, Entry, Retain, StateMachine, StateOptions};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Ledger {
    pub balances: BTreeMap<String, i64>,
    pub paid: BTreeSet<String>,
}

fn parse(line: &str) -> Option<(&str, &str, i64)> {
    let [_id, from, to, amount] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
    Some((from, to, amount.parse::<u32>().ok()?.into()))
}

pub fn apply(ledger: &mut Ledger, entry: &Entry) {
    let line = String::from_utf8_lossy(&entry.data);
    let Some((from, to, amount)) = parse(&line) else { return };
    *ledger.balances.entry(from.into()).or_default() -= amount;
    *ledger.balances.entry(to.into()).or_default() += amount;
    ledger.paid.insert(line.into());
}

/// Only an account's own region takes money out of it, and only a bank may go below zero.
pub async fn pay(ledger: &mut StateMachine<Ledger>, here: &str, line: &str) -> anyhow::Result<&'static str> {
    let Some((from, _, amount)) = parse(line) else { return Ok("not ID FROM TO AMOUNT") };
    let outcome = ledger.update([from], |ledger| match from.split_once('/') {
        _ if ledger.paid.contains(line) => Err("paid"),
        Some((owner, _)) if owner != here => Err("ask the account's own region"),
        Some((_, name)) if name == "bank" || ledger.balances.get(from) >= Some(&amount) => Ok(line),
        _ => Err("declined"),
    });
    Ok(outcome.await?.err().unwrap_or("paid"))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let here = std::env::args().nth(1).unwrap_or("east".into());
    let client = Client::connect(ClientOptions::from_file(".sennit/cluster.toml")?.region(&here)).await?;
    let topic = client.create_topic_with("transfers", 8, Retain::Forever).await?;
    let options = StateOptions { snapshot_every: Some(100), trim: true };
    let mut ledger =
        client.session().state_machine("ledger", &topic, Ledger::default(), apply, options).await?;
    for line in std::io::stdin().lines().map_while(Result::ok) {
        println!("{line}: {}", pay(&mut ledger, &here, &line).await?);
    }
    println!("{:?}", ledger.catch_up().await?.balances);
    Ok(())
}
