//! Bookmark and context files, which a command reads at its start and then keeps up to date.

use std::ffi::OsString;
use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;
use std::{fs, io};

use anyhow::Context as _;
use sennit::Session;
use sennit_wire::{Context, Stamp};

/// A file that holds one value, and is only ever replaced whole. Without a path it does nothing.
pub struct Kept(pub Option<PathBuf>);

impl Kept {
    /// A missing file may be a first use or a typing mistake, and only the user knows which.
    pub fn check_exists(&self, flag: &str, consequence: &str, must_exist: bool) -> anyhow::Result<()> {
        if let Some(path) = self.0.as_ref().filter(|path| !path.exists()) {
            anyhow::ensure!(!must_exist, "the {flag} file {} does not exist", path.display());
            eprintln!("note: creating the {flag} file {}, so {consequence}", path.display());
        }
        Ok(())
    }

    /// A missing or empty file holds nothing yet.
    pub fn load<T: FromStr<Err: Display>>(&self) -> anyhow::Result<Option<T>> {
        let Some(path) = &self.0 else { return Ok(None) };
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
            Ok(bytes) if bytes.is_empty() => Ok(None),
            Ok(bytes) => match String::from_utf8_lossy(&bytes).parse() {
                Ok(value) => Ok(Some(value)),
                Err(error) => anyhow::bail!("{}: {error}", path.display()),
            },
        }
    }

    /// Call this only once what the value covers has been flushed to stdout.
    pub fn save(&self, value: &impl Display) -> anyhow::Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        let mut draft = OsString::from(path);
        draft.push(format!(".{}.new", std::process::id()));
        let replaced = fs::write(&draft, format!("{value}\n")).and_then(|()| fs::rename(&draft, path));
        replaced.with_context(|| format!("cannot write {}", path.display()))
    }
}

/// What the command's user has seen. The session's own context runs ahead of what has been printed.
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
        file.save(&context).map(|()| Self { file, context, is_saved: true })
    }

    pub fn note(&mut self, stamp: Stamp) {
        let newest = &mut self.context.seen[stamp.origin()];
        *newest = stamp.max(*newest);
        self.is_saved = false;
    }

    /// `source` is the context of whatever gave the stamps. Its anchors say which history they are from.
    pub fn save(&mut self, source: &Context) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.is_saved, true) {
            return Ok(());
        }
        for (origin, anchor) in source.anchors.0.iter() {
            self.context.anchors.0[origin] = anchor;
        }
        self.file.save(&self.context)
    }
}
