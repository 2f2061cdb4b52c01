// The endpoints of the report of breaks in the sound. The controller's thread only hands over its log.
#include <random>

#include "api/report_view.hpp"
#include "api/service.hpp"

namespace corvane::api {
namespace {

using control::BreakArchive;
using control::Observation;

/// Where the switches are another maker's, an alarm is all that places a loss. So the log keeps those that name one
/// cable of a network, or one switch.
class AlarmNotes {
 public:
  explicit AlarmNotes(Service& service) : service_(service) {}

  void hear(const alarms::Change& change) {
    const auto* raised = std::get_if<alarms::Raised>(&change);
    const auto* cleared = std::get_if<alarms::Cleared>(&change);
    std::optional<BreakArchive> note = raised    ? note_of(raised->alarm)
                                       : cleared ? note_of(cleared->alarm)
                                                 : std::nullopt;
    if (!note) return;
    const auto add = [note = std::move(*note)](control::ControllerApi& desk) {
      desk.add_breaks(note);
      return true;
    };
    service_.hatch.ask(
        add, [](bool) {}, Urgency::follow_up);
  }

  /// Of the alarms that stand.
  std::vector<BreakArchive> standing() const {
    std::vector<BreakArchive> notes;
    for (const alarms::Alarm& alarm : service_.lookout.monitor().assessment().alarms) {
      if (std::optional<BreakArchive> note = note_of(alarm)) notes.push_back(std::move(*note));
    }
    return notes;
  }

 private:
  /// A fault has lasted for up to this long when its alarm is raised.
  static constexpr Duration kBeforeAlarm = 3s;

  std::optional<BreakArchive> note_of(const alarms::Alarm& alarm) const {
    using enum alarms::Cause;
    const std::optional<ShowTime> began = service_.lookout.show_time_at(alarm.raised - kBeforeAlarm);
    if (!began ||
        (alarm.cause != cable_cut && alarm.cause != switch_down && alarm.cause != node_lost && alarm.cause != loss))
      return std::nullopt;
    control::ObservedLife life{.life = life_};
    const auto add = [&](Uid subject, std::uint64_t mask) {
      const auto number =
          static_cast<std::uint32_t>(control::key_of(fmt::format("{} {} {}", alarm.raised.count(), subject, mask)));
      life.observations.push_back({.kind = Observation::Kind::alarm,
                                   .subject = subject,
                                   .mask = mask,
                                   .number = number,
                                   .length = alarm.gone.value_or(StatusPoller::now()) - alarm.raised + kBeforeAlarm});
    };
    const show::Show& show = service_.show;
    if (alarm.cause == switch_down && alarm.nodes.size() == 1) add(show.nodes[alarm.nodes.front()].uid, 0);
    for (const Leg leg : kLegs) {
      const auto is_on_leg = [&](LinkId link) { return show.links[link].network == leg; };
      if (alarm.cause == switch_down || std::ranges::count_if(alarm.links, is_on_leg) != 1) continue;
      const LinkId link = *std::ranges::find_if(alarm.links, is_on_leg);
      if (!show.is_undescribed(link)) add(show.nodes[show.links[link].lower.node].uid, 1U << port_of(leg));
    }
    return life.observations.empty() ? std::nullopt : std::optional(BreakArchive{{*began}, {{std::move(life)}}});
  }

  Service& service_;
  std::uint64_t life_ = std::uint64_t{std::random_device()()} << 32;
};

/// A time without a date is the last such time, but that of `to` is the first after `from`.
report::Stretch range_of(const Call& call, const TimeZone& zone, ShowTime origin, Duration now) {
  const auto read = [&](const char* name, ShowTime latest) -> std::optional<Duration> {
    const std::string text = call.text(name);
    if (text.empty()) return std::nullopt;
    const std::optional<ShowTime> time = zone.parse(text, latest - 12h);
    if (!time) throw BadRequest{fmt::format("`{}` must be a time of day, such as 21:30 or 2027-07-11T21:30", name)};
    return *time - origin;
  };
  const std::optional<Duration> from = read("from", origin + now + 1min);
  const std::optional<Duration> to = read("to", origin + (from ? std::min(*from, now) + 24h : now + 1min));
  if (from && to && *to < *from) throw BadRequest{"`to` is before `from`"};
  return {from.value_or(Duration::min()), to.value_or(Duration::max())};
}

void answer(Service& service, const AlarmNotes& notes, const Call& call, bool as_page) {
  constexpr std::uint64_t kAll = 1'000'000;
  const bool has_margins = call.parameters.contains("margins");
  const ReportForm asked{.most_entries = as_page ? kAll : call.number("last", kAll, kAll),
                         .most_outputs = as_page ? kAll : call.number("outputs", kAll, kAll),
                         .margins = has_margins ? call.text("margins") : "*"};
  const auto take = [](control::ControllerApi& desk) { return desk.breaks(); };
  service.ask_leader(call, take, [&service, &notes, call, asked, as_page](control::BreakSnapshot snapshot) {
    ReportForm form = asked;
    form.time_zone = service.lookout.time_zone();
    form.origin = snapshot.head.origin;
    const auto work = [call, form, as_page, snapshot = std::move(snapshot), standing = notes.standing(),
                       routes = report::stored_routes(service.lookout.survey().devices)](const show::Show& show) {
      BreakArchive archive = snapshot.read();
      for (const BreakArchive& note : standing) {
        for (Observation& what : archive.all.lives.emplace_back(note.all.lives.front()).observations)
          what.from += note.head.origin - archive.head.origin;
      }
      const report::Account account(archive);
      ReportForm whole = form;
      whole.show = show.name;
      whole.range = range_of(call, form.time_zone, form.origin, snapshot.now.value_or(account.latest()));
      const Json view = view_of(account, make_report(account, snapshot, routes, whole.range), archive.margins, whole);
      if (!as_page) return json_response(200, view);
      return http::Response{200,
                            {{"content-type", "text/html; charset=utf-8"},
                             {"content-security-policy", "default-src 'none'; style-src 'unsafe-inline'"}},
                            page_of(view)};
    };
    service.in_background(call, work,
                          [call](http::Response response) { call.responder->respond(std::move(response)); });
  });
}

}  // namespace

void serve_report(Service& service) {
  const auto notes = std::make_shared<AlarmNotes>(service);
  service.lookout.subscribe([notes](const alarms::Change& change) { notes->hear(change); });
  for (const bool as_page : {false, true}) {
    service.router.add(
        {"GET", as_page ? "/api/v1/report.html" : "/api/v1/report", Role::viewer,
         [&service, notes, as_page](const Call& call, std::string_view) { answer(service, *notes, call, as_page); }});
  }
}

}  // namespace corvane::api
