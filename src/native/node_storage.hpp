// The files that a native node keeps its routes, its links' history and its keys in.
#pragma once

#include <memory>

#include "control/keyring.hpp"
#include "native/native_node.hpp"
#include "platform/disk.hpp"

namespace corvane::native {

struct NodeStorage {
  static NodeStorage mount(const Options& options);

  std::unique_ptr<platform::Disk> disk;
  std::unique_ptr<platform::Disk> link_disk;  ///< null without Options::disk
  std::unique_ptr<control::KeyStore> keys;
  std::unique_ptr<control::KeyStore> controller_keys;  ///< null unless a controller runs beside the device
};

}  // namespace corvane::native
