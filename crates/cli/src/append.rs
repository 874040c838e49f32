//! `sennit append`: one entry, or a pipeline of lines.
//!
//! ```text
//! stdin ──lines──▶ barrier, submit ──pending appends──▶ print ──▶ the context file, then stdout
//! ```
//!
//! The first failure stops the submitting. Every append already submitted is still accounted for.
//! A script may repeat the command after exit status 1 or 4, so those mean that nothing at all was appended.

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use futures::{StreamExt, stream};
use sennit::json::EntryInput;
use sennit::{
    AppendError, AppendKey, AsEntry, BadEntry, Conditions, KeyedError, Metadata, Pending, Session, ShardSet,
    Stamp, WithMetadata, Writer,
};
use sennit_wire::MAX_ATOMIC_SHARDS;
use tokio::sync::mpsc;

use crate::exit::{self, Exit};
use crate::kept::{Kept, Seen};
use crate::lines::{self, Line, Lines};
use crate::shards::Shards;
use crate::target::Target;

/// The most lines that are submitted and not yet printed.
const MAX_PENDING: usize = 1 << 16;

/// The most reads of stdin that wait for barriers at once. Those share round trips, without which a pipe is six times slower.
const MAX_READS_AHEAD: usize = 64;

const OUTPUT_BUFFER_BYTES: usize = 256 << 10;

/// Later failures are only counted, since one cause can fail a whole pipeline.
const MAX_FAILURES_SHOWN: u64 = 10;

#[derive(Args)]
#[command(group = clap::ArgGroup::new("tags").args(["tag", "guard", "tag_on", "guard_on"]).multiple(true).conflicts_with("writer"))]
#[command(after_help = "With several shards or topics, each entry goes to all of them or to none.")]
pub struct Append {
    #[command(flatten)]
    shards: Shards,
    /// The entry's key, which picks its shard in a topic. This is not --idempotency-key
    #[arg(long)]
    key: Option<OsString>,
    /// A header for the entry, which must be in a topic. Repeat it for more
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_header)]
    header: Vec<(String, String)>,
    /// The entry [default: each line of stdin that is not blank]
    data: Option<OsString>,
    /// Split stdin at each LF and keep every other byte: blank lines, carriage returns and byte order marks too
    #[arg(long, conflicts_with = "data")]
    raw: bool,
    /// With `json`, each entry is an object with its key, headers and data, as `read --json` prints it
    #[arg(long, value_enum, default_value_t = Input::Lines)]
    input: Input,
    /// Append after all that this file has seen, and keep it up to date
    #[arg(long, value_name = "FILE")]
    context: Option<PathBuf>,
    /// Fail if the --context file does not exist, instead of creating it
    #[arg(long)]
    no_create: bool,
    /// Append as this named writer, and fence whoever had the name before
    #[arg(long, value_name = "NAME")]
    writer: Option<String>,
    /// Make it safe to repeat, with a key from `sennit new-key`: a repeat gets the first stamp, or fails. The exit
    /// status is then 1 only if the key was used for another entry, 4 for a conflict, and 3 for any other failure
    #[arg(long, value_name = "KEY", requires = "data", conflicts_with = "writer")]
    #[arg(value_parser = AppendKey::from_text)]
    idempotency_key: Option<AppendKey>,
    /// Tag the entry, so that guards see it. May be repeated. Tagged lines of stdin may land in any order
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    tag: Vec<String>,
    /// Have --unless-changed guard this tag too, without tagging the entry. May be repeated
    #[arg(long, value_name = "TAG", requires = "unless_changed", value_parser = NonEmptyStringValueParser::new())]
    guard: Vec<String>,
    /// Like --tag, on one of the entry's shards, such as 3:ann or orders/2:ann
    #[arg(long, value_name = "SHARD:TAG")]
    tag_on: Vec<String>,
    /// Like --guard, on one of the entry's shards
    #[arg(long, value_name = "SHARD:TAG", requires = "unless_changed")]
    guard_on: Vec<String>,
    /// Append only if no entry of this region with one of those tags follows the bookmark in this file. Otherwise
    /// the exit status is 4. The bookmark must have every shard that the tags are on
    #[arg(long, value_name = "BOOKMARK_FILE", requires = "tags")]
    unless_changed: Option<PathBuf>,
    /// Print {"line": 1, "stamp": "…"} for each acknowledgement, not just the stamp
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Input {
    Lines,
    Json,
}

/// JSON spells a control byte with six, and a header of two bytes takes more than that.
const MAX_JSON_EXPANSION: u64 = 16;

fn parse_json(line: &[u8]) -> anyhow::Result<EntryInput> {
    // The error counts lines from this one.
    let mut entry: EntryInput = serde_json::from_slice(line)
        .map_err(|error| anyhow!(error.to_string().replace(" at line 1 column ", " at column ")))?;
    match entry.take_terms() {
        Some(_) => {
            Err(anyhow!("only a batch over HTTP takes keys, tag_keys, tags, guards and unless_changed"))
        }
        None => Ok(entry),
    }
}

fn parse_header(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=')
        .map(|(name, value)| (name.into(), value.into()))
        .ok_or("a header looks like NAME=VALUE")
}

pub async fn new_key(target: &Target) -> anyhow::Result<()> {
    let key = target.connect().await?.new_key();
    Ok(writeln!(io::stdout(), "{key}")?)
}

impl Append {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        if self.shards.width() > MAX_ATOMIC_SHARDS as u64 {
            return Err(Exit::usage(format!("an append may name at most {MAX_ATOMIC_SHARDS} shards")));
        }
        let metadata = &self.metadata().map_err(Exit::usage)?;
        if self.input == Input::Json && (self.raw || !metadata.is_empty()) {
            return Err(Exit::usage("--input json cannot be used with --key, --header or --raw"));
        }
        if let Some(key) = self.idempotency_key {
            return self.append_keyed(target, key, metadata).await.map_err(|error| {
                match error.downcast_ref() {
                    Some(KeyedError::Reused(_)) => error,
                    Some(keyed) if keyed.conflict().is_some() => Exit::conflict(error),
                    Some(KeyedError::Unknown(_)) => Exit::unknown(error),
                    None if error.downcast_ref::<Exit>().is_some() => error,
                    // Even a run that cannot connect may be the repeat of one that appended.
                    None => Exit::unknown(format!("the append's outcome is unknown: {error:#}")),
                }
            });
        }
        let conditions = self.conditions()?;
        let client = target.connect().await?;
        let session = client.session();
        let needs_barrier = self.needs_barrier();
        let seen = Seen::follow(self.context, self.no_create, &session).await?;
        // Opening a writer fences another, which a mistyped shard should not do.
        let shards = &self.shards.resolve(&client).await?[..];
        let conditions = &client.resolve_conditions(conditions, &self.tag_on, &self.guard_on).await?;
        let writer = match &self.writer {
            Some(name) => Some(client.writer(name).await.context("cannot open the writer")?),
            None => None,
        };
        let interrupted = exit::interruption(Duration::from_secs(5), exit::UNKNOWN)?;
        let source = || writer.as_ref().map_or_else(|| session.context(), Writer::context);
        let mut receipts = Receipts::new(seen, &source, self.json);
        let expansion = if self.input == Input::Json { MAX_JSON_EXPANSION } else { 1 };
        let metadata = (self.input == Input::Lines).then_some(metadata);
        let lines = match self.data {
            Some(data) => lines::only(data.into_vec()),
            None => lines::of_stdin(self.raw, u64::from(client.max_entry_bytes()) * expansion),
        };
        let (submitted, pending) = mpsc::channel(MAX_PENDING);
        let to =
            Destination { session: &session, writer: writer.as_ref(), shards, conditions, needs_barrier };
        let submitting = async move {
            tokio::select! {
                outcome = submit(lines, &to, metadata, &submitted) => outcome,
                () = submitted.closed() => Ok(()),
                () = interrupted => bail!("interrupted before the end of the input"),
            }
        };
        let (input, ()) = tokio::join!(submitting, receipts.collect(pending));
        receipts.finish(input)
    }

    /// Whether the caller may have read more than its context says. That is read once, and lines of stdin come later.
    /// An entry then waits for a [barrier](sennit::Client::barrier), and follows all that the region has delivered.
    fn needs_barrier(&self) -> bool {
        self.context.is_none() || self.data.is_none()
    }

    fn conditions(&self) -> anyhow::Result<Conditions> {
        let tagged = self.tag.iter().fold(Conditions::new(), Conditions::tag);
        let conditions = self.guard.iter().fold(tagged, Conditions::guard);
        let Some(path) = &self.unless_changed else { return Ok(conditions) };
        // Taking a missing file for "no guard" would turn a typing mistake into an overdraft.
        let bookmark = Kept(Some(path.clone())).load()?.with_context(|| {
            format!("there is no bookmark in {}; `sennit read --bookmark` makes one", path.display())
        })?;
        Ok(conditions.unless_changed(&bookmark))
    }

    fn metadata(&self) -> Result<Metadata, BadEntry> {
        let metadata =
            Metadata { key: self.key.clone().map(OsString::into_vec), headers: self.header.clone() };
        if !metadata.is_empty() && self.shards.ranges().iter().all(|(first, _)| first.topic().is_none()) {
            return Err(BadEntry::NeedsTopic);
        }
        metadata.validate().map(|()| metadata)
    }

    async fn append_keyed(self, target: &Target, key: AppendKey, metadata: &Metadata) -> anyhow::Result<()> {
        let interrupted = exit::interruption(Duration::from_secs(5), exit::UNKNOWN)?;
        let append = async {
            let (conditions, needs_barrier) = (self.conditions()?, self.needs_barrier());
            let data = self.data.expect("a key requires DATA").into_vec();
            let parsed =
                (self.input == Input::Json).then(|| parse_json(&data)).transpose().map_err(Exit::usage)?;
            let session = target.connect().await?.session();
            let seen = Seen::follow(self.context, self.no_create, &session).await?;
            let source = || session.context();
            let mut receipts = Receipts::new(seen, &source, self.json);
            let shards = self.shards.resolve(session.client()).await?;
            let conditions =
                session.client().resolve_conditions(conditions, &self.tag_on, &self.guard_on).await?;
            if needs_barrier {
                session.client().barrier().await?;
            }
            let stamp = match parsed {
                Some(entry) => session.append_keyed_if(&key, shards, entry, &conditions).await?,
                None => {
                    session.append_keyed_if(&key, shards, WithMetadata(&data, metadata), &conditions).await?
                }
            };
            receipts.note(1, Ok(stamp));
            receipts.finish(Ok(()))
        };
        tokio::select! {
            outcome = append => outcome,
            () = interrupted => bail!("interrupted"),
        }
    }
}

/// A line's number, and its append or the reason that it has none.
type Submitted = (u64, Result<Pending, AppendError>);

struct Destination<'a> {
    session: &'a Session,
    writer: Option<&'a Writer>,
    shards: &'a [ShardSet],
    conditions: &'a Conditions,
    needs_barrier: bool,
}

impl Destination<'_> {
    async fn submit(&self, number: u64, entry: impl AsEntry) -> Pending {
        match (self.writer, self.shards) {
            (Some(writer), shards) => writer.submit(number, shards.iter().copied(), entry).await,
            (None, [shard]) if self.conditions.is_empty() => self.session.submit(*shard, entry).await,
            (None, shards) => self.session.submit_if(shards.iter().copied(), entry, self.conditions).await,
        }
    }
}

/// Without `metadata`, each line is JSON and has its own.
async fn submit(
    mut lines: Lines,
    to: &Destination<'_>,
    metadata: Option<&Metadata>,
    submitted: &mpsc::Sender<Submitted>,
) -> anyhow::Result<()> {
    let mut numbers = to.writer.map_or(0, Writer::next_number)..;
    let pass_barrier = async |ready| match to.needs_barrier {
        true => (ready, to.session.client().barrier().await.map(drop)),
        false => (ready, Ok(())),
    };
    let mut lines =
        stream::poll_fn(|context| lines.poll_recv(context)).map(pass_barrier).buffered(MAX_READS_AHEAD);
    while let Some((ready, passed)) = lines.next().await {
        let ready = ready.context("cannot read stdin")?;
        for (Line { number: line_number, data }, number) in ready.into_iter().zip(&mut numbers) {
            // Room comes first, so that nothing is submitted whose outcome would go unreported.
            let Ok(room) = submitted.reserve().await else { return Ok(()) };
            let pending = match (passed.and(data.map_err(AppendError::from)), metadata) {
                (Err(error), _) => Err(error),
                (Ok(data), Some(metadata)) => Ok(to.submit(number, WithMetadata(&data, metadata)).await),
                (Ok(data), None) => {
                    let entry = parse_json(&data).with_context(|| format!("line {line_number}"))?;
                    Ok(to.submit(number, entry).await)
                }
            };
            room.send((line_number, pending));
            if passed.is_err() {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// The outcomes so far, in the order of the input.
struct Receipts<'a> {
    /// Lines for stdout, which wait until the context file has their stamps.
    out: Vec<u8>,
    json: bool,
    seen: Seen,
    /// Gives the context of the session or writer that appends.
    source: &'a dyn Fn() -> sennit::Context,
    /// Why stdout or the context file cannot be written.
    broken: Option<anyhow::Error>,
    lines: u64,
    refused: u64,
    /// Of those refused, how many met a conflict.
    conflicts: u64,
    unknown: u64,
}

impl<'a> Receipts<'a> {
    fn new(seen: Seen, source: &'a dyn Fn() -> sennit::Context, json: bool) -> Self {
        Self {
            out: Vec::new(),
            json,
            seen,
            source,
            broken: None,
            lines: 0,
            refused: 0,
            conflicts: 0,
            unknown: 0,
        }
    }

    async fn collect(&mut self, mut appends: mpsc::Receiver<Submitted>) {
        while let Some((line, pending)) = appends.recv().await {
            if pending.as_ref().is_ok_and(|it| it.try_result().is_none()) {
                self.flush();
            }
            self.note(line, async { pending?.await }.await);
            if appends.is_empty() || self.out.len() >= OUTPUT_BUFFER_BYTES {
                self.flush();
            }
            if self.refused + self.unknown > 0 || self.broken.is_some() {
                appends.close();
            }
        }
    }

    fn note(&mut self, line: u64, outcome: Result<Stamp, AppendError>) {
        self.lines += 1;
        match outcome {
            Ok(stamp) => {
                self.seen.note(stamp);
                let printed = match self.json {
                    true => writeln!(self.out, r#"{{"line": {line}, "stamp": "{stamp}"}}"#),
                    false => writeln!(self.out, "{stamp}"),
                };
                printed.expect("memory can be written to");
            }
            Err(error) => {
                if self.refused + self.unknown < MAX_FAILURES_SHOWN {
                    eprintln!("line {line}: {error}");
                }
                self.conflicts += u64::from(error.conflict().is_some());
                *if error.is_definite() { &mut self.refused } else { &mut self.unknown } += 1;
            }
        }
    }

    /// Each of the two is told what was appended, even if the other is broken.
    fn flush(&mut self) {
        let (saved, mut stdout) = (self.seen.save(&(self.source)()), io::stdout());
        let printed = stdout.write_all(&self.out).and_then(|()| stdout.flush());
        self.out.clear();
        self.broken = self.broken.take().or(saved.and(printed.context("cannot write to stdout")).err());
    }

    /// `input` is how the reading of the lines ended.
    fn finish(mut self, input: anyhow::Result<()>) -> anyhow::Result<()> {
        self.flush();
        let Self { lines, refused, conflicts, unknown, .. } = self;
        let appended = lines - refused - unknown;
        let error = if unknown > 0 {
            Exit::unknown(format!("{appended} appended, {refused} refused, {unknown} unknown"))
        } else if refused > conflicts {
            anyhow!("{appended} appended, {refused} refused")
        } else if conflicts > 0 {
            Exit::conflict(format!("{appended} appended, {conflicts} refused for a conflict"))
        } else if let Some(error) = self.broken.or(input.err()) {
            error.context(format!("stopped, with {appended} appended"))
        } else {
            return Ok(());
        };
        Err(if appended > 0 { Exit::unknown(format!("{error:#}")) } else { error })
    }
}
