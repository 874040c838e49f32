//! The lines of stdin, for `sennit append`.

use std::io::{self, BufRead, BufReader, Read};

use sennit::{Refusal, text};
use tokio::sync::mpsc;

const INPUT_BUFFER_BYTES: usize = 256 << 10;

/// The most that a line of text has besides its entry: a byte order mark, two CRs and LF.
const WRAPPING_BYTES: u64 = 6;

pub struct Line {
    /// From 1, counting blank lines.
    pub number: u64,
    /// A line that is too long is not read to its end, and is the last.
    pub data: Result<Vec<u8>, Refusal>,
}

/// Each item has all the lines that were ready at once.
pub type Lines = mpsc::Receiver<io::Result<Vec<Line>>>;

pub fn only(data: Vec<u8>) -> Lines {
    let (sender, lines) = mpsc::channel(1);
    sender.try_send(Ok(vec![Line { number: 1, data: Ok(data) }])).expect("a new channel has room");
    lines
}

/// Reads on a thread of its own. Unless `is_raw`, a file from Windows gives the same entries as a clean one.
pub fn of_stdin(is_raw: bool, max_bytes: u64) -> Lines {
    let (sender, lines) = mpsc::channel(4);
    std::thread::spawn(move || {
        let send = |ready| sender.blocking_send(Ok(ready)).map_err(|_| io::ErrorKind::BrokenPipe.into());
        if let Err(error) = read(is_raw, max_bytes, send) {
            sender.blocking_send(Err(error)).ok();
        }
    });
    lines
}

fn read(is_raw: bool, max_bytes: u64, send: impl Fn(Vec<Line>) -> io::Result<()>) -> io::Result<()> {
    let (mut input, mut ready) = (BufReader::with_capacity(INPUT_BUFFER_BYTES, io::stdin()), Vec::new());
    for number in 1.. {
        let mut data = Vec::new();
        if input.by_ref().take(max_bytes + WRAPPING_BYTES).read_until(b'\n', &mut data)? == 0 {
            break;
        }
        data.pop_if(|last| *last == b'\n');
        if !is_raw {
            if number == 1 {
                text::refuse_utf16(&data)?;
            }
            // Text mode on Windows doubles the CR of a program that writes its own, as Python's `csv` does.
            for _ in 0..2 {
                data.pop_if(|last| *last == b'\r');
            }
            // Any line may have a mark, since `cat` joins files.
            data.drain(..data.len() - text::without_mark(&data).len());
        }
        // The cluster's limit may have risen since, so neither the start of such a line nor its rest may pass for a line.
        if data.len() as u64 > max_bytes {
            ready.push(Line { number, data: Err(Refusal::TooLarge { limit_bytes: max_bytes }) });
            return send(ready);
        }
        if is_raw || !data.trim_ascii().is_empty() {
            ready.push(Line { number, data: Ok(data) });
        }
        if !input.buffer().contains(&b'\n') {
            send(std::mem::take(&mut ready))?;
        }
    }
    Ok(())
}
