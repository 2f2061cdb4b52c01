// The native world: one device, grandmaster or controller on a machine, with its red and blue legs.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "assembly/assemble.hpp"
#include "assembly/controller_services.hpp"
#include "base/result.hpp"
#include "control/keyring.hpp"
#include "native/card_driver.hpp"
#include "native/evidence_keeper.hpp"
#include "native/probe.hpp"
#include "recording/known_content.hpp"

namespace corvane::native {

class ProgramPorts;
class TakeRecorder;

struct Options {
  PerLeg<std::string> interfaces;  ///< each the name of a kernel's interface, or the path of a switch's jack
  std::optional<std::filesystem::path> listen;       ///< the folder for what the outputs play
  std::optional<std::filesystem::path> disk;         ///< the file for its routes
  std::filesystem::path key_file;                    ///< where `keys` came from, if anywhere
  control::Keyring keys = control::Keyring::none();  ///< a controller's are the show's, and any other node's its own
  std::string reference;                             ///< of a grandmaster: "system", or a card's clock
  CardOptions card;
  /// Media comes through UDP sockets, even where a packet ring is permitted. The firewall then sees it, and each leg
  /// saves a ring of 13 MB or more. Off, because 200 streams took 77% of a core against 22%. Turn it on where media
  /// must pass the firewall, on a device with few streams. See journal/native-receiver.md.
  bool sockets = false;
  std::optional<std::size_t> lanes;  ///< of a device. Without it, the cores and the latency decide
  double error_ppm = 0;              ///< added to the crystal's own
  double error_seconds = 0;          ///< added to the calendar
  EvidenceOptions evidence;
  assembly::OpenServices open_services;  ///< for a controller
  /// A controller of the boot's file that runs beside this device. It has the show's keys, from `key_file`.
  struct Controller {
    std::string name;
    control::Keyring keys;
  };
  std::optional<Controller> controller;
  std::atomic<bool>* accepts_cables = nullptr;  ///< set by the crew at the box itself. The node clears it as it obeys
  Probe* probe = nullptr;                       ///< only in a rehearsal
  std::optional<std::filesystem::path> record;  ///< the folder for takes
  ProgramPorts* program = nullptr;              ///< of the program that runs it through libcorvane, or of its recorder
  TakeRecorder* recorder = nullptr;             ///< set by run_node()
  /// Set by the laboratory, to attach its test signal. If it does not supply the show's WAV files, it also
  /// gives the show without them.
  std::function<std::unique_ptr<const recording::KnownContent>(const show::Show&, std::optional<show::Show>&)>
      load_known_content;

  /// Called once a box has taken all that it needs from its boot's file, which for a festival is over a megabyte.
  std::function<void()> release_file;

  bool owns_process() const { return program == nullptr || recorder != nullptr; }
};

/// Runs until `stop` says so, which it is asked at least ten times a second, but only once the node has started.
Result<> run_node(const assembly::Boot& boot, const Options& options, const std::function<bool()>& stop);

}  // namespace corvane::native
