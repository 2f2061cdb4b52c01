// Who may look and who may patch: the controller's own user, or else the holders of tokens.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <vector>

#include "http/message.hpp"

namespace corvane::api {

/// Each may do all that those before it may. A guest is an operator who is limited to some zones: an endpoint that lets
/// one in must call check_zones().
enum class Role : std::uint8_t { stranger, viewer, guest, operator_ };

constexpr std::string_view name(Role role) {
  constexpr std::string_view kNames[] = {"stranger", "viewer", "guest", "operator"};
  return kNames[static_cast<int>(role)];
}

struct Caller {
  Role role = Role::stranger;
  std::string name;                  ///< the token's. Empty without tokens
  std::vector<std::string> zones{};  ///< of a guest: names or patterns
};

/// For a refusal: "ben has a viewer's token".
std::string describe_token(const Caller& caller);

/// Empty if the request has none.
std::string_view token_in(const http::Fields& headers);

class Access {
 public:
  using Digest = std::array<unsigned char, 32>;
  static Digest digest_of(std::string_view token);

  struct Holder {
    Digest token{};
    Caller caller;
  };

  /// Without tokens, whoever owns the controller is an operator, and the other users of its machine are viewers.
  Access() = default;

  /// See token_lines.hpp.
  static Result<Access> load(const std::filesystem::path& file);

  /// Takes the edited `text` of that file. Text with a mistake grants nothing, but still revokes and demotes.
  Result<> replace_tokens(const std::string& text, const std::filesystem::path& file);

  void trust_every_user() { trusts_every_user_ = true; }

  bool has_tokens() const { return has_tokens_; }
  Caller identify(const http::Fields& headers) const;
  /// As above, and without tokens by its user.
  Caller identify(const http::Request& request) const;

  /// Fails for a request that a browser makes for another site's page: being on this machine is no licence for that.
  Result<> check_origin(const http::Fields& headers) const;

  /// The show's controllers, if it has several. A console that one of them served may turn to any other.
  void set_peers(std::vector<http::Address> peers) { peers_ = std::move(peers); }
  const std::vector<http::Address>& peers() const { return peers_; }

  /// Whether a browser makes this request for such a console.
  bool is_from_peer(const http::Fields& headers) const;

 private:
  using Holders = std::vector<Holder>;

  std::shared_ptr<const Holders> holders_ = std::make_shared<Holders>();  ///< replaced atomically
  bool has_tokens_ = false;                                               ///< still true when the last has been revoked
  bool trusts_every_user_ = false;
  std::vector<http::Address> peers_;
};

}  // namespace corvane::api
