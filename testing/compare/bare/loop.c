// Connections, and the event loop that every process runs.
#include "bare.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { READ_BYTES = 256 << 10, MAX_EVENTS = 256, MAX_LINKS = 65536 };

Link *links[MAX_LINKS];
int link_count;
static int poller;

double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

void fail(const char *what) {
  fprintf(stderr, "node %d: %s\n", settings.me, what);
  exit(1);
}

static char *reserve(Buffer *buffer, size_t size) {
  size_t held = buffer->to - buffer->from;
  if (buffer->from > 0 && (held == 0 || buffer->to + size > buffer->capacity)) {
    memmove(buffer->bytes, buffer->bytes + buffer->from, held);
    buffer->from = 0;
    buffer->to = held;
  }
  if (buffer->to + size > buffer->capacity) {
    buffer->capacity = 2 * (buffer->to + size);
    buffer->bytes = realloc(buffer->bytes, buffer->capacity);
  }
  return buffer->bytes + buffer->to;
}

void put(Buffer *buffer, const void *bytes, size_t size) {
  if (size == 0) return;
  memcpy(reserve(buffer, size), bytes, size);
  buffer->to += size;
}

static void watch(int operation, int descriptor, void *tag, int events) {
  epoll_ctl(poller, operation, descriptor, &(struct epoll_event){events, {.ptr = tag}});
}

static Link *adopt(int socket) {
  if (socket < 0 || link_count == MAX_LINKS) fail("too many connections");
  Link *link = calloc(1, sizeof *link);
  link->socket = socket;
  links[link_count++] = link;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  fcntl(socket, F_SETFL, O_NONBLOCK);
  watch(EPOLL_CTL_ADD, socket, link, EPOLLIN);
  return link;
}

void open_loop(void) {
  poller = epoll_create1(0);
  while (now() < settings.start - 3) usleep(10000);
}

int listen_on(int port) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
  address.sin_addr.s_addr = htonl(*settings.host_prefix ? INADDR_ANY : INADDR_LOOPBACK);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, SOMAXCONN)) fail("cannot listen");
  return listener;
}

int connect_to(int node, int port) {
  char host[256] = "127.0.0.1", service[16];
  if (*settings.host_prefix) snprintf(host, sizeof host, "%s%d", settings.host_prefix, node);
  snprintf(service, sizeof service, "%d", port);
  struct addrinfo *found;
  if (getaddrinfo(host, service, &(struct addrinfo){.ai_family = AF_INET}, &found)) fail("a server's name is unknown");
  int connection = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(connection, found->ai_addr, found->ai_addrlen)) fail("cannot connect to a server");
  freeaddrinfo(found);
  return connection;
}

Link *dial(int node) { return adopt(connect_to(node, FIRST_PORT + node)); }

void queue(Link *link, Header header, const char *body) {
  put(&link->out, &header, sizeof header);
  put(&link->out, body, header.size);
}

void flush(Link *link) {
  Buffer *out = &link->out;
  if (out->to > out->from) {
    ssize_t sent = send(link->socket, out->bytes + out->from, out->to - out->from, MSG_NOSIGNAL);
    if (sent > 0) out->from += sent;
  }
  bool is_blocked = out->to > out->from;
  if (is_blocked != link->is_blocked) watch(EPOLL_CTL_MOD, link->socket, link, EPOLLIN | (is_blocked ? EPOLLOUT : 0));
  link->is_blocked = is_blocked;
}

void send_now(Link *link, Header header, const char *body) {
  queue(link, header, body);
  flush(link);
}

static void receive(Link *link, const Role *role) {
  Buffer *in = &link->in;
  ssize_t got = read(link->socket, reserve(in, READ_BYTES), READ_BYTES);
  if (got == 0) watch(EPOLL_CTL_DEL, link->socket, NULL, 0);
  if (got > 0) in->to += got;
  Header header;
  while (in->to - in->from >= sizeof header) {
    memcpy(&header, in->bytes + in->from, sizeof header);
    if (in->to - in->from < sizeof header + header.size) return;
    role->on_message(link, header, in->bytes + in->from + sizeof header);
    in->from += sizeof header + header.size;
  }
}

void run(Role role) {
  int timer = timerfd_create(CLOCK_REALTIME, 0);
  struct timespec period = {0, settings.tick_s * 1e9}, first = {settings.start - 1, role.tick_phase * period.tv_nsec};
  timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){period, first}, NULL);
  if (role.on_tick) watch(EPOLL_CTL_ADD, timer, &timer, EPOLLIN);
  if (role.listener) watch(EPOLL_CTL_ADD, role.listener, &role.listener, EPOLLIN);
  if (role.on_event) watch(EPOLL_CTL_ADD, role.event, &role.event, EPOLLIN);
  while (now() < settings.start + settings.seconds + 2) {
    struct epoll_event events[MAX_EVENTS];
    int count = epoll_wait(poller, events, MAX_EVENTS, 100);
    for (int i = 0; i < count; i++) {
      void *tag = events[i].data.ptr;
      uint64_t times;
      if (tag == &timer) {
        if (read(timer, &times, sizeof times) > 0) role.on_tick();
      } else if (tag == &role.event) {
        if (read(role.event, &times, sizeof times) > 0) role.on_event();
      } else if (tag == &role.listener) {
        adopt(accept(role.listener, NULL, NULL));
      } else {
        if (events[i].events & EPOLLOUT) flush(tag);
        if (events[i].events & ~EPOLLOUT) receive(tag, &role);
      }
    }
    if (role.after_events) role.after_events();
  }
  exit(0);
}
