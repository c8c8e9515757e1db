;; Kernels over 64-bit words. A change to any bit that they read changes the last sum.
(module
  (import "assay" "read" (func $read (param i32 i32 i32) (result i32)))
  (import "assay" "write" (func $write (param i32 i32 i32)))
  (memory (export "memory") 1)
  (global $input (mut i32) (i32.const 0))

  ;; Puts the next word of any input at address 0, and returns whether there was one.
  (func $next (param $inputs i32) (result i32)
    (loop $again
      (if (i32.eq (global.get $input) (local.get $inputs)) (then (return (i32.const 0))))
      (if (call $read (global.get $input) (i32.const 0) (i32.const 8)) (then (return (i32.const 1))))
      (global.set $input (i32.add (global.get $input) (i32.const 1)))
      (br $again))
    (unreachable))

  ;; Stirs each word, and sends it to the consumer that its remainder names.
  (func (export "spread") (param $task i32) (param $tasks i32) (param $inputs i32) (param $consumers i32)
    (local $word i64)
    (loop $words
      (if (call $next (local.get $inputs))
        (then
          (local.set $word (i64.mul (i64.load (i32.const 0)) (i64.const 0x9e3779b97f4a7c15)))
          (i64.store (i32.const 0) (local.tee $word (i64.rotl (local.get $word) (i64.const 29))))
          (call $write
            (i32.wrap_i64 (i64.rem_u (local.get $word) (i64.extend_i32_u (local.get $consumers))))
            (i32.const 0) (i32.const 8))
          (br $words)))))

  ;; Writes the sum of its words to its consumer, if it has one, and to its file.
  (func $sum (export "sum") (param $task i32) (param $tasks i32) (param $inputs i32) (param $consumers i32)
    (loop $words
      (if (call $next (local.get $inputs))
        (then
          (i64.store (i32.const 8) (i64.add (i64.load (i32.const 8)) (i64.load (i32.const 0))))
          (br $words))))
    (if (local.get $consumers) (then (call $write (i32.const 0) (i32.const 8) (i32.const 8))))
    (call $write (local.get $consumers) (i32.const 8) (i32.const 8)))

  ;; As `sum`, but the first task traps.
  (func (export "trap") (param $task i32) (param $tasks i32) (param $inputs i32) (param $consumers i32)
    (if (i32.eqz (local.get $task)) (then (unreachable)))
    (call $sum (local.get $task) (local.get $tasks) (local.get $inputs) (local.get $consumers))))
