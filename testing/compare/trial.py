import sys,collections
sys.dont_write_bytecode=True
from brokers import *
def threads(b):
    c=collections.Counter()
    for p in b.pids:
        for t in Path(f'/proc/{p}/task').iterdir():
            try: c[re.sub(r'[-\d]+$','',(t/'comm').read_text().strip())[-6:]]+=int((t/'schedstat').read_text().split()[0])/1e9
            except OSError: pass
    return c
def run(system,env,scenes,warm=5,secs=4,binary='target/release/sennit'):
    for k in list(os.environ):
        if k.startswith('K_'): del os.environ[k]
    os.environ.update({'K_'+k:str(v) for k,v in env.items()})
    o=argparse.Namespace(warm_up=warm,seconds=secs,cores=None,sennit=ROOT/binary)
    print('#',system,env,flush=True)
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as f, start(system,Path(f),o) as b:
        for name in scenes.split():
            [s]=[it for it in SCENES if it.name==name]
            a=threads(b); r=measure(b,s,Path(f,'p'),o); d=threads(b)-a
            print(name,*[f'{x:.3g}' for x in r],*([f'{k}={v/(warm+secs):.2f}' for k,v in d.most_common(4)] if system=='sennit' else []),flush=True)
exec(sys.argv[2])
