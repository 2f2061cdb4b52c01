// One controller's web service, and what each group of endpoints is given to work with.
#pragma once

#include <sys/types.h>

#include <map>

#include "api/background_queue.hpp"
#include "api/controller_queue.hpp"
#include "api/read_queue.hpp"
#include "api/router.hpp"
#include "api/show_log.hpp"
#include "api/status_poller.hpp"
#include "assembly/controller_services.hpp"
#include "wire/sdp.hpp"

namespace corvane::api {

/// Of a request that carries a show file: the longest file, with its quotes and line ends escaped.
inline constexpr std::size_t kLongestShowBody = 40 << 20;

class Service {
 public:
  /// `file` is the show until the controller has read its store. `notice` is called on the server's thread.
  Service(const show::Show& file, NodeId node, std::unique_ptr<http::Server> listener, Access access, ShowLog log,
          std::function<assembly::StoreNotice()> notice);
  ~Service() { server->stop(); }

  /// Once every endpoint has been added.
  void start() { server->start(reads_); }

  /// Where every request must enter, so that reads take their turn.
  http::Site& site() { return reads_; }

  /// On the controller's thread, before each turn. A leader whose lease has run out answers nothing until it has
  /// renewed the lease or stepped down.
  void attend(control::ControllerApi& desk) {
    controller_queue.attend(desk, [&] { return !notice_().may_lead && desk.leadership().leading; });
  }

  /// As at the last survey, unless the lease has run out since.
  control::Leadership leadership() const;

  /// As ControllerQueue::ask(), but a controller that does not lead sends the caller to the one that does.
  template <class Question, class Use>
  void ask_leader(const Call& call, Question question, Use use, Urgency urgency = Urgency::usual,
                  ControllerQueue::MuteAhead ahead = {}) {
    if (!controller_queue.has_room_for(urgency)) return call.refuse(503, "too many requests are waiting; try again");
    using Answer = tl::expected<std::invoke_result_t<Question, control::ControllerApi&>, control::Leadership>;
    controller_queue.ask(
        [question = std::move(question)](control::ControllerApi& desk) {
          const control::Leadership leadership = desk.leadership();
          return leadership.leading ? Answer(question(desk)) : Answer(tl::unexpect, leadership);
        },
        [this, call, use = std::move(use)](Answer answer) {
          answer ? use(std::move(*answer)) : send_to_leader(call, answer.error());
        },
        urgency, std::move(ahead));
  }

  /// Calls `work` if this controller leads, and so has the stored show. Else sends the caller to the one that does.
  template <class Work>
  void as_leader(const Call& call, Work work, ControllerQueue::MuteAhead ahead = {}) {
    ask_leader(
        call, [](control::ControllerApi&) { return true; }, [work = std::move(work)](bool) { work(); }, Urgency::usual,
        std::move(ahead));
  }

  /// As ask_leader(), but answers 503 while the leader's show may be an old one, unless `old_will_do`.
  template <class Question, class Use>
  void ask_about_show(const Call& call, Question question, Use use, bool old_will_do = false) {
    ask_leader(
        call,
        [question = std::move(question)](control::ControllerApi& desk) {
          return std::pair(desk.may_have_old_show(), question(desk));
        },
        [call, use = std::move(use), old_will_do](const auto& answer) {
          if (!answer.first || old_will_do) return use(answer.second);
          refuse_old_show(call);
        });
  }

  /// For work on a whole show file, which would hold up other clients. `work` is given a copy of the show on another
  /// thread, and may throw BadRequest. Then `use` is given its result on the server's thread.
  template <class Work, class Use>
  void in_background(const Call& call, Work work, Use use) {
    if (!background_.has_room_for(call))
      return call.refuse(503, "the controller is working on your other files; try again");
    using Outcome = tl::expected<std::invoke_result_t<Work, const show::Show&>, http::Response>;
    const auto outcome = std::make_shared<Outcome>(tl::unexpect, http::Response{});
    background_.add(
        call,
        [outcome, work = std::move(work), running = show] {
          try {
            *outcome = work(running);
          } catch (const BadRequest& bad) {
            *outcome = tl::unexpected(error_response(400, bad.why));
          } catch (const std::exception& error) {
            *outcome = tl::unexpected(error_response(500, error.what()));
          }
        },
        [outcome, call, use = std::move(use)] {
          try {
            *outcome ? use(std::move(**outcome)) : call.responder->respond(outcome->error());
          } catch (const BadRequest& bad) {
            call.refuse(400, bad.why);
          }
        });
  }

  static void refuse_old_show(const Call& call) {
    call.refuse(503, "the controller's show may be older than the nodes'; try again");
  }

  std::map<std::string, bool> etcd_members() const { return notice_().members; }
  bool knows_a_leader() const { return !notice_().leader.empty(); }

  /// A redirection, or if no leader is known an error that says why.
  void send_to_leader(const Call& call, const control::Leadership& leadership) const;

  /// Passes a request to the rig's launcher, and `use` its reply. An error is answered here.
  std::function<void(const Call& call, const Json& request, std::function<void(const Json&)> use)> ask_launcher;

  /// Has `submission` called on the controller's thread, and answers with the outcome. See serve_changes().
  using Submission = std::function<control::Reply(control::ControllerApi&)>;
  std::function<void(const Call& call, const Submission& submission)> submit;

  /// Answers as for any request, with the keys of `rest` too. It waits only for the store to have a pending one.
  std::function<void(const Call& call, const control::Reply& reply, const Json& rest)> send_reply;

  /// Adds the time to `entry`.
  std::function<void(const Json& entry)> add_to_show_log;

  /// The last that was recalled. Empty if there is none.
  std::function<std::string()> active_scene;

  /// Before the server starts. Each adds what it knows to the answer of /api/v1/health.
  std::vector<std::function<void(Json& health)>> health_additions;

  NodeId home() const { return home_; }

  /// This controller, as it describes itself.
  Json describe(const control::Leadership& leadership) const;

  /// Before the server starts. `listener` is called once `show` has changed.
  void on_new_show(std::function<void()> listener) { show_listeners_.push_back(std::move(listener)); }

  /// For the server's thread only. It changes before any answer or event that has the new version's positions.
  show::Show show;
  show::Show listed;  ///< the same without what has been removed, and so with other positions
  control::ShowVersion version = 0;
  const std::unique_ptr<http::Server> server;
  ControllerQueue controller_queue;
  Router router;
  StatusPoller poller;
  std::deque<std::uint64_t> logged_orders;  ///< the marks of the last orders in the show log
  std::map<Uid, wire::Sdp> given_sdps;      ///< the last of each of the show's streams
  std::uint32_t plant_id = 0;     ///< of the keys. It is set before any other answer comes from the controller
  std::optional<pid_t> launcher;  ///< the rig's, which can inject faults. Set it before start()

 private:
  void follow(const control::StoredShow& stored);

  ReadQueue reads_{router, *server, controller_queue};
  BackgroundQueue background_{*server};
  NodeId home_;
  std::vector<std::function<void()>> show_listeners_;
  std::string name_;
  std::function<assembly::StoreNotice()> notice_;
};

/// For how long the answer to a change may be held. It throws BadRequest.
Duration wait_of(const Call& call, std::uint64_t usual_ms = 2'000);

// The groups of endpoints. To add one, write such a function and call it in the service's constructor.
void serve_changes(Service& service);
void serve_show_diff(Service& service);
void serve_listings(Service& service);
void serve_outputs(Service& service);
void serve_streams(Service& service);
void serve_events(Service& service);
void serve_labels(Service& service);
void serve_stream_edits(Service& service);
void serve_sheets(Service& service);
void serve_backups(Service& service);
void serve_health(Service& service);
void serve_what_if(Service& service);
void serve_shelf(Service& service);
void serve_active_scene(Service& service);
void serve_metrics(Service& service);
void serve_show_log(Service& service, ShowLog log);
void serve_rehearsal(Service& service);
void serve_orders(Service& service);

}  // namespace corvane::api
