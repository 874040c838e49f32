"""A static member that restarts with another topic in its subscription is given its old assignment, for good.

With `control`, the member is not static. With `apache`, it runs on Apache Kafka.
"""

from apache_rig import one_region
from kafka_programs import java_member
from kafka_rig import eventually
from script import CONTROL, judge, within


def test():
    kafka = one_region()
    settings = {"auto_offset_reset": "earliest", "metadata_max_age_ms": 2000} | ({} if CONTROL else {"group_instance_id": "a"})
    for topic in "orders", "refunds":
        kafka.create(topic)
        kafka.send(topic, range(10))
    member = java_member(kafka, "billing", "orders", **settings)
    eventually(lambda: len(member.all("got")) == 10, 60)
    member.stop()
    member = java_member(kafka, "billing", "orders,refunds", **settings)
    eventually(lambda: member.all("assigned"), 60)
    def refunds():
        return sum(it[0] == "refunds" for it in member.all("got"))
    within(30, lambda: refunds() == 10)
    print(f"it is assigned {member.all('assigned')[-1]}, and got {refunds()} of 10 refunds")
    return refunds() < 10


judge(test)
