# Sourced by ./run and ./test: installs what they need, unless it is there already.

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else command -v sudo >/dev/null && sudo "$@"; fi
}

# need COMMAND:DEBIAN-PACKAGE...
need() {
    local pair missing=()
    for pair in "$@"; do
        command -v "${pair%%:*}" >/dev/null || missing+=("${pair##*:}")
    done
    [ ${#missing[@]} -gt 0 ] || return 0
    echo "Installing ${missing[*]}" >&2
    if ! { as_root apt-get update -qq &&
        as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}"; }; then
        echo "Could not install ${missing[*]}. Have an administrator do it, as with \`apt-get install\`, then run $0 again." >&2
        exit 1
    fi
}

need_rust() {
    PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"
    if ! command -v cargo >/dev/null; then
        echo "assay is built with Rust 1.95 or later. Install it from https://rustup.rs, then run $0 again." >&2
        exit 1
    fi
    need cc:build-essential
}
