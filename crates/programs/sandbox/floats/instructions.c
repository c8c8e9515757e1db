// WebAssembly's floating-point instructions, as functions of integers.
//
// Berkeley SoftFloat does the arithmetic. This file adapts it to WebAssembly's rules, and exports each instruction under the
// name that the crate `wasmparser` gives it. The functions are copied into users' modules, so they may use no memory.
#include <stdint.h>
#include <wasm_simd128.h>

#include "platform.h"
#include "softfloat.h"

// WebAssembly has one rounding mode and no flags, so SoftFloat needs no state.
#define softfloat_roundingMode softfloat_round_near_even
#define softfloat_detectTininess softfloat_tininess_afterRounding
#define softfloat_exceptionFlags (uint_fast8_t){0}

// Its square root has two tables of 16 entries. `build` has it read them through this, which the compiler turns into constants.
#define ONE_OF_2(table, first, i) ((i) & 1 ? table[first + 1] : table[first])
#define ONE_OF_4(table, first, i) ((i) & 2 ? ONE_OF_2(table, first + 2, i) : ONE_OF_2(table, first, i))
#define ONE_OF_8(table, first, i) ((i) & 4 ? ONE_OF_4(table, first + 4, i) : ONE_OF_4(table, first, i))
#define LOOK_UP(table, i) ((i) & 8 ? ONE_OF_8(table, 8, i) : ONE_OF_8(table, 0, i))

#include "softfloat.c"

typedef uint32_t u32;
typedef uint64_t u64;

#define INSTRUCTION(type, name, ...) __attribute__((export_name(#name), flatten, noinline)) type name(__VA_ARGS__)
// The lanes of a vector are done by calling the instruction for one float.
#define VECTOR(name, ...) __attribute__((export_name(#name))) v128_t name(__VA_ARGS__)

// The instructions of one width. `N` is 32 or 64.
#define F(N, bits) ((float##N##_t){bits})
#define SIGN(N) ((u##N)1 << (N - 1))
#define IS_NAN(N, a) isNaNF##N##UI(a)
#define ARITHMETIC(N, name, op) INSTRUCTION(u##N, F##N##name, u##N a, u##N b) { return f##N##_##op(F(N, a), F(N, b)).v; }
#define ROUND(N, name, mode) INSTRUCTION(u##N, F##N##name, u##N a) { return f##N##_roundToInt(F(N, a), softfloat_round_##mode, false).v; }
#define COMPARE(N, name, test) INSTRUCTION(u32, F##N##name, u##N x, u##N y) { float##N##_t a = {x}, b = {y}; return test; }
// Of two zeros, the negative one is the less.
#define EXTREME(N, name, first, second, of_equals) INSTRUCTION(u##N, F##N##name, u##N a, u##N b) { \
    if (IS_NAN(N, a) || IS_NAN(N, b)) return defaultNaNF##N##UI; \
    return f##N##_eq(F(N, a), F(N, b)) ? a of_equals b : f##N##_lt(F(N, first), F(N, second)) ? a : b; }
#define SCALARS(N) \
    ARITHMETIC(N, Add, add) ARITHMETIC(N, Sub, sub) ARITHMETIC(N, Mul, mul) ARITHMETIC(N, Div, div) \
    INSTRUCTION(u##N, F##N##Sqrt, u##N a) { return f##N##_sqrt(F(N, a)).v; } \
    ROUND(N, Ceil, max) ROUND(N, Floor, min) ROUND(N, Trunc, minMag) ROUND(N, Nearest, near_even) \
    COMPARE(N, Eq, f##N##_eq(a, b)) COMPARE(N, Lt, f##N##_lt(a, b)) COMPARE(N, Le, f##N##_le(a, b)) \
    COMPARE(N, Ne, !f##N##_eq(a, b)) COMPARE(N, Gt, f##N##_lt(b, a)) COMPARE(N, Ge, f##N##_le(b, a)) \
    EXTREME(N, Min, a, b, |) EXTREME(N, Max, b, a, &) \
    INSTRUCTION(u##N, F##N##Abs, u##N a) { return a & ~SIGN(N); } \
    INSTRUCTION(u##N, F##N##Neg, u##N a) { return a ^ SIGN(N); } \
    INSTRUCTION(u##N, F##N##Copysign, u##N a, u##N b) { return (a & ~SIGN(N)) | (b & SIGN(N)); }
SCALARS(32)
SCALARS(64)

INSTRUCTION(u32, F32DemoteF64, u64 a) { return f64_to_f32(F(64, a)).v; }
INSTRUCTION(u64, F64PromoteF32, u32 a) { return f32_to_f64(F(32, a)).v; }

// Between a float of `N` bits and an integer of `M`, which SoftFloat calls `integer`. A float fits if it lies strictly
// between `below` and `above`. Otherwise one instruction traps, and the other saturates.
#define CONSTANT32(value) F(32, __builtin_bit_cast(u32, (float)(value)))
#define CONSTANT64(value) F(64, __builtin_bit_cast(u64, (double)(value)))
#define CONVERSIONS(N, M, sign, integer, below, above) \
    INSTRUCTION(u##N, F##N##ConvertI##M##sign, u##M a) { return integer##_to_f##N(a).v; } \
    INSTRUCTION(u##M, I##M##TruncSatF##N##sign, u##N a) { \
        return IS_NAN(N, a) ? 0 : f##N##_to_##integer##_r_minMag(F(N, a), false); } \
    INSTRUCTION(u##M, I##M##TruncF##N##sign, u##N a) { \
        if (!f##N##_lt(CONSTANT##N(below), F(N, a)) || !f##N##_lt(F(N, a), CONSTANT##N(above))) __builtin_trap(); \
        return f##N##_to_##integer##_r_minMag(F(N, a), false); }
CONVERSIONS(32, 32, S, i32, -0x1.000002p31, 0x1p31)
CONVERSIONS(32, 64, S, i64, -0x1.000002p63, 0x1p63)
CONVERSIONS(64, 32, S, i32, -0x1p31 - 1, 0x1p31)
CONVERSIONS(64, 64, S, i64, -0x1.0000000000001p63, 0x1p63)
CONVERSIONS(32, 32, U, ui32, -1, 0x1p32)
CONVERSIONS(32, 64, U, ui64, -1, 0x1p64)
CONVERSIONS(64, 32, U, ui32, -1, 0x1p32)
CONVERSIONS(64, 64, U, ui64, -1, 0x1p64)

// Vectors, lane by lane. `x` and `y` are the lanes of `a` and `b`.
#define LANE32(vector, i) (u32)wasm_i32x4_extract_lane(vector, i)
#define LANE64(vector, i) (u64)wasm_i64x2_extract_lane(vector, i)
#define LANE(N, i, value) ({ __attribute__((unused)) u##N x = LANE##N(a, i), y = LANE##N(b, i); (u##N)(value); })
#define LANES32(value) wasm_i32x4_make(LANE(32, 0, value), LANE(32, 1, value), LANE(32, 2, value), LANE(32, 3, value))
#define LANES64(value) wasm_i64x2_make(LANE(64, 0, value), LANE(64, 1, value))
#define OF_ONE(N, name, value) VECTOR(name, v128_t a) { v128_t b = a; return LANES##N(value); }
#define OF_TWO(N, name, value) VECTOR(name, v128_t a, v128_t b) { return LANES##N(value); }
#define UNARY(N, shape, name) OF_ONE(N, shape##name, F##N##name(x))
#define BINARY(N, shape, name) OF_TWO(N, shape##name, F##N##name(x, y))
#define MASK(N, shape, name) OF_TWO(N, shape##name, -(u##N)F##N##name(x, y))
#define VECTORS(N, shape) \
    UNARY(N, shape, Abs) UNARY(N, shape, Neg) UNARY(N, shape, Sqrt) \
    UNARY(N, shape, Ceil) UNARY(N, shape, Floor) UNARY(N, shape, Trunc) UNARY(N, shape, Nearest) \
    BINARY(N, shape, Add) BINARY(N, shape, Sub) BINARY(N, shape, Mul) BINARY(N, shape, Div) \
    BINARY(N, shape, Min) BINARY(N, shape, Max) \
    MASK(N, shape, Eq) MASK(N, shape, Ne) MASK(N, shape, Lt) MASK(N, shape, Gt) MASK(N, shape, Le) MASK(N, shape, Ge) \
    OF_TWO(N, shape##PMin, F##N##Lt(y, x) ? y : x) OF_TWO(N, shape##PMax, F##N##Lt(x, y) ? y : x)
VECTORS(32, F32x4)
VECTORS(64, F64x2)

OF_ONE(32, F32x4ConvertI32x4S, F32ConvertI32S(x))
OF_ONE(32, F32x4ConvertI32x4U, F32ConvertI32U(x))
OF_ONE(32, I32x4TruncSatF32x4S, I32TruncSatF32S(x))
OF_ONE(32, I32x4TruncSatF32x4U, I32TruncSatF32U(x))

#define WIDENED(name, op) VECTOR(name, v128_t a) { return wasm_i64x2_make(op(LANE32(a, 0)), op(LANE32(a, 1))); }
#define NARROWED(name, op) VECTOR(name, v128_t a) { return wasm_i32x4_make(op(LANE64(a, 0)), op(LANE64(a, 1)), 0, 0); }
WIDENED(F64x2ConvertLowI32x4S, F64ConvertI32S)
WIDENED(F64x2ConvertLowI32x4U, F64ConvertI32U)
WIDENED(F64x2PromoteLowF32x4, F64PromoteF32)
NARROWED(F32x4DemoteF64x2Zero, F32DemoteF64)
NARROWED(I32x4TruncSatF64x2SZero, I32TruncSatF64S)
NARROWED(I32x4TruncSatF64x2UZero, I32TruncSatF64U)
