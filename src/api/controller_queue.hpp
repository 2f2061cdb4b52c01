// The only way between one of the server's threads and the controller's. Neither ever waits for the other's work.
#pragma once

#include <deque>
#include <mutex>

#include "api/incident_backlog.hpp"
#include "control/controller_api.hpp"
#include "http/server.hpp"

namespace corvane::api {

/// A mute passes the questions that wait, but no other mute or unmute, since the later of those must win.
/// A follow-up is the server's own question about work that it has accepted. It takes none of the clients' room.
enum class Urgency : std::uint8_t { follow_up, usual, unmute, mute };

class ControllerQueue {
 public:
  using ShowListener = std::function<void(const control::StoredShow&)>;

  /// Sends the mute of a question that waits. See control::ControllerApi::mute_ahead().
  using MuteAhead = std::function<void(control::ControllerApi&)>;

  /// `on_show` is called on the server's thread, before the first result or event from that version of the show.
  ControllerQueue(http::Executor& server, ShowListener on_show) : server_(server), on_show_(std::move(on_show)) {}

  /// Has `question` put to the desk on the controller's thread, and then `use` given the result on the server's.
  /// A question should only copy. Results and events arrive in the order in which they happened.
  template <class Question, class Use>
  void ask(Question question, Use use, Urgency urgency = Urgency::usual, MuteAhead ahead = {}) {
    auto run = [this, question = std::move(question), use = std::move(use)](control::ControllerApi& desk) mutable {
      auto result = question(desk);
      pass_on_show(desk);
      server_.post([result = std::move(result), use = std::move(use)]() mutable { use(std::move(result)); });
    };
    add({std::move(run), urgency, std::move(ahead)});
  }

  /// Whether a client's question may be added.
  bool has_room_for(Urgency urgency);

  /// For the server's thread, which alone asks.
  std::uint64_t questions_asked() const { return asked_; }

  /// Before the server starts. `listener` is called on the server's thread.
  void subscribe(std::function<void(const control::Event&)> listener) { listeners_.push_back(std::move(listener)); }

  /// `wake` is to give the controller a turn soon. It is called on either thread while a question waits.
  void wake_with(const std::function<void()>& wake);

  /// On the controller's thread, before each turn. `must_wait` is asked after each question has come, and holds it
  /// back. A mute leaves in the turn that follows, so no long question comes after one: returns whether it `has_muted`.
  bool attend(control::ControllerApi& desk, const std::function<bool()>& must_wait, bool has_muted = false);

  /// On the controller's thread. The first attend() does so too.
  void listen_to(control::ControllerApi& desk);

  /// On the controller's thread, while another does its long work. Each goes once.
  void send_mutes_ahead(control::ControllerApi& desk);

 private:
  struct Errand {
    std::function<void(control::ControllerApi&)> run;
    Urgency urgency = Urgency::usual;
    MuteAhead ahead;
  };

  void add(Errand errand);
  bool has_unmute();
  std::optional<Errand> take(const std::function<bool()>& must_wait, Urgency least);
  void pass_on(const control::Event& event);
  void pass_on_show(const control::ControllerApi& desk);

  http::Executor& server_;
  ShowListener on_show_;
  std::shared_ptr<const control::StoredShow> show_;  ///< the last that was passed on
  std::mutex mutex_;
  std::function<void()> wake_ = [] {};
  std::deque<Errand> waiting_;
  std::size_t follow_ups_ = 0;  ///< among those that wait
  std::vector<std::function<void(const control::Event&)>> listeners_;
  IncidentBacklog incidents_;
  std::uint64_t asked_ = 0;
  bool subscribed_ = false;
  bool was_held_back_ = false;
  std::int64_t turns_to_yield_ = 0;  ///< while the controller is behind
};

}  // namespace corvane::api
