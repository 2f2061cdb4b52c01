// What the plant knows of each feed's sender. It goes with the show's version, so a spare or an empty disk is given it.
#pragma once

#include "control/show/box_directory.hpp"
#include "control/show/compiled_show.hpp"
#include "control/show/show.pb.h"

namespace corvane::control {

using ListedSenders = google::protobuf::RepeatedPtrField<proto::FeedSender>;

FeedSenders senders_in(const ListedSenders& listed);
ListedSenders list_of(const FeedSenders& senders);

/// For each feed of `show`: what the show names, and what `version` has learnt that agrees with it.
FeedSenders known_senders(const proto::ShowVersion& version, const CompiledShow& show);

/// The same, for the feeds of `next` that a reset has made of those.
FeedSenders senders_after_reset(const proto::ShowVersion& version, const CompiledShow& show, const CompiledShow& next);

/// known_senders() with what the feeds' boxes have learnt since, if they have. No box overrules what the plant knows.
std::optional<FeedSenders> newly_learnt_senders(const proto::ShowVersion& version, const CompiledShow& show,
                                                const BoxDirectory& boxes);

/// Names them in a device's settings.
void name_senders(const proto::ShowVersion& version, const CompiledShow& show, NodeSettings& settings);

}  // namespace corvane::control
