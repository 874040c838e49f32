// A ledger that never overdraws. Each line of stdin is a transfer, such as `t1 east/bank far/ann 100`.
use sennit::{AcrossRegions, Client, ClientOptions, Entry, Retain, StateError, StateMachine, StateOptions};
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
pub async fn pay(ledger: &mut StateMachine<Ledger>, line: &str) -> anyhow::Result<&'static str> {
    let Some((from, _, amount)) = parse(line) else { return Ok("not ID FROM TO AMOUNT") };
    let is_bank = from.split_once('/').is_some_and(|(_, name)| name == "bank");
    let has_funds = |it: &Ledger| is_bank || it.balances.get(from) >= Some(&amount);
    let approve = |it: &Ledger| if has_funds(it) { Ok(line) } else { Err("declined") };
    match ledger.update([from], |it| if it.paid.contains(line) { Err("paid") } else { approve(it) }).await {
        Err(StateError::NotOwner { .. }) => Ok("ask the account's own region"),
        outcome => Ok(outcome?.err().unwrap_or("paid")),
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let here = std::env::args().nth(1).unwrap_or("east".into());
    let client = Client::connect(ClientOptions::from_file(".sennit/cluster.toml")?.region(&here)).await?;
    let topic = client.create_topic_with("transfers", 8, Retain::Forever).await?;
    let options = StateOptions { snapshot_every: Some(100), trim: false };
    let ledger = client.session().state_machine("ledger", &topic, Ledger::default(), apply, options).await?;
    let owner = |_: &Ledger, key: &[u8]| String::from_utf8_lossy(key).split('/').take(1).collect();
    let mut ledger = ledger.across_regions(AcrossRegions::owners(owner));
    for line in std::io::stdin().lines().map_while(Result::ok) {
        println!("{line}: {}", pay(&mut ledger, &line).await?);
    }
    println!("{:?}", ledger.catch_up().await?.balances);
    Ok(())
}
