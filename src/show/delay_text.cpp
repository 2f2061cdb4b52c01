#include "show/delay_text.hpp"

#include <cmath>

#include "base/text.hpp"
#include "media/route.hpp"
#include "show/units.hpp"

namespace corvane::show {
namespace {

constexpr double kMetresOfAirEachSecond = 343;
constexpr double kMetresInAFoot = 0.3048;

std::optional<double> samples_in(const std::string& text) {
  if (const auto samples = whole_number<std::int64_t>(text)) return *samples;
  char* end = nullptr;
  const double length = std::strtod(text.c_str(), &end);
  const std::string_view unit = end;
  if (unit != text && (unit == "m" || unit == "ft"))
    return length * (unit == "m" ? 1 : kMetresInAFoot) / kMetresOfAirEachSecond * media::kSampleRate;
  const std::optional<Duration> span = parse_duration(text);
  return span ? std::optional(seconds(*span) * media::kSampleRate) : std::nullopt;
}

}  // namespace

Result<std::int32_t> parse_delay(const std::string& text) {
  const std::optional<double> samples = samples_in(text);
  if (!samples || std::isnan(*samples)) return fail("{} is not a delay: write {}", text, kDelayHelp);
  if (*samples < 0 || std::round(*samples) > media::kMaxDelaySamples)
    return fail("a delay is from 0 to 6 s, not {}", text);
  return static_cast<std::int32_t>(std::lround(*samples));
}

}  // namespace corvane::show
