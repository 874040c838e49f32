//! The SDK's state machine over a Python object. Python polls each task itself, so it also runs the callbacks.

use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use sennit::{Functions, StateOptions};

use crate::error::from_state;
use crate::snapshot::Snapshot;
use crate::task::{Exclusive, Task, Threads};
use crate::value::{Data, Entry, Stamp};

/// The state is held apart from the machine, so that it can be looked at while a task waits for entries.
#[derive(Clone)]
struct State(Arc<Mutex<Py<PyAny>>>);

impl State {
    fn get(&self, py: Python<'_>) -> Py<PyAny> {
        self.0.lock().clone_ref(py)
    }
}

/// `initial`, `apply`, `encode` and `decode`.
pub type Application = (Py<PyAny>, Py<PyAny>, Py<PyAny>, Py<PyAny>);

#[pyclass(frozen, module = "sennit._native")]
pub struct StateMachine(Exclusive<sennit::StateMachine<State>>, State);

impl StateMachine {
    pub async fn open(
        session: sennit::Session,
        name: String,
        topic: sennit::Topic,
        (initial, apply, encode, decode): Application,
        options: StateOptions,
        threads: Threads,
    ) -> PyResult<Self> {
        let state = State(Arc::new(Mutex::new(initial)));
        let (client, held) = (session.client().clone(), state.clone());
        let functions = Functions::<State> {
            apply: Box::new(move |state, entry| {
                Python::attach(|py| {
                    match apply.call1(py, (state.get(py), Entry::new(py, entry, &client)))? {
                        nothing if nothing.is_none(py) => Ok(()),
                        _ => {
                            Err(PyTypeError::new_err("apply must change the state in place, and return None")
                                .into())
                        }
                    }
                })
            }),
            encode: Box::new(move |state| {
                Python::attach(|py| Ok(encode.call1(py, (state.get(py),))?.extract::<Data>(py)?.0))
            }),
            decode: Box::new(move |bytes| {
                let decoded = Python::attach(|py| decode.call1(py, (PyBytes::new(py, bytes),)))?;
                // Dropping the old state can run Python code, so that is done outside the lock.
                let _old = std::mem::replace(&mut *held.0.lock(), decoded);
                Ok(held.clone())
            }),
        };
        let machine = sennit::StateMachine::open(&session, &name, &topic, state.clone(), functions, options);
        Ok(Self(Exclusive::new(machine.await.map_err(from_state)?, session.client(), threads), state))
    }
}

#[pymethods]
impl StateMachine {
    fn state(&self, py: Python<'_>) -> Py<PyAny> {
        self.1.get(py)
    }

    fn catch_up(&self) -> PyResult<Task> {
        let mut machine = self.0.lock()?;
        self.0.threads.task(async move { machine.catch_up().await.map(drop).map_err(from_state) })
    }

    fn follow(&self) -> PyResult<Task> {
        let mut machine = self.0.lock()?;
        self.0.threads.task(async move { machine.follow().await.map(drop).map_err(from_state) })
    }

    fn update(&self, keys: Vec<Data>, decide: Py<PyAny>) -> PyResult<Task> {
        let mut machine = self.0.lock()?;
        // The reason for making no entry is None, or what `decide` raised.
        let decide = move |state: &State| {
            let decided =
                Python::attach(|py| decide.call1(py, (state.get(py),))?.extract::<Option<Data>>(py));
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
        let (mut machine, client) = (self.0.lock()?, self.0.client.clone());
        self.0.threads.task(async move {
            Ok(Snapshot::new(machine.save_snapshot().await.map_err(from_state)?, &client))
        })
    }
}
