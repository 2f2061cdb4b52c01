// How the crew's commands reach whichever controller leads, and see a change through when that changes.
#pragma once

#include <vector>

#include "api/time_of_day.hpp"
#include "cli/remote.hpp"
#include "http/client.hpp"

namespace corvane::cli {

inline constexpr char kTimeHelp[] =
    "Switch at this time: +10s, 21:30, 21:30:00.5 or 2027-07-11T21:30, in the show's time zone";

class ControllerClient {
 public:
  void declare(CLI::App& options);

  /// Adds those of a command that changes something.
  void declare_change(CLI::App& options);

  /// The same, for a command that makes a new version of the show, and so needs most keepers.
  void declare_change_of_show(CLI::App& options);

  bool wants_json() const { return remote_.json; }

  bool may_be_retry() const { return !id_.empty(); }

  /// Whether the leader's log has a request under --id, so that sending it again starts nothing.
  bool has_been_taken();

  /// The `order` of the newest entry in the leader's log. Empty unless a leader answers at once.
  std::optional<std::uint64_t> last_order();

  const std::vector<std::string>& switched_off() const { return switched_off_; }

  const Remote& remote() const { return remote_; }

  /// Those that --controller names.
  const std::vector<std::string>& named() const { return addresses_; }

  /// Fails if another person's program has the address that a command tries when it is given none.
  Result<> check_usual_api() const;

  /// With --json, prints the error as {"error": …}.
  tl::unexpected<Error> report(Error error) const;

  /// The leader's verdict and alarms. Each of `addresses` is asked just once, and nothing is printed.
  /// With `is_patient`, a controller that is held up has some seconds to answer.
  Result<Json> health(const std::vector<std::string>& addresses, bool is_patient = false) const;

  /// The body of a successful answer. With --json, an error is printed as {"error": …} too.
  Result<std::string> fetch(const std::string& target) { return fetch(http::Request{"GET", target}); }
  Result<Json> get(const std::string& target);

  /// For a question that has a body, and changes nothing.
  Result<Json> post(const std::string& target, const Json& body);

  /// Prints the answer: as it is with --json, or else with `print`.
  Result<Exit> list(const std::string& target, const std::function<void(const Json&)>& print);

  using Renew = std::function<Result<>(const std::string& code, Json& body)>;

  /// Sends the same request, under one id, until its outcome is final or the time is up; and prints how it stands.
  /// `explain` may print more about a refusal. `renew` may edit the body after a try that was `unavailable`,
  /// and is given that answer's `code`, if it has one.
  Result<Exit> change(const std::string& method, const std::string& path, Json body,
                      const std::function<void(const Json&)>& explain = {}, const Renew& renew = {});

  /// As change(). Every try states its age, and a mute goes to all the controllers at once, since any can pass it on.
  Result<Exit> change_with_age(const std::string& path, Json body, bool mutes);

  /// A second change that completes the command's own. It has an id of its own, and prints only what goes wrong.
  Result<Exit> follow_up(const std::string& method, const std::string& path, Json body);

  /// A POST that is to take effect `at` a time as kTimeHelp describes it, unless that is empty.
  /// Under the --id of an earlier try, a relative time means what it meant then.
  Result<Exit> change_at(const std::string& at, const std::string& path, Json body);

  /// After a read that a change needed has failed. If no controller could answer, the change was not refused.
  Result<Exit> give_up(const Error& error) const;

  /// As fetch(), but empty if there is no such thing and the change may be a retry, which only the controller can tell.
  Result<std::string> fetch_for_change(const std::string& target);

  /// One of the API's times as the crew's watches show it, with its date. If the controller does not give the show's
  /// time zone, it is in UTC and says so.
  std::string date_and_time(const Json& time);

 private:
  Result<api::TimeZone> time_zone();
  Result<std::string> body_of(Result<http::Response> response);
  Result<std::string> resolve_time(const std::string& text, std::chrono::steady_clock::time_point typed);
  Json ask_once(const std::string& target);
  Result<std::string> time_of_first_try(const std::string& path, const Json& body);
  Exit unknown(const std::string& id, const std::string& why) const;
  Result<std::string> fetch(http::Request request);
  Result<Json> parsed(const Result<std::string>& body) const;
  Result<> find_controllers();
  Result<http::Address> address_of(const std::string& text) const;
  bool would_expose_token(const http::Address& address) const;
  http::Client client_for(const http::Address& address) const;
  std::size_t position_of(const http::Address& address);
  bool may_ask(const http::Address& leader, http::Client& standby, Duration patience) const;
  Result<http::Response> read(std::size_t controller, const http::Request& request, Duration patience,
                              std::chrono::steady_clock::time_point deadline);
  /// Given an answer, it may edit the request's body for the next try. True if it did.
  using Amend = std::function<Result<bool>(const http::Response& answer, std::string& body)>;
  http::Request with_age(http::Request request) const;
  Result<http::Response> persist(http::Request request, const Amend& amend = {});

  Remote remote_;
  std::vector<std::string> addresses_;
  std::string token_;
  std::string authority_;
  bool insecure_ = false;
  double wait_s_ = 10;
  std::string id_;
  std::string who_;
  std::vector<std::string> switched_off_;
  bool emergency_ = false;
  bool is_following_up_ = false;
  bool goes_to_all_ = false;
  std::optional<std::chrono::steady_clock::time_point> given_;  ///< of a mute, an unmute or a tone
  bool is_unavailable_ = false;                                 ///< the last read found no controller that could answer
  std::vector<http::Client> controllers_;
  std::size_t last_to_answer_ = 0;                  ///< of `controllers_`; it is asked first
  std::optional<Result<api::TimeZone>> time_zone_;  ///< once it has been asked for
};

}  // namespace corvane::cli
