#include "net/renewal_server.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "net/certifying.h"
#include "net/identity_file.h"

namespace pledger::net {
namespace {

HttpReply answer_renewal(const RenewalOptions& options, const HttpRequest& request) {
  if (request.method != "POST" || request.target != kRenewalPath)
    return error_reply(404, "not_found", "the office only renews certificates");
  const std::string pem(as_text(request.body));
  const auto facts = facts_of(pem);
  if (!facts || !facts->is_due)
    return error_reply(409, "not_due", "this is no certificate that is about to expire");
  const auto renewed = prolong(options.authority, pem);
  if (!renewed) return error_reply(403, renewed.error().code, renewed.error().message);
  const auto barred = read_text_file(options.barred);
  if (!barred) {
    spdlog::error("{}", barred.error().message);
    return error_reply(503, "storage", "the office cannot read its list of barred names");
  }
  // A name may be listed as a relay's log shows it.
  const std::string quoted = nlohmann::json(facts->name).dump();
  const std::array spellings{visible_name(facts->name),
                             visible_name(quoted.substr(1, quoted.size() - 2))};
  for (const auto line : absl::StrSplit(*barred, '\n')) {
    if (std::ranges::count(spellings, visible_name(std::string(line))) > 0)
      return error_reply(403, "barred", "this name is barred");
  }
  spdlog::info("renewed the certificate of {}", quoted);
  return make_reply(200, "application/x-pem-file", *renewed);
}

}  // namespace

Result<std::unique_ptr<HttpServer>> serve_renewals(const RenewalOptions& options) {
  PLEDGER_TRY(read_text_file(options.barred));
  const auto tls = issue(options.authority,
                         {.name = "office", .hosts = options.hosts, .has_authoritys_dates = true})
                       .and_then([](const Identity& own) { return Tls::make({.identity = own}); });
  PLEDGER_TRY(tls);
  return HttpServer::open({.listen = options.listen, .tls = *tls, .max_body_bytes = 16 << 10},
                          [options](const HttpRequest& request, const Responder& responder) {
                            responder.send(answer_renewal(options, request));
                          });
}

}  // namespace pledger::net
