import sys,os,subprocess,json,collections
scene,cfg=sys.argv[1],sys.argv[2]
tf='/dev/shm/ztrace'
if os.path.exists(tf): os.remove(tf)
e=dict(os.environ,K_TRACE='100',K_FILE=tf,KEEP='/tmp/zkeep'); e.update(('K_'+x).split('=') for x in cfg.split())
subprocess.run([os.environ.get('RUN','../shared/scenes/run'),scene],env=e,capture_output=True)
j=json.load(open(f'/tmp/zkeep/{scene}.json'))
L=[l.split() for l in open(tf)]; L=[w for w in L if len(w)==37]; far=max(w[3] for w in L)
pk=max(int(w[26]) for w in L if w[3]==far)
t0=min(int(w[1]) for w in L if w[3]==far and int(w[26])>pk/20)//100
R=collections.defaultdict(dict)
for w in L: R[int(w[1])//100-t0][w[4]]=w
step=max(3,int(j['catch_up_s']*10/12)); prev=None; cur={}
print('t|far:inrate min,max;outrate min;rd,jit|src out min|win held back|copyMB/s read adm cw')
for k in range(-10,int(j['catch_up_s']*10)):
    cur.update(R[k])
    if k<0 or k%step: continue
    F=[w for w in cur.values() if w[3]==far]; S=[w for w in cur.values() if w[3]!=far]
    g=lambda ws,i:[float(w[i]) for w in ws]
    now=(sum(g(F,28)),sum(g(F,30))); prev=prev or now; d=[(a-b)/step/100 for a,b in zip(now,prev)]; prev=now
    print(f"{k}|{min(g(F,6)):.0f},{max(g(F,6)):.0f};{min(g(F,13)):.0f};{max(g(F,9)):.0f},{max(g(F,11)):.1f}|{min(g(S,13)):.0f}|{min(g(F,22))/1e3:.0f}-{max(g(F,22))/1e3:.0f} {sum(g(F,24))/1e3:.0f} {max(g(F,26))/1e3:.0f}|{d[0]/3:.0f} {d[1]:.0f} {max(g(F,32)):.0f} {min(g(F,34)):.0f}")
h={'catch-up':22,'catch-up-long':62}.get(scene,15)
print(scene,cfg,*[j[k] for k in 'catch_up_s remote_flow_s failovers violations'.split()],{k[:6]:round(w['max_ms']) for k,w in j['waits'].items()})
print(*[f"{i}:{s['append_p99_ms'] or 0:.0f}/{s['local_delivery_p99_ms'] or 0:.0f}/{s['server_cores']:.0f}c" for i,s in enumerate(j['seconds']) if h<=i<h+9 or (s['local_delivery_p99_ms'] or 0)>300])
os.remove(tf)
