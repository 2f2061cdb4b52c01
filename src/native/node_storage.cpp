#include "native/node_storage.hpp"

#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "platform/absent_disk.hpp"

namespace corvane::native {
namespace {

std::unique_ptr<platform::Disk> mount_disk(const Options& options) {
  if (options.disk) return std::make_unique<os::FileDisk>(*options.disk);
  return std::make_unique<platform::AbsentDisk>("it was started without --disk");
}

std::unique_ptr<platform::Disk> mount_link_disk(const Options& options) {
  return options.disk ? std::make_unique<os::FileDisk>(options.disk->string() + ".links") : nullptr;
}

std::unique_ptr<control::KeyStore> mount_show_keys(const Options& options, const control::Keyring& keys) {
  if (options.key_file.empty()) return std::make_unique<control::KeyStore>();
  const std::filesystem::path note = options.key_file.string() + ".retired";
  const char* state = std::getenv("STATE_DIRECTORY");
  if (state == nullptr) return os::watch_key_file(options.key_file, keys, {}, {note});
  const std::filesystem::path folder = state;
  return os::watch_key_file(options.key_file, keys, folder / "used.key", {note, folder / "used.key.retired"});
}

std::unique_ptr<control::KeyStore> mount_keys(const Options& options) {
  if (!options.keys.box.empty()) {
    return os::keep_box_keys(options.disk ? std::optional(options.disk->string() + ".keys") : std::nullopt,
                             options.keys);
  }
  return mount_show_keys(options, options.keys);
}

}  // namespace

NodeStorage NodeStorage::mount(const Options& options) {
  return {mount_disk(options), mount_link_disk(options), mount_keys(options),
          options.controller ? mount_show_keys(options, options.controller->keys) : nullptr};
}

}  // namespace corvane::native
