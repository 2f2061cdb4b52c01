// What a controller works from: one version of the show, with all that follows from it.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "control/plant.hpp"
#include "control/show/show_messages.hpp"

namespace corvane::control {

/// A node that sends control messages.
struct Member {
  enum class Role : std::uint8_t { device, grandmaster, controller, network_switch };

  Uid uid = 0;
  NodeId node = 0;
  Role role = Role::device;
  std::vector<std::string> names;  ///< the present one first. A box keeps the name that it was started with
  bool removed = false;
  std::vector<std::string> replaced{};  ///< the names of boxes that filled it before a spare did
  bool may_never_speak = false;         ///< a switch that is no boundary clock, or a network of somebody else's

  bool has_settings() const { return role == Role::device || role == Role::grandmaster; }
};

struct CompiledShow {
  Uid uid = 0;
  std::string name;
  Blob document;
  Plant plant;
  std::vector<Member> members;                      ///< in order of position
  std::function<NodeSettings(NodeId)> settings_of;  ///< but for the show's version and digest
  media::LatencyChange latency_change{};
  wire::Marks marks{};
  std::function<SwitchSettings(NodeId)> switch_settings_of{};  ///< but for the version
  /// It was stored in another kind of run than this controller's, such as a rehearsal. See ShowCompiler::settle.
  bool is_from_elsewhere = false;

  /// The switch of the present show that `member` is, if any. A switch that was removed and added again has a new uid
  /// in the show, and goes on speaking under its first.
  const Member* switch_behind(const Member& member) const {
    if (member.role != Member::Role::network_switch) return nullptr;
    if (!member.removed) return &member;
    for (const Member& other : members) {
      if (other.role != member.role || other.removed) continue;
      if (std::ranges::count(other.names, member.names.front()) > 0) return &other;
    }
    return nullptr;
  }

  /// Becomes `next`, but for the positions in Plant::devices.
  void follow(CompiledShow next) {
    plant.follow(std::move(next.plant));
    uid = next.uid;
    name = std::move(next.name);
    document = std::move(next.document);
    members = std::move(next.members);
    settings_of = std::move(next.settings_of);
    switch_settings_of = std::move(next.switch_settings_of);
    latency_change = next.latency_change;
    marks = next.marks;
    is_from_elsewhere = next.is_from_elsewhere;
  }
};

/// The show's model is in a later layer, so a controller is handed the means to read it.
struct ShowCompiler {
  std::function<Result<CompiledShow>(Bytes document)> compile;

  /// The version that follows `current` when `file` is applied. Everything in `current` keeps its position.
  /// If the latency changes, it does so with the version and on the stamp of `when`.
  std::function<Result<CompiledShow>(Bytes current, Bytes file, const media::LatencyChange& when)> revise;

  /// A file for revise(): `current`, with these nodes filled by the boxes that fill them in `other`.
  std::function<Result<Blob>(Bytes current, Bytes other, const std::vector<Uid>& nodes)> with_boxes{};

  /// The same for one node and the box of this name.
  std::function<Result<Blob>(Bytes current, Uid node, const std::string& box)> with_box{};

  /// The version that follows one from elsewhere: the same show, with the addresses and the latency that it has here.
  std::function<Result<CompiledShow>(Bytes current, const media::LatencyChange& when)> settle{};

  /// A file for revise(), once for each earlier build, without what that did not derive from its text.
  std::function<std::vector<Blob>(Bytes file)> as_earlier_builds_read{};

  bool is_rehearsal = false;  ///< the switches and the converters are stand-ins, which keep to their first file
};

}  // namespace corvane::control
