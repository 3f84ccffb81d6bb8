# shellcheck shell=bash
# What the scripts share. Sourcing it moves to the top of the repository.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# install_packages GROUP...: installs whichever packages of those groups are missing.
install_packages() {
  local group package missing=()
  while read -r group package; do
    [[ " $* " == *" $group "* ]] || continue
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing+=("$package")
  done <scripts/packages.txt
  ((${#missing[@]} > 0)) || return 0
  if ! command -v apt-get >/dev/null; then
    echo "This is not Debian. Install the equivalents of: ${missing[*]}" >&2
    return 0
  fi
  echo "Installing: ${missing[*]}"
  as_root apt-get update -qq
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# The memory that this machine, or the container that we are in, can still give.
spare_memory_mib() {
  local spare limit
  spare=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit / 1048576 < spare)); then spare=$((limit / 1048576)); fi
  echo "$spare"
}

# parallel_jobs MIB: one job for each core, or fewer if each needs that much memory. The jobs get
# one of MEMORY_SHARES equal shares of it.
parallel_jobs() {
  local cores fit
  cores=$(nproc)
  fit=$(($(spare_memory_mib) / ${MEMORY_SHARES:-1} / $1))
  echo $((fit < 1 ? 1 : fit < cores ? fit : cores))
}

# configure FOLDER [CMAKE OPTION...]
configure() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING "${@:2}"
}

# compile FOLDER [TARGET...]
compile() {
  ninja -C "$1" -j "$(parallel_jobs 2000)" "${@:2}"
}

# folder_for [SANITIZERS]
folder_for() {
  echo "build${1:+-${1//,/-}}"
}

# build_tests [SANITIZERS]
build_tests() {
  configure "$(folder_for "$1")" -DPLEDGER_TESTS=ON -DPLEDGER_SANITIZE="$1" &&
    compile "$(folder_for "$1")"
}
