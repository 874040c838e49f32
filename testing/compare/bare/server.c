// A server: the head of one stream, and a follower of others. One thread has the sockets, and another the log.
#include "bare.h"

#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <unistd.h>

enum { MAX_UNCOMMITTED = 4096, BLOCK_BYTES = 4096, LOG_BUFFER_BYTES = 256 << 20, LOG_FILE_BYTES = 1 << 30 };

// What to send once something is durable. With no link, it is the head's own ack.
typedef struct {
  Link *link;
  Header header;
} Reply;

typedef struct {
  int missing_acks;
  double since;
  Buffer body, replies;
} Record;

static Link *peers[MAX_NODES], *reader, *watcher;
static Record draft, records[MAX_UNCOMMITTED];
static uint64_t next_record, committed;

static struct {
  int file, synced_event;
  pthread_mutex_t lock;
  pthread_cond_t has_work;
  char *filling;
  size_t size;
  Buffer unsynced_replies, synced_replies;
} disk = {.lock = PTHREAD_MUTEX_INITIALIZER, .has_work = PTHREAD_COND_INITIALIZER};

static int pair_count(void) { return settings.pairs ? settings.pairs : 1; }

// Followers 0 and 1 are the first pair, and so on.
static int follower(int number) {
  int servers = settings.servers, place = settings.me % servers, first = settings.me - place;
  if (settings.pairs == 0) return first + place / 3 * 3 + (place + 1 + number) % 3;
  return first + (place + 1 + number % (servers - 1)) % servers;
}

static int counterpart(int regions_on) {
  return (settings.me + regions_on * settings.servers) % (settings.regions * settings.servers);
}

// Bytes with no reply wait for the next write that has one.
static void store(const char *bytes, size_t size, const Reply *reply) {
  pthread_mutex_lock(&disk.lock);
  if (disk.size + size > LOG_BUFFER_BYTES - BLOCK_BYTES) fail("the disk fell behind");
  memcpy(disk.filling + disk.size, bytes, size);
  disk.size += size;
  if (reply) put(&disk.unsynced_replies, reply, sizeof *reply);
  pthread_mutex_unlock(&disk.lock);
}

static void move_all(Buffer *from, Buffer *to) {
  put(to, from->bytes, from->to);
  from->to = 0;
}

static void *write_log(void *spare) {
  Buffer replies = {0};
  for (;;) {
    pthread_mutex_lock(&disk.lock);
    while (disk.unsynced_replies.to == 0) pthread_cond_wait(&disk.has_work, &disk.lock);
    char *full = disk.filling;
    size_t size = (disk.size + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
    disk.filling = spare;
    disk.size = 0;
    move_all(&disk.unsynced_replies, &replies);
    pthread_mutex_unlock(&disk.lock);

    if (write(disk.file, full, size) != (ssize_t)size) fail("cannot write the log");
    // The log is a ring, so that a long run fits the disk.
    if (lseek(disk.file, 0, SEEK_CUR) > LOG_FILE_BYTES) lseek(disk.file, 0, SEEK_SET);
    spare = full;

    pthread_mutex_lock(&disk.lock);
    move_all(&replies, &disk.synced_replies);
    pthread_mutex_unlock(&disk.lock);
    eventfd_write(disk.synced_event, 1);
  }
  return NULL;
}

static void wake_log(void) {
  pthread_mutex_lock(&disk.lock);
  bool has_work = disk.unsynced_replies.to > 0;
  pthread_mutex_unlock(&disk.lock);
  if (has_work) pthread_cond_signal(&disk.has_work);
}

static void handle_ack(uint64_t id);

static void send_replies(Buffer *replies) {
  for (size_t at = 0; at < replies->to; at += sizeof(Reply)) {
    const Reply *reply = (Reply *)(replies->bytes + at);
    if (reply->link) {
      send_now(reply->link, reply->header, NULL);
    } else {
      handle_ack(reply->header.id);
    }
  }
  replies->to = 0;
}

static void commit(Record *record) {
  send_replies(&record->replies);
  for (int regions_on = 1; regions_on < settings.regions; regions_on++) {
    queue(peers[counterpart(regions_on)], (Header){SHIP, record->body.to, settings.me, record->since}, record->body.bytes);
  }
  if (reader) queue(reader, (Header){PAGE, record->body.to, 0, record->since}, record->body.bytes);
  free(record->body.bytes);
  free(record->replies.bytes);
}

static void handle_ack(uint64_t id) {
  records[id % MAX_UNCOMMITTED].missing_acks--;
  while (committed < next_record && records[committed % MAX_UNCOMMITTED].missing_acks == 0) {
    commit(&records[committed++ % MAX_UNCOMMITTED]);
  }
}

static void handle_synced(void) {
  static Buffer replies;
  pthread_mutex_lock(&disk.lock);
  move_all(&disk.synced_replies, &replies);
  pthread_mutex_unlock(&disk.lock);
  send_replies(&replies);
}

static void handle_shipped(Header header, const char *body) {
  static int pair;
  pair = (pair + 1) % pair_count();
  for (int i = 0; i < 2; i++) queue(peers[follower(2 * pair + i)], (Header){.kind = COPY, .size = header.size}, body);
  if (reader) queue(reader, (Header){REMOTE_PAGE, header.size, 0, header.since}, body);
  if (watcher) queue(watcher, (Header){MARK, 0, header.id, header.since}, NULL);
  store(body, header.size, NULL);
}

static void handle(Link *link, Header header, const char *body) {
  switch (header.kind) {
    case APPEND:
      if (draft.replies.to == 0) draft.since = header.since;
      put(&draft.body, body, header.size);
      put(&draft.replies, &(Reply){link, {ANSWER, 0, header.size / ENTRY_BYTES, header.since}}, sizeof(Reply));
      break;
    case RECORD: store(body, header.size, &(Reply){link, {.kind = ACK, .id = header.id}}); break;
    case ACK: handle_ack(header.id); break;
    case SHIP: handle_shipped(header, body); break;
    case COPY: store(body, header.size, NULL); break;
    case READER: reader = link; break;
    case WATCHER: watcher = link; break;
  }
}

// Each pair of followers gets an equal part of the draft.
static void replicate(void) {
  uint32_t part_bytes = draft.body.to / pair_count();
  for (int i = 0; i < 2 * pair_count(); i++) {
    queue(peers[follower(i)], (Header){RECORD, part_bytes, next_record, 0}, draft.body.bytes + i / 2 * part_bytes);
  }
  store(draft.body.bytes, draft.body.to, &(Reply){NULL, {.kind = ACK, .id = next_record}});
  draft.missing_acks = 2 * pair_count() + 1;
  records[next_record++ % MAX_UNCOMMITTED] = draft;
  draft = (Record){0};
  wake_log();
}

// One record, and then one write to each link that has something to say.
static void tick(void) {
  if (next_record - committed == MAX_UNCOMMITTED) fail("the followers fell behind");
  if (draft.replies.to > 0) replicate();
  for (int i = 0; i < link_count; i++) flush(links[i]);
}

void serve(void) {
  int listener = listen_on(FIRST_PORT + settings.me);

  disk.file = open(settings.folder, O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600);
  if (disk.file < 0) fail("cannot make a file for direct writes in that folder");
  // Three copies of every region's entries, and a tenth more for padding.
  if (fallocate(disk.file, 0, 0, 3.3 * settings.rate * ENTRY_BYTES / settings.servers * settings.seconds)) fail("no room for the log");
  disk.synced_event = eventfd(0, 0);
  disk.filling = aligned_alloc(BLOCK_BYTES, LOG_BUFFER_BYTES);
  pthread_create(&(pthread_t){0}, NULL, write_log, aligned_alloc(BLOCK_BYTES, LOG_BUFFER_BYTES));

  open_loop();
  for (int i = 0; i < 2 * pair_count(); i++) {
    if (!peers[follower(i)]) peers[follower(i)] = dial(follower(i));
  }
  for (int regions_on = 1; regions_on < settings.regions; regions_on++) peers[counterpart(regions_on)] = dial(counterpart(regions_on));
  run((Role){.on_message = handle, .on_tick = tick, .listener = listener, .event = disk.synced_event, .on_event = handle_synced,
             .after_events = wake_log});
}
