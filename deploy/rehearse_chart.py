#!/usr/bin/env python3
"""Renders the Helm chart for two regions, and runs its pods as real processes, without Kubernetes.

    deploy/rehearse_chart.py PATH/TO/sennit

Each pod has its own network namespace, and the command, variables, files and probes that the chart gives it. It knows only
the host names of its own release's Services. It needs Helm, PyYAML, `unshare`, `ip`, and either root or user namespaces.
"""

import os
import re
import shlex
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from http.client import HTTPSConnection
from itertools import count
from pathlib import Path
from typing import Any

import yaml

Manifest = dict[str, Any]

CHART = Path(__file__).with_name("chart")
REGIONS = {region: [f"{region}-{number}" for number in (1, 2, 3, 4)] for region in ("east", "far")}
PODS = [pod for region, nodes in REGIONS.items() for pod in [*nodes, f"{region}-founding"]]
ADDRESSES = {pod: f"10.0.0.{number}" for number, pod in enumerate(PODS, 2)}


def run(*words: str, stdin: str = "") -> str:
    return subprocess.run(words, input=stdin, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout


def sennit(words: str) -> str:
    return run("sennit", *words.split())


def wait_for(what: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 90
    while not is_done():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.2)


def secret(name: str) -> dict[str, str]:
    """Those that docs/KUBERNETES.md makes."""
    if name == "sennit-founding":
        paths = {file: file for file in ("admin.token", "founding.toml")}
    else:
        paths = {file: file for file in ("cluster.toml", "authority.pem", "tokens.toml")}
        paths |= {f"{node}.{kind}": f"{node}/node.{kind}" for node in REGIONS[name] for kind in ("pem", "key")}
    return {key: Path("prod", path).read_text() for key, path in paths.items()}


class Release:
    def __init__(self, region: str, *flags: str) -> None:
        (other,) = REGIONS.keys() - {region}
        # East knows the other's nodes by names, and far by addresses.
        hosts = ",".join(f"{node}.example" if region == "east" else ADDRESSES[node] for node in REGIONS[other])
        values = f"nodes={len(REGIONS[region])},founding.enabled=true,otherRegions.{other}={{{hosts}}}"
        text = run("helm", "template", region, str(CHART), "--kube-version=1.31", "--namespace=sennit", "--set", values, *flags)
        self.manifests: list[Manifest] = [it for it in yaml.safe_load_all(text) if it]

    def all(self, kind: str) -> dict[str, Manifest]:
        return {it["metadata"]["name"]: it for it in self.manifests if it["kind"] == kind}

    def hosts(self) -> str:
        """What the Services' names lead to while no pod is ready."""
        addresses = {
            it["metadata"]["labels"]["kubernetes.io/service-name"]: it["endpoints"][0]["addresses"][0]
            for it in self.all("EndpointSlice").values()
        }
        for name, service in self.all("Service").items():
            spec = service["spec"]
            if spec.get("type") == "ExternalName":
                addresses[name] = ADDRESSES[spec["externalName"].removesuffix(".example")]
            elif spec.get("publishNotReadyAddresses"):
                addresses[name] = ADDRESSES[spec["selector"]["statefulset.kubernetes.io/pod-name"]]
        return "".join(f"{address} {name}.sennit.svc\n" for name, address in addresses.items())

    def files(self, volume: Manifest) -> dict[str, str]:
        if "configMap" in volume:
            return dict(self.all("ConfigMap")[volume["configMap"]["name"]]["data"])
        if "projected" in volume:
            return {path: text for source in volume["projected"]["sources"] for path, text in self.files(source).items()}
        source = volume["secret"]
        files = secret(source.get("secretName") or source["name"])
        return {item["path"]: files[item["key"]] for item in source["items"]} if "items" in source else files

    def nodes(self) -> list["Pod"]:
        ((name, stateful_set),) = self.all("StatefulSet").items()
        spec = stateful_set["spec"]
        assert spec["podManagementPolicy"] == "Parallel", "the second pod would wait for the first to be ready"
        return [Pod(self, f"{name}-{spec['ordinals']['start'] + it}", stateful_set) for it in range(spec["replicas"])]


class Pod:
    process: subprocess.Popen[bytes]

    def __init__(self, release: Release, name: str, owner: Manifest) -> None:
        self.release, self.name, self.spec = release, name, owner["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        self.folder = Path(name).resolve()
        for mount in self.container["volumeMounts"]:
            (self.folder / mount["name"]).mkdir(parents=True)
        (self.folder / "data/lost+found").mkdir(parents=True)
        (self.folder / "hosts").write_text(release.hosts())
        for words in [
            f"netns add {name}",
            f"link add {name} up master pods type veth peer name eth0 netns {name}",
            f"-n {name} address add {ADDRESSES[name]}/24 dev eth0",
            f"-n {name} link set eth0 up",
            f"-n {name} link set lo up",
        ]:
            run("ip", *words.split())

    def update_files(self) -> None:
        for volume in self.spec["volumes"]:
            for path, text in self.release.files(volume).items():
                (self.folder / "new").write_text(text)
                (self.folder / "new").rename(self.folder / volume["name"] / path)

    def value_of(self, variable: Manifest) -> str:
        match variable:
            case {"valueFrom": {"fieldRef": {"fieldPath": "metadata.name"}}}:
                return self.name
            case {"valueFrom": {"secretKeyRef": {"name": name, "key": key}}}:
                return secret(name)[key]
        return str(variable["value"])

    def start(self) -> subprocess.Popen[bytes]:
        self.update_files()
        variables = {it["name"]: self.value_of(it) for it in self.container["env"]}
        words = self.container["command"] + self.container["args"]
        words = [re.sub(r"\$\((\w+)\)", lambda it: variables[it[1]], word) for word in words]
        script = ["mount -t tmpfs none /var/lib", f"mount --bind {self.folder}/hosts /etc/hosts"]
        for mount in self.container["volumeMounts"]:
            place, mode = mount["mountPath"], "ro" if mount.get("readOnly") else "rw"
            script.append(f"mkdir {place} && mount -o bind,{mode} {self.folder / mount['name']} {place}")
        script.append(f"cd / && exec {shlex.join(words)}")
        command = ["ip", "netns", "exec", self.name, "sh", "-c", " && ".join(script)]
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(command, env={"PATH": os.environ["PATH"], **variables}, stdout=log, stderr=log)
        return self.process

    def stop(self) -> None:
        self.process.terminate()
        assert self.process.wait(self.spec["terminationGracePeriodSeconds"]) == 0

    def passes(self, name: str) -> bool:
        probe = self.container[name]
        get, trusting = probe["httpGet"], ssl._create_unverified_context()
        assert get["scheme"] == "HTTPS"
        connection = HTTPSConnection(ADDRESSES[self.name], get["port"], timeout=probe["timeoutSeconds"], context=trusting)
        try:
            connection.request("GET", get["path"])
            return connection.getresponse().status == 200
        except OSError:
            return False

    def wait_for(self, probe: str) -> None:
        wait_for(f"{self.name}'s {probe}", lambda: self.passes(probe))

    def run_to_completion(self) -> None:
        wait_for(self.name, lambda: self.start().wait() == 0)


def install() -> list[Pod]:
    sites = [f"{region}={','.join(f'{node}.sennit.svc' for node in nodes)}" for region, nodes in REGIONS.items()]
    sennit(f"init --dir prod {' '.join(sites)}")
    os.environ.update(SENNIT_CLUSTER="prod/cluster.toml", SENNIT_TOKEN=Path("prod/admin.token").read_text().strip())
    assert not Release("east", "--is-upgrade").all("Job"), "an upgrade must found nothing"
    releases = [Release(region) for region in REGIONS]
    nodes = [node for release in releases for node in release.nodes()]
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_for("startupProbe")
        assert node.passes("livenessProbe") and not node.passes("readinessProbe")
    for release in releases:
        for name, job in release.all("Job").items():
            Pod(release, name, job).run_to_completion()
    for node in nodes:
        node.wait_for("readinessProbe")
    return nodes


def roll(nodes: list[Pod]) -> None:
    for node in reversed(nodes):
        node.stop()
        node.start()
        node.wait_for("readinessProbe")


def renew_everything(nodes: list[Pod]) -> None:
    """The rest of the steps in docs/SECURITY.md, after `certificate new-authority`."""
    roll(nodes)
    sennit("certificate renew")
    os.environ["SENNIT_TOKEN"] = run("sennit", "token", "renew", "admin", stdin=os.environ["SENNIT_TOKEN"]).strip()
    for node in nodes:
        node.update_files()
    logs = [node.folder / "log" for node in nodes]
    wait_for("the new certificates", lambda: all("the certificate has changed" in log.read_text() for log in logs))
    sennit("certificate drop-old-authority")
    roll(nodes)


def append_during(work: Callable[[], None]) -> list[str]:
    """Returns the entries, all of which were acknowledged."""
    command = "sennit append --region east --shard 3 --context context".split()
    writer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    entries, done = list[str](), threading.Event()

    def feed() -> None:
        for number in count():
            entries.append(f"entry-{number}")
            print(entries[-1], file=writer.stdin, flush=True)
            if done.wait(0.02):
                return

    feeder = threading.Thread(target=feed, daemon=True)
    feeder.start()
    work()
    done.set()
    feeder.join()
    writer.communicate(timeout=120)
    assert writer.returncode == 0
    return entries


def rehearse(program: Path) -> None:
    Path("bin").mkdir()
    Path("bin/sennit").symlink_to(program)
    os.environ["PATH"] = f"{Path('bin').resolve()}:{os.environ['PATH']}"
    Path("hosts").write_text("".join(f"{address} {pod}.sennit.svc\n" for pod, address in ADDRESSES.items()))
    run("sh", "-ec", "mount --bind hosts /etc/hosts; mount -t tmpfs none /run; ip link add pods up type bridge")
    run("ip", "address", "add", "10.0.0.1/24", "dev", "pods")
    nodes = install()
    sennit("certificate new-authority")
    entries = append_during(lambda: renew_everything(nodes))
    for node in nodes:
        node.process.kill()
        node.process.wait()
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_for("readinessProbe")
    sennit("status --wait 60")
    far = "--cluster sennit://far-1.sennit.svc?authority=prod/authority.pem --region far"
    assert re.findall(r"entry-\d+", sennit(f"read {far} --shard 3 --context context")) == entries
    print(f"Two regions kept {len(entries)} entries through rolling restarts, a new authority and the loss of every pod.")


def main() -> None:
    if len(sys.argv) == 2:
        # Every process in these namespaces ends with this one.
        namespaces = ["--map-root-user", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv, "inside"])
    if sys.argv[2:] != ["inside"] or os.getpid() != 1:
        sys.exit(__doc__)
    program = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        try:
            rehearse(program)
        except BaseException:
            for log in sorted(Path().glob("*/log")):
                print(f"== {log}\n{log.read_text()[-1500:]}", file=sys.stderr)
            raise


main()
