"""The connection breaks, or the operator presses Ctrl-C, while `deploy/install` sends the program. Half of it replaces the whole one.

The project's own stand-in for ssh is the machine. A broken link is the end of the remote command's input, as it is under sshd
with no terminal. With `control` the link holds."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

from deployment_rig import Deployment
from script import main, say

SOURCE = Path(__file__).resolve().parents[3]
SSH = """#!/usr/bin/env bash
if [[ -n $BREAKS && $* == *bin/sennit* ]]; then
  head -c 1000000 | bash "$MACHINE" "$@"
  exit 255
fi
exec bash "$MACHINE" "$@"
"""


def case(folder):
    cluster, tools = Deployment(folder, {"east": 3}), folder / "tools"
    tools.mkdir()
    shutil.copy(cluster.program, tools / "sennit")
    (tools / "ssh").write_text(SSH)
    (tools / "ssh").chmod(0o755)
    machine = SOURCE / "crates/cli/tests/documents/ssh"
    env = {**os.environ, "PATH": f"{tools}:{os.environ['PATH']}", "SENNIT_CLUSTER": str(cluster.file), "MACHINE": str(machine)}

    def install(breaks):
        return subprocess.run(["bash", SOURCE / "deploy/install", "east-1"], cwd=folder, env={**env, "BREAKS": breaks}).returncode

    installed = folder / "machines/east-1/usr/local/bin/sennit"
    assert install("") == 0
    whole = installed.stat().st_size
    say("deploy/install gave", install("" if "control" in sys.argv else "yes"))
    if (size := installed.stat().st_size) != whole:
        code = subprocess.run([installed, "--version"], cwd=folder).returncode
        return [f"the installed program has {size} of {whole} bytes, and exits with {code}"]
    return []


main(case)
