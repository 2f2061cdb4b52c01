// Waits for a real disk or store to say something.
#pragma once

#include <stdexcept>
#include <thread>

#include "platform/disk.hpp"

namespace corvane::store {

/// Skips events of other kinds.
template <class Event>
Event await(platform::Disk& store) {
  for (int waited = 0; waited < 60'000; ++waited) {
    while (std::optional<platform::DiskEvent> event = store.poll({})) {
      if (auto* wanted = std::get_if<Event>(&*event)) return std::move(*wanted);
    }
    std::this_thread::sleep_for(1ms);
  }
  throw std::runtime_error("the store never said so");
}

}  // namespace corvane::store
