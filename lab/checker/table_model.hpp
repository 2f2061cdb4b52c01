// What requests do to one receiver's table, one after another. It shares no code with the product's table.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "checker/kept_tables.hpp"
#include "checker/requests.hpp"
#include "checker/show_versions.hpp"

namespace corvane::checker {

/// Streams are named by their original forms.
class TableModel {
 public:
  struct Edit {
    control::Verb verb = control::Verb::add;
    std::int64_t output = 0;
    std::int64_t count = 0;  ///< zero for the whole route that feeds `output`
    StreamId stream = 0;
    std::int64_t channel = 0;
    std::int32_t delay_samples = kOwnDelay;
    std::int64_t width = kEveryOutput.upper();  ///< of the stream
    bool is_cut = false;                   ///< an apply has since narrowed the stream, so the edit sets fewer outputs
    std::optional<Feed::Backup> backup{};  ///< of an addition
    std::optional<control::Setting> setting{};  ///< if it has one, it only gives that `value`
    std::int32_t value = 0;
    bool overrides_lock = false;
    std::int64_t uncut_width = 0;  ///< of the stream, if the edit is cut
    bool has_lost_backup = false;  ///< an apply has since taken `backup` away

    bool is_stopped_by_a_lock() const {
      using enum control::Setting;
      return !overrides_lock && verb != control::Verb::revert && (!setting || setting == gain || setting == polarity);
    }

    /// A backup with no count covers all that the addition before it has put at its output.
    Edit following(const Edit& last) const {
      Edit edit = *this;
      if (verb == control::Verb::backup && count == 0 && last.verb == control::Verb::add && last.output == output)
        edit.count = last.count;
      return edit;
    }

    static Edit adding(const Feed& feed) {
      return {.output = feed.first,
              .count = feed.end - feed.first,
              .stream = feed.stream,
              .channel = feed.first + feed.shift,
              .delay_samples = feed.delay_samples,
              .backup = feed.backup};
    }
    static Edit removing(Span outputs) { return {control::Verb::remove, outputs.lower(), length(outputs)}; }
    static Edit backing_up(std::int64_t output, const std::optional<Feed::Backup>& backup) {
      if (!backup) return {control::Verb::remove_backup, output, 1};
      return {control::Verb::backup, output, 1, backup->stream, output + backup->shift};
    }
    /// Like a delay, it names no stream.
    static Edit setting_of(Span outputs, control::Setting setting, std::int32_t value) {
      return {.verb = control::Verb::delay,
              .output = outputs.lower(),
              .count = length(outputs),
              .setting = setting,
              .value = value};
    }
  };

  /// Edits that take effect together.
  struct Change {
    evidence::NameKey key = 0;  ///< of its request, or its version of the show
    const Request* request = nullptr;
    std::vector<Edit> edits;
    std::optional<std::int64_t> cue;  ///< its sample
    bool is_revocable = false;        ///< it is for a given time, and a withdrawal would still take it back
  };

  /// This receiver's part of a scene.
  struct Share {
    Feeds feeds;
    const Request* saved_by = nullptr;  ///< null if an earlier run saved it
  };

  struct Effect {
    evidence::NameKey key = 0;
    Spans touched;
    AllowedRoutes after;
  };

  explicit TableModel(std::int32_t default_delay = 0) : default_delay_(default_delay) {}

  AllowedRoutes routes() const;
  SettingsByOutput settings() const;
  std::int64_t most_outputs() const { return most_outputs_; }
  /// The same, once the cues up to that sample have fired.
  AllowedRoutes routes_at(std::optional<std::int64_t> sample) const;
  /// The requests whose source, backup or delay makes that output sound otherwise than in `other`.
  std::set<const Request*> causes_of_difference(const TableModel& other, std::int64_t output) const;
  const std::map<evidence::NameKey, std::shared_ptr<const Share>>& scenes() const { return scenes_; }
  const std::vector<Change>& armed() const { return armed_; }

  /// A position among the changes that have been made: the last, but before the revocable ones that `come_later`.
  std::size_t position(const std::function<bool(const Change&)>& come_later) const;

  void make(Change change, std::size_t position);
  void arm(Change change) { armed_.push_back(std::move(change)); }
  void disarm(evidence::NameKey key);
  void withdraw(evidence::NameKey key);
  void make_final(evidence::NameKey key);

  /// The routes at that position, once the changes for the earliest safe sample have been made.
  Feeds live_patch(std::size_t position) const;

  /// The outputs that those changes will set.
  Spans about_to_be_set() const;
  /// What these additions make of a blank patch.
  static Feeds given_patch(const std::vector<Edit>& edits);
  void save(evidence::NameKey scene, Share share) { scenes_[scene] = std::make_shared<Share>(std::move(share)); }
  void forget(evidence::NameKey scene) { scenes_.erase(scene); }

  /// Cuts what no longer fits out of routes, cues and scenes, and patches the difference between the files' routes.
  /// It leaves what a request has set if that `is_later` than the apply which changes the output.
  /// Of the outputs that the end of a fork is `keeping`, it patches only the silent ones.
  using IsLater = std::function<bool(const Request& request, control::OutputsGivenWay::What what, std::int64_t output)>;
  void take_show(evidence::VersionId version, const ShowChange& change, std::size_t position, const IsLater& is_later,
                 const Spans& keeping);

  /// Returns what each change that was still kept apart comes to. Those that nothing can alter any more are merged.
  std::vector<Effect> settle();

 private:
  struct Output {
    std::optional<StreamId> stream;
    std::int64_t channel = 0;
    std::int32_t delay_samples = 0;  ///< outlasts the route
    bool continues = false;          ///< it was patched together with the output before it
    const Request* patched_by = nullptr;
    const Request* delayed_by = nullptr;
    bool has_named_delay = false;  ///< by an edit, and not by a recall, a restore or a file
    std::optional<Feed::Backup> backup{};
    const Request* backed_up_by = nullptr;
    control::OutputSettings settings{};
    std::int32_t last_restore = 0;  ///< the tag of the last that began, unless the output has been muted since

    void set(control::Setting setting, std::int32_t value);
    bool is_locked() const { return settings[control::Setting::lock] != 0; }
    void cut() {
      stream.reset();
      patched_by = nullptr;
    }
  };
  using Outputs = std::vector<Output>;

  static Span route_at(const Outputs& outputs, std::int64_t output);
  static AllowedRoutes routes_of(const Outputs& outputs);
  Spans run(const std::vector<Edit>& edits, Outputs& outputs, const Request* request = nullptr) const;
  static void patch(const Edit& edit, Span span, bool is_recall, const Request* request, Outputs& outputs);
  void copy_delays_of_silent(const Outputs& outputs, Span span, Outputs& uncut) const;
  void undo_cuts(const Spans& cut, const Spans& sourced, Outputs uncut, Outputs& outputs) const;
  void run_cues(const std::function<bool(const Change&)>& is_meant, Outputs& outputs) const;
  Outputs outputs_at(std::size_t position) const;
  static void cut_outputs(const ShowChange& change, Outputs& outputs);
  static void undo_cut_backup(const Outputs& uncut, Span span, Outputs& outputs);
  void cut_to_fit(const ShowChange& change);
  void keep_result(std::size_t change, const Outputs& result);
  std::vector<Edit> edits_of_file(const ShowChange& change, Outputs outputs, const IsLater& is_later,
                                  const Spans& keeping) const;

  // In table_model_backups.cpp.
  static Spans run_backup_edit(const Edit& edit, const Request* request, Outputs& outputs);
  void cut_backups(const ShowChange& change);
  static std::vector<Edit> backups_of_file(const ShowChange& change, const Outputs& before, const Outputs& after);

  Outputs base_;              ///< before `made_`. Outputs beyond its end are silent, and have the default delay
  std::vector<Change> made_;  ///< from the first that is revocable
  std::vector<Change> armed_;
  std::map<evidence::NameKey, std::shared_ptr<const Share>> scenes_;
  std::int32_t default_delay_ = 0;
  std::int64_t most_outputs_ = kEveryOutput.upper();
};

}  // namespace corvane::checker
