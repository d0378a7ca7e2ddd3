#!/bin/bash
# Exports beside pushes and a killed node, destroys the eight-node cluster, restores it, and compares every ref and
# object with those of the pushing clients. Usage: drill_backups.sh REFQUORUM [REPOSITORY_COUNT]
set -euo pipefail
# These variables would select another cluster, another repository or a proxy.
unset "${!REFQUORUM_@}" "${!GIT_@}"
export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1 no_proxy='*'
binary=$(realpath "$1") repository_count=${2:-8}
directory=$(mktemp -d)
cd "$directory"
trap 'touch stop; kill "$cluster_pid"; wait; rm -rf "$directory"' EXIT
export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=drill

start_cluster() {
  "$binary" dev up --base-port 0 --sites east=3,west=3,far=2 >cluster.log 2>&1 &
  cluster_pid=$!
  timeout 120 sh -c 'until [ -e .refquorum/cluster.json ]; do sleep 0.2; done'
  # The clients use a node that is not killed.
  url=$(python3 -c 'import json; cluster = json.load(open(".refquorum/cluster.json"))
print(cluster["nodes"][3]["url"].replace("//", "//git:" + cluster["admin_token"] + "@"))')
}

# Adds commits, amends them, and replaces branches and tags until the file `stop` exists.
push_changes() {
  cd "client-$1"
  for ((index = 0; ; index++)); do
    head -c $((RANDOM * 8)) /dev/urandom >"file-$((RANDOM % 20))"
    seq "$index" "$((index + 500))" >text
    git add --all
    if ((index % 3 == 2)); then git commit --quiet --amend -m "$index"; else git commit --quiet -m "$index"; fi
    git branch --force "topic/$((RANDOM % 5))"
    git update-ref -d "refs/heads/topic/$((RANDOM % 5))"
    git tag --force --annotate -m "$index" "v$((RANDOM % 5))" >/dev/null
    timeout 60 sh -c 'until git push --quiet --mirror "$0"; do sleep 0.2; done' "$url/drill/$1.git"
    echo >>../pushes
    [ ! -e ../stop ] || break
  done
}

describe_repository() {
  git -C "$1" for-each-ref
  git -C "$1" rev-list --objects --no-object-names --all | sort | git -C "$1" cat-file --batch | sha256sum
}

start_cluster
pusher_pids=()
for number in $(seq "$repository_count"); do
  "$binary" repo create "drill/$number" >/dev/null
  git init --quiet --initial-branch=main "client-$number"
  push_changes "$number" &
  pusher_pids+=($!)
done
for round in $(seq 12); do
  sleep 0.5
  "$binary" repo export backup drill >export.log &
  export_pid=$!
  # The export calls this node first.
  if ((round == 4)); then sleep 0.05 && "$binary" dev kill east-1; fi
  wait $export_pid || { cat export.log && exit 1; }
done
touch stop
for pid in "${pusher_pids[@]}"; do wait "$pid"; done
"$binary" repo export backup drill >/dev/null

kill "$cluster_pid"
wait "$cluster_pid"
rm -r .refquorum
start_cluster
"$binary" repo restore backup >/dev/null
for number in $(seq "$repository_count"); do
  git clone --quiet --mirror "$url/drill/$number.git" "restored-$number"
  git -C "restored-$number" fsck --full
  diff <(describe_repository "client-$number") <(describe_repository "restored-$number")
  git -C "client-$number" cat-file --batch-all-objects --batch-check='%(objectname)' |
    grep -vxFf <(git -C "client-$number" rev-list --objects --no-object-names --all) >unreachable
  for oid in $(shuf -n 10 unreachable); do
    if git -C "restored-$number" fetch --quiet origin "$oid" 2>/dev/null; then
      echo "drill/$number has the unreachable object $oid" && exit 1
    fi
  done
done
"$binary" repo verify --objects drill >/dev/null
echo "equal: $repository_count repositories, $(wc -l <pushes) pushes, $(find backup -name manifest.json | wc -l) generations," \
  "$(grep -rl '"parent":null' backup --include manifest.json | wc -l) chains, $(du -sh backup | cut -f1)"
