"""Builds a small program with the Rust SDK in $SENNIT_SOURCE."""
import os
import shutil
import subprocess
from pathlib import Path

from script import folder

MANIFEST = """
[package]
name = "%s"
edition = "2024"
[dependencies]
sennit = { path = "%s/crates/client" }
tokio = { version = "1", features = ["macros", "rt-multi-thread"] }
[profile.dev]
debug = false
[workspace]
"""


def build(name, program):
    source, crate = Path(os.environ["SENNIT_SOURCE"]), Path(folder())
    (crate / "src").mkdir()
    (crate / "Cargo.toml").write_text(MANIFEST % (name, source))
    (crate / "src/main.rs").write_text(program)
    shutil.copyfile(source / "Cargo.lock", crate / "Cargo.lock")
    target = Path(os.environ.get("CARGO_TARGET_DIR", crate / "target"))
    subprocess.run(["cargo", "build", "--quiet", "--offline"], cwd=crate, check=True)
    return target / "debug" / name
