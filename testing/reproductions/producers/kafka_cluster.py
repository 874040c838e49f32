"""A private `sennit dev` cluster, for scripts that use Kafka's clients.

The binary is $SENNIT and the first port $PORT. Scripts that use kafkajs need `node`, and $NODE_PATH must lead to
kafkajs 2.2.4, which `testing/kafka/check install` puts in target/kafka/node/node_modules.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback

BINARY = os.environ.get("SENNIT", "sennit")
PORT = int(os.environ.get("PORT", "10000"))
IS_CONTROL = "control" in sys.argv[1:]


class Cluster:
    def __init__(self, *flags, regions="east", nodes=3):
        self.top = tempfile.mkdtemp(prefix="sennit-")
        self.dir, log = f"{self.top}/dev", f"{self.top}/dev.log"
        self.file = f"{self.dir}/cluster.toml"
        self.children, self.paused = [], set()
        command = [BINARY, "dev", "--dir", self.dir, "--port", PORT, "--regions", regions, "--nodes", nodes, *flags]
        command += [] if "--lanes" in flags else ["--lanes", "16"]
        self.process = subprocess.Popen(list(map(str, command)), stdout=open(log, "w"), stderr=subprocess.STDOUT)
        try:
            deadline = time.monotonic() + 60
            while "bootstrap.servers" not in open(log).read():
                assert self.process.poll() is None and time.monotonic() < deadline, open(log).read()
                time.sleep(0.1)
            with open(self.file, "rb") as file:
                self.nodes = {node["name"]: node for region in tomllib.load(file)["regions"] for node in region["nodes"]}
            self.run("status", "--wait", 60)
        except BaseException:
            self.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        for child in self.children:
            child.kill()
        for node in list(self.paused):
            self.resume(node)
        self.process.terminate()
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
        shutil.rmtree(self.top, ignore_errors=True)

    def run(self, *words):
        ran = subprocess.run([BINARY, "--cluster", self.file, *map(str, words)], capture_output=True, text=True, timeout=90)
        assert ran.returncode == 0, f"{words}: {ran.stdout[-500:]}{ran.stderr}"
        return ran.stdout

    def pause(self, node):
        self.paused.add(node)
        self.run("fault", "pause", node)

    def resume(self, node):
        self.paused.discard(node)
        self.run("fault", "resume", node)

    def bootstrap(self, region="east"):
        return ",".join(node["kafka"] for name, node in self.nodes.items() if name.startswith(region))

    def name_of(self, broker_id):
        return next(name for name, node in self.nodes.items() if node["id"] == broker_id)

    def read(self, topic, *flags):
        return [json.loads(line) for line in self.run("read", "--topic", topic, "--json", *flags).splitlines()]

    def values(self, topic, *flags):
        return [entry["data"] for entry in self.read(topic, *flags)]


KAFKAJS = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, client, options] = JSON.parse(process.argv[1])
;(async () => {
  const producer = new Kafka({ brokers, logLevel: logLevel.NOTHING, ...client }).producer(options)
  await producer.connect()
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const outcome = await producer.send(JSON.parse(line)).then(ok => ({ ok }), e => ({ error: `${e.type || e.name}: ${e.message}` }))
    console.log(JSON.stringify(outcome))
  }
})()
"""


class KafkaJs:
    """One kafkajs producer. Each send is awaited before the next."""

    def __init__(self, cluster, client={}, **options):  # noqa: B006
        settings = json.dumps([cluster.bootstrap().split(","), client, options])
        environment = os.environ | {"KAFKAJS_NO_PARTITIONER_WARNING": "1", "NODE_NO_WARNINGS": "1"}
        self.process = subprocess.Popen(
            ["node", "-e", KAFKAJS, settings], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
        )
        cluster.children.append(self.process)

    def send(self, topic, messages):
        """Returns {"ok": the brokers' answers} or {"error": the reason}."""
        print(json.dumps({"topic": topic, "messages": messages}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())


def judge(shows_bug):
    """Exits with 1 if the function returns true, 0 if it returns false, and 2 if it fails."""
    try:
        status = 1 if shows_bug() else 0
    except BaseException:
        traceback.print_exc()
        status = 2
    print(["PASSED", "THE BUG SHOWS", "THE SET-UP FAILED"][status], flush=True)
    os._exit(status)
