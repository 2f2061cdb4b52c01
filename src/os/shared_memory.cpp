#include "os/shared_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

namespace corvane {

Result<SharedMemory> SharedMemory::create(std::size_t size) {
  Descriptor file(memfd_create("corvane", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.number(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return refused("make shared memory");
  }
  return map(std::move(file));
}

SharedMemory SharedMemory::create_unnamed(std::size_t size) {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  return {Descriptor(), Mapping(static_cast<std::uint8_t*>(start), {size})};
}

Result<SharedMemory> SharedMemory::holding(Bytes content) {
  Result<SharedMemory> memory = create(content.size());
  if (memory) std::ranges::copy(content, memory->bytes().begin());
  return memory;
}

Result<SharedMemory> SharedMemory::map(Descriptor file) {
  const int seals = fcntl(file.number(), F_GET_SEALS);
  if (seals < 0) return refused("find the shared memory");
  if ((seals & F_SEAL_SHRINK) == 0) return fail("the shared memory is not sealed");
  struct stat status {};
  if (fstat(file.number(), &status) != 0) return refused("find the shared memory");
  const auto size = static_cast<std::size_t>(status.st_size);
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  if (start == MAP_FAILED) return refused("map shared memory");
  return SharedMemory(std::move(file), Mapping(static_cast<std::uint8_t*>(start), Unmap{size}));
}

void SharedMemory::touch(std::size_t from, std::size_t size) const {
  madvise(bytes().data() + from, size, MADV_POPULATE_WRITE);
}

void SharedMemory::touch_for_reading() const { madvise(bytes().data(), bytes().size(), MADV_POPULATE_READ); }

void SharedMemory::Unmap::operator()(std::uint8_t* start) const { munmap(start, size); }

}  // namespace corvane
