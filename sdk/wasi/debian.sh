# Sourced by a recipe that builds a WASI command from Debian's source of it, as examples/minimap2/build does.
# It installs the compiler, and sets CC and AR, and `work`, a temporary folder that is the working directory.

sdk=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
. "$sdk/../../scripts/needs.sh"
need clang:clang wasm-ld:lld llvm-ar:llvm make:make dpkg-source:dpkg-dev xz:xz-utils bzip2:bzip2
need_packages wasi-libc libclang-rt-dev-wasm32
export CC=$sdk/cc AR=llvm-ar

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# Unpacks the sources of Debian's packages, each into a folder of its name. It asks the archives that the system gets its
# packages from, with lists of its own, so it needs no root and changes nothing.
debian_source() {
    mkdir -p apt/{sources,lists/partial,cache}
    local list package
    for list in /etc/apt/sources.list /etc/apt/sources.list.d/*.{list,sources}; do
        [ ! -f "$list" ] || sed -E '/^deb-src /d; s/^deb /deb-src /; s/^Types:.*/Types: deb-src/' "$list" >"apt/sources/${list##*/}"
    done
    local apt=(apt-get -qq -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts="$work/apt/sources"
        -o Dir::State::Lists="$work/apt/lists" -o Dir::Cache="$work/apt/cache" -o APT::Sandbox::User="$(id -un)")
    # An archive that has no sources fails, and does no harm.
    "${apt[@]}" update >&2 || true
    for package in "$@"; do
        "${apt[@]}" source --download-only "$package" >/dev/null
        dpkg-source -q --no-check -x "$package"_*.dsc "$package" >/dev/null
    done
}

# Builds zlib/libz.a, after `debian_source zlib`.
build_zlib() {
    (cd zlib && "$CC" -w -DHAVE_UNISTD_H -c ./*.c && "$AR" rcs libz.a ./*.o)
}
