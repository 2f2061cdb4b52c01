#include "netns/ptp4l.hpp"

#include <fstream>

#include "netns/bridged_network.hpp"

namespace corvane::netns {
namespace {

/// The profile's domain and intervals, and otherwise only what ptp4l needs in order to run here.
std::string configuration(const show::Show& show, NodeId node) {
  const show::Node& self = show.nodes[node];
  std::string text = fmt::format(
      "[global]\nfree_running 1\ntime_stamping software\nclock_type {0}\nuds_address {1}.socket\n"
      "domainNumber {2}\nlogAnnounceInterval {3}\nlogSyncInterval -3\nlogMinDelayReqInterval -3\n"
      "dscp_event {4}\ndscp_general {4}\ntx_timestamp_timeout 1000\nfault_reset_interval ASAP\nsummary_interval 4\n",
      self.ptp == timing::SwitchKind::boundary ? "BC" : "E2E_TC", self.name, show.timing.domain,
      show.timing.log_announce(), show.marks().timing);
  for (PortId port = 0; port < self.ports.size(); ++port) text += "[" + BridgedNetwork::ptp_interface(port) + "]\n";
  return text;
}

}  // namespace

Result<std::vector<std::string>> ptp4l_command(const show::Show& show, NodeId node,
                                               const std::filesystem::path& folder) {
  const Result<std::string> setpriv = find_program("setpriv", "util-linux");
  if (!setpriv) return tl::unexpected(setpriv.error());
  const Result<std::string> ptp4l = find_program("ptp4l", "linuxptp");
  if (!ptp4l) return tl::unexpected(ptp4l.error());
  const std::string file = show.nodes[node].name + ".cfg";
  if (!(std::ofstream(folder / file) << configuration(show, node) << std::flush)) {
    return fail("cannot write {}", (folder / file).string());
  }
  // From inside the folder, because the path of its socket must be short.
  return std::vector<std::string>{
      *setpriv, "--bounding-set=-sys_time", "--inh-caps=-sys_time", "env", "-C", folder, *ptp4l, "-m", "-q", "-f",
      file};
}

}  // namespace corvane::netns
