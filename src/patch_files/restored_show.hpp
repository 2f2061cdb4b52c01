// Makes a saved show into the next version of the running one. Ids, groups, votes and later spares stay the plant's.
#pragma once

#include <map>
#include <set>

#include "control/controller_api.hpp"
#include "patch_files/feed_senders.hpp"
#include "show/diff.hpp"

namespace corvane::patch_files {

/// The boxes that the controller can hear, and what they say.
struct HeardBoxes {
  std::set<NodeId> placed{};
  std::set<std::string> free{};
  FeedSenders senders{};  ///< of the running show's feeds
};

/// Without its `senders`.
HeardBoxes boxes_heard_by(const control::ControllerApi& desk);

struct RestoredShow {
  show::Show file;           ///< to apply
  show::Show next;           ///< what that makes of the running show, whose positions it keeps
  bool is_a_change = false;  ///< else the show is as it was
  std::vector<show::Difference> changes{};
  std::vector<std::string> notes{};  ///< for people: what cannot come back
};

/// `saved` is from show_in(), and `senders` are from the same backup.
Result<RestoredShow> restored_show(const show::Show& running, show::Show saved, const FeedSenders& senders,
                                   const HeardBoxes& heard);

}  // namespace corvane::patch_files
