//! How a large page or update is sent in parts, so that other answers can overtake it.
//!
//! Its fragments go first, each as a [`Response::PagePart`], and it follows with empty ones in their places. Each
//! fragment is still the slice of its record, and the client uses it where it was received. Only one that is itself too
//! large is cut, and pays for being joined again. See journal/653.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};

use crate::frame::MAX_FRAME_BYTES;
use crate::{Fragment, Malformed, ReadAnswer, Response};

/// Nothing can overtake a frame that has begun to leave, so none has more of a page's entries than this.
const MAX_WHOLE_BYTES: usize = 640 << 10;

/// A larger fragment is cut into pieces of this size.
const PIECE_BYTES: usize = 64 << 10;

impl Response {
    /// Whether [`Self::take_parts`] has any.
    pub fn goes_in_parts(&self) -> bool {
        match self {
            Self::Read { answer: ReadAnswer::Page(page), .. } => page.bytes() > MAX_WHOLE_BYTES,
            Self::Update(update) => update.bytes() > MAX_WHOLE_BYTES,
            _ => false,
        }
    }

    /// Takes out what must be sent ahead of it, in order, in its [flow](Self::bulk_flow).
    pub fn take_parts(&mut self) -> Vec<Self> {
        let mut parts = Vec::new();
        let Some(cursor) = self.bulk_flow().filter(|_| self.goes_in_parts()) else { return parts };
        self.replace_fragments(|fragment| {
            if fragment.len() <= MAX_WHOLE_BYTES {
                parts.push(Self::PagePart { cursor, bytes: fragment, left_bytes: 0 });
            } else {
                parts.extend((0..fragment.len()).step_by(PIECE_BYTES).map(|start| {
                    let end = fragment.len().min(start + PIECE_BYTES);
                    let (bytes, left_bytes) = (fragment.slice(start..end).into(), fragment.len() - end);
                    Self::PagePart { cursor, bytes, left_bytes: left_bytes as u64 }
                }));
            }
            Fragment::default()
        });
        parts
    }

    fn replace_fragments(&mut self, mut replace: impl FnMut(Fragment) -> Fragment) {
        match self {
            Self::Read { answer: ReadAnswer::Page(page), .. } => {
                page.fragments.iter_mut().for_each(|it| *it = replace(std::mem::take(it).into()).into());
            }
            Self::Update(update) => update.fragments_mut().for_each(|it| *it = replace(std::mem::take(it))),
            _ => {}
        }
    }
}

/// Gives one connection's pages their parts back.
#[derive(Default)]
pub struct PageAssembler {
    /// What has come ahead of each flow's next page.
    flows: BTreeMap<u64, Ahead>,
}

#[derive(Default)]
struct Ahead {
    fragments: Vec<Fragment>,
    /// The start of one that comes in pieces.
    unfinished: BytesMut,
}

impl PageAssembler {
    /// Returns the response whole, unless it is a part.
    pub fn push(&mut self, mut response: Response) -> Result<Option<Response>, Malformed> {
        if let Response::PagePart { cursor, bytes, left_bytes } = response {
            self.flows.entry(cursor).or_default().add(bytes, left_bytes);
            return Ok(None);
        }
        if let Some(ahead) = response.bulk_flow().and_then(|flow| self.flows.remove(&flow)) {
            let (mut fragments, mut fits) = (ahead.fragments.into_iter(), ahead.unfinished.is_empty());
            response.replace_fragments(|place| {
                fits &= place.is_empty() && fragments.len() > 0;
                fragments.next().unwrap_or_default()
            });
            if !fits || fragments.len() > 0 {
                return Err(Malformed("a page does not match its parts"));
            }
        }
        Ok(Some(response))
    }
}

impl Ahead {
    fn add(&mut self, piece: Fragment, left_bytes: u64) {
        if left_bytes == 0 && self.unfinished.is_empty() {
            return self.fragments.push(piece);
        }
        self.unfinished.reserve(piece.len() + left_bytes.min(MAX_FRAME_BYTES as u64) as usize);
        self.unfinished.extend_from_slice(&piece);
        if left_bytes == 0 {
            self.fragments.push(Bytes::from(std::mem::take(&mut self.unfinished)).into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Page, ReadId, StreamUpdate, Update, Wire};

    fn fragments(sizes: &[usize]) -> Vec<Bytes> {
        let mut random = fastrand::Rng::with_seed(sizes.len() as u64);
        sizes.iter().map(|size| (0..*size).map(|_| random.u8(..)).collect()).collect()
    }

    fn page(cursor: u64, sizes: &[usize]) -> Response {
        let page = Page { fragments: fragments(sizes), ..Page::default() };
        Response::Read { id: ReadId { cursor, serial: 1 }, answer: ReadAnswer::Page(Box::new(page)) }
    }

    fn update(streams: &[&[usize]]) -> Response {
        let stream = |sizes: &&[usize]| StreamUpdate {
            fragments: fragments(sizes).into_iter().map(Fragment::from).collect(),
            ..StreamUpdate::default()
        };
        Response::Update(Box::new(Update {
            streams: streams.iter().map(stream).collect(),
            ..Update::default()
        }))
    }

    fn in_parts(mut response: Response) -> Vec<Response> {
        response.take_parts().into_iter().chain([response]).collect()
    }

    #[test]
    fn pages_whose_parts_are_interleaved_arrive_as_they_were() {
        let warning = Response::Read { id: ReadId { cursor: 1, serial: 1 }, answer: ReadAnswer::Delayed };
        let sent = [
            warning.clone(),
            page(3, &[MAX_WHOLE_BYTES]),
            page(2, &[MAX_WHOLE_BYTES, 0, 1]),
            page(1, &[5, 16 * PIECE_BYTES, 5]),
            update(&[&[300_000, 300_000], &[], &[MAX_WHOLE_BYTES + 1, 1 << 20]]),
        ];
        let mut flows = sent.clone().map(|response| in_parts(response).into_iter());
        let (mut assembler, mut received) = (PageAssembler::default(), Vec::new());
        while flows.iter().any(|flow| flow.len() > 0) {
            for part in flows.iter_mut().rev().filter_map(Iterator::next) {
                assert!(part.to_bytes().len() < MAX_WHOLE_BYTES + 100);
                received.extend(assembler.push(part).unwrap());
            }
        }
        received.swap(0, 1);
        assert!(received == sent && assembler.flows.is_empty());
    }

    #[test]
    fn fragments_of_the_usual_size_are_not_copied() {
        let sent = update(&[&[300_000], &[400_000], &[500_000]]);
        let mut assembler = PageAssembler::default();
        let received = in_parts(sent.clone()).into_iter().find_map(|part| assembler.push(part).unwrap());
        let addresses = |mut response: Response| {
            let mut addresses = Vec::new();
            response.replace_fragments(|fragment| {
                addresses.push(fragment.as_ptr());
                fragment
            });
            addresses
        };
        assert_eq!(addresses(received.unwrap()), addresses(sent));
    }

    #[test]
    fn a_page_with_a_fragment_too_few_or_too_many_is_refused() {
        let parts = in_parts(page(1, &[400_000, 400_000]));
        for order in [&[0, 2][..], &[0, 1, 1, 2]] {
            let mut assembler = PageAssembler::default();
            assert!(order.iter().any(|place| assembler.push(parts[*place].clone()).is_err()));
        }
    }
}
