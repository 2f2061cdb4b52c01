// The show files that one run uses, and the hardware that they need between them.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.hpp"
#include "show/meaning.hpp"
#include "show/show.hpp"

namespace corvane::show {

struct Inventory {
  struct File {
    std::filesystem::path path;
    Show show;
    /// Where the file gives a stream the uid of another, because it has lost a `was`. In the hardware's numbers.
    std::vector<Meaning> meanings{};
  };

  /// A box may get another uid: in another show, or when an edit removes it and a later one adds it again.
  struct Alias {
    Uid uid = 0;
    NodeId node = 0;
  };

  /// The position in `files`.
  std::optional<std::uint32_t> find(const std::filesystem::path& path) const;

  /// Which node of `hardware` has this uid, in any of the files.
  std::optional<NodeId> node_with(Uid uid, const Show& hardware) const;

  /// What `file` says of a node of `hardware`. Null if the file does not have it.
  const Node* node_in(const Show& file, NodeId node, const Show& hardware) const;

  /// The file that a node is installed with: its position in `files`.
  std::uint32_t first_file_with(NodeId node, const Show& hardware) const;

  std::vector<File> files;  ///< the show that the run starts with comes first. Empty if the run uses no other
  std::vector<Alias> aliases;
};

/// Gathers an inventory, and the hardware for it: the first show, followed by what the other files add, each thing
/// under the first name that it had. A stream is listed again for each sender and format that it has.
class InventoryBuilder {
 public:
  explicit InventoryBuilder(const Show& first);

  /// In the order in which the run uses them. Fails if the file needs something that the stand-ins cannot do.
  Result<> add_applied(const std::filesystem::path& path, Show file);
  /// The file was written for the show as it was after so many applies, or else after all of them.
  Result<> add_booted(const std::filesystem::path& path, Show file, std::optional<std::size_t> applies = {});

  const Inventory& inventory() const { return inventory_; }
  const Show& hardware() const { return hardware_; }

 private:
  std::vector<Meaning> add_meanings(const Show& file, const Show& written_for);
  Result<> add_hardware(const Show& file);
  std::vector<NodeId> add_nodes(const Show& file);
  Result<> add_links(const Show& file, const std::vector<NodeId>& nodes, NodeId first_new);
  void add_streams(const Show& file, const std::vector<NodeId>& nodes);

  Inventory inventory_;
  Show hardware_;
  std::vector<Show> running_;              ///< after each number of applies, if every apply succeeds
  std::vector<std::string> latest_names_;  ///< of the hardware's nodes
};

}  // namespace corvane::show
