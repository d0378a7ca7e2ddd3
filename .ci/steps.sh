# Runs the steps of a check in parallel. Each prints its output in one piece when it ends.
# shellcheck shell=bash
step_log_directory=target/ci
mkdir -p "$step_log_directory"
declare -A step_pids=()

# Usage: start_step NAME COMMAND...
start_step() {
    local name=$1 log_file=$step_log_directory/$1.log start_time=$SECONDS
    shift
    (
        # A condition around the command would disable `set -e` inside a function.
        set +e
        (set -e; "$@") >"$log_file" 2>&1
        exit_status=$?
        echo "step $name: exit_status=$exit_status after $((SECONDS - start_time)) s" >>"$log_file"
        flock "$step_log_directory" cat "$log_file"
        exit "$exit_status"
    ) &
    step_pids[$name]=$!
}

# Waits for all started steps, and fails if any has failed.
wait_for_steps() {
    local name failed_names=()
    for name in "${!step_pids[@]}"; do
        wait "${step_pids[$name]}" || failed_names+=("$name")
    done
    step_pids=()
    if ((${#failed_names[@]})); then
        # The logs of the nodes are long, so the messages of the failed assertions are repeated last.
        for name in "${failed_names[@]}"; do
            { grep --text --after-context=3 'panicked at' "$step_log_directory/$name.log" || true; } | cut -c-2000
        done
        echo "failed steps: ${failed_names[*]}; their logs are in $step_log_directory" >&2
        return 1
    fi
}
