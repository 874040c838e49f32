// A load generator: three processes that append in an open loop, and one that reads.
#include "bare.h"

#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WRITERS = 3, RAMP_UP_S = 4, BUCKETS_PER_MS = 10, BUCKETS = 100000, MAX_BATCH_ENTRIES = 40000 };

typedef enum { APPEND_WAIT, LOCAL_WAIT, REMOTE_WAIT, BARRIER_WAIT, WAITS } Wait;
static const char *const WAIT_NAMES[WAITS] = {"append", "delivery", "remote", "remote_barrier"};

// The generator's processes share these.
static struct {
  _Atomic uint32_t histograms[WAITS][BUCKETS];
  _Atomic uint64_t acknowledged;
} *figures;

static void record(Wait wait, double since, uint64_t acknowledged) {
  if (since < settings.start + WARM_UP_S) return;
  long bucket = (now() - since) * 1e3 * BUCKETS_PER_MS;
  figures->histograms[wait][MIN(MAX(bucket, 0), BUCKETS - 1)]++;
  figures->acknowledged += acknowledged;
}

// The barrier that causal order needs: a moment of an origin counts once all of its heads' streams have reached it here.
static void handle_mark(int head, double since) {
  static double reached[MAX_NODES], passed[MAX_REGIONS];
  int origin = head / settings.servers;
  reached[head] = MAX(reached[head], since);
  double all_reached = reached[head];
  for (int i = 0; i < settings.servers; i++) all_reached = MIN(all_reached, reached[origin * settings.servers + i]);
  for (passed[origin] = MAX(passed[origin], settings.start); passed[origin] < all_reached; passed[origin] += 1e-3) {
    record(BARRIER_WAIT, passed[origin], 0);
  }
}

static void handle(Link *, Header header, const char *) {
  switch (header.kind) {
    case ANSWER: record(APPEND_WAIT, header.since, header.id); break;
    case PAGE: record(LOCAL_WAIT, header.since, 0); break;
    case REMOTE_PAGE: record(REMOTE_WAIT, header.since, 0); break;
    case MARK: handle_mark(header.id, header.since); break;
  }
}

// Every link gets the entries that fell due since the last tick. One of them, at random, is timed.
static void tick(void) {
  static char payload[MAX_BATCH_ENTRIES * ENTRY_BYTES];
  static double last, owed;
  double time = now(), gap = last ? time - last : settings.tick_s, elapsed = time - settings.start;
  last = time;
  if (elapsed < 0 || elapsed > settings.seconds) return;
  double rate = settings.rate / settings.regions / settings.generators / WRITERS * MIN(elapsed / RAMP_UP_S, 1);
  for (int i = 0; i < link_count; i++) {
    owed += rate / link_count * gap;
    uint32_t count = MIN(owed, MAX_BATCH_ENTRIES);
    owed -= count;
    if (count > 0) send_now(links[i], (Header){APPEND, count * ENTRY_BYTES, 0, time - drand48() * gap}, payload);
  }
}

static void write_entries(int first_server, int writer) {
  open_loop();
  for (int client = writer; client < settings.clients; client += settings.generators * WRITERS) {
    for (int i = 0; i < settings.spread; i++) dial(first_server + (client * settings.spread + i) % settings.servers);
  }
  // Batches arrive shortly before the servers' tick.
  run((Role){.on_message = handle, .on_tick = tick, .tick_phase = 0.6});
}

static void read_entries(int first_server, int part) {
  open_loop();
  for (int i = part; i < settings.servers; i += settings.generators) send_now(dial(first_server + i), (Header){.kind = READER}, NULL);
  for (int i = 0; part == 0 && i < settings.servers; i++) send_now(dial(first_server + i), (Header){.kind = WATCHER}, NULL);
  run((Role){.on_message = handle});
}

static double quantile_ms(Wait wait, double share) {
  double total = 0, seen = 0;
  for (int bucket = 0; bucket < BUCKETS; bucket++) total += figures->histograms[wait][bucket];
  int bucket = 0;
  while (seen < share * total) seen += figures->histograms[wait][bucket++];
  return (double)bucket / BUCKETS_PER_MS;
}

void generate(int region, int part) {
  figures = mmap(NULL, sizeof *figures, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int writer = 0; writer < WRITERS; writer++) {
    if (fork() == 0) write_entries(region * settings.servers, part * WRITERS + writer);
  }
  if (fork() == 0) read_entries(region * settings.servers, part);
  while (wait(NULL) > 0) continue;
  printf("%.0fk/s", figures->acknowledged / (settings.seconds - WARM_UP_S) / 1e3);
  for (Wait kind = 0; kind < WAITS; kind++) {
    printf(" %s=%.0f/%.0f/%.0f", WAIT_NAMES[kind], quantile_ms(kind, 0.5), quantile_ms(kind, 0.99), quantile_ms(kind, 1));
  }
  puts("");
}
