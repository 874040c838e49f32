//! Writes a long correct history to a file, or judges one, and says how long that took.
//!
//! `large_history write FILE STEPS` and `large_history check FILE` make the figures in `docs/CHECKER.md`.

#[path = "../tests/checker/model.rs"]
mod model;

use std::time::Instant;

use model::{Model, Shape};
use sennit_checker::{HistoryWriter, check_file};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let started = Instant::now();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["write", path, steps] => {
            let shape = Shape { shards: 400, sessions: 5000, may_trim: false, loses_a_region: false };
            let (mut writer, mut written) = (HistoryWriter::create(path, &shape.header())?, Ok(()));
            Model::run(shape, 1, steps.parse()?, &mut |_, at, event| {
                if written.is_ok() {
                    written = writer.record(at, &event);
                }
            });
            written.and(writer.flush())?;
        }
        ["check", path] => println!("{}", check_file(path)?),
        _ => return Err("usage: large_history write FILE STEPS | check FILE".into()),
    }
    println!("took {:.1?}", started.elapsed());
    Ok(())
}
