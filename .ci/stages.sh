# shellcheck shell=bash
# Runs the stages of a script side by side. Each stage's output is printed whole when it ends.

stage_logs=$(mktemp -d)

# stage NAME COMMAND... starts a stage. A machine of under 16 cores has no room for two, so there it waits for it.
stage() {
  local name=$1
  shift
  (
    began=$SECONDS
    set +e
    (set -e; "$@") >"$stage_logs/$name" 2>&1
    status=$?
    outcome=passed
    if [ $status != 0 ]; then
      outcome=FAILED
      echo "$name" >>"$stage_logs/.failed"
    fi
    echo "== $name $outcome in $((SECONDS - began)) s, from $began s to $SECONDS s" >>"$stage_logs/$name"
    flock "$stage_logs" cat "$stage_logs/$name"
  ) &
  if [ "$(nproc)" -lt 16 ]; then wait $!; fi
}

# await_stages returns once all have ended, and fails if any has.
await_stages() {
  local failed=
  wait
  if [ -e "$stage_logs/.failed" ]; then failed=$(xargs <"$stage_logs/.failed"); fi
  rm -rf "$stage_logs"
  if [ -n "$failed" ]; then
    echo "these stages failed: $failed"
    return 1
  fi
}
