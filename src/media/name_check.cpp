#include "media/name_check.hpp"

#include <algorithm>

#include "media/sender_info.hpp"

namespace corvane::media {
namespace {

/// A sender may say its fingerprints in turn, so this is longer than a picture, and shorter than any sender takes to
/// restart.
constexpr Duration kFingerprintLasts = 100ms;

}  // namespace

void NameCheck::set(const Naming& naming, bool has_controller) {
  if (const Naming* old = meaning_.naming) {
    // What the packets have shown of a file's word still stands.
    if (naming.is_from_file() && naming.name == old->name && naming.siblings == old->siblings &&
        naming.fingerprints == old->fingerprints)
      return;
    if (old->is_from_file() && !naming.is_from_file()) files_meaning_ = meaning_;
  }
  meaning_ = {&naming, mean_the_same(naming, naming_in({}, naming.stream, has_controller))};
  sum_up();
}

void NameCheck::forget_file() {
  files_meaning_.reset();
  sum_up();
}

void NameCheck::sum_up() {
  takes_plain_packets_ = meaning_.takes_plain_packets && (!files_meaning_ || files_meaning_->takes_plain_packets);
}

bool NameCheck::takes(const Heard& heard) {
  bool alike = is_meant(meaning_, heard);
  if (files_meaning_) alike &= is_meant(*files_meaning_, heard);
  sum_up();
  return alike && (heard.rules.wrong_inputs.empty() || !has_wrong_inputs(heard));
}

bool NameCheck::has_wrong_inputs(const Heard& heard) {
  const std::optional<SaidFingerprint> last = fingerprint_in(heard.packet, heard.extension);
  if (!last || !last->is_from_file) return false;
  for (std::size_t each = 0; const auto said = fingerprint_in(heard.packet, heard.extension, each); ++each) {
    if (std::ranges::binary_search(heard.rules.wrong_inputs, said->value)) miswired_at_ = heard.now;
  }
  return miswired_at_ > heard.now - kFingerprintLasts;
}

bool NameCheck::is_meant(Meaning& meaning, const Heard& heard) {
  const Naming& own = *meaning.naming;
  const Naming theirs = naming_in(heard.extension, own.stream, heard.rules.has_controller);
  if (!mean_the_same(own, theirs)) return false;
  const std::optional<SaidFingerprint> said = fingerprint_in(heard.packet, heard.extension);
  if (!theirs.is_from_file() && theirs.is_renamed()) senders_name_ = theirs.name;
  if (!said) return !own.is_from_file() || theirs.is_renamed() || meaning.takes_plain_packets;
  // A file that has a `was` for the stream has not lost that line.
  const bool is_own_doubtful = own.is_from_file() && !own.has_was();
  if (!is_own_doubtful && !(said->is_from_file && !theirs.has_was())) return true;
  for (std::size_t each = 0; const auto fingerprint = fingerprint_in(heard.packet, heard.extension, each); ++each) {
    if (knows(own, heard.rules, fingerprint->value, fingerprint->is_from_file)) meaning.agreed_at = heard.now;
  }
  const bool agrees = meaning.agreed_at > heard.now - kFingerprintLasts;
  // The doubt stands when the sender stops saying its fingerprints.
  if (is_own_doubtful && !theirs.is_renamed()) meaning.takes_plain_packets = agrees;
  return agrees;
}

bool NameCheck::knows(const Naming& own, const NameRules& rules, Fingerprint said, bool is_from_file) const {
  // A sender that a controller told says those of routes only while it expects to know of any rename.
  const bool may_have_missed_one = !rules.expects_to_know_renames || senders_name_.value_or(own.name) != own.name;
  if (said & kOfRoutes && is_from_file && may_have_missed_one) return false;
  if (own.is_from_file()) return std::ranges::count(own.fingerprints, said) > 0;
  return rules.fingerprints.empty() || std::ranges::binary_search(rules.fingerprints, said);
}

}  // namespace corvane::media
