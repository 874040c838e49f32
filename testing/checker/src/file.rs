//! Histories as JSON lines: a header, then one event to a line. Files can be concatenated.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Checker, Event, Header, Report, Time};

const BUFFER_BYTES: usize = 1 << 18;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read the history: {0}")]
    Io(#[from] io::Error),
    #[error("line {line} is neither a header nor an event ({reason}); see docs/reference/formats.md")]
    Malformed { line: u64, reason: String },
    #[error("the history does not start with a header; see docs/reference/formats.md")]
    NoHeader,
    #[error("the header on line {line} differs from the first; join only the files of one run")]
    OtherRun { line: u64 },
}

#[derive(Serialize)]
struct HeaderLine<'a> {
    header: &'a Header,
}

#[derive(Serialize)]
struct EventLine<'a> {
    at: Time,
    event: &'a Event,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    header: Option<Box<Header>>,
    at: Option<Time>,
    event: Option<Event>,
}

/// Writes a history, through a buffer of its own.
pub struct HistoryWriter<W: Write> {
    out: BufWriter<W>,
}

impl HistoryWriter<File> {
    pub fn create(path: impl AsRef<Path>, header: &Header) -> io::Result<Self> {
        Self::new(File::create(path)?, header)
    }
}

impl<W: Write> HistoryWriter<W> {
    pub fn new(out: W, header: &Header) -> io::Result<Self> {
        let mut writer = Self { out: BufWriter::with_capacity(BUFFER_BYTES, out) };
        writer.line(&HeaderLine { header })?;
        Ok(writer)
    }

    pub fn record(&mut self, at: Time, event: &Event) -> io::Result<()> {
        self.line(&EventLine { at, event })
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }

    /// Flushes, and hands the destination back.
    pub fn finish(self) -> io::Result<W> {
        Ok(self.out.into_inner()?)
    }

    fn line(&mut self, line: &impl Serialize) -> io::Result<()> {
        serde_json::to_writer(&mut self.out, line)?;
        self.out.write_all(b"\n")
    }
}

/// Reads a history as an iterator of events.
pub struct HistoryReader<R> {
    input: R,
    header: Header,
    text: String,
    line: u64,
}

impl<R: BufRead> HistoryReader<R> {
    pub fn new(input: R) -> Result<Self, FileError> {
        let mut reader = Self { input, header: Header::new([""; 0]), text: String::new(), line: 0 };
        reader.header = *reader.next_line()?.and_then(|line| line.header).ok_or(FileError::NoHeader)?;
        Ok(reader)
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Judges the rest of the history.
    pub fn check(self) -> Result<Report, FileError> {
        let mut checker = Checker::new(self.header.clone());
        for line in self {
            let (at, event) = line?;
            checker.record(at, &event);
        }
        Ok(checker.finish())
    }

    fn next_line(&mut self) -> Result<Option<Line>, FileError> {
        loop {
            self.text.clear();
            self.line += 1;
            if self.input.read_line(&mut self.text)? == 0 {
                return Ok(None);
            }
            if !self.text.trim_start().is_empty() {
                return serde_json::from_str(&self.text).map(Some).map_err(|error| self.malformed(error));
            }
        }
    }

    fn next_event(&mut self) -> Result<Option<(Time, Event)>, FileError> {
        while let Some(line) = self.next_line()? {
            match line {
                Line { header: None, at: Some(at), event: Some(event) } => return Ok(Some((at, event))),
                Line { header: Some(header), at: None, event: None } if *header == self.header => {}
                Line { header: Some(_), .. } => return Err(FileError::OtherRun { line: self.line }),
                Line { .. } => return Err(self.malformed("it needs both `at` and `event`")),
            }
        }
        Ok(None)
    }

    fn malformed(&self, reason: impl ToString) -> FileError {
        FileError::Malformed { line: self.line, reason: reason.to_string() }
    }
}

impl<R: BufRead> Iterator for HistoryReader<R> {
    type Item = Result<(Time, Event), FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_event().transpose()
    }
}

/// Judges the history in a file.
pub fn check_file(path: impl AsRef<Path>) -> Result<Report, FileError> {
    HistoryReader::new(BufReader::with_capacity(BUFFER_BYTES, File::open(path)?))?.check()
}
