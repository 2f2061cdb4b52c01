// Judges the evidence that native nodes keep on a real show, as far as that can be done without true time.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.hpp"
#include "checker/report.hpp"
#include "show/machines.hpp"

namespace corvane::checker::field {

/// The nodes' evidence folders that are in or under `folders`.
std::vector<std::filesystem::path> find_evidence(const std::vector<std::filesystem::path>& folders);

/// A file that lists all that was done to the machines of a deployment. Every other packet is then owed.
struct FaultRecord {
  std::filesystem::path file;
  std::vector<std::string> machines{};
  std::map<std::string, show::MachineId> homes{};             ///< by node
  PerLeg<std::map<show::MachineId, show::MachineId>> hubs{};  ///< which each machine calls, if trunks join them
};

/// Of the show that ran last, if the folders have several.
Result<Report> check(const std::vector<std::filesystem::path>& evidence_folders,
                     const std::optional<FaultRecord>& faults = {});

}  // namespace corvane::checker::field
