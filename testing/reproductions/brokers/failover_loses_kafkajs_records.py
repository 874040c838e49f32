"""A kafkajs producer with default settings sends batches that span partitions, while one node is paused and then killed.
Every record of a send that succeeded must be in the topic. $NODE_PATH must lead to kafkajs. With `control` no node fails.

With `idempotent` the producer is idempotent, and with `kill` the node is not paused first.
"""

import re
import subprocess
import sys
import time

from kafka_rig import KafkaCluster
from script import CLEAN_UPS, CONTROL, judge

PROGRAM = """
const { Kafka, logLevel } = require('kafkajs')
;(async () => {
  const kafka = new Kafka({ brokers: process.argv[1].split(','), logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ idempotent: process.argv[2] == 'True' })
  await producer.connect()
  for (let n = 0, end = Date.now() + 15000; Date.now() < end; n++) {
    const values = Array.from({ length: 40 }, (_, i) => `record-${n}-${i}`)
    const messages = values.map(value => ({ key: value, value }))
    await producer.send({ topic: 'orders', messages }).then(() => console.log(values.join('\\n')), () => {})
    await new Promise(done => setTimeout(done, 20))
  }
  await producer.disconnect()
})()
"""


def test():
    cluster = KafkaCluster(regions="east", nodes=4)
    east = cluster.kafka()
    east.create("orders", 8)
    leader = east.admin.list_topics("orders", 10).topics["orders"].partitions[0].leader
    node = next(name for name, it in cluster.nodes.items() if it["id"] == leader)
    command = ["node", "-e", PROGRAM, east.bootstrap, str("idempotent" in sys.argv)]
    producer = subprocess.Popen(command, stdout=open(f"{cluster.top}/sent", "w"), stderr=subprocess.DEVNULL)
    CLEAN_UPS.append(producer.kill)
    time.sleep(4)
    if not CONTROL:
        if "kill" not in sys.argv:
            cluster.must("fault", "pause", node)
            time.sleep(2)
        cluster.fault("kill", node)
    assert producer.wait(120) == 0
    sent = set(open(f"{cluster.top}/sent").read().split())
    lost = sent - set(re.findall(r"record-\d+-\d+", cluster.must("read", "--topic", "orders")))
    assert sent
    print(f"{len(lost)} of {len(sent)} records whose send succeeded are missing")
    return bool(lost)


judge(test)
