#include "discovery/discovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/files.h"
#include "ledger/system_fields.h"
#include "net/http_client.h"
#include "protocol/routes.h"

namespace pledger::discovery {
namespace {

constexpr Duration kPatience = std::chrono::seconds(2);
constexpr uint8_t kGroundsVersion = 1;

ledger::SharedSet advanced_by(const ledger::SharedSet& set, ByteView encoded,
                              const std::string& source, const ledger::Grounds& grounds = {}) {
  const auto updates = ledger::decode_updates(encoded);
  if (!updates && updates.error().code == ledger::kNeedsUpgrade) {
    spdlog::error("{} says that {}", source, updates.error().message);
  }
  return updates ? ledger::after_hearing(set, *updates, grounds) : set;
}

}  // namespace

Result<> check_count(const ledger::Charter& charter, std::span<const net::Address> configured) {
  if (configured.size() >= charter.validators.size()) return {};
  return fail("bad_config", fmt::format("the charter has {} validators, but {} addresses are given",
                                        charter.validators.size(), configured.size()));
}

net::Address address_of(const ledger::ValidatorSet& set, std::span<const net::Address> configured,
                        size_t id, std::string ledger::Joiner::* which) {
  if (id < configured.size()) return configured[id];
  return net::parse_address(set.ever().at(id).*which).value_or(net::Address{"invalid", 0});
}

Result<net::Tls> trust_members(const ledger::ValidatorSet& set, Expired expired) {
  net::TlsOptions options{.any_host = true, .admits_expired = expired == Expired::admitted};
  for (const ledger::ValidatorId id : set.members()) {
    // One joiner's unreadable root must not cut off the others.
    const std::string& root = set.ever()[id].info.authority_pem;
    if (id < set.founders() || net::expiry_of(root)) options.roots_pem.push_back(root);
  }
  return net::Tls::make(options);
}

Result<net::Tls> trust_one(const ledger::ValidatorInfo& validator, Expired expired) {
  return net::Tls::make({.roots_pem = {validator.authority_pem},
                         .any_host = true,
                         .admits_expired = expired == Expired::admitted});
}

const net::Tls& trust_anyone() {
  static const net::Tls kAnyone =
      net::Tls::make({.any_host = true, .admits_strangers = true}).value();
  return kAnyone;
}

ledger::SharedSet ask_for_updates(ledger::SharedSet set, std::span<const net::Address> addresses,
                                  const ledger::Grounds& grounds) {
  return require_updates(set, addresses, grounds).value_or(set);
}

Result<ledger::SharedSet> require_updates(ledger::SharedSet set,
                                          std::span<const net::Address> addresses,
                                          const ledger::Grounds& grounds) {
  const ledger::Grounds at_first = grounds.beginning_with(*set);
  const net::HttpRequest request{.target = protocol::updates_path(set->version())};
  std::vector<std::future<Result<Bytes>>> bodies;
  bodies.reserve(addresses.size());
  for (const net::Address& address : addresses) {
    bodies.push_back(std::async(std::launch::async, [&]() -> Result<Bytes> {
      const auto response = net::fetch(address, trust_anyone(), request, kPatience);
      PLEDGER_TRY(response);
      if (response->status == 200) return response->body;
      return fail("refused", fmt::format("{} answered {}", to_string(address), response->status));
    }));
  }
  bool has_answer = false;
  std::string last_failure = "no address is given";
  for (size_t index = 0; index < bodies.size(); ++index) {
    const Result<Bytes> body = bodies[index].get();
    if (body) set = advanced_by(set, *body, to_string(addresses[index]), at_first);
    if (!body) last_failure = body.error().message;
    has_answer |= body.has_value();
  }
  if (has_answer) return set;
  return fail(kNobodyAnswers, last_failure);
}

ledger::SharedSet load_set(const ledger::Charter& charter, const std::filesystem::path& file) {
  return advanced_by(ledger::ValidatorSet::of_founders(charter), read_file(file).value_or(Bytes{}),
                     file.string());
}

Result<> save_set(const ledger::ValidatorSet& set, const std::filesystem::path& file) {
  return write_file(file, ledger::encode_updates(set.updates_from(0)));
}

ledger::Grounds load_grounds(const std::filesystem::path& file) {
  return decode_versioned<ledger::Grounds>(kGroundsVersion, read_file(file).value_or(Bytes{}))
      .value_or(ledger::Grounds{});
}

Result<> save_grounds(const ledger::Grounds& grounds, const std::filesystem::path& file) {
  return write_file(file, encode_versioned(kGroundsVersion, grounds));
}

}  // namespace pledger::discovery
