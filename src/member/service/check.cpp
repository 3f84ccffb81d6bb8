#include "service/check.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/files.h"
#include "net/identity.h"
#include "wallet/link/client.h"

namespace pledger::service {
namespace {

constexpr std::chrono::seconds kPatience{4};

// How many records have committed, or what keeps the ledger from saying.
Result<ledger::Position> call_ledger(const ledger::Charter& charter,
                                     const wallet::Endpoints& endpoints) {
  net::EventLoop loop("check");
  const auto transport =
      wallet::open_https_transport(loop, std::make_shared<const wallet::Endpoints>(endpoints));
  wallet::Client client(loop, *transport, wallet::Client::Validators::of(charter));
  std::promise<ledger::Position> answered;
  loop.call([&] {
    client.confirm(
        [&](const protocol::Reply& reply) { answered.set_value(reply.receipt.position); });
  });
  auto answer = answered.get_future();
  const bool has_answer = answer.wait_for(kPatience) == std::future_status::ready;
  loop.stop();
  if (has_answer) return answer.get();
  return fail(client.obstacle().value_or(Error{"no_quorum", "no quorum of validators answers"}));
}

bool may_pass_unaided(const Error& obstacle) {
  return obstacle.code == "no_quorum" || obstacle.code == "unreachable" ||
         obstacle.code == "too_many_calls";
}

}  // namespace

Result<std::vector<std::string>> check(const Config& config) {
  const auto materials = read_materials(config);
  PLEDGER_TRY(materials);
  PLEDGER_TRY(check_certificates(config));
  std::vector<std::string> warnings = warnings_about(config, materials->charter);
  if (const auto called = call_ledger(materials->charter, materials->endpoints); !called) {
    if (!may_pass_unaided(called.error())) return fail(called.error());
    warnings.push_back(called.error().message);
  }
  return warnings;
}

Result<ledger::Position> ask_ledgers_end(const Config& config) {
  const auto charter = read_file(config.charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  return read_endpoints(config, *charter).and_then(std::bind_front(call_ledger, *charter));
}

Result<> check_certificates(const Config& config) {
  for (const auto& file : {config.certificate, config.relay_certificate, config.relay_authority}) {
    if (file.empty()) continue;
    const auto pem = read_text_file(file);
    PLEDGER_TRY(pem);
    PLEDGER_TRY(net::check_current(*pem, "the certificate in " + file.string()));
  }
  return {};
}

std::vector<std::string> warnings_about(const Config& config, const ledger::Charter& charter) {
  if (charter.test) {
    return {
        "the charter is a test ledger's: one tool made all its keys, so nothing on it is private"};
  }
  if (config.proving_time >= Config().proving_time) return {};
  return {fmt::format(
      "`proving_ms` is {}, which is a setting for tests, but the charter is a real ledger's",
      config.proving_time.count())};
}

void log_warnings(const Config& config, const Materials& materials) {
  for (const std::string& warning : warnings_about(config, materials.charter))
    spdlog::warn("{}", warning);
  // The wallet starts all the same, since its clerks can still read what it holds.
  if (const Result<> current = check_certificates(config); !current) {
    spdlog::error("{}", current.error().message);
  }
}

}  // namespace pledger::service
