#!/usr/bin/env bash
# Stores click models of cells that later releases read otherwise, with their data and their scores.
# Run it with release 0.8.0 on the PATH:
#   tests/formats/record_cells.sh tests/formats/cells-0.8.0.tar.xz
set -eu
archive=$(realpath "$1") scratch=$(mktemp -d)
cd "$scratch"
trap 'paceline down --job job; rm -r "$scratch"' EXIT
paceline up --job job --shards 1 --replicas 1
truth=(True False)
{
  echo click,ids,towns,new,new,ad
  for row in {0..299}; do
    flags=${truth[row % 2]},${truth[row % 5 % 2]}
    echo "$((row % 3 == 0)),108 $((row % 6 + 97)),['Town n$((row % 9))'],$flags,$((row % 12)).0"
  done
} >cells.csv
for row in {0..299}; do echo "$((row % 3 == 0)),$(seq -s, $((row % 6)) $((row % 6 + 38)))"; done >wide.csv
paceline train cells.csv --model cells --category ad --job job --workers 1 --batch 30
paceline train wide.csv --model wide --job job --workers 1 --batch 30
for model in cells wide; do paceline predict $model.csv --model $model --job job >$model.scores; done
paceline checkpoint checkpoint --job job
tar --sort=name --numeric-owner --owner=0 --group=0 -cJf "$archive" checkpoint ./*.csv ./*.scores
