// Key files: text of mode 600, with one line for each generation of a show's keys or of one box's.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.hpp"
#include "control/keyring.hpp"

namespace corvane::os {

/// Refuses a file that other users can read or write, and a key that is too short or plainly not random.
/// Gives the keys of `FILE.changed` instead, if they are later ones of the same plant.
Result<control::Keyring> read_key_file(const std::filesystem::path& file);

/// The same for the `lines` of a key file that stand inside another `file`.
Result<control::Keyring> parse_keys(std::string_view lines, const std::filesystem::path& file);

std::string text_of(const control::Keyring& ring);

/// Replaces the file in one step, with mode 600, and syncs it.
Result<> write_secret_file(const std::filesystem::path& file, const std::string& text);

/// In a folder that `corvane deploy` made it also writes `FILE.changed`, since the next deployment replaces the file.
Result<> write_key_file(const std::filesystem::path& file, const control::Keyring& ring);

control::Key random_key();

/// A controller's keys, which follow `file` as it is edited. A file that has gone bad leaves them as they were.
/// Those that boxes have used are also kept in `copy`, which outranks an earlier file of the same plant.
/// Each show's last retirement is kept in each of `notes` that can be written.
std::unique_ptr<control::KeyStore> watch_key_file(std::filesystem::path file, control::Keyring read,
                                                  std::filesystem::path copy = {},
                                                  std::vector<std::filesystem::path> notes = {});

/// A box's keys. Those that controllers send it are kept in `file`, encrypted with the keys that it was `given`, so
/// giving it another key file discards them. Without a file they last until the node stops.
std::unique_ptr<control::KeyStore> keep_box_keys(const std::optional<std::filesystem::path>& file,
                                                 const control::Keyring& given, bool erased = false);

}  // namespace corvane::os
