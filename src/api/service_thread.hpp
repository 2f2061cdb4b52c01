// What a handler works with on either of the service's two threads: the show, and its way to the controller.
#pragma once

#include "api/background_queue.hpp"
#include "api/controller_queue.hpp"
#include "api/router.hpp"
#include "assembly/controller_services.hpp"
#include "show/show.hpp"

namespace corvane::api {

/// What the document reads as. The controller has usually read it already.
Result<std::shared_ptr<const show::Show>> model_of(const control::StoredShow& stored);

/// All of it is for its own thread only.
class ServiceThread {
 public:
  /// `file` is the show until the controller has read its store. `on_new_show` is called once `model` has changed.
  ServiceThread(std::shared_ptr<http::Executor> thread, std::shared_ptr<const show::Show> file, NodeId node,
                std::function<assembly::StoreNotice()> notice, std::function<void()> on_new_show = {});

  /// As ControllerQueue::ask(), but a controller that does not lead sends the caller to the one that does.
  template <class Question, class Use>
  void ask_leader(const Call& call, Question question, Use use, Urgency urgency = Urgency::usual) {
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
        urgency);
  }

  /// Calls `work` if this controller leads, and so has the stored show. Else sends the caller to the one that does.
  template <class Work>
  void as_leader(const Call& call, Work work) {
    ask_leader(
        call, [](control::ControllerApi&) { return true; }, [work = std::move(work)](bool) { work(); });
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

  /// For work on a whole show file, which would hold up other clients. `work` is given the show on another
  /// thread, and may throw BadRequest. Then `use` is given its result on this one.
  template <class Work, class Use>
  void in_background(const Call& call, Work work, Use use) {
    if (!background_.has_room_for(call))
      return call.refuse(503, "the controller is working on your other files; try again");
    using Outcome = tl::expected<std::invoke_result_t<Work, const show::Show&>, http::Response>;
    const auto outcome = std::make_shared<Outcome>(tl::unexpect, http::Response{});
    background_.add(
        call,
        [outcome, work = std::move(work), running = model, client = call.responder.get()] {
          try {
            *outcome =
                client->has_gone() ? tl::unexpected(error_response(503, kClientHasGone)) : Outcome(work(*running));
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

  bool knows_a_leader() const { return !notice_().leader.empty(); }

  /// A redirection, or if no leader is known an error that says why.
  void send_to_leader(const Call& call, const control::Leadership& leadership) const;

  NodeId home() const { return home_; }

  /// It changes before any answer or event that has the new version's positions.
  std::shared_ptr<const show::Show> model;
  control::ShowVersion version = 0;
  const std::shared_ptr<http::Executor> server;
  ControllerQueue controller_queue;

 protected:
  std::string name_;
  std::function<assembly::StoreNotice()> notice_;

 private:
  void follow(const control::StoredShow& stored);

  BackgroundQueue background_{*server};
  NodeId home_;
  Uid uid_;
  std::function<void()> on_new_show_;
};

}  // namespace corvane::api
