//! The two forms of a stream: server-sent events, and pages in [the binary form](crate::binary).

use std::io::Write;

use axum::body::Bytes;
use sennit::json::EntryJson;
use sennit::{Entry, Reader, Session};
use serde_json::json;

use crate::binary::{self, EntryWriter, put_field};
use crate::problem::Problem;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Events,
    Binary,
}

/// A place that a piece tells its caller of, after any entries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    Start,
    /// The end, as it was when the request began.
    End,
}

pub enum Writer {
    Events,
    Binary(EntryWriter),
}

impl Form {
    pub fn media_type(self) -> &'static str {
        match self {
            Self::Events => "text/event-stream",
            Self::Binary => binary::MEDIA_TYPE,
        }
    }

    pub fn problem(self, problem: &Problem) -> Bytes {
        let (json, mut out) = (json!(problem).to_string(), Vec::new());
        match self {
            Self::Events => out.extend(format!("event: problem\ndata: {json}\n\n").bytes()),
            Self::Binary => put_field(&mut out, binary::PROBLEM, json.as_bytes()),
        }
        out.into()
    }

    /// For a stream that has had nothing to send since this bookmark.
    pub fn sign_of_life(self, bookmark: &str) -> Bytes {
        let mut out = Vec::new();
        match self {
            Self::Events => out.extend(b":\n\n"),
            Self::Binary => put_field(&mut out, binary::BOOKMARK, bookmark.as_bytes()),
        }
        out.into()
    }
}

impl Writer {
    pub fn new(form: Form) -> Self {
        match form {
            Form::Events => Self::Events,
            Form::Binary => Self::Binary(EntryWriter::default()),
        }
    }

    /// The reader must have just given the entry.
    pub fn entry(&mut self, out: &mut Vec<u8>, session: &Session, reader: &Reader, entry: &Entry) {
        match self {
            Self::Binary(writer) => writer.write(out, session.client(), entry),
            // JSON has no line break, and neither a bookmark nor a context has anything that it would escape.
            Self::Events => {
                write!(out, "id: {}\ndata: ", reader.bookmark()).expect("a vector takes all");
                EntryJson::new(session.client(), entry).write_to(out);
                out.pop();
                write!(out, ",\"context\":\"{}\"}}\n\n", session.context()).expect("a vector takes all");
            }
        }
    }

    pub fn finish(&self, out: &mut Vec<u8>, session: &Session, mark: Option<Mark>, bookmark: &str) {
        match (self, mark) {
            (Self::Events, None) => {}
            (Self::Events, Some(mark)) => {
                let name = if mark == Mark::Start { "start" } else { "caught_up" };
                out.extend(format!("event: {name}\nid: {bookmark}\ndata: {{}}\n\n").bytes());
            }
            (Self::Binary(_), mark) => {
                put_field(out, binary::CONTEXT, session.context().to_string().as_bytes());
                if mark == Some(Mark::End) {
                    put_field(out, binary::AT_END, &[]);
                }
                put_field(out, binary::BOOKMARK, bookmark.as_bytes());
            }
        }
    }
}
