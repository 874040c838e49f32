//! `sennit snapshot`: saves, loads and describes an application's snapshots, and trims behind them.

use std::io::{self, Read, Write};
use std::path::PathBuf;

use anyhow::Context as _;
use clap::Subcommand;
use sennit::json::SnapshotJson;
use sennit::{Client, Session, SnapshotError};
use serde_json::json;

use crate::bookmark;
use crate::exit::Exit;
use crate::kept::Kept;
use crate::shards::Shards;
use crate::target::Target;

const READ_BYTES: usize = 256 << 10;

#[derive(Subcommand)]
pub enum Snapshot {
    /// Store stdin, of any size, as the state that a reader had built at a bookmark
    Save {
        name: String,
        /// The reader's bookmark. It must cover that of the newest snapshot
        #[arg(long, value_name = "FILE")]
        bookmark: PathBuf,
        /// Print it as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Print the newest snapshot's data. Discard it unless this succeeds
    Load {
        name: String,
        /// Replace this file with the snapshot's bookmark, for `sennit read --bookmark`
        #[arg(long, value_name = "FILE")]
        bookmark: Option<PathBuf>,
    },
    /// Show the newest snapshot's size, checksum, age and bookmark
    Describe {
        name: String,
        /// Print it as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// In this region, trim some shards behind the newest snapshot, but not past their consumer groups
    Trim {
        name: String,
        #[command(flatten)]
        shards: Shards,
        /// Print the snapshot as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Show each name that the region knows of
    List {
        /// Print {"name": "…"} for each
        #[arg(long)]
        json: bool,
    },
}

impl Snapshot {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let client = target.connect().await?;
        let session = client.session();
        match self {
            Self::Save { name, bookmark, json } => {
                print(&client, &save(&session, &name, bookmark).await?, json)
            }
            Self::Load { name, bookmark } => load(&session, &name, Kept(bookmark)).await?,
            Self::Describe { name, json } => {
                print(&client, &found(&name, session.describe_snapshot(&name).await?)?, json)
            }
            Self::Trim { name, shards, json } => {
                let shards = shards.resolve(&client).await?;
                let snapshot = found(&name, session.trim_behind_snapshot(&name, shards).await?)?;
                if !json {
                    let region = client.region_name(client.origin());
                    match snapshot.left_for.join(", ").as_str() {
                        "" => println!("trimmed {region} behind this snapshot:"),
                        groups => println!(
                            "trimmed {region} behind this snapshot, but only as far as these consumer groups have \
                             committed: {groups}"
                        ),
                    }
                }
                print(&client, &snapshot, json)
            }
            Self::List { json: false } => {
                client.snapshots().await?.iter().for_each(|name| println!("{name}"))
            }
            Self::List { json: true } => {
                client.snapshots().await?.iter().for_each(|name| println!("{}", json!({ "name": name })))
            }
        }
        Ok(())
    }
}

async fn save(session: &Session, name: &str, bookmark: PathBuf) -> anyhow::Result<sennit::Snapshot> {
    let mut writer = session.begin_snapshot(name, &bookmark::load(bookmark)?).await?;
    let mut buffer = vec![0; READ_BYTES];
    while let length @ 1.. = io::stdin().read(&mut buffer).context("cannot read stdin")? {
        writer.write(&buffer[..length]).await?;
    }
    writer.finish().await.map_err(|error| match &error {
        SnapshotError::Append(cause) if !cause.is_definite() => Exit::unknown(error),
        SnapshotError::Superseded => Exit::conflict(error),
        _ => error.into(),
    })
}

async fn load(session: &Session, name: &str, bookmark: Kept) -> anyhow::Result<()> {
    let mut loading = found(name, session.load_snapshot(name).await?)?;
    while let Some(piece) = loading.next().await.transpose()? {
        io::stdout().write_all(&piece).context("cannot write to stdout")?;
    }
    io::stdout().flush().context("cannot write to stdout")?;
    bookmark.save(&loading.snapshot().bookmark)
}

fn found<T>(name: &str, snapshot: Option<T>) -> anyhow::Result<T> {
    snapshot.with_context(|| format!("this region has no snapshot called {name}"))
}

fn print(client: &Client, snapshot: &sennit::Snapshot, json: bool) {
    let described = SnapshotJson::new(client, snapshot);
    if json {
        return println!("{}", json!(described));
    }
    let SnapshotJson { name, origin, bookmark, bytes, sha256, time, .. } = described;
    println!(
        "{name} has {bytes} bytes, saved in {origin} at {time}\n  sha256\t{sha256}\n  bookmark\t{bookmark}"
    );
}
