"""Prints the median, and the mean in the slowest 3%, of each step of the near pushes in a trace directory, in µs."""
import bisect, collections, os, sys

events = collections.defaultdict(list)
logs = collections.defaultdict(list)
pushes, transactions = [], collections.defaultdict(list)
for process in os.listdir(sys.argv[1]):
    for line in open(f"{sys.argv[1]}/{process}"):
        fields = line.split()
        if len(fields) < 3: continue
        time, label, key = int(fields[0]), fields[1], fields[2]
        if label == "push": pushes.append((time, *fields[2:]))
        elif key == "0": logs[process, label].append(time)
        else: events[key].append((time, label, process, fields[3:]))
        if label == "sendU": transactions[fields[-1]].append((time, key, process))
for values in logs.values(): values.sort()
for values in events.values(): values.sort()

def find_next(process, label, time):
    values = logs[process, label]
    return values[bisect.bisect_left(values, time)]

def list_steps(end, first_key, second_key, name):
    steps = []
    for prefix, key in (("a", first_key), ("p", second_key)):
        items = [item for item in events[key] if end - 100_000 < item[0] <= end]
        def find(label, after=0): return next(item[0] for item in items if item[1] == label and item[0] >= after)
        def add(label, time): steps.append((prefix + label, time))
        add("open", find("c_open"))
        if any(item[1] == "c_tls" for item in items):
            add("hello", find("read")); add("shello", find("write")); add("ctls", find("c_tls")); add("fin", find("read", find("write")))
        else:
            add("acc", find("accept")); add("read", find("read"))
        add("req", find("request")); add("tok", find("token"))
        if prefix == "a":
            add("sub", find("submit")); add("sent", find("sent")); add("res", find("result"))
        else:
            add("upd", find("update")); add("val", find("validated"))
            time, id, coordinator = next(item for item in transactions[name] if item[0] >= find("submit"))
            add("sendU", time)
            items_of_id = events[id]
            result = find("result")
            vote = [item for item in items_of_id if item[1] == "recvA" and item[2] == coordinator and item[0] < result][-1]
            senders = {item[2]: item[3][0] for item in items_of_id if item[1] == "sendA"}
            arrivals = {item[2]: item[0] for item in items_of_id if item[1] == "recvU"}
            neighbor = min(arrivals, key=arrivals.get)
            # The path of the first vote from the other near site.
            vote = next(item for item in items_of_id if item[1] == "recvA" and item[2] == coordinator and item[3][0] != senders[neighbor])
            peer = next(process for process, node in senders.items() if node == vote[3][0])
            def find_on_peer(label): return next(item[0] for item in items_of_id if item[1] == label and item[2] == peer)
            add("recvU", arrivals[peer]); add("conf", find_on_peer("store")); add("stor", find_on_peer("stored"))
            add("vote", find_next(peer, "sync_request", steps[-1][1]))
            for label in ("write", "flush", "end"): add("L" + label, find_next(peer, "log_" + label, steps[-1][1]))
            add("sendA", find_on_peer("sendA")); add("recvA", vote[0])
            completions = logs[coordinator, "complete"]
            add("quor", completions[bisect.bisect_right(completions, result) - 1]); add("res", result)
        add("wr", find("write", steps[-1][1])); add("done", find("c_done"))
    return steps

rows = []
pushes.sort()
for end, first_key, second_key, site, size, name in pushes[len(pushes) // 4:]:
    if site == "far" or int(size) > 65536: continue
    try: steps = list_steps(end, first_key, second_key, name)
    except (StopIteration, IndexError, KeyError, ValueError): continue
    rows.append((steps[-1][1] - steps[0][1], {label: time - previous for (_, previous), (label, time) in zip(steps, steps[1:])}))
rows.sort(key=lambda row: row[0])
slowest = rows[len(rows) * 97 // 100:len(rows) * 998 // 1000]
parts = [f"n={len(rows)} total {rows[len(rows) // 2][0]}/{rows[len(rows) * 99 // 100][0]}"]
for label in rows[0][1]:
    values = sorted(row[1][label] for row in rows)
    parts.append(f"{label} {values[len(values) // 2]}/{sum(row[1][label] for row in slowest) // len(slowest)}")
print(" ".join(parts))
