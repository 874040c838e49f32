//! The latest requests for a new incarnation of a named writer.
//!
//! A client repeats its request if the answer is slow. Were each repeat to make a newer incarnation,
//! the client would be fenced by itself, begin again, and never get in.

use std::collections::VecDeque;

use crate::ConnectionId;
use crate::lane::WriterName;

const REMEMBERED: usize = 256;

/// Who asked, under which id, and for which name.
type FenceRequest = (ConnectionId, u64, WriterName);

#[derive(Debug, Default)]
pub(super) struct FenceRequestCache(VecDeque<(FenceRequest, u64)>);

impl FenceRequestCache {
    /// The next incarnation after `newest`, unless that one was made for this very request.
    pub fn incarnation(&mut self, request: FenceRequest, newest: u64) -> u64 {
        if self.0.contains(&(request, newest)) {
            return newest;
        }
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        let next = newest.saturating_add(1);
        self.0.push_back((request, next));
        next
    }
}
