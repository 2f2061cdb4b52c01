// jack_card [NAME]: a stereo card that is plugged into a running JACK server, as PipeWire shows one. SIGINT unplugs it.
#include <jack/jack.h>

#include <csignal>
#include <cstdio>
#include <string>

int main(int count, char** words) {
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop, nullptr);
  const char* name = count > 1 ? words[1] : "card";
  jack_client_t* client = jack_client_open(name, JackOptions(JackNoStartServer | JackUseExactName), nullptr);
  if (!client) return 1;
  for (const std::string number : {"1", "2"}) {
    jack_port_register(client, ("out_" + number).c_str(), JACK_DEFAULT_AUDIO_TYPE, JackPortIsInput | JackPortIsPhysical,
                       0);
    jack_port_register(client, ("in_" + number).c_str(), JACK_DEFAULT_AUDIO_TYPE, JackPortIsOutput | JackPortIsPhysical,
                       0);
  }
  jack_set_process_callback(
      client, [](jack_nframes_t, void*) { return 0; }, nullptr);
  int signal = 0;
  if (jack_activate(client) == 0) {
    std::fputs("plugged in\n", stderr);
    sigwait(&stop, &signal);
  }
  return jack_client_close(client);
}
