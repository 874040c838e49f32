//! Bookmark and context files, which a command reads at its start and then keeps up to date.

use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;
use std::{fs, io};

use anyhow::Context as _;
use sennit::Session;
use sennit_node::files::{self, Secrecy};
use sennit_wire::{Context, Stamp};

/// A file that holds one value, and is only ever replaced whole. Without a path it does nothing.
pub struct Kept(pub Option<PathBuf>);

impl Kept {
    /// A missing file may be a first use or a typing mistake, and only the user knows which. A shell leaves an empty one when
    /// the command that was to fill it fails.
    pub fn check_exists(&self, flag: &str, consequence: &str, must_exist: bool) -> anyhow::Result<()> {
        if let Some(path) = &self.0
            && self.load::<String>()?.is_none()
        {
            let lack = if path.exists() { "is empty" } else { "does not exist" };
            anyhow::ensure!(!must_exist, "the {flag} file {} {lack}", path.display());
            eprintln!("note: creating the {flag} file {}, so {consequence}", path.display());
        }
        Ok(())
    }

    /// A missing or empty file holds nothing yet.
    pub fn load<T: FromStr<Err: Display>>(&self) -> anyhow::Result<Option<T>> {
        let Some(path) = &self.0 else { return Ok(None) };
        match sennit::text::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
            Ok(text) if text.is_empty() => Ok(None),
            Ok(text) => match text.parse() {
                Ok(value) => Ok(Some(value)),
                Err(error) => anyhow::bail!("{}: {error}", path.display()),
            },
        }
    }

    /// The value is durable when this returns. An empty file after a power cut would pass for a first use.
    pub fn save(&self, value: &impl Display) -> anyhow::Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        let replaced = files::replace(path, &format!("{value}\n"), Secrecy::Usual);
        replaced.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Makes the file if it is missing, and keeps other commands from changing it until the result is dropped.
    fn lock(&self) -> anyhow::Result<Option<fs::File>> {
        let Some(path) = &self.0 else { return Ok(None) };
        let locked = match fs::File::options().append(true).create(true).open(path) {
            Err(error) if !path.exists() => Err(error),
            _ => files::lock(path),
        };
        locked.map(Some).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// What the command's user has seen, or is about to. It is saved before it is printed: a context that is ahead only
/// makes others wait for more, but one that is behind lets an effect overtake its cause.
pub struct Seen {
    file: Kept,
    context: Context,
    is_saved: bool,
}

impl Seen {
    /// Has `session` take on the context in the file, if there is one.
    pub async fn follow(path: Option<PathBuf>, must_exist: bool, session: &Session) -> anyhow::Result<Self> {
        let file = Kept(path);
        file.check_exists("--context", "nothing is waited for", must_exist)?;
        let context = match file.load()? {
            Some(context) => {
                session.follow(&context).await.map(|()| context).context("cannot use the context")?
            }
            None => session.context(),
        };
        // A file that cannot be written is better found before anything has been done.
        let mut seen = Self { file, context: context.clone(), is_saved: false };
        seen.save(&context).map(|()| seen)
    }

    pub fn note(&mut self, stamp: Stamp) {
        let newest = &mut self.context.seen[stamp.origin()];
        self.is_saved &= stamp <= *newest;
        *newest = stamp.max(*newest);
    }

    /// Notes and saves all that a session has seen, which includes what its bookmarks had.
    pub fn save_all(&mut self, source: &Context) -> anyhow::Result<()> {
        source.seen.iter().for_each(|(_, stamp)| self.note(stamp));
        self.save(source)
    }

    /// `source` is the context of whatever gave the stamps. Its anchors say which history they are from.
    pub fn save(&mut self, source: &Context) -> anyhow::Result<()> {
        if self.is_saved {
            return Ok(());
        }
        for (origin, anchor) in source.anchors.0.iter() {
            self.context.anchors.0[origin] = anchor;
        }
        // Commands of one pipeline can share the file, so what another has added to it is kept.
        let (_lock, mut merged) = (self.file.lock()?, self.context.clone());
        merged.signed.merge(source.signed.iter());
        if let Some(theirs) = self.file.load::<Context>()?.filter(|it| it.cluster == merged.cluster) {
            for (origin, stamp) in theirs.seen.iter().filter(|(origin, it)| *it > self.context.seen[*origin])
            {
                (merged.seen[origin], merged.anchors.0[origin]) = (stamp, theirs.anchors.0[origin]);
            }
            merged.signed.merge(theirs.signed.iter());
        }
        self.file.save(&merged).map(|()| self.is_saved = true)
    }
}
