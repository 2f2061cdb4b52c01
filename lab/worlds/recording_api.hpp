// Stands before a controller's desk, and writes down every request that goes in and every reply that comes out.
#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "evidence/records.hpp"
#include "routing/desk.hpp"
#include "worlds/show_records.hpp"

namespace corvane::worlds {

/// It lasts as long as the desk. Clients of every kind pass through it, so their edits can all be judged.
class RecordingApi final : public routing::Desk {
 public:
  RecordingApi(const show::Show& hardware, const show::Inventory& inventory, routing::Desk& desk,
               evidence::Sink& evidence, std::function<TrueTime()> now);

  const show::Show& hardware() const { return show_records_.hardware(); }

  routing::Reply submit(const routing::Request& request) override;
  std::optional<routing::Reply> reply(std::string_view id) const override;

  std::shared_ptr<const routing::StoredShow> show() const override { return desk_.show(); }
  Result<std::vector<routing::Loss>> losses(const routing::ApplyShow& apply) const override {
    return desk_.losses(apply);
  }
  bool may_have_old_show() const override { return desk_.may_have_old_show(); }
  Backing show_backing() const override { return desk_.show_backing(); }
  std::vector<routing::Stranger> strangers() const override { return desk_.strangers(); }
  std::vector<routing::ListedDevice> devices() const override { return desk_.devices(); }
  std::vector<routing::ListedScene> scenes() const override { return desk_.scenes(); }
  std::vector<routing::ArmedChange> armed() const override { return desk_.armed(); }
  routing::Discoveries discoveries() const override { return desk_.discoveries(); }
  std::vector<routing::LogEntry> log(std::uint64_t after, std::size_t most) const override {
    return desk_.log(after, most);
  }
  std::vector<routing::Notice> notices(std::optional<NodeId> only) const override { return desk_.notices(only); }
  std::vector<routing::Notice> colleagues() const override { return desk_.colleagues(); }
  void glance(NodeId device) override { desk_.glance(device); }
  bool order(NodeId node, routing::Order order) override { return desk_.order(node, order); }
  void keep_memo(const std::string& name, std::optional<std::string> text) override {
    desk_.keep_memo(name, std::move(text));
  }
  bool has_saved_memo(const std::string& name) const override { return desk_.has_saved_memo(name); }
  std::map<std::string, std::string> memos() const override { return desk_.memos(); }
  routing::Leadership leadership() const override { return desk_.leadership(); }
  std::vector<routing::Trouble> troubles() const override { return desk_.troubles(); }
  routing::KeyProgress keys() const override { return desk_.keys(); }
  std::optional<ShowTime> show_time() const override { return desk_.show_time(); }
  void subscribe(std::function<void(const routing::Event&)> listener) override { desk_.subscribe(std::move(listener)); }

 private:
  void follow_show() const;
  void record(const routing::Request& request, bool accepted) const;
  void record(routing::Edit edit) const;
  void record(const routing::Reply& reply) const;
  void forget_before(std::uint64_t newest) const;
  void write(const evidence::Fact& fact) const { evidence_.write({now_(), fact}); }

  mutable ShowRecords show_records_;
  routing::Desk& desk_;
  evidence::Sink& evidence_;
  std::function<TrueTime()> now_;

  /// The running show, and the manifest's number for each name that it has had.
  mutable std::shared_ptr<const routing::StoredShow> stored_;
  mutable show::Show show_;
  mutable std::map<std::string, NodeId> nodes_;

  /// What has been written already, by request and order, so that a retry adds nothing.
  mutable std::map<std::pair<evidence::NameKey, std::uint64_t>, routing::Outcome> said_;
};

}  // namespace corvane::worlds
