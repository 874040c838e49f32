//! What the code under test says through `tracing`: its marks, and on request a full trace.
//!
//! A world lives on one thread, so each thread keeps its own transcript.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};
use std::ops::Range;
use std::sync::{LazyLock, Once};
use std::time::Duration;

use sennit_wire::Time;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Metadata, Subscriber, span};

/// Every `reached!` mark in the code under test, sorted.
pub const MARKS: &[&str] = include!(concat!(env!("OUT_DIR"), "/marks.rs"));

/// Adds a line to the trace, if one is being kept.
macro_rules! trace {
    ($($words:tt)*) => {
        if $crate::transcript::is_tracing() {
            $crate::transcript::write_line(format_args!($($words)*));
        }
    };
}

/// With `SENNIT_SIM_TRACE` set, any script prints its trace.
static IS_PRINTING: LazyLock<bool> = LazyLock::new(|| std::env::var_os("SENNIT_SIM_TRACE").is_some());

thread_local! {
    static TRANSCRIPT: RefCell<Transcript> = RefCell::default();
    static TRACING: Cell<bool> = const { Cell::new(false) };
    static TRACED_NS: Cell<(u64, u64)> = const { Cell::new((0, u64::MAX)) };
    static NOW: Cell<Time> = const { Cell::new(Time(0)) };
    static NEW_MARKS: RefCell<BTreeSet<&'static str>> = const { RefCell::new(BTreeSet::new()) };
}

/// All that this thread's worlds have said since [`Transcript::begin`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transcript {
    /// How often each mark was reached.
    pub marks: BTreeMap<&'static str, u64>,
    pub trace: String,
}

impl Transcript {
    /// Starts afresh. With `trace`, every message and every step is written down.
    pub fn begin(trace: bool) {
        TRACING.set(trace);
        TRANSCRIPT.take();
    }

    /// Leaves all other simulated times out of this thread's traces.
    pub fn limit_trace(during: Range<Duration>) {
        TRACED_NS.set((during.start.as_nanos() as u64, during.end.as_nanos() as u64));
    }

    pub fn take() -> Self {
        TRANSCRIPT.take()
    }

    /// How often this thread's worlds have reached the mark. Panics if the code has no such mark, so
    /// that rewording one cannot leave a test counting nothing.
    #[track_caller]
    pub fn times_reached(mark: &str) -> u64 {
        assert_is_mark(mark);
        TRANSCRIPT.with_borrow(|transcript| transcript.marks.get(mark).copied().unwrap_or(0))
    }
}

pub fn listen() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        tracing::subscriber::set_global_default(Listener).expect("no one else listens to tracing")
    });
}

pub fn set_time(now: Time) {
    NOW.set(now);
}

pub fn is_tracing() -> bool {
    let (since, until) = TRACED_NS.get();
    *IS_PRINTING || TRACING.get() && (since..until).contains(&NOW.get().0)
}

pub fn write_line(words: fmt::Arguments) {
    let microseconds = NOW.get().0 / 1000;
    let line = format!("{:3}.{:06} {words}\n", microseconds / 1_000_000, microseconds % 1_000_000);
    if *IS_PRINTING {
        print!("{line}");
    }
    if TRACING.get() {
        TRANSCRIPT.with_borrow_mut(|transcript| transcript.trace.push_str(&line));
    }
}

/// The marks that were reached since the last call. Faults are aimed by these alone, and never by what is logged.
pub fn take_new_marks() -> BTreeSet<&'static str> {
    NEW_MARKS.take()
}

#[track_caller]
pub fn assert_is_mark(mark: &str) {
    assert!(MARKS.contains(&mark), "no `reached!` mark says {mark:?}");
}

struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event() && *metadata.level() <= Level::DEBUG && metadata.target().starts_with("sennit")
    }

    fn event(&self, event: &Event) {
        let mut words = Words { text: String::new() };
        event.record(&mut words);
        trace!("    {}{}", event.metadata().level(), words.text);
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

struct Words {
    text: String,
}

impl Visit for Words {
    fn record_str(&mut self, field: &Field, value: &str) {
        if let Some(mark) = MARKS.iter().find(|mark| field.name() == "mark" && **mark == value) {
            TRANSCRIPT.with_borrow_mut(|transcript| *transcript.marks.entry(mark).or_default() += 1);
            NEW_MARKS.with_borrow_mut(|marks| marks.insert(mark));
        }
        self.record_debug(field, &value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if is_tracing() {
            write!(self.text, " {field}={value:?}").expect("a string takes anything");
        }
    }
}
