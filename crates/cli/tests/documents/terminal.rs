//! A reader's terminal: a folder that stands for their clone, and bash.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

pub const SENNIT: &str = env!("CARGO_BIN_EXE_sennit");

/// Stops at the first command that fails. A bare `status` is there to be looked at, healthy or not.
const STRICTLY: &str = r#"
exec 2>&1
set -E
trap 'case $BASH_COMMAND in "sennit status") ;; *) echo "failed: $BASH_COMMAND"; exit 1 ;; esac' ERR
"#;

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub fn read(path: &str) -> String {
    fs::read_to_string(in_repository(path)).unwrap_or_else(|error| panic!("{path}: {error}"))
}

/// The paths of the repository's files with this extension, in order. Hidden folders and builds are left out.
pub fn files_under(folder: &str, extension: &str) -> Vec<String> {
    let mut found = Vec::new();
    for entry in fs::read_dir(in_repository(folder)).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let path = if folder.is_empty() { name.clone() } else { format!("{folder}/{name}") };
        let is_own =
            !name.starts_with('.') && name != "target" && !in_repository(&path).join("pyvenv.cfg").exists();
        if is_own && in_repository(&path).is_dir() {
            found.extend(files_under(&path, extension));
        } else if Path::new(&name).extension().is_some_and(|it| it == extension) {
            found.push(path);
        }
    }
    found.sort();
    found
}

/// A document's snippets in one language. A snippet that is added fails the test until it is run too.
pub fn snippets<const COUNT: usize>(document: &str, language: &str) -> [String; COUNT] {
    let text = read(document);
    let fenced = text.split("```").skip(1).step_by(2);
    let found = fenced.filter_map(|snippet| snippet.strip_prefix(language)?.strip_prefix('\n'));
    found.map(String::from).collect::<Vec<_>>().try_into().expect("every snippet should be run")
}

pub struct Terminal {
    folder: TempDir,
    /// Run before every script, for what an earlier one has exported.
    pub profile: String,
}

impl Terminal {
    pub fn new() -> Self {
        let profile = "PATH=$PWD/target/release:$PATH\n".into();
        let terminal = Self { folder: TempDir::with_prefix("sennit-test-").unwrap(), profile };
        terminal.add_program("target/release/sennit", &format!("#!/bin/sh\nexec '{SENNIT}' \"$@\"\n"));
        terminal
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn add_program(&self, path: &str, script: &str) {
        let path = self.folder().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, script).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    }

    /// Returns all that the script printed, and whether it succeeded.
    pub fn attempt(&self, script: &str) -> (String, bool) {
        // A pipe would stay open for as long as any node that the script starts.
        let printed = self.folder().join("printed");
        let mut bash = Command::new("bash");
        bash.arg("-c").arg([STRICTLY, &self.profile, script].join("\n")).current_dir(self.folder());
        bash.env_remove("SENNIT_CLUSTER").env_remove("SENNIT_TOKEN").env("no_proxy", "*");
        bash.env("SENNIT_DEV_PORT", "0");
        let status = bash.stdin(Stdio::null()).stdout(File::create(&printed).unwrap()).status().unwrap();
        (fs::read_to_string(printed).unwrap(), status.success())
    }

    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        let (printed, succeeded) = self.attempt(script);
        println!("{script}\n{printed}");
        assert!(succeeded, "{script}\n{printed}");
        printed
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the logs are in {}", self.folder().display());
        }
    }
}

/// A `sennit dev` cluster in the terminal's folder. Its nodes die with it.
pub struct Dev(Child);

impl Dev {
    pub fn start(terminal: &Terminal, words: &str) -> Self {
        let mut command = Command::new(SENNIT);
        command.args(words.split_whitespace()).current_dir(terminal.folder()).stdout(Stdio::piped());
        command.env("SENNIT_DEV_PORT", "0");
        let mut dev = Self(command.spawn().unwrap());
        let headline = BufReader::new(dev.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        assert!(headline.starts_with("Ready"), "{headline}");
        dev
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
