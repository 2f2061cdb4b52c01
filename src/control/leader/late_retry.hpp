// Keeps the order of requests when a retry reaches a receiver after a request that the others took later.
#pragma once

#include "control/leader/mirror.hpp"

namespace corvane::control {

/// `retry` is an entry of `mirror` that is about to be sent. True if it would undo a later request there, or would save
/// or recall what a later request has changed.
bool is_overtaken(const Mailbox::Entry& retry, const Mirror& mirror, const Mirrors& mirrors, const Plant& plant);

}  // namespace corvane::control
