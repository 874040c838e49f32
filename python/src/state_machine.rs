//! The SDK's state machine over a Python object. Python polls each task itself, so it also runs the callbacks.

use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use sennit::{Functions, StateOptions};
use tokio::sync::OwnedMutexGuard;

use crate::error::from_state;
use crate::snapshot::Snapshot;
use crate::task::{Exclusive, Task, Threads};
use crate::value::{Data, Entry, Stamp};

type State = Py<PyAny>;

/// The machine's state as of its last call. It is held apart, so that it can be looked at while a task waits for entries.
#[derive(Clone)]
struct Shown(Arc<Mutex<State>>);

impl Shown {
    /// A restore replaces the state with another object.
    fn set(&self, state: &State) {
        // Dropping the old state can run Python code, so that is done outside the lock.
        let _old = Python::attach(|py| std::mem::replace(&mut *self.0.lock(), state.clone_ref(py)));
    }
}

/// `initial`, `apply`, `encode` and `decode`.
pub type Application = (Py<PyAny>, Py<PyAny>, Py<PyAny>, Py<PyAny>);

#[pyclass(frozen, module = "sennit._native")]
pub struct StateMachine(Exclusive<sennit::StateMachine<State>>, Shown);

impl StateMachine {
    pub async fn open(
        session: sennit::Session,
        name: String,
        topic: sennit::Topic,
        (initial, apply, encode, decode): Application,
        options: StateOptions,
        threads: Threads,
    ) -> PyResult<Self> {
        let client = session.client().clone();
        let functions = Functions::<State> {
            apply: Box::new(move |state, entry| {
                Python::attach(|py| match apply.call1(py, (&*state, Entry::new(py, entry, &client)))? {
                    nothing if nothing.is_none(py) => Ok(()),
                    _ => {
                        Err(PyTypeError::new_err("apply must change the state in place, and return None")
                            .into())
                    }
                })
            }),
            encode: Box::new(move |state| {
                Python::attach(|py| Ok(encode.call1(py, (state,))?.extract::<Data>(py)?.0))
            }),
            decode: Box::new(move |bytes| {
                Ok(Python::attach(|py| decode.call1(py, (PyBytes::new(py, bytes),)))?)
            }),
        };
        let machine = sennit::StateMachine::open(&session, &name, &topic, initial, functions, options);
        let machine = machine.await.map_err(from_state)?;
        let shown = Shown(Arc::new(Mutex::new(Python::attach(|py| machine.state().clone_ref(py)))));
        Ok(Self(Exclusive::new(machine, session.client(), threads), shown))
    }

    fn lock(&self) -> PyResult<OwnedMutexGuard<sennit::StateMachine<State>>> {
        self.0.lock().inspect(|machine| self.1.set(machine.state()))
    }

    /// It logs before the call begins, so that an exception from a handler hides no outcome.
    fn begin_call(&self) -> PyResult<OwnedMutexGuard<sennit::StateMachine<State>>> {
        let machine = self.lock()?;
        if let Some(warning) = machine.take_warning() {
            Python::attach(|py| {
                let logger = py.import("logging")?.call_method1("getLogger", ("sennit",))?;
                logger.call_method1("warning", (warning,)).map(drop)
            })?;
        }
        Ok(machine)
    }
}

#[pymethods]
impl StateMachine {
    fn state(&self, py: Python<'_>) -> Py<PyAny> {
        self.lock().ok();
        self.1.0.lock().clone_ref(py)
    }

    fn catch_up(&self) -> PyResult<Task> {
        let mut machine = self.begin_call()?;
        self.0.threads.task(async move { machine.catch_up().await.map(drop).map_err(from_state) })
    }

    fn follow(&self) -> PyResult<Task> {
        let mut machine = self.begin_call()?;
        self.0.threads.task(async move { machine.follow().await.map(drop).map_err(from_state) })
    }

    fn update(&self, keys: Vec<Data>, decide: Py<PyAny>) -> PyResult<Task> {
        let (mut machine, shown) = (self.begin_call()?, self.1.clone());
        // The reason for making no entry is None, or what `decide` raised.
        let decide = move |state: &State| {
            shown.set(state);
            let decided = Python::attach(|py| decide.call1(py, (state,))?.extract::<Option<Data>>(py));
            decided.map_err(Some)?.map(|data| data.0).ok_or(None)
        };
        self.0.threads.task(async move {
            match machine.update(keys.into_iter().map(|key| key.0), decide).await.map_err(from_state)? {
                Ok(stamp) => Ok(Some(Stamp(stamp))),
                Err(raised) => raised.map_or(Ok(None), Err),
            }
        })
    }

    fn save_snapshot(&self) -> PyResult<Task> {
        let (mut machine, client) = (self.begin_call()?, self.0.client.clone());
        self.0.threads.task(async move {
            Ok(Snapshot::new(machine.save_snapshot().await.map_err(from_state)?, &client))
        })
    }
}
