//! Lists every `reached!` mark in the code under test, so that a run can say which it never reached.

use std::path::Path;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let mut marks = Vec::new();
    for folder in ["../../crates/protocol/src", "../../crates/storage/src", "../../crates/client/src/machine"]
    {
        println!("cargo::rerun-if-changed={folder}");
        gather(Path::new(folder), &mut marks)?;
    }
    marks.sort();
    marks.dedup();
    let out = env::var("OUT_DIR").map_err(io::Error::other)?;
    fs::write(Path::new(&out).join("marks.rs"), format!("&{marks:?}"))
}

fn gather(path: &Path, marks: &mut Vec<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| gather(&entry?.path(), marks));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        let source = fs::read_to_string(path)?;
        marks.extend(
            source.split("reached!(").skip(1).filter_map(|rest| rest.split('"').nth(1)).map(String::from),
        );
    }
    Ok(())
}
