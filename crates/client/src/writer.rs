//! A named writer: appends that a restarted program can pick up exactly where they stopped.

use sennit_wire::{Context, Shard, Stamp};

use crate::machine::NamedWriter;
use crate::session::collect_shards;
use crate::{AppendError, Client, Pending};

/// The one live holder of a name. The application numbers its appends, rising from 1.
///
/// After one append fails, all later ones do. Open the name again, and submit once more, in order
/// and under the same numbers and shards, those that [`Self::was_committed`] denies:
///
/// ```no_run
/// # async fn example(client: sennit::Client, invoices: Vec<(u32, String)>) -> Result<(), Box<dyn std::error::Error>> {
/// let writer = client.writer("billing").await?;
/// for (number, (shard, invoice)) in (1..).zip(invoices) {
///     if writer.was_committed(number, [shard]) == Some(false) {
///         writer.append(number, [shard], invoice).await?;
///     }
/// }
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Writer {
    client: Client,
    named: NamedWriter,
}

impl Writer {
    pub(crate) fn new(client: Client, named: NamedWriter) -> Self {
        Self { client, named }
    }

    /// Appends an entry to one shard, or atomically to several.
    pub async fn append(
        &self,
        number: u64,
        shards: impl IntoIterator<Item = impl Into<Shard>>,
        data: impl AsRef<[u8]>,
    ) -> Result<Stamp, AppendError> {
        self.submit(number, shards, data).await.await
    }

    /// Begins an append, waiting only for room.
    pub async fn submit(
        &self,
        number: u64,
        shards: impl IntoIterator<Item = impl Into<Shard>>,
        data: impl AsRef<[u8]>,
    ) -> Pending {
        let (shards, data) = (collect_shards(shards), data.as_ref());
        self.client
            .shared()
            .submit(|machine, now| machine.submit_numbered(now, &self.named, number, &shards, data))
            .await
    }

    /// One more than the highest number that was committed before this opening. Appends that were
    /// in flight together to different lanes may have left holes below it.
    pub fn next_number(&self) -> u64 {
        self.named.next_number()
    }

    /// Whether the append that was given this number and these shards was committed before this
    /// opening. None for an atomic append too old to be remembered.
    ///
    /// A lane keeps only the highest single-shard number that it took. So ask about a hole before
    /// appending past it: afterwards it looks filled.
    pub fn was_committed(
        &self,
        number: u64,
        shards: impl IntoIterator<Item = impl Into<Shard>>,
    ) -> Option<bool> {
        self.named.was_committed(number, &collect_shards(shards))
    }

    /// What this opening has had acknowledged.
    pub fn context(&self) -> Context {
        self.named.session().context()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.client.shared().with(|state, _| state.machine.close_writer(&self.named));
    }
}
