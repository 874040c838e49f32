"""Apparatus: heal.py PROGRAM SCENE [lanes=N] [rate=N] [rtt=..] [OFF=a,b] [prof=COMM] [q=1]. Prints a catch-up, half a second at a time."""
import collections, json, os, re, resource, shutil, signal, subprocess, sys, tempfile, time
m = resource.getrlimit(resource.RLIMIT_NOFILE)[1]; resource.setrlimit(resource.RLIMIT_NOFILE, (m, m))
def read(p):
    try: return open(p, errors="replace").read()
    except OSError: return ""
program, scene, *words = sys.argv[1:]; o = dict(w.split("=", 1) for w in words)
text = read(os.path.dirname(os.path.abspath(__file__)) + f"/../testing/scenes/{scene}.toml")
if "lanes" in o: text = text.replace("[cluster]\n", f"[cluster]\nlanes = {o['lanes']}\n")
if "rate" in o: text = re.sub(r"(?m)^rate = .*", f"rate = {o['rate']}", text, count=1)
if "rtt" in o: text = text.replace('"150ms"', f'"{o["rtt"]}"')
at, lasts = map(int, re.search(r'at = "(\d+)s"\nlasts = "(\d+)s"', text).groups()); warm = int(re.search(r'warm_up = "(\d+)s', text)[1])
heal = warm + at + lasts; SPAN = int(o.get("span", 7))
text = re.sub(r'duration = ".*"', f'duration = "{at + lasts + SPAN}s"', text)
folder = tempfile.mkdtemp(dir="/dev/shm", prefix="heal-"); open(folder + "/w.toml", "w").write(text)
if "warm" in o: subprocess.run(f"for i in 0 1 2 3; do dd if=/dev/zero of=/dev/shm/heal-warm bs=1M count={int(o['warm']) * 256} seek=$((i*{int(o['warm']) * 256})) conv=notrunc status=none & done; wait", shell=True)
env = dict(os.environ, PROBE=folder + "/probe", **{k: v for k, v in o.items() if k.isupper()})
b = subprocess.Popen([program, "bench", folder + "/w.toml", "--json", "--dir", folder], env=env, stdout=open(folder + "/out", "w"), stderr=open(folder + "/err", "w"), start_new_session=True)
try:
    while b.poll() is None and " S\n" not in read(folder + "/probe"): time.sleep(0.1)
    t0 = next(float(l.split()[0]) for l in read(folder + "/probe").splitlines() if l.endswith(" S")) + heal
    name = lambda s: "".join((re.findall(r"(e)ast-(\d)|(c)entral-(\d)|(f)ar-(\d)", s) or [("g",)])[-1])
    names = {p: name(c) for p in os.listdir("/proc") if p.isdigit() and folder in (c := read(f"/proc/{p}/cmdline"))}
    def sample():
        out = {}
        for p, n in names.items():
            for t in os.listdir(f"/proc/{p}/task") if os.path.exists(f"/proc/{p}") else ():
                s = read(f"/proc/{p}/task/{t}/schedstat").split()
                if s: out[n, re.sub(r"disk-|-\d", "", read(f"/proc/{p}/task/{t}/comm").strip())[:4], t] = int(s[0]) / 1e9
        return out, int(read("/proc/stat").split()[8]) / 100
    samples = []
    if "warm" in o: time.sleep(max(0, t0 - 0.6 - time.time())); os.remove("/dev/shm/heal-warm")
    for i in range(SPAN + 1):
        time.sleep(max(0, t0 + i - time.time())); samples.append(sample())
        if i == 1 and "prof" in o: perf = subprocess.Popen(["perf", "record", "-q", "-N", "-F", "999", "-o", o.get("out", "/tmp/heal.perf"), *(["-g"] if "out" in o else []), "-p", ",".join(names), "--", "sleep", "3"], stderr=subprocess.DEVNULL)
    try: b.wait(40)
    except subprocess.TimeoutExpired: pass
    try:
        f = json.loads(read(folder + "/out")); mx = lambda k: round(f["waits"].get(k, {}).get("max_ms", 0))
        ap = max(s["append_p99_ms"] or 0 for s in f["seconds"][at + lasts:])
        print(scene, *words, f"cu={f['catch_up_s']} flow={f['remote_flow_s']} stall={f['longest_stall_ms']:.0f} ap{mx('append')} lo{mx('local_delivery')} ap99={ap:.0f} v{f['violations']} st{(samples[-1][1] - samples[0][1]) / SPAN:.1f}")
    except Exception as e: print(scene, *words, repr(e), read(folder + "/err")[-200:])
    if "q" in o: sys.exit()
    ev = [(float(e[0]) - t0, names.get(e[1]), *e[2:]) for e in map(str.split, read(folder + "/probe").splitlines())]
    STEP = float(o.get("step", .5)); steps = [i * STEP for i in range(1, min(12, int(SPAN / STEP)) + 1)]
    far = str(len(re.search(r"regions = \[(.*)\]", text)[1].split(",")) - 1)
    A = [e for e in ev if e[2] == "A" and e[3] == far]; base = max([int(e[4]) for e in A if e[0] < 0] or [0])
    top = max(1, max([int(e[5]) for e in A if e[0] < SPAN] or [1]) - base)
    last = lambda s, i: max([int(e[i]) - base for e in A if e[0] < s] or [0]) * 100 // top
    print("adm/able%", *(f"{last(s, 4)}/{last(s, 5)}" for s in steps))
    T = [e for e in ev if e[2] == "T" and e[4].startswith("r" + far) and e[0] > 0]; tails = collections.Counter()
    for e in T: tails[e[4]] += int(e[5])
    for who, _ in tails.most_common(2):
        part = lambda s: [e for e in T if e[4] == who and s - STEP <= e[0] < s]
        print(who, "10k/ms", *(f"{sum(int(e[5]) for e in part(s)) // 10000}/{max([int(e[3]) for e in part(s)] or [0])}" for s in steps))
    for n in sorted(n for n in names.values() if n[0] == "f"):
        N = [e for e in ev if e[2] == "N" and e[1] == n]; at_ = lambda s: [e for e in N if e[0] < s][-1]
        print(n, "MB/held", *(f"{int(at_(s)[3]) - int(at_(s - STEP)[3])}/{at_(s)[4]}" for s in steps), "win,cw,in,out@2s", *at_(2)[5:])
    print("e out", *(min(int(e[8]) for e in ev if e[2] == "N" and e[1] == n and 0 < e[0] < SPAN) for n in sorted(names.values()) if n[0] == "e"), "f in,out", *(min(int(e[i]) for e in ev if e[2] == "N" and e[1][0] == "f" and 0 < e[0] < SPAN) for i in (7, 8)))
    G = [e for e in ev if e[2] == "G" and e[1][0] == "e" and 0 < e[0] < SPAN]; rates = sorted(int(e[3]) for e in G)
    if G: print("reports", len(G), f"first {G[0][0]:.2f} MB/s", rates[0], rates[len(G) // 2], rates[-1])
    use = lambda k, i: samples[i + 1][0].get(k, 0) - samples[i][0].get(k, 0) if k in samples[i + 1][0] else 0
    keys = list(samples[-2][0]); print("cores", *(f"{sum(use(k, i) for k in keys):.0f}" for i in range(SPAN - 1)))
    busy = sorted(keys, key=lambda k: -use(k, 1) - use(k, 2))[:14] + [k for k in keys if k[0] == "f2" and k[1] in ("log", "data", "bulk", "back", "engi")]
    print("threads 1-3s", *(f"{k[0]}.{k[1]}{(use(k, 1) + use(k, 2)) * 50:.0f}" for k in busy))
    if "prof" in o:
        perf.wait(); lines = subprocess.getoutput(f"perf report -i {o.get('out', '/tmp/heal.perf')} -n --no-children -g none --stdio --sort comm,sym 2>/dev/null").splitlines()
        rows = [r for l in lines if (r := re.match(r"\s*[\d.]+%\s+(\d+)\s+(\S+)\s+\[.\] (.*)", l)) and re.match(o["prof"], r[2])]
        print(*(f"{r[2][-6:]}:{r[3].strip()[-24:]}={int(r[1]) / 3000:.2f}" for r in rows[:14]))
finally:
    try: os.killpg(b.pid, signal.SIGKILL)
    except ProcessLookupError: pass
    b.wait()
    if "keep" in o: shutil.copy(folder + "/probe", o["keep"])
    shutil.rmtree(folder, ignore_errors=True)
