// Keeps the order of requests when a retry reaches a receiver after a request that the others took later.
#pragma once

#include "control/leader/mirror.hpp"

namespace corvane::control {

/// `retry` is an entry of `mirror` that is about to be sent. It loses the settings that later requests have set there.
/// False if it must not run at all: nothing is left of it, or a later request has changed its routes or any scene.
bool fit_behind_later_requests(Mailbox::Entry& retry, const Mirror& mirror, const Mirrors& mirrors);

}  // namespace corvane::control
