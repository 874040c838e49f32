/* The links of deployment.py. Usage: links STATES PORT FROM TO FROM TO ...
 *
 * Link n carries connections from the address FROM to the address TO. Byte n of the file STATES counts its cuts and heals, so it is odd
 * while the link is cut. A connection that meets a cut goes silent for good.
 */
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

struct link { int listener; struct sockaddr_in to; volatile unsigned char *state; };
struct flow { struct link *link; unsigned char born; int source, sink; };

static int is_whole(struct flow *flow) { return flow->born % 2 == 0 && flow->born == *flow->link->state; }

static void *pump(void *argument) {
    struct flow *flow = argument;
    char data[1 << 16];
    for (ssize_t size; (size = read(flow->source, data, sizeof data)) > 0;)
        if (is_whole(flow) && write(flow->sink, data, size) < 0) break;
    if (is_whole(flow)) shutdown(flow->sink, SHUT_RDWR);
    return NULL;
}

static void *carry(void *argument) {
    struct flow *out = argument, back = {out->link, out->born, out->sink, out->source};
    pthread_t returning;
    int on = 1;
    setsockopt(out->source, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(out->sink, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    if (!is_whole(out)) {
        pump(out);
    } else if (!connect(out->sink, (struct sockaddr *)&out->link->to, sizeof out->link->to) && !pthread_create(&returning, NULL, pump, &back)) {
        pump(out);
        pthread_join(returning, NULL);
    }
    close(out->source);
    close(out->sink);
    free(out);
    return NULL;
}

static void *serve(void *argument) {
    struct link *link = argument;
    for (pthread_t thread;;) {
        int caller = accept(link->listener, NULL, NULL);
        if (caller < 0) continue;
        struct flow *flow = malloc(sizeof *flow);
        *flow = (struct flow){link, *link->state, caller, socket(AF_INET, SOCK_STREAM, 0)};
        if (pthread_create(&thread, NULL, carry, flow)) abort();
        pthread_detach(thread);
    }
}

int main(int count, char **words) {
    int links = (count - 3) / 2, on = 1;
    unsigned char *states = mmap(NULL, links, PROT_READ, MAP_SHARED, open(words[1], O_RDONLY), 0);
    signal(SIGPIPE, SIG_IGN);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (int n = 0; n < links; n++) {
        struct sockaddr_in from = {AF_INET, htons(atoi(words[2])), {inet_addr(words[3 + 2 * n])}};
        struct link *link = malloc(sizeof *link);
        pthread_t thread;
        *link = (struct link){socket(AF_INET, SOCK_STREAM, 0), {AF_INET, from.sin_port, {inet_addr(words[4 + 2 * n])}}, states + n};
        setsockopt(link->listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
        if (bind(link->listener, (struct sockaddr *)&from, sizeof from) || listen(link->listener, 128)) abort();
        pthread_create(&thread, NULL, serve, link);
    }
    pause();
}
