#include "checker/exemptions.hpp"

#include "base/assert.hpp"

namespace corvane::checker {
namespace {

void add(Report& report, Exemption exemption, Unit unit, std::uint64_t amount) {
  CORVANE_ASSERT(exemption.row().unit == unit);
  if (amount > 0) report.excused[exemption.row().name] += amount;
}

}  // namespace

Spans union_of(const Grounds& grounds) {
  Spans all;
  for (const auto& [exemption, spans] : grounds) all += spans;
  return all;
}

void excuse(Report& report, Exemption exemption, const Spans& packets) {
  add(report, exemption, Unit::packets, count(packets));
}

void excuse(Report& report, Exemption exemption, Duration time) {
  add(report, exemption, Unit::time, static_cast<std::uint64_t>(std::max(time, 0ns).count()));
}

void excuse(Report& report, Exemption exemption) { add(report, exemption, Unit::cases, 1); }

bool excuse_if(Report& report, Exemption exemption, bool applies) {
  add(report, exemption, Unit::cases, applies ? 1 : 0);
  return applies;
}

}  // namespace corvane::checker
