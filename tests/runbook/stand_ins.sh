# shellcheck shell=bash
# What a machine with the package has, for a folder $ROOT that stands for its root. Everything runs
# as one user, and a unit is just its ExecStart.

in_root() { sed -E "s#/(etc|var/lib)/pledger#$ROOT&#g"; }

pledger() {
  case $1 in
    config) "$PLEDGER" "$@" | in_root ;;
    status) "$PLEDGER" "$@" --config "$ROOT/etc/pledger/status.toml" ;;
    *) "$PLEDGER" "$@" ;;
  esac
}

sudo() { "${@:3}"; }

chown() { :; }

start_unit() {
  local arguments
  read -ra arguments < <(sed -n 's/^ExecStart=pledger //p' "$UNITS/$1.service" | in_root)
  "$PLEDGER" "${arguments[@]}" </dev/null >>"$ROOT/$1.log" 2>&1 &
  echo $! >"$ROOT/$1.pid"
}

# stop_unit UNIT SIGNAL
stop_unit() {
  local pid
  if [ ! -e "$ROOT/$1.pid" ]; then
    [ -e "$UNITS/$1.service" ] # As in systemd, only a unit that exists counts as stopped.
    return
  fi
  pid=$(<"$ROOT/$1.pid")
  rm "$ROOT/$1.pid"
  kill "-$2" "$pid"
  # Nobody may reap it, so a zombie with one thread has ended too.
  while awk '{ exit $3 == "Z" && $20 == 1 }' "/proc/$pid/stat" 2>/dev/null; do sleep 0.02; done
}

systemctl() {
  case $1 in
    enable | start) start_unit "${*: -1}" ;;
    stop) stop_unit "$2" TERM ;;
    restart) stop_unit "$2" TERM && start_unit "$2" ;;
    *) return 1 ;;
  esac
}

journalctl() { cat "$ROOT/$2.log"; }

power_off() {
  local file
  shopt -s nullglob
  for file in "$ROOT"/*.pid; do stop_unit "$(basename "$file" .pid)" KILL; done
}
