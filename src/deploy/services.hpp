// The files that one machine needs to run its share of a show: settings, keys and systemd units.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "control/keyring.hpp"
#include "deploy/certificates.hpp"
#include "deploy/placement.hpp"

namespace corvane::deploy {

struct Deployment {
  show::Show show;        ///< with each node under the name with which it was first deployed
  std::string show_file;  ///< the text for the controllers
  show::Machines machines;
  Placement placement;
  bool had_etcd = false;  ///< the last deployment had, so the store is there
  control::Keyring keys;
  std::string tokens;  ///< the text of the API's token file
  KeyPair authority;
  std::vector<std::uint32_t> numbers{};  ///< by NodeId: for its addresses on the machines' switches, kept for life
  std::vector<std::vector<std::string>> options{};  ///< by NodeId: further lines of its --config file
  /// Devices send the laboratory's test signal in place of their inputs, and compare every sample that they play. Off,
  /// since that is no show. Turn it on to judge the machines with `corvane check`. See journal/trunks.md.
  bool has_test_signal = false;
  std::vector<std::string> changed_switches{};  ///< the machines whose switches differ from the last deployment's
  bool was_joined_otherwise = false;  ///< in the last deployment, so that no machine of that can hear one of this

  /// Where the crew reaches each controller.
  std::vector<std::string> controller_urls() const;
  /// Several controllers share etcd, which runs on this many of the first machines. The last one left keeps it.
  std::size_t etcd_members() const;
};

struct File {
  enum class Kind : std::uint8_t { plain, secret, script };

  std::string text;
  Kind kind = Kind::plain;
};

/// By their paths from the machine's root. `earlier` is the machine's certificate from the last deployment.
std::map<std::filesystem::path, File> files_of(const Deployment& deployment, show::MachineId machine,
                                               const KeyPair& earlier);

/// The lines that `options` in the machines file add to a node's --config file. Fails for a key that `deploy` sets.
Result<std::vector<std::string>> options_of(const show::Machines& machines, const std::string& node);

/// Names become paths, units, words of a script and parts of a certificate.
Result<> check_name(std::string_view name);

/// A node's `--config` file. Empty settings are left out.
std::string configuration(const std::string& name, const std::map<std::string, std::string>& settings,
                          const std::string& keys);

control::Keyring new_show_keys();

control::Keyring box_keys(control::Keyring ring, const std::string& box);

/// The text of a box's key file.
std::string keys_for_box(control::Keyring ring, const std::string& box);

}  // namespace corvane::deploy
