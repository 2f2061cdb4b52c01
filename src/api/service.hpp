// One controller's web service, and what each group of endpoints is given to work with.
#pragma once

#include <sys/types.h>

#include <map>

#include "api/read_queue.hpp"
#include "api/service_thread.hpp"
#include "api/show_log.hpp"
#include "api/status_poller.hpp"
#include "wire/sdp.hpp"

namespace corvane::api {

/// Of a request that carries a show file: the longest file, with its quotes and line ends escaped.
inline constexpr std::size_t kLongestShowBody = 40 << 20;

/// It has two threads. The server's own, the `front`, reads every request, and serves only the changes that a show
/// cannot wait for. Nothing there grows with the plant. Every other handler runs on the second, and so does all of this
/// class that does not say otherwise. See journal/edits-at-scale.md.
class Service : public ServiceThread, private http::Site {
 public:
  /// `file` is the show until the controller has read its store. `notice` is called on any thread.
  Service(const show::Show& file, NodeId node, std::unique_ptr<http::Server> opened, Access access, ShowLog log,
          const std::function<assembly::StoreNotice()>& notice);
  ~Service() override { listener->stop(); }

  /// Once every endpoint has been added.
  void start() { listener->start(site()); }

  /// Where every request must enter, on the front's thread.
  http::Site& site() { return *this; }

  /// On the controller's thread, before each turn. A leader whose lease has run out answers nothing until it has
  /// renewed the lease or stepped down.
  void attend(control::ControllerApi& desk);

  /// `wake` is to give the controller a turn soon.
  void wake_with(const std::function<void()>& wake);

  /// As at the last survey, unless the lease has run out since.
  control::Leadership leadership() const;

  std::map<std::string, bool> etcd_members() const { return notice_().members; }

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

  /// This controller, as it describes itself.
  Json describe(const control::Leadership& leadership) const;

  /// Before the server starts. `follow` is called once `show` has changed.
  void on_new_show(std::function<void()> follow) { show_listeners_.push_back(std::move(follow)); }

  /// As `model`, but no list ever becomes shorter.
  show::Show show;
  show::Show listed;  ///< the same without what has been removed, and so with other positions
  const std::shared_ptr<http::Server> listener;
  ServiceThread front;
  Router router;  ///< for both threads
  StatusPoller poller;
  std::deque<std::uint64_t> logged_orders;  ///< the marks of the last orders in the show log
  std::map<Uid, wire::Sdp> given_sdps;      ///< the last of each of the show's streams
  std::uint32_t plant_id = 0;     ///< of the keys. It is set before any other answer comes from the controller
  std::optional<pid_t> launcher;  ///< the rig's, which can inject faults. Set it before start()

 private:
  Service(const std::shared_ptr<const show::Show>& file, NodeId node, std::shared_ptr<http::Server> opened,
          Access access, ShowLog log, const std::function<assembly::StoreNotice()>& notice);

  void follow_show();

  std::optional<http::Response> screen(const http::Request& head) override { return router.screen(head); }
  std::size_t longest_body(const http::Request& head) override { return router.longest_body(head); }
  void handle(http::Request request, std::shared_ptr<http::Responder> responder) override;
  http::Response error(int status, std::string_view why) override { return router.error(status, why); }

  ReadQueue reads_{router, *server, controller_queue};
  std::vector<std::function<void()>> show_listeners_;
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
