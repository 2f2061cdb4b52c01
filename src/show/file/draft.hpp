// A show while it is being read, and the readers that fill it in, in the order in which they run.
#pragma once

#include <filesystem>
#include <span>
#include <unordered_map>
#include <vector>

#include "show/file/directory.hpp"
#include "show/file/table.hpp"
#include "show/load.hpp"

namespace corvane::show::file {

struct Draft {
  Show show;
  const Show* sent_to = nullptr;  ///< see LoadOptions
  std::vector<std::string> other_wavs;
  bool wavs_may_be_missing = false;
  std::function<bool(const std::filesystem::path&)> plant_has_wav;
  bool is_for_apply = false;
  std::filesystem::path folder;  ///< of the show file, from which WAV files are named
  Directory devices{"device"};
  Directory streams{"stream"};
  std::unordered_set<Uid> node_uids;  ///< that the file gives
  std::unordered_set<Uid> stream_uids;
  std::vector<Place> link_places;  ///< by LinkId: where its settings were last touched
};

/// The blocks of one file: the show's own, or those of one of its sites.
struct Part {
  explicit Part(Table& top, timing::ElectionKind election = timing::ElectionKind::show);

  bool has_switches() const;

  /// What a node starts from, and its links.
  struct Defaults {
    Node node;
    Link link;
  };

  /// How a site's two root switches hang from the rest of the show.
  struct Uplink {
    Value above;  ///< the switches that the sites of its block are dealt over
    std::size_t member = 0;
    std::size_t members = 1;
    Link cable;
  };

  Place place;
  std::optional<Uplink> uplink;
  std::unordered_map<std::string_view, Defaults> defaults;  ///< by a device's kind, or another node's role
  std::vector<std::pair<Role, Table>> nodes;
  std::vector<Table> links;
  std::vector<Table> streams;
  std::vector<Table> routes;
};

void read_settings(Table& top, Show& show);

/// The show's own part comes last, so that it can build on what its sites define.
void read_plant(std::span<Part> parts, Draft& draft);
void read_streams(std::span<Table> blocks, Draft& draft);
void read_routes(std::span<Table> blocks, Draft& draft);

/// All of the above, and the checks that need the whole show.
Show read_show(Table& top, const LoadOptions& options);

}  // namespace corvane::show::file
