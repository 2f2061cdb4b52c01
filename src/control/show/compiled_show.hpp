// What a controller works from: one version of the show, with all that follows from it.
#pragma once

#include <algorithm>
#include <functional>
#include <set>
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
  std::string name;
  std::vector<std::string> boxes;  ///< of the boxes that may fill it, the likeliest first. No two nodes share one
  bool removed = false;
  std::vector<std::string> former_names{};  ///< its own, and those of the boxes that have filled it
  bool is_keeper = false;
  bool may_never_speak = false;        ///< a switch that is no boundary clock, or a network of somebody else's
  bool differs_from_its_file = false;  ///< a switch whose stored settings have a default that has since changed
  timing::SwitchKind ptp = timing::SwitchKind::boundary;

  bool has_settings() const { return role == Role::device || role == Role::grandmaster; }
};

/// A feed from another clock.
struct ResampledFeed {
  std::string key;
  Uid device = 0;
  PerLeg<wire::Ipv4> named;  ///< its sender, where the show or the SDP gives that
  std::string source{};      ///< where it comes from. Unlike `key`, that outlasts a reset
};

/// A link of the present show, for the switches at its ends.
struct Cable {
  Leg network = Leg::red;
  NodeId upper = 0;
  Uid lower = 0;
  std::string lower_name;
  bool is_of_host = false;  ///< and not of a switch or a wall socket
  std::vector<Uid> names;   ///< all that a switch may know it by
  SwitchLine line;
};

struct CompiledShow;

/// All that changes in a CompiledShow when its sample is moved.
struct Postponed {
  Blob document;
  std::shared_ptr<const show::Show> model;
  media::LatencyChange latency_change;
  std::function<NodeSettings(NodeId)> settings_of;
};

/// The sample on which the boxes are to act on a version. See VersionTimer.
struct NamedSample {
  media::SampleTime sample;
  /// `running` must have its model.
  std::function<Postponed(const CompiledShow& running, media::SampleTime from, media::SampleTime to)> postpone;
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
  /// But for the version and the lines. A machine's own switch is no node.
  std::function<SwitchSettings(std::optional<NodeId>)> switch_settings_of{};
  std::function<std::vector<Cable>()> cables{};
  std::vector<ResampledFeed> feeds{};
  /// It was stored in another kind of run than this controller's, such as a rehearsal. See ShowCompiler::settle.
  bool is_from_elsewhere = false;
  bool reuses_a_name = false;  ///< the apply that made it gave a name to another thing than had it before
  std::shared_ptr<const show::Show> model{};  ///< only if it was read from `document`
  std::optional<NamedSample> named_sample{};  ///< only from ShowCompiler::revise and reset

  /// The switch of the present show that `member` is, if any. A switch that was removed and added again has a new uid
  /// in the show, and goes on speaking under its first.
  const Member* switch_behind(const Member& member) const {
    if (member.role != Member::Role::network_switch) return nullptr;
    if (!member.removed) return &member;
    for (const Member& other : members) {
      if (other.role != member.role || other.removed) continue;
      if (other.name == member.name || std::ranges::count(other.former_names, member.name) > 0) return &other;
    }
    return nullptr;
  }

  /// Becomes `next`, but for the positions in Plant::devices.
  void follow(CompiledShow next) {
    plant.follow(std::move(next.plant));
    next.plant = std::move(plant);
    *this = std::move(next);
  }

  void follow(Postponed next) {
    document = std::move(next.document);
    model = std::move(next.model);
    latency_change = next.latency_change;
    settings_of = std::move(next.settings_of);
  }
};

/// What a new version owes to the moment of its making.
struct Revision {
  ShowVersion number = 0;
  ShowTime latency_from{};  ///< the first stamp of a new latency
  std::uint64_t random = 0;
  std::set<std::string> boxes_in_reach{};  ///< only for the end of a fork
};

/// The show's model is in a later layer, so a controller is handed the means to read it.
struct ShowCompiler {
  std::function<Result<CompiledShow>(Bytes document)> compile;

  /// The version that follows `current` when `file` is applied. Everything in `current` keeps its position.
  std::function<Result<CompiledShow>(Bytes current, Bytes file, const Revision& revision)> revise;

  /// The same, but everything in `file` gets a new id, and only the boxes are kept from `current`.
  std::function<Result<CompiledShow>(Bytes current, Bytes file, const Revision& revision)> reset;

  /// The version that ends a fork in favour of `kept`. `others` are the documents of the other sides.
  std::function<Result<CompiledShow>(Bytes kept, const std::vector<Bytes>& others, const Revision& revision)> keep;

  /// The version that follows one from elsewhere: the same show, with the addresses and the latency that it has here.
  std::function<Result<CompiledShow>(Bytes current, const Revision& revision)> settle{};

  /// Of a first file. It is the same in every build, and wherever the file lies.
  std::function<std::uint64_t(Bytes document)> digest{};

  /// Turns what a copy of stored format 3 holds into an encoded proto::RegisterValue.
  std::function<Blob(Bytes decrypted)> read_old_copy{};

  bool is_rehearsal = false;  ///< the switches and the converters are stand-ins, which keep to their first file
};

}  // namespace corvane::control
