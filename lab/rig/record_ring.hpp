// Evidence between the laboratory's processes. A record that finds no room fails the run.
#pragma once

#include "evidence/record_ring.hpp"
#include "rig/ring.hpp"

namespace corvane::rig {

using evidence::read_records;
using evidence::RecordWriter;

}  // namespace corvane::rig
