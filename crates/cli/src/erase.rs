//! `sennit erase`: takes entries off every region's disks, and out of its bucket.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::bail;
use clap::Args;
use sennit::{Client, Copies, Session, ShardSet, Status, TopicError};
use tokio::time::sleep;

use crate::bookmark::load;
use crate::exit::Exit;
use crate::progress::Progress;
use crate::shards::Shards;
use crate::status::{POLL_EVERY, parse_seconds};
use crate::target::Target;

#[derive(Args)]
#[command(
    after_help = "Without --before it deletes whole topics, and erases the deleted topics of those names too. \
    It needs the grant --erase, which an administrator does not have."
)]
pub struct Erase {
    #[command(flatten)]
    shards: Shards,
    /// A bookmark of these shards, and perhaps others. All that its reader had of them goes
    #[arg(long, value_name = "BOOKMARK_FILE")]
    before: Option<PathBuf>,
    /// Confirm it. It cannot be undone. Without this, it only lists the copies that it would leave
    #[arg(long)]
    yes: bool,
    /// Wait up to this long for the bytes to be gone, and fail if they are not
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, requires = "yes")]
    wait: Option<std::time::Duration>,
}

impl Erase {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let before = self.before.map(load).transpose()?;
        let names = match (&before, self.shards.only_topics()) {
            (None, None) => return Err(Exit::usage("to erase single shards, say how far with --before")),
            (None, Some(names)) => names,
            (Some(_), _) => &[],
        };
        let client = target.connect().await?;
        let session = client.session();
        let sets = match &before {
            Some(before) => self.shards.resolve_at(&client, Some(before)).await?,
            None => living_topics(&client, names).await?,
        };
        print_copies(&session, &sets, before.as_ref()).await?;
        if !self.yes {
            return Err(Exit::usage("nothing was erased; add --yes to go ahead"));
        }
        if let Some(before) = &before {
            session.erase(sets, before).await?;
        }
        for name in names {
            client.erase_topic(name).await?;
        }
        let Some(wait) = self.wait else {
            eprintln!("ordered; `sennit status` says when the bytes are gone");
            return Ok(());
        };
        let (start, mut progress, clients) = (Instant::now(), Progress::start(), target.start_all()?);
        loop {
            let erasure = Status::gather(&clients).await.erasure;
            match erasure {
                Some(erasure) if erasure.waits.is_empty() => {
                    println!("{erasure}");
                    return Ok(());
                }
                Some(erasure) if start.elapsed() >= wait => bail!("{erasure}"),
                None if start.elapsed() >= wait => bail!("no region says how far the erasure has got"),
                Some(erasure) => progress.report(format!("waiting for {}", erasure.waits[0])),
                None => {}
            }
            sleep(POLL_EVERY).await;
        }
    }
}

/// A topic that is deleted can be erased, but not read.
async fn living_topics(client: &Client, names: &[String]) -> anyhow::Result<Vec<ShardSet>> {
    let mut sets = Vec::new();
    for name in names {
        match client.describe_topic(name).await {
            Ok(topic) => sets.push((&topic).into()),
            Err(TopicError::Unknown(_) | TopicError::BeingDeleted(_)) => {
                println!("{name} cannot be read, so its atomic entries' other shards are unknown")
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(sets)
}

async fn print_copies(
    session: &Session,
    sets: &[ShardSet],
    before: Option<&sennit::Bookmark>,
) -> anyhow::Result<()> {
    let Copies { shards, groups, snapshots } = session.find_copies(sets.to_vec(), before).await?;
    let shards = shards.unwrap_or_else(|error| {
        println!("the entries cannot be read, so the other shards of atomic ones are unknown: {error}");
        Vec::new()
    });
    for (what, names) in [
        ("atomic entries stay on these shards", shards),
        ("these groups may have written results", groups),
        ("these snapshots may have what was in the entries", snapshots),
    ] {
        if !names.is_empty() {
            println!("{what}: {}", names.join(", "));
        }
    }
    Ok(())
}
