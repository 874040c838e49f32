//! Finding how far a reader's shards are trimmed, and starting beyond that.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{
    Bookmark, BookmarkPart, Expired, Lane, Origin, PerOrigin, Refusal, Request, Response, Selection, Shard,
    SharedCutoff, Stamp, Stream, TopicId, shard_ranges,
};

use crate::machine::OpContext;
use crate::machine::calls::{CallId, Target};

/// Asks where what is left of a reader's shards begins, in each of their streams.
#[derive(Default)]
pub struct FindCutoffs {
    /// None once it has been answered.
    pub calls: BTreeMap<Stream, Option<CallId>>,
    found: BTreeMap<Shard, PerOrigin<Stamp>>,
    /// The furthest horizons on each topic's lanes. None is the numbered shards.
    expired: BTreeMap<Option<TopicId>, Expired>,
}

impl FindCutoffs {
    /// Gives the cutoffs once every stream has answered.
    pub fn poll(
        &mut self,
        ctx: &mut OpContext,
        lanes: &[(Lane, Selection)],
    ) -> Result<Option<Vec<SharedCutoff>>, Refusal> {
        for (lane, selection) in lanes {
            for origin in (0..ctx.view.origins).map(Origin) {
                self.poll_stream(ctx, ctx.view.layout.stream_of(*lane, origin), selection)?;
            }
        }
        let is_done = self.calls.values().all(Option::is_none);
        Ok(is_done.then(|| SharedCutoff::group(self.found.clone().into_iter())))
    }

    /// Has the shards begin after all that has expired on any of their lanes. Streams drop their entries at different
    /// moments, so what is left of one may come before a hole in another.
    pub fn skip_expired(&self, bookmark: &mut Bookmark) {
        let mut all = PerOrigin::default();
        self.expired.values().for_each(|expired| all.merge(&expired.all));
        let part = |(topic, expired): (&Option<TopicId>, &Expired)| {
            let mut began = *topic.and_then(|id| expired.topics.get(&id)).unwrap_or(&expired.default);
            began.merge(&all);
            let shards = vec![topic.map_or((Shard(0), Shard(u32::MAX.into())), TopicId::shard_range)];
            BookmarkPart { shards, began, ..BookmarkPart::default() }
        };
        let parts = self.expired.iter().map(part).filter(|part| part.began != PerOrigin::default());
        if let Ok(skipped) = Bookmark::from_parts(bookmark.cluster, parts) {
            bookmark.advance_to(&skipped);
        }
    }

    fn poll_stream(
        &mut self,
        ctx: &mut OpContext,
        stream: Stream,
        selection: &Selection,
    ) -> Result<(), Refusal> {
        let request = |id| Request::Cutoffs { id, stream, selection: selection.clone() };
        let call =
            self.calls.entry(stream).or_insert_with(|| Some(ctx.ask(Target::Replica(stream.lane), request)));
        match call.and_then(|call| ctx.calls.take(call)) {
            None => {}
            Some(Response::Cutoffs { cutoffs, expired, .. }) => {
                *call = None;
                let topics = match selection {
                    Selection::All => BTreeSet::from([None]),
                    Selection::Only(shards) => shards.iter().map(|shard| shard.topic()).collect(),
                };
                topics.into_iter().for_each(|topic| self.expired.entry(topic).or_default().merge(&expired));
                for SharedCutoff { shards, place, .. } in cutoffs {
                    shards.into_iter().for_each(|shard| self.found.entry(shard).or_default().merge(&place));
                }
            }
            Some(Response::Refused { refusal, .. }) => return Err(refusal),
            Some(_) => unreachable!("a call takes only answers that fit it"),
        }
        Ok(())
    }
}

/// Has each of these shards begin after its cutoff, and leaves the bookmark's other shards where they are.
pub fn skip_cutoffs(bookmark: &mut Bookmark, cutoffs: Vec<SharedCutoff>) {
    let cluster = bookmark.cluster;
    let piece = |SharedCutoff { shards, place, .. }| {
        Bookmark::new(
            cluster,
            BookmarkPart { shards: shard_ranges(&shards), began: place, ..BookmarkPart::default() },
        )
    };
    if let Ok(skipped) = Bookmark::join(&cutoffs.into_iter().map(piece).collect::<Vec<_>>()) {
        bookmark.advance_to(&skipped);
    }
}
