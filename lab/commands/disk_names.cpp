#include "commands/disk_names.hpp"

#include <algorithm>
#include <fstream>
#include <map>
#include <vector>

#include "show/identity.hpp"

namespace corvane::cli {
namespace {

namespace fs = std::filesystem;

/// Whose the files of one name are.
struct Owner {
  Uid uid = 0;
  bool is_guess = false;  ///< from the name, since an earlier build wrote no index
};
using Owners = std::map<std::string, Owner>;

bool is_a_nodes(std::string_view ending, bool with_stores) {
  return ending.starts_with(".disk") || ending.starts_with(".links") || ending.starts_with(".keys") ||
         ending.ends_with(".jsonl") || (with_stores && ending.starts_with(".db"));
}

/// The node's name and the rest, for each file of a kind that a rig writes.
std::vector<std::pair<std::string, std::string>> files_in(const fs::path& disks, bool with_stores) {
  std::vector<std::pair<std::string, std::string>> files;
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator(disks, unreadable)) {
    const std::string file = entry.path().filename();
    const std::size_t dot = file.find('.');
    if (dot != 0 && dot != file.npos && is_a_nodes(file.substr(dot), with_stores) && entry.is_regular_file(unreadable))
      files.emplace_back(file.substr(0, dot), file.substr(dot));
  }
  return files;
}

Owners owners_in(const fs::path& disks, Uid show, bool with_stores) {
  Owners owners;
  for (const auto& [name, rest] : files_in(disks, with_stores)) owners[name] = {show::uid_from(name, show), true};
  std::ifstream index(disks / kDiskIndex);
  Uid uid = 0;
  for (std::string name; index >> uid >> name;) {
    if (owners.contains(name)) owners[name] = {uid};
  }
  return owners;
}

/// The name that the node's files have, if that is not its own.
std::optional<std::string> former_name(const show::Node& node, const show::Show& show, const Owners& owners) {
  const auto own = owners.find(node.name);
  if (own != owners.end() && (own->second.uid == node.uid || own->second.is_guess)) return std::nullopt;
  for (const auto& [name, owner] : owners) {
    if (owner.uid == node.uid) return name;
  }
  // After a second rename, a file's `was` no longer gives the node's uid.
  const auto was = owners.find(node.was);
  if (own != owners.end() || was == owners.end()) return std::nullopt;
  if (std::ranges::count(show.nodes, was->second.uid, &show::Node::uid) > 0) return std::nullopt;
  return node.was;
}

/// Two nodes may have swapped names, so the files that are in the way take the other name.
Result<> exchange(const fs::path& disks, const std::string& one, const std::string& other, bool with_stores) {
  const std::string aside = one + " and " + other;
  for (const auto& [from, to] : {std::pair{other, aside}, {one, other}, {aside, one}}) {
    for (const auto& [name, rest] : files_in(disks, with_stores)) {
      std::error_code error;
      if (name == from) fs::rename(disks / (from + rest), disks / (to + rest), error);
      if (error) return fail("--disks: cannot rename {}: {}", (disks / (from + rest)).string(), error.message());
    }
  }
  return {};
}

}  // namespace

Result<> follow_renames(const fs::path& disks, const show::Show& show, bool with_stores) {
  Owners owners = owners_in(disks, show.uid, with_stores);
  for (const show::Node& node : show.nodes) {
    const std::optional<std::string> former = former_name(node, show, owners);
    if (!former) continue;
    if (Result<> moved = exchange(disks, *former, node.name, with_stores); !moved) return moved;
    const auto displaced = owners.extract(node.name);
    owners[node.name] = {node.uid};
    owners.erase(*former);
    if (displaced) owners[*former] = displaced.mapped();
  }
  for (const show::Node& node : show.nodes) owners[node.name] = {node.uid};
  // If the index is lost, the names are guessed from again.
  std::ofstream index(disks / kDiskIndex);
  for (const auto& [name, owner] : owners) {
    if (!owner.is_guess) index << owner.uid << ' ' << name << '\n';
  }
  return {};
}

}  // namespace corvane::cli
