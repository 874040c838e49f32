"""A group with a place for each of 2,048 shards must be able to run in every region (BUG-3812).

Three regions write every shard. The group is reset to a joined bookmark, and moved to far and then to every region. Each region's
member must get its entries. With --control the bookmark has one place for all shards.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import sennit
from deployment_rig import Deployment
from script import main

REGIONS = ("east", "central", "far")


def case(folder):
    cluster = Deployment(folder, dict.fromkeys(REGIONS, 1), ("--lanes", 2, "--shards", 16)).deploy()
    east, _, far = clients = [cluster.connect(region) for region in REGIONS]
    shards = [shard for name in ("jobs", "mail") for shard in east.create_topic(name, 1024).shards]
    time.sleep(1.5)
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(lambda shard: [it.session().append(shard, "old") for it in clients], shards))
        time.sleep(1)
        reader = east.session().read(shards)
        places = {it.shards[0]: sennit.split_bookmark(reader.bookmark, it.shards[0]) for it in reader}
        list(pool.map(lambda shard: east.session().append(shard, "new"), shards))
    read = ("read", "--topic", "jobs,mail", "--group", "cache", "--limit", 5, "--region")
    cluster.must(*read, "east")
    is_control = {"control", "--control"} & set(sys.argv)
    east.reset_group("cache", reader.bookmark if is_control else sennit.join_bookmarks(list(places.values())))
    far.move_group("cache")
    far.move_group("cache", every_region=True)
    time.sleep(1)
    results = {region: cluster.run(*read, region) for region in REGIONS}
    return [f"{region}: {it.stderr.strip()}" for region, it in results.items() if it.returncode]


main(case)
