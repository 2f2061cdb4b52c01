// Texts that the controller's store keeps for its clients, such as an NMOS activation that can still be cancelled.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/key_value.hpp"
#include "control/stored.hpp"

namespace corvane::control {

class Memos {
 public:
  static constexpr std::string_view kPrefix = "memo/";

  /// False if the record is damaged.
  bool load(std::string_view key, Bytes stored) {
    const auto text = from_stored<std::string>(stored);
    if (text) texts_[std::string(key.substr(kPrefix.size()))] = *text;
    return text.has_value();
  }

  void keep(const std::string& name, std::optional<std::string> text) {
    texts_.erase(name);
    if (text) texts_[name] = std::move(*text);
    unsaved_.insert(name);
  }

  const std::map<std::string, std::string>& all() const { return texts_; }
  bool is_saved(const std::string& name) const { return !unsaved_.contains(name) && !saving_.contains(name); }

  bool has_unsaved() const { return !unsaved_.empty() || !saving_.empty(); }

  /// Adds what has changed since the last end_save().
  void begin_save(Transaction& transaction) {
    saving_.merge(unsaved_);
    unsaved_.clear();
    for (const std::string& name : saving_) {
      const auto text = texts_.find(name);
      transaction[std::string(kPrefix) + name] =
          text == texts_.end() ? std::nullopt : std::optional(to_stored(text->second));
    }
  }
  void end_save() { saving_.clear(); }

 private:
  std::map<std::string, std::string> texts_;
  std::set<std::string> unsaved_;
  std::set<std::string> saving_;
};

}  // namespace corvane::control
