# Sourced by the other scripts, with the least number of arguments that each needs and then those that it got.
set -euo pipefail
if (($# - 1 < $1)); then
  sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2
  exit 2
fi

root=$(cd "$(dirname "$0")/../.." && pwd)
program=$root/examples/quillmart
bin=${BECALM_BENCH_BIN:-$root/dist/bin}
cluster=${BECALM_BENCH_CLUSTER:-$root/dist/cluster}
routes=${BECALM_BENCH_ROUTES:-$cluster/routes.json}
provider_port=9090

# The provider of the machine $1. A workflow keeps the one that its gateway had, so every attempt goes to the provider
# that knows its idempotency key.
provider_of() {
  local providers place
  mapfile -t providers <"$cluster/providers"
  place=$(awk -v host="$1" '$1 == host { print NR }' "$cluster/machines")
  echo "${providers[${place:-0} % ${#providers[@]}]}"
}

# The gateways and fronts of generator $1, as I/N: all, or a stretch so long that each has $BECALM_BENCH_OVERLAP generators.
gateways_of() {
  awk -v i="${1%/*}" -v n="${1#*/}" -v overlap="${BECALM_BENCH_OVERLAP:-${1#*/}}" '
    NR > 1 && $6 != "-" { url[count++] = $6 }
    END { for (g = int(i * count / n); g < int((i + overlap) * count / n); g++) print url[g % count] }
  ' "$cluster/places.tsv" | paste -sd,
}

# Runs generator $2 with its output in the file $1. Prints that file's end.
generate() {
  local log=$1 code=0 gateways=(--routes "$routes")
  [[ -e $routes ]] || gateways=(--url "$(gateways_of "$2")")
  mkdir -p "$(dirname "$log")"
  QUILLMART_ADMIN_TOKEN=$(<"$cluster/admin_token") "$bin/quillmart-load" "${@:3}" \
    --generator "$2" "${gateways[@]}" >"$log" 2>&1 || code=$?
  echo "finished with exit code $code" >>"$log"
  tail -n 4 "$log"
  return $code
}
