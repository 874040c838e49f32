// A bare control for testing/workloads/targets/connections.toml: what loopback TCP alone costs on this machine.
// Twelve threads send 256-byte requests at random over 5,000 connections, whether or not answers keep up.
// Another process answers each at once with its first 8 bytes, the time at which it was due.
//
//   cc -O2 -pthread -o echo testing/compare/echo.c && ./echo 500000
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTIONS = 5004, THREADS = 12, EACH = CONNECTIONS / THREADS, REQUEST = 256, SECONDS = 5 };
enum { STEP_US = 200, BUCKET_US = 100, BUCKETS = 100000 };

static int clients[CONNECTIONS], servers[CONNECTIONS];
static long rate, latencies[THREADS][BUCKETS];

static long now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int watch(int *sockets) {
  int epoll = epoll_create1(0), on = 1;
  for (int i = 0; i < EACH; i++) {
    setsockopt(sockets[i], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    epoll_ctl(epoll, EPOLL_CTL_ADD, sockets[i], &(struct epoll_event){EPOLLIN, {.fd = sockets[i]}});
  }
  return epoll;
}

static void *serve(void *thread) {
  struct epoll_event ready[EACH];
  long requests[64][REQUEST / 8], answers[64];
  for (int epoll = watch(servers + (long)thread * EACH);; usleep(STEP_US))
    for (int i = epoll_wait(epoll, ready, EACH, -1); i-- > 0;) {
      int count = read(ready[i].data.fd, requests, sizeof requests) / REQUEST;
      for (int j = 0; j < count; j++) answers[j] = requests[j][0];
      if (write(ready[i].data.fd, answers, 8 * count) < 0) exit(1);
    }
}

static void *generate(void *thread) {
  struct epoll_event ready[EACH];
  int *sockets = clients + (long)thread * EACH, epoll = watch(sockets);
  unsigned seed = (long)thread;
  long began = now_us(), sent = 0, request[REQUEST / 8] = {0}, answers[64];
  for (long now = began; now < began + SECONDS * 1000000; usleep(STEP_US), now = now_us()) {
    for (; (request[0] = began + sent * THREADS * 1000000 / rate) <= now; sent++)
      if (write(sockets[rand_r(&seed) % EACH], request, REQUEST) < 0) exit(1);
    for (int i = epoll_wait(epoll, ready, EACH, 0); i-- > 0;)
      for (int j = read(ready[i].data.fd, answers, sizeof answers) / 8; j-- > 0;) {
        long bucket = (now_us() - answers[j]) / BUCKET_US;
        latencies[(long)thread][bucket < BUCKETS ? bucket : BUCKETS - 1]++;
      }
  }
  return NULL;
}

static void run(void *(*work)(void *)) {
  pthread_t threads[THREADS];
  for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
}

static double cores(int who) {
  struct rusage used;
  getrusage(who, &used);
  return (used.ru_utime.tv_sec + used.ru_stime.tv_sec + (used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1e6) / SECONDS;
}

int main(int count, char **arguments) {
  rate = count > 1 ? atol(arguments[1]) : 500000;
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){3 * CONNECTIONS, 3 * CONNECTIONS});
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void *)&address, length) || listen(listener, 1) || getsockname(listener, (void *)&address, &length)) return 1;
  for (int i = 0; i < CONNECTIONS; i++)
    if (connect(clients[i] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, length) || (servers[i] = accept(listener, 0, 0)) < 0)
      return perror("connecting"), 1;

  pid_t server = fork();
  if (server == 0) run(serve);
  run(generate);
  kill(server, SIGKILL);
  wait(NULL);

  long answered = 0, seen = 0, bucket = 0;
  for (int i = 0; i < THREADS * BUCKETS; i++) answered += latencies[i / BUCKETS][i % BUCKETS];
  for (; seen < answered * 99 / 100; bucket++)
    for (int i = 0; i < THREADS; i++) seen += latencies[i][bucket];
  printf("%ld a second, p99 %.1f ms, server %.1f cores, clients %.1f cores\n", answered / SECONDS, bucket * BUCKET_US / 1e3,
         cores(RUSAGE_CHILDREN), cores(RUSAGE_SELF));
}
