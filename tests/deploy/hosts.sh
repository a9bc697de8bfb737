# shellcheck shell=bash
# Gives a test hosts that are network namespaces, each with a name, and an empty folder to work in.
# The test's first argument is the `paceline` program.

if [[ ${1:-} != --inside ]]; then
  # Every process and mount ends with this PID namespace.
  as_root=()
  ((EUID == 0)) || as_root=(--map-root-user)
  exec unshare "${as_root[@]}" --net --uts --mount-proc --pid --kill-child "$0" --inside "$@"
fi

program=$(realpath "$2")
# shellcheck disable=SC2034  # The tests use it.
deploy=$(realpath "$(dirname "$0")/../../deploy")
work=$(mktemp -d)
finish() {
  (($? == 0)) || tail -n 15 "$work"/*.log || true
  jobs -pr | xargs -r kill -KILL || true
  wait
  rm -rf "$work" || { sleep 1 && rm -rf "$work"; } # Orphans may write for a moment yet.
} 2>/dev/null
trap finish EXIT
cd "$work" || exit
PATH=$(dirname "$program"):$PATH:/usr/sbin:/sbin

# make_hosts NAME...: they get the addresses from 10.9.0.1 on, and the cables from port0 on.
make_hosts() {
  local i=0 name
  mount -t tmpfs none /run
  ip link set lo up
  ip link add switch up type bridge
  ip address add 10.9.0.100/24 dev switch
  hostname admin
  printf '%s\n' "127.0.0.1 localhost" "10.9.0.100 admin" >names
  for name; do
    ip netns add "$name"
    ip link add "port$i" up master switch type veth peer name eth0 netns "$name"
    ip -n "$name" address add "10.9.0.$((++i))/24" dev eth0
    ip -n "$name" link set eth0 up
    ip -n "$name" link set lo up
    echo "10.9.0.$i $name" >>names
  done
  # As on Debian, each host's own name leads to 127.0.1.1.
  for name; do sed "s/^[0-9.]* $name\$/127.0.1.1 $name/" names >"names-$name"; done
  mount --bind names /etc/hosts
}

# become_on HOST COMMAND...: for a subshell or a background job, which it replaces.
become_on() {
  # shellcheck disable=SC2016  # The inner shell expands them.
  exec ip netns exec "$1" unshare --uts sh -c \
    'hostname "$1" && mount --bind "$0/names-$1" /etc/hosts && shift && exec "$@"' "$work" "$@"
}

# within SECONDS COMMAND...: tries until it succeeds.
within() {
  local deadline=$((SECONDS + $1))
  shift
  until "$@"; do
    ((SECONDS < deadline)) || { echo "still failing: $*" >&2 && return 1; }
    sleep 0.2
  done
}

all_nodes_ok() {
  paceline status --json | python3 -c '
import json, sys
status = json.load(sys.stdin)
sys.exit(not status["can_commit"] or any(node["state"] != "ok" for node in status["nodes"]))'
}
