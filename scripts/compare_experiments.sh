#!/bin/bash
# Each argument is a run: letters of experiments, with S for HTTPS, T for a timeline and P for a profile.
get_steal(){ awk '/^cpu /{print int($9/100)}' /proc/stat; }
list_processes(){ echo $1; for child in $(cat /proc/$1/task/*/children); do list_processes $child; done; }
B=${BINARY:-./refquorum}
for variant in "$@"; do (
D=$(mktemp -d); S=$(get_steal); export EXPERIMENTS=$variant
[[ $variant == *T* ]] && mkdir $D/trace && export TRACE_DIRECTORY=$D/trace
[[ $variant == *L* ]] && PROFILED_THREAD=replica LOAD="--post-only --push-rate 14000 --read-rate 0 --clone-rate 0 --duration 4s --warm-up 1s --prebuild 5s --files 1000 --commits 50"
timeout -k 5 60 $B dev up --dir $D/c --base-port 0 $([[ $variant == *S* ]] && echo --tls) >$D/log 2>&1 & P=$!
timeout 15 sh -c "until grep -q 'are running' $D/log; do sleep .1; done"
timeout 45 $B bench --dir $D/c ${LOAD:---duration 6s --warm-up 2s} >$D/out 2>&1 & Q=$!
[[ $variant == *P* ]] && sleep 2 && perf record -o $D/perf -e cpu-clock -F 500 -p $(list_processes $P | paste -sd,) -- tail --pid=$Q -f /dev/null >/dev/null 2>&1
wait $Q; R=$?; kill $P; wait $P
echo -n "$variant:"
awk '/^push_post +all/&&ENVIRON["EXPERIMENTS"]~/L/{printf " %s/s",$4} /^== summary/{s=1} s&&/requests, [0-9]+ misses/&&/^(push_of|ref_read)/{m+=$(NF-1)} /^push_up_to_64_kb near|^ref_read near/{printf " %s/%s",$6,$4} /^CPU:/{printf " m%d c%s",m,$6} /^wrong answers: [1-9]|^[Ee]rror/{print}' $D/out
echo " r$R s$(($(get_steal)-S))"
[[ $variant == *T* ]] && python3 scripts/push_timeline.py $D/trace 2>&1 | tail -3
[[ $variant == *P* ]] && perf report -i $D/perf --comm ${PROFILED_THREAD:-worker} --percentage relative --sort sym --stdio 2>/dev/null | awk '/%/&&!/^#/{p=$1;sub(/^[^]]*] /,"");gsub(/<[^<>]*>$/,"");sub(/ +-.*$/,"");n=split($0,a,"::");printf "%.1f %s.%s, ",p,substr(a[n-1],1,9),substr(a[n],1,20)}' | cut -c1-1500
rm -rf $D ); done
