#!/bin/bash
# Query latency through a member and through a gateway of one local cluster, alternately.
# Usage: benchmarks/gateway.sh [PEERS [PROFILE]]. See journal/gateways.md.
set -eu
directory=$(mktemp -d)
trap 'kill ${gateway:-} || true; topicring cluster down --delete --data-dir $directory/ring; rm -r $directory' EXIT
topicring cluster up --peers "${1:-20}" --bounds 0 1 --data-dir $directory/ring > /dev/null
read_state() { python -c "import json; print(json.load(open('$directory/ring/cluster.json'))$1)"; }
bench="topicring bench --url-file $directory/ring/cluster.json --profile ${2:-topics} --descriptors 200000 --idle-duration 0"
$bench --duration 0 > /dev/null
topicring issue-peer --exchange-dir "$(read_state "['exchange_dir']")" --name gateway --output $directory/gateway.json
topicring serve --gateway --data-dir $directory/gateway --credentials $directory/gateway.json \
    --join "$(read_state "['peers'][0]['address']")" --http-listen 127.0.0.1:7399 --log-level warning &
gateway=$!
until topicring status --url http://127.0.0.1:7399 2> /dev/null | grep -q "gateway, ready"; do sleep 1; done
for index in 1 2 3; do
    for url in "$(read_state "['peers'][$index]['url']")" http://127.0.0.1:7399; do
        echo "$url"
        $bench --entry-url "$url" --query-rate 500 --write-rate 20 --warmup 2 --duration 12 --settle-time 0
    done
done
