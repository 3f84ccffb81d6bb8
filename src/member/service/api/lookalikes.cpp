#include "service/api/lookalikes.h"

#include <fmt/format.h>

namespace pledger::service {

Result<> check_unlike_others(const Context& context, const wallet::Request& request) {
  const wallet::Wallet& wallet = context.wallet;
  const auto refs = wallet.refs_like(request.operation, request.ref);
  PLEDGER_TRY(refs);
  for (const std::string& ref : *refs) {
    const auto other = wallet.find(request.operation, ref);
    PLEDGER_TRY(other);
    const wallet::Catalogue& catalogue = wallet.catalogue();
    const bool is_alike = *other && (catalogue.same_content(request, (*other)->request) ||
                                     catalogue.same_content((*other)->request, request));
    if (!is_alike) continue;
    const auto own = wallet.find(request.operation, request.ref);
    PLEDGER_TRY(own);
    if (*own) break;
    return fail("lookalike",
                fmt::format("this may repeat the {} \"{}\", which differs only in spacing or "
                            "punctuation: use that reference, or state that this one is different",
                            wallet.catalogue().name_of(request.operation), (*other)->request.ref));
  }
  return {};
}

}  // namespace pledger::service
