#include "bare.h"

#include <stdio.h>
#include <stdlib.h>

static const char USAGE[] =
    "bare INDEX REGIONS SERVERS GENERATORS RATE TICK_MS CLIENTS SPREAD PAIRS START SECONDS FOLDER HOST_PREFIX [BACKLOG]\n"
    "\n"
    "Run one for each INDEX from 0. All regions' servers come first, and then their generators.\n"
    "  SERVERS, GENERATORS, CLIENTS  in each region. Each client talks to SPREAD servers.\n"
    "  RATE         entries a second, over all regions\n"
    "  PAIRS        of followers for each head. With 0, each three servers replicate only to each other.\n"
    "  START        Unix seconds, at least 4 from now. SECONDS includes 5 of warm-up.\n"
    "  HOST_PREFIX  a server's host is this and its index. With \"\", all are on this machine.\n"
    "  BACKLOG      entries that the last region lacks. It then runs only their heal, from START, and prints when each part\n"
    "               ends. For a heal under load, run another beside it without this.\n"
    "\n"
    "A generator prints its rate, and each wait's p50, p99 and maximum in ms.\n";

Settings settings;

int main(int count, char **words) {
  if (count == 14 || count == 15) {
    settings = (Settings){
        .me = atoi(words[1]), .regions = atoi(words[2]), .servers = atoi(words[3]), .generators = atoi(words[4]),
        .rate = atof(words[5]), .tick_s = atof(words[6]) / 1e3, .clients = atoi(words[7]), .spread = atoi(words[8]),
        .pairs = atoi(words[9]), .start = atof(words[10]), .seconds = atof(words[11]), .folder = words[12],
        .host_prefix = words[13],
    };
  }
  int all_servers = settings.regions * settings.servers;
  bool fits = settings.regions >= 1 && settings.regions <= MAX_REGIONS && settings.servers >= 3 && all_servers <= MAX_NODES;
  if (!fits || settings.generators < 1 || settings.seconds <= WARM_UP_S || (settings.pairs == 0 && settings.servers % 3)) {
    fputs(USAGE, stderr);
    return 2;
  }
  int generator = settings.me - all_servers;
  if (count == 15) {
    heal(atof(words[14]));
  } else if (generator < 0) {
    serve();
  } else if (generator < settings.regions * settings.generators) {
    generate(generator / settings.generators, generator % settings.generators);
  }
}
