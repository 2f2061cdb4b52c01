#include "worlds/machine_log.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>

#include "evidence/json_forms.hpp"

namespace corvane::evidence {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Silence, from, until)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PathLog, from, datagrams, bytes, lost, unrepaired, unheard, detoured, delay_p50,
                                   delay_p99, delay_max, disagreement, doubt, silences)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineLog, run, machines, machine, placement, joined, began_unix, junk, paths)

Result<> save(const MachineLog& log, const std::filesystem::path& file) {
  const std::string draft = file.string() + ".new";
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> out(std::fopen(draft.c_str(), "we"), std::fclose);
  const bool saved = out && std::fputs(nlohmann::json(log).dump().c_str(), out.get()) >= 0 &&
                     std::fflush(out.get()) == 0 && fdatasync(fileno(out.get())) == 0 &&
                     std::rename(draft.c_str(), file.c_str()) == 0;
  if (!saved) return fail("cannot write {}", file.string());
  return {};
}

Result<MachineLog> load_machine_log(const std::filesystem::path& file) {
  try {
    auto log = nlohmann::json::parse(std::ifstream(file)).get<MachineLog>();
    std::ignore = log.machines.at(log.machine);
    for (const show::MachineId machine : log.placement) std::ignore = log.machines.at(machine);
    for (const PathLog& path : log.paths) std::ignore = log.machines.at(path.from);
    return log;
  } catch (const std::exception& error) {
    return fail("{} is damaged: {}", file.string(), error.what());
  }
}

}  // namespace corvane::evidence
