#include "deploy/certificates.hpp"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/assert.hpp"
#include "os/descriptor.hpp"
#include "os/key_file.hpp"
#include "show/file/document.hpp"

namespace corvane::deploy {
namespace {

namespace fs = std::filesystem;
using Buffer = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

// A rack may start with any date, and no show may stop on one. RFC 5280, 4.1.2.5, gives the second for "never".
constexpr char kValidFrom[] = "19700101000000Z";  // Firefox refuses an earlier year
constexpr char kValidUntil[] = "99991231235959Z";

struct Parsed {
  std::unique_ptr<X509, decltype(&X509_free)> certificate{nullptr, X509_free};
  std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key{nullptr, EVP_PKEY_free};

  bool is_whole() const { return certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1; }
};

Parsed parse(const KeyPair& pair) {
  const auto reader = [](const std::string& text) { return Buffer(BIO_new_mem_buf(text.c_str(), -1), BIO_free); };
  char no_password[] = "";
  Parsed parsed;
  parsed.certificate.reset(PEM_read_bio_X509(reader(pair.certificate).get(), nullptr, nullptr, no_password));
  parsed.key.reset(PEM_read_bio_PrivateKey(reader(pair.key).get(), nullptr, nullptr, no_password));
  return parsed;
}

std::string text_in(const Buffer& buffer) {
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  CORVANE_ASSERT(BIO_read(buffer.get(), text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

/// With no `issuer` it signs itself.
KeyPair make_pair(std::string_view title, const Extensions& extensions, const Parsed* issuer) {
  Parsed made;
  made.certificate.reset(X509_new());
  made.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  CORVANE_ASSERT(made.certificate && made.key);
  const Parsed& signer = issuer ? *issuer : made;
  X509* const certificate = made.certificate.get();

  const auto serial = load_be<std::uint64_t>(os::random_key().data());
  const std::string name = fmt::format("Corvane {} {:016x}", title, serial);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial);
  X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidFrom);
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kValidUntil);
  X509_set_pubkey(certificate, made.key.get());
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    X509_EXTENSION* const extension = X509V3_EXT_nconf_nid(nullptr, &context, kind, value.c_str());
    CORVANE_ASSERT(extension && X509_add_ext(certificate, extension, -1) == 1);
    X509_EXTENSION_free(extension);
  }
  CORVANE_ASSERT(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0);

  const Buffer public_part(BIO_new(BIO_s_mem()), BIO_free);
  const Buffer secret_part(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(public_part.get(), certificate);
  PEM_write_bio_PrivateKey(secret_part.get(), made.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return {text_in(public_part), text_in(secret_part)};
}

bool is_address(const std::string& host) {
  const std::unique_ptr<ASN1_OCTET_STRING, decltype(&ASN1_OCTET_STRING_free)> bytes(a2i_IPADDRESS(host.c_str()),
                                                                                    ASN1_OCTET_STRING_free);
  return bytes != nullptr;
}

bool serves(const Parsed& pair, const Parsed& authority, const std::vector<std::string>& hosts) {
  X509* const certificate = pair.certificate.get();
  const auto is_named = [&](const std::string& host) {
    return (is_address(host) ? X509_check_ip_asc(certificate, host.c_str(), 0)
                             : X509_check_host(certificate, host.data(), host.size(), 0, nullptr)) == 1;
  };
  return pair.is_whole() && X509_verify(certificate, authority.key.get()) == 1 && std::ranges::all_of(hosts, is_named);
}

}  // namespace

KeyPair read_key_pair(const fs::path& stem) {
  return {show::file::read_text(stem.string() + ".crt").value_or(""),
          show::file::read_text(stem.string() + ".key").value_or("")};
}

Result<> write_key_pair(const fs::path& stem, const KeyPair& pair) {
  const std::string certificate = stem.string() + ".crt";
  return os::write_secret_file(stem.string() + ".key", pair.key)
      .and_then([&] { return os::write_secret_file(certificate, pair.certificate); })
      .and_then([&] { return chmod(certificate.c_str(), 0644) == 0 ? Result<>() : refused("write " + certificate); });
}

Result<KeyPair> keep_authority(const fs::path& folder) {
  const std::string stem = folder / kAuthority;
  if (std::error_code unknown; fs::exists(stem + ".crt", unknown) || fs::exists(stem + ".key", unknown)) {
    KeyPair kept = read_key_pair(stem);
    if (parse(kept).is_whole()) return kept;
    return fail(
        "cannot read {0}.crt and {0}.key as a certificate and its key; restore them, or delete both for a new "
        "authority, which every machine and browser must then be given",
        stem);
  }
  KeyPair made = make_pair(kAuthority,
                           {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                            {NID_key_usage, "critical,keyCertSign"},
                            {NID_subject_key_identifier, "hash"}},
                           nullptr);
  return write_key_pair(stem, made).map([&] { return made; });
}

KeyPair certify(const KeyPair& authority, std::vector<std::string> hosts, const KeyPair& earlier) {
  hosts.insert(hosts.end(), {"localhost", "127.0.0.1", "::1"});
  const Parsed issuer = parse(authority);
  if (serves(parse(earlier), issuer, hosts)) return earlier;
  std::set<std::string> names;
  for (const std::string& host : hosts) names.insert((is_address(host) ? "IP:" : "DNS:") + host);
  return make_pair(kMachine,
                   {{NID_basic_constraints, "critical,CA:FALSE"},
                    {NID_key_usage, "critical,digitalSignature"},
                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                    {NID_authority_key_identifier, "keyid,issuer"},
                    {NID_subject_alt_name, fmt::to_string(fmt::join(names, ","))}},
                   &issuer);
}

}  // namespace corvane::deploy
