#include "control/table/output_state.hpp"

#include <algorithm>

namespace corvane::control {

OutputState::OutputState(const proto::Output& stored)
    : stream_(stored.stream()),
      backup_(stored.backup()),
      channel_(stored.channel()),
      backup_channel_(stored.backup_channel()),
      delay_(stored.delay()),
      patched_by_(stored.patched_by()),
      delayed_by_(stored.delayed_by()),
      unmuted_by_(stored.unmuted_by()),
      continues_(stored.continues()),
      on_backup_(stored.on_backup()) {
  for (int each = 0; each < std::min<int>(stored.settings_size(), kKeptSettings); ++each)
    settings_[static_cast<Setting>(each)] = static_cast<std::int16_t>(stored.settings(each));
}

void OutputState::write_to(proto::Output& stored) const {
  stored.set_stream(stream_);
  stored.set_backup(backup_);
  stored.set_channel(channel_);
  stored.set_backup_channel(backup_channel_);
  stored.set_delay(delay_);
  stored.set_patched_by(patched_by_);
  stored.set_delayed_by(delayed_by_);
  stored.set_unmuted_by(unmuted_by_);
  stored.set_continues(continues_);
  stored.set_on_backup(on_backup_);
  const auto& values = settings_.values;
  const auto last = std::find_if(values.rbegin(), values.rend(), [](std::int16_t value) { return value != 0; });
  stored.mutable_settings()->Assign(values.begin(), last.base());
}

}  // namespace corvane::control
