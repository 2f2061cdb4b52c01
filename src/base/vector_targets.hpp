// The kinds of processor that Highway compiles for. Include it before any of Highway's headers.
#pragma once

// SSSE3 is below the project's least processor, and AVX3_DL adds nothing that is used here.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_AVX3_DL)
