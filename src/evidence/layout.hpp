// Where in a run's folder each part of the evidence lies.
#pragma once

#include <filesystem>

#include "show/show.hpp"

namespace corvane::evidence {

inline std::filesystem::path folder_of(const std::filesystem::path& run) { return run / "evidence"; }
inline std::filesystem::path manifest_file(const std::filesystem::path& run) {
  return folder_of(run) / "manifest.json";
}
inline std::filesystem::path conductor_file(const std::filesystem::path& run) {
  return folder_of(run) / "conductor.txt";
}
inline std::filesystem::path machine_file(const std::filesystem::path& run) { return folder_of(run) / "machine.json"; }
inline std::filesystem::path nodes_folder(const std::filesystem::path& run) { return folder_of(run) / "nodes"; }

inline std::filesystem::path node_file(const std::filesystem::path& run, const show::Node& node, bool packed) {
  return nodes_folder(run) / (node.name + (packed ? ".txt.gz" : ".txt"));
}
inline bool is_packed(const std::filesystem::path& file) { return file.extension() == ".gz"; }

/// For a reader: whichever of the two is there.
inline std::filesystem::path node_file(const std::filesystem::path& run, const show::Node& node) {
  return node_file(run, node, exists(node_file(run, node, true)));
}

}  // namespace corvane::evidence
