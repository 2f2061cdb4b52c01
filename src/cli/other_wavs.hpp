// Whether a WAV file beside a show file is the one that the plant plays under that name. Only the client can compare
// them.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "show/show.hpp"

namespace corvane::cli {

/// The names of those of `file` that the running show has from another folder, where the file differs or its sender
/// cannot read it. Any other is taken for a copy, as on a second laptop, and its sender keeps the path that works.
/// `exported` and `health` are the controller's answers.
std::set<std::string> other_wavs(const show::Show& file, const std::string& exported,
                                 const std::function<std::string()>& health);

}  // namespace corvane::cli
