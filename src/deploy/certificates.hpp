// A plant's own certificate authority, and the certificates that it gives to the machines that serve the API or etcd.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace corvane::deploy {

/// The stems of their files, each of which is a STEM.crt and a STEM.key.
inline constexpr char kAuthority[] = "authority";
inline constexpr char kMachine[] = "machine";

/// Both are PEM.
struct KeyPair {
  std::string certificate;
  std::string key;
};

/// A file that cannot be read gives empty text.
KeyPair read_key_pair(const std::filesystem::path& stem);
Result<> write_key_pair(const std::filesystem::path& stem, const KeyPair& pair);

/// The authority in `folder`, which is made if there is none.
Result<KeyPair> keep_authority(const std::filesystem::path& folder);

/// For a server and client with these host names or addresses, and loopback's. Gives `earlier` if that still serves.
KeyPair certify(const KeyPair& authority, std::vector<std::string> hosts, const KeyPair& earlier);

}  // namespace corvane::deploy
