// Finds the entries of a mailbox that later ones have made needless. Those below the number `unsent` always stay.
#pragma once

#include "control/leader/mailbox.hpp"

namespace corvane::control {

/// Bare receipts, recalls of a scene that is recalled again, mutes whose outputs are all muted or unmuted again, and
/// gains that are set again with only other gains in between.
std::set<const Mailbox::Entry*> needless_requests(const Mailbox& mailbox, std::uint64_t unsent);

/// The last entry, if it is a version of the show that says the same of this receiver as the entry before it, and as
/// `next`. Else null.
const Mailbox::Entry* needless_version(const Mailbox& mailbox, std::uint64_t unsent, const proto::Op& next);

}  // namespace corvane::control
