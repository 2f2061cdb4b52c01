// The senders that feeds are bound to. A show need not name one, but an export and a backup must.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/show/show_messages.hpp"
#include "control/status_report.hpp"
#include "show/show.hpp"

namespace corvane::patch_files {

/// By the name of the feed's stream. An address is zero on a leg where none is known.
using FeedSenders = std::map<std::string, PerLeg<wire::Ipv4>>;

/// What a controller has heard of them.
struct FeedReports {
  std::vector<control::Notice> notices;
  control::FeedSenders learnt{};  ///< by the plant, so also of a device that is off
};

/// Each sender that `running` names, or else that the feed's device last said it is bound to, or that the plant knows.
FeedSenders senders_of(const show::Show& running, const FeedReports& reports);

/// Has the feed of `stream` name its entry in `senders`, if it has one.
void name_sender(show::Stream& stream, const FeedSenders& senders);

}  // namespace corvane::patch_files
