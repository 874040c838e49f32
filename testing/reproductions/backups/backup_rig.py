"""Real clusters on loopback with a folder for a bucket, and restores of them.

$SENNIT is the program and $PORT the first port. A case exits with 1 if it shows a fault, 0 if not, and 2 if its set-up failed.
"""
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.append(os.path.dirname(os.path.dirname(os.path.realpath(__file__))))
from one_copy import accept_one_copy  # noqa: E402

CONTROL = "control" in sys.argv[1:]
children, began, offsets = [], time.monotonic(), itertools.count()


def say(*words):
    print(f"[{time.monotonic() - began:6.1f}]", *words, flush=True)


def wait_until(is_done, seconds):
    deadline = time.monotonic() + seconds
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


class Cluster:
    def __init__(self, folder, name, regions, config='[tuning]\nupload_after = "1s"\n'):
        self.folder, self.home, self.config, self.regions = folder, folder / name, config, dict(regions)
        self.buckets, self.file, self.ports, self.processes = folder / f"{name}-buckets", folder / name / "cluster.toml", {}, {}
        self.sites = [f"{region}=" + ",".join(self.site(f"{region}-{n + 1}") for n in range(count)) for region, count in regions.items()]
        for region in regions:
            (self.buckets / region).mkdir(parents=True)

    def site(self, node):
        self.ports[node] = int(os.environ["PORT"]) + next(offsets)
        return f"127.0.0.1:{self.ports[node]}"

    def found(self, *flags, lanes=4, bucket=None):
        words = ["init", "--dir", self.home, "--lanes", lanes, "--shards", 16, "--bucket", bucket or self.buckets / "{region}", *flags, *self.sites]
        subprocess.run([os.environ["SENNIT"], *map(str, words)], check=True, capture_output=True)
        self.start(*self.ports)
        self.must("admin", "found")
        self.must("status", "--wait", 60)
        return self

    def restore(self, name, source="east", regions=None, flags=(), is_healthy=True):
        new = Cluster(self.folder, name, regions or self.regions, self.config)
        words = ["restore", "--dir", new.home, "--from", self.buckets / source, "--bucket", new.buckets / "{region}", *flags, *new.sites]
        done = subprocess.run([os.environ["SENNIT"], *map(str, words)], capture_output=True, text=True)
        new.words = done.stdout + done.stderr
        say("restore ->", done.returncode, new.words.split("Copy cluster.toml")[0].strip())
        if done.returncode:
            return None
        new.start(*new.ports)
        if is_healthy:
            new.must("status", "--wait", 60)
        return new

    @property
    def token(self):
        return (self.home / "admin.token").read_text().strip()

    def start(self, *nodes):
        for node in nodes:
            file = self.home / node / "node.toml"
            if self.config not in file.read_text():
                file.write_text(file.read_text() + "\n" + self.config)
            accept_one_copy(file)
            with open(self.home / f"{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen([os.environ["SENNIT"], "node", "--config", file], stderr=log, stdout=log)
            children.append(self.processes[node])

    def kill(self, *nodes):
        for node in nodes or self.processes:
            self.processes[node].kill()
        for node in nodes or self.processes:
            self.processes[node].wait()

    def command(self, *words):
        return [os.environ["SENNIT"], "--cluster", str(self.file), "--token", self.token, *map(str, words)]

    def run(self, *words, **options):
        return subprocess.run(self.command(*words), capture_output=True, text=True, timeout=130, **options)

    def must(self, *words, **options):
        done = self.run(*words, **options)
        assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-2500:]}{done.stderr[-700:]}"
        return done.stdout

    def show(self, *words, **options):
        done = self.run(*words, **options)
        say("sennit", *words, "->", done.returncode, done.stdout.strip()[-900:].replace("\n", " | "), done.stderr.strip()[-500:])
        return done

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def connect(self, region="east", **options):
        import sennit

        return sennit.connect(str(self.file), region=region, token=self.token, **options)

    def kafka(self, region="east", **more):
        servers = ",".join(f"127.0.0.1:{port + 2000}" for node, port in self.ports.items() if node.startswith(region + "-"))
        return {"bootstrap.servers": servers, "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "token",
                "sasl.password": self.token, "ssl.ca.location": str(self.home / "authority.pem"), "log_level": 0,
                **{name.replace("_", "."): value for name, value in more.items()}}

    def consume(self, region, topic, partition=0, offset=-2, seconds=10):
        """A partition's watermarks, its (offset, value) pairs, and any errors."""
        from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

        consumer = Consumer(self.kafka(region, group_id="reader", enable_auto_commit=False, enable_partition_eof=True,
                                       auto_offset_reset="error", fetch_wait_max_ms=20))
        got, errors, marks, deadline = [], [], None, time.monotonic() + seconds
        try:
            marks = consumer.get_watermark_offsets(TopicPartition(topic, partition), timeout=seconds / 2)
        except KafkaException as error:
            errors.append(error.args[0].name())
        consumer.assign([TopicPartition(topic, partition, offset)])
        while True:
            record = consumer.poll(0.2)
            if time.monotonic() > deadline:
                errors.append("never reached the end")
                break
            if record is not None and record.error():
                errors += [record.error().name()] * (record.error().code() != KafkaError._PARTITION_EOF)
                break
            if record is not None:
                got.append((record.offset(), record.value().decode()[:24]))
        consumer.close()
        return marks, got, errors


def main(case, seconds=280):
    """Runs `case(folder)`, which returns a list of faults."""
    folder = Path(tempfile.mkdtemp(prefix="sennit-backup-"))

    def give_up(*_):
        raise KeyboardInterrupt("out of time, or told to stop")

    signal.signal(signal.SIGALRM, give_up)
    signal.signal(signal.SIGTERM, give_up)
    signal.alarm(seconds)
    try:
        faults = case(folder)
        status, finding = (1, "FAIL: " + "; ".join(faults)) if faults else (0, "PASS")
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        status, finding = 2, f"SET-UP FAILED: {error!r}"[:300]
    signal.alarm(0)
    for child in children:
        child.kill()
        child.wait()
    for log in folder.glob("*/*.log"):
        text = log.read_text(errors="replace")
        if "panicked" in text:
            print(log.relative_to(folder), text[text.index("panicked"):][:400])
    if status and os.environ.get("KEEP"):
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(finding, flush=True)
    os._exit(status)
