# shellcheck shell=bash
# Functions of the test and lint scripts.

cache_directory="${XDG_CACHE_HOME:-$HOME/.cache}/surgepage"

# Makes the program $1 available. If it is missing, it installs the conda-forge package $2=$3.
install_program() {
    local program=$1 package=$2 version=$3
    PATH="$PATH:$cache_directory/$package/bin"
    command -v "$program" >/dev/null && return
    mkdir -p "$cache_directory"
    # The lint and the tests install concurrently, through one package cache.
    flock "$cache_directory/micromamba.lock" micromamba create --yes --quiet \
        --prefix "$cache_directory/$package" --channel conda-forge "$package=$version"
}

# Installs the oldest PostgreSQL that a node accepts, and prints the directory of its programs.
install_oldest_postgres() {
    local prefix="$cache_directory/postgresql-18.0"
    # The account under which root runs PostgreSQL cannot read root's home directory.
    ((EUID)) || prefix=/var/cache/surgepage/postgresql-18.0
    [ -x "$prefix/bin/postgres" ] ||
        micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge postgresql=18.0 >&2
    echo "$prefix/bin"
}

# Runs each argument as a shell command, all at once. It fails at the end if any has failed.
run_in_parallel() {
    printf '%s\0' "$@" | xargs --null --max-args=1 --max-procs=0 \
        bash -o pipefail -c 'eval "$0" || { echo "FAILED: $0" >&2; exit 1; }'
}
