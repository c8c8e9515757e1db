;; Stirs 4,096 bytes with each kind of integer instruction, with awkward floats and with WASI's random bytes.
;; The fuel that it burns does not depend on the bytes.
(module
  (import "assay" "read" (func $read (param i32 i32 i32) (result i32)))
  (import "assay" "write" (func $write (param i32 i32 i32)))
  (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
  (memory (export "memory") 1)
  ;; As doubles: -0, the least subnormal, infinity, a signalling NaN, a negative NaN, -1.5, the greatest, and a third.
  (data (i32.const 4096)
    "\00\00\00\00\00\00\00\80" "\01\00\00\00\00\00\00\00" "\00\00\00\00\00\00\f0\7f" "\01\00\00\00\00\00\f0\7f"
    "\23\01\00\00\00\00\f8\ff" "\00\00\00\00\00\00\f8\bf" "\ff\ff\ff\ff\ff\ff\ef\7f" "\55\55\55\55\55\55\d5\3f")

  ;; One of 8 operations on one of 64 pairs of those, for each of the 512 words.
  (func $float (param $at i32) (result i64) (local $a f64) (local $b f64)
    (local.set $a (f64.load offset=4096 (i32.and (local.get $at) (i32.const 56))))
    (local.set $b (f64.load offset=4096 (i32.and (i32.shr_u (local.get $at) (i32.const 3)) (i32.const 56))))
    (block $7 (block $6 (block $5 (block $4 (block $3 (block $2 (block $1 (block $0
      (br_table $0 $1 $2 $3 $4 $5 $6 $7 (i32.shr_u (local.get $at) (i32.const 9))))
      (return (i64.reinterpret_f64 (f64.add (local.get $a) (local.get $b)))))
      (return (i64.reinterpret_f64 (f64.mul (local.get $a) (local.get $b)))))
      (return (i64.reinterpret_f64 (f64.div (local.get $a) (local.get $b)))))
      (return (i64.reinterpret_f64 (f64.min (local.get $a) (local.get $b)))))
      (return (i64.reinterpret_f64 (f64.sqrt (f64.copysign (local.get $a) (local.get $b))))))
      (return (i64.trunc_sat_f64_s (f64.nearest (local.get $a)))))
      (return (i64.extend_i32_u (i32.reinterpret_f32 (f32.demote_f64 (local.get $a))))))
    (i64x2.extract_lane 0 (f32x4.mul (f64x2.splat (local.get $a)) (f64x2.splat (local.get $b)))))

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
      (local.set $x (i64.xor (local.get $x) (call $float (local.get $at))))
      (i64.store (local.get $at) (local.get $x))
      (br_if $words (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (i32.const 4096))))
    (memory.copy (i32.const 1) (i32.const 0) (i32.const 100))
    (drop (call $random (i32.const 200) (i32.const 16)))
    (call $write (i32.const 0) (i32.const 0) (i32.const 4096))))
