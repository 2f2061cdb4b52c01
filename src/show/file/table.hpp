// A TOML table that remembers which keys were asked for, so that any other key is a mistake.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "show/file/value.hpp"

namespace corvane::show::file {

/// Keys are kept as views, so pass literals.
class Table : public Place {
 public:
  Table(const toml::table& table, std::string_view path, std::string_view prefix = {});

  std::optional<Value> find(std::string_view key);
  Value need(std::string_view key);

  /// Leaves `into` alone when the key is absent. Numbers and times take their least and most, and choices their words:
  ///   table.read("wander_ppb", oscillator.wander_ppb, 0, 1000);
  template <class T, class... Limits>
  void read(std::string_view key, T& into, const Limits&... limits) {
    if (const auto value = find(key)) value->put(into, limits...);
  }

  /// Reads and finishes [key], if it is there.
  void within(std::string_view key, const std::function<void(Table&)>& reader);

  /// Every [[key]]. The caller finishes each.
  std::vector<Table> blocks(std::string_view key);

  /// From now on, a list gives the value of this member of the block.
  void speak_for(std::size_t member) { member_ = member; }

  /// As on a command line: the value of `verb`, then key=value for the rest, less those in `omitted`.
  std::string as_typed(std::string_view verb, const std::vector<std::string_view>& omitted) const;

  /// Rejects any key that nobody asked for.
  void finish() const;

 private:
  const toml::node* ask(std::string_view key);
  bool was_asked(std::string_view key) const;
  [[noreturn]] void reject_unknown(const toml::key& key) const;

  const toml::table* table_;
  std::vector<std::string_view> asked_;
  std::optional<std::size_t> member_;
  std::string_view prefix_;  ///< of a site
};

}  // namespace corvane::show::file
