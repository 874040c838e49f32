#!/usr/bin/env bash
# Runs Kafka and Sennit alternately on the same cores, and tabulates them. README.md has the options.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
root=$here/../../..
out=$(realpath -m "${1:?usage: compare.sh FOLDER}")
: "${RATES:=10000 100000 500000 1000000 2000000}" "${RUNS:=3}" "${DURATION:=60}" "${WARM_UP:=20}"
: "${CORES:=0-$(($(nproc --all) - 1))}" "${SYSTEMS:=kafka kafka_fsync sennit}" "${PORT:=19090}" "${HEAP:=4g}" "${MAX_GB:=40}"
classpath="$out/classes:$out/lib/*"
servers=()
data=

build() {
  mkdir -p "$out/classes" "$out/runs" "$out/logs"
  if [ ! -d "$out/lib" ]; then
    cp "$here/pom.xml" "$out"
    (cd "$out" && mvn -q -B org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies -DoutputDirectory=lib)
  fi
  printf '%s\n' appender.c.type=Console appender.c.name=c appender.c.target=SYSTEM_ERR \
    rootLogger.level=ERROR rootLogger.appenderRef.c.ref=c >"$out/classes/log4j2.properties"
  javac -proc:none -cp "$classpath" -d "$out/classes" "$here/Driver.java"
  if [ -z "${SENNIT:-}" ]; then
    (cd "$root" && cargo build --release)
    SENNIT=$root/target/release/sennit
  fi
}

# start_kafka SETTING...: a controller and three brokers.
start_kafka() {
  data=$(mktemp -d -p "$out" kafka-data.XXXX)
  for node in 0 1 2 3; do
    local role=broker listener=PLAINTEXT heap=$HEAP config=$data/$node.properties
    [ $node != 0 ] || role=controller listener=CONTROLLER heap=1g
    printf '%s\n' "node.id=$node" "process.roles=$role" "log.dirs=$data/$node" \
      "listeners=$listener://127.0.0.1:$((PORT + node))" controller.listener.names=CONTROLLER \
      "controller.quorum.voters=0@127.0.0.1:$PORT" num.network.threads=6 num.io.threads=8 \
      socket.send.buffer.bytes=-1 socket.receive.buffer.bytes=-1 replica.socket.receive.buffer.bytes=-1 \
      replica.fetch.max.bytes=8388608 replica.fetch.response.max.bytes=33554432 \
      log.retention.check.interval.ms=500 log.initial.task.delay.ms=1000 "$@" >"$config"
    {
      java -cp "$classpath" kafka.tools.StorageTool format -t c2Vubml0LWNvbXBhcmUtMQ -c "$config"
      exec java "-Xms$heap" "-Xmx$heap" -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35 \
        -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -cp "$classpath" kafka.Kafka "$config"
    } >"$out/logs/kafka-$node.log" 2>&1 &
    servers+=($!)
  done
  guard_space &
  servers+=($!)
}

# Kafka's retention is not a limit, so this ends a run before it fills the disk.
guard_space() {
  while sleep 1; do
    local used_gb
    used_gb=$(du -s -B1000000000 "$data" 2>/dev/null | cut -f1) || true
    if [ "${used_gb:-0}" -gt "$MAX_GB" ]; then
      echo "Kafka's data passed MAX_GB, so this run is void" | tee "$data/void" >&2
      kill -9 "${servers[@]}"
      return
    fi
  done
}

stop_kafka() {
  if [ ${#servers[@]} != 0 ]; then
    { kill -9 "${servers[@]}"; wait "${servers[@]}"; } 2>/dev/null || true
  fi
  [ -z "$data" ] || rm -rf "$data"
  servers=() data=
}

# drive JVM_FLAGS COMMAND SETTING...
drive() {
  # shellcheck disable=SC2086
  timeout $((WARM_UP + DURATION + 120)) java $1 -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages \
    -cp "$classpath" Driver "${@:2}" "servers=127.0.0.1:$((PORT + 1))" \
    "pids=${servers[1]},${servers[2]},${servers[3]}" "warm=$WARM_UP" "secs=$DURATION"
}

# run_kafka RATE [TOPIC_SETTING]. The settings are the best of those tried in journal/461.
run_kafka() {
  local rate=$1 topic=("${@:2}") producer=(producers=4) broker=(num.replica.fetchers=4)
  # Large batches also mean fewer fsyncs.
  if ((rate > 200000 || $# > 1)); then
    producer=("producers=$((rate > 1000000 ? rate / 250000 : 4))" linger.ms=10 max.in.flight.requests.per.connection=1
      batch.size=1000000 buffer.memory=268435456 buffer.memory.allocation.strategy=incremental
      send.buffer.bytes=-1 max.request.size=16777216)
  fi
  # Rolling small segments costs Kafka latency, so it is asked for only if the data would not fit.
  if ((rate * 650 * (WARM_UP + DURATION) >= MAX_GB * 1000000000)); then
    topic+=(retention.ms=1000 file.delete.delay.ms=0 segment.bytes=33554432)
  fi
  # shellcheck disable=SC2086
  start_kafka "${broker[@]}" ${BROKER:-}
  drive -Xmx1g create "${topic[@]}"
  # shellcheck disable=SC2086
  drive "-Xms$HEAP -Xmx$HEAP -XX:+UseZGC" load "rate=$rate" "${producer[@]}" ${PRODUCER:-}
}

run_kafka_fsync() {
  run_kafka "$1" flush.messages=1
}

run_sennit() {
  "$SENNIT" bench "$here/workload.toml" --dir "$out" --duration "${DURATION}s" --rate "$1" --json
}

trap stop_kafka EXIT
build
taskset -cp "$CORES" $$ >/dev/null
for run in $(seq "$RUNS"); do
  for rate in $RATES; do
    for system in $SYSTEMS; do
      echo "run $run: $system at $rate" >&2
      result=$out/runs/$system-$rate-$run.json
      # A run that fails leaves an empty file, and is in the table as failed.
      if ! "run_$system" "$rate" >"$result" 2>"$out/logs/$system-$rate-$run.log" || [ -e "$data/void" ]; then
        : >"$result"
      fi
      stop_kafka
      sync
    done
  done
done
python3 "$here/tabulate.py" "$out"
