// An HTTP/1.1 server on a thread of its own, with bounds on all that a client can make it hold.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/time.hpp"
#include "http/message.hpp"

namespace corvane::http {

inline constexpr std::size_t kLongestBody = 8 << 20;

/// The way back to one client. Keep it to answer later, but use it only on the server's thread.
class Responder {
 public:
  virtual ~Responder() = default;

  /// Only the first answer counts.
  virtual void respond(Response response) = 0;

  /// Instead: answers with a body that never ends, and that append() continues.
  virtual void begin_stream(Response response) = 0;

  /// False once the client has gone, or has been dropped for reading too slowly.
  virtual bool append(std::string_view more) = 0;

  /// From any thread. True soon after the client of a read has hung up, so that its work can be dropped.
  virtual bool has_gone() const { return false; }
};

/// Called on the server's thread, and never to block.
class Site {
 public:
  virtual ~Site() = default;

  /// Sees a request before its body is read, and may turn it away.
  virtual std::optional<Response> screen(const Request& head) = 0;

  /// Of a request that screen() has let through.
  virtual std::size_t longest_body(const Request& head) = 0;

  virtual void handle(Request request, std::shared_ptr<Responder> responder) = 0;

  /// Words for an error that the server finds by itself.
  virtual Response error(int status, std::string_view why) = 0;
};

struct Certificate {
  std::filesystem::path chain;
  std::filesystem::path key;
};

/// A thread that takes work.
class Executor {
 public:
  virtual ~Executor() = default;

  /// From any thread: has `work` done on this one.
  virtual void post(std::function<void()> work) = 0;
  virtual void after(Duration delay, std::function<void()> work) = 0;

  /// From this thread: has `work` done on another, after any given before, and then `then` on this one.
  virtual void in_background(std::function<void()> work, std::function<void()> then) = 0;
};

class Server : public Executor {
 public:
  /// Listens at once, but answers nobody before start().
  static Result<std::unique_ptr<Server>> open(const Address& address, const std::optional<Certificate>& certificate);

  /// Whether open() could use it.
  static Result<> check(const Certificate& certificate);

  /// With the port that the kernel chose.
  virtual Address address() const = 0;

  /// `site` lives until stop() has returned.
  virtual void start(Site& site) = 0;
  virtual void stop() = 0;

  /// A thread beside the server's own, for work that must not keep the server from reading. It starts and stops with
  /// it.
  virtual Executor& second_thread() { return *this; }
};

}  // namespace corvane::http
