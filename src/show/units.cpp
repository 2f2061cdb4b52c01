#include "show/units.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <span>

namespace corvane::show {
namespace {

struct Unit {
  std::string_view name;
  std::int64_t size;
};

// From the largest down.
constexpr Unit kTimeUnits[] = {
    {"h", 3'600'000'000'000}, {"m", 60'000'000'000}, {"min", 60'000'000'000}, {"s", 1'000'000'000},
    {"ms", 1'000'000},        {"us", 1'000},         {"µs", 1'000},           {"ns", 1}};
constexpr Unit kRateUnits[] = {{"G", 1'000'000'000}, {"M", 1'000'000}, {"k", 1'000}, {"bit/s", 1}};
constexpr Unit kSizeUnits[] = {{"MiB", 1 << 20}, {"KiB", 1 << 10}, {"B", 1}};

/// Adds up terms, each a number and a unit. A long double holds every 64-bit count exactly.
std::optional<std::int64_t> parse(std::string_view text, std::span<const Unit> units) {
  const bool negative = text.starts_with('-');
  text.remove_prefix(negative ? 1 : 0);
  long double total = 0;
  do {
    long double number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
    if (error != std::errc{} || !(number >= 0)) return std::nullopt;
    text = {end, text.end()};
    text.remove_prefix(text.starts_with(' ') ? 1 : 0);
    const std::string_view name = text.substr(0, text.find_first_of("0123456789"));
    const auto unit = std::ranges::find(units, name, &Unit::name);
    if (unit == units.end()) return std::nullopt;
    total += number * unit->size;
    text.remove_prefix(name.size());
  } while (!text.empty());
  if (total > 9e18L) return std::nullopt;
  return std::llround(negative ? -total : total);
}

/// In the largest unit that leaves a whole number, or at most three decimals where units go by thousands.
std::string format(std::int64_t count, std::span<const Unit> units) {
  const auto unit = std::ranges::find_if(units, [&](const Unit& each) {
    const bool decimal = each.size % 1000 == 0 && each.size <= 1'000'000'000;
    return count % each.size == 0 || (decimal && std::abs(count) > each.size && count % (each.size / 1000) == 0);
  });
  if (count % unit->size == 0) return fmt::format("{}{}", count / unit->size, unit->name);
  const auto thousandths = count / (unit->size / 1000);
  return fmt::format("{}{}", static_cast<double>(thousandths) / 1000, unit->name);
}

}  // namespace

std::optional<Duration> parse_duration(std::string_view text) {
  const auto ns = parse(text, kTimeUnits);
  return ns ? std::optional(Duration{*ns}) : std::nullopt;
}

std::optional<std::int64_t> parse_bit_rate(std::string_view text) { return parse(text, kRateUnits); }
std::optional<std::int64_t> parse_byte_size(std::string_view text) { return parse(text, kSizeUnits); }

std::string format_duration(Duration span) { return span == 0s ? "0s" : format(span.count(), kTimeUnits); }
std::string format_bit_rate(std::int64_t bits_per_second) { return format(bits_per_second, kRateUnits); }
std::string format_byte_size(std::int64_t bytes) { return format(bytes, kSizeUnits); }

}  // namespace corvane::show
