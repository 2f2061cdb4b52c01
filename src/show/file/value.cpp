#include "show/file/value.hpp"

#include <sstream>

#include "show/file/limits.hpp"
#include "show/units.hpp"

namespace corvane::show::file {

Value::Value(const toml::node& node, std::string_view key, std::string_view path, std::optional<std::size_t> member,
             std::string_view prefix)
    : Place{path, node.source().begin.line}, node_(&node), key_(key), member_(member), prefix_(prefix) {}

const toml::node& Value::single() const {
  const toml::array* list = node_->as_array();
  return member_ && list && !list->empty() ? (*list)[*member_ % list->size()] : *node_;
}

void Value::expected(std::string_view wanted) const {
  if (single().is_table()) reject("`{}` must be {}, not a table", key_, wanted);
  if (single().is_array()) reject("`{}` must be {}, not this list", key_, wanted);
  if (is_text()) reject("`{}` must be {}, not \"{}\"", key_, wanted, text());
  reject("`{}` must be {}, not {}", key_, wanted, as_typed());
}

std::string Value::as_typed() const {
  if (is_text()) return text();
  if (const auto real = single().value_exact<double>()) return fmt::format("{:#}", *real);
  if (const toml::array* list = single().as_array()) {
    std::vector<std::string> each;
    for (const toml::node& node : *list) each.push_back(Value(node, key_, file).as_typed());
    return fmt::format("{{{}}}", fmt::join(each, ","));
  }
  std::ostringstream written;
  written << toml::node_view(single());
  return written.str();
}

bool Value::flag() const {
  if (!single().is_boolean()) expected("true or false");
  return single().ref<bool>();
}

std::string Value::text() const {
  if (!is_text()) expected("text in quotes");
  const auto& text = single().ref<std::string>();
  if (text.size() > kMostTextBytes) reject("`{}` is too long; a text holds {} bytes at most", key_, kMostTextBytes);
  WorkLimit::count(text.size() * WorkLimit::kStepsPerByte, *this);
  return text;
}

std::int64_t Value::integer(std::int64_t least, std::int64_t most) const {
  const auto found = single().value_exact<std::int64_t>();
  if (!found || *found < least || *found > most) expected(fmt::format("a whole number from {} to {}", least, most));
  return *found;
}

double Value::number(double least, double most) const {
  const auto found = single().value<double>();
  if (!found || !(*found >= least && *found <= most)) expected(fmt::format("a number from {} to {}", least, most));
  return *found;
}

Duration Value::duration(Duration least, Duration most) const {
  const auto found = is_text() ? parse_duration(text()) : std::nullopt;
  if (!found) expected("a time with its unit (h, m, s, ms, us or ns), such as \"2.5ms\"");
  if (*found < least || *found > most) {
    expected(fmt::format("from {} to {}", format_duration(least), format_duration(most)));
  }
  return *found;
}

std::int64_t Value::bit_rate(std::int64_t least, std::int64_t most) const {
  const auto found = is_text() ? parse_bit_rate(text()) : single().value_exact<std::int64_t>();
  if (!found || *found < least || *found > most) {
    expected(fmt::format("a line rate from \"{}\" to \"{}\"", format_bit_rate(least), format_bit_rate(most)));
  }
  return *found;
}

std::int64_t Value::byte_size(std::int64_t least, std::int64_t most) const {
  const auto found = is_text() ? parse_byte_size(text()) : single().value_exact<std::int64_t>();
  if (!found || *found < least || *found > most) {
    expected(fmt::format("a size from \"{}\" to \"{}\"", format_byte_size(least), format_byte_size(most)));
  }
  return *found;
}

Duration Value::date() const {
  using namespace std::chrono;
  const auto found = single().value_exact<toml::date_time>();
  // Media time is good until 2067 (media/sample_time.hpp).
  if (!found || found->date.year < 1971 || found->date.year > 2065) {
    expected("a date and time from 1971 to 2065, such as 2027-07-16T19:30:00Z, without quotes");
  }
  const auto [date, time, offset] = *found;
  const sys_days midnight = year{date.year} / date.month / date.day;
  return midnight.time_since_epoch() + hours{time.hour} + minutes{time.minute - (offset ? offset->minutes : 0)} +
         time.second * 1s + Duration{time.nanosecond};
}

std::vector<Value> Value::list(bool of_one) const {
  const toml::node& own = of_one || single().is_array() ? single() : *node_;
  if (!own.is_array()) return {Value(own, key_, file)};
  WorkLimit::count(own.as_array()->size() * WorkLimit::kStepsPerName, *this);
  std::vector<Value> values;
  for (const toml::node& each : *own.as_array()) values.emplace_back(each, key_, file);
  return values;
}

std::vector<std::string> Value::names() const {
  std::vector<std::string> all;
  const auto add = [&](const Value& each) {
    const auto more = expand_braces(each.text(), kMostNames - all.size());
    if (!more || all.size() == kMostNames) {
      each.expected(fmt::format("at most {} names, with braces like {{1..12}} or {{left,right}}", kMostNames));
    }
    for (const std::string& name : *more) {
      if (name.size() > kMostTitleBytes) each.expected(fmt::format("names of {} bytes at most", kMostTitleBytes));
      WorkLimit::count(WorkLimit::kStepsPerName + name.size() * WorkLimit::kStepsPerByte, each);
      all.push_back(std::string(prefix_) + name);
    }
  };
  if (const toml::array* list = node_->as_array()) {
    for (const toml::node& each : *list) add(Value(each, key_, file));
  } else {
    add(*this);
  }
  if (all.empty()) expected("at least one name");
  return all;
}

}  // namespace corvane::show::file
