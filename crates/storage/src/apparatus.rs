//! Temporary switches, and a trace of the disk's calls.
use std::collections::HashMap;
use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Instant, SystemTime};

pub fn number(name: &str) -> Option<u64> {
    static ALL: LazyLock<HashMap<String, u64>> =
        LazyLock::new(|| std::env::vars().filter_map(|(k, v)| Some((k, v.parse().ok()?))).collect());
    ALL.get(name).copied()
}

static OUT: LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = LazyLock::new(|| {
    let path = format!("{}/{}", std::env::var("X_TRACE").ok()?, std::process::id());
    Some(Mutex::new(std::io::BufWriter::new(std::fs::File::create(path).ok()?)))
});

pub struct Traced<'a>(&'static str, &'a str, u64, Instant);

pub fn traced<'a>(call: &'static str, name: &'a str, bytes: u64) -> Traced<'a> {
    Traced(call, name, bytes, Instant::now())
}

impl Drop for Traced<'_> {
    fn drop(&mut self) {
        let Some(out) = &*OUT else { return };
        let took = self.3.elapsed().as_micros();
        let end = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros();
        let kind = self.1.rsplit('.').next().unwrap();
        let _ = writeln!(out.lock().unwrap(), "{}:{kind} {} {took} {}", self.0, end - took, self.2);
    }
}
