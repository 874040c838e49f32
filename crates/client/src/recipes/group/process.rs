//! Consuming a group with a handler. Only the handler's success leads to a commit, so no failure in the application's own
//! code can be covered by a later one. See journal/bug-4122.

use std::time::Duration;

use sennit_wire::ShardSet;

use super::{Member, UnsentResult};
use crate::machine::Sleep;
use crate::{AsEntry, Entry, GroupError, Metadata, RichEntry};

/// A refusal can come at once, as from a full disk. Without a pause, the handler would be called again in a tight loop.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A handler's result, which is appended [with the commit](Member::commit_with).
pub struct Output {
    shards: Vec<ShardSet>,
    entry: OwnedEntry,
}

struct OwnedEntry(Box<dyn AsEntry + Send + Sync>);

impl Output {
    /// An entry for up to 15 shards.
    pub fn new(
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
        entry: impl AsEntry + Send + Sync + 'static,
    ) -> Self {
        Self { shards: shards.into_iter().map(Into::into).collect(), entry: OwnedEntry(Box::new(entry)) }
    }
}

impl AsEntry for OwnedEntry {
    fn data(&self) -> &[u8] {
        self.0.data()
    }

    fn metadata(&self) -> Option<&Metadata> {
        self.0.metadata()
    }

    fn routing_key(&self) -> Option<&[u8]> {
        self.0.routing_key()
    }

    fn as_rich(&self) -> Option<RichEntry<&[u8]>> {
        self.0.as_rich()
    }
}

impl Member {
    /// Gives each entry to `handler`, and then commits it, with the [`Output`] that the handler returns if there is one.
    /// It begins at the stored place, and ends when the member's entries do.
    ///
    /// If the handler fails, this [rewinds](Self::rewind) and returns that error, so the entry comes again. So it does if the
    /// handler panics, or the call is dropped. After the member's own [retryable](GroupError::is_retryable) errors it goes on by
    /// itself, and the handler may get an entry again. Only one of its outputs is stored.
    pub async fn process<E: From<GroupError>>(
        &mut self,
        mut handler: impl AsyncFnMut(Entry) -> Result<Option<Output>, E>,
    ) -> Result<(), E> {
        while let Some(mut entries) = self.begin_work(1).await? {
            self.work(handler(entries.remove(0))).await?;
        }
        Ok(())
    }

    /// Like [`Self::process`], with one call and one commit for up to `limit` entries.
    pub async fn process_batches<E: From<GroupError>>(
        &mut self,
        limit: usize,
        mut handler: impl AsyncFnMut(Vec<Entry>) -> Result<Option<Output>, E>,
    ) -> Result<(), E> {
        while let Some(entries) = self.begin_work(limit).await? {
            self.work(handler(entries)).await?;
        }
        Ok(())
    }

    async fn work<E: From<GroupError>>(
        &mut self,
        handling: impl Future<Output = Result<Option<Output>, E>>,
    ) -> Result<(), E> {
        let unfinished = UnsentResult(&self.0);
        let outcome = handling.await;
        std::mem::forget(unfinished);
        let output = outcome.inspect_err(|_| self.rewind())?;
        Ok(self.finish_work(output).await?)
    }

    /// The next entries after the stored place, or None at the end. The Python package calls its handlers itself, between
    /// this and [`Self::finish_work`].
    #[doc(hidden)]
    pub async fn begin_work(&mut self, limit: usize) -> Result<Option<Vec<Entry>>, GroupError> {
        loop {
            self.rewind();
            match self.next_batch(limit).await.transpose() {
                Err(error) => self.pass_over(error).await?,
                entries => return entries,
            }
        }
    }

    /// Commits the entries of [`Self::begin_work`]. If it succeeds, either they are committed or they will come again.
    #[doc(hidden)]
    pub async fn finish_work(&mut self, output: Option<Output>) -> Result<(), GroupError> {
        let outcome = match output {
            Some(Output { shards, entry }) => self.commit_with(shards, entry).await.map(drop),
            None => self.commit().await,
        };
        match outcome {
            Ok(()) => Ok(()),
            Err(error) => self.pass_over(error).await,
        }
    }

    /// Fails unless the member may go on after this error.
    async fn pass_over(&mut self, error: GroupError) -> Result<(), GroupError> {
        self.rewind();
        if !error.is_retryable() {
            return Err(error);
        }
        if error != GroupError::Replaced {
            tracing::warn!(%error, "a group's member goes back to its stored place");
            self.0.client.shared().run(Sleep::new(RETRY_PAUSE)).await;
        }
        Ok(())
    }
}
