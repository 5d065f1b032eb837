#!/bin/bash
# Start an exchange, load it, run three checked stages, print a summary and delete the exchange.
#
#     make install && PEERS=1000 DESCRIPTORS=12500000 benchmarks/one_machine.sh
#
# It measures the .venv of the working directory, so run one copy in two checkouts alternately to
# compare them. It needs jq. The defaults need 32 cores, 90 GiB of memory and 60 GB in TMPDIR.
# A run takes 7 to 10 minutes. TIME_LIMIT is the timeout, in seconds, of all steps but the cleanup.
set -u
: "${PEERS:=1000}" "${DESCRIPTORS:=12500000}" "${TIME_LIMIT:=720}"
topicring=.venv/bin/topicring
dir=$(mktemp -d -p "${TMPDIR:-/var/tmp}") || exit
exit_code=0

delete_cluster() {
  timeout -k 5 90 $topicring cluster down --data-dir "$dir" --delete >/dev/null ||
    jq '.peers[].pid' "$dir/cluster.json" | xargs -r kill -9 2>/dev/null
  rm -rf "$dir"
}

# Usage: run_step TIMEOUT ARGUMENTS...
run_step() {
  local left=$((TIME_LIMIT - SECONDS))
  ((left > 0)) && timeout -k 5 $(($1 < left ? $1 : left)) $topicring "${@:2}" &>"$dir/log" && return
  echo "FAILED with $? at $SECONDS s: $(tail -c 200 "$dir/log")"
  exit_code=1
  return 1
}

# Usage: run_bench NAME TIMEOUT OPTIONS... A failed check still writes its report.
run_bench() {
  run_step "$2" bench --url-file "$dir/cluster.json" --descriptors "$DESCRIPTORS" --processes 4 \
    --output "$dir/$1.json" "${@:3}"
}

# Usage: print_report NAME JQ_STRING_CONTENT
print_report() {
  jq -r --slurpfile load "$dir/load.json" \
    "def r: if . then . * 100 | round / 100 else . end; .summary + .stages[0] | \"$1 t=$SECONDS $2\"" \
    "$dir/$1.json" | xargs
}

# Usage: run_stage NAME OPTIONS... CPU per query is above the idle CPU after the load.
run_stage() {
  run_bench "$1" 90 --load never --settle-time 0 --settle-timeout 5 --idle-duration 0 \
    --warmup 5 --duration 15 --check 500 --query-rate 3000 "${@:2}"
  print_report "$1" 'p50=\(.query_p50_ms|r) p99=\(.query_p99_ms|r) miss%=\(.query_miss_percent|r)
    write_p99=\(.write_p99_ms|r) write_misses=\(.write_misses|add // 0) cores=\(.cpu_cores|r)
    cpu_ms=\((.cpu_cores - $load[0].summary.idle_cpu_cores) * 15000
      / (.query_count - (.query_misses|add // 0))|r)
    busiest=\(.busiest_peer_cpu_over_mean|r) contacted=\(.peers_contacted_mean|r)/\(.peers_contacted_p99)
    checked=\(.checked_answers) wrong=\(.wrong_results + .stale_results + .lost_results + .duplicated_results)'
}

trap delete_cluster EXIT
run_step 100 cluster up --peers "$PEERS" --bounds 0 1 --data-dir "$dir" || exit
echo "up t=$SECONDS"
run_bench load 340 --batch-size 10000 --settle-time 30 --settle-timeout 150 --duration 0 || exit
print_report load 'rate=\(.load_rate|r) with_rebalancing=\(.load_rate_with_rebalancing|r)
  ranges=\(.range_count) largest=\(.largest_range_over_mean|r)
  pss=\(.pss_mean_mib|r)/\(.pss_max_mib|r) idle_cores=\(.idle_cpu_cores|r)'
run_stage peak --write-rate 500
run_stage queries --write-rate 0
run_stage hot --write-rate 500 --hot-share 0.3
print_report hot 'peers=\(.peer_count) pss=\(.pss_mean_mib|r)/\(.pss_max_mib|r)'
exit $exit_code
