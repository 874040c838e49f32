"""Nodes refuse the files of a renewal, and the recipe's `status --wait 60` still exits with 0.

1. A token is revoked, and the file that reaches the nodes has a mistake. The token goes on working.
2. Certificates are renewed under a new authority, and one node has missed its restart. It keeps its old certificate and
   trusts none of its peers' new ones, so only its open connections keep it in the region.

With `control`, the file has no mistake and no restart is missed."""
import ssl
import time

from deployment_rig import Deployment
from script import CONTROL, main


def shown_certificate(cluster, node):
    connection = cluster.https(node)
    connection.connect()
    return connection.sock.getpeercert(True)


def is_silent(cluster):
    status = cluster.status("--wait", 5)
    return status["healthy"] and not status["warnings"]


def case(folder):
    cluster, faults = Deployment(folder, {"east": 3}).deploy(), []
    leaked = cluster.must("token", "add", "leaked", "--append", "all").strip()
    cluster.install(*cluster.nodes())
    time.sleep(2)
    cluster.must("token", "revoke", "leaked")
    tokens = cluster.home / "tokens.toml"
    whole = tokens.read_text()
    tokens.write_text(whole if CONTROL else whole + 'owner = "operations"\n')
    cluster.install(*cluster.nodes())
    time.sleep(3)
    if is_silent(cluster) and cluster.run("append", "--shard", 0, "x", token=leaked).returncode == 0:
        faults.append("`status` is healthy, while every node ignores its tokens.toml and takes a revoked token")
    tokens.write_text(whole)
    cluster.install(*cluster.nodes())

    cluster.must("certificate", "new-authority")
    cluster.roll(cluster.nodes()[: 3 if CONTROL else 2])
    cluster.must("certificate", "renew")
    cluster.install(*cluster.nodes())
    time.sleep(3)
    renewed = ssl.PEM_cert_to_DER_cert((cluster.home / "east-3" / "node.pem").read_text())
    if is_silent(cluster) and shown_certificate(cluster, "east-3") != renewed:
        faults.append("`status` is healthy, while east-3 has refused its certificate and does not trust its peers'")
        cluster.must("certificate", "drop-old-authority")
        cluster.show("status")
    return faults


main(case)
