//! `sennit read` and `sennit tail`.
//!
//! Each batch is flushed to stdout before the bookmark and context files move past it. So after
//! Ctrl-C a bookmark resumes exactly, and after a kill it may repeat entries but never skips one.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::{Args, ValueEnum};
use sennit::{Client, Entry, Epoch, Origin, Shard, Stamp, Start, Until};
use serde::{Serialize, Serializer};

use crate::exit;
use crate::kept::{Kept, Seen};
use crate::shards::ShardList;
use crate::target::Target;

#[derive(Args)]
pub struct Read {
    #[command(flatten)]
    reading: Tail,
    /// Where to start, unless the bookmark file has a place
    #[arg(long, value_enum, default_value_t = Edge::Beginning, value_name = "PLACE")]
    from: Edge,
    /// Go on for ever, instead of stopping at the present end
    #[arg(long)]
    follow: bool,
    /// Resume from this file's place, which may come from any region, and keep it up to date
    #[arg(long, value_name = "FILE")]
    bookmark: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Edge {
    /// The first entry ever; fails if retention has dropped any of these shards' history
    Beginning,
    /// Whatever retention has left
    Oldest,
    /// The present end
    End,
}

#[derive(Args)]
pub struct Tail {
    /// The shards, such as 3 or 3,7 or 0-399
    #[arg(long, value_name = "LIST")]
    shard: ShardList,
    /// Wait for all that this file has seen, and keep it up to date
    #[arg(long, value_name = "FILE")]
    context: Option<PathBuf>,
    /// Fail if a --context or --bookmark file does not exist, instead of creating it
    #[arg(long)]
    no_create: bool,
    /// Show each entry's cross-links: the newest epoch of each other region that comes before it
    #[arg(long)]
    links: bool,
    /// Print each entry as a JSON object, with its exact bytes
    #[arg(long)]
    json: bool,
}

impl Read {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let bookmark = Kept(self.bookmark);
        bookmark.check_exists("--bookmark", "nothing is resumed", self.reading.no_create)?;
        let start = match (bookmark.load()?, self.from) {
            (Some(place), _) => Start::Bookmark(place),
            (None, Edge::Beginning) => Start::Beginning,
            (None, Edge::Oldest) => Start::Oldest,
            (None, Edge::End) => Start::End,
        };
        self.reading.replay(target, start, self.follow, bookmark).await
    }
}

impl Tail {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        self.replay(target, Start::End, true, Kept(None)).await
    }

    async fn replay(self, target: &Target, start: Start, follow: bool, bookmark: Kept) -> anyhow::Result<()> {
        let client = target.connect().await?;
        let (session, is_tail) = (client.session(), follow && matches!(start, Start::End));
        let mut seen = Seen::follow(self.context, self.no_create, &session).await?;
        let mut reader =
            session.read(self.shard.0, start, if follow { Until::Forever } else { Until::End }).await?;
        bookmark.save(&reader.bookmark())?;
        let mut interrupted = exit::interruption(Duration::from_secs(5), exit::FAILED)?;
        if is_tail {
            eprintln!("following {} from its present end", client.region_name(client.origin()));
        }
        let mut printer = Printer::new(client, self.json, self.links);
        loop {
            let batch = tokio::select! {
                biased;
                () = &mut interrupted => {
                    ensure!(follow, "interrupted before the end");
                    return Ok(());
                }
                batch = reader.next_batch() => batch,
            };
            let Some(entries) = batch.transpose()? else { return Ok(()) };
            match printer.print(&entries).await {
                // Whoever was reading has had enough, as `head` does.
                Err(error) if is_closed_pipe(&error) => return Ok(()),
                printed => printed?,
            }
            entries.iter().for_each(|entry| seen.note(entry.stamp));
            // The context goes first, so that it covers all that a resumed bookmark leaves out.
            seen.save(&session.context())?;
            bookmark.save(&reader.bookmark())?;
        }
    }
}

fn is_closed_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

type NamedLinks = BTreeMap<String, Epoch>;

struct Printer {
    client: Client,
    out: BufWriter<io::Stdout>,
    json: bool,
    /// The links of each origin's latest epoch, if links are wanted. All its entries share them.
    links: Option<BTreeMap<Origin, (Epoch, NamedLinks)>>,
}

#[derive(Serialize)]
struct Line<'a> {
    origin: String,
    #[serde(serialize_with = "as_text")]
    stamp: Stamp,
    shards: &'a [Shard],
    #[serde(skip_serializing_if = "Option::is_none")]
    links: Option<&'a NamedLinks>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data_base64: Option<String>,
}

impl Printer {
    fn new(client: Client, json: bool, links: bool) -> Self {
        let out = BufWriter::with_capacity(64 << 10, io::stdout());
        Self { client, out, json, links: links.then(BTreeMap::new) }
    }

    async fn print(&mut self, entries: &[Entry]) -> anyhow::Result<()> {
        for entry in entries {
            self.find_links(entry.stamp).await?;
            let data = str::from_utf8(&entry.data).ok();
            let line = Line {
                origin: self.client.region_name(entry.origin()),
                stamp: entry.stamp,
                shards: entry.shards(),
                links: self.links.as_ref().map(|links| &links[&entry.origin()].1),
                data,
                data_base64: data.is_none().then(|| BASE64_STANDARD.encode(&entry.data)),
            };
            match self.json {
                true => serde_json::to_writer(&mut self.out, &line).map_err(io::Error::from)?,
                false => line.write_plainly(&mut self.out)?,
            }
            self.out.write_all(b"\n")?;
        }
        Ok(self.out.flush()?)
    }

    async fn find_links(&mut self, stamp: Stamp) -> anyhow::Result<()> {
        if let Some(known) = &mut self.links
            && known.get(&stamp.origin()).is_none_or(|(epoch, _)| *epoch != stamp.epoch())
        {
            let links = self.client.links(stamp).await.with_context(|| format!("no links for {stamp}"))?;
            let named = links.iter().map(|(origin, epoch)| (self.client.region_name(origin), epoch));
            known.insert(stamp.origin(), (stamp.epoch(), named.collect()));
        }
        Ok(())
    }
}

impl Line<'_> {
    /// Columns are parted by tabs. Control characters are escaped, so an entry takes one line and
    /// cannot command a terminal.
    fn write_plainly(&self, out: &mut impl Write) -> io::Result<()> {
        let shards: Vec<String> = self.shards.iter().map(Shard::to_string).collect();
        write!(out, "{}\t{}\t{}\t", self.origin, self.stamp, shards.join(","))?;
        if let Some(links) = self.links {
            let links: Vec<String> =
                links.iter().map(|(region, epoch)| format!("{region} {epoch}")).collect();
            write!(out, "after [{}]\t", links.join(", "))?;
        }
        match (self.data, &self.data_base64) {
            (Some(text), _) if !text.contains(char::is_control) => out.write_all(text.as_bytes()),
            (Some(text), _) => write!(out, "{text:?}"),
            (None, encoded) => write!(out, "base64:{}", encoded.as_deref().unwrap_or_default()),
        }
    }
}

fn as_text<S: Serializer>(stamp: &Stamp, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(stamp)
}
