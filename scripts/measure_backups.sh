#!/bin/bash
# Times exports and restores on a local cluster. Usage: measure_backups.sh REFQUORUM [BLOB_MIB] [COMMIT_COUNT] [SMALL_COUNT]
set -euo pipefail
# These variables would select another cluster, another repository or a proxy.
unset "${!REFQUORUM_@}" "${!GIT_@}"
export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1 no_proxy='*'
binary=$(realpath "$1") blob_mib=${2:-240} commit_count=${3:-10000} small_count=${4:-100}
directory=$(mktemp -d)
cd "$directory"
"$binary" dev up --base-port 0 --tls >cluster.log 2>&1 &
cluster_pid=$!
trap 'kill $cluster_pid; wait; rm -rf "$directory"' EXIT

# Arguments: repository, commit count, file size in bytes. Each commit writes four incompressible files.
add_commits() {
  git init --quiet --bare --initial-branch=main "$1" 2>/dev/null
  python3 - "$2" "$3" "$(git -C "$1" for-each-ref --format='from %(objectname)')" <<'PYTHON' | git -C "$1" fast-import --quiet
import os, random, sys
write, parent = sys.stdout.buffer.write, sys.argv[3]
for index in range(int(sys.argv[1])):
    write(b"commit refs/heads/main\ncommitter A <a@example.com> %d +0000\ndata 0\n" % (1700000000 + index + 10**7 * bool(parent)))
    if parent and index == 0:
        write(parent.encode() + b"\n")
    for _ in range(4):
        path, size = b"%d/%d/%d" % tuple(random.randrange(20) for _ in range(3)), int(sys.argv[2])
        write(b"M 644 inline %s\ndata %d\n%s\n" % (path, size, os.urandom(size)))
PYTHON
}

time_command() {
  local TIMEFORMAT="$1 %2R s"
  shift
  time "$binary" repo "$@" >command.log 2>&1 || { tail -3 command.log; exit 1; }
}

add_commits blobs $((blob_mib / 4)) $((1 << 20)) &
blobs_pid=$!
add_commits history "$commit_count" 300
git -C history repack -adfq
add_commits medium 400 20000
add_commits small 10 1000
wait $blobs_pid
until "$binary" repo list >/dev/null 2>&1; do sleep 0.2; done
{ echo "blobs/a blobs"; echo "history/a history"; seq -f 'medium/%.0f medium' 8; seq -f 'small/%.0f small' "$small_count"; } >sources.txt
"$binary" repo import --list sources.txt >/dev/null 2>&1
for owner in blobs history medium small; do
  time_command "export $owner" export backup $owner
  du -sb backup/$owner
done
add_commits history 100 300
echo -n "thin pack of Git: "
printf 'main\n^main~100\n' | git -C history pack-objects --revs --thin --delta-base-offset --no-reuse-delta --stdout -q | wc -c
"$binary" repo import history/a history --overwrite >/dev/null 2>&1
time_command "second export" export backup history
du -sb backup/history/a@generations/00000002
for owner in blobs history medium small; do
  grep "^$owner/" sources.txt | cut -d' ' -f1 | xargs -P8 -n1 "$binary" repo delete >/dev/null 2>&1
  time_command "restore $owner" restore backup $owner
done
"$binary" repo delete history/a >/dev/null 2>&1
time_command "restore history, generation 1" restore backup history/a --generation 1
