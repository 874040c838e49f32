//! Running the `sennit` program as a person or a script would.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::patiently;

pub const BINARY: &str = env!("CARGO_BIN_EXE_sennit");

/// A folder to run commands in. Words are split at single spaces, so two spaces make an empty one.
pub struct Shell(pub PathBuf);

#[derive(Debug)]
pub struct Ran {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// A command that is still going. Dropping it kills it.
pub struct Running {
    pub child: Child,
    pub stdout: Lines<BufReader<ChildStdout>>,
}

impl Shell {
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(words.split(' ')).current_dir(&self.0).kill_on_drop(true);
        command.env_remove("SENNIT_CLUSTER").env_remove("SENNIT_TOKEN");
        // Tests run side by side, so they leave the usual ports alone.
        command.env("SENNIT_DEV_PORT", "0");
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command
    }

    pub async fn run(&self, words: &str) -> Ran {
        self.feed(words, b"").await
    }

    pub async fn feed(&self, words: &str, input: &[u8]) -> Ran {
        let mut child = self.command(words).stderr(Stdio::piped()).spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        // A command that fails need not read all of its input.
        let feed = async move { _ = stdin.write_all(input).await };
        let ((), output) = patiently(words, async { tokio::join!(feed, child.wait_with_output()) }).await;
        let (output, text) = (output.unwrap(), |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned());
        Ran { status: output.status.code(), stdout: text(&output.stdout), stderr: text(&output.stderr) }
    }

    pub fn spawn(&self, words: &str) -> Running {
        Running::spawn(self.command(words))
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }
}

impl Ran {
    #[track_caller]
    pub fn succeeds(self) -> String {
        assert_eq!(self.status, Some(0), "{self:#?}");
        self.stdout
    }

    #[track_caller]
    pub fn json(self) -> Vec<Value> {
        self.succeeds().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn fails(&self, status: i32, saying: &str) {
        assert!(self.status == Some(status) && self.stderr.contains(saying), "not {saying:?}: {self:#?}");
    }
}

impl Running {
    pub fn spawn(mut command: Command) -> Self {
        let mut child = command.stderr(Stdio::null()).spawn().unwrap();
        Self { stdout: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub async fn line(&mut self) -> Option<String> {
        patiently("a line of output", self.stdout.next_line()).await.unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.child.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    pub async fn status(&mut self) -> Option<i32> {
        patiently("a command to exit", self.child.wait()).await.unwrap().code()
    }
}
