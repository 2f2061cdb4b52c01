// What it costs a program that does nothing to be woken 1,000 times a second, by each way of waiting.
// Run it under chrt and taskset, on two cores. journal/sending.md has the figures.
#include "probe.h"

#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/socket.h>

static int64_t ran_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void keep_to_core(int which) {
  cpu_set_t all, one = {0};
  sched_getaffinity(0, sizeof all, &all);
  for (int core = 0; core < CPU_SETSIZE; ++core)
    if (CPU_ISSET(core, &all) && which-- == 0) CPU_SET(core, &one);
  sched_setaffinity(0, sizeof one, &one);
}

int main(void) {
  const char* names[] = {"ppoll with a timeout", "ppoll with none", "epoll with none", "a timer", "a timer, half as often"};
  int pair[2], epoll = epoll_create1(0);
  MUST(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair));
  const pid_t sender = fork();
  keep_to_core(sender == 0);
  for (; sender == 0; usleep(1000 - now_ns() / 1000 % 1000)) MUST(write(pair[1], "", 1));
  struct epoll_event event = {EPOLLIN};
  epoll_ctl(epoll, EPOLL_CTL_ADD, pair[0], &event);
  int64_t spent[5] = {0};
  for (int round = 0; round < 50; ++round) {
    const int way = round % 5;
    const int64_t before = ran_ns();
    for (const int64_t end = now_ns() + 100000000; now_ns() < end;) {
      char bytes[64];
      const struct timespec sweep = {0, 10000000 - now_ns() % 10000000};
      if (way < 2) ppoll(&(struct pollfd){pair[0], POLLIN}, 1, way == 0 ? &sweep : NULL, NULL);
      if (way == 2) epoll_wait(epoll, &event, 1, -1);
      if (way > 2) usleep(1000 * (way - 2));
      MUST(read(pair[0], bytes, sizeof bytes));
    }
    spent[way] += ran_ns() - before;
  }
  kill(sender, SIGKILL);
  for (int way = 0; way < 5; ++way) printf("%-24s %.2f%% of a core\n", names[way], spent[way] / 1e7);
}
