#!/usr/bin/env bash
# docs/deploy.md installs with `./dev build && cmake --install build`, so `./dev build` must build all that is
# installed, the library too. With --control the library is built by name first.

# Uses the network: the build downloads etcd.

set -u
copy=$(mktemp -d) prefix=$(mktemp -d)
git ls-files -z --cached --others --exclude-standard | tar -c --null -T - --ignore-failed-read | tar -x -C "$copy"
cd "$copy" && JOBS=4 ./dev build || exit 2
[[ ${1:-} != --control ]] || cmake --build build --target paceline_shared || exit 2
cmake --install build --prefix "$prefix" || exit 10
