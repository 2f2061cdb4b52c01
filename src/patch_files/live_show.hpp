// The running show as it plays, which is what an export holds.
#pragma once

#include "control/controller_api.hpp"
#include "patch_files/feed_senders.hpp"

namespace corvane::patch_files {

/// `running`, with the routes that `devices` play in place of its file's, and with each feed's sender named.
show::Show live_show(show::Show running, const std::vector<control::ListedDevice>& devices, const FeedSenders& senders);

}  // namespace corvane::patch_files
