"""The scenario `bucket`, with TLS, on versitygw. That is a real S3 server, which is killed and frozen among the other faults.

Usage: SENNIT_BINARY=... python real_bucket.py VERSITYGW SEED [FAULT...]
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import PORT, REGIONS
from main import in_a_folder, report
from trial import SCENARIOS, Trial

ADDRESS = f"127.0.0.1:{PORT + 199}"
ACCESS, SECRET = "audit", "not-a-secret"


class RealBucket(Trial):
    def __init__(self, folder: Path, seed: int, program: str) -> None:
        options = ["--tls", "--max-bytes", "128MiB", "--bucket"]
        super().__init__(folder, seed, 1000, options, bucket=f"s3://log/a?region=us-east-1&endpoint=http://{ADDRESS}")
        (folder / "bucket" / "log").mkdir()
        (folder / "metadata").mkdir()
        self.command = [program, "--access", ACCESS, "--secret", SECRET, "--quiet", "--port", ADDRESS,
                        "posix", "--sidecar", str(folder / "metadata"), str(folder / "bucket")]
        self.server = self.start_the_server()

    def start_the_server(self) -> subprocess.Popen[bytes]:
        with (self.folder / "s3.log").open("a") as log:
            server = subprocess.Popen(self.command, stdout=log, stderr=log)
        time.sleep(1)
        return server

    def lose_the_bucket(self) -> None:
        """It first hangs with its connections open, and then dies. A node is wiped meanwhile."""
        self.server.send_signal(signal.SIGSTOP)
        self.pause(4)
        self.cluster.fault("restart", self.lane()["head"], "--wipe")
        self.pause(2)
        self.server.kill()
        self.server.wait()
        self.pause(6)
        self.server = self.start_the_server()

    def restore_everything(self) -> None:
        print("  buckets:", *(self.cluster.status()["regions"][number]["bucket"] for number in range(len(REGIONS))), sep="\n    ")
        super().restore_everything()


def run(folder: Path) -> bool:
    os.environ.update(AWS_ACCESS_KEY_ID=ACCESS, AWS_SECRET_ACCESS_KEY=SECRET, no_proxy="127.0.0.1")
    trial = RealBucket(folder, int(sys.argv[2]), sys.argv[1])
    try:
        trial.run(sys.argv[3:] or SCENARIOS["bucket"][1])
    finally:
        trial.server.kill()
    return report(folder, forge=False)


if __name__ == "__main__":
    sys.exit(0 if in_a_folder("A real bucket", run) else 1)
