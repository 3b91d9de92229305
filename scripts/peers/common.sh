# What the start scripts share: their arguments, and the care of a master process.

case "${1:-} $#" in
"start 5" | "stop 2") ;;
*)
  echo "usage: $0 start DIR PORT USERS PASSWORD, or $0 stop DIR" >&2
  exit 2
  ;;
esac
action=$1 dir=$(realpath -m "$2") port=${3:-} users=${4:-} password=${5:-}
umask 022
ulimit -n hard

prepare() { # FOLDER OWNER
  install -d -m 755 "$1"
  install -d -o "$2" -g mail "$1/data" "$1/tmp"
}

start_master() { # FOLDER COMMAND...
  local folder=$1
  shift
  env -C "$folder" setsid "$@" </dev/null >>"$folder/log" 2>&1 &
  echo $! >"$folder/pid"
}

stop_master() { # FOLDER
  local pid
  pid=$(cat "$1/pid" 2>/dev/null) || return 0
  # The id may have gone to another process since.
  if [ "$(readlink "/proc/$pid/fd/2")" = "$1/log" ]; then kill "$pid"; fi
}

await_greeting() { # FOLDER PORT
  for _ in {1..600}; do
    if (read -r -t 5 <"/dev/tcp/127.0.0.1/$2") 2>/dev/null; then return; fi
    sleep 0.1
  done
  echo "Error: nothing greets on port $2: $(tail -n 3 "$1/log")" >&2
  exit 1
}
