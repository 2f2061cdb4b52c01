// Whether a packet's sender means the same stream by its uid as this device does.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "media/naming.hpp"

namespace corvane::media {

/// What holds for all of a device's streams. Both lists are in order.
struct NameRules {
  bool has_controller = true;
  bool expects_to_know_renames = false;     ///< a controller has told it the show, and it has not been away since
  std::vector<Fingerprint> fingerprints{};  ///< of every stream, if a controller has given them

  /// A sender that has only a file, and says one of these, takes the stream from other inputs of its card.
  std::vector<Fingerprint> wrong_inputs{};
};

/// For one stream. Safe in real time.
class NameCheck {
 public:
  /// `naming` must outlive this.
  void set(const Naming& naming, bool has_controller);

  /// No route that came from the device's file is left. Until then a stream must have the file's meaning too.
  void forget_file();

  /// Those with no header extension, which imply the stream's first name.
  bool takes_plain_packets() const { return takes_plain_packets_; }

  struct Heard {
    const NameRules& rules;
    Bytes packet;
    Bytes extension;
    LocalTime now;
  };
  bool takes(const Heard& heard);

 private:
  /// What a device means by a stream's uid, and whether the sender has been found to mean the same.
  struct Meaning {
    const Naming* naming = nullptr;
    bool takes_plain_packets = true;
    std::optional<LocalTime> agreed_at{};  ///< when the sender last said a fingerprint that this device knows
  };

  bool is_meant(Meaning& meaning, const Heard& heard);
  bool has_wrong_inputs(const Heard& heard);
  bool knows(const Naming& own, const NameRules& rules, Fingerprint said, bool is_from_file) const;
  void sum_up();

  bool takes_plain_packets_ = true;
  Meaning meaning_;
  std::optional<Meaning> files_meaning_;  ///< too, if a controller has told the device but a file's routes still play
  std::optional<Uid> senders_name_;       ///< the last that a sender has had on a controller's word, if renamed
  std::optional<LocalTime> miswired_at_;  ///< when the sender last said a fingerprint of the wrong card inputs
};

}  // namespace corvane::media
