// Limits the wrong tokens that one source may try, and never stops a token that this source has used before.
#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <set>

#include "api/access.hpp"

namespace corvane::api {

class GuessLimit {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr int kGuessesPerMinute = 10;
  static constexpr std::size_t kMostSources = 4096;

  /// False if the source is not to learn whether this token is right.
  bool admit(const http::Source& source, const Access::Digest& token, bool is_right, Clock::time_point now);

 private:
  struct Record {
    std::set<Access::Digest> right;
    std::deque<Access::Digest> wrong;  ///< the latest. A client that repeats a revoked token is not guessing
    Clock::time_point forgiven_at;
  };

  std::map<std::pair<std::string, std::optional<uid_t>>, Record> records_;
};

}  // namespace corvane::api
