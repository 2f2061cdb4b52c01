// The leading controller's end of the show protocol: it gives each node its settings, has some keep a copy of the
// whole show, and fetches such a copy when the store proves to be old.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <unordered_map>

#include "routing/compiled_show.hpp"
#include "routing/courier.hpp"
#include "routing/desk.hpp"

namespace corvane::routing {

/// Nothing of a version reaches a node before the store has it.
class ShowServer {
 public:
  static constexpr char kStoreKey[] = "show";

  /// `stored` is the version that `show` was compiled from. Unless `is_in_store`, it came from the controller's file.
  ShowServer(const CompiledShow& show, StoredShow stored, bool is_in_store, Courier& courier, const KeyStore& keys,
             LocalTime now);

  const ShowId& id() const { return id_; }
  const std::shared_ptr<const StoredShow>& stored() const { return stored_; }

  /// `show` has been compiled afresh, from `stored`.
  void replace(StoredShow stored);

  /// Returns a newer show than the store's, when this report completes a copy of one.
  std::optional<StoredShow> hear(Courier::Signer signer, ShowReport&& report, LocalTime now);

  /// Whether the store is behind a node that has this version.
  bool is_ahead(const ShowId& theirs) const;
  void note(const ShowId& theirs, std::string_view node);

  /// Why the store is known to be old, for people. Empty if it is not.
  std::string lag() const;
  bool can_catch_up(LocalTime now) const;

  /// Whether every node that is running has had time to say what it holds.
  bool has_listened(LocalTime now) const;
  bool has_just_opened(LocalTime now) const;

  /// Later than any that a node has told of.
  ShowVersion next_version(std::optional<ShowTime> time) const;

  /// What stands between the present version and its acknowledgement. Empty if nothing does.
  std::string waits_for(LocalTime now) const;

  std::vector<Stranger> strangers(LocalTime now) const;

  /// Whether the box still runs as a node whose place has since been given to a spare.
  bool is_replaced(const ShowReport& report) const;

  /// Adds the show, if it has changed since the last end_save().
  void begin_save(Transaction& transaction);
  void end_save(LocalTime now);

  /// When send_next() should be called.
  LocalTime due() const { return agenda_.empty() ? LocalTime::never() : agenda_.begin()->first; }

  /// Sends at most one directive. Returns its size.
  std::size_t send_next(LocalTime now);

 private:
  struct Box {
    ShowReport report;
    Courier::Signer signer;
    LocalTime heard;
    const Member* member = nullptr;
    bool keeps_copy = false;
    std::uint64_t fetched = 0;  ///< the digest of the last copy that it gave
    LocalTime due = LocalTime::never();
    Duration backoff{};
  };

  static bool is_reachable(const Box& box, LocalTime now);
  bool offers_newer_copy(const Box& box) const;
  void index_members();
  const Member* member_for(const ShowReport& report) const;
  void choose_keepers(Box& box, LocalTime now);
  void encrypt_copy(Generation generation);
  std::optional<StoredShow> take(Box& box, const CopyChunk& chunk);
  std::optional<ShowDirective> directive_for(Holder holder, const Box& box) const;
  void schedule(Holder holder, Box& box, LocalTime when);

  const CompiledShow& show_;
  Courier& courier_;
  const KeyStore& keys_;
  LocalTime opened_;

  std::shared_ptr<const StoredShow> stored_;
  ShowId id_;
  bool is_from_file_;  ///< so a node that has another first version has the earlier one
  std::optional<ShowId> saving_;
  std::optional<ShowId> saved_;

  std::unordered_map<Uid, const Member*> by_uid_;
  std::unordered_map<std::string_view, const Member*> by_name_;
  std::map<Holder, Box> boxes_;
  std::size_t strangers_ = 0;
  std::set<std::pair<LocalTime, Holder>> agenda_;

  Blob copy_;
  CopyId copy_id_;
  Generation copy_generation_ = 0;
  std::set<Holder> keepers_;

  std::optional<std::pair<ShowId, std::string>> newest_;  ///< that is ahead of the store's, and who runs it
  std::optional<Holder> source_;                          ///< of the copy that is being fetched
  CopyId fetching_;
  Blob fetched_;
};

}  // namespace corvane::routing
