#include "cli/controller_arguments.hpp"

#include <unistd.h>

#include <climits>

#include "api/nmos/node.hpp"
#include "api/osc/gateway.hpp"
#include "api/service.hpp"
#include "api/token_watcher.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "control/show/show_leader.hpp"
#include "control/stored.hpp"
#include "launch/node_command.hpp"
#include "show/document.hpp"
#include "show/identity.hpp"
#include "store/etcd.hpp"
#include "store/sqlite.hpp"

namespace corvane::cli {
namespace {

std::string alias_of(Uid show) { return fmt::format("{:08x}", show); }

/// When the store has been closed, its file alone is to hold everything, as whoever copies it expects.
struct FoldedAtTheEnd {
  std::filesystem::path file;

  ~FoldedAtTheEnd() { store::fold_journal(file); }
};

class StoreAndServer final : public assembly::ControllerServices {
 public:
  StoreAndServer(const show::Show& show, NodeId node, std::unique_ptr<store::Store> store,
                 std::unique_ptr<http::Server> server, api::Access access, api::ShowLog log,
                 std::optional<pid_t> launcher)
      : name_(show.nodes[node].name),
        store_(std::move(store)),
        service_(show, node, std::move(server), std::move(access), std::move(log),
                 [this] { return store_->notice(); }) {
    service_.controller_queue.subscribe([this](const control::Event& event) {
      if (const auto* leadership = std::get_if<control::Leadership>(&event)) complain(*leadership);
    });
    service_.on_new_show([this] { store_->set_alias(alias_of(show::uid_from(service_.show.name, 0))); });
    service_.launcher = launcher;
  }

  void fold_at_the_end(const std::filesystem::path& file) { folded_.file = file; }

  Result<> take_osc(const api::osc::Settings& settings) {
    return api::osc::Gateway::open(service_, settings).map([this](auto gateway) { osc_ = std::move(gateway); });
  }

  void follow_tokens(const std::filesystem::path& file, const std::filesystem::path& state) {
    api::TokenLedger ledger(file, {file.string() + ".ledger", state.string() + ".tokens"});
    token_watcher_ = api::watch_tokens(file, std::move(ledger), *service_.listener, service_.router);
  }

  void start() { service_.start(); }
  void start_with_nmos(const http::Address& address, api::nmos::Discovery discovery) {
    nmos_.emplace(service_, address, std::move(discovery));
  }

  platform::Disk& store() override { return *store_; }

  void attend(control::ControllerApi& desk) override { service_.attend(desk); }
  void send_mutes_ahead(control::ControllerApi& desk) override {
    service_.front.controller_queue.send_mutes_ahead(desk);
  }

  void wake_with(const std::function<void()>& wake) override {
    store_->wake_with(wake);
    service_.wake_with(wake);
  }

 private:
  void complain(const control::Leadership& leadership) {
    const std::string trouble = leadership.trouble.empty() ? store_->notice().warning : leadership.trouble;
    const bool is_news = std::exchange(standby_, leadership.standby) != leadership.standby || !troubled_;
    if (!trouble.empty() && is_news) print_log("\ncorvane: {}: {}\n", name_, trouble);
    troubled_ = !trouble.empty();
  }

  std::string name_;
  bool troubled_ = false;
  control::Leadership::Standby standby_{};
  FoldedAtTheEnd folded_;
  std::unique_ptr<store::Store> store_;
  api::Service service_;
  std::optional<api::nmos::Node> nmos_;
  std::unique_ptr<api::osc::Gateway> osc_;
  std::jthread token_watcher_;
};

bool is_etcd(std::string_view store) { return store.starts_with(store::EtcdSettings::kScheme); }

http::Credentials store_credentials(const ControllerArguments& arguments) {
  return {arguments.store_authority, arguments.store_certificate, arguments.store_key};
}

store::EtcdSettings etcd_settings(const ControllerArguments& arguments, const show::Show& show) {
  store::EtcdSettings settings = *store::EtcdSettings::parse(arguments.store);
  settings.credentials = store_credentials(arguments);
  for (http::Address& member : settings.members) member.tls = !arguments.store_authority.empty();
  settings.names = {show.name};
  if (!show.was.empty()) settings.names.push_back(show.was);
  settings.aliases = {alias_of(show.uid), alias_of(show::uid_from(show.name, 0))};
  return settings;
}

/// Controllers that have certificates serve other machines only by HTTPS, however their addresses are written.
Result<http::Address> controller_address(const ControllerArguments& arguments, std::string_view text) {
  Result<http::Address> address = http::Address::parse(text);
  if (address && !arguments.tls_certificate.empty()) address->tls = true;
  return address;
}

Result<api::Access> access_of(const ControllerArguments& arguments) {
  std::vector<http::Address> peers;
  for (const std::string_view peer : split(arguments.peers, ',')) {
    if (peer.empty()) continue;
    const Result<http::Address> address = controller_address(arguments, peer);
    if (!address) return fail("--peers: {}", address.error().message);
    peers.push_back(*address);
  }
  Result<api::Access> access = arguments.tokens.empty() ? api::Access() : api::Access::load(arguments.tokens);
  if (access && arguments.insecure) access->trust_every_user();
  if (access) access->set_peers(std::move(peers));
  return access;
}

api::osc::Settings osc_of(const ControllerArguments& arguments) {
  return {arguments.osc, arguments.osc_senders, arguments.osc_passcode, arguments.insecure};
}

std::optional<http::Certificate> certificate_of(const ControllerArguments& arguments) {
  if (arguments.tls_certificate.empty()) return std::nullopt;
  return http::Certificate{arguments.tls_certificate, arguments.tls_key};
}

std::filesystem::path show_log_of(const ControllerArguments& arguments, const std::string& controller) {
  if (!arguments.show_log.empty()) return arguments.show_log;
  const std::filesystem::path beside = is_etcd(arguments.store) ? "" : arguments.store;
  return beside.parent_path() / (controller + ".jsonl");
}

Result<show::Show> show_in(const Contents& contents) {
  const auto record = contents.find(control::ShowLeader::kRegisterKey);
  const auto stored =
      record == contents.end() ? std::nullopt : control::from_stored<control::proto::RegisterRecord>(record->second);
  if (!stored) return fail("the store has no show");
  return show::from_document(control::bytes_in(stored->running().version().document()));
}

/// Without `node` it is the store of all of the show's controllers.
Result<> check_store(const std::string& store, const show::Show& show, std::optional<NodeId> node) {
  if (is_etcd(store)) return store::EtcdSettings::parse(store).map([](const auto&) {});
  if (store.empty()) return fail("say where the routes are to be kept: a SQLite file, or etcd://HOST:PORT,...");
  if (store.find("://") != store.npos) return fail("it is neither a file nor etcd://HOST:PORT,...");
  if (!node && controllers_of(show).size() > 1)
    return fail("{} has several controllers, which must share an etcd", show.name);
  return {};
}

}  // namespace

Contents peek_at(const ControllerArguments& arguments, const show::Show& show) {
  const std::string& store = arguments.store;
  if (!is_etcd(store)) return store::peek(std::filesystem::path(store));
  return store::EtcdSettings::parse(store) ? store::peek(etcd_settings(arguments, show)) : Contents{};
}

std::string address_for_others(http::Address address) {
  char name[HOST_NAME_MAX + 1] = {};
  if ((address.host == "0.0.0.0" || address.host == "::") && gethostname(name, HOST_NAME_MAX) == 0) address.host = name;
  return address.url();
}

std::vector<NodeId> controllers_of(const show::Show& show) {
  std::vector<NodeId> controllers;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller) controllers.push_back(node);
  }
  return controllers;
}

void ControllerArguments::declare(CLI::App& options, bool one_controller) {
  const auto add = [&](const char* name, std::string& value, const char* type, const std::string& help) {
    return options.add_option(name, value, help)->type_name(type)->group("The controller's");
  };
  if (one_controller) {
    add("--store", store, "FILE|URL", "A SQLite file, or etcd://HOST:PORT,...[/FOLDER] to share the show");
    add("--api", api, "HOST:PORT", fmt::format("Where its API listens; else {}", kUsualApi));
    add("--show-log", show_log, "FILE", "Its log of gaps, alarms and changes; else NAME.jsonl beside the store");
    add("--advertise", advertise, "URL", "Where a standby sends clients while this one leads; else --api");
  } else {
    add("--store", store, "FILE|URL",
        "A SQLite file; etcd://HOST:PORT,...[/FOLDER]; or etcd, to start three members here. "
        "Else SQLite for one controller, and etcd for several");
    add("--api", api, "HOST:PORT", "Where the API listens, with the next ports for further controllers; else loopback");
  }
  CLI::Option* signer = add("--store-ca", store_authority, "FILE", "Speak TLS to etcd, and trust this PEM certificate");
  CLI::Option* shown = add("--store-cert", store_certificate, "FILE", "Show etcd this PEM certificate")->needs(signer);
  shown->needs(add("--store-key", store_key, "FILE", "Its private key")->needs(shown));
  add("--peers", peers, "URL,...",
      "Every controller's API, so that an open console follows the lead from one to the next");
  add("--nmos", nmos, "HOW",
      "Present the devices through NMOS too: serve, or also register, at a URL or by mdns:INTERFACE or dns:DOMAIN");
  CLI::Option* listens = add("--osc", osc, "ADDRESS:PORT", "Take OSC here, to recall scenes and to mute");
  add("--osc-senders", osc_senders, "NAME=ADDRESS[:PORT],...", "Who may send OSC, and the port on which each listens")
      ->needs(listens);
  add("--osc-passcode", osc_passcode, "FILE", "The word that begins each OSC address. Needed with --osc")
      ->needs(listens);
  declare_insecure(options, insecure);
  add("--tokens", tokens, "FILE",
      "Lines of `viewer|operator NAME TOKEN [zone=ZONE,...]`. Needed to listen beyond loopback");
  CLI::Option* certificate = add("--tls-cert", tls_certificate, "FILE",
                                 "Serve HTTPS with this PEM certificate. Needed to listen beyond loopback");
  certificate->needs(add("--tls-key", tls_key, "FILE", "Its private key")->needs(certificate));
}

Result<http::Address> ControllerArguments::check(const show::Show& show, std::optional<NodeId> node) const {
  if (const Result<> sound = check_store(store, show, node); !sound) return fail("--store: {}", sound.error().message);
  Result<http::Address> address = http::Address::parse(api.empty() ? kUsualApi : api);
  if (!address) return fail("--api: {}", address.error().message);
  if (!address->is_loopback() && tokens.empty()) {
    return fail("--api {}: anyone on that network could patch the show; add --tokens FILE", api);
  }
  if (!address->is_loopback() && tls_certificate.empty() && !insecure) {
    return fail(
        "--api {}: anyone on that network could read the tokens; add --tls-cert and --tls-key, from `corvane key tls "
        "HOST`, or else --insecure",
        api);
  }
  if (const Result<> sound = store_authority.empty() ? Result<>() : store_credentials(*this).check(); !sound)
    return fail("--store: {}", sound.error().message);
  if (const auto how = api::nmos::Discovery::parse(nmos); !how) return fail("--nmos: {}", how.error().message);
  if (const Result<> sound = osc.empty() ? Result<>() : api::osc::Gateway::check(osc_of(*this)); !sound)
    return tl::unexpected(sound.error());
  if (const auto access = access_of(*this); !access) return tl::unexpected(access.error());
  const std::optional<http::Certificate> certificate = certificate_of(*this);
  if (address->tls && !certificate) return fail("--api {}: add --tls-cert and --tls-key", api);
  address->tls = certificate.has_value();
  return (certificate ? http::Server::check(*certificate) : Result<>()).map([&] { return *address; });
}

std::filesystem::path ControllerArguments::state_file(const std::string& controller) const {
  return is_etcd(store) ? show_log_of(*this, controller).parent_path() / controller : std::filesystem::path(store);
}

std::vector<std::string> ControllerArguments::words() const {
  std::vector<std::string> words;
  for (const auto& [name, value] : {std::pair{"--store", store},
                                    {"--store-ca", store_authority},
                                    {"--store-cert", store_certificate},
                                    {"--store-key", store_key},
                                    {"--api", api},
                                    {"--peers", peers},
                                    {"--show-log", show_log},
                                    {"--nmos", nmos},
                                    {"--osc", osc},
                                    {"--osc-senders", osc_senders},
                                    {"--osc-passcode", osc_passcode},
                                    {"--tokens", tokens},
                                    {"--tls-cert", tls_certificate},
                                    {"--tls-key", tls_key}}) {
    if (!value.empty()) words.insert(words.end(), {name, value});
  }
  if (insecure && !words.empty()) words.emplace_back("--insecure");
  return words;
}

Result<std::unique_ptr<assembly::ControllerServices>> ControllerArguments::open(const show::Show& show, NodeId node,
                                                                                assembly::DiskFate fate) const {
  auto server =
      check(show, node).and_then([&](const auto& at) { return http::Server::open(at, certificate_of(*this)); });
  if (!server) return tl::unexpected(server.error());
  const Result<api::Access> access = access_of(*this);
  if (!access) return tl::unexpected(access.error());
  Result<api::ShowLog> log = api::ShowLog::open(show_log_of(*this, show.nodes[node].name));
  if (!log) return fail("--show-log: {}", log.error().message);

  const std::string reached_at =
      advertise.empty() ? address_for_others((*server)->address())
                        : controller_address(*this, advertise).map(&http::Address::url).value_or(advertise);
  std::unique_ptr<store::Store> kept;
  if (is_etcd(store)) {
    store::EtcdSettings settings = etcd_settings(*this, show);
    settings.controller = show.nodes[node].name;
    settings.address = reached_at;
    settings.earlier_store = own_store;
    settings.is_of_this_show = [uid = show.uid, name = show.name](const Contents& contents) {
      const Result<show::Show> stored = show_in(contents);
      return stored && (stored->uid == uid || stored->name == name);
    };
    settings.followed_key = control::ShowLeader::kRegisterKey;
    settings.followed_copy = state_file(settings.controller).string() + ".show";
    kept = store::open_etcd(std::move(settings));
  } else {
    store::suffer(store, fate);
    kept = store::open_sqlite(store);
  }
  auto office = std::make_unique<StoreAndServer>(show, node, std::move(kept), std::move(*server), *access,
                                                 std::move(*log), launcher);
  if (!is_etcd(store)) office->fold_at_the_end(store);
  if (!tokens.empty()) office->follow_tokens(tokens, state_file(show.nodes[node].name));
  if (const Result<> taken = osc.empty() ? Result<>() : office->take_osc(osc_of(*this)); !taken)
    return tl::unexpected(taken.error());
  if (nmos.empty()) {
    office->start();
    return office;
  }
  const Result<http::Address> address = http::Address::parse(reached_at);
  if (!address) return fail("--advertise: {}", address.error().message);
  const auto discovery = api::nmos::Discovery::parse(nmos);
  if (!discovery) return fail("--nmos: {}", discovery.error().message);
  office->start_with_nmos(*address, *discovery);
  return office;
}

}  // namespace corvane::cli
