#include "evidence/line.hpp"

#include <algorithm>
#include <charconv>
#include <concepts>
#include <type_traits>

#include "base/overloaded.hpp"
#include "control/validate.hpp"
#include "evidence/forms.hpp"

namespace corvane::evidence {
namespace {

template <class T>
concept Number = std::is_arithmetic_v<T> && !std::same_as<T, bool>;

template <class T>
concept Enumeration = std::is_enum_v<T>;

template <class T>
concept HasForm = requires(T value) {
  form(value);
};

constexpr std::string_view kNothing = "-";

/// Leaves a space after each field.
class Printer {
 public:
  explicit Printer(std::string& text) : text_(text) {}

  void put(Number auto value) {
    char digits[32];
    word({digits, std::to_chars(std::begin(digits), std::end(digits), value).ptr});
  }
  void put(bool value) { word(value ? "1" : "0"); }
  void put(Duration value) { put(value.count()); }

  void put(Enumeration auto value) {
    const auto index = static_cast<std::size_t>(value);
    index < words(value).size() ? word(words(value)[index]) : put(index);
  }

  template <class T>
  void put(std::optional<T>& value) {
    value ? put(*value) : word(kNothing);
  }

  template <class... Kinds>
  void put(std::variant<Kinds...>& value) {
    std::visit([this](auto& kind) { this->put(kind); }, value);
  }

  void put(HasForm auto& value) {
    const auto shape = form(value);
    if (!shape.word.empty()) word(shape.word);
    std::apply([&](auto&... fields) { (put(fields), ...); }, shape.fields);
  }

  /// These two fields end a line, and are left out when both are zero.
  void put(const media::Displacement& value) {
    if (value == media::Displacement{}) return;
    put(value.packets);
    put(value.lag);
  }

  /// So does this one, when it is zero.
  void put(const control::OutputsGivenWay& value) {
    if (value.empty()) return;
    put(value.sources);
    put(value.delays);
  }

 private:
  void word(std::string_view text) {
    text_ += text;
    text_ += ' ';
  }

  std::string& text_;
};

/// Each get() takes its field from the front of the line, or returns false.
class Parser {
 public:
  explicit Parser(std::string_view line) : rest_(line) {}

  bool done() const { return rest_.empty(); }

  bool get(Number auto& value) {
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), value);
    return error == std::errc{} && skip(static_cast<std::size_t>(end - rest_.begin()));
  }
  bool get(bool& value) { return (value = take("1")) || take("0"); }
  bool get(Duration& value) { return get_as<Duration::rep>(value) && control::makes_sense(value); }
  bool get(media::Displacement& value) { return done() || (get(value.packets) && get(value.lag)); }
  /// Older evidence has one word for both.
  bool get(control::OutputsGivenWay& value) {
    if (!done() && !get(value.sources)) return false;
    value.delays = value.sources;
    return done() || get(value.delays);
  }

  template <Enumeration T>
  bool get(T& value) {
    const auto all = words(value);
    const auto found = std::ranges::find_if(all, [this](std::string_view word) { return take(word); });
    value = static_cast<T>(found - all.begin());
    return found != all.end() || get_as<std::underlying_type_t<T>>(value);
  }

  template <class T>
  bool get(std::optional<T>& value) {
    return take(kNothing) || get(value.emplace());
  }

  template <class... Kinds>
  bool get(std::variant<Kinds...>& value) {
    return (get_kind<Kinds>(value) || ...);
  }

  bool get(HasForm auto& value) {
    const auto shape = form(value);
    return (shape.word.empty() || take(shape.word)) &&
           std::apply([&](auto&... fields) { return (get(fields) && ...); }, shape.fields);
  }

 private:
  template <class Written, class T>
  bool get_as(T& value) {
    Written written{};
    if (!get(written)) return false;
    value = T{written};
    return true;
  }

  template <class Kind>
  bool get_kind(auto& variant) {
    const std::string_view before = rest_;
    Kind kind{};
    if (get(kind)) {
      variant = kind;
      return true;
    }
    rest_ = before;
    return false;
  }

  bool take(std::string_view word) { return rest_.starts_with(word) && skip(word.size()); }

  /// False, and skips nothing, unless a field ends there.
  bool skip(std::size_t length) {
    if (length < rest_.size() && rest_[length] != ' ') return false;
    rest_.remove_prefix(std::min(length + 1, rest_.size()));
    return true;
  }

  std::string_view rest_;
};

bool is_possible(const media::Displacement& displacement) {
  constexpr std::int64_t kMostPackets = std::int64_t{1} << 52;
  return displacement.packets > -kMostPackets && displacement.packets < kMostPackets && abs(displacement.lag) < 1h;
}

/// Whether its times are small enough for the checker to reckon with.
bool is_possible(const Record& record) {
  using control::makes_sense;
  const auto possible = Overloaded{
      [](const ClockReading& it) { return makes_sense(it.reading); },
      [](const SampleClockReading& it) { return makes_sense(it.count); },
      [](const Renumbered& it) { return makes_sense(it.from) && makes_sense(it.to); },
      [](const RouteRenumbered& it) { return makes_sense(it.from) && makes_sense(it.to); },
      [](const Played& it) { return makes_sense(it.stamp) && makes_sense(it.fire) && is_possible(it.displacement); },
      [](const Shown& it) { return makes_sense(it.stamp) && makes_sense(it.fire) && is_possible(it.displacement); },
      [](const RouteStarted& it) { return makes_sense(it.from); },
      [](const RouteStopped& it) { return makes_sense(it.from); },
      [](const control::TableChange& it) { return makes_sense(media::SampleTime{it.cue.value_or(0)}); },
      [](const media::Gap& it) { return makes_sense(it); },
      [](const auto&) { return true; },
  };
  return makes_sense(Duration{record.at.ns}) && std::visit(possible, record.fact);
}

}  // namespace

void append_line(std::string& text, Record record) {
  Printer printer(text);
  printer.put(record.at.ns);
  printer.put(record.fact);
  text.back() = '\n';
}

std::optional<Record> parse_line(std::string_view line) {
  Parser parser(line);
  Record record;
  if (parser.get(record.at.ns) && parser.get(record.fact) && parser.done() && is_possible(record)) return record;
  return std::nullopt;
}

}  // namespace corvane::evidence
