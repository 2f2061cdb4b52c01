#include "api/guess_limit.hpp"

#include <algorithm>

#include "base/time.hpp"

namespace corvane::api {

bool GuessLimit::admit(const http::Source& source, const Access::Digest& token, bool is_right, Clock::time_point now) {
  const std::pair key{source.address, source.user};
  if (records_.size() >= kMostSources && !records_.contains(key))
    records_.erase(std::ranges::min_element(records_, {}, [](const auto& each) { return each.second.forgiven_at; }));
  Record& record = records_[key];
  if (record.right.contains(token) || std::ranges::count(record.wrong, token) > 0) return true;
  const Clock::time_point forgiven_at = std::max(record.forgiven_at, now) + 60s / kGuessesPerMinute;
  if (forgiven_at > now + 60s) return false;
  if (is_right) {
    record.right.insert(token);
    return true;
  }
  record.forgiven_at = forgiven_at;
  record.wrong.push_back(token);
  if (record.wrong.size() > kGuessesPerMinute) record.wrong.pop_front();
  return true;
}

}  // namespace corvane::api
