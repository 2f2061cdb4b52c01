// One value of a TOML file, converted to what its key needs or else rejected with the fix.
#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "show/file/place.hpp"
#include "show/names.hpp"
#include "show/words.hpp"

namespace corvane::show::file {

/// Addresses have 16 bits for a node or a stream.
inline constexpr std::size_t kMostNames = 65'000;

class Value : public Place {
 public:
  /// `member` says which of a block's nodes or streams is asking. Members take the values of a list in turn.
  /// Every name in a site's file has the site's `prefix`.
  Value(const toml::node& node, std::string_view key, std::string_view path, std::optional<std::size_t> member = {},
        std::string_view prefix = {});

  bool is_text() const { return single().is_string(); }
  bool is_date() const { return single().is_date_time(); }

  bool flag() const;
  std::string text() const;
  std::int64_t integer(std::int64_t least, std::int64_t most) const;
  double number(double least, double most) const;
  Duration duration(Duration least, Duration most) const;
  std::int64_t bit_rate(std::int64_t least, std::int64_t most) const;
  std::int64_t byte_size(std::int64_t least, std::int64_t most) const;

  /// A date and time, as the span since 1970 began, with no leap seconds.
  Duration date() const;

  /// One name or a list of them, with braces written out.
  std::vector<std::string> names() const;

  /// A list for each member: the same one, or from a list of lists its own. `of_one` deals out a plain list too.
  std::vector<Value> list(bool of_one) const;

  template <class T, std::size_t N>
  T choice(const Word<T> (&words)[N]) const {
    const std::string word = text();
    const auto found = std::ranges::find(words, word, &Word<T>::name);
    if (found == std::end(words)) reject("`{}` cannot be \"{}\"; {}", key_, word, suggestion(word, names_of(words)));
    return found->meaning;
  }

  // The conversion that suits a variable's type, for Table::read.
  void put(bool& into) const { into = flag(); }
  void put(std::string& into) const { into = text(); }
  void put(std::vector<std::string>& into) const { into = names(); }
  void put(double& into, double least, double most) const { into = number(least, most); }
  void put(Duration& into, Duration least, Duration most) const { into = duration(least, most); }
  template <std::integral T>
  void put(T& into, std::int64_t least, std::int64_t most) const {
    into = static_cast<T>(integer(least, most));
  }
  template <class T, std::size_t N>
  void put(T& into, const Word<T> (&words)[N]) const {
    into = choice(words);
  }
  template <class T, class... Limits>
  void put(std::optional<T>& into, const Limits&... limits) const {
    put(into.emplace(), limits...);
  }

  /// As on a command line, without quotes.
  std::string as_typed() const;

  /// "`key` must be {wanted}, not {what it is}".
  [[noreturn]] void expected(std::string_view wanted) const;

 private:
  const toml::node& single() const;

  const toml::node* node_;
  std::string_view key_;
  std::optional<std::size_t> member_;
  std::string_view prefix_;
};

}  // namespace corvane::show::file
