// Runs a test once for each kind of vector that this processor has.
#pragma once

#include <gtest/gtest.h>

#include "base/vector_targets.hpp"
// After the choice of targets.
#include <hwy/targets.h>

namespace corvane {

template <class Test>
void for_each_processor(const Test& test) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace corvane
