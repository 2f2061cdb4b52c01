// Takes one step of a device's table on the model: a request, a cue's sample, or a version of the show.
#pragma once

#include <map>
#include <memory>

#include "checker/check_context.hpp"
#include "checker/table_model.hpp"

namespace corvane::checker {

/// One state of a table, which never changes once it is made.
struct TableState {
  TableModel model;
  AllowedRoutes routes;  ///< the model's, or the first file's while the table is blank
  Spans steps;           ///< the numbers of all that led to it
  bool is_blank = true;  ///< it has taken in no version of the show
  evidence::VersionId version = 0;
  evidence::NameKey show = evidence::kFirstShow;
  SettingsByOutput settings{};  ///< the model's, and the last that each removed output had
};
using TableStatePtr = std::shared_ptr<const TableState>;

/// For one device of the show, whichever boxes fill its place.
class TableSteps {
 public:
  /// What a request or a version did, in every state in which it was worked out.
  struct Effect {
    Spans touched;
    AllowedRoutes before;
    AllowedRoutes after;
    evidence::NameKey earlier_show = 0;  ///< that the table had before a version
    Feeds removed{};                     ///< routes that a version cut, though its file had not dropped them
    Spans cut_saves{};                   ///< the steps that saved the scenes which it cut likewise
  };

  /// The step that stands for all that earlier runs did.
  static constexpr std::int64_t kEarlierRuns = 0;

  TableSteps(const CheckContext& context, NodeId device);

  const TableStatePtr& blank() const { return blank_; }
  TableStatePtr kept(const KeptTable& table) const;

  /// A step has the same number in every history of the table.
  std::int64_t number_of(control::TableCause cause, std::uint64_t key);
  bool has(const TableState& state, control::TableCause cause, std::uint64_t key) {
    return contains(state.steps, number_of(cause, key));
  }

  /// Whether `request` has anything to do in that state.
  bool has_a_part(const TableState& state, const Request& request) const;

  // Each returns `state` itself if that has had the step. `said` settles what the order of the requests leaves open.
  TableStatePtr take(const TableStatePtr& state, const Request& request, const control::TableChange& said);
  TableStatePtr take_show(const TableStatePtr& state, const control::TableChange& said);
  /// `is_ahead` says whether the box's show time is still before a sample. `key` names a cue of an earlier run.
  TableStatePtr fire(const TableStatePtr& state, const TableModel::Change& cue, std::uint64_t key,
                     const std::function<bool(std::int64_t)>& is_ahead);
  TableStatePtr fold(const TableStatePtr& state, std::uint64_t key);

  const Effect* effect_of(std::uint64_t key) const { return effects_.contains(key) ? &effects_.at(key) : nullptr; }

  /// The outputs that, in `state`, still have what a request gave them which `apply` had to leave unseen.
  Spans still_left_by(const Request& apply, const TableState& state) const;

 private:
  /// An output at which a version gave way, though its apply was acknowledged in the end.
  struct Left {
    evidence::VersionId version = 0;
    std::int64_t output = 0;
    const Request* request = nullptr;
    TableModel otherwise;  ///< the table as it would have been
  };
  using AppliesByOutput = std::map<std::int64_t, const Request*>;

  std::vector<TableModel::Edit> edits_of(const TableState& state, const Request& request) const;
  std::vector<TableModel::Edit> edits_of(const TableState& state, const std::vector<evidence::Edited>& asked) const;
  std::size_t position_of(const TableState& state, const Request* request, std::optional<std::int64_t> sample) const;
  /// With `giving_way`, an apply that is acknowledged later may give way too, and is listed there.
  TableModel::IsLater later_than(const TableState& state, const control::TableChange& said,
                                 AppliesByOutput* giving_way) const;
  TableModel with_show(const TableState& state, const TableState& next, const control::TableChange& said,
                       const ShowChange& change);
  void note_removals(const TableState& state, const ShowChange& change, Effect& effect);
  TableStatePtr finish(TableState next);

  const CheckContext& context_;
  NodeId device_;
  TableStatePtr blank_;
  std::map<std::pair<control::TableCause, std::uint64_t>, std::int64_t> numbers_;
  std::map<std::uint64_t, Effect> effects_;
  std::vector<Left> left_;
};

}  // namespace corvane::checker
