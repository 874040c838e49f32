#!/usr/bin/env bash
# Runs Kafka and Sennit alternately on the same cores, and tabulates them. README.md has the options.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
root=$here/../../..
out=$(realpath -m "${1:?usage: compare.sh FOLDER}")
: "${RATES:=100000 500000 1000000 2000000 3000000 max}" "${RUNS:=3}" "${DURATION:=60}" "${KAFKA_WARM_UP:=20}"
: "${CORES:=0-$(($(nproc --all) - 1))}" "${TMPFS:=/dev/shm}" "${PORT:=19090}" "${HEAP:=6g}" "${MAX_GB:=40}"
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

# start_kafka PARENT SETTING...: a controller and three brokers, with their data under PARENT.
start_kafka() {
  data=$(mktemp -d -p "$1" kafka-data.XXXX)
  shift
  for node in 0 1 2 3; do
    local role=broker listener=PLAINTEXT heap=$HEAP config=$data/$node.properties
    [ $node != 0 ] || role=controller listener=CONTROLLER heap=1g
    printf '%s\n' "node.id=$node" "process.roles=$role" "log.dirs=$data/$node" \
      "listeners=$listener://127.0.0.1:$((PORT + node))" controller.listener.names=CONTROLLER \
      "controller.quorum.voters=0@127.0.0.1:$PORT" num.network.threads=6 num.io.threads=8 \
      socket.send.buffer.bytes=-1 socket.receive.buffer.bytes=-1 replica.socket.receive.buffer.bytes=-1 \
      replica.fetch.max.bytes=8388608 replica.fetch.response.max.bytes=33554432 \
      log.retention.check.interval.ms=500 log.initial.task.delay.ms=1000 "$@" >"$config"
    java -cp "$classpath" kafka.tools.StorageTool format -t c2Vubml0LWNvbXBhcmUtMQ -c "$config" >/dev/null
    java "-Xms$heap" "-Xmx$heap" -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35 \
      -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -cp "$classpath" kafka.Kafka "$config" \
      >"$out/logs/kafka-$node.log" 2>&1 &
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
  timeout $((KAFKA_WARM_UP + DURATION + 120)) java $1 -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages \
    -cp "$classpath" Driver "${@:2}" "servers=127.0.0.1:$((PORT + 1))" \
    "pids=${servers[1]},${servers[2]},${servers[3]}" "warm=$KAFKA_WARM_UP" "secs=$DURATION"
}

# The settings are the best that were found at 100,000 a second, at a million, and flat out.
run_kafka() {
  local rate=$1 smooth="-Xms8g -Xmx8g -XX:+UseZGC"
  local brief=(retention.ms=1000 file.delete.delay.ms=0)
  local large=(batch.size=1000000 buffer.memory=268435456 buffer.memory.allocation.strategy=incremental
    send.buffer.bytes=-1 max.request.size=16777216)
  if [ "$rate" = max ]; then
    start_kafka "$TMPFS" num.replica.fetchers=2
    drive -Xmx1g create "${brief[@]}" segment.bytes=33554432
    drive "-Xms16g -Xmx16g -Xmn12g -XX:+UseParallelGC" load producers=12 window=150000 linger.ms=100 "${large[@]}"
  else
    start_kafka "$out" num.replica.fetchers=4
    # Rolling small segments costs Kafka latency, so it is asked for only if the data would not fit.
    if ((rate * 650 * (KAFKA_WARM_UP + DURATION) < MAX_GB * 1000000000)); then
      drive -Xmx1g create
    else
      drive -Xmx1g create "${brief[@]}" segment.bytes=33554432
    fi
    if ((rate <= 200000)); then
      drive "$smooth" load producers=4 "rate=$rate"
    else
      drive "$smooth" load "producers=$((rate > 1000000 ? rate / 250000 : 4))" "rate=$rate" linger.ms=10 \
        max.in.flight.requests.per.connection=1 "${large[@]}"
    fi
  fi
}

run_sennit() {
  if [ "$1" = max ]; then
    "$SENNIT" bench "$root/testing/workloads/flat-out.toml" --dir "$TMPFS" --duration "${DURATION}s" --json
  else
    "$SENNIT" bench "$root/testing/workloads/one-region.toml" --dir "$out" --duration "${DURATION}s" --rate "$1" --json
  fi
}

trap stop_kafka EXIT
build
taskset -cp "$CORES" $$ >/dev/null
for run in $(seq "$RUNS"); do
  for rate in $RATES; do
    for system in kafka sennit; do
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
