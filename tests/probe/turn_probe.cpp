// Preloaded into a plant, this library records the system calls, allocations and readings of the host's clock that a
// node's media thread makes, with its call stack. blackbox/turn_probe.py reads the records. For x86-64 Linux.
//
// Recording starts when the node sets its timer slack, just before its loop. The records are in a mapped file, so a
// node that is killed loses none. With TURN_PROBE_CALLGRIND set, it runs each node under callgrind instead.
#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdarg>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <iterator>
#include <string>
#include <vector>

extern "C" {
void* __libc_malloc(std::size_t);
void* __libc_calloc(std::size_t, std::size_t);
void* __libc_realloc(void*, std::size_t);
void* __libc_memalign(std::size_t, std::size_t);

/// Makes a system call from the one address that the filter lets through.
long untrapped_call(long first, long second, long third, long fourth, long fifth, long sixth, long number);
extern const char untrapped_address[];
}

asm(R"(
  .text
untrapped_call:
  .cfi_startproc
  mov %rcx, %r10
  mov 8(%rsp), %rax
  syscall
untrapped_address:
  ret
  .cfi_endproc
  .hidden untrapped_call, untrapped_address
)");

namespace {

/// Calls that have no system call number.
constexpr long kAllocation = -1;
constexpr long kClockReading = -2;

constexpr int kDepth = 55;

/// One place from which one call is made. blackbox/turn_probe.py has the same layout.
struct Site {
  std::uint64_t key;
  std::uint64_t count;
  std::uint64_t first;  ///< the serial number of its first call, among all of the thread's calls
  std::uint64_t last;
  long call;
  long arguments[4];              ///< of the first such call
  std::uintptr_t frames[kDepth];  ///< return addresses within the program's file, innermost first
};
constexpr std::size_t kSites = 4096;

char** words;  ///< of the command line
Site* sites;
std::uint64_t calls;
[[gnu::tls_model("initial-exec")]] thread_local bool recording = false;

std::string_view role() { return words[1] ? words[1] : ""; }
bool is_media_node() { return role() == "device" || role() == "switch" || role() == "grandmaster"; }

/// The name under which the calling thread's calls are recorded, or null if it takes no turns.
const char* name_of_loop() {
  char thread[16] = {};
  syscall(SYS_prctl, PR_GET_NAME, thread);
  if (std::string_view(thread) == "gateway") return "gateway";
  const bool is_node = is_media_node() || role() == "controller" || role() == "wall";
  return is_node && gettid() == getpid() ? words[2] : nullptr;
}

/// TURN_PROBE_ONLY is a list of names, with a space either side of each.
bool is_counted() {
  const char* only = std::getenv("TURN_PROBE_ONLY");
  if (!only) return is_media_node();
  return words[1] && words[2] && std::string_view(only).find(" " + std::string(words[2]) + " ") != std::string::npos;
}

/// Valgrind's --trace-children cannot follow the launcher, which starts its nodes as /proc/self/exe.
[[gnu::constructor]] void start(int count, char** arguments) {
  words = arguments;
  const char* folder = std::getenv("TURN_PROBE_CALLGRIND");
  if (!folder || !is_counted()) return;
  const std::string file = std::string("--callgrind-out-file=") + folder + "/" + words[2];
  std::vector<const char*> command{"valgrind", "--tool=callgrind", "--quiet", file.c_str()};
  if (role() == "controller") command.push_back("--toggle-collect=*rig::run_node*");  // and not its other threads
  command.insert(command.end(), words, words + count + 1);
  unsetenv("TURN_PROBE_CALLGRIND");
  execvp(command[0], const_cast<char**>(command.data()));
  std::abort();
}

std::uint64_t mix(std::uint64_t key, std::uint64_t value) { return (key ^ value ^ key >> 29) * 0x9e3779b97f4a7c15; }
std::uint64_t mix(std::uint64_t key, const void* address) { return mix(key, reinterpret_cast<std::uint64_t>(address)); }

void note_stack(Site& site) {
  void* stack[kDepth];
  const int depth = backtrace(stack, kDepth);
  std::uintptr_t* next = site.frames;
  for (int frame = 0; frame < depth; ++frame) {
    Dl_info file;
    if (dladdr(stack[frame], &file) == 0 || file.dli_fname != words[0]) continue;
    *next++ = reinterpret_cast<std::uintptr_t>(stack[frame]) - reinterpret_cast<std::uintptr_t>(file.dli_fbase);
  }
}

/// `place` tells one call site from another, so that only the first call from each pays for a stack trace.
void record(long call, std::uint64_t place, const long (&arguments)[4] = {}) {
  const std::uint64_t key = mix(place, call) | 1;
  std::size_t slot = (key >> 32) % kSites;
  for (std::size_t tried = 0; sites[slot].key != 0 && sites[slot].key != key; slot = (slot + 1) % kSites) {
    if (++tried == kSites) std::abort();
  }
  Site& site = sites[slot];
  if (site.key == 0) {
    site = {key, 0, calls, 0, call, {arguments[0], arguments[1], arguments[2], arguments[3]}};
    recording = false;
    note_stack(site);
    recording = true;
  }
  site.count += 1;
  site.last = calls++;
}

void record_allocation() {
  if (!recording || !is_media_node()) return;
  void* stack[kDepth];
  std::uint64_t place = 0;
  recording = false;
  for (int frame = backtrace(stack, kDepth); frame-- > 0;) place = mix(place, stack[frame]);
  recording = true;
  record(kAllocation, place);
}

/// The filter has refused a system call. Records the call, and then makes it after all.
void on_system_call(int, siginfo_t* signal, void* context) {
  greg_t* r = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const long call = signal->si_syscall;
  const std::uint64_t place = mix(mix(r[REG_RIP], r[REG_RSP]), call == SYS_futex ? r[REG_RSI] : 0);
  if (recording) record(call, place, {r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10]});
  r[REG_RAX] = untrapped_call(r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10], r[REG_R8], r[REG_R9], call);
}

/// The rig's cables make millions of some calls, which therefore pass unseen. An installed node's are all recorded.
std::uint32_t unless_installed(std::uint32_t call) {
  for (char** word = words; *word; ++word) {
    if (std::string_view(*word) == "--umbilical") return call;
  }
  return SYS_rt_sigreturn;
}

bool trap_system_calls() {
  struct sigaction action {};
  action.sa_sigaction = on_system_call;
  action.sa_flags = SA_SIGINFO | SA_NODEFER;
  const auto untrapped = static_cast<std::uint32_t>(reinterpret_cast<std::uintptr_t>(untrapped_address));
  sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, instruction_pointer)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, untrapped, 5, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, unless_installed(SYS_recvfrom), 3, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, unless_installed(SYS_sendmmsg), 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_rt_sigreturn, 1, 0),
      BPF_STMT(BPF_RET, SECCOMP_RET_TRAP),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  const sock_fprog filter{std::size(steps), steps};
  return sigaction(SIGSYS, &action, nullptr) == 0 && syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &filter) == 0;
}

/// The mutexes that the recorded thread has taken, and how many of those the calling thread holds.
std::atomic<const void*> turn_mutexes[64];
[[gnu::tls_model("initial-exec")]] thread_local int turn_mutexes_held = 0;

bool is_taken_by_turns(const void* mutex) {
  for (std::atomic<const void*>& known : turn_mutexes) {
    if (recording && !known) known = mutex;
    if (known == mutex || !known) return known == mutex;
  }
  return false;
}

/// True on the thread that does a controller's long work, for which its turn waits.
[[gnu::tls_model("initial-exec")]] thread_local bool is_awaited = false;

/// That thread blocks the turn when it blocks, and so does any thread that holds such a mutex.
void may_block() {
  if (turn_mutexes_held == 0 && !is_awaited) return;
  std::fputs("a thread blocked while turns waited for it, or for a mutex that it held\n", stderr);
  _exit(1);
}

/// Writes to FOLDER/NAME.COMMAND-PROCESS.
void start_recording() {
  const char* folder = std::getenv("TURN_PROBE_FOLDER");
  if (sites || !folder || !name_of_loop()) return;
  char path[4096];
  std::snprintf(path, sizeof path, "%s/%s.%s-%d", folder, name_of_loop(), words[1], getpid());
  const int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  if (file < 0 || ftruncate(file, kSites * sizeof(Site)) != 0) std::abort();
  sites = static_cast<Site*>(mmap(nullptr, kSites * sizeof(Site), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  void* frame = nullptr;
  backtrace(&frame, 1);  // the first trace loads the unwinder
  if (sites == MAP_FAILED || !trap_system_calls()) std::abort();
  recording = true;
}

}  // namespace

/// The C library's own version of the function that this is written in.
#define REAL(function)                                                                            \
  (*[] {                                                                                          \
    static const auto found = reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function)); \
    return found;                                                                                 \
  }())

extern "C" {

int prctl(int option, ...) {
  std::va_list list;
  va_start(list, option);
  const long rest[] = {va_arg(list, long), va_arg(list, long), va_arg(list, long), va_arg(list, long)};
  va_end(list);
  const long result = syscall(SYS_prctl, option, rest[0], rest[1], rest[2], rest[3]);
  if (option == PR_SET_TIMERSLACK) start_recording();
  return static_cast<int>(result);
}

/// In a launcher that runs under valgrind, /proc/self/exe is valgrind.
int execv(const char* program, char* const* arguments) {
  return execve(std::string_view(program) == "/proc/self/exe" ? words[0] : program, arguments, environ);
}

/// A loop that spins until some time makes no system call, but it reads the clock.
int clock_gettime(clockid_t clock, timespec* now) {
  if (recording) record(kClockReading, mix(mix(0, __builtin_return_address(0)), __builtin_frame_address(0)));
  return REAL(clock_gettime)(clock, now);
}

/// A turn that waits for its disk makes no system call if the write has already ended, so a test may slow the disk.
int fdatasync(int descriptor) {
  may_block();
  if (is_media_node() && sites && !recording && std::getenv("TURN_PROBE_SLOW_DISK")) usleep(200'000);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

int fsync(int descriptor) { return may_block(), REAL(fsync)(descriptor); }
int usleep(useconds_t span) { return may_block(), REAL(usleep)(span); }
int nanosleep(const timespec* span, timespec* left) { return may_block(), REAL(nanosleep)(span, left); }

int pthread_setname_np(pthread_t thread, const char* name) noexcept {
  is_awaited |= std::string_view(name) == "long-work";
  return REAL(pthread_setname_np)(thread, name);
}

int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  const int result = REAL(pthread_mutex_lock)(mutex);
  if (sites && is_taken_by_turns(mutex)) ++turn_mutexes_held;
  return result;
}

int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  if (turn_mutexes_held > 0 && is_taken_by_turns(mutex)) --turn_mutexes_held;
  return REAL(pthread_mutex_unlock)(mutex);
}

/// Refuses, so that a node does not move its heap to huge pages. Under valgrind that move would crash.
void* sbrk(std::intptr_t bytes) { return bytes == 0 ? nullptr : MAP_FAILED; }

void* malloc(std::size_t bytes) { return record_allocation(), __libc_malloc(bytes); }
void* calloc(std::size_t count, std::size_t bytes) { return record_allocation(), __libc_calloc(count, bytes); }
void* realloc(void* old, std::size_t bytes) { return record_allocation(), __libc_realloc(old, bytes); }
void* aligned_alloc(std::size_t step, std::size_t bytes) { return record_allocation(), __libc_memalign(step, bytes); }
}
