# Sourced by ./run, ./test and the scripts here: installs what they need, unless it is there already.

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else command -v sudo >/dev/null && sudo "$@"; fi
}

# need COMMAND:DEBIAN-PACKAGE...
need() {
    local pair missing=()
    for pair in "$@"; do
        command -v "${pair%%:*}" >/dev/null || missing+=("${pair##*:}")
    done
    [ ${#missing[@]} = 0 ] || install_packages "${missing[@]}"
}

# need_packages DEBIAN-PACKAGE..., for packages that have no command.
need_packages() {
    [ "$(dpkg-query -Wf '${db:Status-Status}\n' "$@" 2>/dev/null | grep -cx installed)" = $# ] || install_packages "$@"
}

install_packages() {
    echo "Installing $*" >&2
    if ! { as_root apt-get update -qq &&
        as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$@"; }; then
        echo "Could not install $*. Have an administrator do it, as with \`apt-get install\`, then run $0 again." >&2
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

need_rust_lints() {
    cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
    cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
}

# Debian 12 has promtool only in the package of the Prometheus server, which would start a service. So the package
# is unpacked into the target folder, and not installed.
need_promtool() {
    local tools
    tools=$(realpath -m "${CARGO_TARGET_DIR:-target}/tools")
    PATH=$PATH:$tools/usr/bin
    ! command -v promtool >/dev/null || return 0
    echo "Unpacking promtool into $tools" >&2
    mkdir -p "$tools"
    # Later versions of Debian have a package for it alone.
    download() { (cd "$tools" && { apt-get download -qq promtool 2>/dev/null || apt-get download -qq prometheus; }); }
    if ! download && ! { as_root apt-get update -qq && download; }; then
        echo "Could not download promtool. Put it on your PATH, then run $0 again." >&2
        exit 1
    fi
    dpkg-deb --fsys-tarfile "$tools"/prom*.deb | tar -x -C "$tools" ./usr/bin/promtool
    rm "$tools"/prom*.deb
}

# need_python PYPI-PACKAGE...: installs them in an environment in the target folder, whose bin/ is then $python_bin.
need_python() {
    python_bin=$(realpath -m "${CARGO_TARGET_DIR:-target}/tools/python/bin")
    need python3:python3
    python3 -c 'import ensurepip' 2>/dev/null || install_packages python3-venv
    # Debian 12's setuptools is too old to build a wheel by itself.
    [ -x "$python_bin/pip" ] || python3 -m venv --upgrade-deps "$python_bin/.."
    "$python_bin/pip" install --quiet --disable-pip-version-check "$@"
}

# need_module FOLDER: runs the recipe FOLDER/build, unless the module that is named after FOLDER is newer than it and the SDK.
need_module() {
    local module=$1/${1##*/}.wasm
    [ -e "$module" ] && [ -z "$(find "$1/build" "$1/../../sdk/wasi" -type f -newer "$module")" ] || "$1/build"
}

# need_crate NAME VERSION: builds a program from crates.io into tools/NAME/bin in the target folder. It is not optimised, since
# that would take longer than all that the tests ask of it.
need_crate() {
    local root=${CARGO_TARGET_DIR:-target}/tools/$1
    grep -qs "^\"$1 $2 " "$root/.crates.toml" ||
        env -u CARGO_TARGET_DIR CARGO_PROFILE_RELEASE_{OPT_LEVEL=0,LTO=off,DEBUG=false} \
            cargo install --quiet --locked "$1" --version "$2" --root "$root"
}
