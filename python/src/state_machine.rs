//! The SDK's state machine over a Python object. Python polls each task itself, so it also runs the callbacks.

use std::cell::RefCell;
use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::exceptions::{PyRuntimeError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use sennit::{AcrossRegions, Functions, SharedStateMachine, StateOptions};

use crate::error::from_state;
use crate::snapshot::Snapshot;
use crate::task::{Task, Threads};
use crate::value::{Data, Entry, Stamp};

type State = Py<PyAny>;

/// The machine's state as of its last call. It is held apart, so that it can be looked at while a task waits for entries.
#[derive(Clone)]
struct Shown(Arc<Mutex<State>>);

thread_local! {
    /// The machines whose functions this thread is in. A call of one of those would wait for itself.
    static CALLING: RefCell<Vec<Shown>> = const { RefCell::new(Vec::new()) };
}

impl Shown {
    /// A restore replaces the state with another object.
    fn set(&self, state: &State) {
        // Dropping the old state can run Python code, so that is done outside the lock.
        let _old = Python::attach(|py| std::mem::replace(&mut *self.0.lock(), state.clone_ref(py)));
    }

    /// Runs one of the application's functions.
    fn call<T>(&self, function: impl FnOnce(Python<'_>) -> T) -> T {
        CALLING.with_borrow_mut(|machines| machines.push(self.clone()));
        let output = Python::attach(function);
        CALLING.with_borrow_mut(Vec::pop);
        output
    }
}

/// `initial`, `apply`, `encode` and `decode`.
pub type Application = (Py<PyAny>, Py<PyAny>, Py<PyAny>, Py<PyAny>);

/// `home`, `commutes` and `owner`.
pub type Declaration = (Option<String>, bool, Option<Py<PyAny>>);

fn across_regions(declaration: Declaration, shown: Shown) -> PyResult<Option<AcrossRegions<State>>> {
    Ok(Some(match declaration {
        (None, false, None) => return Ok(None),
        (Some(region), false, None) => AcrossRegions::Home(region),
        (None, true, None) => AcrossRegions::Commuting,
        (None, false, Some(owner)) => AcrossRegions::Owners(Box::new(move |state, key| {
            Ok(shown.call(|py| owner.call1(py, (state, PyBytes::new(py, key)))?.extract::<String>(py))?)
        })),
        _ => return Err(PyValueError::new_err("give only one of home, commutes and owner")),
    }))
}

#[pyclass(frozen, module = "sennit._native")]
pub struct StateMachine {
    machine: SharedStateMachine<State>,
    shown: Shown,
    client: sennit::Client,
    threads: Threads,
}

impl StateMachine {
    pub async fn open(
        session: sennit::Session,
        name: String,
        topic: sennit::Topic,
        (initial, apply, encode, decode): Application,
        options: StateOptions,
        declaration: Declaration,
        threads: Threads,
    ) -> PyResult<Self> {
        let client = session.client().clone();
        let shown = Shown(Arc::new(Mutex::new(Python::attach(|py| py.None()))));
        let declared = across_regions(declaration, shown.clone())?;
        let [applying, encoding, decoding] = [(); 3].map(|()| shown.clone());
        let functions = Functions::<State> {
            apply: Box::new(move |state, entry| {
                applying.set(state);
                applying.call(|py| match apply.call1(py, (&*state, Entry::new(py, entry, &client)))? {
                    nothing if nothing.is_none(py) => Ok(()),
                    _ => {
                        Err(PyTypeError::new_err("apply must change the state in place, and return None")
                            .into())
                    }
                })
            }),
            encode: Box::new(move |state| {
                encoding.call(|py| Ok(encode.call1(py, (state,))?.extract::<Data>(py)?.0))
            }),
            decode: Box::new(move |bytes| {
                Ok(decoding.call(|py| decode.call1(py, (PyBytes::new(py, bytes),)))?)
            }),
        };
        let machine = sennit::StateMachine::open(&session, &name, &topic, initial, functions, options);
        let mut machine = machine.await.map_err(from_state)?;
        if let Some(declared) = declared {
            machine = machine.across_regions(declared);
        }
        shown.set(machine.state());
        Ok(Self { machine: machine.into_shared(), shown, client: session.client().clone(), threads })
    }

    /// It logs before the call begins, so that an exception from a handler hides no outcome.
    fn begin_call(&self) -> PyResult<SharedStateMachine<State>> {
        self.threads.check()?;
        if CALLING.with_borrow(|machines| machines.iter().any(|it| Arc::ptr_eq(&it.0, &self.shown.0))) {
            return Err(PyRuntimeError::new_err("a state machine cannot be called from its own functions"));
        }
        if let Some(warning) = self.machine.peek(sennit::StateMachine::take_warning).flatten() {
            Python::attach(|py| {
                let logger = py.import("logging")?.call_method1("getLogger", ("sennit",))?;
                logger.call_method1("warning", (warning,)).map(drop)
            })?;
        }
        Ok(self.machine.clone())
    }
}

#[pymethods]
impl StateMachine {
    fn state(&self, py: Python<'_>) -> Py<PyAny> {
        if self.threads.check().is_ok() {
            self.machine.peek(|machine| self.shown.set(machine.state()));
        }
        self.shown.0.lock().clone_ref(py)
    }

    fn catch_up(&self) -> PyResult<Task> {
        let (machine, shown) = (self.begin_call()?, self.shown.clone());
        self.threads.task(async move { machine.catch_up(|state| shown.set(state)).await.map_err(from_state) })
    }

    fn follow(&self) -> PyResult<Task> {
        let machine = self.begin_call()?;
        self.threads.task(async move { machine.follow().await.map_err(from_state) })
    }

    fn update(&self, keys: Vec<Data>, decide: Py<PyAny>) -> PyResult<Task> {
        let (machine, shown) = (self.begin_call()?, self.shown.clone());
        // The reason for making no entry is None, or what `decide` raised.
        let decide = move |state: &State| {
            shown.set(state);
            let decided = shown.call(|py| decide.call1(py, (state,))?.extract::<Option<Data>>(py));
            decided.map_err(Some)?.map(|data| data.0).ok_or(None)
        };
        self.threads.task(async move {
            match machine.update(keys.into_iter().map(|key| key.0), decide).await.map_err(from_state)? {
                Ok(stamp) => Ok(Some(Stamp(stamp))),
                Err(raised) => raised.map_or(Ok(None), Err),
            }
        })
    }

    fn save_snapshot(&self) -> PyResult<Task> {
        let (machine, client) = (self.begin_call()?, self.client.clone());
        self.threads.task(async move {
            Ok(Snapshot::new(machine.save_snapshot().await.map_err(from_state)?, &client))
        })
    }
}
