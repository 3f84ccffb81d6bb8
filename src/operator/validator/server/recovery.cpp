#include "validator/server/recovery.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <future>

#include "chain/feed.h"
#include "discovery/discovery.h"
#include "net/http_client.h"
#include "proof/mock.h"
#include "validator/recovery/new_epoch.h"
#include "validator/server/member.h"
#include "validator/storage.h"

namespace pledger::validator {
namespace {

constexpr Duration kPatienceForSignOfLife = std::chrono::seconds(5);
constexpr Duration kPatienceForLog = std::chrono::minutes(5);
constexpr Duration kTimeForArchivesToSettle = std::chrono::milliseconds(1500);
constexpr size_t kMostTestimonyBytes = size_t{2} << 30;

Result<net::HttpResponse> ask_witness(const net::Address& address, const net::Tls& tls,
                                      const net::HttpRequest& request) {
  PLEDGER_TRY(net::fetch(address, tls, {.target = "/livez"}, kPatienceForSignOfLife));
  return net::fetch(address, tls, request, kPatienceForLog, kMostTestimonyBytes);
}

// A validator that runs is never left out of the act by accident.
Result<Testimony> testimony_in(const net::HttpResponse& response, const std::string& name) {
  if (response.status == kStillCommitsStatus) {
    return fail(
        "still_commits",
        fmt::format("{} says that the ledger commits, so it needs no recovery. If that is a "
                    "lie, add --without {}",
                    name, name));
  }
  auto testimony = decode_testimony(response.body);
  if (response.status == 200 && testimony) return testimony;
  return fail("no_testimony",
              fmt::format("{} runs but does not give its log (HTTP {}); see its status, or add "
                          "--without {}",
                          name, response.status, name));
}

// Makes the request for one witness out of its summons.
using RequestFor = std::function<net::HttpRequest(ValidatorId, net::HttpRequest summons)>;

// It leaves out those that give no answer.
std::map<ledger::ValidatorId, net::HttpResponse> summon(const Setup& setup,
                                                        std::span<const net::Address> addresses,
                                                        const ledger::ValidatorSet& set,
                                                        const ledger::ValidatorIds& witnesses,
                                                        order::Index sealed,
                                                        const RequestFor& request_for = {}) {
  std::map<ledger::ValidatorId, std::future<Result<net::HttpResponse>>> answers;
  for (const ledger::ValidatorId id : witnesses) {
    answers[id] = std::async(std::launch::async, [&, id] {
      return discovery::trust_one(set.ever()[id].info, discovery::Expired::admitted)
          .and_then([&](const net::Tls& tls) {
            const auto ask = [&](bool shows_updates) {
              const net::HttpRequest summons = testimony_request(
                  set, crypto::Signer(setup.secrets.signer), id, sealed, shows_updates);
              return ask_witness(discovery::address_of(set, addresses, id), tls,
                                 request_for ? request_for(id, summons) : summons);
            };
            auto response = ask(false);
            return response && response->status == kStrangerStatus ? ask(true) : response;
          });
    });
  }
  std::map<ledger::ValidatorId, net::HttpResponse> responses;
  for (auto& [id, answer] : answers) {
    if (auto response = answer.get()) {
      responses[id] = std::move(*response);
    } else {
      spdlog::warn("{} gives no answer: {}", set.ever()[id].info.name, response.error().message);
    }
  }
  return responses;
}

Result<Testimonies> ask_witnesses(const Setup& setup, std::span<const net::Address> addresses,
                                  const ledger::ValidatorSet& set,
                                  const ledger::ValidatorIds& witnesses, order::Index sealed) {
  Testimonies testimonies;
  for (const auto& [id, response] : summon(setup, addresses, set, witnesses, sealed)) {
    auto testimony = testimony_in(response, set.ever()[id].info.name);
    PLEDGER_TRY(testimony);
    testimonies[id] = std::move(*testimony);
  }
  return testimonies;
}

ShardsRead have_shards_read(const Setup& setup, std::span<const net::Address> addresses,
                            const ledger::ValidatorSet& set, const ShardsToRead& wanted) {
  const auto request_for = [&](ValidatorId id, net::HttpRequest summons) {
    return net::HttpRequest{.method = "POST",
                            .target = kShardCheckPath,
                            .body = encode(ShardCheck{std::move(summons.body), wanted.at(id)})};
  };
  ledger::ValidatorIds witnesses;
  for (const auto& [id, segments] : wanted) witnesses.push_back(id);
  ShardsRead found;
  for (const auto& [id, response] : summon(setup, addresses, set, witnesses, 0, request_for)) {
    auto sound = decode<std::vector<SoundShard>>(response.body);
    if (response.status == 200 && sound) found[id] = std::move(*sound);
  }
  return found;
}

std::shared_ptr<chain::Source> feed_of_witness(const Setup& setup,
                                               std::span<const net::Address> addresses,
                                               const ledger::ValidatorSet& set,
                                               ValidatorId witness) {
  const auto get = [&setup, addresses, set,
                    witness](const std::string& path) -> Result<net::HttpResponse> {
    const auto request_for = [&](ValidatorId, net::HttpRequest summons) {
      return net::HttpRequest{.method = "POST",
                              .target = kWitnessFeedPath,
                              .body = encode(WitnessFeedRequest{std::move(summons.body), path})};
    };
    auto responses = summon(setup, addresses, set, {witness}, 0, request_for);
    if (responses.empty()) return fail("unreachable", "it gives no answer");
    return std::move(responses.begin()->second);
  };
  return chain::open_feed(set.ever()[witness].info.name, get);
}

// A validator's `join` need not list them all.
Result<std::vector<net::Address>> founders_addresses(const Setup& setup, const RecoveryAct& act) {
  std::vector<net::Address> addresses = setup.addresses.clients;
  if (!addresses.empty()) return addresses;
  for (const std::string& text : act.declared().addresses) {
    PLEDGER_TRY(
        net::parse_address(text).map([&](const net::Address& one) { addresses.push_back(one); }));
  }
  if (discovery::check_count(setup.genesis->charter, addresses)) return addresses;
  return fail(
      "bad_config",
      "the other validators must be asked first; give `join` an HTTPS address for each of `peers`");
}

Result<Testimonies> ask_about(const RecoveryAct& act, const Setup& setup,
                              std::span<const net::Address> addresses,
                              const ledger::ValidatorSet& known) {
  ledger::ValidatorIds witnesses = witnesses_for(known, act);
  std::erase(witnesses, setup.self);
  return testimonies_in(known, act, summon(setup, addresses, known, witnesses, UINT64_MAX));
}

Result<> check_archives_are_kept(const RecoveryAct& act, const Setup& setup,
                                 const ledger::ValidatorSet& known, const Testimonies& others) {
  if (has_taken_effect(known, act, others)) return {};
  for (const auto& archive : setup.policy.history.archives)
    PLEDGER_TRY(check_archive_is_kept(known, act, *archive));
  return {};
}

}  // namespace

Result<RecoveryAct> draft_recovery(const Config& config, std::span<const net::Address> addresses,
                                   Inquiry inquiry) {
  auto member = load_past_member(config);
  PLEDGER_TRY(member);
  Setup& setup = member->setup;
  PLEDGER_TRY(discovery::check_count(setup.genesis->charter, addresses));
  const auto disk = store::open_folder(config.data);
  PLEDGER_TRY(disk);
  setup.validators = discovery::ask_for_updates(setup.validators, addresses, setup.grounds);
  inquiry.unix_time_ms = absl::ToUnixMillis(absl::Now());
  inquiry.ask = std::bind_front(ask_witnesses, std::cref(setup), addresses);
  inquiry.feed_of = std::bind_front(feed_of_witness, std::cref(setup), addresses);
  inquiry.time_to_settle = kTimeForArchivesToSettle;
  inquiry.read_shards = std::bind_front(have_shards_read, std::cref(setup), addresses);
  return draft_recovery(**disk, setup, proof::MockVerifier(), inquiry).map([&](RecoveryAct act) {
    for (const net::Address& one : addresses) act.findings.addresses.push_back(to_string(one));
    return act;
  });
}

Result<bool> install_recovery(const Config& config, const RecoveryAct& act, bool accepts_loss) {
  const proof::MockVerifier verifier;
  const auto validators =
      read_genesis(config.genesis).and_then([&](const ledger::Genesis& genesis) {
        return check_enacted(genesis.charter, act, verifier);
      });
  PLEDGER_TRY(validators);
  const auto member = load_member(config, *validators);
  PLEDGER_TRY(member);
  const auto disk = store::open_folder(config.data);
  PLEDGER_TRY(disk);
  const auto addresses = founders_addresses(member->setup, act);
  PLEDGER_TRY(addresses);
  const ledger::SharedSet known =
      discovery::ask_for_updates(member->setup.validators, *addresses, member->setup.grounds);
  if (known->epoch() > act.terms().epoch) {
    return fail("other_act", "the banks have signed a later recovery act; install that one");
  }
  auto others = ask_about(act, member->setup, *addresses, *known);
  PLEDGER_TRY(others);
  PLEDGER_TRY(check_archives_are_kept(act, member->setup, *known, *others));
  PLEDGER_TRY(
      install_act(**disk, member->setup.self, *known, act, std::move(*others), accepts_loss));
  PLEDGER_TRY(save_set_files(config, *member->setup.validators,
                             {.governors = ledger::governors_hash(act.terms().governors)}));
  return open_storage(**disk, member->setup, *validators, verifier)
      .map([&](const Storage& storage) {
        return storage.ledger->ledger().head().number > act.terms().kept.number;
      });
}

Result<> check_installed_act(const Setup& setup, store::FileSystem& disk) {
  const std::optional<RecoveryAct> act = unsettled_act(disk);
  if (!act || setup.validators->epoch() > act->terms().epoch) return {};
  const auto addresses = founders_addresses(setup, *act);
  PLEDGER_TRY(addresses);
  // The epoch's certificates may by now be those of other voters than the act names.
  const ledger::SharedSet by_act = advanced(setup.validators, act->updates);
  const ledger::SharedSet newest = discovery::ask_for_updates(by_act, *addresses, setup.grounds);
  const ledger::ValidatorSet& known = newest->epoch() == by_act->epoch() ? *newest : *by_act;
  return ask_about(*act, setup, *addresses, known).and_then([&](const Testimonies& others) {
    return check_still_not_stale(known, *act, others).and_then([&] {
      return check_archives_are_kept(*act, setup, known, others);
    });
  });
}

}  // namespace pledger::validator
