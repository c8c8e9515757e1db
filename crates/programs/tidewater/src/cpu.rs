//! Runs plain Rust with the widest instructions that this processor has.
//!
//! There is one source for all processors, compiled several times, so an old PC cannot disagree with a new one.
//! This is the crate's only `unsafe`.

#![allow(unsafe_code)]

use std::cell::Cell;

/// A set of instructions that the code is compiled for.
#[derive(Clone, Copy)]
enum Level {
    Baseline,
    #[cfg(target_arch = "x86_64")]
    Sse4,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

thread_local! {
    static LEVEL: Cell<Level> = Cell::new(available().last().unwrap_or(Level::Baseline));
}

/// Runs `work`, compiled for the best instruction set of this processor.
///
/// Only code that is inlined into `work` is compiled again, which is why so much of this crate is `inline(always)`.
#[inline(always)]
pub fn fastest<R>(work: impl FnOnce() -> R) -> R {
    match LEVEL.get() {
        Level::Baseline => work(),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every level comes from `available`, which has detected the features that this enables.
        Level::Sse4 => unsafe { x86::sse4(work) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Level::Avx2 => unsafe { x86::avx2(work) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Level::Avx512 => unsafe { x86::avx512(work) },
    }
}

/// Asks for the cache line of `at`, which may point anywhere, without waiting for it.
#[inline(always)]
pub fn prefetch<T>(at: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it neither faults nor changes any value.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(at.cast())
    };
    let _ = at;
}

/// What `work` gives at each level that this processor has.
#[cfg(test)]
pub fn at_every_level<R>(mut work: impl FnMut() -> R) -> Vec<R> {
    available().inspect(|&level| LEVEL.set(level)).map(|_| work()).collect()
}

/// Slowest first.
fn available() -> impl Iterator<Item = Level> {
    let levels = [
        (Level::Baseline, true),
        #[cfg(target_arch = "x86_64")]
        (Level::Sse4, x86::has_sse4()),
        #[cfg(target_arch = "x86_64")]
        (Level::Avx2, x86::has_avx2()),
        #[cfg(target_arch = "x86_64")]
        (Level::Avx512, x86::has_avx512()),
    ];
    levels.into_iter().filter_map(|(level, works)| works.then_some(level))
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::is_x86_feature_detected as has;

    pub fn has_sse4() -> bool {
        has!("sse4.2") && has!("popcnt")
    }

    pub fn has_avx2() -> bool {
        has!("avx2") && has!("bmi1") && has!("bmi2") && has!("lzcnt") && has!("popcnt")
    }

    pub fn has_avx512() -> bool {
        has_avx2() && has!("avx512f") && has!("avx512bw") && has!("avx512dq") && has!("avx512vl")
    }

    /// Before this, vectors can neither multiply 32-bit words nor take the lesser of two.
    #[target_feature(enable = "sse4.2,popcnt")]
    pub fn sse4<R>(work: impl FnOnce() -> R) -> R {
        work()
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn avx2<R>(work: impl FnOnce() -> R) -> R {
        work()
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt,avx512f,avx512bw,avx512dq,avx512vl")]
    pub fn avx512<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
}
