// A heal: the last region and each of the others send each other a backlog, as fast as TCP takes it.
//
// Each server sends an equal part to its counterpart, over new connections. That one and the next two round the ring write it
// with an fsync, and one of them passes it to a generator. Every step blocks, so nothing queues but in the sockets.
#include "bare.h"

#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

enum { CONNECTIONS = 8, COPIES = 3, BLOCK_BYTES = 256 << 10, PORTS_ON = MAX_NODES, FOR_READER = COPIES };

static long blocks;  // On each connection.

static void send_all(int socket, const void *bytes, size_t size) {
  if (send(socket, bytes, size, MSG_NOSIGNAL) != (ssize_t)size) fail("a backlog's connection broke");
}

// A connection begins with how many copies have been made of what it brings.
static int open_stream(int node, char copies) {
  int socket = connect_to(node, FIRST_PORT + PORTS_ON + node);
  send_all(socket, &copies, 1);
  return socket;
}

static void *send_backlog(void *node) {
  static char block[BLOCK_BYTES];
  int socket = open_stream((long)node, 0);
  for (long i = 0; i < blocks; i++) send_all(socket, block, BLOCK_BYTES);
  close(socket);
  return NULL;
}

static void *receive_backlog(void *accepted) {
  int socket = (long)accepted, file = -1, onward = -1, servers = settings.servers, place = settings.me % servers;
  char copies, *block = aligned_alloc(4096, BLOCK_BYTES);
  if (recv(socket, &copies, 1, 0) != 1) fail("a backlog's connection broke");
  if (copies != FOR_READER) {
    file = open(settings.folder, O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600);
    if (file < 0 || fallocate(file, 0, 0, blocks * BLOCK_BYTES)) fail("no room for a backlog");
    static _Atomic int turn;
    int reader = settings.regions * servers + settings.me / servers * settings.generators + (place + turn++) % settings.generators;
    onward = open_stream(copies + 1 == FOR_READER ? reader : settings.me - place + (place + 1) % servers, copies + 1);
  }
  for (long i = 0; i < blocks; i++) {
    if (recv(socket, block, BLOCK_BYTES, MSG_WAITALL) != BLOCK_BYTES) fail("a backlog ended early");
    if (onward >= 0) send_all(onward, block, BLOCK_BYTES);
    if (file >= 0 && write(file, block, BLOCK_BYTES) != BLOCK_BYTES) fail("cannot write a backlog");
  }
  printf("%s %.2f\n", file >= 0 ? "stored" : "read", now() - settings.start);
  fflush(stdout);
  return NULL;
}

static void *accept_backlogs(void *listener) {
  for (;;) pthread_create(&(pthread_t){0}, NULL, receive_backlog, (void *)(long)accept((long)listener, NULL, NULL));
  return NULL;
}

void heal(double entries) {
  int servers = settings.servers, region = settings.me / servers, last = settings.regions - 1;
  blocks = entries * ENTRY_BYTES / last / servers / CONNECTIONS / BLOCK_BYTES;
  pthread_create(&(pthread_t){0}, NULL, accept_backlogs, (void *)(long)listen_on(FIRST_PORT + PORTS_ON + settings.me));
  while (now() < settings.start) usleep(1000);
  for (int other = 0; region <= last && other <= last; other++) {
    for (int i = 0; (region == last) != (other == last) && i < CONNECTIONS; i++) {
      pthread_create(&(pthread_t){0}, NULL, send_backlog, (void *)(long)(other * servers + settings.me % servers));
    }
  }
  while (now() < settings.start + settings.seconds) usleep(10000);
  exit(0);
}
