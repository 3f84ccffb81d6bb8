#!/usr/bin/env bash
# Installs the build folder $1 somewhere else, and runs the demo there, which checks every answer.
# Also checks that systemd would never give up on a unit, and that the alerts and the manual are whole.
set -euo pipefail

prefix=$(mktemp -d)
trap 'rm -rf "$prefix"' EXIT
cmake --install "$1" --prefix "$prefix" --component production >/dev/null
[[ $(ls "$prefix/bin") == pledger ]]
cmake --install "$1" --prefix "$prefix" --component lab >/dev/null
cd "$prefix"
for unit in lib/systemd/system/pledger-{archive,host,relay,validator,wallet}.service; do
  sed '/^\[Service\]/q' "$unit" | grep -qx 'StartLimitIntervalSec=0'
  grep -qx 'Restart=always' "$unit"
done
for page in share/doc/pledger/{,docs/,docs/*/}*.md; do
  { grep -oP '\]\(\K(?!https?:)[^)#\s]+' "$page" || true; } | while read -r link; do
    [[ -e $(dirname "$page")/$link ]] || { echo "$page has a dead link to $link" && exit 1; }
  done
done
promtool check rules share/pledger/alerts.yml
bin/pledger demo --proving-ms 200 --archive
