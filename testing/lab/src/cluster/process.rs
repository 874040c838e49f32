//! Node processes: starting and signalling them, and leaving none behind.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::Node;
use crate::faulty_disk;

/// Kills every node once we are gone, even if we were killed outright and they are paused.
///
/// It is a shell that leads the nodes' process group, and waits for the end of a pipe that only we
/// hold. The separate group also keeps a terminal's Ctrl-C from reaching the nodes before us.
pub(super) struct Watchdog(Child);

impl Watchdog {
    pub const SHELL: &str = "/bin/sh";

    pub fn start() -> io::Result<Self> {
        // The system hangs up on an orphaned group that has a paused member.
        let script = "trap '' HUP INT TERM; read -r _; kill -s KILL 0";
        let mut shell = Command::new(Self::SHELL);
        shell.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        shell.process_group(0).spawn().map(Self)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}

/// The successive runs of one node.
#[derive(Default)]
pub(super) struct Process {
    child: Option<Child>,
    pub paused: bool,
    /// How the last run ended, unless it is still going or was killed by us.
    pub exit: Option<ExitStatus>,
}

impl Process {
    pub fn start(&mut self, binary: &Path, node: &Node, log: File, watchdog: &Watchdog) -> io::Result<()> {
        self.kill();
        let mut command = Command::new(binary);
        command.arg("node").arg("--config").arg(node.config()).process_group(watchdog.0.id() as i32);
        command.env(faulty_disk::FILE_VARIABLE, node.disk_faults_file());
        self.child = Some(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?);
        self.exit = None;
        Ok(())
    }

    /// Looks at the process afresh, and returns its id if it is still there.
    pub fn pid(&mut self) -> Option<u32> {
        let child = self.child.as_mut()?;
        if let Ok(Some(exit)) = child.try_wait() {
            (self.child, self.paused, self.exit) = (None, false, Some(exit));
        }
        self.child.as_ref().map(Child::id)
    }

    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
        self.paused = false;
    }

    pub fn ask_to_stop(&mut self) {
        self.signal(Signal::TERM);
        self.set_paused(false);
    }

    /// Returns whether there was a process to pause or resume.
    pub fn set_paused(&mut self, paused: bool) -> bool {
        let running = self.signal(if paused { Signal::STOP } else { Signal::CONT });
        self.paused = paused && running;
        running
    }

    /// Returns whether there was a process to signal.
    fn signal(&mut self, signal: Signal) -> bool {
        let pid = self.pid().and_then(|pid| Pid::from_raw(pid as i32));
        pid.is_some_and(|pid| kill_process(pid, signal).is_ok())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
