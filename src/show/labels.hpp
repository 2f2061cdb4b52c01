// Labels of channels and outputs: what one may hold, how they are searched, and how they outlast an edit of the file.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/result.hpp"
#include "control/request.hpp"
#include "show/show.hpp"

namespace corvane::show {

inline constexpr std::size_t kLongestLabel = 255;  ///< in bytes of UTF-8

/// `text` without the spaces at its ends, if it is one line of UTF-8 that cannot reorder the text around it.
Result<std::string> checked_label(std::string_view text);

/// Without case, accents or compatibility forms, for comparing. Text that is not UTF-8 stays as it is.
std::string folded(std::string_view text);

/// Whether `text` has `folded_part` in it, once it is folded too.
bool mentions(std::string_view text, std::string_view folded_part);

/// Empty if it has none.
const std::string& label_at(const Labels& labels, std::size_t index);

/// Keeps at most `count`, and drops the empty ones at the end.
void trim(std::vector<std::string>& labels, std::size_t count);

/// What the `count` channels or outputs of one thing are called once `file` is applied. The crew's labels stay, but
/// where the file has a new one.
Labels merged(const Labels& running, const Labels& file, std::size_t count);

/// `label` with its text checked, and with `of` saying which it is. Fails if the show has no such thing, or both.
Result<control::Label> resolved(const Show& show, control::Label label);

/// The running show with those labels, as a file to be applied.
Result<Show> with_labels(const Show& running, std::span<const control::Label> labels);

}  // namespace corvane::show
