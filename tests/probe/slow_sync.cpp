// Preloaded into a plant, this library makes every sync of a file take 0.3 s, as on a host whose disk is busy.
// It syncs nothing, so a disk that is really busy adds no time.
#include <unistd.h>

extern "C" {

int fsync(int /*descriptor*/) {
  usleep(300'000);
  return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
}
