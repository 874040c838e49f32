//! A reader that can be asked for its bookmark, or closed, while someone else waits on it.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Instant;

use parking_lot::Mutex;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use sennit::{Bookmark, Client, ReadError, Shard, Stamp, Until};

use crate::error;
use crate::handout::{Handout, Reads};
use crate::task::{Task, Threads};
use crate::value::Entry;

#[pyclass(frozen, module = "sennit._native")]
pub struct Reader {
    /// A task that is waiting for entries holds the only other reference.
    state: Arc<Mutex<State>>,
    reads: Reads,
    threads: Threads,
}

struct State {
    source: Source,
    handout: Handout<ReadError>,
    /// The place just before the handout.
    before: Bookmark,
}

enum Source {
    Open { reader: sennit::Reader, client: Client, waiting: Option<Waker> },
    Closed(Box<Bookmark>),
}

impl Reader {
    pub fn new(reader: sennit::Reader, client: Client, threads: Threads) -> Self {
        let (before, source) = (reader.bookmark(), Source::Open { reader, client, waiting: None });
        let state = Arc::new(Mutex::new(State { source, handout: Handout::default(), before }));
        Self { state, reads: Reads::default(), threads }
    }
}

#[pymethods]
impl Reader {
    /// The next entry, or with `batch` all that are ready. Nothing means the end.
    fn take(&self, batch: bool) -> PyResult<Task> {
        if Arc::strong_count(&self.state) > 1 {
            return Err(PyRuntimeError::new_err("another thread or task is waiting on this reader"));
        }
        let state = self.state.clone();
        state.lock().handout.begin_read();
        let task = self.threads.read(async move {
            let unvouched = state.lock().unvouched();
            // They stay after a failure, so the bookmark stays before them.
            if let Some((client, entries)) = unvouched {
                client.check_untrimmed(&entries).await.map_err(error::from_read)?;
                state.lock().handout.vouched_at = Instant::now();
            }
            poll_fn(|context| state.lock().poll_entries(context, batch)).await
        })?;
        Ok(self.reads.number(task))
    }

    /// Ends the last `take`, and has the next give again whatever that gave.
    fn put_back(&self, task: &Task) {
        task.cancel();
        if self.reads.is_last(task) {
            self.state.lock().handout.put_back();
        }
    }

    fn resume(&self, follow: bool) -> PyResult<()> {
        self.threads.check()?;
        let State { source: Source::Open { reader, waiting, .. }, handout, .. } = &mut *self.state.lock()
        else {
            return Err(PyValueError::new_err("the reader is closed; begin another read from its bookmark"));
        };
        reader.resume(if follow { Until::Forever } else { Until::End });
        if handout.is_error() {
            *handout = Handout::default();
        }
        waiting.take().into_iter().for_each(Waker::wake);
        Ok(())
    }

    /// While a read has yet to return, its entries do not count.
    fn bookmark(&self, is_reading: bool) -> String {
        let state = self.state.lock();
        let after = state.source.bookmark();
        let Some(given) = state.handout.given_in_part(is_reading) else { return after.to_string() };
        let mut place = Bookmark { signed: after.signed, ..state.before.clone() };
        for stamp in given {
            place.delivered[stamp.origin()] = stamp;
            place.anchors.0[stamp.origin()] = after.anchors.0[stamp.origin()];
        }
        place.simplified().to_string()
    }

    fn close(&self) {
        let source = &mut self.state.lock().source;
        let closed = Source::Closed(source.bookmark().into());
        if let Source::Open { waiting: Some(waker), .. } = std::mem::replace(source, closed) {
            waker.wake();
        }
    }
}

impl Source {
    fn bookmark(&self) -> Bookmark {
        match self {
            Self::Open { reader, .. } => reader.bookmark(),
            Self::Closed(bookmark) => Bookmark::clone(bookmark),
        }
    }
}

impl State {
    fn unvouched(&self) -> Option<(Client, Vec<(Shard, Stamp)>)> {
        let Source::Open { client, .. } = &self.source else { return None };
        let entries =
            self.handout.unvouched(|shard| self.before.place_on(shard, client.origin()).is_some())?;
        Some((client.clone(), entries))
    }

    fn poll_entries(&mut self, context: &mut Context<'_>, batch: bool) -> Poll<PyResult<Vec<Py<Entry>>>> {
        let Source::Open { reader, client, waiting } = &mut self.source else {
            return Poll::Ready(Ok(Vec::new()));
        };
        if !self.handout.has_more() {
            let polled = reader.poll_output(context);
            *waiting = polled.is_pending().then(|| context.waker().clone());
            ready!(polled);
            self.before = reader.bookmark();
            self.handout = Handout::new(reader.take_output(if batch { usize::MAX } else { 1 }), client)?;
        }
        Poll::Ready(self.handout.give(if batch { usize::MAX } else { 1 }).map_err(error::from_read))
    }
}
