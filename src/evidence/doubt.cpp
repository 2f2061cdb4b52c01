#include "evidence/doubt.hpp"

#include <algorithm>

#include "base/overloaded.hpp"

namespace corvane::evidence {
namespace {

constexpr Duration kUnbounded = 1h;

/// For what was held up to drain.
constexpr Duration kAftermath = 2s;

}  // namespace

Duration longest_delay(const show::Impairment& impairment) {
  return std::visit(Overloaded{[](const show::Delay& delay) { return std::max(delay.from, delay.to); },
                               [](const show::Jitter& jitter) { return jitter.most; }, [](const auto&) { return 0ns; }},
                    impairment);
}

Duration Doubt::holdup_of(const show::LinkFault& fault) {
  if (!fault.traffic.has(wire::Traffic::audio) && !fault.traffic.has(wire::Traffic::video)) return {};
  if (const auto* replay = std::get_if<show::Replay>(&fault.impairment)) return replay->after;
  const bool floods_media =
      std::holds_alternative<show::Flood>(fault.impairment) && fault.traffic != show::TrafficSet{};
  return floods_media ? kUnbounded : longest_delay(fault.impairment);
}

void Doubt::write(const Record& record) {
  std::visit(Overloaded{[&](const LinkFaultBegan& began) { holdups_[began.id] = holdup_of(began.fault); },
                        [&](const NodeFaultBegan& began) {
                          if (std::holds_alternative<show::Freeze>(began.fault)) holdups_[began.id] = kUnbounded;
                        },
                        [&](const FaultEnded& ended) { holdups_.erase(ended.id); }, [](const auto&) {}},
             record.fact);
  Duration most{};
  for (const auto& [id, holdup] : holdups_) most += holdup;
  if (most > kPromisedSkew) {
    until_ = TrueTime::never().ns;
  } else if (active_) {
    until_ = (record.at + kAftermath).ns;
  }
  active_ = most > kPromisedSkew;
  next_.write(record);
}

}  // namespace corvane::evidence
