/* A recorder's disk. Writes to it wait while FOLDER/stalled exists, and FOLDER/synced gets the name of each file synced. */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { LONGEST_PATH = 4096 };

static int is_on_disk(int descriptor, char* path) {
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, LONGEST_PATH - 1) > 0 && strstr(path, FOLDER "/takes") == path;
}

ssize_t write(int descriptor, const void* bytes, size_t size) {
  char path[LONGEST_PATH] = "";
  while (is_on_disk(descriptor, path) && access(FOLDER "/stalled", F_OK) == 0) usleep(10000);
  return syscall(SYS_write, descriptor, bytes, size);
}

int fdatasync(int descriptor) {
  char path[LONGEST_PATH] = "";
  if (!is_on_disk(descriptor, path)) return syscall(SYS_fdatasync, descriptor);
  FILE* names = fopen(FOLDER "/synced", "a");
  fprintf(names, "%s\n", strrchr(path, '/') + 1);
  return fclose(names);
}
