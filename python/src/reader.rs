//! A reader that can be asked for its bookmark, or closed, while someone else waits on it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use sennit::{Bookmark, Client, Until};

use crate::error;
use crate::task::{Task, Threads};
use crate::value::Entry;

#[pyclass(frozen, module = "sennit._native")]
pub struct Reader {
    /// A task that is waiting for entries holds the only other reference.
    state: Arc<Mutex<State>>,
    threads: Threads,
}

enum State {
    Open { reader: sennit::Reader, client: Client, waiting: Option<Waker> },
    Closed(Box<Bookmark>),
}

impl Reader {
    pub fn new(reader: sennit::Reader, client: Client, threads: Threads) -> Self {
        Self { state: Arc::new(Mutex::new(State::Open { reader, client, waiting: None })), threads }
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
        self.threads.task(poll_fn(move |context| state.lock().poll_entries(context, batch)))
    }

    fn resume(&self, follow: bool) -> PyResult<()> {
        self.threads.check()?;
        if let State::Open { reader, waiting, .. } = &mut *self.state.lock() {
            reader.resume(if follow { Until::Forever } else { Until::End });
            waiting.take().into_iter().for_each(Waker::wake);
        }
        Ok(())
    }

    fn bookmark(&self) -> String {
        self.state.lock().bookmark().to_string()
    }

    fn close(&self) {
        let mut state = self.state.lock();
        let closed = State::Closed(state.bookmark().into());
        if let State::Open { waiting: Some(waker), .. } = std::mem::replace(&mut *state, closed) {
            waker.wake();
        }
    }
}

impl State {
    fn bookmark(&self) -> Bookmark {
        match self {
            Self::Open { reader, .. } => reader.bookmark(),
            Self::Closed(bookmark) => Bookmark::clone(bookmark),
        }
    }

    fn poll_entries(&mut self, context: &mut Context<'_>, batch: bool) -> Poll<PyResult<Vec<Entry>>> {
        let Self::Open { reader, client, waiting } = self else { return Poll::Ready(Ok(Vec::new())) };
        // The SDK's calls lose nothing when they are dropped, so each poll can make a new one.
        let polled = match batch {
            true => pin!(reader.next_batch()).poll(context),
            false => pin!(reader.next()).poll(context).map_ok(|entry| vec![entry]),
        };
        *waiting = polled.is_pending().then(|| context.waker().clone());
        polled.map(|entries| {
            let entries = entries.transpose().map_err(error::from_read)?.unwrap_or_default();
            Ok(Python::attach(|py| entries.iter().map(|entry| Entry::new(py, entry, client)).collect()))
        })
    }
}
