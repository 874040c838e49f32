#!/bin/bash
# Callers that wait for each answer. CLIENTSxSESSIONS[xPAUSE_MS].
ulimit -n 20000
run() { r=$1; shift; d=$(mktemp -d -p /dev/shm); echo "$r"
target/release/sennit dev --dir $d --regions $r --nodes 3 --port 0 --direct >/dev/null 2>&1 & p=$!
sleep 6; timeout 100 target/release/examples/closed $d/cluster.toml "$@"; kill $p; wait $p; rm -rf $d; }
run east,central,far 1x1 5x1 1x2 1x8 32x1 128x1 500x1 1x1000 1x1x100
