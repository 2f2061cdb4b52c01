#include "commands/api_intercom.hpp"

#include <fstream>
#include <sstream>

#include "api/request_reader.hpp"
#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "show/document.hpp"
#include "show/export.hpp"

namespace corvane::cli {
namespace {

using api::Json;
using control::Outcome;
using control::Verb;

/// So many requests can be on their way at once.
constexpr std::size_t kWorkers = 24;

/// A first try waits for its outcome. Later ones only ask, so that what is pending cannot hold up what is new.
constexpr char kFirstWait[] = "?wait_ms=500";
constexpr char kNoWait[] = "?wait_ms=0";
constexpr Duration kPatience = 1500ms;
constexpr Duration kCollecting = 10ms;

/// Its latency has been chosen already, so the controller must not take the rehearsal's in its place.
std::string text_of_file(const control::ApplyShow& apply) {
  show::Show file = show::from_document(apply.file).value();
  if (file.rehearsal_latency != file.latency) file.rehearsal_latency.reset();
  file.latency = file.written_latency.value_or(file.latency);
  return to_toml_for_apply(file);
}

Json json_of(const std::vector<control::Edit>& edits, bool with_verbs) {
  Json list = Json::array();
  for (const control::Edit& edit : edits) {
    Json& each = list.emplace_back(Json{{"receiver", edit.receiver}, {"output", edit.output + 1}});
    if (with_verbs) each["action"] = api::kVerbWords[static_cast<int>(edit.verb)];
    if (edit.verb == Verb::add || edit.verb == Verb::swap || edit.verb == Verb::backup) {
      each.update({{"stream", edit.stream}, {"first_channel", edit.first_channel + 1}});
    }
    if (edit.channels) each["channels"] = *edit.channels;
    if (edit.delay_samples) each["delay_samples"] = *edit.delay_samples;
    if (edit.first_channel == control::kSameChannels) each.erase("first_channel");
    if (edit.channels != control::kAllOutputs.count) continue;
    each.erase("output");
    each.erase("channels");
  }
  return list;
}

Json json_of(const control::OutputEdit& edit) {
  Json view{{"receiver", edit.receiver}};
  if (edit.channels) view.update({{"output", edit.output + 1}, {"channels", *edit.channels}});
  const bool is_on = edit.value != 0;
  const Json by_setting[] = {
      {{"muted", is_on}},
      {{"gain_db", edit.value / 100.0}},
      {{"polarity", is_on ? "inverted" : "normal"}},
      {{"locked", is_on}},
      {{"silence_alarm_s", edit.value}},
      {{"clipping_alarm", is_on}},
      {{"level_dbfs", edit.tone.level / 100.0}, {"hz", edit.tone.hertz}, {"seconds", seconds(edit.tone.length)}}};
  view.update(by_setting[static_cast<int>(edit.setting)]);
  return view;
}

http::Request http_of(const control::Request& request, const char* query, const std::string& backup) {
  if (worlds::is_backup(request)) return {"GET", "/api/v1/backup"};
  Json body{{"id", request.id}, {"who", request.who}, {"emergency", request.emergency}};
  body["ticket"] = request.ticket.value_or(0) == 0 ? "none" : std::to_string(*request.ticket);
  if (request.at) body["at"] = api::format_time(*request.at);
  const auto to = [&](const char* method, const std::string& path) {
    return http::Request{method, "/api/v1/" + path + query, {{"content-type", "application/json"}}, api::text_of(body)};
  };
  const auto scene = [](const auto& action) { return "scenes/" + http::percent_encoded(action.name); };
  return std::visit(
      Overloaded{[&](const control::Patch& patch) {
                   if (patch.restores) {
                     body["text"] = backup;
                     return to("POST", "restore");
                   }
                   if (!patch.settings.empty() && patch.settings.front().setting == control::Setting::tone) {
                     body.update(json_of(patch.settings.front()));
                     return to("POST", "outputs/tone");
                   }
                   for (const control::OutputEdit& edit : patch.settings) body["edits"].push_back(json_of(edit));
                   if (!patch.settings.empty()) return to("POST", "outputs");
                   body.update({{"edits", json_of(patch.edits, true)}, {"together", patch.together}});
                   return to("POST", "routes");
                 },
                 [&](const control::SaveScene& save) {
                   body["receivers"] = save.receivers;
                   if (save.routes) body["routes"] = json_of(*save.routes, false);
                   return to("PUT", scene(save));
                 },
                 [&](const control::Withdraw& withdraw) {
                   return to("DELETE", "armed/" + http::percent_encoded(withdraw.request));
                 },
                 [&](const control::RecallScene& recall) {
                   if (recall.keeps_delays) body["keep_delays"] = true;
                   return to("POST", scene(recall) + "/recall");
                 },
                 [&](const control::DeleteScene& deletion) { return to("DELETE", scene(deletion)); },
                 [&](const control::ApplyShow& apply) {
                   using Kind = control::ApplyShow::Kind;
                   for (const control::Label& it : apply.labels) {
                     body["labels"].push_back({{"name", it.name},
                                               {"number", it.index + 1},
                                               {"text", it.text},
                                               {"kind", it.of == control::Label::Of::output ? "output" : "channel"}});
                   }
                   if (!apply.labels.empty()) return to("POST", "labels");
                   body["may_remove"] = apply.may_remove;
                   if (!apply.switched_off.empty()) body["switched_off"] = apply.switched_off;
                   if (!apply.side.empty()) body["side"] = apply.side;
                   if (apply.kind == Kind::keep) return to("POST", "show/keep");
                   body["text"] = text_of_file(apply);
                   return apply.kind == Kind::reset ? to("POST", "show/reset") : to("PUT", "show");
                 }},
      request.action);
}

Outcome outcome_of(const Result<http::Response>& response) {
  if (!response || response->status == 307 || response->status == 503) return Outcome::unavailable;
  const Json reply = Json::parse(response->body, nullptr, false);
  for (const Outcome outcome : {Outcome::pending, Outcome::acknowledged, Outcome::unprotected, Outcome::superseded}) {
    if (reply.contains("outcome") && reply["outcome"] == name(outcome)) return outcome;
  }
  return Outcome::refused;
}

/// Zero if it has none.
control::Ticket ticket_in(const Result<http::Response>& response) {
  const Json reply = Json::parse(response ? response->body : "", nullptr, false);
  if (!reply.contains("ticket") || !reply["ticket"].is_string()) return 0;
  return whole_number<control::Ticket>(reply["ticket"].get<std::string>()).value_or(0);
}

std::optional<ShowTime> show_time_in(const Result<http::Response>& response) {
  const Json answer = Json::parse(response ? response->body : "", nullptr, false);
  return answer.contains("time") && answer["time"].is_string() ? api::parse_time(answer["time"].get<std::string>())
                                                               : std::nullopt;
}

std::string operator_token(const std::filesystem::path& tokens) {
  std::ifstream file(tokens);
  for (std::string line; std::getline(file, line);) {
    std::string role, holder, token;
    if (std::istringstream(line) >> role >> holder >> token && role == "operator") return token;
  }
  return {};
}

std::vector<std::string> apis_in(const rig::Settings& settings) {
  std::vector<std::string> apis;
  for (const auto& [node, post] : settings.controllers) apis.push_back(post.api);
  return apis;
}

}  // namespace

ApiIntercom::ApiIntercom(const rig::Settings& settings, const ControllerArguments& office)
    : ApiIntercom(apis_in(settings), office.tokens, office.tls_certificate) {}

ApiIntercom::ApiIntercom(const std::vector<std::string>& apis, const std::filesystem::path& tokens,
                         const std::filesystem::path& trusted)
    : call_sign_("crew-" + api::fresh_request_id().substr(0, 6)),
      token_(operator_token(tokens)),
      certificate_{trusted} {
  for (const std::string& api : apis) {
    if (const auto address = http::Address::parse(api)) controllers_.push_back(*address);
  }
  // Now, while this thread still has ordinary priority for them to inherit.
  while (workers_.size() < kWorkers) workers_.emplace_back([this](const std::stop_token& stop) { work(stop); });
}

void ApiIntercom::send(control::Request request, std::optional<Duration> ahead, TrueTime) {
  const std::scoped_lock lock(mutex_);
  const bool restores = worlds::is_restore(request);
  if (restores && backup_.empty()) return;
  if (!worlds::is_backup(request)) ++unanswered_;
  calls_.emplace(Clock::time_point{}, Call{std::move(request), Clock::now(), ahead, restores ? backup_ : ""});
  stirred_.notify_one();
}

TrueTime ApiIntercom::collect(TrueTime now, std::vector<worlds::Answer>& answers) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    unanswered_ -= answers_.size();
    std::ranges::move(std::exchange(answers_, {}), std::back_inserter(answers));
  }
  return unanswered_ > 0 ? now + kCollecting : TrueTime::never();
}

void ApiIntercom::work(const std::stop_token& stop) {
  Lines lines;
  for (const http::Address& address : controllers_) lines.emplace_back(address, certificate_);
  std::unique_lock lock(mutex_);
  while (stirred_.wait(lock, stop, [this] { return !calls_.empty(); }) && !stop.stop_requested()) {
    if (const Clock::time_point due = calls_.begin()->first; due > Clock::now()) {
      stirred_.wait_until(lock, stop, due, [&] { return calls_.empty() || calls_.begin()->first < due; });
      continue;
    }
    Call call = std::move(calls_.extract(calls_.begin()).mapped());
    lock.unlock();
    const Outcome outcome = try_each_controller(call, lines);
    const Clock::time_point now = Clock::now();
    lock.lock();
    call.tried = true;
    if (worlds::is_last_word(outcome) && worlds::is_backup(call.request)) {
      backup_ = std::move(call.backup);
    } else if (worlds::is_last_word(outcome)) {
      answers_.push_back({call.request.id, outcome, now - call.sent});
    } else {
      const Duration pause = std::clamp<Duration>((now - call.sent) / 20, 10ms, 500ms);
      calls_.emplace(now + pause, std::move(call));
    }
  }
}

Outcome ApiIntercom::try_each_controller(Call& call, Lines& lines) {
  call.request.ticket = ticket_;
  http::Request request = call.ahead ? http::Request{"GET", "/api/v1/armed?unconfirmed=true"}
                                     : http_of(call.request, call.tried ? kNoWait : kFirstWait, call.backup);
  if (!token_.empty()) request.headers["authorization"] = "Bearer " + token_;
  for (std::size_t line = 0; line < lines.size(); ++line) {
    const Result<http::Response> response = lines[line].send(request, kPatience);
    if (response && response->status == 200 && worlds::is_backup(call.request)) call.backup = response->body;
    if (const auto time = call.ahead ? show_time_in(response) : std::nullopt) {
      call.request.at = *time + *std::exchange(call.ahead, {});
      return Outcome::pending;
    }
    if (const Outcome outcome = outcome_of(response); !call.ahead && outcome != Outcome::unavailable) return outcome;
    if (const control::Ticket ticket = ticket_in(response); ticket != 0 && ticket != call.request.ticket) {
      ticket_ = ticket;
      return try_each_controller(call, lines);
    }

    // A standby names the leader, which may be on another machine.
    const auto leader = http::Address::parse(response ? http::field(response->headers, "location") : "");
    if (leader && leader->tls >= lines[line].address().tls &&
        std::ranges::count(lines, *leader, &http::Client::address) == 0)
      lines.emplace_back(*leader, certificate_);
  }
  return Outcome::unavailable;
}

}  // namespace corvane::cli
