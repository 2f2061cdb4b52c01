// Makes a saved show into the next version of the running one. Ids, groups, votes and later spares stay the plant's.
#pragma once

#include <map>
#include <set>

#include "control/controller_api.hpp"
#include "show/diff.hpp"

namespace corvane::patch_files {

/// The boxes that the controller can hear.
struct HeardBoxes {
  std::set<NodeId> placed;
  std::set<std::string> free;
};

HeardBoxes boxes_heard_by(const control::ControllerApi& desk);

/// The running streams that get another file, input or sender, each with its present sender.
using ChangedStreams = std::map<StreamId, NodeId>;

struct RestoredShow {
  std::optional<show::Show> file;  ///< to apply. Empty if the show is as it was
  std::vector<show::Difference> changes;
  std::vector<std::string> notes;  ///< for people: what cannot come back
  ChangedStreams changed_streams{};
};

/// `saved` is from show_in().
Result<RestoredShow> restored_show(const show::Show& running, show::Show saved, const HeardBoxes& heard);

}  // namespace corvane::patch_files
