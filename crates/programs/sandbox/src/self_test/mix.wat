;; Stirs 4,096 bytes with each kind of integer instruction. The fuel that it burns does not depend on the bytes.
(module
  (import "assay" "read" (func $read (param i32 i32 i32) (result i32)))
  (import "assay" "write" (func $write (param i32 i32 i32)))
  (memory (export "memory") 1)

  (func $stir (param $x i64) (result i64)
    (local.set $x (i64.mul (i64.rotl (local.get $x) (local.get $x)) (i64.const 0x9e3779b97f4a7c15)))
    (local.set $x (i64.xor (local.get $x) (i64.div_u (local.get $x) (i64.const 1000003))))
    (local.set $x (i64.sub (local.get $x) (i64.rem_s (local.get $x) (i64.const -8191))))
    (local.set $x (i64.add (local.get $x) (i64.shr_s (local.get $x) (i64.popcnt (local.get $x)))))
    (i64.add (local.get $x) (i64.shl (i64.clz (local.get $x)) (i64.ctz (local.get $x)))))

  (func (export "mix") (param i32 i32 i32 i32) (local $at i32) (local $x i64)
    (drop (call $read (i32.const 0) (i32.const 0) (i32.const 4096)))
    (loop $words
      (local.set $x (call $stir (i64.add (local.get $x) (i64.load (local.get $at)))))
      (i64.store (local.get $at) (local.get $x))
      (br_if $words (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (i32.const 4096))))
    (memory.copy (i32.const 1) (i32.const 0) (i32.const 100))
    (call $write (i32.const 0) (i32.const 0) (i32.const 4096))))
