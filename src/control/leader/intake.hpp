// Reads a request's names, splits it into one operation for each receiver, and checks those. It changes nothing.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/leader/receivers.hpp"
#include "control/limits.hpp"

namespace corvane::control {

struct Rejection {
  Refusal refusal = Refusal::invalid;  ///< none, if the request is only unavailable for now
  std::string reason;
};

template <class T = void>
using Checked = tl::expected<T, Rejection>;

/// By receiver. Each has its kind and its sources.
using Parts = std::map<Uid, proto::Op>;

std::vector<Uid> receivers_in(const Parts& parts);

class Intake {
 public:
  Intake(const CompiledShow& show, const Receivers& receivers) : show_(show), receivers_(receivers) {}

  /// Call it when the show has changed.
  void index_names();

  /// The plant forgets the foreign streams that only a request which was not taken has named.
  void end_request(bool was_taken);

  /// Reads a few more scenes of a large restore, so that other requests can come between. True once split() is quick.
  bool read_ahead(const Patch& patch);

  Checked<Parts> split(const Request& request, LocalTime now) const;
  /// The same for a request that has begun, and can no longer be refused as a whole.
  Parts split_retry(const Request& request, LocalTime now) const;

  /// Gives the parts their sample, if they are to switch together. The time of a retry may have passed.
  Checked<> set_time(const Request& request, bool is_retry, Parts& parts, LocalTime now) const;

  /// Whether the receivers can carry out their parts, and the links have room, as far as is known.
  Checked<> vet(const Parts& parts, LocalTime now) const;

  /// The receivers that the request names, and those that once had those names.
  std::vector<Uid> named_in(const Request& request) const;
  bool has_unknown_receiver(const Request& request) const;

 private:
  /// A restore has no patterns, and the size of a backup limits its edits.
  static constexpr std::size_t kMostEditsOfARestore = SIZE_MAX;

  using Devices = std::vector<const Plant::Device*>;
  /// What a request has come to so far.
  struct Budget {
    std::size_t most_edits = kMostEdits;
    std::size_t patterns = 0;
    std::size_t edits = 0;
  };

  /// The first so many scenes of a restore.
  struct Reading {
    std::size_t scenes = 0;
    Parts parts{};
  };

  Checked<Devices> receivers_matching(const std::string& text, Budget& budget) const;
  Checked<> add_settings(const Patch& patch, Parts& parts) const;
  Checked<> check_size(const Parts& parts) const;
  Checked<Parts> split(const Patch& patch) const;
  Checked<const Plant::Device*> receiver_named(const std::string& name) const;
  Checked<const Source*> stream_of(const Edit& edit, bool restores) const;
  Checked<> add_edit(const Edit& edit, const Plant::Device& device, bool restores, proto::Op& op) const;
  Checked<Parts> split(const std::vector<Edit>& edits, bool restores) const;
  Checked<Parts> shares_of(const SaveScene& save, bool restores) const;
  Checked<Parts> split(const SaveScene& save) const;
  Checked<Parts> split(const std::string& scene, const proto::Op& op) const;
  Checked<Parts> split(const Withdraw& withdraw, LocalTime now) const;
  Checked<> read_scene(const SaveScene& scene, Reading& reading) const;
  Checked<Parts> with_scenes(const Patch& patch, Parts parts) const;
  Parts holders_of(const std::string& scene, const proto::Op& op) const;

  const CompiledShow& show_;
  const Receivers& receivers_;
  std::map<std::string, Uid, std::less<>> devices_;
  std::map<std::string, StreamId, std::less<>> streams_;
  mutable std::map<std::string, Reading> readings_;  ///< by purpose, which has the backup's checksum
  mutable std::vector<StreamId> learnt_;             ///< from the request in hand
};

}  // namespace corvane::control
