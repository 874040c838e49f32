//! The SDK's errors as the exceptions of `sennit/errors.py`.

use pyo3::exceptions::PyValueError;
use pyo3::import_exception;
use pyo3::prelude::*;
use sennit::{AppendError, KeyedError, Refusal};

use crate::value::Stamp;

import_exception!(sennit.errors, Conflict);
import_exception!(sennit.errors, ConnectError);
import_exception!(sennit.errors, ContextError);
import_exception!(sennit.errors, Fenced);
import_exception!(sennit.errors, GroupError);
import_exception!(sennit.errors, KeyReused);
import_exception!(sennit.errors, NotOwner);
import_exception!(sennit.errors, OutcomeUnknown);
import_exception!(sennit.errors, ReadError);
import_exception!(sennit.errors, Refused);
import_exception!(sennit.errors, Replaced);
import_exception!(sennit.errors, SnapshotError);
import_exception!(sennit.errors, Superseded);
import_exception!(sennit.errors, TopicError);
import_exception!(sennit.errors, TrimError);
import_exception!(sennit.errors, Trimmed);
import_exception!(sennit.errors, UnknownTopic);
import_exception!(sennit.errors, WriterError);

pub fn from_append(error: AppendError) -> PyErr {
    if let Some(stamp) = error.conflict() {
        return Conflict::new_err((error.to_string(), Stamp(stamp)));
    }
    match error {
        AppendError::Unknown(_) => OutcomeUnknown::new_err(error.to_string()),
        AppendError::Refused(_) if error.refusal() == Some(Refusal::Fenced) => {
            Fenced::new_err(error.to_string())
        }
        AppendError::Refused(_) => Refused::new_err((error.to_string(), error.is_retryable())),
    }
}

pub fn from_keyed(error: KeyedError) -> PyErr {
    match error {
        KeyedError::Reused(_) => KeyReused::new_err(error.to_string()),
        KeyedError::Unknown(_) => {
            OutcomeUnknown::new_err((error.to_string(), error.is_retryable(), error.conflict().map(Stamp)))
        }
    }
}

pub fn from_read(error: sennit::ReadError) -> PyErr {
    match error {
        sennit::ReadError::Trimmed { .. } | sennit::ReadError::Holes { .. } => {
            Trimmed::new_err(error.to_string())
        }
        _ => ReadError::new_err((error.to_string(), error.is_retryable())),
    }
}

pub fn from_group(error: sennit::GroupError) -> PyErr {
    let arguments = (error.to_string(), error.is_retryable());
    match error {
        sennit::GroupError::Topic(error) => from_topic(error),
        sennit::GroupError::Read(error) => from_read(error),
        // Unlike another append's, it is safe to go on from.
        sennit::GroupError::Append(AppendError::Unknown(_)) => OutcomeUnknown::new_err(arguments),
        sennit::GroupError::Append(error) => from_append(error),
        sennit::GroupError::BadName => PyValueError::new_err(arguments.0),
        sennit::GroupError::Trimmed { .. } => Trimmed::new_err(arguments.0),
        sennit::GroupError::Replaced => Replaced::new_err(arguments),
        _ => GroupError::new_err(arguments),
    }
}

pub fn from_snapshot(error: sennit::SnapshotError) -> PyErr {
    let arguments = (error.to_string(), error.is_retryable());
    match error {
        sennit::SnapshotError::BadName => PyValueError::new_err(arguments.0),
        sennit::SnapshotError::Superseded => Superseded::new_err(arguments),
        _ => SnapshotError::new_err(arguments),
    }
}

pub fn from_state(error: sennit::StateError) -> PyErr {
    match error {
        sennit::StateError::NoKeys => PyValueError::new_err(error.to_string()),
        sennit::StateError::Undeclared
        | sennit::StateError::HomeUnsettled { .. }
        | sennit::StateError::OtherDeclaration { .. } => {
            Refused::new_err((error.to_string(), error.is_retryable()))
        }
        sennit::StateError::NotOwner { ref region } | sennit::StateError::OtherHome { ref region } => {
            NotOwner::new_err((error.to_string(), region.clone()))
        }
        sennit::StateError::Application(raised) => *raised.downcast().expect("only Python's functions fail"),
        sennit::StateError::AfterAppend { stamp, error } => {
            let raised = from_state(sennit::StateError::Application(error));
            let note = stamp.map_or("may be in the log".into(), |stamp| format!("is in the log, as {stamp}"));
            // Python 3.10 has no notes.
            Python::attach(|py| {
                raised.value(py).call_method1("add_note", (format!("the update's entry {note}"),)).ok();
            });
            raised
        }
        sennit::StateError::Snapshot(error) => from_snapshot(error),
        sennit::StateError::Read(error) => from_read(error),
        sennit::StateError::Append(error) => from_append(error),
    }
}

pub fn from_topic(error: sennit::TopicError) -> PyErr {
    match error {
        sennit::TopicError::Bad(_) => PyValueError::new_err(error.to_string()),
        sennit::TopicError::Unknown(_) => UnknownTopic::new_err(error.to_string()),
        _ => TopicError::new_err((error.to_string(), error.is_retryable())),
    }
}

pub fn from_trim(error: sennit::TrimError) -> PyErr {
    TrimError::new_err((error.to_string(), error.is_retryable()))
}
