#include "validator/server/recovery.h"

#include <spdlog/spdlog.h>

#include <future>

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

Result<Inquiry::Testimonies> ask_witnesses(const Setup& setup,
                                           std::span<const net::Address> addresses,
                                           const ledger::ValidatorIds& witnesses,
                                           order::Index sealed) {
  const ledger::ValidatorSet& set = *setup.validators;
  std::map<ledger::ValidatorId, std::future<Result<net::HttpResponse>>> answers;
  for (const ledger::ValidatorId id : witnesses) {
    answers[id] = std::async(std::launch::async, [&, id] {
      return discovery::trust_one(set.ever()[id].info, discovery::Expired::admitted)
          .and_then([&](const net::Tls& tls) {
            return ask_witness(
                discovery::address_of(set, addresses, id), tls,
                testimony_request(set, crypto::Signer(setup.secrets.signer), id, sealed));
          });
    });
  }
  Inquiry::Testimonies testimonies;
  for (auto& [id, answer] : answers) {
    const std::string& name = set.ever()[id].info.name;
    const auto response = answer.get();
    if (!response) {
      spdlog::warn("{} gives no answer: {}", name, response.error().message);
      continue;
    }
    auto testimony = testimony_in(*response, name);
    PLEDGER_TRY(testimony);
    testimonies[id] = std::move(*testimony);
  }
  return testimonies;
}

}  // namespace

Result<RecoveryAct> draft_recovery(const Config& config, std::span<const net::Address> addresses,
                                   Inquiry inquiry) {
  auto member = load_member(config);
  PLEDGER_TRY(member);
  Setup& setup = member->setup;
  PLEDGER_TRY(discovery::check_count(setup.genesis->charter, addresses));
  const auto disk = store::open_folder(config.data);
  PLEDGER_TRY(disk);
  setup.validators = discovery::ask_for_updates(setup.validators, addresses);
  inquiry.ask = std::bind_front(ask_witnesses, std::cref(setup), addresses);
  return draft_recovery(**disk, setup, proof::MockVerifier(), inquiry);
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
  if (member->setup.validators->epoch() > act.terms().epoch) {
    return fail("other_act", "the banks have signed a later recovery act; install that one");
  }
  const auto disk = store::open_folder(config.data);
  PLEDGER_TRY(disk);
  PLEDGER_TRY(install_act(**disk, (*validators)->ledger(), act, accepts_loss));
  for (const auto& file : set_files(config)) {
    PLEDGER_TRY(discovery::save_set(*member->setup.validators, file));
  }
  return open_storage(**disk, member->setup, *validators, verifier)
      .map([&](const Storage& storage) {
        return storage.ledger->ledger().head().number > act.terms().kept.number;
      });
}

}  // namespace pledger::validator
