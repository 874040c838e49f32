//! Whole clusters on one machine, and the means to load them and to hurt them.

/// Shadows the standard macro, which panics if stderr is a closed pipe.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub mod bench;
pub mod cluster;
pub mod faulty_disk;
pub mod links;
