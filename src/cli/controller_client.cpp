#include "cli/controller_client.hpp"

#include <pwd.h>
#include <unistd.h>

#include <thread>

#include "api/request_reader.hpp"
#include "cli/controller_arguments.hpp"
#include "cli/first_tries.hpp"
#include "cli/table.hpp"
#include "control/table/table.hpp"
#include "os/control_socket.hpp"
#include "os/local_user.hpp"
#include "show/units.hpp"

namespace corvane::cli {
namespace {

using Clock = std::chrono::steady_clock;

/// Short, so that a frozen leader is soon given up for its successor.
constexpr char kHold[] = "?wait_ms=300";
constexpr Duration kFirstPatience = 800ms;
constexpr Duration kLongPatience = 5s;
/// A large show file takes the controller seconds to read, and to send it again would only start that afresh.
constexpr Duration kPatiencePerByte = 1us;
constexpr Duration kBetweenTries = 50ms;
constexpr char kInstalledAuthority[] = "/etc/corvane/authority.crt";

std::string_view remedy_for(http::Client::Failure failure) {
  if (failure == http::Client::Failure::untrusted_certificate)
    return "give the plant's authority.crt as --ca, and use a host name that the certificate has";
  if (failure == http::Client::Failure::not_tls)
    return "that address has no TLS. Until it has a certificate, add --insecure, and leave out any https://";
  return "is the show up? --controller names one elsewhere";
}

tl::unexpected<Error> no_answer(const http::Client& client, const Error& why) {
  return fail("no controller answers ({}); {}", why.message, remedy_for(client.last_failure()));
}

/// A relative time counts from the controller's answer, unless that took longer than this.
constexpr Duration kLeastWait = 250ms;

constexpr std::string_view kOutcomeUnknown = "outcome-unknown";

std::string code_in(const http::Response& answer) {
  const Json body = Json::parse(answer.body, nullptr, false);
  return body.contains("code") && body["code"].is_string() ? body["code"].get<std::string>() : "";
}

tl::unexpected<Error> leader_lacks_tls(const http::Address& leader) {
  return fail("the leader is said to be at {0}, with no TLS; to ask it all the same, give --controller {0} --insecure",
              leader.url());
}

std::string error_in(const http::Response& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  if (body.contains("error") && body["error"].is_string()) return body["error"];
  return fmt::format("that is not a controller: it answered with status {}", response.status);
}

/// True if the reply gives another ticket than `body` had.
bool take_ticket(const http::Response& response, Json& body) {
  const Json reply =
      response.status == 202 || response.status == 503 ? Json::parse(response.body, nullptr, false) : Json();
  return reply.contains("ticket") && std::exchange(body["ticket"], reply["ticket"]) != reply["ticket"];
}

/// One output's number may have stood for a wider route.
void print_outputs(const Json& receiver) {
  std::string ranges;
  for (const Json& range : receiver.value("outputs", Json::array()))
    ranges += (ranges.empty() ? "" : ", ") + span_text(range["output"], range["channels"]);
  if (!ranges.empty()) fmt::print("Outputs set: {}:{}\n", receiver["receiver"].get<std::string>(), ranges);
}

void print_reply(ControllerClient& client, const Json& reply, Duration took) {
  const std::string outcome = reply["outcome"];
  const std::string reason = reply["reason"];
  std::string line = outcome == "acknowledged" ? fmt::format("acknowledged in {} ms", took / 1ms) : outcome;
  if (const std::size_t count = reply.value("receivers", Json()).size(); count > 1)
    line += fmt::format(" at {} receivers", count);
  if (reply.value("at", Json()).is_string()) line += ", switching at " + client.date_and_time(reply["at"]).erase(0, 11);
  fmt::print("{}{}{}\n", line, reason.empty() ? "" : ": ", reason);
  if (outcome != "pending" && reply.value("receivers", Json()).size() == 1) print_outputs(reply["receivers"][0]);
  if (outcome == "pending" && reply.contains("receivers") && reply.value("order", 1) != 0) {
    fmt::print("It completes by itself. `corvane log` shows how it stands; --id {} waits for it again.\n",
               reply["id"].get<std::string>());
  }
}

api::TimeZone with_offset_of(const Json& answer, api::TimeZone zone) {
  zone.utc_offset = zone.ahead_of_utc - 1s * answer.value("time_of_day_offset_s", zone.offset() / 1s);
  return zone;
}

}  // namespace

void ControllerClient::declare(CLI::App& options) {
  remote_.declare(options);
  options
      .add_option("--controller", addresses_, "The controllers' APIs, with commas between; else the running plant's")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->envname("CORVANE_CONTROLLER");
  options.add_option("--token", token_, "For a controller that has --tokens")->envname("CORVANE_TOKEN");
  options
      .add_option("--ca", authority_,
                  fmt::format("Trust this certificate, for HTTPS; else the system's, and {}", kInstalledAuthority))
      ->check(CLI::ExistingFile)
      ->envname("CORVANE_CA");
  // See ControllerArguments::insecure.
  options.add_flag("--insecure", insecure_, "Send the token to another machine without TLS")
      ->envname("CORVANE_INSECURE");
  options.add_option("--wait", wait_s_, "Seconds to keep trying")->check(CLI::Range(0.0, 1e6))->capture_default_str();
}

void ControllerClient::declare_change(CLI::App& options) {
  declare(options);
  options.add_option("--id", id_, "Names the request. Sent again under the same id, it takes effect only once");
  options.add_option("--who", who_, "For the log, unless a token says; else your user name");
  // The request ends at once on one network, where it would stay pending; the time saved was not measured. Off, because
  // one more fault then silences the route. Use it while a network is down and the crew cannot wait. The journal has no
  // entry on this choice; the nearest is journal/last-words.md, and docs/design/routes.md has the rule.
  options.add_flag("--emergency", emergency_, "Make do with one network: it ends as unprotected, with exit code 3");
}

void ControllerClient::declare_change_of_show(CLI::App& options) {
  declare_change(options);
  options
      .add_option("--switched-off", switched_off_,
                  "A change of the show need not wait for this node, which is off; or *")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

bool ControllerClient::would_expose_token(const http::Address& address) const {
  return !token_.empty() && !insecure_ && !address.tls && !address.is_loopback() && !address.is_any();
}

/// With no scheme it is HTTPS, if a token is to leave this machine.
Result<http::Address> ControllerClient::address_of(const std::string& text) const {
  Result<http::Address> address = http::Address::parse(text);
  if (!address || !would_expose_token(*address)) return address;
  address->tls = true;
  if (!text.starts_with("http://")) return address;
  return fail("{} would send your token in the clear; write {}, or add --insecure", text, address->url());
}

http::Client ControllerClient::client_for(const http::Address& address) const {
  if (!authority_.empty() || access(kInstalledAuthority, R_OK) != 0) return http::Client(address, {authority_});
  return http::Client(address, {.authority = kInstalledAuthority, .trusts_system_too = true});
}

Result<> ControllerClient::check_usual_api() const {
  const std::optional<uid_t> user = os::user_of_listener(http::Address::parse(kUsualApi)->port);
  if (insecure_ || !user || os::owns_this_program(*user) || os::is_service_account(*user)) return {};
  return fail("{0} is another user's; to ask it all the same, add --controller {0}", kUsualApi);
}

Result<> ControllerClient::find_controllers() {
  if (!controllers_.empty()) return {};
  if (addresses_.empty() && remote_.plant.empty() && !os::has_own_plant()) {
    if (Result<> own = check_usual_api(); !own) return own;
    addresses_ = {kUsualApi};
  }
  if (addresses_.empty()) {
    const Result<Json> plant = Remote{remote_.plant}.ask({"controllers"});
    if (!plant) return tl::unexpected(plant.error());
    for (const Json& controller : (*plant)["controllers"]) addresses_.push_back(controller["api"]);
    if (addresses_.empty())
      return fail("this show has no controller, so its routes cannot change; add a [[controller]]");
  }
  for (const std::string& text : addresses_) {
    const Result<http::Address> address = address_of(text);
    if (!address) return fail("--controller: {}", address.error().message);
    position_of(*address);
  }
  return {};
}

std::size_t ControllerClient::position_of(const http::Address& address) {
  const auto known = std::ranges::find(controllers_, address, &http::Client::address);
  const auto position = static_cast<std::size_t>(known - controllers_.begin());
  if (known == controllers_.end()) controllers_.push_back(client_for(address));
  return position;
}

/// A redirection repeats what the store says, so a token follows it only to one of --controller, or of their --peers.
bool ControllerClient::may_ask(const http::Address& leader, http::Client& standby, Duration patience) const {
  if (token_.empty() || std::ranges::count(controllers_, leader, &http::Client::address) > 0) return true;
  const Result<http::Response> response =
      standby.send({"GET", "/api/v1/health", {{"authorization", "Bearer " + token_}}}, patience);
  const Json health = response ? Json::parse(response->body, nullptr, false) : Json();
  if (!health.contains("peers")) return false;
  return std::count(health["peers"].begin(), health["peers"].end(), Json(leader.url())) > 0;
}

/// A large list takes seconds, and to ask again would only start that afresh. So it is awaited for as long as its
/// controller shows that it is alive, by turning away a request for nothing.
Result<http::Response> ControllerClient::read(std::size_t controller, const http::Request& request, Duration patience,
                                              Clock::time_point deadline) {
  http::Client witness = client_for(controllers_[controller].address());
  Clock::time_point next_look = Clock::now() + patience / 4;
  const auto is_alive = [&] {
    if (Clock::now() < next_look) return true;
    const Result<http::Response> sign = witness.send({"GET", "/api/v1/-"}, patience * 3 / 4);
    next_look = Clock::now() + patience / 4;
    return sign && sign->status < 500;
  };
  return controllers_[controller].send(request, std::max<Duration>(patience, deadline - Clock::now()), is_alive);
}

http::Request ControllerClient::with_age(http::Request request) const {
  if (given_ && request.method == "POST") request.target += fmt::format("&age_ms={}", (Clock::now() - *given_) / 1ms);
  return request;
}

/// The first answer that is final; or when the time is up, the one that says most.
Result<http::Response> ControllerClient::persist(http::Request request, const Amend& amend) {
  if (const Result<> found = find_controllers(); !found) return tl::unexpected(found.error());
  if (!token_.empty()) request.headers["authorization"] = "Bearer " + token_;
  const Clock::time_point deadline = Clock::now() + from_seconds(wait_s_);
  Result<http::Response> best = fail("no controller leads");
  Duration patience = kFirstPatience + std::ssize(request.body) * kPatiencePerByte;
  std::optional<FirstTries> first_tries;
  if (std::exchange(goes_to_all_, false) && controllers_.size() > 1) {
    std::vector<http::Client> all;
    all.reserve(controllers_.size());
    for (const http::Client& each : controllers_) all.push_back(client_for(each.address()));
    last_to_answer_ = first_tries.emplace(std::move(all), with_age(request), patience).best().value_or(0);
  }
  bool was_redirected = false;
  bool knows_remedy = false;  // which a later silence does not hide
  for (std::size_t tries = 0, next = last_to_answer_, in_turn = next;
       tries <= controllers_.size() || Clock::now() < deadline; ++tries) {
    const Clock::time_point sent = Clock::now();
    Result<http::Response> response = request.method == "GET" ? read(next, request, patience, deadline)
                                                              : controllers_[next].send(with_age(request), patience);
    const Result<bool> is_amended = response && amend ? amend(*response, request.body) : false;
    if (!is_amended) return tl::unexpected(is_amended.error());
    if (*is_amended && response->status == 503) response = controllers_[next].send(with_age(request), patience);
    const int status = response ? response->status : 0;
    if (status == 200 || status == 202) last_to_answer_ = next;
    if (response && status != 202 && status != 307 && status != 503) return response;
    if (status == 503 && code_in(*response) == kOutcomeUnknown) return response;
    if (!response && Clock::now() - sent >= patience) patience += 200ms;

    if (status == 202 && Clock::now() >= deadline) return response;
    if (status == 202 || (status == 503 && !(best && best->status == 202))) best = response;
    if (!response && !best) {
      const bool has_remedy = controllers_[next].last_failure() != http::Client::Failure::other;
      if (has_remedy || !knows_remedy) best = no_answer(controllers_[next], response.error());
      knows_remedy |= has_remedy;
    }
    const auto leader = http::Address::parse(status == 307 ? http::field(response->headers, "location") : "");
    // A token that was sent over TLS must not follow a redirection out of it.
    const bool is_as_safe = leader && leader->tls >= controllers_[next].address().tls && !would_expose_token(*leader);
    const bool may_follow = is_as_safe && may_ask(*leader, controllers_[next], patience);
    const std::size_t named = may_follow ? position_of(*leader) : next;
    // Redirections may go round in a circle, so the second in a row only adds its address to those that take turns.
    was_redirected = may_follow && !was_redirected;
    if (was_redirected) {
      next = named;
    } else if (status != 202) {
      if (leader && !is_as_safe && !best) best = leader_lacks_tls(*leader);
      if (is_as_safe && !may_follow && !best)
        best = fail("the leader is said to be at {}; to send your token there, add it to --controller", leader->url());
      // A redirection does not move the turn, or a leader's address that is out of reach would hide the rest.
      in_turn = (in_turn + 1) % controllers_.size();
      if (in_turn == next) in_turn = (in_turn + 1) % controllers_.size();
      next = in_turn;
    }
    if (status != 202 && tries > 0) std::this_thread::sleep_for(kBetweenTries);
  }
  return best;
}

tl::unexpected<Error> ControllerClient::report(Error error) const {
  if (remote_.json) fmt::print("{}\n", api::text_of({{"error", error.message}}));
  return tl::unexpected(std::move(error));
}

Result<std::string> ControllerClient::fetch(http::Request request) { return body_of(persist(std::move(request))); }

Result<std::string> ControllerClient::fetch_for_change(const std::string& target) {
  Result<http::Response> response = persist({"GET", target});
  if (response && (response->status == 404 || response->status == 409) && !id_.empty()) return std::string();
  return body_of(std::move(response));
}

Result<std::string> ControllerClient::body_of(Result<http::Response> response) {
  is_unavailable_ = response ? response->status == 503 : !controllers_.empty();
  if (!response) return report(response.error());
  const bool has_alarms = is_unavailable_ && Json::parse(response->body, nullptr, false).contains("alarms");
  if (response->status != 200 && !has_alarms) return report({error_in(*response)});
  return std::move(response->body);
}

Result<Json> ControllerClient::health(const std::vector<std::string>& addresses, bool is_patient) const {
  http::Request request{"GET", "/api/v1/health"};
  if (!token_.empty()) request.headers["authorization"] = "Bearer " + token_;
  Result<Json> best = fail("no controller answers");
  std::vector<std::string> to_ask = addresses;
  bool has_candidate = false;
  for (std::size_t next = 0; next < to_ask.size(); ++next) {
    const Result<http::Address> address = address_of(to_ask[next]);
    if (!address) return fail("--controller: {}", address.error().message);
    http::Client client = client_for(*address);
    const Result<http::Response> response = client.send(request, is_patient ? kLongPatience : kFirstPatience);
    if (!response && next == 0) best = no_answer(client, response.error());
    if (!response) continue;
    const Json answer = Json::parse(response->body, nullptr, false);
    if (!answer.contains("verdict")) return fail("{}", error_in(*response));
    if (answer["controller"]["leading"]) return answer;
    if (answer["controller"].value("awaits_command", false)) {
      best = fail("no controller leads; to have the one at {0} take over, run `corvane lead --controller {0}`",
                  address->url());
      has_candidate = true;
    }
    if (!has_candidate) best = fail("no controller leads");
    const Json named = answer["controller"].value("leader", Json());
    const auto leader = http::Address::parse(named.is_string() ? named.get<std::string>() : "");
    if (!leader || next >= addresses.size()) continue;
    // As with a redirection, a token goes only to one of the standby's --peers, and never out of TLS.
    const Json peers = answer.value("peers", Json::array());
    if (leader->tls < address->tls) {
      best = leader_lacks_tls(*leader);
    } else if (token_.empty() || std::count(peers.begin(), peers.end(), Json(leader->url())) > 0) {
      to_ask.push_back(leader->url());
    } else {
      best = fail("the leader is said to be at {}; to ask it, add it to --controller", leader->url());
    }
  }
  return best;
}

Result<Json> ControllerClient::parsed(const Result<std::string>& body) const {
  if (!body) return tl::unexpected(body.error());
  Json answer = Json::parse(*body, nullptr, false);
  if (!answer.is_object()) return report({"that is not a controller: it does not answer in JSON"});
  return answer;
}

Result<Json> ControllerClient::get(const std::string& target) { return parsed(fetch(target)); }

Result<Json> ControllerClient::post(const std::string& target, const Json& body) {
  return parsed(fetch(http::Request{"POST", target, {{"content-type", "application/json"}}, api::text_of(body)}));
}

Result<Exit> ControllerClient::list(const std::string& target, const std::function<void(const Json&)>& print) {
  return get(target).map([&](const Json& answer) {
    remote_.json ? fmt::print("{}\n", answer.dump(2)) : print(answer);
    if (const Json unheard = answer.value("unheard", Json::array()); !unheard.empty() && !remote_.json) {
      fmt::print("This list may be incomplete: {}{} been heard.\n", unheard.front().get<std::string>(),
                 unheard.size() == 1 ? " has not" : " and others have not");
    }
    return Exit::ok;
  });
}

Result<Exit> ControllerClient::change(const std::string& method, const std::string& path, Json body,
                                      const std::function<void(const Json&)>& explain, const Renew& renew) {
  const std::string id = id_.empty() ? api::fresh_request_id() : id_;
  if (const passwd* user = who_.empty() ? getpwuid(getuid()) : nullptr) who_ = user->pw_name;
  body.update({{"id", id}, {"who", who_}, {"emergency", emergency_}});
  if (!switched_off_.empty()) body["switched_off"] = switched_off_;
  // Under --id the request may have had its outcome long ago, which a ticket alone would deny.
  const std::string target = path + kHold + (id_.empty() ? "" : "&may_have_ended=true");
  body["ticket"] = "none";
  if (const Result<> found = find_controllers(); !found) return report(found.error());
  const auto amend = [&](const http::Response& answer, std::string& text) -> Result<bool> {
    const bool has_new_ticket = take_ticket(answer, body);
    const bool renews = renew && answer.status == 503;
    return (renews ? renew(code_in(answer), body) : Result<>()).map([&] {
      if (!has_new_ticket && !renews) return false;
      const std::string before = std::exchange(text, api::text_of(body));
      return text != before;
    });
  };
  const Clock::time_point began = Clock::now();
  const Result<http::Response> response =
      persist({method, target, {{"content-type", "application/json"}}, api::text_of(body)}, amend);
  if (response && code_in(*response) == kOutcomeUnknown)
    return unknown(id, error_in(*response) + ". Check the patch, and send a new request if need be");
  if (!response || response->status == 503) {
    return unknown(id, fmt::format("{}. It may yet take effect: to be sure, send it again with --id {}",
                                   response ? error_in(*response) : response.error().message, id));
  }
  const Json reply = Json::parse(response->body, nullptr, false);
  if (!reply.contains("outcome")) return report({error_in(*response)});
  // Not fmt::print, whose failure would end the command with a refusal's exit code.
  if (remote_.json) std::puts(reply.dump(2).c_str());
  if (reply["outcome"] == "refused" && explain && !remote_.json) {
    explain(reply);
    std::fflush(stdout);
  }
  if (reply["outcome"] == "refused") return fail("refused: {}", error_in(*response));
  if (!remote_.json && !is_following_up_) print_reply(*this, reply, Clock::now() - began);
  std::fflush(stdout);  // The exit code is the change's, whether or not this could be written.
  if (reply["outcome"] == "unprotected") return Exit::unprotected;
  return reply["outcome"] == "acknowledged" ? Exit::ok : Exit::failed;
}

Result<Exit> ControllerClient::change_with_age(const std::string& path, Json body, bool mutes) {
  // Under --id it may be the retry of an earlier command, whose age nobody knows.
  if (id_.empty()) given_ = Clock::now();
  goes_to_all_ = mutes;
  return change("POST", path, std::move(body));
}

Result<Exit> ControllerClient::follow_up(const std::string& method, const std::string& path, Json body) {
  id_.clear();
  remote_.json = false;
  is_following_up_ = true;
  return change(method, path, std::move(body));
}

Exit ControllerClient::unknown(const std::string& id, const std::string& why) const {
  if (remote_.json) fmt::print("{}\n", api::text_of({{"id", id}, {"outcome", "unavailable"}, {"error", why}}));
  fmt::print(stderr, "corvane: {}\n", why);
  return Exit::failed;
}

Result<Exit> ControllerClient::give_up(const Error& error) const {
  if (!is_unavailable_) return tl::unexpected(error);
  fmt::print(stderr, "corvane: {}\n", error.message);
  return Exit::failed;
}

Result<Exit> ControllerClient::change_at(const std::string& at, const std::string& path, Json body) {
  if (at.empty()) return change("POST", path, std::move(body));
  if (at.starts_with('+')) body["offset"] = at.substr(1);
  const bool may_have_moved = at.starts_with('+') && !id_.empty();
  const Clock::time_point typed = Clock::now();
  const Clock::time_point deadline = typed + from_seconds(wait_s_);
  for (;; std::this_thread::sleep_for(kBetweenTries)) {
    const Result<std::string> resolved = resolve_time(at, typed);
    if (!resolved) return give_up(resolved.error());
    const Result<std::string> first = may_have_moved ? time_of_first_try(path, body) : std::string();
    if (first) {
      body["at"] = first->empty() ? *resolved : *first;
      return change("POST", path, std::move(body));
    }
    if (Clock::now() >= deadline) return unknown(id_, first.error().message);
  }
}

/// Empty if nothing is armed under --id, and an error if only an unheard receiver could tell. A leader has just
/// answered, so none is waited for.
Json ControllerClient::ask_once(const std::string& target) {
  const double wait_s = std::exchange(wait_s_, 0);
  const Result<http::Response> response = persist({"GET", target});
  wait_s_ = wait_s;
  Json answer = response ? Json::parse(response->body, nullptr, false) : Json();
  return answer.is_object() ? answer : Json::object();
}

std::optional<std::uint64_t> ControllerClient::last_order() {
  const Json last = ask_once("/api/v1/log?limit=1")["last"];
  return last.is_number_unsigned() ? std::optional(last.get<std::uint64_t>()) : std::nullopt;
}

bool ControllerClient::has_been_taken() {
  if (id_.empty()) return false;
  const Json outcome = ask_once("/api/v1/requests/" + http::percent_encoded(id_) + "?wait_ms=0")["outcome"];
  return outcome.is_string() && outcome != "refused" && outcome != "unavailable";
}

Result<std::string> ControllerClient::time_of_first_try(const std::string& path, const Json& body) {
  // The receivers' tables outlive the log.
  Json armed = ask_once("/api/v1/armed?unconfirmed=true");
  for (Json& change : armed["changes"]) {
    if (change.is_object() && change["id"] == id_ && change["at"].is_string()) return change["at"];
  }
  if (ask_once("/api/v1/requests/" + http::percent_encoded(id_)).contains("outcome")) return std::string();
  if (!armed["changes"].is_array()) return fail("no controller can say what is armed under the id {}", id_);
  const Json& unheard = armed["unheard"];
  const auto wait_for = [&](const Json& receiver) {
    return fail("{} has not been heard, and may be armed under the id {}: send it again later, or give a time of day",
                receiver.get<std::string>(), id_);
  };
  for (const Json& edit : body.value("edits", Json::array())) {
    if (std::count(unheard.begin(), unheard.end(), edit["receiver"]) > 0) return wait_for(edit["receiver"]);
  }
  // A scene is not listed while an unheard receiver may have a part of it.
  if (!unheard.empty() && !body.contains("edits") && !ask_once(path.substr(0, path.rfind('/'))).contains("routes"))
    return wait_for(unheard.front());
  return std::string();
}

Result<api::TimeZone> ControllerClient::time_zone() {
  const auto read = [](const http::Response& response) -> Result<api::TimeZone> {
    const Json show = Json::parse(response.body, nullptr, false);
    if (!show.contains("time_zone_minutes")) return fail("the controller does not give the show's time zone");
    return with_offset_of(show, {1min * show["time_zone_minutes"].get<int>()});
  };
  if (!time_zone_) time_zone_ = persist({"GET", "/api/v1/show?unconfirmed=true"}).and_then(read);
  return *time_zone_;
}

std::string ControllerClient::date_and_time(const Json& time) {
  const std::optional<ShowTime> parsed = time.is_string() ? api::parse_time(time.get<std::string>()) : std::nullopt;
  if (!parsed) return "-";
  const std::string text = time_zone().value_or(api::TimeZone{}).format(*parsed);
  return fmt::format("{} {}{}", text.substr(0, 10), text.substr(11, 12), time_zone() ? "" : " UTC");
}

Result<std::string> ControllerClient::resolve_time(const std::string& text, Clock::time_point typed) {
  // A time that is copied from the API, with its nine decimals, keeps its meaning.
  if (const auto copied = api::parse_time(text); copied && api::format_time(*copied) == text) return text;
  const std::optional<Duration> ahead = text.starts_with('+') ? show::parse_duration(text.substr(1)) : std::nullopt;
  if (!ahead && !api::TimeZone{}.parse(text, {}))
    return fail("--at {}: write +10s, 21:30:00, or 2027-07-11T21:30:00", text);
  const Result<Json> status = get("/api/v1/status");
  if (!status) return tl::unexpected(status.error());
  const Json& time = (*status)["time"];
  const std::optional<ShowTime> now = time.is_string() ? api::parse_time(time.get<std::string>()) : std::nullopt;
  is_unavailable_ = !now;
  if (!now) return fail("--at {}: no device has told the controller the show time yet", text);
  if (ahead) {
    // A rig's time need not pass as this machine's does.
    const Duration waited = Clock::now() - typed;
    const bool counts = waited > kLeastWait && !ask_once("/api/v1/health").value("rehearsal", false);
    // A reply gives the time of a sample, so only such a time can be read back for a retry.
    return api::format_time(media::time_of(control::whole_millisecond_after(*now + *ahead - (counts ? waited : 0s))));
  }
  is_unavailable_ = !time_zone();
  return time_zone().map(
      [&](api::TimeZone zone) { return api::format_time(*with_offset_of(*status, zone).parse(text, *now)); });
}

}  // namespace corvane::cli
