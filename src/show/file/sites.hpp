// Sites: another show's plant, streams and routes, taken into this one under a prefix, as many times as there are
// names.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "show/file/draft.hpp"

namespace corvane::show::file {

/// Owns the sites' files, so it must outlive the blocks that it hands out.
class Sites {
 public:
  /// A part for each site that the [[site]] `blocks` of `outer` name, or only for the `first` so many.
  std::vector<Part> read(std::span<Table> blocks, const Part& outer, std::optional<std::size_t> first);

 private:
  struct Document {
    std::string path;
    toml::table top;
  };

  const Document& open(Table& block);
  std::string_view prefix_for(const std::string& name, const Place& place);

  std::deque<Document> documents_;
  std::deque<std::string> prefixes_;
};

}  // namespace corvane::show::file
