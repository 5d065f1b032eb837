#!/bin/bash
# Start an exchange, load it, run the named steps, print one line per stage and delete the exchange.
#
#     make install && SAMPLE_SIZE=100000 benchmarks/one_machine.sh peak queries hot 6000,9000 restart
#
# Steps (default: peak queries hot). A stage is 15 s after 5 s of warm-up.
#     peak       Three stages of 3,000 queries and 500 writes a second.
#     queries    Two stages of 3,000 queries a second, without writes.
#     hot        One stage of peak load, from 10 s after 30% of the queries move to one topic.
#     RATE,...   One stage for each query rate, with 500 writes a second.
#     overload   One stage each of peak load, 3 times its queries and peak load, without warm-up.
#                Then the timely answers in each 2 s, and the demotions and handovers by cause.
#     options    Filters and batches, by benchmarks/query_options.py. It takes about 3 minutes.
#     churn      20 minutes of peak load with 50% churn an hour, then the count of demotions and
#                handovers by cause. It needs TIME_LIMIT=2400.
#     harvest    HARVEST_SECONDS (300) of peak load, and 5,000 changed realistic rows a second from
#                5 publishers. Each minute, 3 peers are killed, one of them a leader, and 3 join.
#                It needs TIME_LIMIT=1500.
#     harvest=RATE,...   One such stage for each query rate.
#     parts      One stage each of only the queries, the single writes and the harvest.
#     restart    Stop and start all peers, then query at once.
#
# PROFILE selects the data, and SAMPLE_SIZE fits the grid to that many other vectors of it.
# It measures the .venv of the working directory, so run one copy in two checkouts alternately to
# compare them. It needs jq. The defaults need 32 cores, 125 GiB of memory and 60 GB in TMPDIR.
# With other PEERS, the rates and the harvest's sources are in proportion. BENCH_COMMAND may name
# another checkout's `topicring`, so that one load generator measures both.
# STAGE_OPTIONS overrides options of `topicring bench` in every stage, such as `--duration 8`.
# A run takes 7 to 10 minutes. TIME_LIMIT is the timeout, in seconds, of all steps but the cleanup.
# OUTPUT_DIRECTORY, if set, receives the reports, the logs and the samples of role_costs.py.
set -u
: "${PEERS:=1000}" "${DESCRIPTORS:=12500000}" "${PROFILE:=topics}" "${SAMPLE_SIZE:=0}"
: "${TIME_LIMIT:=780}" "${HARVEST_SECONDS:=300}" "${GROUP_SIZE:=auto}"
query_rate=$((3 * PEERS)) write_rate=$((PEERS / 2))
(($#)) || set -- peak queries hot
topicring=.venv/bin/topicring
scripts=$(realpath "$(dirname "$0")")
dir=$(mktemp -d -p "${TMPDIR:-/var/tmp}") || exit
exit_code=0

save_output() {
  mkdir -p "$1" && cp "$dir"/*.json* "$dir"/*.txt "$1"
  jq -r '.peers[].log_file' "$dir/ring/cluster.json" | xargs -r cp -t "$1"
}

delete_cluster() {
  jobs -p | xargs -r kill 2>/dev/null
  [[ -z ${OUTPUT_DIRECTORY:-} ]] || save_output "$OUTPUT_DIRECTORY"
  timeout -k 5 90 $topicring cluster down --data-dir "$dir/ring" --delete >/dev/null ||
    jq '.peers[].pid' "$dir/ring/cluster.json" | xargs -r kill -9 2>/dev/null
  rm -rf "$dir"
}

# Its seed is that of `topicring bench --sample-size`.
write_sample() {
  .venv/bin/python -c 'import json, sys
from topicring.bench.workload import format_source, generate_vectors
for index, vector in enumerate(generate_vectors(sys.argv[1], int(sys.argv[2]), 1 << 32).tolist()):
    print(json.dumps({"source": format_source(index), "vector": vector}))' \
    "$PROFILE" "$SAMPLE_SIZE" >"$dir/sample.jsonl"
}

# Usage: run_command TIMEOUT ARGUMENTS...
run_command() {
  local left=$((TIME_LIMIT - SECONDS))
  local command=$topicring
  [[ $2 != bench ]] || command=${BENCH_COMMAND:-$topicring}
  ((left > 0)) && timeout -k 5 $(($1 < left ? $1 : left)) $command "${@:2}" &>"$dir/log" && return
  echo "FAILED with $? at $SECONDS s: $(tail -c 200 "$dir/log")"
  exit_code=1
  return 1
}

# Usage: run_bench NAME TIMEOUT OPTIONS... A failed check still writes its report.
run_bench() {
  run_command "$2" bench --url-file "$dir/ring/cluster.json" --profile "$PROFILE" \
    --descriptors "$DESCRIPTORS" --processes 4 --output "$dir/$1.json" "${@:3}"
}

# Usage: print_report NAME JQ_FILTER JQ_STRING_CONTENT
print_report() {
  jq -r --slurpfile load "$dir/load.json" "def r: if . then . * 100 | round / 100 else . end;
    .measurements.settings.duration as \$duration | $2 | \"$1 $3\" | gsub(\"\\\\s+\"; \" \")" \
    "$dir/$1.json"
}

# Usage: run_stages NAME QUERY_RATES OPTIONS... cpu_ms is per query, above the idle CPU after the load.
run_stages() {
  run_bench "$1" "${stage_timeout:-180}" --load never --settle-time 0 --settle-timeout 5 \
    --idle-duration 0 --warmup 5 --duration 15 --check 500 --write-rate $write_rate \
    ${STAGE_OPTIONS:-} --query-rate "${@:2}"
  print_report "$1" '.stages[]' '\(.query_rate)/s p50/p99=\(.query_p50_ms|r)/\(.query_p99_ms|r)
    worst_p99=\(.worst_10_s_p99_ms|r) harvest=\(.harvest_rate // 0|round)/\(.harvest_batch_p99_ms // 0|round)
    misses=\(.query_misses|add // 0) miss%=\(.query_miss_percent|r) in_time=\(.rate_answered_in_300_ms|round)
    write=\(.write_p50_ms|r)/\(.write_p99_ms|r)/\(.write_misses|add // 0)
    cores=\(.cpu_cores|r) cpu_ms=\((.cpu_cores - $load[0].summary.idle_cpu_cores) * 1000 * $duration
      / ([.query_count - (.query_misses|add // 0), 1]|max)|r)
    busiest=\(.busiest_peer_cpu_over_mean|r) peers=\(.peers_contacted_mean|r)/\(.peers_contacted_p99)
    lag=\(.generator_lag_p99_ms|r) steal=\(.generator_steal_cores|r)'
  print_report "$1" .summary "t=$SECONDS"' up=\(.peer_count) pss=\(.pss_mean_mib|r) checked=\(.checked_answers)
    wrong=\(.wrong_results + .stale_results + .lost_results + .duplicated_results)'
}

# Usage: list_harvest_options SOURCES_PER_PEER
list_harvest_options() {
  echo --harvest-rate $((5 * PEERS)) --harvest-sources $(($1 * PEERS))
  for index in 1 2 3 4 5; do
    echo --harvest-token "$($topicring issue-token --exchange-dir "$dir/ring/exchange" \
      --publisher "harvest-$index" --write-rate 0 2>/dev/null)"
  done
}

# Usage: count_role_changes START_TIME
# Each demotion is labelled with the peer's churn event, or as `running` if it had none.
count_role_changes() {
  touch "$dir/churn.jsonl"
  jq -r '.peers[].log_file' "$dir/ring/cluster.json" |
    xargs grep -hE '"message": "(demoting|handing over)' |
    jq -r --arg start_time "$1" --slurpfile events "$dir/churn.jsonl" '
      INDEX($events[] | select(.peer); .peer) as $removals | select(.time > $start_time) | .message
      | sub("demoting (?<name>.+):"; "demoting (\($removals[.name].event // "running")):")' |
    sort | uniq -c
}

run_overload() {
  local start_time
  start_time=$(date -u +%FT%T)
  run_stages overload $query_rate,$((3 * query_rate)),$query_rate --warmup 0 --duration 20
  jq -c '.measurements.stages[].traffic.query_latencies | to_entries | group_by(.key | tonumber / 2 | floor)
    | map([.[].value | to_entries[] | select(.key | tonumber < 300000).value] | (add // 0) / 2 | round)' \
    "$dir/overload.json"
  count_role_changes "$start_time"
}

# Usage: run_churn NAME EVENTS SHARE STAGE_SECONDS QUERY_RATES OPTIONS...
run_churn() {
  local separators=${5//[^,]/} start_time
  local duration=$((($4 + 5) * (${#separators} + 1)))
  local stage_timeout=$((duration + 400))
  start_time=$(date -u +%FT%T)
  : >"$dir/log"
  (
    timeout 400 sh -c 'until grep -q Sending "$0"; do sleep 1; done' "$dir/log" || exit
    python=$PWD/.venv/bin/python
    cd "$scripts/.." && exec "$python" -m tests.faults churn --data-dir "$dir/ring" \
      --events "$2" --share "$3" --duration $duration >"$dir/churn.jsonl"
  ) &
  run_stages "$1" "$5" --duration "$4" "${@:6}"
  wait $! || exit_code=1
  jq -r '.event + if .error then " failed" else "" end' "$dir/churn.jsonl" | sort | uniq -c
  count_role_changes "$start_time"
}

# Usage: start_cluster NAME OPTIONS...
start_cluster() {
  local started_at=$SECONDS
  run_command 200 cluster up --data-dir "$dir/ring" "${@:2}" || exit
  echo "$1 seconds=$((SECONDS - started_at))"
}

trap delete_cluster EXIT
case $PROFILE in
  sphere | embedding) manifest_options=(--metric cosine --bounds -1 2) ;;
  *) manifest_options=(--bounds 0 1) ;;
esac
if ((SAMPLE_SIZE)); then
  write_sample || exit
  manifest_options+=(--sample "$dir/sample.jsonl")
fi
start_cluster start --peers "$PEERS" --group-size "$GROUP_SIZE" "${manifest_options[@]}"
.venv/bin/python "$scripts/role_costs.py" "$dir/ring/cluster.json" >"$dir/roles.txt" &
run_bench load 400 --batch-size 10000 --settle-time 30 --settle-timeout 150 --duration 0 || exit
print_report load .summary "t=$SECONDS"' rate=\(.load_rate // 0|round)
  with_rebalancing=\(.load_rate_with_rebalancing // 0|round) ranges=\(.range_count)
  largest=\(.largest_range_over_mean|r) pss=\(.pss_mean_mib|r)/\(.pss_max_mib|r) idle_cores=\(.idle_cpu_cores|r)'
for step; do
  ((SECONDS < TIME_LIMIT)) || exit 1
  case $step in
    peak) run_stages peak $query_rate,$query_rate,$query_rate ;;
    queries) run_stages queries $query_rate,$query_rate --write-rate 0 ;;
    hot) run_stages hot $query_rate --hot-share 0.3 --warmup 10 ;;
    overload) run_overload ;;
    options)
      timeout 260 .venv/bin/python "$scripts/query_options.py" "$dir/ring/cluster.json" \
        --descriptors "$DESCRIPTORS" --profile "$PROFILE" || exit_code=1
      ;;
    churn) run_churn churn mixed 0.0167 1200 $query_rate ;;
    harvest | harvest=*)
      [[ $step == *=* ]] || step+="=$query_rate"
      run_churn harvest kills 0.006 "$HARVEST_SECONDS" "${step#*=}" $(list_harvest_options 500)
      ;;
    parts)
      run_stages queries $query_rate --write-rate 0
      run_stages writes 10
      run_stages harvest-only 10 --write-rate 0 $(list_harvest_options 100)
      ;;
    restart)
      run_command 90 cluster down --data-dir "$dir/ring" || exit
      start_cluster restart
      run_stages restarted 300 --write-rate 0 --warmup 0 --duration 5
      ;;
    *) run_stages rate "$step" ;;
  esac
done
exit $exit_code
