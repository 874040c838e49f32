/* Stands in for the system's resolver in deployment.py. A name is a file in the node's own folder of names, with an address and a delay in microseconds. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || !strstr(name, ".test")) return real(name, service, hints, found);
    char path[4096], address[64] = "none";
    int delay = 0;
    snprintf(path, sizeof path, "%s/%s", getenv("AUDIT_NAMES"), name);
    FILE *file = fopen(path, "r");
    if (!file) return EAI_NONAME;
    fscanf(file, "%63s %d", address, &delay);
    fclose(file);
    usleep(delay);
    return strcmp(address, "none") ? real(address, service, hints, found) : EAI_AGAIN;
}
