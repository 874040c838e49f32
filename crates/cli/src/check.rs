//! `sennit check`: judges a recorded history.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;

#[derive(Args)]
pub struct Check {
    /// A history, as `sennit bench --history` records it
    history: PathBuf,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

impl Check {
    pub fn run(self) -> anyhow::Result<()> {
        let report = sennit_checker::check_file(&self.history);
        let report = report.with_context(|| format!("cannot check {}", self.history.display()))?;
        let verdict = if self.json { serde_json::to_string(&report)? } else { report.to_string() };
        writeln!(io::stdout(), "{verdict}")?;
        ensure!(report.is_clean(), "the history breaks a promise");
        Ok(())
    }
}
