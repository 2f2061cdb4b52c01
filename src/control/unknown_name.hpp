// The refusal of a name that the show lacks. Receipts and the log store only its reason, so this is that text's format.
#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>
#include <string_view>

namespace corvane::control {

struct UnknownName {
  enum class Kind : std::uint8_t { device, stream };

  Kind kind = Kind::device;
  std::string name;

  std::string reason() const { return fmt::format("{}{:.64}\"", opening(kind), name); }

  /// The inverse of reason(), which may follow other words. Empty for any other reason.
  static std::optional<UnknownName> in(std::string_view reason) {
    if (!reason.ends_with('"')) return std::nullopt;
    reason.remove_suffix(1);
    const std::size_t quote = reason.find('"');
    for (const Kind kind : {Kind::device, Kind::stream}) {
      if (quote != reason.npos && reason.substr(0, quote + 1).ends_with(opening(kind)))
        return UnknownName{kind, std::string(reason.substr(quote + 1))};
    }
    return std::nullopt;
  }

 private:
  static std::string_view opening(Kind kind) {
    return kind == Kind::device ? "the show has no device named \"" : "the show has no stream named \"";
  }
};

}  // namespace corvane::control
