// The same show in fewer bytes, for machines with little bandwidth between them.
#pragma once

#include "show/show.hpp"

namespace corvane::show {

/// Every stream keeps its packets a second and its routes. Test signals shrink to one channel, and pictures to a strip.
/// The show's name says so, and with it every plan and report.
void narrow(Show& show);

}  // namespace corvane::show
