//! What the code under test says through `tracing`: its marks, and on request a full trace.
//!
//! A world lives on one thread, so each thread keeps its own transcript.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::ops::Range;
use std::sync::Once;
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

thread_local! {
    static TRANSCRIPT: RefCell<Transcript> = RefCell::default();
    static TRACING: Cell<bool> = const { Cell::new(false) };
    static TRACED_NS: Cell<(u64, u64)> = const { Cell::new((0, u64::MAX)) };
    static NOW: Cell<Time> = const { Cell::new(Time(0)) };
    static MOMENTS: Cell<u32> = const { Cell::new(0) };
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
        assert!(MARKS.contains(&mark), "no `reached!` mark says {mark:?}");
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
    TRACING.get() && (since..until).contains(&NOW.get().0)
}

pub fn write_line(words: fmt::Arguments) {
    let microseconds = NOW.get().0 / 1000;
    let line = format!("{:3}.{:06} {words}\n", microseconds / 1_000_000, microseconds % 1_000_000);
    TRANSCRIPT.with_borrow_mut(|transcript| transcript.trace.push_str(&line));
}

/// A bit for each thing said since the last call, chosen by its words. A server
/// speaks only when it is recovering from something, which is a good moment for another fault. Its
/// [diagnostics](sennit_protocol::DIAGNOSTICS) do not count.
pub fn take_moments() -> u32 {
    MOMENTS.take()
}

fn moment_of(words: &dyn fmt::Debug) -> u32 {
    1 << (format!("{words:?}").bytes().map(u32::from).sum::<u32>() % u32::BITS)
}

/// The bit that [`take_moments`] has for the mark.
pub fn moment_of_mark(mark: &str) -> u32 {
    assert!(MARKS.contains(&mark), "no `reached!` mark says {mark:?}");
    moment_of(&mark)
}

struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event() && *metadata.level() <= Level::DEBUG && metadata.target().starts_with("sennit")
    }

    fn event(&self, event: &Event) {
        let is_moment = event.metadata().target() != sennit_protocol::DIAGNOSTICS;
        let mut words = Words { text: String::new(), is_moment };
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
    is_moment: bool,
}

impl Visit for Words {
    fn record_str(&mut self, field: &Field, value: &str) {
        if let Some(mark) = MARKS.iter().find(|mark| field.name() == "mark" && **mark == value) {
            TRANSCRIPT.with_borrow_mut(|transcript| *transcript.marks.entry(mark).or_default() += 1);
        }
        self.record_debug(field, &value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if self.is_moment && matches!(field.name(), "mark" | "message") {
            MOMENTS.set(MOMENTS.get() | moment_of(&value));
        }
        if is_tracing() {
            write!(self.text, " {field}={value:?}").expect("a string takes anything");
        }
    }
}
