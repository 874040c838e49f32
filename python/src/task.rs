//! Futures that Python drives itself.
//!
//! A task is polled only by the thread that asked for it. So one that is interrupted or cancelled
//! does nothing more, and the threads that carry the connections never need the interpreter.
//!
//! See journal/42.

use std::cell::RefCell;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{mem, process};

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone};
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyRuntimeError, PyTimeoutError};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OwnedMutexGuard;

use crate::value::Seconds;

/// How often a blocked thread looks for Ctrl-C.
const SIGNAL_CHECK: Duration = Duration::from_millis(50);

/// The threads that carry one process's connections. They do not survive a fork.
#[derive(Clone, Copy)]
pub struct Threads {
    runtime: &'static Runtime,
    pid: u32,
}

impl Threads {
    pub fn of_this_process() -> PyResult<Self> {
        static LATEST: Mutex<Option<Threads>> = Mutex::new(None);
        let (mut latest, pid) = (LATEST.lock(), process::id());
        if let Some(threads) = latest.filter(|threads| threads.pid == pid) {
            return Ok(threads);
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(2).thread_name("sennit").enable_all().build()?;
        Ok(*latest.insert(Self { runtime: Box::leak(Box::new(runtime)), pid }))
    }

    pub fn check(self) -> PyResult<()> {
        match self.pid == process::id() {
            true => Ok(()),
            false => {
                Err(PyRuntimeError::new_err("a client does not survive a fork; connect again in the child"))
            }
        }
    }

    pub fn task<T>(self, future: impl Future<Output = PyResult<T>> + Send + 'static) -> PyResult<Task>
    where
        T: for<'py> IntoPyObject<'py>,
    {
        self.check()?;
        let mut future = future.map(|output| Python::attach(|py| output?.into_py_any(py))).boxed();
        let entered = std::future::poll_fn(move |context| {
            let _entered = self.runtime.enter();
            future.poll_unpin(context)
        });
        Ok(Task { work: Mutex::new(Some(entered.boxed())), is_read: false, number: 0 })
    }

    /// A task whose output counts as given once it ends. It stands still while a signal's handler runs, since the handler's
    /// bookmark or commit would cover what the interrupted caller has not got.
    pub fn read<T>(self, future: impl Future<Output = PyResult<T>> + Send + 'static) -> PyResult<Task>
    where
        T: for<'py> IntoPyObject<'py>,
    {
        Ok(Task { is_read: true, ..self.task(future)? })
    }
}

/// Something that one thread or task at a time can wait on.
pub struct Exclusive<T> {
    value: Arc<tokio::sync::Mutex<T>>,
    pub client: sennit::Client,
    pub threads: Threads,
}

impl<T> Exclusive<T> {
    pub fn new(value: T, client: &sennit::Client, threads: Threads) -> Self {
        Self { value: Arc::new(tokio::sync::Mutex::new(value)), client: client.clone(), threads }
    }

    pub fn lock(&self) -> PyResult<OwnedMutexGuard<T>> {
        self.threads.check()?;
        let busy = |_| PyRuntimeError::new_err("another thread or task is waiting on this object");
        self.value.clone().try_lock_owned().map_err(busy)
    }
}

type Work = BoxFuture<'static, PyResult<Py<PyAny>>>;

/// Work that has not begun until it is waited for or polled.
#[pyclass(frozen, generic, module = "sennit._native")]
pub struct Task {
    work: Mutex<Option<Work>>,
    is_read: bool,
    /// If it can be put back, its number among [its source's reads](crate::handout::Reads).
    pub number: u64,
}

impl Task {
    fn take(&self) -> PyResult<Work> {
        self.work.lock().take().ok_or_else(|| PyRuntimeError::new_err("the task is over"))
    }

    fn poll_with(&self, waker: &Waker) -> PyResult<Option<(Py<PyAny>,)>> {
        let mut work = self.take()?;
        match work.poll_unpin(&mut Context::from_waker(waker)) {
            Poll::Ready(output) => Ok(Some((output?,))),
            Poll::Pending => {
                *self.work.lock() = Some(work);
                Ok(None)
            }
        }
    }
}

#[pymethods]
impl Task {
    /// Blocks, letting other threads run. A timeout or a signal's exception drops the work.
    #[pyo3(signature = (timeout=None))]
    fn wait(&self, py: Python<'_>, timeout: Option<Seconds>) -> PyResult<Py<PyAny>> {
        thread_local!(static WAKER: Waker = Arc::new(Unpark(thread::current())).into());
        let deadline = timeout.map(|Seconds(timeout)| Instant::now() + timeout);
        let mut work = MaybeDone::Future(self.take()?);
        loop {
            WAKER.with(|waker| advance(&mut work, waker));
            if let Some(output) = Pin::new(&mut work).take_output() {
                return output;
            }
            WAKER.with(advance_interrupted);
            let left =
                deadline.map_or(SIGNAL_CHECK, |deadline| deadline.saturating_duration_since(Instant::now()));
            if left.is_zero() {
                return Err(PyTimeoutError::new_err("the timeout passed; it is safe to wait again"));
            }
            py.detach(|| thread::park_timeout(left.min(SIGNAL_CHECK)));
            match self.is_read {
                true => py.check_signals()?,
                false => work = run_signal_handlers(py, work)?,
            }
        }
    }

    /// The output in a tuple, or else None, and `bell` will ring `number` when it is worth polling again.
    fn poll(&self, bell: &Bell, number: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        self.poll_with(&Arc::new(Ring(bell.0.clone(), number)).into())
    }

    /// Like `poll`, but cheaper, and nothing will ring.
    fn peek(&self) -> PyResult<Option<(Py<PyAny>,)>> {
        self.poll_with(Waker::noop())
    }

    pub fn cancel(&self) {
        drop(self.take());
    }
}

thread_local! {
    /// The work, other than reads, that this thread was waiting for when its running signal handlers began.
    static INTERRUPTED: RefCell<Vec<Rc<RefCell<MaybeDone<Work>>>>> = const { RefCell::new(Vec::new()) };
}

fn advance(work: &mut MaybeDone<Work>, waker: &Waker) {
    _ = work.poll_unpin(&mut Context::from_waker(waker));
}

/// Gives the work back, unless a handler raises.
fn run_signal_handlers(py: Python<'_>, work: MaybeDone<Work>) -> PyResult<MaybeDone<Work>> {
    let work = Rc::new(RefCell::new(work));
    INTERRUPTED.with_borrow_mut(|all| all.push(work.clone()));
    let outcome = py.check_signals();
    INTERRUPTED.with_borrow_mut(Vec::pop);
    outcome.map(|()| work.replace(MaybeDone::Gone))
}

/// A handler's call may need a lock or a place in a queue that the interrupted call holds, and only this thread can poll that.
fn advance_interrupted(waker: &Waker) {
    for work in INTERRUPTED.with_borrow(Vec::clone) {
        // If it is borrowed, it has called the Python code that is waiting now.
        if let Ok(mut work) = work.try_borrow_mut() {
            advance(&mut work, waker);
        }
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Wakes an event loop: its file is readable while any number has been rung and not yet taken.
#[pyclass(frozen, module = "sennit._native")]
pub struct Bell(Arc<Wiring>);

struct Wiring {
    rung: Mutex<Vec<u64>>,
    button: UnixStream,
    chime: UnixStream,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (button, chime) = UnixStream::pair()?;
        chime.set_nonblocking(true)?;
        Ok(Self(Arc::new(Wiring { rung: Mutex::default(), button, chime })))
    }

    fn fileno(&self) -> RawFd {
        self.0.chime.as_raw_fd()
    }

    fn take_rung(&self) -> Vec<u64> {
        let mut rung = self.0.rung.lock();
        let _ = (&self.0.chime).read(&mut [0]);
        mem::take(&mut rung)
    }
}

struct Ring(Arc<Wiring>, u64);

impl Wake for Ring {
    fn wake(self: Arc<Self>) {
        let mut rung = self.0.rung.lock();
        if rung.is_empty() {
            // At most this one byte is ever unread, so the write cannot block.
            let _ = (&self.0.button).write_all(&[0]);
        }
        rung.push(self.1);
    }
}
