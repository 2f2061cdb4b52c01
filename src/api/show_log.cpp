#include "api/show_log.hpp"

#include <fstream>

#include "alarms/unfinished_gaps.hpp"
#include "api/service.hpp"
#include "api/time_of_day.hpp"
#include "api/views.hpp"
#include "base/overloaded.hpp"

namespace corvane::api {
namespace {

/// A quotation mark within a text is escaped, so this can only be a key.
bool is_from_a_device(std::string_view line) { return line.find(R"("device":)") != std::string_view::npos; }

Json entry_of(std::string_view kind, const Json& details) {
  Json entry{{"kind", kind}};
  entry.update(details);
  return entry;
}

Json entry_of(std::string_view kind, const alarms::Alarm& alarm) {
  return {{"kind", kind},
          {"key", alarm.key},
          {"severity", name(alarm.severity)},
          {"title", alarm.title},
          {"effect", alarm.effect}};
}

/// Null for what is not worth a line.
Json entry_of(const Service& service, const control::Event& event) {
  return std::visit(
      Overloaded{[](const control::Reply& reply) {
                   return entry_of("request", Json{{"id", reply.id},
                                                   {"order", reply.order},
                                                   {"outcome", name(reply.outcome)},
                                                   {"reason", reply.reason}});
                 },
                 [](const control::TableChanged&) { return Json(); },
                 [](const control::KeysRetired&) { return Json(); },
                 [](const control::ShowChanged& changed) {
                   return entry_of("show", Json{{"version", changed.version}});
                 },
                 [&](const control::DeviceIncident& incident) { return view_of(service.show, incident); },
                 [&](const control::Leadership& now) { return entry_of("controller", service.describe(now)); }},
      event);
}

Json entry_of(const Service& service, const alarms::Change& change) {
  return std::visit(Overloaded{[](const alarms::Raised& raised) { return entry_of("alarm", raised.alarm); },
                               [](const alarms::Cleared& cleared) {
                                 return entry_of(cleared.is_hidden ? "hidden" : "cleared", cleared.alarm);
                               },
                               [](alarms::Verdict verdict) {
                                 return entry_of("verdict", Json{{"verdict", name(verdict)}});
                               },
                               [&](const alarms::Succession& succession) {
                                 return entry_of("grandmaster", Json{{"name", service.show.nodes[succession.to].name}});
                               }},
                    change);
}

/// Ends the alarms that went while the controller was off, or while a break hid them.
void end_unseen_alarms(Service& service, const std::shared_ptr<const ShowLog>& log, Duration in_view_for) {
  constexpr Duration kBetweenLooks = 500ms;
  constexpr Duration kAllAreRaised = 3s;
  const alarms::Assessment& now = service.poller.monitor().assessment();
  const bool is_in_view = now.verdict != alarms::Verdict::unknown && std::ranges::none_of(now.alarms, alarms::is_break);
  service.server->after(kBetweenLooks, [&service, log, next = is_in_view ? in_view_for + kBetweenLooks : 0s] {
    end_unseen_alarms(service, log, next);
  });
  if (!is_in_view || in_view_for < kAllAreRaised) return;
  std::vector<Json> ended;
  for (const auto& [key, entry] : log->open_alarms()) {
    if (std::ranges::count(now.alarms, key, &alarms::Alarm::key) == 0) ended.push_back(entry);
  }
  for (Json& entry : ended) {
    entry["kind"] = "cleared";
    entry.erase("time");
    service.add_to_show_log(entry);
  }
}

void log_unknown_ends(Service& service, const alarms::UnfinishedGaps::Found& found) {
  for (const control::DeviceIncident& last : found) {
    Json entry = view_of(service.show, last);
    entry["kind"] = "gap-end-unknown";
    service.add_to_show_log(entry);
  }
}

}  // namespace

Result<ShowLog> ShowLog::open(const std::filesystem::path& file) {
  ShowLog log;
  std::ifstream earlier(file);
  for (std::string line; std::getline(earlier, line);) log.remember(std::move(line));
  for (auto* lines : {&log.earlier_, &log.recent_})
    std::erase_if(*lines, [](const std::string& line) { return !Json::accept(line); });
  for (const std::string& line : log.recent_) {
    Json entry = Json::parse(line);
    log.note_if_new(entry);
  }
  for (const Json& entry : log.latest(kMostRecent + kKeptForController, 0)) log.note_alarm(entry);
  Result<RotatingFile> opened = RotatingFile::open(file);
  if (!opened) return fail("cannot keep the show log: {}", opened.error().message);
  log.writer_ = std::make_unique<ShowLogWriter>(std::move(*opened));
  return log;
}

/// A device tells a gap until it hears that a controller has taken it, and that controller may restart meanwhile.
/// A gap that was logged while it was open may have grown since.
bool ShowLog::note_if_new(Json& entry) {
  const auto field = [&](const char* name) { return entry.contains(name) ? entry[name] : Json(); };
  if (field("kind") != "gap") return true;
  const auto number = [&](const char* name) {
    return field(name).is_number_integer() ? field(name).get<std::uint64_t>() : 0;
  };
  const std::uint64_t packets = number("packets");
  const auto [gap, is_new] = gaps_.try_emplace(
      text_of(Json::array({field("device"), field("time"), field("output"), field("first_packet")})), packets);
  if (!is_new) {
    if (packets <= gap->second) return false;
    entry["first_packet"] = number("first_packet") + gap->second;
    entry["packets"] = packets - std::exchange(gap->second, packets);
    return true;
  }
  gaps_by_age_.push_back(gap->first);
  if (gaps_by_age_.size() > kMostRecent) {
    gaps_.erase(gaps_by_age_.front());
    gaps_by_age_.pop_front();
  }
  return true;
}

void ShowLog::note_alarm(const Json& entry) {
  if (!entry.contains("kind") || !entry.contains("key") || !entry["key"].is_string()) return;
  const std::string key = entry["key"];
  if (entry["kind"] == "alarm") open_alarms_[key] = entry;
  if (entry["kind"] == "cleared") open_alarms_.erase(key);
}

ShowLog::~ShowLog() { write(outages_.take_all()); }

void ShowLog::add(Json entry, Duration now) {
  if (!note_if_new(entry)) return;
  note_alarm(entry);
  write(outages_.add(std::move(entry), now));
}

void ShowLog::end_outages(Duration now) { write(outages_.take_ended(now)); }

/// The ends of a whole plant's outages come at once, and must not count as that many lines behind a stalled disk.
void ShowLog::write(const std::vector<Json>& entries) {
  std::string lines;
  for (const Json& entry : entries) {
    std::string line = text_of(entry);
    lines.append(lines.empty() ? "" : "\n").append(line);
    remember(std::move(line));
  }
  if (!lines.empty()) writer_->add(std::move(lines));
}

void ShowLog::remember(std::string line) {
  recent_.push_back(std::move(line));
  if (recent_.size() <= kMostRecent) return;
  if (!is_from_a_device(recent_.front())) earlier_.push_back(std::move(recent_.front()));
  if (earlier_.size() > kKeptForController) earlier_.pop_front();
  recent_.pop_front();
}

Json ShowLog::latest(std::size_t count, std::size_t from_devices) const {
  Json entries = Json::array();
  std::size_t devices_entries = 0;
  for (const auto* lines : {&recent_, &earlier_}) {
    for (auto line = lines->rbegin(); line != lines->rend() && entries.size() < count; ++line) {
      if (!is_from_a_device(*line) || ++devices_entries <= from_devices) entries.push_back(Json::parse(*line));
    }
  }
  std::reverse(entries.begin(), entries.end());
  return entries;
}

void serve_show_log(Service& service, ShowLog opened) {
  const auto log = std::make_shared<ShowLog>(std::move(opened));
  // A device's incident brings its own time, which is earlier if it had to wait for a controller.
  service.add_to_show_log = [&service, log](const Json& details) {
    Json entry{{"time", json_of(service.poller.show_time_at(StatusPoller::now()))}};
    entry.update(details);
    const std::optional<ShowTime> time =
        entry["time"].is_string() ? parse_time(entry["time"].get<std::string>()) : std::nullopt;
    const TimeZone zone = service.poller.time_zone();
    const ShowTime by_this_machine = ShowTime{} + std::chrono::system_clock::now().time_since_epoch() + zone.utc_offset;
    entry["local_time"] = zone.format(time.value_or(by_this_machine));
    log->add(std::move(entry), StatusPoller::now());
  };
  const auto write = [&service](const auto& news) {
    if (const Json details = entry_of(service, news); !details.is_null()) service.add_to_show_log(details);
  };
  const auto unfinished = std::make_shared<alarms::UnfinishedGaps>();
  service.controller_queue.subscribe([&service, unfinished, write](const control::Event& event) {
    if (const auto* news = std::get_if<control::DeviceIncident>(&event))
      log_unknown_ends(service, unfinished->hear(*news, StatusPoller::now()));
    write(event);
  });
  service.poller.on_survey = [&service, log, unfinished](const alarms::Survey& survey) {
    if (!survey.may_have_missed_reports()) log->end_outages(StatusPoller::now());
    log_unknown_ends(service, unfinished->observe(survey, service.show.nodes.size(), StatusPoller::now()));
  };
  service.poller.subscribe(write);
  service.poller.subscribe([&service, log, has_begun = false](const alarms::Change&) mutable {
    if (!std::exchange(has_begun, true)) end_unseen_alarms(service, log, 0s);
  });
  service.router.add({"GET", "/api/v1/show-log", Role::viewer, [log](const Call& call, std::string_view) {
                        constexpr std::size_t kMost = ShowLog::kMostRecent;
                        const std::size_t count = call.number("last", 200, kMost);
                        const std::size_t from_devices =
                            call.number("from_devices", kMost - ShowLog::kKeptForController, kMost);
                        call.answer({{"entries", log->latest(count, from_devices)}});
                      }});
}

}  // namespace corvane::api
