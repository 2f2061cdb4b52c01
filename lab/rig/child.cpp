#include "rig/child.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "os/descriptor.hpp"
#include "os/scheduling.hpp"
#include "rig/threads.hpp"

namespace corvane::rig {
namespace {

/// Runs between vfork() and exec, on the parent's memory: it may make system calls and nothing else.
[[noreturn]] void become(const char* program, char* const* arguments, std::span<const int> inherited,
                         Child::Layout layout, const Redirections& to, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  for (const int descriptor : inherited) fcntl(descriptor, F_SETFD, 0);
  if (to.input >= 0) dup2(to.input, STDIN_FILENO);
  if (to.output >= 0) dup2(dup2(to.output, STDOUT_FILENO), STDERR_FILENO);
  if (to.network >= 0 && setns(to.network, CLONE_NEWNET) != 0) _exit(126);
  if (to.folder >= 0 && fchdir(to.folder) != 0) _exit(126);
  if (to.priority != os::Priority::ordinary) os::set_priority(to.priority);
  if (layout == Child::Layout::same) personality(ADDR_NO_RANDOMIZE);

  // A terminal sends Ctrl-C to every process of the plant, and the launcher must end them in good order.
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGINT);
  sigprocmask(SIG_SETMASK, &blocked, nullptr);

  execv(program, arguments);
  _exit(127);
}

// fork() would make every other thread of the launcher fault on its own pages.
[[gnu::noinline]] pid_t spawn(const char* program, char* const* arguments, std::span<const int> inherited,
                              Child::Layout layout, const Redirections& to, pid_t parent) {
  const pid_t id = vfork();
  if (id == 0) become(program, arguments, inherited, layout, to, parent);
  return id;
}

void signal_if_alive(pid_t id, int signal) {
  if (id != 0) kill(id, signal);
}

}  // namespace

Result<Child> Child::start(const std::vector<std::string>& arguments, std::span<const int> inherited, Layout layout,
                           const char* program, const Redirections& redirections) {
  std::vector<char*> pointers{program ? const_cast<char*>(program) : program_invocation_name};
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  // The running program, even if a build has since replaced its file.
  const pid_t id =
      spawn(program ? program : "/proc/self/exe", pointers.data(), inherited, layout, redirections, getpid());
  if (id < 0) return refused("start a process");
  return Child(id);
}

Child::~Child() {
  kill();
  while (id_ != 0 && waitpid(id_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void Child::kill() const {
  if (id_ == 0) return;
  ::kill(id_, SIGKILL);
  // Giving its memory back takes milliseconds, which its neighbours would spend waiting. So it does that on our cores.
  for (const int thread : threads_of(id_)) {
    os::set_priority(os::Priority::ordinary, thread);
    os::keep_to(os::allowed_cores(), thread);
  }
}

void Child::freeze() const { signal_if_alive(id_, SIGSTOP); }
void Child::thaw() const { signal_if_alive(id_, SIGCONT); }

bool Child::wait() {
  int status = -1;
  while (waitpid(id_, &status, 0) < 0 && errno == EINTR) {
  }
  id_ = 0;
  return status == 0;
}

std::optional<std::string> Child::reap() {
  int status = 0;
  if (id_ == 0 || waitpid(id_, &status, WNOHANG) != id_) return std::nullopt;
  id_ = 0;
  has_succeeded_ = status == 0;
  if (WIFEXITED(status)) return fmt::format("exit code {}", WEXITSTATUS(status));
  return fmt::format("signal {}, {}", WTERMSIG(status), sigdescr_np(WTERMSIG(status)));
}

}  // namespace corvane::rig
