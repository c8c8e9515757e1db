//! `assay pipeline check` on a seal that reads a witness. Random changes to an output say nothing of such a seal.

use std::process::Command;

use super::{pipelines::BUILD, *};

/// The greatest common divisor of two numbers. The witness is Bezout's: `a x + b y` is a multiple of every common divisor.
const SOURCE: &str = r#"#include "assay.h"
    typedef struct { int64_t divisor, a_over, b_over; } Answer;
    static uint8_t given[2];

    static void answer(int64_t divisor, int64_t x, int64_t y) {
        assay_write(0, &(Answer){divisor, given[0] / divisor, given[1] / divisor}, sizeof(Answer));
        assay_write(1, (int64_t[]){x, y}, 16);
    }

    KERNEL(gcd) {
        if (assay_read(0, given, 2) != 2) REJECT("the kernel's own reason");
        int64_t a = given[0], b = given[1], x = 1, y = 0, u = 0, v = 1;
        for (int64_t q, t; b;) q = a / b, t = a - q * b, a = b, b = t, t = x - q * u, x = u, u = t, t = y - q * v, y = v, v = t;
        answer(a, x, y);
    }

    KERNEL(lazy) { assay_read(0, given, 2), answer(1, 0, 0); }

    CHECK(gcd) {
        Answer it;
        int64_t w[2];
        assay_read(0, given, 2), assay_read(OUTPUT(1), w, 16);
        if (assay_read(OUTPUT(0), &it, sizeof it) != sizeof it) REJECT("it is too short");
        if (it.divisor < 1 || given[0] % it.divisor || given[1] % it.divisor) REJECT("it is no divisor");
        if (it.a_over != given[0] / it.divisor || it.b_over != given[1] / it.divisor) REJECT("a quotient is wrong");
        if (GREATEST && given[0] * w[0] + given[1] * w[1] != it.divisor) REJECT("it is not the greatest");
    }"#;

/// Whether the check passed, and what it said.
fn check(tests_the_witness: bool, keys: &str) -> (bool, String) {
    check_with("--mutations 300", tests_the_witness, keys)
}

fn check_with(flags: &str, tests_the_witness: bool, keys: &str) -> (bool, String) {
    let dir = tempfile::tempdir().unwrap();
    let stage = "name = 'gcd'\nmodule = 'gcd.wasm'\ntasks = 1\nfiles = ['out']\nseal = 'check'";
    for (name, text) in [
        ("gcd.c", format!("#define GREATEST {}\n{SOURCE}", u8::from(tests_the_witness))),
        ("gcd.toml", format!("input.split.record_bytes = 2\n[[stage]]\n{stage}\n{keys}")),
        ("numbers", "T~".into()),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    Command::new(BUILD).arg(dir.path().join("gcd.c")).succeed().unwrap();
    let output = assay()
        .command(format!("pipeline check {flags} gcd.toml numbers").split(' '))
        .current_dir(&dir)
        .output()
        .unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn a_seal_that_ignores_its_witness_is_not_passed_and_a_cheat_exposes_it() {
    let (passed, said) = check(false, "witness = true");
    assert!(!passed && said.contains("UNTESTED") && said.contains("`cheats`"), "{said}");
    let (passed, said) = check(false, "witness = true\ncheats = ['lazy']");
    assert!(!passed && said.contains("UNSOUND") && said.contains("the cheat lazy wrote it"), "{said}");
    let (passed, said) = check(true, "witness = true\ncheats = ['lazy']");
    assert!(passed && said.contains("1 by cheats") && said.contains("No flaw was found"), "{said}");
}

#[test]
fn a_cheat_must_exist_and_must_lie() {
    let (passed, said) = check(false, "witness = true\ncheats = ['gcd']");
    assert!(!passed && said.contains("the cheat gcd told no lie"), "{said}");
    let (passed, said) = check(false, "witness = true\ncheats = ['absent']");
    assert!(!passed && said.contains("exports no function absent("), "{said}");
}

/// With only the cheat to try, it names the seal's other refusals, and none of the kernel's.
#[test]
fn the_refusals_that_no_lie_reached_are_named() {
    let (_, said) = check_with("--mutations 0", true, "witness = true\ncheats = ['lazy']");
    let unreached =
        "refusals of the seal:\n  a quotient is wrong\n  it is no divisor\n  it is too short\nNo lie passed";
    assert!(said.contains(unreached) && !said.contains("No flaw"), "{said}");
}
