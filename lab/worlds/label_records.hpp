// The evidence of labels: those that a version of the show has, and those that a request may change.
#pragma once

#include <vector>

#include "evidence/records.hpp"
#include "show/show.hpp"

namespace corvane::worlds {

std::vector<evidence::Labelled> labels_in(const show::Show& show, evidence::VersionId version);

/// What `apply` asks for. A file also asks for none where it takes one away, or takes its channel or output away.
std::vector<evidence::Labelled> labels_asked(const control::ApplyShow& apply, const show::Show& running);

}  // namespace corvane::worlds
