// The lines of a tokens file: ROLE NAME TOKEN, and for a guest zone=ZONE,ZONE after an operator's.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "api/access.hpp"

namespace corvane::api {

struct TokenLine {
  std::string text;
  std::vector<Access::Digest> words{};  ///< before any comment
  std::optional<Access::Holder> holder{};
  std::string mistake{};

  /// Whether it has a mistake that may hide a lesser role or a limit.
  bool may_demote = false;
};

std::vector<TokenLine> token_lines(const std::string& text);

}  // namespace corvane::api
