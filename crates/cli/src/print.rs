//! `println!` and `eprintln!` that do not panic when their reader has gone, as `head` does.
//! They shadow the standard ones throughout the crate, so that no command can forget to use them.

/// Any other failure ends the command, since its caller did not get what it printed.
macro_rules! println {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        if let Err(error) = writeln!(std::io::stdout(), $($argument)*)
            && error.kind() != std::io::ErrorKind::BrokenPipe
        {
            eprintln!("error: cannot write to stdout: {error}");
            std::process::exit(crate::exit::FAILED.into());
        }
    }};
}

macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}
