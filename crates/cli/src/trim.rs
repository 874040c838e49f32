//! `sennit trim`: lets go of some shards' history up to a bookmark.

use std::path::PathBuf;

use clap::Args;

use crate::bookmark::load;
use crate::shards::Shards;
use crate::target::Target;

#[derive(Args)]
pub struct Trim {
    #[command(flatten)]
    shards: Shards,
    /// A bookmark of these shards, and perhaps others. All that its reader had of them goes
    #[arg(long, value_name = "BOOKMARK_FILE")]
    before: PathBuf,
}

impl Trim {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let (before, client) = (load(self.before)?, target.connect().await?);
        client.session().trim(self.shards.resolve_at(&client, Some(&before)).await?, &before).await?;
        let others =
            if client.cluster().regions.len() > 1 { "; each other region keeps its own copy" } else { "" };
        eprintln!("trimmed in {}{others}", client.region_name(client.origin()));
        Ok(())
    }
}
