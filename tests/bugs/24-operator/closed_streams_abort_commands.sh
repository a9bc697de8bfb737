#!/usr/bin/env bash
# A launcher may close the standard streams. A command then did its work, but failed or aborted when it
# printed, so its caller took a job that ran, or a whole checkpoint, for a failure. The control
# redirects them to /dev/null.

work=$(mktemp -d) && cd "$work" || exit 2
trap 'paceline down --job job &>/dev/null; rm -rf "$work"' EXIT
for command in "up --shards 1" "checkpoint saved" down; do
  read -ra words <<<"$command"
  if [[ ${1:-} == --control ]]; then
    paceline "${words[@]}" --job job </dev/null &>/dev/null
  else
    paceline "${words[@]}" --job job <&- >&- 2>&-
  fi
  code=$?
  echo "$command: exit $code"
  ((code == 0)) || exit 10
done
