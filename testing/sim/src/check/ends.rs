//! A head's answer to "where is the end?" covers all that the lane had committed when the question
//! arrived, with the slots that were open then resolved. A deposed head cannot know that much.

use std::collections::BTreeMap;

use sennit_protocol::ConnectionId;
use sennit_wire::{Origin, Request, Response, Selection, Stream, StreamState};

use super::Commits;

/// For each question, what it was about and the stream's true end when it first arrived.
#[derive(Default)]
pub struct Ends(BTreeMap<(ConnectionId, u64), (Stream, Selection, StreamState)>);

impl Ends {
    pub fn record_request(
        &mut self,
        commits: &Commits,
        region: Origin,
        from: ConnectionId,
        request: &Request,
    ) {
        if let Request::End { id, lane, selection } = request {
            let stream = Stream { lane: *lane, origin: region };
            self.0.entry((from, *id)).or_insert_with(|| (stream, selection.clone(), commits.tip(stream)));
        }
    }

    pub fn judge(&self, commits: &Commits, to: ConnectionId, response: &Response) {
        let Response::End { id, stream_state, .. } = response else { return };
        let (stream, selection, truth) = &self.0[&(to, *id)];
        assert!(
            stream_state.position >= truth.position,
            "Q1: a head gave an old end: {stream_state:?} of {stream:?}, after {truth:?}"
        );
        let holds =
            &commits.records(*stream)[stream_state.position.index as usize - 1].header().open_reservations;
        let open = holds.iter().find(|hold| hold.stamp <= truth.clock && selection.contains(hold.shard));
        assert!(
            open.is_none(),
            "Q1: a head gave an end with a slot still open before it: {open:?} of {stream:?}"
        );
    }
}
