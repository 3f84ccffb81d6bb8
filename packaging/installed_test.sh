#!/usr/bin/env bash
# Installs the build folder $1 somewhere else, and runs the demo there, which checks every answer.
set -euo pipefail

prefix=$(mktemp -d)
trap 'rm -rf "$prefix"' EXIT
cmake --install "$1" --prefix "$prefix" >/dev/null
cd "$prefix"
bin/pledger demo --proving-ms 200
