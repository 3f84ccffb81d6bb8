#include "service/api/lookalikes.h"

#include <fmt/format.h>

namespace pledger::service {

Result<std::vector<RequestState>> lookalikes_of(const wallet::Wallet& wallet,
                                                const wallet::Request& request) {
  std::vector<RequestState> found;
  const auto refs = wallet.refs_like(request.operation, request.ref);
  PLEDGER_TRY(refs);
  for (const std::string& ref : *refs) {
    const auto other = wallet.find(request.operation, ref);
    PLEDGER_TRY(other);
    const wallet::Catalogue& catalogue = wallet.catalogue();
    const bool is_alike = *other && (catalogue.same_content(request, (*other)->request) ||
                                     catalogue.same_content((*other)->request, request));
    if (is_alike) found.push_back(**other);
  }
  return found;
}

Result<> check_unlike_others(const Context& context, const wallet::Request& request) {
  const wallet::Wallet& wallet = context.wallet;
  const auto others = lookalikes_of(wallet, request);
  PLEDGER_TRY(others);
  if (others->empty()) return {};
  const auto own = wallet.find(request.operation, request.ref);
  PLEDGER_TRY(own);
  if (*own) return {};
  return fail(
      "lookalike",
      fmt::format("this may repeat the {} \"{}\", which differs only in spacing or "
                  "punctuation: use that reference, or state that this one is different",
                  wallet.catalogue().name_of(request.operation), others->front().request.ref));
}

}  // namespace pledger::service
