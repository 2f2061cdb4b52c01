// Writes a deployment to a folder, with one tree of files for each machine.
#pragma once

#include <filesystem>

#include "deploy/services.hpp"

namespace corvane::deploy {

struct Choices {
  bool is_first = false;         ///< the keys in a new folder have never been deployed. Else it may hold none
  bool has_test_signal = false;  ///< see Deployment
};

/// `out` is new, or holds an earlier deployment, whose keys, tokens and placement are then kept.
Result<Deployment> write_deployment(const show::Show& show, const show::Machines& machines,
                                    const std::filesystem::path& out, const Choices& choices);

/// What a client needs of a deployment's folder.
struct CrewAccess {
  std::vector<std::string> controllers;
  std::filesystem::path tokens;
  std::filesystem::path authority;
  std::filesystem::path show;  ///< as the controllers were given it
};

/// The names of the nodes that each machine runs, by the machine's name.
Result<std::map<std::string, std::vector<std::string>>> read_placement(const std::filesystem::path& out);

Result<CrewAccess> read_crew_access(const std::filesystem::path& out);

}  // namespace corvane::deploy
