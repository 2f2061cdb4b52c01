// Stands before a controller's desk, and writes down every request that goes in and every reply that comes out.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string_view>

#include "control/controller_api.hpp"
#include "evidence/records.hpp"
#include "worlds/show_records.hpp"

namespace corvane::worlds {

/// It lasts as long as the desk. Clients of every kind pass through it, so their edits can all be judged.
class RecordingApi final : public control::ControllerApi {
 public:
  RecordingApi(const show::Show& hardware, const show::Inventory& inventory, control::ControllerApi& desk,
               evidence::Sink& evidence, std::function<TrueTime()> now);

  const show::Show& hardware() const { return show_records_.hardware(); }

  control::Reply submit(const control::Request& request) override;
  std::optional<control::Reply> reply(std::string_view id) const override;
  bool has_stored(std::string_view id) const override { return desk_.has_stored(id); }

  std::shared_ptr<const control::StoredShow> show() const override { return desk_.show(); }
  Result<std::vector<control::Loss>> losses(const control::ApplyShow& apply) const override {
    return desk_.losses(apply);
  }
  Result<std::vector<control::Loss>> check(const control::ApplyShow& apply) const override {
    return desk_.check(apply);
  }
  std::uint64_t last_order() const override { return desk_.last_order(); }
  std::vector<control::ReceiverOutputs> mutes_set_after(std::uint64_t after) const override {
    return desk_.mutes_set_after(after);
  }
  std::vector<control::Progress> pending_removals() const override { return desk_.pending_removals(); }
  std::vector<control::Fork> forks() const override { return desk_.forks(); }
  control::Ticket ticket() const override { return desk_.ticket(); }
  bool may_have_old_show() const override { return desk_.may_have_old_show(); }
  Backing show_backing() const override;
  std::vector<std::string> unheard_keepers() const override { return desk_.unheard_keepers(); }
  std::vector<control::Stranger> strangers() const override { return desk_.strangers(); }
  std::vector<control::ListedDevice> devices() const override { return desk_.devices(); }
  control::SceneSnapshot scene_snapshot() const override { return desk_.scene_snapshot(); }
  std::vector<control::ArmedChange> armed() const override { return desk_.armed(); }
  control::Discoveries discoveries() const override { return desk_.discoveries(); }
  std::vector<control::LogEntry> log(std::uint64_t after, std::size_t most) const override {
    return desk_.log(after, most);
  }
  std::vector<control::Notice> notices(std::optional<NodeId> only) const override { return desk_.notices(only); }
  std::vector<control::Notice> colleagues() const override { return desk_.colleagues(); }
  void glance(NodeId device) override { desk_.glance(device); }
  bool lead() override;
  void run_long_work_with(control::LongWorkRunner runner) override;
  bool has_muted_ahead(const control::Request& request) const override { return desk_.has_muted_ahead(request); }
  std::optional<control::Request> take_held_mutes() override { return desk_.take_held_mutes(); }
  void run_long_work(const std::function<void()>& work) const override { desk_.run_long_work(work); }
  bool has_deadline() const override { return desk_.has_deadline(); }
  bool is_behind() const override { return desk_.is_behind(); }
  Duration since_swamped() const override { return desk_.since_swamped(); }
  Duration lead_of_version(Duration least) const override { return desk_.lead_of_version(least); }
  std::size_t mute_ahead(const control::Request& request, std::optional<control::ShowVersion> up_to) override;
  bool order(NodeId node, control::Order order) override;
  void keep_memo(const std::string& name, std::optional<std::string> text) override {
    desk_.keep_memo(name, std::move(text));
  }
  bool has_saved_memo(const std::string& name) const override { return desk_.has_saved_memo(name); }
  std::map<std::string, std::string> memos() const override { return desk_.memos(); }
  control::Leadership leadership() const override { return desk_.leadership(); }
  std::vector<control::Trouble> troubles() const override { return desk_.troubles(); }
  control::KeyProgress keys() const override { return desk_.keys(); }
  bool is_on_trunks() const override { return desk_.is_on_trunks(); }
  std::optional<ShowTime> show_time() const override { return desk_.show_time(); }
  std::optional<media::FilePlace> file_place(media::SampleTime command) const override {
    return desk_.file_place(command);
  }
  void subscribe(std::function<void(const control::Event&)> listener) override { desk_.subscribe(std::move(listener)); }

 private:
  void follow_show() const;
  evidence::NameKey record_show_of(const control::ApplyShow& apply) const;
  void record(const control::Request& request, bool accepted) const;
  void record_asked(const control::Request& request) const;
  void record(control::Edit edit) const;
  void record(const control::OutputEdit& edit) const;
  void record(const control::Reply& reply) const;
  void forget_before(std::uint64_t newest) const;
  void write(const evidence::Fact& fact) const { evidence_.write({now_(), fact}); }

  mutable ShowRecords show_records_;
  control::ControllerApi& desk_;
  evidence::Sink& evidence_;
  std::function<TrueTime()> now_;

  /// The running show, and the manifest's number for each name that it has had.
  mutable std::shared_ptr<const control::StoredShow> stored_;
  mutable show::Show show_;
  mutable std::map<std::string, NodeId> nodes_;
  mutable evidence::VersionId leads_ = 0;
  mutable control::Ticket ticket_ = 0;
  bool stands_by_ = false;
  bool is_at_long_work_ = false;                       ///< the desk may then be asked nothing
  mutable TrueTime next_confirmation_;                 ///< none is written before this, unless the version changes
  std::set<std::pair<NodeId, std::uint64_t>> orders_;  ///< that have been written

  /// What has been written already, by request and order, so that a retry adds nothing.
  mutable std::map<std::pair<evidence::NameKey, std::uint64_t>, control::Outcome> said_;
};

}  // namespace corvane::worlds
