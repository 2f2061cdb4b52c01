#include "commands/control_room.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "commands/disk_names.hpp"

namespace corvane::cli {
namespace {

std::string peers_of(const std::map<NodeId, http::Address>& seats) {
  std::string peers;
  for (const auto& [node, address] : seats) peers += (peers.empty() ? "" : ",") + address_for_others(address);
  return peers;
}

}  // namespace

Result<std::unique_ptr<ControlRoom>> ControlRoom::open(const PlantArguments& arguments, const show::Show& show,
                                                       worlds::RunOptions& options, rig::Settings& settings) {
  auto room = std::make_unique<ControlRoom>();
  // A store that the crew names stays where it is.
  const bool names_stores = arguments.office.store.empty() || arguments.office.store == "sqlite";
  return room->claim_disks(arguments, options)
      .and_then(
          [&] { return arguments.disks.empty() ? Result<>() : follow_renames(options.disks, show, names_stores); })
      .and_then([&] { return room->seat_controllers(arguments.office, show, options.disks, settings); })
      .map([&] {
        if (!settings.controllers.empty() && !(room->etcd_ && arguments.disks.empty())) {
          ControllerArguments seated = arguments.office;
          seated.store = settings.controllers.begin()->second.store;
          options.kept_store = [seated, &show] { return peek_at(seated, show); };
        }
        options.has_leased_store = !settings.controllers.empty() &&
                                   settings.controllers.begin()->second.store.find("://") != std::string::npos;
        settings.intercom = &room->intercom_.emplace(settings, arguments.office);
        return std::move(room);
      });
}

ControlRoom::~ControlRoom() {
  etcd_.reset();
  std::error_code ignored;
  if (!scratch_.empty()) std::filesystem::remove_all(scratch_, ignored);
}

Result<> ControlRoom::claim_disks(const PlantArguments& arguments, worlds::RunOptions& options) {
  std::error_code shown_below;
  if (!arguments.disks.empty()) {
    options.disks = arguments.disks;
  } else if (!options.out.empty()) {
    options.disks = options.out / "disks";
  } else {
    std::string name = std::filesystem::temp_directory_path(shown_below) / "corvane-disks-XXXXXX";
    if (!mkdtemp(name.data())) return refused("make a temporary folder for the disks");
    options.disks = scratch_ = name;
  }
  if (arguments.disks.empty()) return {};
  std::filesystem::create_directories(options.disks, shown_below);
  claim_ = Descriptor(::open(options.disks.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!claim_) return refused("keep the disks in " + arguments.disks);
  if (flock(claim_.number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return fail("--disks {}: another plant is using them; end it, or name another folder", arguments.disks);
  }
  return {};
}

Result<> ControlRoom::seat_controllers(ControllerArguments office, const show::Show& show,
                                       const std::filesystem::path& disks, rig::Settings& settings) {
  const std::vector<NodeId> controllers = controllers_of(show);
  if (std::ranges::none_of(controllers, [&](NodeId node) { return settings.runs_here(node); })) return {};
  if (settings.machine_slot && controllers.size() > 1 && office.store.find("://") == std::string::npos) {
    return fail(
        "controllers on several machines need a store that outlives any one; give an etcd cluster with --store");
  }
  if (office.store == "etcd" || (office.store.empty() && controllers.size() > 1)) {
    Result<store::LocalEtcd> etcd = store::LocalEtcd::start(disks / "etcd");
    if (!etcd) return tl::unexpected(etcd.error());
    office.store = etcd_.emplace(std::move(*etcd)).url();
  } else if (office.store.empty() || office.store == "sqlite") {
    office.store = disks / (show.nodes[controllers.front()].name + ".db");
  }
  if (office.api.empty()) office.api = "127.0.0.1:0";
  Result<http::Address> wanted = office.check(show);
  if (!wanted) return tl::unexpected(wanted.error());

  std::map<NodeId, http::Address> seats;
  for (const NodeId node : controllers) {
    if (!settings.runs_here(node)) continue;
    Result<rig::HeldPort> port = rig::HeldPort::hold(wanted->host, wanted->port);
    if (!port) return fail("--api: {}", port.error().message);
    seats[node] = {wanted->host, port->number, wanted->tls};
    ports_.push_back(std::move(*port));
    if (wanted->port != 0) ++wanted->port;
  }
  if (office.peers.empty() && seats.size() > 1) office.peers = peers_of(seats);
  for (const auto& [node, address] : seats) {
    office.api = address.url();
    office.show_log = disks / (show.nodes[node].name + ".jsonl");
    settings.controllers[node] = {office.api, office.store, office.words()};
    if (Result<http::Address> osc = http::Address::parse(office.osc); osc && osc->port != 0) {
      ++osc->port;
      office.osc = osc->authority();
    }
  }
  return {};
}

}  // namespace corvane::cli
