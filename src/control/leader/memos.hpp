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
  /// Of the names of scheduled activations.
  static constexpr char kScheduled[] = "nmos/";
  /// Of the names of what NMOS clients have staged, switched off or been told.
  static constexpr char kNmosNotes[] = "nmos-notes/";

  /// Returns how many records were damaged.
  std::size_t load(const Contents& store) {
    std::size_t damaged = 0;
    for (auto each = store.lower_bound(std::string(kPrefix)); each != store.end() && each->first.starts_with(kPrefix);
         ++each) {
      const auto text = from_stored<std::string>(each->second);
      if (text) texts_[each->first.substr(kPrefix.size())] = *text;
      if (text) inherited_.insert(each->first.substr(kPrefix.size()));
      damaged += text ? 0 : 1;
    }
    return damaged;
  }

  void keep(const std::string& name, std::optional<std::string> text) {
    texts_.erase(name);
    inherited_.erase(name);
    if (text) texts_[name] = std::move(*text);
    unsaved_.insert(name);
  }

  /// For a store that is old: a leader that it knows nothing of may have cancelled them.
  void drop_inherited_schedules() {
    for (const std::string& name : std::set(inherited_)) {
      if (name.starts_with(kScheduled) || name.starts_with(kNmosNotes)) keep(name, std::nullopt);
    }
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
  std::set<std::string> inherited_;
  std::set<std::string> unsaved_;
  std::set<std::string> saving_;
};

}  // namespace corvane::control
