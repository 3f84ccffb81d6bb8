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

// What keeps the ledger from answering, if anything.
std::optional<Error> call_ledger(const Materials& materials) {
  net::EventLoop loop("check");
  const auto transport = wallet::open_https_transport(
      loop, std::make_shared<const wallet::Endpoints>(materials.endpoints));
  wallet::Client client(loop, *transport, wallet::Client::Validators::of(materials.charter));
  std::promise<void> answered;
  loop.call([&] { client.confirm([&](const protocol::Reply&) { answered.set_value(); }); });
  const bool has_answer = answered.get_future().wait_for(kPatience) == std::future_status::ready;
  loop.stop();
  if (has_answer) return std::nullopt;
  return client.obstacle().value_or(Error{"no_quorum", "no quorum of validators answers"});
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
  if (const std::optional<Error> obstacle = call_ledger(*materials)) {
    if (!may_pass_unaided(*obstacle)) return fail(*obstacle);
    warnings.push_back(obstacle->message);
  }
  return warnings;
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
