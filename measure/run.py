import collections, glob, json, os, re, shutil, subprocess, sys, time
R, D = sys.argv[1], '/tmp/returns/c'
shutil.rmtree('/tmp/returns', ignore_errors=True); os.makedirs('/tmp/returns')
if open('measure/mode').read().strip() == 'old': open('/tmp/returns/old', 'w')
def start(a): return subprocess.Popen([R] + a.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
def steal(): return int(open('/proc/stat').readline().split()[8])
def kinds(t0, t1, site):
    c = collections.Counter()
    for f in glob.glob(f'{D}/nodes/{site}*/node.log'):
        for l in open(f):
            m = re.match(r'KINDS (\d+) (\{[^{}]*\})$', l)
            if m and t0 <= int(m[1]) < t1: c.update(json.loads(m[2]))
    total = sum(v for k, v in c.items() if k[:2] != 'r_')
    return f'all={total//(t1-t0)} ' + ' '.join(f'{k[-7:]}={c[k]//(t1-t0)}' for k in 'reply loading r_first r_hedge r_retry r_changes r_entropy r_load'.split())
def rows(o): return [l.split() for l in o.splitlines() if l.startswith('ref_lookup')]
s0 = steal()
up = subprocess.Popen([R] + f'dev --dir {D} up --base-port 0 --sites east=4,west=4,far=2 --near-rtt 2ms --cores-per-node 1'.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    time.sleep(3)
    F = f'bench fleet --dir {D} --seed 1 --repositories 30000 --idle 0s'
    def bench(a): return subprocess.Popen(['taskset', '-c', '16-31', R] + f'{F} {a}'.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    o = bench('--concurrency 200 --duration 1s --read-rate 100 --push-rate 10').communicate()[0]
    print(re.findall('== creation.*', o) or o[-400:])
    T = int(time.time()) + 3
    ps = [bench(f'--skip-creation --start-at {T} --report-interval 2s --duration 20s --read-rate 8000 --push-rate {p} --site {s}') for s, p in (('east', 800), ('west', 0))]
    for t, verb in ((2, 'shutdown'), (10, 'start --reboot')):
        time.sleep(max(0, T + t - time.time())); cs = [start(f'dev --dir {D} {verb} west-{i}') for i in (1, 2, 3, 4)]
    for s, p in zip('EW', ps):
        o = p.communicate()[0]; r = rows(o)
        print(s, 'miss', *[int(x[4]) + int(x[5]) for x in r], 'p99', *[x[8].split('.')[0] for x in r], re.findall('wrong answers.*', o) or o[-200:])
        if s == 'E': print([re.sub(r'\s+', ' ', l)[:75] for l in o.splitlines() if ' x ' in l][:3])
    for n, a, b, s in (('E0', 0, 2, 'east'), ('Edown', 5, 9, 'east'), ('Eret', 12, 17, 'east'), ('Wret', 12, 17, 'west')): print(n, kinds(T + a, T + b, s))
    for rate in (25000, 50000):
        T = int(time.time()) + 3
        o = bench(f'--skip-creation --start-at {T} --duration 4s --read-rate {rate} --push-rate 800 --site east').communicate()[0]
        print(rate, [' '.join(l.split()[2:9]) for l in o.splitlines() if re.match('ref_lookup|push_post', l)], re.findall('wrong answers.*', o), kinds(T + 1, T + 4, ''))
finally:
    up.terminate(); up.wait()
print('steal', steal() - s0)
