#include "control/leader/mute_bypass.hpp"

#include <algorithm>

#include "control/leader/leaderless_mutes.hpp"
#include "control/leader/outcomes.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {

void MuteBypass::run(const Plant& plant, const Mirrors& mirrors, const Outcomes& outcomes,
                     const std::function<void()>& work) {
  if (!runner_ || plant_ != nullptr) return work();
  heard_.clear();
  for (const Plant::Device& device : plant.devices) {
    const auto mirror = device.removed ? mirrors.end() : mirrors.find(device.uid);
    if (mirror == mirrors.end()) continue;
    if (const std::optional<Status>& status = mirror->second.link().status()) heard_.emplace_back(&device, &*status);
  }
  ticket_ = outcomes.ticket();
  accepted_ = outcomes.log().sorted_keys();
  refused_ = outcomes.refusals().sorted_keys();
  plant_ = &plant;
  runner_(work);
  plant_ = nullptr;
}

std::size_t MuteBypass::send(const Request& request, std::optional<ShowVersion> up_to) {
  const bool is_stale = request.ticket.value_or(0) != 0 && request.ticket != ticket_;
  if (plant_ == nullptr || is_stale || !is_of_mutes(request) ||
      !std::ranges::all_of(std::get<Patch>(request.action).settings, &OutputEdit::value))
    return 0;
  const RequestKey key = key_of(request.id);
  if (std::ranges::binary_search(accepted_, key) || std::ranges::binary_search(refused_, key)) return 0;
  const std::uint64_t digest = digest_of_request(request);
  std::size_t sent = 0;
  const MuteParts parts = parts_of_mutes(request, *plant_, up_to);
  for (const auto& [device, status] : heard_) {
    if (!parts.contains(device) || (up_to && status->show.version > *up_to)) continue;
    proto::EarlyMutes early;
    early.set_device(status->device);
    early.set_status(status->sequence);
    proto::EarlyMutes::Mute& mute = *early.add_mutes();
    mute.set_request(key);
    mute.set_digest(digest);
    for (const OutputEdit* edit : parts.at(device)) {
      if (std::ranges::count(mute.leaderless_names(), edit->receiver) == 0) mute.add_leaderless_names(edit->receiver);
      for (const Span span : spans_set_by(*edit, device->outputs, device->displays)) {
        proto::OutputRange& range = *mute.add_outputs();
        range.set_first(span.first);
        range.set_count(span.count);
      }
    }
    sender_.send(device->uid, early);
    ++sent;
  }
  return sent;
}

}  // namespace corvane::control
