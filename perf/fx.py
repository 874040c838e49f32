#!/usr/bin/env python3
"""fx.py PROGRAM 'scene switches [hog] [d=N] [w=N]'...: one line for each run."""
import collections, json, os, re, subprocess, sys, tempfile, time
def steal() -> int: return int(open("/proc/stat").readline().split()[8])
for run in sys.argv[2:]:
    scene, switches, *rest = run.split()
    o = dict(it.split("=") for it in rest if "=" in it)
    warm, length = int(o.get("w", 8 if scene.startswith(("full", "main")) else 4)), int(o.get("d", 5))
    text = open(scene if "/" in scene else f"testing/scenes/{scene}.toml").read()
    text = re.sub(r'\nduration = ".*"', f'\nduration = "{length}s"', re.sub(r'warm_up = ".*"', f'warm_up = "{warm}s"', text))
    if "norelay" in rest: text = text.replace("[load]", "node.tuning.relay_above_bytes_per_s = 9000000000\n[load]")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as d:
        open(f"{d}/s.toml", "w").write(text); open(f"{d}/log", "w"); os.mkdir(f"{d}/d")
        began, stolen = time.time(), steal()
        p = subprocess.Popen([sys.argv[1], "bench", f"{d}/s.toml", "--json", "--dir", f"{d}/d"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=os.environ | {"FX": switches, "FX_LOG": f"{d}/log"})
        if "hog" in rest:
            time.sleep(warm + 3)
            for h in [subprocess.Popen(["timeout", "4", "chrt", "-f", "1", "sh", "-c", "while :; do :; done"]) for _ in range(int(o.get("n", 2)))]: h.wait()
        out, err = p.communicate()
        if p.returncode: print(run, "FAILED", err[-200:]); continue
        j, reports = json.loads(out), collections.defaultdict(list)
        for line in open(f"{d}/log"):
            at, thread, kind, share, rate = line.split()
            reports[f"{thread[:4]}.{kind}"].append((float(at) - began, int(rate) >> 20, float(share)))
    f = lambda k: f"{j.get(k) or 0:.3g}"
    print(f"{run}: {j['acked_per_s']/1e3:.0f}k c={j['server_cores']:.2f} p99={f('append_p99_ms')} at={f('atomic_p99_ms')} rem={f('remote_delivery_p99_ms')} v={j['violations']} st={(steal()-stolen)/100/(time.time()-began):.1f}",
          *(f"{k}x{len(v)}@{v[0][0]:.0f}-{v[-1][0]:.0f}s~{sorted(r[1] for r in v)[len(v)//2]}MB,w{sorted(r[2] for r in v)[len(v)//2]:.2f}" for k, v in reports.items()),
          *([" ".join(f"{s.get('append_p99_ms') or 0:.0f}" for s in j["seconds"])] if "hog" in rest else []), flush=True)
