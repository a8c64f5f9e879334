# shellcheck shell=bash
# The other validators of the guide's node. One of the four is down, so every key needs that node's votes.
set -Eeuo pipefail
cd /root
export HOME=/root PATH=$PATH:/usr/local/bin:/usr/sbin
trap 'echo "FAILED: $BASH_COMMAND"' ERR

start_peers() {
  ip link add first type veth peer name second
  ip address add 192.0.2.1/24 dev first
  ip link set first up
  (umask 077 && openssl rand -hex 32 >token)
  for index in 1 2 3; do tuvara keygen --key "$index.key"; done | cat registry-entry.json - |
    jq --slurp '{chain_id: "guide", allow_private_addresses: true, validators: ., seeds: [.[1].id + "@192.0.2.1:7410"]}' >network.json
  for index in 1 2; do
    tuvara run --key "$index.key" --network network.json --data "data-$index" --api-token-file token \
      --listen "192.0.2.1:74${index}0" --api "127.0.0.1:74${index}1" --burn 0s --log-level warn &
  done
}

call_api() {
  curl -fs --retry 120 --retry-delay 1 --retry-all-errors "$@"
}

# run_ceremony EPOCH API_ADDRESS TOKEN
run_ceremony() {
  call_api "$2/readyz"
  jq '{protocol_version: 3, beacon_period: "chain", members: .validators, ceremony_start: (now + 10 | todate),
    ceremony_deadline: (now + 600 | todate), epoch_start: (now + 600 | todate)}' network.json >announcement.json
  call_api -X PUT -H "Authorization: Bearer $3" --data @announcement.json "$2/v1/epochs/$1"
  for port in 7411 7421; do
    call_api -X PUT -H "Authorization: Bearer $(<token)" --data @announcement.json "127.0.0.1:$port/v1/epochs/$1"
  done
  call_api "$2/v1/epochs/$1/certificate" >/dev/null
  call_api "$2/v1/epochs/$1" | jq -e '.state == "succeeded" and .burn_cpu_s >= 7.5'
}
