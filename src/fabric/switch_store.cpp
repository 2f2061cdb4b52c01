#include "fabric/switch_store.hpp"

#include <utility>

#include "control/stored.hpp"

namespace corvane::nodes {
namespace {

constexpr auto kKey = "switch-settings";

}  // namespace

void SwitchStore::offer(control::SwitchSettings settings) {
  const bool is_of_other_show = settings.show != 0 && settings_.show != 0 && settings.show != settings_.show;
  if (settings.version <= settings_.version && !is_of_other_show) return;
  if (is_of_other_show) saved_ = 0;
  settings_ = std::move(settings);
  has_news_ = is_busy_ = true;
}

const control::SwitchSettings* SwitchStore::take_news() {
  return std::exchange(has_news_, false) ? &settings_ : nullptr;
}

LocalTime SwitchStore::serve(LocalTime now) {
  while (const auto event = disk_.poll(now)) {
    if (const auto* opened = std::get_if<platform::DiskOpened>(&*event)) {
      is_open_ = true;
      const auto found = opened->contents.find(kKey);
      if (found == opened->contents.end()) continue;
      auto stored = control::from_stored<control::SwitchSettings>(found->second);
      if (!stored || (stored->show != 0 && stored->show != (settings_.show != 0 ? settings_.show : show_))) continue;
      if (asks_again_) stored->version = 0;
      saved_ = stored->version;
      if (settings_.version != 0 && stored->version <= settings_.version) continue;
      settings_ = std::move(*stored);
      has_news_ = true;
    } else {
      has_failed_ |= !is_open_;
      if (saving_) saved_ = *std::exchange(saving_, std::nullopt);
    }
  }
  if (!is_open_ && has_failed_) saved_ = settings_.version;
  if (is_open_ && !saving_ && saved_ < settings_.version) {
    saving_ = settings_.version;
    disk_.commit({{kKey, control::to_stored(settings_)}}, now);
  }
  is_busy_ = saving_ || !(is_open_ || has_failed_);
  return is_busy_ ? disk_.next_poll(now) : LocalTime::never();
}

}  // namespace corvane::nodes
