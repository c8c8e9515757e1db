# A tag such as v0.3.0 makes a draft release. The release key stays out of CI, so a maintainer then signs SHA256SUMS,
# adds the signature to the draft, and publishes it. See contributing/releasing.md.
name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: write

jobs:
  release:
    runs-on: ubuntu-latest
    timeout-minutes: 360
    env:
      GH_TOKEN: ${{ github.token }}
      # The public halves of the keys that may sign later releases, with spaces between them.
      RELEASE_KEYS: ${{ vars.RELEASE_KEYS }}
    steps:
      - uses: actions/checkout@v4
      - run: rustup default 1.95
      - name: Check that the tag is this version, and that its formats are recorded
        run: |
          version=$(cargo pkgid --package assay | sed 's/.*[#@]//')
          [ "v$version" = "$GITHUB_REF_NAME" ] && [ -d "tests/formats/$version" ]
      - name: Build
        run: |
          trusted=()
          for key in ${RELEASE_KEYS:?set the variable RELEASE_KEYS of this repository}; do
            file=$(mktemp) && printf 'untrusted comment: assay release key\n%s\n' "$key" >"$file"
            trusted+=(--trust "$file")
          done
          scripts/release --url "$GITHUB_SERVER_URL/$GITHUB_REPOSITORY/releases/latest/download" "${trusted[@]}" \
            --maintainer "$(git log -1 --format='%an <%ae>')"
      - name: Run the demo, the wheel and the containers
        run: |
          dist/assay-with-lab-x86_64-linux demo
          pipx run --spec dist/assay_grid-*linux*x86_64.whl assay --version
          for image in worker host; do
            docker build -f container/Containerfile --target $image -t $image dist && docker run --rm $image --version
          done
      - name: Make the draft
        run: |
          sed -n "/^## ${GITHUB_REF_NAME#v}/,/^## /{/^## /!p}" CHANGELOG.md >notes.md
          gh release create "$GITHUB_REF_NAME" dist/* --draft --verify-tag --notes-file notes.md
