#!/bin/bash
# Usage: new_workers.sh DIRECTORY RATES MEMBERS [OPTION...]
# Runs benchmarks.new_workers on one machine, with a private network namespace for each of 6 worker machines and
# one store machine for each of the sending RATES, such as 1gbit,2gbit. Requires root, tc and etcd.
set -eu
[ $$ = 1 ] || exec unshare --net --pid --kill-child --mount-proc "$0" "$@"
directory=$1 member_count=$3
IFS=, read -ra rates <<< "$2"
store_count=${#rates[@]}
shift 3
cluster=$(mktemp -d)
trap 'rm -rf "$cluster"' EXIT

mount -t tmpfs tmpfs /run
ip link set lo up
ip link add switch up mtu 60000 type bridge
ip address add 10.9.0.100/24 dev switch
for index in $(seq $((store_count + 6))); do
    ip netns add "host$index"
    ip link add "port$index" mtu 60000 type veth peer eth0 mtu 60000 netns "host$index"
    ip link set "port$index" master switch up
    ip -n "host$index" address add "10.9.0.$index/24" dev eth0
    ip -n "host$index" link set eth0 up
    ip -n "host$index" link set lo up
done
for index in $(seq "$store_count"); do
    tc -n "host$index" qdisc add dev eth0 root tbf rate "${rates[index - 1]}" burst 256k latency 200ms
    echo "10.9.0.$index store"
done > "$cluster/hosts"
echo '10.9.0.100 etcd' >> "$cluster/hosts"

recell cluster init --dir "$cluster/files" --hosts "$cluster/hosts" > /dev/null
options=("$directory" --cluster "$cluster/files/cluster.toml" --client 10.9.0.100 --machines 6 "$@")
recell node "$cluster"/files/nodes/etcd*.toml --data-dir "$cluster/etcd" 2> /dev/null &
index=0
for node_file in "$cluster"/files/nodes/store*.toml; do
    index=$((index + 1))
    ip netns exec "host$index" recell node "$node_file" --data-dir "$cluster/$index" 2> /dev/null &
    ip netns exec "host$index" python -m benchmarks.new_workers store "${options[@]}" &
done

sleep 5
recell node "$cluster/files/cluster.toml" --slots 12 2> /dev/null &
python -m benchmarks.archive "${options[@]:0:3}" --members "$member_count" --interfaces tasks xarray --edits 0
kill $! && wait $!
for index in $(seq $((store_count + 1)) $((store_count + 6))); do
    ip netns exec "host$index" python -m benchmarks.new_workers worker "${options[@]}" 2> /dev/null &
done
python -m benchmarks.new_workers client "${options[@]}"
