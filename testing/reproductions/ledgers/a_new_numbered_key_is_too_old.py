"""One node reads, and makes a key. Another is sent a batch under a number of it. The control sends that to the first node."""

from pathlib import Path

import requests
from rig import expect, main, started
from script import CONTROL


def case(folder: Path) -> None:
    with started(folder, "--regions", "east,far", "--nodes", "3", config="", bucket=False) as cluster:
        maker, other, _ = cluster.urls()
        requests.put(f"{maker}/v1/topics/ledger?shards=2").raise_for_status()
        for _ in range(30):
            requests.get(f"{maker}/v1/read?topic=ledger").raise_for_status()
            headers = {"Idempotency-Key": requests.post(f"{maker}/v1/keys").json()["key"] + "+1"}
            answer = requests.post(f"{maker if CONTROL else other}/v1/append/batch?topic=ledger", '[{"data": "x"}]', headers=headers)
            expect(answer.ok, answer.text)


main(case)
