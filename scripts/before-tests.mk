# What ./test does side by side before any test starts, so that no compiler takes the cores from a test that has a deadline.
# Under make, all of the cargos share one job for each core. A recipe that begins with + is given that share.

SHELL := bash
needs := . scripts/needs.sh &&
target := $(or $(CARGO_TARGET_DIR),target)
# Cargo locks its folder, so the lints have another. There, macros and build scripts run once, and are not worth optimising.
lint = CARGO_TARGET_DIR=$(target)/lints cargo $(1) --quiet --locked --config 'profile.dev.package."*".opt-level=0'

all: formatting tools tests previous-release last-release garage clippy rustdoc nextest python minimap2 seqtk assemble
.PHONY: all formatting tools tests previous-release last-release garage clippy rustdoc nextest python minimap2 seqtk assemble

formatting:
	cargo fmt --all --check

tools:
	+scripts/install-test-tools

tests:
	+cargo test --quiet --locked --workspace --no-run

# For the tests of a grid in which two releases are mixed.
previous-release:
	+[ -n "$$ASSAY_OLD" ] || scripts/previous-release >/dev/null

last-release:
	+[ -n "$$ASSAY_LAST" ] || scripts/previous-release 0.9.0 >/dev/null

# An S3 server.
garage:
	+$(needs) command -v garage >/dev/null || need_crate garage 2.5.0

clippy:
	+$(call lint,clippy) --workspace --all-targets -- -D warnings
# The build that is shipped: no liars, and no way to weaken assurance.
	+$(call lint,clippy) --package assay --no-default-features -- -D warnings

rustdoc: clippy
	+RUSTDOCFLAGS='-D warnings' $(call lint,doc) --workspace --no-deps

nextest:
	+$(needs) cargo nextest show-config version >/dev/null 2>&1 || need_crate cargo-nextest 0.9.143

python: tools
	scripts/lint-python

minimap2 seqtk assemble: tools
	$(needs) need_module examples/$@
