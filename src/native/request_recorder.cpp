#include "native/request_recorder.hpp"

#include <algorithm>
#include <set>

#include "control/table/table.hpp"
#include "evidence/segment.hpp"
#include "show/document.hpp"

namespace corvane::native {
namespace {

constexpr Duration kClockInterval = 250ms;

/// Listing every device's routes is too much work to do for each request.
constexpr Duration kTablesInterval = 200ms;

/// A receiver with an armed change switches without a new version, so its version does not say what it should play.
std::set<std::string> armed_receivers(const control::ControllerApi& desk) {
  std::set<std::string> names;
  for (const control::ArmedChange& change : desk.armed()) {
    for (const auto* list : {&change.armed, &change.unconfirmed, &change.withdrawing})
      names.insert(list->begin(), list->end());
  }
  return names;
}

}  // namespace

RequestRecorder::RequestRecorder(control::ControllerApi& desk, evidence::Sink& sink) : desk_(desk), sink_(sink) {
  desk.subscribe([this](const control::Event& event) {
    if (const auto* reply = std::get_if<control::Reply>(&event)) replies_.push_back(*reply);
  });
}

void RequestRecorder::record(TrueTime now) {
  if (now >= clock_due_) {
    clock_due_ = now + kClockInterval;
    const std::optional<ShowTime> time = desk_.show_time();
    sink_.write({now, time ? evidence::Fact{evidence::ClockReading{*time}} : timing::ClockStatus{}});
  }
  if (desk_.show() != show_) follow_show(now);
  for (const control::Reply& reply : std::exchange(replies_, {})) record_reply(reply, now);
  if (!acknowledged_.empty() && now >= tables_due_) record_tables(now);
}

void RequestRecorder::follow_show(TrueTime now) {
  show_ = desk_.show();
  const Result<show::Show> show = show_ ? show::from_document(show_->document) : fail("there is no show yet");
  if (!show) return;
  for (const show::Node& node : show->nodes) {
    if (!node.removed) uids_[node.name] = node.uid;
  }
  if (show_->version <= control::kFirstShowVersion) return;
  sink_.write({now, evidence::Answered{.request = show_->version, .outcome = control::Outcome::pending}});
}

void RequestRecorder::record_reply(const control::Reply& reply, TrueTime now) {
  for (const control::Progress& progress : reply.receivers) {
    if (!uids_.contains(progress.receiver)) continue;
    sink_.write({now, evidence::Answered{control::key_of(reply.id), uids_.at(progress.receiver), reply.outcome,
                                         progress.version}});
    const bool final =
        reply.outcome == control::Outcome::acknowledged || reply.outcome == control::Outcome::unprotected;
    if (final) acknowledged_[progress.receiver] = progress.version;
  }
}

void RequestRecorder::record_tables(TrueTime now) {
  tables_due_ = now + kTablesInterval;
  const auto acknowledged = std::exchange(acknowledged_, {});
  const std::set<std::string> armed = armed_receivers(desk_);
  for (const control::ListedDevice& device : desk_.devices()) {
    const auto found = acknowledged.find(device.name);
    if (found == acknowledged.end() || found->second < device.same_routes_since || found->second > device.version)
      continue;
    const bool switching =
        std::ranges::count(device.routes, control::Standing::pending, &control::ListedRoute::standing) > 0;
    if (switching || device.has_queue || armed.contains(device.name)) continue;
    for (const control::ListedRoute& listed : device.routes) {
      const media::Route& route = listed.route;
      if (route.backup)
        sink_.write({now, evidence::OtherSource{evidence::key_of(route.backup->stream), route.backup->first_channel}});
      sink_.write({now, evidence::AcknowledgedRoute{route.output, route.channels, evidence::key_of(route.stream),
                                                    route.first_channel, route.delay_samples}});
    }
    sink_.write({now, evidence::AcknowledgedTable{uids_.at(device.name), device.version,
                                                  static_cast<std::uint32_t>(device.routes.size())}});
  }
}

}  // namespace corvane::native
