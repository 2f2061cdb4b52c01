// A show while it is being read, and the readers that fill it in, in the order in which they run.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "show/file/directory.hpp"
#include "show/file/table.hpp"
#include "show/load.hpp"

namespace corvane::show::file {

struct Draft {
  Show show;
  Directory devices{"device"};
  Directory streams{"stream"};
  std::vector<Place> link_places;  ///< by LinkId: where its settings were last touched
};

/// The parts of a file that make up the plant.
struct PlantBlocks {
  explicit PlantBlocks(Table& top);

  /// What a node starts from, and its links.
  struct Defaults {
    Node node;
    Link link;
  };

  Place place;
  std::unordered_map<std::string_view, Defaults> defaults;  ///< by a device's kind, or another node's role
  std::vector<std::pair<Role, Table>> nodes;
  std::vector<Table> links;
};

void read_plant(PlantBlocks& blocks, Draft& draft);
void read_streams(std::span<Table> blocks, Draft& draft);
void read_routes(std::span<Table> blocks, Draft& draft);

/// All of the above, and the checks that need the whole show.
Show read_show(Table& top, const LoadOptions& options);

}  // namespace corvane::show::file
