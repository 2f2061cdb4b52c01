/* A slow disk. Each pwrite and sync under SLOW_FOLDER first waits as many milliseconds as SLOW_FILE says, or fails if that is negative. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int asked(void) {
  char text[32] = "";
  const int file = open(getenv("SLOW_FILE"), O_RDONLY);
  if (file < 0) return 0;
  const int got = read(file, text, sizeof text - 1);
  close(file);
  return got > 0 ? atoi(text) : 0;
}

static int fails(int descriptor, int share) {
  char link[64], path[512] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, getenv("SLOW_FOLDER"))) return 0;
  for (int waited = 0; waited < asked() / share; waited += 10) usleep(10000);
  if (asked() >= 0) return 0;
  errno = EIO;
  return 1;
}

/* SQLite writes each page by itself, so only a node's own pwrite waits. */
ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t at) {
  return fails(descriptor, 4) ? -1 : syscall(SYS_pwrite64, descriptor, bytes, size, at);
}
int fsync(int descriptor) { return fails(descriptor, 1) ? -1 : syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return fails(descriptor, 1) ? -1 : syscall(SYS_fdatasync, descriptor); }
