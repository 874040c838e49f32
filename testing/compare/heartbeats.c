// A bare control for testing/workloads/targets/idle.toml: what its keep-alives alone cost on this machine.
// Twelve processes are three regions of four. Each writes to the others of its region ten times a second. Five times a
// second it writes to the other eight, which answer. There is no proxy, delay, TLS or protocol.
//
//   cc -O2 -o heartbeats testing/compare/heartbeats.c && ./heartbeats
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { NODES = 12, IN_REGION = 4, TICK_MS = 100, SECONDS = 5, MESSAGE = 64 };

static int sockets[NODES][NODES];

static long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void say(int socket, char wants_answer) {
  char message[MESSAGE] = {wants_answer};
  send(socket, message, MESSAGE, MSG_NOSIGNAL);
}

static void run_node(int me, long began) {
  int poller = epoll_create1(0);
  for (int peer = 0; peer < NODES; peer++)
    if (peer != me)
      epoll_ctl(poller, EPOLL_CTL_ADD, sockets[me][peer], &(struct epoll_event){EPOLLIN, {.fd = sockets[me][peer]}});
  for (int tick = 1; tick <= SECONDS * 1000 / TICK_MS; tick++) {
    for (long left; (left = began + tick * TICK_MS - now_ms()) > 0;) {
      struct epoll_event ready[NODES];
      for (int count = epoll_wait(poller, ready, NODES, left); count-- > 0;) {
        char message[MESSAGE];
        if (read(ready[count].data.fd, message, MESSAGE) > 0 && message[0]) say(ready[count].data.fd, 0);
      }
    }
    for (int peer = 0; peer < NODES; peer++) {
      int is_remote = peer / IN_REGION != me / IN_REGION;
      if (peer != me && (!is_remote || tick % 2)) say(sockets[me][peer], is_remote);
    }
  }
  exit(0);
}

int main(void) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1)) return 1;
  getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
  for (int from = 0; from < NODES; from++)
    for (int to = 0; to < from; to++) {
      sockets[from][to] = socket(AF_INET, SOCK_STREAM, 0);
      if (connect(sockets[from][to], (void *)&address, sizeof address)) return 1;
      sockets[to][from] = accept(listener, NULL, NULL);
      setsockopt(sockets[from][to], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      setsockopt(sockets[to][from], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    }
  long began = now_ms();
  for (int node = 0; node < NODES; node++)
    if (!fork()) run_node(node, began);
  while (wait(NULL) > 0) {}
  struct rusage used;
  getrusage(RUSAGE_CHILDREN, &used);
  double seconds = used.ru_utime.tv_sec + used.ru_stime.tv_sec + (used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1e6;
  printf("%.3f cores, %ld wake-ups a second\n", seconds / SECONDS, used.ru_nvcsw / SECONDS);
}
