#!/usr/bin/env python3
"""disk.py DIR RATE SECONDS RETAIN [X_SWITCH=N ...]: the main job with JSON, and what its log's batches overlapped."""
import bisect, collections, glob, json, os, shutil, subprocess, sys, tempfile
parent, rate, seconds, retain, *switches = sys.argv[1:]
data = tempfile.mkdtemp(dir=parent); trace = tempfile.mkdtemp(dir="/dev/shm")
env = dict(os.environ, X_TRACE=trace, **dict(it.split("=") for it in switches))
after = env.get("AFTER", "20s")
scene = open("testing/scenes/main.toml").read().replace('settings.retain_bytes = "1GiB"', f'settings.retain_age = "{retain}"\nnode.storage.compact_after = "{after}"').replace("zipf = 0.99", 'zipf = 0.99\nfiller = "json"')
open(f"{trace}.toml", "w").write(scene)
run = subprocess.run(["target/release/sennit", "bench", f"{trace}.toml", "--json", "--dir", data, "--rate", rate, "--duration", seconds], env=env, capture_output=True, text=True)
shutil.rmtree(data, ignore_errors=True)
print("##", *sys.argv[2:], "exit", run.returncode, run.stderr[-200:] if run.returncode else "")
try:
    f = json.loads(run.stdout)
    if env.get("KEEP"): open(env["KEEP"], "w").write(run.stdout)
    print({k: f.get(k) for k in ["acked_per_s", "server_cores", "append_p99_ms"]})
    print("append p99, worst second of each 5:", *(round(max(s.get("append_p99_ms") or 0 for s in f["seconds"][i:i+5])) for i in range(0, len(f["seconds"]), 5)))
except Exception as e: print(e)
calls = collections.defaultdict(list)
for name in glob.glob(trace + "/*"):
    for line in open(name):
        p = line.split()
        if len(p) == 4 and line[-1] == "\n": calls[p[0]].append((int(p[1]), int(p[2]), int(p[3])))
shutil.rmtree(trace); os.remove(trace + ".toml")
batches = sorted(calls["batch:log"]); t0 = batches[0][0] + 12_000_000
q = lambda v, s: sorted(v)[min(len(v) - 1, int(len(v) * s))] / 1000 if v else 0
# An append meets a batch in proportion to the batch's length.
def met(bs, s):
    v = sorted(b[1] for b in bs); left = sum(v) * s
    for x in v:
        left -= x
        if left <= 0: return x / 1000
    return 0
batches = [b for b in batches if b[0] > t0]; slow = [b for b in batches if b[1] > 8000]; some = batches[::50]
print(f"batches {len(batches)} over8ms {len(slow)}; call n/s MB/s busy p50 p99 max slow% all%")
for kind, v in sorted(calls.items()):
    v = sorted(c for c in v if c[0] > t0)
    if sum(c[1] for c in v) < 300_000 and kind != "batch:first": continue
    starts, ends, m = [c[0] for c in v], [], 0
    for c in v: m = max(m, c[0] + c[1]); ends.append(m)
    def share(bs): return 100 * sum((i := bisect.bisect(starts, b[0] + b[1] // 2)) > 0 and ends[i - 1] > b[0] + b[1] // 2 for b in bs) // max(1, len(bs))
    d, s = [c[1] for c in v], int(seconds)
    print(f"{kind} {len(v)/s:.0f} {sum(c[2] for c in v)/s/1e6:.0f} {sum(d)/s/1e6:.2f} {q(d,.5):.1f} {q(d,.99):.1f} {q(d,1):.0f} {share(slow)} {share(some)}")
by = collections.defaultdict(list)
for b in batches: by[(b[0] - t0) // 5_000_000].append(b)
print("batch p99 by time, each 5 s:", *(f"{met(by[k], .99):.0f}" for k in sorted(by)))
for kind in ["step:preread", "step:pack", "shrink:any"]:
    c = collections.Counter()
    for x in calls[kind]: c[(x[0] - t0) // 5_000_000] += x[1]
    if c: print(kind, "threads:", *(f"{c[k]/5e6:.1f}" for k in sorted(by)))
