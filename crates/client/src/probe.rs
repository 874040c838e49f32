#![allow(missing_docs)]
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())); *K }} }
static H: [[AtomicU32; 1000]; 4] = [const { [const { AtomicU32::new(0) }; 1000] }; 4];
static T: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
pub fn rec(k: usize, d: std::time::Duration) {
    if fastrand::u8(..8) == 0 && (4500..7500).contains(&T.elapsed().as_millis()) { H[k][(d.as_micros() as usize / 100).min(999)].fetch_add(1, Relaxed); }
}
pub fn dump() {
    eprint!("PROBE");
    for (h, n) in H.iter().zip(["gath", "late", "wait", "com"]) {
        let t: u32 = h.iter().map(|x| x.load(Relaxed)).sum();
        let q = |p: f64| { let mut s = 0; h.iter().position(|x| { s += x.load(Relaxed); s as f64 >= p * t as f64 }).unwrap_or(0) };
        eprint!(" {n} {}/{}/{}", q(0.5), q(0.9), q(0.99));
    }
    eprintln!();
}
