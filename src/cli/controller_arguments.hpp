// A controller's store and API as the command line describes them, and the office that is opened from that.
#pragma once

#include <string>
#include <vector>

#include "assembly/controller_services.hpp"
#include "http/client.hpp"
#include "launch/command.hpp"

namespace corvane::cli {

inline constexpr char kUsualApi[] = "127.0.0.1:8480";

struct ControllerArguments {
  std::string store;
  std::string store_authority;
  std::string store_certificate;
  std::string store_key;
  std::string api;
  std::string advertise;
  std::string peers;
  std::string show_log;
  /// Lets other makers' NMOS controllers list and patch the devices; that gain has no figure. Off, because it is a
  /// second way to change routes, whose answer is not an acknowledgement. Turn it on where the venue uses NMOS. See
  /// journal/nmos.md.
  std::string nmos;
  /// Lets a show-control desk recall scenes and mute; that gain has no figure. Off, because OSC is not encrypted, so
  /// whoever can read its network learns the passcode. Turn it on for a network that only the crew can reach. See
  /// journal/show-control.md.
  std::string osc;
  std::string osc_senders;
  std::string osc_passcode;  ///< its file
  /// Tokens say who may look and who may patch, and TLS hides them on the wire; neither's cost was measured. Both are
  /// off, because by default the API listens only on loopback. Turn both on to listen beyond it, which is refused
  /// without them. See journal/hostile-input.md.
  std::string tokens;
  std::string tls_certificate;
  std::string tls_key;
  /// Lets a node start without the secrets that keep strangers out; that gain has no figure. Off, because anybody on
  /// its networks could then change the show. Turn it on for a bench, or until an open plant can be restarted with
  /// keys. See journal/bugs/bug-a-node-with-no-key-obeyed-anybody.md.
  bool insecure = false;
  std::optional<pid_t> launcher;  ///< of the rig, if this controller is part of one

  /// For `corvane controller`, or else for a command that starts a show's controllers.
  void declare(CLI::App& options, bool one_controller);

  std::filesystem::path own_store{};  ///< a service's, whether or not it was given another

  /// For a service: the store and the log go in this folder, unless they were given.
  void keep_files_in(const std::filesystem::path& folder) {
    own_store = folder / "store.db";
    if (store.empty()) store = own_store;
    if (show_log.empty()) show_log = folder / "show-log.jsonl";
  }

  /// Finds what would stop a controller of `show` from starting, or make it unsafe. Returns where it would listen.
  Result<http::Address> check(const show::Show& show, std::optional<NodeId> node = std::nullopt) const;

  /// Its SQLite file, or with etcd a name beside its show log. Empty if it has no store.
  std::filesystem::path state_file(const std::string& controller) const;

  /// The options that give `corvane controller` the same.
  std::vector<std::string> words() const;

  Result<std::unique_ptr<assembly::ControllerServices>> open(const show::Show& show, NodeId node,
                                                             assembly::DiskFate fate) const;
};

/// What a store holds of `show`, before this process has opened it. Empty if it cannot be read.
Contents peek_at(const ControllerArguments& arguments, const show::Show& show);

/// Its URL, with this machine's name in place of an address that means "any".
std::string address_for_others(http::Address address);

std::vector<NodeId> controllers_of(const show::Show& show);

}  // namespace corvane::cli
