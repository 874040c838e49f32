// The bare control: it moves the main job's bytes through the same machines, and keeps none of Sennit's promises.
//
// Clients send to heads. A head and two followers fsync, and the head answers and ships to every other region. Three disks
// there write the record, and a reader in each region gets everything once. Shards are even, and there are no checksums,
// no atomic appends and no recovery.
#pragma once
#define _GNU_SOURCE
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { ENTRY_BYTES = 200, FIRST_PORT = 7400, MAX_NODES = 1024, MAX_REGIONS = 16, WARM_UP_S = 5 };

typedef struct {
  int me, regions, servers, generators, clients, spread, pairs;
  double rate, tick_s, start, seconds;
  const char *folder, *host_prefix;
} Settings;
extern Settings settings;

typedef enum {
  APPEND, ANSWER,             // Between a client and a head.
  RECORD, ACK,                // Between a head and a follower.
  SHIP, COPY,                 // To a head's counterpart in another region, and from there to its followers.
  READER, PAGE, REMOTE_PAGE,  // A reader's subscription, and what it gets.
  WATCHER, MARK,              // A subscription to how far each remote stream has come, and what it gets.
} Kind;

typedef struct {
  uint32_t kind, size;
  uint64_t id;
  double since;  // When the entry that is timed fell due.
} Header;

// A queue of bytes, which are those from `from` up to `to`.
typedef struct {
  char *bytes;
  size_t from, to, capacity;
} Buffer;

typedef struct {
  int socket;
  bool is_blocked;
  Buffer in, out;
} Link;

// What a process does in its event loop. All but `on_message` may be null.
typedef struct {
  void (*on_message)(Link *link, Header header, const char *body);
  void (*on_tick)(void);
  double tick_phase;  // A fraction of a tick.
  int listener, event;
  void (*on_event)(void);
  void (*after_events)(void);
} Role;

double now(void);
_Noreturn void fail(const char *what);
void put(Buffer *buffer, const void *bytes, size_t size);

extern Link *links[];
extern int link_count;
// Waits until every server should be listening. It must come before `dial` and `run`.
void open_loop(void);
int listen_on(int port);
int connect_to(int node, int port);
Link *dial(int node);
void queue(Link *link, Header header, const char *body);
void flush(Link *link);
void send_now(Link *link, Header header, const char *body);
_Noreturn void run(Role role);

void serve(void);
void heal(double entries);
void generate(int region, int part);
