import sys,os,json,subprocess,re,tempfile,time,collections,resource
resource.setrlimit(resource.RLIMIT_NOFILE,(resource.getrlimit(resource.RLIMIT_NOFILE)[1],)*2)
def scene(n):
    b={'mc':'many-clients','over':'overload','full':'full-load','two':'full-load','light':'light','hot':'hot-shard','slow':'hot-shard-slow-disks'}.get(n,'main')
    s=open(f'testing/scenes/{b}.toml').read()
    if n in('hot','slow'): return s
    s=re.sub('warm_up = .*','warm_up = "4s"',s); s=re.sub('duration = .*','duration = "4s"',s); s=s.replace('ramp_up = "3s"','ramp_up = "2s"')
    rate=lambda r: re.sub('\nrate = .*',f'\nrate = {r}',s)
    if n=='flat': s=re.sub('\nrate = .*\nramp_up.*','\nflat_out = true\nwindow = 400000\nthreads = 6',s).replace(', "central", "far"','').replace('warm_up = "4s"','warm_up = "3s"')
    if n=='over': s=rate(6000000); s=re.sub('curve.*','',s).replace('warm_up = "4s"','warm_up = "3s"')
    if n=='two': s=rate(2000000)
    if n=='kb': s=rate(20000).replace('bytes = 200','bytes = 10000')
    if n=='sh': s=rate(300000).replace('shards = 400','shards = 20000')
    if n=='low': s=rate(300000)
    if n=='lone': s=rate(30).replace('0.02','0').replace('duration = "4s"','duration = "12s"')
    return s
def threads(pid):
    c=collections.Counter()
    for t in os.listdir(f'/proc/{pid}/task'):
        try: c[open(f'/proc/{pid}/task/{t}/comm').read()[:3]]+=int(open(f'/proc/{pid}/task/{t}/stat').read().split()[13])+int(open(f'/proc/{pid}/task/{t}/stat').read().split()[14])
        except OSError: pass
    return c
def srv(pid):
    c=collections.Counter()
    for n in subprocess.getoutput(f'pgrep -P {pid}').split():
        try: c.update({(n,k):v for k,v in threads(n).items()})
        except OSError: pass
    return c
def run(spec):
    n,*kv=spec.split(','); kv=dict(x.split('=') for x in kv); s=scene(n)
    if 'TH' in kv: s=s.replace('[load]','[load]\nthreads = '+kv['TH'])
    if 'R' in kv: s=s.replace('[load]',f'node.tuning.round = "{kv["R"]}"\n[load]')
    with tempfile.TemporaryDirectory(dir='/dev/shm',prefix='sdk') as d:
        open(d+'/s.toml','w').write(s)
        p=subprocess.Popen([kv.get('B','target/release/sennit').replace('old','../start/target/release/sennit'),'bench',d+'/s.toml','--json','--dir',d],env=os.environ|{'K'+k:v for k,v in kv.items()},stdout=-1,stderr=-1,text=True,start_new_session=True)
        try:
            time.sleep(4.8); b=srv(p.pid); a=threads(p.pid)
            if 'PERF' in kv:
                ids=[str(p.pid)] if kv['PERF']=='g' else subprocess.getoutput(f'pgrep -P {p.pid}').split()
                subprocess.run(f'perf record -q -F 1500 -o /tmp/sdk.perf -p {",".join(ids)} sleep 2',shell=True)
            else: time.sleep(2)
            a=threads(p.pid)-a; b=srv(p.pid)-b
            o,e=p.communicate(timeout=45); f=json.loads(o)
        except Exception as x:
            print(spec,'FAIL',str(x)[-60:],locals().get('e','')[-200:]); return
        finally:
            try: os.killpg(p.pid,9)
            except OSError: pass
    w=lambda k:'%.3g/%.3g'%(f['waits'][k]['p50_ms'],f['waits'][k]['p99_ms']) if k in f['waits'] else '-'
    pr=re.search('PROBE(.*)',e); sh=f['waits'].get('atomic',{'count':0})['count']/f['waits']['append']['count']
    print(spec,'%.3gM'%(f['acked_per_s']/1e6),'s%.1f'%f['server_cores'],'g%.1f+%.1f+%.1f'%(a['gen']/200,a['tai']/200,a['lin']/200),'ap',w('append'),'at',w('atomic'),'%.1f%%'%(sh*100),' '.join(t[:2]+'%d'%(max([0]+[v for (n,k),v in b.items() if k==t])/2) for t in('dat','eng','dis')),'ld%.0f'%f['local_delivery_p99_ms'],'gl',w('lateness'),re.sub('[a-z]+ ','',pr[1]) if pr else '','V%d'%f['violations'] if f['violations'] else '',flush=True)
    if 'PERF' in kv:
        for l in subprocess.getoutput('perf report -i /tmp/sdk.perf --stdio --sort comm,sym 2>/dev/null | grep -v "^#" | head -%s'%kv.get('N',16)).splitlines():
            l=l.split(None,3)
            if len(l)>3: print(l[0],l[1][:3],l[3].rstrip(' -')[-int(kv.get('W',36)):])
a=sys.argv[1:]
if '/' in a:
    i=int(open('/tmp/sdk.n').read()) if os.path.exists('/tmp/sdk.n') else 0
    open('/tmp/sdk.n','w').write(str(i+1)); a=' '.join(a).split(' / ')[i].split()
for x in a: run(x)
