// Memory that processes share by passing its descriptor. It has no name, so nothing is left behind.
#pragma once

#include <memory>

#include "base/bytes.hpp"
#include "os/descriptor.hpp"

namespace corvane {

class SharedMemory {
 public:
  /// All zeros. Pages are not allocated until they are used. Nobody can change its size.
  static Result<SharedMemory> create(std::size_t size);

  /// The same for this process's own threads, with no descriptor. It throws std::bad_alloc, as `new` does.
  static SharedMemory create_unnamed(std::size_t size);

  static Result<SharedMemory> holding(Bytes content);

  /// Refuses memory whose size could change, since a read past its end would kill this process.
  static Result<SharedMemory> map(Descriptor file);

  /// Takes every page fault now, so that none is taken in real time.
  void touch() const { touch(0, bytes().size()); }
  void touch(std::size_t from, std::size_t size) const;

  /// Many times quicker, where others have touched it already.
  void touch_for_reading() const;

  MutableBytes bytes() const { return {mapping_.get(), mapping_.get_deleter().size}; }
  int descriptor() const { return file_.number(); }

 private:
  struct Unmap {
    std::size_t size;
    void operator()(std::uint8_t* start) const;
  };
  using Mapping = std::unique_ptr<std::uint8_t, Unmap>;

  SharedMemory(Descriptor file, Mapping mapping) : file_(std::move(file)), mapping_(std::move(mapping)) {}

  Descriptor file_;
  Mapping mapping_;
};

}  // namespace corvane
