#include "service/api/lookalikes.h"

#include <fmt/format.h>

namespace pledger::service {
namespace {

bool ask_the_same(const wallet::Wallet& wallet, const wallet::Request& one,
                  const wallet::Request& other) {
  return wallet.catalogue().same_content(one, other) ||
         wallet.catalogue().same_content(other, one) || wallet.catalogue().may_be_one(one, other);
}

}  // namespace

Result<std::vector<RequestState>> lookalikes_of(const wallet::Wallet& wallet,
                                                const wallet::Request& request) {
  std::vector<RequestState> found;
  const auto refs = wallet.refs_like(request.operation, request.ref);
  PLEDGER_TRY(refs);
  for (const std::string& ref : *refs) {
    const auto other = wallet.find(request.operation, ref);
    PLEDGER_TRY(other);
    if (*other && ask_the_same(wallet, request, (*other)->request)) found.push_back(**other);
  }
  return found;
}

bool may_repeat_a_forgotten_one(const wallet::Wallet& wallet, const wallet::Request& request) {
  const auto others = lookalikes_of(wallet, request);
  return !others || std::ranges::any_of(*others, [](const RequestState& other) {
    return other.clerk.empty() || other.clerk == wallet::kUnknownClerk;
  });
}

Result<> check_unlike_others(const Context& context, const wallet::Request& request,
                             const Retry& retry) {
  const wallet::Wallet& wallet = context.wallet;
  auto others = lookalikes_of(wallet, request);
  const auto rows =
      context.plugins.owner_of(request.operation, wallet.catalogue()).unentered_like(request);
  PLEDGER_TRY(others);
  PLEDGER_TRY(rows);
  for (const wallet::Request& row : *rows) {
    if (ask_the_same(wallet, request, row)) others->push_back({row});
  }
  if (others->empty()) return {};
  const auto own = wallet.find(request.operation, request.ref);
  PLEDGER_TRY(own);
  // If it asks what it asked before, the clerk of the later of the two has had the question.
  if (*own &&
      (!retry.starts_afresh(context, *own) || ask_the_same(wallet, request, (*own)->request)))
    return {};
  return fail(
      "lookalike",
      fmt::format("this may repeat the {} \"{}\", which differs only in spacing or "
                  "punctuation: use that reference, or state that this one is different",
                  wallet.catalogue().name_of(request.operation), others->front().request.ref));
}

}  // namespace pledger::service
