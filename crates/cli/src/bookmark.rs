//! `sennit bookmark`: splits and joins bookmark files by shard. It needs no cluster.

use std::path::PathBuf;

use anyhow::Context;
use clap::Subcommand;

use crate::kept::Kept;
use crate::shards::Shards;

#[derive(Subcommand)]
pub enum Bookmark {
    /// Print the file's bookmark for only some of its shards
    Split {
        file: PathBuf,
        #[command(flatten)]
        shards: Shards,
    },
    /// Print one bookmark for all of the files' shards, each of which keeps its place
    Join {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

impl Bookmark {
    pub fn run(self) -> anyhow::Result<()> {
        let bookmark = match self {
            Self::Split { file, shards } => {
                let whole = load(file)?;
                whole.split_ranges(&sennit_wire::ShardRanges(shards.ranges()).for_bookmark(&whole))?
            }
            Self::Join { files } => {
                sennit::Bookmark::join(&files.into_iter().map(load).collect::<anyhow::Result<Vec<_>>>()?)?
            }
        };
        println!("{bookmark}");
        Ok(())
    }
}

pub fn load(file: PathBuf) -> anyhow::Result<sennit::Bookmark> {
    Kept(Some(file.clone())).load()?.with_context(|| format!("there is no bookmark in {}", file.display()))
}
