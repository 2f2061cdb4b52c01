// The part of the intake that reads a restore's scenes.
#include <algorithm>

#include "control/leader/intake.hpp"

namespace corvane::control {
namespace {

/// Other requests wait for about 10 ms meanwhile.
constexpr std::size_t kRoutesAtOnce = 2000;
constexpr std::size_t kMostReadings = 4;

tl::unexpected<Rejection> incomplete() {
  return tl::unexpected(
      Rejection{Refusal::invalid, "a restore must give the routes of each scene, and patch its receivers"});
}

void move_sources(proto::Op& from, proto::Op& to) {
  for (mapped::Source& source : *from.mutable_sources()) {
    const auto is_it = [&](const mapped::Source& it) { return it.stream().id() == source.stream().id(); };
    if (std::ranges::none_of(to.sources(), is_it)) *to.add_sources() = std::move(source);
  }
}

}  // namespace

Checked<> Intake::read_scene(const SaveScene& scene, Reading& reading) const {
  Checked<Parts> saves = shares_of(scene, /*restores=*/true);
  if (!saves) return tl::unexpected(saves.error());
  if (!scene.routes && !saves->empty()) return incomplete();
  for (auto& [uid, save] : *saves) {
    proto::Op& part = reading.parts[uid];
    move_sources(save, part);
    *part.mutable_patch()->add_scenes() = std::move(*save.mutable_save());
  }
  ++reading.scenes;
  return {};
}

bool Intake::read_ahead(const Patch& patch) {
  if (!patch.restores || patch.purpose.empty()) return true;
  const auto size_of = [](const SaveScene& it) { return it.receivers.size() + (it.routes ? it.routes->size() : 0); };
  std::size_t total = 0;
  for (const SaveScene& scene : patch.scenes) total += size_of(scene);
  if (total <= kRoutesAtOnce) return true;

  if (readings_.size() == kMostReadings && !readings_.contains(patch.purpose)) readings_.erase(readings_.begin());
  Reading& reading = readings_[patch.purpose];
  for (std::size_t routes = 0; reading.scenes < patch.scenes.size();
       routes += size_of(patch.scenes[reading.scenes - 1])) {
    if (routes >= kRoutesAtOnce) return false;
    if (!read_scene(patch.scenes[reading.scenes], reading)) break;
  }
  return true;
}

/// Makes a restore of the `parts` of its patch.
Checked<Parts> Intake::with_scenes(const Patch& patch, Parts parts) const {
  auto begun = readings_.extract(patch.purpose);
  Reading reading = begun ? std::move(begun.mapped()) : Reading{};
  while (reading.scenes < patch.scenes.size()) {
    if (const Checked<> read = read_scene(patch.scenes[reading.scenes], reading); !read)
      return tl::unexpected(read.error());
  }
  for (auto& [uid, op] : parts) op.mutable_patch()->set_restores(true);
  for (auto& [uid, scenes] : reading.parts) {
    const auto part = parts.find(uid);
    if (part == parts.end()) return incomplete();
    move_sources(scenes, part->second);
    part->second.mutable_patch()->mutable_scenes()->Swap(scenes.mutable_patch()->mutable_scenes());
  }
  return parts;
}

}  // namespace corvane::control
