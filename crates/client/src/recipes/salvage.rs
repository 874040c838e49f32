//! The way past lost records, for the shards in which the log keeps its own books.
//!
//! Nothing says which shards a lost record had entries for, so it stops every reader of its lane. But the records of
//! Kafka's groups and of snapshots' indexes merge in any order, and what is left of them is a state that can be used.

use crate::machine::{Passing, Salvage};
use crate::{Bookmark, Entry, ReadError, Reader, Session, Shard, Start, Until};

impl Session {
    /// The shard's intact entries after the bookmark, by their stamps, and a reader that is just past those.
    pub(crate) async fn salvage(
        &self,
        shard: Shard,
        after: Option<&Bookmark>,
        passing: Passing,
    ) -> Result<(Vec<Entry>, Reader), ReadError> {
        let (client, mut reader) = (self.client(), self.read([shard], Start::End, Until::End).await?);
        let (end, mut entries) = (reader.bookmark(), Vec::new());
        let mut start = self.trimmed(&end).await?.lowest_place();
        after.iter().for_each(|after| start.merge(&after.lowest_place()));
        for (origin, until) in end.lowest_place().iter().filter(|(origin, until)| *until > start[*origin]) {
            let layout = client.layout();
            for stream in
                layout.streams_of(shard, origin).filter(|it| layout.first_epoch(*it) <= Some(until.epoch()))
            {
                entries.extend(
                    client.shared().run(Salvage::new(stream, shard, start[origin], until, passing)).await?,
                );
            }
        }
        entries.sort_by_key(|entry| entry.stamp);
        while let Some(entry) = reader.next().await.transpose()? {
            entries.push(entry);
        }
        Ok((entries, reader))
    }
}
