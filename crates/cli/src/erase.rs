//! `sennit erase`: takes entries off every region's disks, and out of its bucket.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::bail;
use clap::Args;
use futures::future::join_all;
use sennit::status::RegionStatus;
use sennit::{Client, Copies, Session, ShardSet, Status, TopicError};
use sennit_wire::Erasure;
use tokio::time::{sleep, timeout};

use crate::bookmark::load;
use crate::exit::Exit;
use crate::progress::Progress;
use crate::shards::Shards;
use crate::status::{POLL_EVERY, parse_seconds};
use crate::target::Target;

/// A region that is down must not hold up `--wait` for the client's whole timeout.
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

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
    wait: Option<Duration>,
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
        let order = match &before {
            Some(before) => session.erase_shards(sets, before).await?,
            None => client.erase_topics(names).await?,
        };
        let Some(wait) = self.wait else {
            eprintln!("ordered; `sennit status` says when the bytes are gone");
            return Ok(());
        };
        let (start, mut progress, clients) = (Instant::now(), Progress::start(), target.start_all()?);
        loop {
            let mut status = Status::gather(&clients).await;
            if status.erasure.as_ref().is_none_or(|it| it.waits.is_empty()) {
                let waits = regions_without(&order, &clients, &status).await?;
                if let Some(erasure) = &mut status.erasure {
                    erasure.waits = waits;
                }
            }
            match status.erasure {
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

/// Status speaks only of the orders that the regions have, so each living one is asked about this very order. It gives a wait for each
/// that lacks it, and fails if all do.
async fn regions_without(
    order: &Erasure,
    clients: &[Client],
    status: &Status,
) -> anyhow::Result<Vec<String>> {
    let living = clients.iter().zip(&status.regions).filter(|(_, region)| !region.retired);
    let ask = async |(client, region): (&Client, &RegionStatus)| {
        (region.name.clone(), timeout(ASK_TIMEOUT, client.has_erasure(order)).await.ok().and_then(Result::ok))
    };
    let answers = join_all(living.map(ask)).await;
    if answers.iter().all(|(_, has_order)| *has_order == Some(false)) {
        bail!("no living region has the order, which was lost in a retirement or an overrule; give it again");
    }
    let lacking = answers.into_iter().filter(|(_, has_order)| *has_order != Some(true));
    Ok(lacking.map(|(name, _)| format!("{name} to say that it has this order")).collect())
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
    let Copies { shards, lacks_shards, groups, snapshots } =
        session.find_copies(sets.to_vec(), before).await?;
    let shards = shards.unwrap_or_else(|error| {
        println!("the entries cannot be read, so the other shards of atomic ones are unknown: {error}");
        Vec::new()
    });
    if lacks_shards {
        println!(
            "some entries are trimmed, expired or deleted, so the other shards of atomic ones among them are unknown"
        );
    }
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
