// Sets of half-open ranges, which serve for stretches of true time, for samples and for packets alike.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <map>
#include <vector>

#include "evidence/true_time.hpp"

namespace corvane::checker {

using Span = boost::icl::right_open_interval<std::int64_t>;
using Spans = boost::icl::interval_set<std::int64_t, std::less, Span>;

/// Beyond any time, sample or packet, with room to add to it.
inline constexpr std::int64_t kForever = TrueTime::never().ns;

inline Span between(TrueTime from, TrueTime until) { return {from.ns, until.ns}; }
inline TrueTime start_of(Span span) { return {span.lower()}; }
inline TrueTime end_of(Span span) { return {span.upper()}; }

inline std::uint64_t count(const Spans& spans) { return static_cast<std::uint64_t>(boost::icl::length(spans)); }
inline void forget_before(Spans& spans, std::int64_t limit) { spans -= Span{-kForever, limit}; }

/// Each range through `change`, which returns a range.
Spans mapped(const Spans& spans, auto change) {
  Spans result;
  for (const Span span : spans) result += change(span);
  return result;
}

/// Each value with its time, which lasts until the next.
template <class T>
std::vector<std::pair<Span, T>> spans_of(const std::map<TrueTime, T>& changes) {
  std::vector<std::pair<Span, T>> spans;
  for (const auto& [from, value] : changes) {
    if (!spans.empty()) spans.back().first = between(start_of(spans.back().first), from);
    spans.emplace_back(between(from, TrueTime::never()), value);
  }
  return spans;
}

inline Spans prolonged(const Spans& times, Duration by) {
  return mapped(times, [&](Span span) { return between(start_of(span), end_of(span) + by); });
}

/// The end of the first stretch of `length`, from `from` on, that is free of `obstacles`.
inline TrueTime first_clear(const Spans& obstacles, TrueTime from, Duration length) {
  for (auto next = obstacles.lower_bound({from.ns, from.ns + 1}); next != obstacles.end(); ++next) {
    if (start_of(*next) >= from + length) break;
    from = end_of(*next);
  }
  return from + length;
}

/// The start of the last stretch of `length`, up to `until`, that is free of `obstacles`.
inline TrueTime last_clear(const Spans& obstacles, TrueTime until, Duration length) {
  for (auto next = obstacles.upper_bound({until.ns - 1, until.ns}); next != obstacles.begin();) {
    if (end_of(*--next) <= until - length) break;
    until = start_of(*next);
  }
  return until - length;
}

}  // namespace corvane::checker
