// Marks a loop over a packet's bytes to be compiled twice, so that one binary uses AVX2 wherever there is any.
#pragma once

// The choice is made as the program is loaded, which is before ThreadSanitizer is ready for it. Clang builds the
// instrumented programs, and has no macro to say so.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define CORVANE_WIDE_VECTORS __attribute__((target_clones("avx2", "default")))
#else
#define CORVANE_WIDE_VECTORS
#endif
