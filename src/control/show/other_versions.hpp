// The versions that boxes have, and that the leader's does not include: its descendants, and forks.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/show/distributor.hpp"

namespace corvane::control {

struct OtherVersion {
  ShowId id;
  LocalTime since;
  std::optional<proto::RegisterValue> value{};  ///< once a copy has been fetched
  std::vector<const Box*> boxes{};              ///< those in reach that run it
  const Box* source = nullptr;                  ///< a box in reach that has a copy which has not been tried

  bool is_being_fetched(LocalTime now) const { return !value && (source || now - since < kListening); }
};

class OtherVersions {
 public:
  OtherVersions(const CompiledShow& show, const BoxDirectory& boxes, const Register& shared)
      : show_(show), boxes_(boxes), register_(shared) {}

  /// Reads the boxes' reports again. A key before `oldest_accepted` counts only for a box that has a place, since any
  /// other may have been stolen. `source` stays the source of its copy.
  void survey(Generation oldest_accepted, std::optional<Holder> source, LocalTime now);

  /// `value` is what `copy` holds, or empty if no key opens it.
  void take(const proto::CopyId& copy, const std::optional<proto::RegisterValue>& value);

  /// By digest.
  const std::map<std::uint64_t, OtherVersion>& all() const { return versions_; }

  /// The boxes in reach that run `version` or one of its ancestors, but for those that `unless` includes too.
  std::size_t followers(const proto::ShowVersion& version, const proto::ShowVersion& unless, LocalTime now) const;

  /// The fetched version with the most followers, if it has more than the running one.
  const OtherVersion* preferred(LocalTime now) const;

 private:
  const CompiledShow& show_;
  const BoxDirectory& boxes_;
  const Register& register_;
  std::map<std::uint64_t, OtherVersion> versions_;
  std::map<Holder, std::uint64_t> unreadable_;  ///< the digest of each box's copy that proved useless
};

}  // namespace corvane::control
