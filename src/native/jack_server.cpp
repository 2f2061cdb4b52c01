#include "native/jack_server.hpp"

#include <jack/jack.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace corvane::native {
namespace {

bool answers() {
  jack_client_t* client = jack_client_open("corvane-probe", JackNoStartServer, nullptr);
  return client && jack_client_close(client) == 0;
}

}  // namespace

Result<std::unique_ptr<JackServer>> JackServer::start(const std::string& name, const std::string& card, int period) {
  // In synchronous mode a period reaches the card in the cycle that made it.
  std::vector<std::string> words{"jackd", "--name", name, "--sync", "--realtime-priority", "70", "-d"};
  if (card == "dummy") {
    words.push_back(card);
  } else {
    words.insert(words.end(), {"alsa", "--device", card});
  }
  words.insert(words.end(), {"--rate", "48000", "--period", std::to_string(period)});
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  setenv("JACK_DEFAULT_SERVER", name.c_str(), 1);
  setenv("JACK_NO_AUDIO_RESERVATION", "1", 1);  // which would need a desktop's message bus
  const pid_t process = fork();
  if (process < 0) return refused("start jackd");
  if (process == 0) {
    setpgid(0, 0);  // Ctrl-C must end the client first
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    unsetenv("NOTIFY_SOCKET");  // or jackd would tell systemd that the service is ready
    execvp(arguments[0], arguments.data());
    _exit(1);
  }
  auto server = std::make_unique<JackServer>(process);
  jack_set_error_function([](const char*) {});
  while (!answers()) {
    if (server->has_ended()) {
      return fail("jackd did not start on \"{}\"; install jackd2, and see /proc/asound/cards for the cards' names",
                  card);
    }
    std::this_thread::sleep_for(50ms);
  }
  return server;
}

JackServer::~JackServer() {
  if (process_ != 0 && kill(process_, SIGTERM) == 0) waitpid(process_, nullptr, 0);
}

bool JackServer::has_ended() {
  if (process_ != 0 && waitpid(process_, nullptr, WNOHANG) != 0) process_ = 0;
  return process_ == 0;
}

}  // namespace corvane::native
