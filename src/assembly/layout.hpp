// What the report of breaks in the sound needs of a show.
#pragma once

#include "control/leader/break_record.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

/// In order of uid.
std::vector<control::NodeLayout> layout_of(const show::Show& show);

}  // namespace corvane::assembly
