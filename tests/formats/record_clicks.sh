#!/usr/bin/env bash
# Stores a click model that knows names with spaces. Run it with release 0.7.0 on the PATH:
#   tests/formats/record_clicks.sh tests/formats/clicks-0.7.0.tar.xz
set -eu
archive=$(realpath "$1") scratch=$(mktemp -d)
cd "$scratch"
trap 'paceline down --job job; rm -r "$scratch"' EXIT
paceline up --job job --shards 1 --replicas 1
{
  echo click,site,tags
  for row in {0..2999}; do echo "$((row % 3 == 0)),s$((row % 7)),Town n$((row % 60))"; done
} >day1.csv
paceline train day1.csv --job job --workers 1 --batch 30 --holdout 0
paceline checkpoint checkpoint --job job
tar --sort=name --numeric-owner --owner=0 --group=0 -cJf "$archive" checkpoint
