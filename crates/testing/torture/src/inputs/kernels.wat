;; Kernels over 64-bit words. A change to any bit that they read changes the last sum.
(module
  (import "assay" "read" (func $read (param i32 i32 i32) (result i32)))
  (import "assay" "write" (func $write (param i32 i32 i32)))
  (memory (export "memory") 1)
  (global $input (mut i32) (i32.const 0))

  ;; In a seal, the number under which the task's first output is read.
  (global $outputs (mut i32) (i32.const -1))

  ;; A kernel writes a word. Its seal does the same work, and traps unless it finds that word there.
  (func $put (param $output i32) (param $at i32) (param $bytes i32)
    (if (i32.lt_s (global.get $outputs) (i32.const 0))
      (then (return (call $write (local.get $output) (local.get $at) (local.get $bytes)))))
    (if (i32.or
          (i32.ne
            (call $read (i32.add (global.get $outputs) (local.get $output)) (i32.const 16) (local.get $bytes))
            (local.get $bytes))
          (i64.ne (i64.load (i32.const 16)) (i64.load (local.get $at))))
      (then (unreachable))))

  (func (export "spread_check") (param i32 i32 i32 i32)
    (global.set $outputs (local.get 2))
    (call $spread (local.get 0) (local.get 1) (local.get 2) (local.get 3)))

  (func (export "sum_check") (param i32 i32 i32 i32)
    (global.set $outputs (local.get 2))
    (call $sum (local.get 0) (local.get 1) (local.get 2) (local.get 3)))

  ;; Puts the next word of any input at address 0, and returns whether there was one.
  (func $next (param $inputs i32) (result i32)
    (loop $again
      (if (i32.eq (global.get $input) (local.get $inputs)) (then (return (i32.const 0))))
      (if (call $read (global.get $input) (i32.const 0) (i32.const 8)) (then (return (i32.const 1))))
      (global.set $input (i32.add (global.get $input) (i32.const 1)))
      (br $again))
    (unreachable))

  ;; Stirs each word, and sends it to the consumer that its remainder names.
  (func $spread (export "spread") (param $task i32) (param $tasks i32) (param $inputs i32) (param $consumers i32)
    (local $word i64)
    (loop $words
      (if (call $next (local.get $inputs))
        (then
          (local.set $word (i64.mul (i64.load (i32.const 0)) (i64.const 0x9e3779b97f4a7c15)))
          (i64.store (i32.const 0) (local.tee $word (i64.rotl (local.get $word) (i64.const 29))))
          (call $put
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
    (if (local.get $consumers) (then (call $put (i32.const 0) (i32.const 8) (i32.const 8))))
    (call $put (local.get $consumers) (i32.const 8) (i32.const 8)))

  ;; As `sum`, but the first task traps.
  (func (export "trap") (param $task i32) (param $tasks i32) (param $inputs i32) (param $consumers i32)
    (if (i32.eqz (local.get $task)) (then (unreachable)))
    (call $sum (local.get $task) (local.get $tasks) (local.get $inputs) (local.get $consumers))))
