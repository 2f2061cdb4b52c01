// Edits a show file at random, as a crew would by hand.
#pragma once

#include <toml++/toml.h>

#include <set>
#include <string>
#include <vector>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

/// It renames each thing at most once, so that every file says all its renames even if an earlier one was refused.
class ShowEditor {
 public:
  explicit ShowEditor(const show::Show& show);

  /// A few changes of any kind. The blocks are shuffled too, since their order must not matter.
  void edit(Dice& dice);

  /// Renames a stream, and often gives its old name to a new stream that is like it.
  void rename_and_reuse(Dice& dice);

  /// Deletes the `was` of every stream, and may reuse the names. Returns the first names of the devices that send or
  /// play those streams.
  std::vector<std::string> forget_renames(Dice& dice);

  void set(std::string_view key, const std::string& value) { file_.insert_or_assign(key, value); }

  /// Gives a device another latency of its own, or takes that away.
  void change_own_latency(Dice& dice);

  void allow_removing_voters() { may_remove_voters_ = true; }
  bool is_voter(const std::string& first_name) const { return voters_.contains(first_name); }

  void set_box(const std::string& first_name_of_device, const std::string& box);

  /// Each device's name in the first file that had it.
  std::vector<std::string> first_names_of_devices();

  std::vector<std::string> nodes_added_since(ShowEditor& earlier);

  std::string text() const;

 private:
  toml::array& blocks(std::string_view kind);
  toml::table& any(std::string_view kind, Dice& dice);
  void rename(std::string_view kind, toml::table& block, const std::string& to);
  void reuse_old_name(toml::table renamed, Dice& dice);
  void remove_where(std::string_view kind, std::string_view key, const std::string& value);

  void add_device(Dice& dice);
  void add_stream(Dice& dice);
  void add_route(Dice& dice);
  void drop_route(Dice& dice);
  void rename_anything(Dice& dice);
  void swap_names_of_streams(Dice& dice);
  void change_channels(Dice& dice);
  void change_sender(Dice& dice);
  void change_outputs(Dice& dice);
  void remove_stream(Dice& dice);
  void remove_device(Dice& dice);
  void change_backups(Dice& dice);

  toml::table file_;
  int free_input_ = 61;  ///< no stream has had this input of a card, or a higher one
  std::set<std::string> voters_;
  std::set<std::string> voters_left_;  ///< in the file
  bool may_remove_voters_ = false;
  std::set<std::string> just_added_;
  std::vector<std::string> removed_streams_;
};

}  // namespace corvane::swarm
