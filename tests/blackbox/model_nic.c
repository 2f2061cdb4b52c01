// A stand-in for two network cards that stamp PTP, each with a clock of its own, on the interfaces "red" and "blue".
// It is preloaded into one node. NIC_STATE names that node's settings, which a test may change while it runs, and
// NIC_WIRE a file that all nodes share, so that a packet arrives exactly 300 ns after it left.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <time.h>
#include <linux/errqueue.h>
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/ptp_clock.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

struct card {
  int64_t absent;      // the driver has registered no clock yet
  int64_t life;        // it rises when the driver registers its clock afresh: earlier descriptors give ENODEV
  int64_t is_on;       // set by SIOCSHWTSTAMP
  int64_t busy_ns;     // it holds one stamp of a departure, and stamps no other for this long
  int64_t read_ns;     // its clock is behind a slow bus: a reading takes this long...
  int64_t wander_ns;   // ...and is latched within this much of the middle
  int64_t deaf;        // it stamps no arrivals
  int64_t stamped, skipped;
  int64_t free_at;
  int64_t spare[6];
};
enum { kSlots = 1 << 16 };
static struct card* cards;
static struct { uint64_t key; int64_t at; }* wire;
static struct { int leg; int64_t life; } opened[4096];
static int (*real_ioctl)(int, unsigned long, void*);
static int (*real_open)(const char*, int, int);
static ssize_t (*real_sendmsg)(int, const struct msghdr*, int);
static int (*real_recvmmsg)(int, struct mmsghdr*, unsigned, int, struct timespec*);
static int (*real_close)(int);

static void* shared(const char* variable, size_t size) {
  int file = real_open(getenv(variable), O_RDWR | O_CREAT, 0600);
  if (file < 0 || ftruncate(file, size)) abort();
  void* memory = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  real_close(file);
  return memory;
}
__attribute__((constructor)) static void begin(void) {
  if (cards) return;
  real_ioctl = dlsym(RTLD_NEXT, "ioctl"), real_open = dlsym(RTLD_NEXT, "open"), real_close = dlsym(RTLD_NEXT, "close");
  real_sendmsg = dlsym(RTLD_NEXT, "sendmsg"), real_recvmmsg = dlsym(RTLD_NEXT, "recvmmsg");
  cards = shared("NIC_STATE", 2 * sizeof *cards);
  wire = shared("NIC_WIRE", kSlots * sizeof *wire);
}

static int64_t now(clockid_t clock) {
  struct timespec it;
  clock_gettime(clock, &it);
  return it.tv_sec * 1000000000LL + it.tv_nsec;
}
static int64_t card_time(int leg, int64_t raw) { return raw + (leg ? raw / 50000 + 7000000000000LL : -raw / 100000 + 3000000000LL); }
static struct ptp_clock_time ptp_time(int64_t ns) { return (struct ptp_clock_time){ns / 1000000000, ns % 1000000000}; }
static int leg_named(const char* name) { return !strcmp(name, "red") ? 0 : !strcmp(name, "blue") ? 1 : -1; }
static int leg_of(int socket) {
  char name[IFNAMSIZ] = "";
  socklen_t size = sizeof name;
  getsockopt(socket, SOL_SOCKET, SO_BINDTODEVICE, name, &size);
  return leg_named(name);
}
static uint64_t key_of(const unsigned char* ptp, int leg) {
  uint64_t key = 1469598103934665603ULL + leg;
  for (int at = 0; at < 44; ++at) key = (key ^ ptp[at]) * 1099511628211ULL;
  return key ^ key >> 29;
}

int open(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  begin();
  if (strncmp(path, "/dev/ptp", 8)) return real_open(path, flags, mode);
  int leg = path[8] - '0';
  if (leg < 0 || leg > 1 || cards[leg].absent) return errno = ENOENT, -1;
  int file = real_open("/dev/null", flags, 0);
  if (file >= 0 && file < 4096) opened[file].leg = leg + 1, opened[file].life = cards[leg].life;
  return file;
}
int open64(const char*, int, ...) __attribute__((alias("open")));
int close(int file) {
  begin();
  if (file >= 0 && file < 4096) opened[file].leg = 0;
  return real_close(file);
}

static int clock_ioctl(int file, unsigned long request, void* argument) {
  int leg = opened[file].leg - 1;
  struct card* card = &cards[leg];
  if (card->absent || opened[file].life != card->life) return errno = ENODEV, -1;
  if (request == PTP_SYS_OFFSET_PRECISE && !card->read_ns) {
    struct ptp_sys_offset_precise* both = argument;
    int64_t raw = now(CLOCK_MONOTONIC_RAW);
    both->sys_monoraw = ptp_time(raw), both->device = ptp_time(card_time(leg, raw)), both->sys_realtime = ptp_time(now(CLOCK_REALTIME));
    return 0;
  }
  if (request != PTP_SYS_OFFSET_EXTENDED) return errno = EOPNOTSUPP, -1;
  struct ptp_sys_offset_extended* tries = argument;
  for (unsigned each = 0; each < tries->n_samples; ++each) {
    int64_t raw, real, took;
    do raw = now(CLOCK_MONOTONIC_RAW), real = now(CLOCK_REALTIME), took = now(CLOCK_MONOTONIC_RAW) - raw;
    while (took > 300);
    while (now(CLOCK_MONOTONIC_RAW) < raw + took + card->read_ns) {}
    int64_t latch = raw + took / 2 + card->read_ns / 2 + random() % (2 * card->wander_ns + 1) - card->wander_ns;
    tries->ts[each][0] = ptp_time(real), tries->ts[each][1] = ptp_time(card_time(leg, latch)), tries->ts[each][2] = ptp_time(real + card->read_ns);
  }
  return 0;
}

int ioctl(int file, unsigned long request, void* argument) {
  begin();
  if (file >= 0 && file < 4096 && opened[file].leg) return clock_ioctl(file, request, argument);
  struct ifreq* asked = argument;
  int is_ours = request == SIOCETHTOOL || request == SIOCSHWTSTAMP || request == SIOCGHWTSTAMP;
  int leg = is_ours ? leg_named(asked->ifr_name) : -1;
  if (leg < 0) return real_ioctl(file, request, argument);
  struct card* card = &cards[leg];
  if (request != SIOCETHTOOL) {
    struct hwtstamp_config* config = (void*)asked->ifr_data;
    if (card->absent) return errno = EINVAL, -1;
    if (request == SIOCSHWTSTAMP) card->is_on = config->tx_type == HWTSTAMP_TX_ON && config->rx_filter != HWTSTAMP_FILTER_NONE;
    else *config = (struct hwtstamp_config){0, card->is_on ? HWTSTAMP_TX_ON : 0, card->is_on ? HWTSTAMP_FILTER_PTP_V2_EVENT : 0};
    return 0;
  }
  struct ethtool_ts_info* info = (void*)asked->ifr_data;
  if (info->cmd == ETHTOOL_GDRVINFO) return strcpy(((struct ethtool_drvinfo*)info)->driver, "model"), 0;
  int failed = real_ioctl(file, request, argument);
  if (failed || info->cmd != ETHTOOL_GET_TS_INFO || card->absent) return failed;
  info->so_timestamping |= SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_RAW_HARDWARE;
  info->phc_index = leg, info->tx_types = 3, info->rx_filters = 1 | 1 << HWTSTAMP_FILTER_PTP_V2_EVENT;
  return 0;
}

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  begin();
  struct card* stamping = 0;
  for (struct cmsghdr* it = CMSG_FIRSTHDR(message); it; it = CMSG_NXTHDR((struct msghdr*)message, it)) {
    int* wanted = (int*)CMSG_DATA(it);
    if (it->cmsg_level != SOL_SOCKET || it->cmsg_type != SO_TIMESTAMPING || !(*wanted & SOF_TIMESTAMPING_TX_HARDWARE)) continue;
    int leg = leg_of(socket);
    if (leg < 0 || message->msg_iov[0].iov_len < 44) continue;
    uint64_t key = key_of(message->msg_iov[0].iov_base, leg);
    int64_t at = now(CLOCK_MONOTONIC_RAW);
    wire[key % kSlots].at = at, wire[key % kSlots].key = key;
    if (cards[leg].is_on && at >= cards[leg].free_at) stamping = &cards[leg];
    ++*(stamping ? &cards[leg].stamped : &cards[leg].skipped);
    *wanted = stamping ? SOF_TIMESTAMPING_TX_SOFTWARE : 0;
  }
  ssize_t sent = real_sendmsg(socket, message, flags);
  // From the call's return, because a veth does all its delivery within the call and a card does none.
  if (stamping) stamping->free_at = now(CLOCK_MONOTONIC_RAW) + stamping->busy_ns;
  return sent;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned most, int flags, struct timespec* patience) {
  begin();
  // A stamp is handed over only as the card becomes free for the next.
  if (flags & MSG_ERRQUEUE && leg_of(socket) >= 0 && now(CLOCK_MONOTONIC_RAW) < cards[leg_of(socket)].free_at) return errno = EAGAIN, -1;
  int count = real_recvmmsg(socket, messages, most, flags, patience), leg = count > 0 ? leg_of(socket) : -1;
  unsigned skip = flags & MSG_ERRQUEUE ? 42 : 0;
  for (int each = 0; each < count && leg >= 0; ++each) {
    struct msghdr* message = &messages[each].msg_hdr;
    unsigned char* ptp = (unsigned char*)message->msg_iov[0].iov_base + skip;
    if (messages[each].msg_len < skip + 44 || (ptp[0] & 15) > 3 || (ptp[1] & 15) != 2) continue;
    if (!cards[leg].is_on || (!skip && cards[leg].deaf)) continue;
    for (struct cmsghdr* it = CMSG_FIRSTHDR(message); it; it = CMSG_NXTHDR(message, it)) {
      if (it->cmsg_level != SOL_SOCKET || it->cmsg_type != SCM_TIMESTAMPING) continue;
      struct timespec* stamps = (struct timespec*)CMSG_DATA(it);
      uint64_t key = key_of(ptp, leg);
      int64_t by_kernel = stamps[0].tv_sec * 1000000000LL + stamps[0].tv_nsec - now(CLOCK_REALTIME) + now(CLOCK_MONOTONIC_RAW);
      int64_t at = card_time(leg, wire[key % kSlots].key == key ? wire[key % kSlots].at + (skip ? 0 : 300) : by_kernel);
      stamps[2] = (struct timespec){at / 1000000000, at % 1000000000};
    }
  }
  return count;
}
