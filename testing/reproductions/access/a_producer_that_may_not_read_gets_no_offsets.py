"""In a cluster of over 16 lanes, another region has written a partition. A Kafka producer whose token has only `--append`
must be told its records' offsets. In the control, the token may also read the topic."""
import time

from script import CONTROL, main
from secure_kafka import Kafka, batch, record
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder, {"east": 3, "far": 3}, flags=("--lanes", 18))
    cluster.must("--region", "east", "topic", "create", "orders", "--shards", 1)
    token = cluster.add_token("shop", "--append", "orders", "--read", "orders" if CONTROL else "none")
    cluster.must("append", "--region", "far", "--topic", "orders", "x")
    while not cluster.must("--region", "east", "read", "--topic", "orders"):
        time.sleep(0.1)
    connection, offsets = Kafka(cluster, "east-1", token), []
    for _ in range(5):
        connection.begin_produce("orders", batch([record(b"x")]))
        answer = connection.receive()
        answer.take("i"), answer.string()
        error, offset = answer.take("iihq")[2:]
        assert error == 0
        offsets.append(offset)
    return [] if offsets == [1, 2, 3, 4, 5] else [f"the acknowledged offsets were {offsets}"]


main(case)
